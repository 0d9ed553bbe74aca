//! Clients that observe the relays: when each accepts a root or blocks an offender, and what the final tree holds.
//!
//! They use the public protocol only, and are subject to neither latency nor partitions.

mod leaves;
mod offenders;
mod roots;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

pub use leaves::check_leaves;
use rand::RngExt;
pub use roots::observe_checkpoint;
use selkie_client::{MemberPath, Result, Session};
use selkie_protocol::{Hash, Rejection};

use crate::history::{MemberIndex, RelayIndex, TimeMs};
use crate::phones::retry_until_success;
use crate::run::Run;
use crate::testbed::Testbed;

/// This many machines without relays follow the checkpoints too.
const CHAIN_RECORDER_COUNT: u32 = 4;

/// What this machine's probes know, and what they are asked to look for.
pub struct Observations {
    /// A path to the root of the bulk load, under which the trapdoor can prove for any bulk-loaded member.
    pub first_path: Arc<MemberPath>,
    /// Identifies the slashed secrets in checkpoints.
    members: HashMap<[u8; 32], MemberIndex>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    checkpoints: HashSet<Hash>,
    /// The height of the checkpoint that slashed a member.
    slash_heights: HashMap<MemberIndex, u64>,
    /// The newest height whose root a relay has accepted.
    relay_heights: HashMap<RelayIndex, u64>,
    /// Each offender, and when it offended, in order of time.
    offenders: Vec<(MemberIndex, TimeMs)>,
    /// Each new member's leaf index, and the height of its registration.
    leaves: BTreeMap<MemberIndex, (u32, u64)>,
}

impl Observations {
    /// Waits until the tree holds the bulk-loaded members.
    pub async fn start(testbed: &Testbed) -> Self {
        let members = &testbed.plan.members;
        let leaf = testbed.keys.derive_secret(members.probe).compute_commitment().into();
        let first_path = retry_until_success(|| async {
            let session = connect_to_any(testbed).await?;
            let path = session.fetch_path(members.get_leaf_index(members.probe), None).await?;
            Result::<_>::Ok((path.leaf == leaf).then_some(path).ok_or(Rejection::malformed("the leaf is missing"))?)
        });
        let identify_member = |member| (*testbed.keys.derive_secret(member).expose_bytes(), member);
        let first_path = Arc::new(first_path.await);
        Self { first_path, members: members.list_all().map(identify_member).collect(), state: Mutex::default() }
    }

    /// Has the probes test when the local relays block `member`. Call it on every machine, at the time of the offence.
    pub fn watch_offender(&self, member: MemberIndex, time_ms: TimeMs) {
        let offenders = &mut self.lock_state().offenders;
        if !offenders.iter().any(|(known, _)| *known == member) {
            offenders.push((member, time_ms));
        }
    }

    /// Has the leaf of a member that registered at `height` checked at the end of the run.
    pub fn watch_leaf(&self, member: MemberIndex, leaf_index: u32, height: u64) {
        self.lock_state().leaves.insert(member, (leaf_index, height));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no task panics while it holds the observations")
    }
}

/// Starts the probes of this machine's relays.
pub fn start_probes(run: &Arc<Run>) {
    let shard = &run.testbed.shard;
    if (shard.relay_machines.end..shard.relay_machines.end + CHAIN_RECORDER_COUNT).contains(&shard.machine) {
        run.spawn_task(roots::record_chain(run.clone()));
    }
    for relay in run.fleet.list_relays() {
        run.spawn_task(roots::follow_roots(run.clone(), relay));
        run.spawn_task(offenders::test_offenders(run.clone(), relay));
    }
}

/// Connects as an observer to a random relay of the first roster.
pub async fn connect_to_any(testbed: &Testbed) -> Result<Session> {
    let relay = rand::rng().random_range(0..testbed.plan.topology.relay_count);
    let connection = Session::connect(&testbed.observer, testbed.get_relay_info(relay));
    let timeout = std::time::Duration::from_secs(1);
    tokio::time::timeout(timeout, connection).await.unwrap_or(Err(selkie_client::Error::Timeout(timeout)))
}
