//! The steps of a history. One that is impossible when its turn comes does nothing, so any subsequence is a history too.

use std::mem::{Discriminant, discriminant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use selkie_client::ActivityMode;

pub const MEMBER_COUNT: usize = 3;
pub const MAX_DEVICES_PER_MEMBER: usize = 3;
const STEP_COUNT: usize = 60;

/// An index into whatever the step can choose from, modulo its length.
pub type Choice = u8;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// One device of `member` starts, makes a call, and stops.
    Turn {
        member: usize,
        device: Choice,
        start: Start,
        operation: Operation,
        end: End,
    },
    /// No device runs for this many epochs.
    Absence {
        epoch_count: u32,
    },
    /// No device runs until all messages have expired.
    LongAbsence,
    ClockJump {
        member: usize,
        device: Choice,
        step_s: i64,
    },
    /// It resumes the relay that was paused before.
    PauseRelay(Option<Choice>),
    /// A subscriber of the group publishes another text under the uid of an earlier one.
    ReuseUid(Choice),
}

impl Step {
    pub fn get_kind(&self) -> (Discriminant<Self>, Option<Discriminant<Operation>>) {
        (discriminant(self), if let Self::Turn { operation, .. } = self { Some(discriminant(operation)) } else { None })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// The call precedes the first connection.
    Offline,
    CaughtUp(ActivityMode),
}

#[derive(Clone, Copy, Debug)]
pub enum End {
    Kill { delay_ms: u64 },
    Flush,
    CatchUp,
}

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Send {
        chat: Choice,
        text_count: usize,
    },
    SendAndCancel {
        chat: Choice,
    },
    Read,
    Delete(Choice),
    Invite,
    /// Accepts an invite that nobody, or long ago the third member, has accepted.
    Accept(Choice),
    Approve,
    Block(Choice),
    Remove(Choice),
    ChangeInbox,
    Rotate {
        removes_member: bool,
    },
    ApplyRotations,
    Archive,
    Return,
    LeaveAndJoin,
    Export,
    BackUp,
    /// Restores the device's last backup into its own home, or into that of a new device.
    Restore {
        is_new_device: bool,
    },
}

/// Each seed leaves out about half of the kinds of step, so that the others meet more often.
pub fn generate_steps(seed: u64) -> Vec<Step> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let weights = list_candidates(rng, true).into_iter().map(|(weight, _)| weight);
    let weights = Vec::from_iter(weights.map(|weight| if weight > 8 || rng.random() { weight } else { 0 }));
    let has_long_absence = rng.random_ratio(1, 3);
    let draw_step = |_| {
        let candidates = Vec::from_iter(weights.iter().zip(list_candidates(rng, has_long_absence)));
        candidates.choose_weighted(rng, |&(&weight, (limit, _))| weight.min(limit)).unwrap().1.1
    };
    list_setup_steps().chain((0..STEP_COUNT).map(draw_step)).collect()
}

/// Gives the first member a contact, a second device and a backup.
fn list_setup_steps() -> impl Iterator<Item = Step> {
    use Operation::{Accept, BackUp, Export, Invite, Read};
    let turns = [(0, Invite), (1, Accept(0)), (0, Export), (1, Read), (0, BackUp)];
    let start = Start::CaughtUp(ActivityMode::Foreground);
    turns.into_iter().map(move |(member, operation)| Step::Turn {
        member,
        device: 0,
        start,
        operation,
        end: End::Flush,
    })
}

/// Returns one step of each kind, with its weight.
fn list_candidates(rng: &mut StdRng, has_long_absence: bool) -> Vec<(u32, Step)> {
    let (member, device, choice) = (*[0, 0, 0, 1, 1, 2].choose(rng).unwrap(), rng.random_range(0..6), rng.random());
    let modes = [ActivityMode::Foreground, ActivityMode::Background, ActivityMode::Push];
    let start = if rng.random() { Start::Offline } else { Start::CaughtUp(*modes.choose(rng).unwrap()) };
    let kill = End::Kill { delay_ms: *[0, 100, 500, 700, 1000].choose(rng).unwrap() };
    let end = *[kill, End::Flush, End::Flush, End::CatchUp].choose(rng).unwrap();
    let operations = [
        (30, Operation::Send { chat: choice, text_count: 1 }),
        (3, Operation::Send { chat: choice, text_count: *[12, 12, 30].choose(rng).unwrap() }),
        (2, Operation::SendAndCancel { chat: choice }),
        (9, Operation::Read),
        (6, Operation::Delete(choice)),
        (4, Operation::Invite),
        (9, Operation::Accept(choice)),
        (4, Operation::Approve),
        (3, Operation::Block(choice)),
        (3, Operation::Remove(choice)),
        (4, Operation::ChangeInbox),
        (5, Operation::Rotate { removes_member: rng.random() }),
        (4, Operation::ApplyRotations),
        (4, Operation::Archive),
        (3, Operation::Return),
        (3, Operation::LeaveAndJoin),
        (6, Operation::Export),
        (5, Operation::BackUp),
        (3, Operation::Restore { is_new_device: false }),
        (3, Operation::Restore { is_new_device: true }),
    ];
    let step_s = [20, 600, 86_400].choose(rng).unwrap() * [-1, 1].choose(rng).unwrap();
    let faults = [
        (12, Step::Absence { epoch_count: *[1, 5, 5].choose(rng).unwrap() }),
        (3 * u32::from(has_long_absence), Step::LongAbsence),
        (4, Step::ClockJump { member, device, step_s }),
        (2, Step::PauseRelay(rng.random_bool(0.5).then_some(choice))),
        (4, Step::ReuseUid(choice)),
    ];
    let turns = operations.map(|(weight, operation)| (weight, Step::Turn { member, device, start, operation, end }));
    turns.into_iter().chain(faults).collect()
}

pub fn choose<T>(items: impl IntoIterator<Item = T>, choice: Choice) -> Option<T> {
    let mut items = Vec::from_iter(items);
    usize::from(choice).checked_rem(items.len()).map(|index| items.swap_remove(index))
}
