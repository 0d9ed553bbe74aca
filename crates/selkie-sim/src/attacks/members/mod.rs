//! The attacks of registered members. The sources take turns, at even intervals and without waiting for each other.

mod busy_channel;
mod double_signal;
mod history_reader;
mod invalid_proof;
mod large_message;
mod over_limit;
mod removed_member;
mod replay;
mod reservation_flood;
mod slow_subscriber;
mod source;
mod wrong_epoch;

use std::collections::HashMap;
use std::sync::Arc;

pub(super) use busy_channel::BusyChannel;
pub(super) use double_signal::DoubleSignal;
pub(super) use history_reader::HistoryReader;
pub(super) use invalid_proof::InvalidProof;
pub(super) use large_message::LargeMessage;
pub(super) use over_limit::OverLimit;
pub(super) use removed_member::RemovedMember;
pub(super) use replay::Replay;
pub(super) use reservation_flood::ReservationFlood;
use selkie_client::Result;
pub(super) use slow_subscriber::SlowSubscriber;
use source::Source;
use tokio::sync::Semaphore;
pub(super) use wrong_epoch::WrongEpoch;

use super::{ActiveAttack, list_turn_times};
use crate::history::{MemberIndex, TimeMs};
use crate::phones::{RETRY_DELAY, describe_error};
use crate::workload::Attack;

/// A source that has this many unfinished turns skips the next.
const MAX_OPEN_TURNS: usize = 64;
/// A run on one machine waits this long at most for the turns that are open when an attack ends.
const MAX_COMPLETION_MS: TimeMs = 60_000;

/// What one source of an attack kind does. The value holds the source's state.
pub(super) trait Behavior: Default + Send + Sync + 'static {
    /// Whether a source reuses a slot in its first turn, after which the relays must block it.
    const IS_OFFENDER: bool = false;

    /// Returns how many turns all sources together take each second.
    fn get_turn_rate(spec: &Attack) -> f64 {
        spec.rate_per_s
    }

    /// Takes the source's turn at `turn_index`. An error means that the turn sent nothing more.
    fn take_turn(&self, source: &Source, turn_index: u64) -> impl Future<Output = Result<()>> + Send;
}

/// Starts each turn of this machine's sources, and returns when the attack and its turns have ended.
pub(super) async fn execute_turns<B: Behavior>(attack: Arc<ActiveAttack>) {
    let run = &attack.run;
    let first_member = run.get_plan().members.attackers[attack.index].start;
    let source_count = u64::from(attack.spec.sources);
    let mut sources = HashMap::new();
    for (turn, time_ms) in (0..).zip(list_turn_times(attack.start_ms..attack.end_ms, B::get_turn_rate(&attack.spec))) {
        let (member, turn_index) = (first_member + (turn % source_count) as MemberIndex, turn / source_count);
        run.clock.sleep_until(time_ms).await;
        if B::IS_OFFENDER && turn_index == 0 {
            run.observations.watch_offender(member, time_ms);
        }
        if !run.testbed.shard.has_phone(member) {
            continue;
        }
        let (state, open_turns) = sources.entry(member).or_insert_with(|| {
            attack.edit_totals(|totals| totals.source_count += 1);
            (Arc::new((B::default(), Source::new(attack.clone(), member))), Arc::new(Semaphore::new(MAX_OPEN_TURNS)))
        });
        let Ok(permit) = open_turns.clone().try_acquire_owned() else {
            attack.count_result("skipped");
            continue;
        };
        let state = state.clone();
        run.spawn_task(async move {
            let ((behavior, source), _permit) = (&*state, permit);
            if let Err(error) = behavior.take_turn(source, turn_index).await {
                source.attack.count_result(&format!("connection_{}", describe_error(&error)));
            }
            Ok(())
        });
    }
    // The sources hold their connections until then.
    run.clock.sleep_until(attack.end_ms).await;
    let has_open_turns = || sources.values().any(|(_, open_turns)| open_turns.available_permits() < MAX_OPEN_TURNS);
    while has_open_turns() && run.clock.get_time_ms() < attack.end_ms + MAX_COMPLETION_MS {
        attack.postpone_end();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
