//! An exhaustive model of one message id of one epoch, which copies of a home share. Each run has its own signal, and the
//! member is slashed once shares of two signals have reached relays.
//!
//! For each key the cell is a write-once register: one digest gets a quorum of grants without other authentic digests.
//! `voting_model.rs` shows that for one liar and two wipes, because such a grant follows the rule of a vote. The cell cannot
//! relate a key to a nullifier, so it never helps by reporting a recorded share.
//!
//! A connection takes one TLS record for each sequence number, from whichever clone comes first. Any record can be lost, and
//! every clone can read the proxy's answers. A `Connection` also stands for its successors that have the same ticket log.

use stateright::{Checker, Model, Property};

const MAX_RUNS: usize = 3;
const MAX_CONNECTIONS: usize = 2;
const MAX_RECORDS: u8 = 2;
const MOVE_ECHO: u8 = 1 << MAX_RUNS;

/// A rule to remove, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    None,
    RandomPlaceholder,
    StoredPlaceholder,
    RenewedPlaceholder,
    /// Rule 4 as a whole.
    SpendOnAnyConnection,
    NoTicket,
    EchoWithoutSignal,
    ReleaseBeforeEcho,
    /// A proxy that has lost a ticket log gives a new one the same id.
    ReusedLogId,
    MoveBeforeEcho,
    KeyFromConnection,
    KeyFromContent,
    NonceWithoutContent,
    /// A run takes the digests of other runs for forgeries.
    MacKeyOfDevice,
}

/// What the runs must withstand beside kills and copies of their files.
#[derive(Clone, Copy, Debug)]
struct Faults {
    has_memory_clones: bool,
    /// The proxy takes any record, and any ticket repeatedly.
    has_lying_proxy: bool,
}

const MEMORY_CLONES: Faults = Faults { has_memory_clones: true, has_lying_proxy: false };
const LYING_PROXY: Faults = Faults { has_memory_clones: false, has_lying_proxy: true };
const BOTH_FAULTS: Faults = Faults { has_memory_clones: true, has_lying_proxy: true };

/// What a digest's nonce derives from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Content {
    Signal(u8),
    Placeholder { connection: u8 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Reservation {
    #[default]
    None,
    Requested(Content),
    Held,
    Spent,
    /// Its ticket has named the log of the other connection.
    Moving,
    /// A held or spent placeholder whose connection has ended.
    Lost,
}

/// The client stores less than this, so the model covers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Empty,
    /// The share of this signal may leave on any connection.
    Granted(u8),
    Placeholder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    signal: u8,
    connection: Option<u8>,
    record_count: u8,
    reservation: Reservation,
    disk: Disk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Connection {
    record_count: u8,
    /// A bit for each echoed signal, and [`MOVE_ECHO`].
    echoes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    runs: [Run; MAX_RUNS],
    run_count: u8,
    connections: [Connection; MAX_CONNECTIONS],
    connection_count: u8,
    /// By key.
    winners: [Option<Content>; MAX_RUNS + MAX_CONNECTIONS],
    /// A bit for each signal whose share has reached a relay.
    shares: u8,
    has_spent_with_share: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Frame {
    Other,
    Ticket,
    TicketAndShare,
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    CopyFiles,
    CloneMemory,
    Kill,
    Connect,
    Reconnect,
    RequestSignal,
    RequestPlaceholder,
    LoadPlaceholder,
    RenewPlaceholder,
    ReceiveGrants,
    SendFrame { frame: Frame, is_lost: bool },
    ReceiveEcho,
    SendShare,
}

struct ReservationModel {
    faults: Faults,
    uses_placeholders: bool,
    weakening: Weakening,
}

impl State {
    /// Adds `run`, with a signal of its own unless it has chosen one.
    fn add_run(&mut self, run: Run) -> Option<()> {
        let has_signal = matches!(run.reservation, Reservation::Spent | Reservation::Requested(Content::Signal(_)));
        let signal = if has_signal { run.signal } else { self.run_count };
        *self.runs.get_mut(usize::from(self.run_count))? = Run { signal, ..run };
        self.run_count += 1;
        Some(())
    }
}

impl ReservationModel {
    /// Every device derives the same key from the secret, the epoch and the id.
    fn derive_key(&self, content: Content, connection: u8) -> usize {
        usize::from(match (self.weakening, content) {
            (Weakening::KeyFromConnection, _) => connection,
            (Weakening::KeyFromContent, Content::Signal(signal)) => signal,
            (Weakening::KeyFromContent, Content::Placeholder { connection }) => MAX_RUNS as u8 + connection,
            _ => 0,
        })
    }

    fn is_conflict(&self, content: Content, winner: Content) -> bool {
        let is_other_digest = content != winner && self.weakening != Weakening::NonceWithoutContent;
        is_other_digest && self.weakening != Weakening::MacKeyOfDevice
    }

    fn connect(&self, state: &mut State, run: &mut Run) -> Option<()> {
        state.connections.get(usize::from(state.connection_count))?;
        run.reservation = match (run.reservation, self.weakening) {
            (Reservation::Held | Reservation::Spent, Weakening::RenewedPlaceholder) => Reservation::Lost,
            (reservation, Weakening::SpendOnAnyConnection) => reservation,
            _ => Reservation::None,
        };
        (run.connection, run.record_count) = (Some(state.connection_count), 0);
        state.connection_count += 1;
        Some(())
    }

    fn receive_grants(&self, state: &mut State, run: &mut Run, content: Content) -> Option<()> {
        let winner = *state.winners[self.derive_key(content, run.connection?)].get_or_insert(content);
        (run.reservation, run.disk) = match content {
            _ if self.is_conflict(content, winner) => return None,
            Content::Signal(signal) => (Reservation::None, Disk::Granted(signal)),
            _ if self.weakening == Weakening::StoredPlaceholder => (Reservation::Held, Disk::Placeholder),
            _ => (Reservation::Held, Disk::Empty),
        };
        Some(())
    }

    fn send_frame(&self, state: &mut State, run: &mut Run, frame: Frame, is_lost: bool) -> Option<()> {
        let (connection, has_ticket) = (&mut state.connections[usize::from(run.connection?)], frame != Frame::Other);
        if run.record_count == MAX_RECORDS || (has_ticket && run.reservation != Reservation::Held) {
            return None;
        }
        if !is_lost {
            let is_new = !has_ticket || connection.echoes == 0 || self.weakening == Weakening::NoTicket;
            if !(self.faults.has_lying_proxy || (connection.record_count == run.record_count && is_new)) {
                return None;
            }
            connection.record_count = connection.record_count.max(run.record_count + 1);
            connection.echoes |= if frame == Frame::Move { MOVE_ECHO } else { u8::from(has_ticket) << run.signal };
            state.shares |= u8::from(frame == Frame::TicketAndShare) << run.signal;
            state.has_spent_with_share |= frame == Frame::TicketAndShare;
        }
        run.record_count += 1;
        if frame == Frame::Move {
            run.reservation = Reservation::Moving;
        } else if has_ticket {
            let is_released = matches!(self.weakening, Weakening::ReleaseBeforeEcho | Weakening::SpendOnAnyConnection);
            run.reservation = Reservation::Spent;
            run.disk = if is_released { Disk::Granted(run.signal) } else { Disk::Empty };
        }
        Some(())
    }

    fn has_echo(&self, state: &State, run: &Run) -> bool {
        let echoes = run.connection.map_or(0, |connection| state.connections[usize::from(connection)].echoes);
        echoes >> run.signal & 1 == 1 || (echoes != 0 && self.weakening == Weakening::EchoWithoutSignal)
    }
}

impl Model for ReservationModel {
    type State = State;
    /// With the index of its run.
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State { run_count: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(u8, Step)>) {
        use Step::*;
        let frames = [Frame::Other, Frame::Ticket, Frame::TicketAndShare, Frame::Move];
        for index in 0..state.run_count {
            let steps =
                [CopyFiles, CloneMemory, Kill, Connect, Reconnect, RequestSignal, RequestPlaceholder, LoadPlaceholder];
            let sends = frames.into_iter().flat_map(|frame| [false, true].map(|is_lost| SendFrame { frame, is_lost }));
            let steps = steps.into_iter().chain([RenewPlaceholder, ReceiveGrants, ReceiveEcho, SendShare]).chain(sends);
            actions.extend(steps.map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): (u8, Step)) -> Option<State> {
        let (mut state, mut run) = (*state, state.runs[usize::from(index)]);
        match (step, run.reservation, run.disk) {
            (Step::CopyFiles, _, disk) => state.add_run(Run { disk, ..Run::default() })?,
            (Step::CloneMemory, ..) if self.faults.has_memory_clones => state.add_run(run)?,
            (Step::Kill, _, disk) => run = Run { signal: index, disk, ..Run::default() },
            (Step::Connect, ..) => self.connect(&mut state, &mut run)?,
            (Step::SendShare, _, Disk::Granted(signal)) => state.shares |= 1 << signal,
            _ if run.connection.is_none() => return None,
            (Step::Reconnect, Reservation::Held, _) => {
                let connection = &mut state.connections[usize::from(run.connection?)];
                run.record_count = connection.record_count;
                connection.echoes *= u8::from(self.weakening != Weakening::ReusedLogId);
            }
            (Step::RequestSignal, Reservation::None, Disk::Empty) => {
                run.reservation = Reservation::Requested(Content::Signal(run.signal));
            }
            (Step::RequestPlaceholder, Reservation::None, Disk::Empty) if self.uses_placeholders => {
                // Clones share their random generator. Only a connection's keys are new.
                let connection = if self.weakening == Weakening::RandomPlaceholder { 0 } else { run.connection? };
                run.reservation = Reservation::Requested(Content::Placeholder { connection });
            }
            (Step::LoadPlaceholder, Reservation::None, Disk::Placeholder) => run.reservation = Reservation::Held,
            (Step::RenewPlaceholder, Reservation::Lost, _)
                if matches!(state.winners[0], Some(Content::Placeholder { .. })) =>
            {
                state.winners[0] = Some(Content::Signal(run.signal));
                (run.reservation, run.disk) = (Reservation::None, Disk::Granted(run.signal));
            }
            (Step::ReceiveGrants, Reservation::Requested(content), _) => {
                self.receive_grants(&mut state, &mut run, content)?;
            }
            (Step::SendFrame { frame, is_lost }, ..) => self.send_frame(&mut state, &mut run, frame, is_lost)?,
            (Step::ReceiveEcho, Reservation::Moving, _) => {
                let (source, target) = (run.connection?, 1 - run.connection?);
                let is_echoed = state.connections[usize::from(source)].echoes & MOVE_ECHO != 0;
                (is_echoed || self.weakening == Weakening::MoveBeforeEcho).then_some(())?;
                state.connection_count = MAX_CONNECTIONS as u8;
                run.record_count = state.connections[usize::from(target)].record_count;
                (run.connection, run.reservation) = (Some(target), Reservation::Held);
            }
            (Step::ReceiveEcho, Reservation::Spent, _) if self.has_echo(&state, &run) => {
                (run.reservation, run.disk) = (Reservation::None, Disk::Granted(run.signal));
            }
            _ => return None,
        }
        state.runs[usize::from(index)] = run;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one share", |_, state: &State| state.shares.count_ones() <= 1),
            Property::sometimes("a share, at once if prepared", |model: &Self, state: &State| {
                state.shares != 0 && state.has_spent_with_share == model.uses_placeholders
            }),
        ]
    }
}

fn check_model(faults: Faults, uses_placeholders: bool, weakening: Weakening) -> impl Checker<ReservationModel> {
    let checker = ReservationModel { faults, uses_placeholders, weakening }.checker().spawn_bfs().join();
    println!(
        "{faults:?}, uses_placeholders {uses_placeholders}, {weakening:?}: {} states",
        checker.unique_state_count()
    );
    checker
}

/// Pitfall test (quota): Kills, file copies, memory clones and lost records reveal no second share.
#[test]
fn no_copy_of_a_home_reveals_a_second_share() {
    check_model(MEMORY_CLONES, true, Weakening::None).assert_properties();
}

#[test]
fn file_copies_are_safe_from_a_lying_proxy_even_without_rule_4() {
    check_model(LYING_PROXY, true, Weakening::None).assert_properties();
    check_model(LYING_PROXY, true, Weakening::SpendOnAnyConnection).assert_properties();
}

#[test]
fn memory_clones_are_safe_from_a_lying_proxy_only_without_placeholders() {
    check_model(BOTH_FAULTS, false, Weakening::None).assert_properties();
    check_model(BOTH_FAULTS, true, Weakening::None).assert_any_discovery("one share");
}

#[test]
fn each_weakened_rule_reveals_a_second_share() {
    use Weakening::*;
    let placeholder_rules = [RandomPlaceholder, StoredPlaceholder, RenewedPlaceholder];
    let ticket_rules =
        [SpendOnAnyConnection, NoTicket, EchoWithoutSignal, ReleaseBeforeEcho, ReusedLogId, MoveBeforeEcho];
    let key_rules = [KeyFromConnection, KeyFromContent, NonceWithoutContent, MacKeyOfDevice];
    for weakening in placeholder_rules.into_iter().chain(ticket_rules).chain(key_rules) {
        check_model(MEMORY_CLONES, true, weakening).assert_any_discovery("one share");
    }
}
