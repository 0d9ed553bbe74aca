//! The workload's abusive clients. They connect only to the testbed's own relays.

mod active;
mod floods;
mod members;

use std::sync::Arc;

pub use active::ActiveAttack;
use anyhow::Result;

use crate::history::TimeMs;
use crate::run::Run;
use crate::workload::AttackKind;

/// Starts this machine's share of each attack.
pub fn start_attacks(run: &Arc<Run>) {
    for index in 0..run.get_plan().workload.attacks.len() {
        run.spawn_task(execute_attack(run.clone(), index));
    }
}

async fn execute_attack(run: Arc<Run>, index: usize) -> Result<()> {
    let Some(attack) = ActiveAttack::start(run, index).await else { return Ok(()) };
    match attack.spec.kind {
        AttackKind::LargeMessage => members::execute_turns::<members::LargeMessage>(attack).await,
        AttackKind::BusyChannel => members::execute_turns::<members::BusyChannel>(attack).await,
        AttackKind::DoubleSignal => members::execute_turns::<members::DoubleSignal>(attack).await,
        AttackKind::HistoryReader => members::execute_turns::<members::HistoryReader>(attack).await,
        AttackKind::MemberInvalidProof => members::execute_turns::<members::InvalidProof>(attack).await,
        AttackKind::OverLimit => members::execute_turns::<members::OverLimit>(attack).await,
        AttackKind::RemovedMember => members::execute_turns::<members::RemovedMember>(attack).await,
        AttackKind::Replay => members::execute_turns::<members::Replay>(attack).await,
        AttackKind::ReservationFlood => members::execute_turns::<members::ReservationFlood>(attack).await,
        AttackKind::SlowSubscriber => members::execute_turns::<members::SlowSubscriber>(attack).await,
        AttackKind::WrongEpoch => members::execute_turns::<members::WrongEpoch>(attack).await,
        AttackKind::ConnectionFlood
        | AttackKind::InvalidProof
        | AttackKind::Malformed
        | AttackKind::RegistrationFlood
        | AttackKind::SubscriptionFlood => return floods::execute_flood(attack).await,
    }
    Ok(())
}

/// Yields `rate_per_s` evenly spaced times per second of `span`, the first at its start.
fn list_turn_times(span: std::ops::Range<TimeMs>, rate_per_s: f64) -> impl Iterator<Item = TimeMs> {
    let turn_count = ((span.end - span.start) as f64 / 1e3 * rate_per_s).ceil() as u64;
    (0..turn_count).map(move |turn| span.start + (turn as f64 * 1e3 / rate_per_s) as TimeMs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_positive_rate_gives_a_turn_at_the_start() {
        assert_eq!(Vec::from_iter(list_turn_times(1_000..2_000, 4.0)), [1_000, 1_250, 1_500, 1_750]);
        assert_eq!(Vec::from_iter(list_turn_times(1_000..2_000, 0.001)), [1_000]);
        assert_eq!(list_turn_times(1_000..2_000, 0.0).count(), 0);
    }
}
