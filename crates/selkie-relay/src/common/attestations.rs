//! Lets a relay skip a check that two other relays have made, of which at most one lies.
//!
//! The sender of an item claims that it is valid. It names a second relay, the attester, which sends the item's digest
//! over its own link. Whatever goes wrong, the relay checks the item itself. Validators treat proofs this way, and
//! stores certificates. `journal/attestation.md` has the argument and the measurements.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use selkie_protocol::{Hash, RelayId};

use super::context::Context;
use super::timers::Timer;

/// An item waits for its attestation, or an attestation for its item, for a round trip to the attester plus this.
const MATCH_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a proof on a busy relay. Its attester is most likely busy too, and three more verifications of each late
/// proof would slow the whole cell further. `journal/saturation.md` has the measurements.
const BUSY_PROOF_TIMEOUT: Duration = Duration::from_millis(600);
/// The attester controls its round trip, so a longer one counts as this.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The items and attestations of one attester that can start to wait within that time.
const MAX_STATEMENTS: usize = 2048;

/// What to do with an item.
pub(crate) enum Decision<T> {
    Check(T),
    Accept(T),
    Wait,
}

/// What a relay knows about one digest of an attester.
enum Statement<T> {
    Attested,
    Waiting(Box<T>),
    /// Its item is being checked, because the attester is silent.
    Expected,
}

struct Attester<T> {
    statements: HashMap<Hash, Statement<T>>,
    /// When each digest expires, in order of arrival.
    expiries: VecDeque<(Duration, Hash)>,
    /// Set from an item's timeout until an attestation comes in time. Meanwhile no item waits.
    is_silent: bool,
}

impl<T> Attester<T> {
    fn has_room(&self) -> bool {
        self.expiries.len() < MAX_STATEMENTS
    }

    fn insert_statement(&mut self, deadline: Duration, digest: Hash, statement: Statement<T>) {
        self.statements.insert(digest, statement);
        self.expiries.push_back((deadline, digest));
    }
}

pub(crate) struct Attestations<T> {
    attesters: BTreeMap<RelayId, Attester<T>>,
    /// The timer whose handler calls [`Self::take_expired`].
    timer: Timer,
}

impl<T> Attestations<T> {
    pub fn new(timer: Timer) -> Self {
        Self { attesters: BTreeMap::new(), timer }
    }

    fn get_attester(&mut self, attester_id: RelayId) -> &mut Attester<T> {
        let create_attester = || Attester { statements: HashMap::new(), expiries: VecDeque::new(), is_silent: false };
        self.attesters.entry(attester_id).or_insert_with(create_attester)
    }

    /// Returns the deadline of a statement that starts to wait now.
    fn start_timeout(&self, context: &mut Context, attester_id: RelayId) -> Duration {
        let is_proof = matches!(self.timer, Timer::Validator);
        let timeout = if is_proof && context.is_busy { BUSY_PROOF_TIMEOUT } else { MATCH_TIMEOUT };
        let deadline = context.uptime + context.peers.get_round_trip(attester_id).min(MAX_ROUND_TRIP) + timeout;
        context.set_timer(self.timer, deadline);
        deadline
    }

    /// Takes an `item` whose `sender` and attester are different members of its group.
    pub fn match_item(
        &mut self,
        context: &mut Context,
        sender: RelayId,
        attester_id: RelayId,
        digest: Hash,
        item: T,
    ) -> Decision<T> {
        if context.needs_spot_check(sender) {
            return Decision::Check(item);
        }
        let (deadline, attester) = (self.start_timeout(context, attester_id), self.get_attester(attester_id));
        match attester.statements.get(&digest) {
            Some(Statement::Attested) => Decision::Accept(item),
            Some(_) => Decision::Check(item),
            None if !attester.has_room() || !context.peers.is_reachable(attester_id) => Decision::Check(item),
            None if attester.is_silent => {
                attester.insert_statement(deadline, digest, Statement::Expected);
                Decision::Check(item)
            }
            None => {
                attester.insert_statement(deadline, digest, Statement::Waiting(item.into()));
                Decision::Wait
            }
        }
    }

    /// Returns the waiting items that `attester_id` has attested with `digests`.
    pub fn match_digests(&mut self, context: &mut Context, attester_id: RelayId, digests: &[Hash]) -> Vec<T> {
        let deadline = self.start_timeout(context, attester_id);
        let (attester, mut attested) = (self.get_attester(attester_id), Vec::new());
        for &digest in digests {
            match attester.statements.get_mut(&digest).map(|known| std::mem::replace(known, Statement::Attested)) {
                Some(Statement::Waiting(item)) => attested.push(*item),
                Some(Statement::Expected) => attester.is_silent = false,
                None if attester.has_room() => attester.insert_statement(deadline, digest, Statement::Attested),
                Some(Statement::Attested) | None => {}
            }
        }
        attested
    }

    /// Returns the items that have timed out, or whose attester is unreachable.
    pub fn take_expired(&mut self, context: &mut Context) -> Vec<T> {
        let mut expired = Vec::new();
        for (&attester_id, attester) in self.attesters.iter_mut().filter(|(_, attester)| !attester.expiries.is_empty())
        {
            let is_reachable = context.peers.is_reachable(attester_id);
            let is_expired = |(deadline, _): &mut (Duration, Hash)| *deadline <= context.uptime || !is_reachable;
            while let Some((_, digest)) = attester.expiries.pop_front_if(is_expired) {
                if let Some(Statement::Waiting(item)) = attester.statements.remove(&digest) {
                    attester.is_silent = true;
                    expired.push(*item);
                }
            }
            // Nothing waits for the removal of an attested statement.
            let is_waiting = |digest| !matches!(attester.statements.get(digest), Some(Statement::Attested) | None);
            let first_waiting = attester.expiries.iter().find(|(_, digest)| is_waiting(digest));
            if let Some(&(deadline, _)) = first_waiting.or(attester.expiries.back()) {
                context.set_timer(self.timer, deadline.max(context.uptime));
            }
        }
        expired
    }
}
