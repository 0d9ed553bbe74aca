//! Injects and undoes the workload's faults. Each machine of a split run acts on its own relays and phones.

mod roster;
mod targets;
mod upgrade;

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
pub use targets::resolve_target;

use crate::history::{Event, MemberIndex, RelayIndex, TimeMs, convert_seconds};
use crate::link::{Partition, PartitionKind};
use crate::plan::derive_rng;
use crate::run::Run;
use crate::workload::{Fault, FaultAction, Target};

/// Stores repair an epoch within this time of its freeze.
const REPAIR_MS: TimeMs = 15_000;

/// Starts one task for each fault.
pub fn start_faults(run: &Arc<Run>) {
    for index in 0..run.get_plan().workload.faults.len() as u32 {
        run.spawn_task(inject_fault(run.clone(), index));
    }
}

/// Records that this machine was restarted. Its earlier observations are lost, so its relays count as down until now.
pub fn record_restart(run: &Run) {
    let (index, relays) = (u32::MAX - run.testbed.shard.machine, Vec::from_iter(run.fleet.list_relays()));
    let action = FaultAction::Kill;
    run.recorder.record_event(Event::FaultStarted {
        index,
        action,
        time_ms: 0,
        relays: relays.clone(),
        phones: vec![],
    });
    run.record_now(|time_ms| Event::FaultEnded { index, time_ms, relays });
}

async fn inject_fault(run: Arc<Run>, index: u32) -> Result<()> {
    let workload = &run.get_plan().workload;
    let fault = &workload.faults[index as usize];
    run.clock.sleep_until(convert_seconds(fault.at_s)).await;
    let relays = match &fault.target {
        Some(target) => {
            resolve_target(&run, target, fault.at_s, derive_rng(workload.seed, "fault", index.into())).await
        }
        None => run.get_plan().get_joining_relays(index as usize).collect(),
    };
    eprintln!("faults[{index}]: {:?} of relays {relays:?}", fault.action);
    if matches!(fault.action, FaultAction::Partition | FaultAction::Isolate) {
        return partition_network(&run, index, fault, relays).await;
    }
    if fault.action == FaultAction::Upgrade {
        return upgrade::upgrade_network(&run, index, fault, &relays).await;
    }
    let local_relays = relays.iter().copied().filter(|relay| run.testbed.shard.has_relay(*relay));
    let injections = local_relays.map(|relay| {
        let (run, relays) = (&run, &relays);
        async move {
            let action = fault.action;
            run.record_now(|time_ms| Event::FaultStarted {
                index,
                action,
                time_ms,
                relays: vec![relay],
                phones: vec![],
            });
            let has_ended = match action {
                FaultAction::Join => roster::admit_relay(run, relay).await?,
                FaultAction::Leave => roster::remove_relay(run, relay, relays).await?,
                _ => disturb_relay(run, index, fault, relay).await?,
            };
            has_ended.then(|| run.record_now(|time_ms| Event::FaultEnded { index, time_ms, relays: vec![relay] }));
            anyhow::Ok(())
        }
    });
    try_join_all(injections).await.map(drop)
}

/// Applies a fault to one process. Returns whether it was undone.
async fn disturb_relay(run: &Run, index: u32, fault: &Fault, relay: RelayIndex) -> Result<bool> {
    let end_ms = fault.for_s.map(|for_s| convert_seconds(fault.at_s + for_s));
    if let Some(end_ms) = end_ms.filter(|_| matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback)) {
        let freeze_time = run.clock.get_timestamp(run.clock.get_time_ms()).epoch().freeze_time();
        run.postpone_end(run.clock.convert_timestamp(freeze_time).max(end_ms) + REPAIR_MS);
    }
    run.fleet.lock_host(relay).await.start_fault(index, fault).await?;
    let Some(end_ms) = end_ms else { return Ok(false) };
    run.clock.sleep_until(end_ms).await;
    run.fleet.lock_host(relay).await.end_fault(index).await?;
    Ok(true)
}

async fn partition_network(run: &Run, index: u32, fault: &Fault, relays: Vec<RelayIndex>) -> Result<()> {
    let (kind, phones) = match (fault.action, fault.one_way) {
        (FaultAction::Isolate, _) => (PartitionKind::RelayLinks, Vec::new()),
        (_, true) => (PartitionKind::OneWay, list_isolated_phones(run, fault, &relays)),
        (_, false) => (PartitionKind::TwoWay, list_isolated_phones(run, fault, &relays)),
    };
    let partition =
        Partition { kind, relays: relays.iter().copied().collect(), phones: phones.iter().copied().collect() };
    let relays: Vec<_> = relays.into_iter().filter(|relay| run.testbed.shard.has_relay(*relay)).collect();
    run.record_now(|time_ms| Event::FaultStarted {
        index,
        action: fault.action,
        time_ms,
        relays: relays.clone(),
        phones,
    });
    run.testbed.edit_partitions(|partitions| _ = partitions.insert(index, partition));
    run.fleet.update_all().await?;

    let Some(for_s) = fault.for_s else { return Ok(()) };
    run.clock.sleep_until(convert_seconds(fault.at_s + for_s)).await;
    run.testbed.edit_partitions(|partitions| _ = partitions.remove(&index));
    run.fleet.update_all().await?;
    run.record_now(|time_ms| Event::FaultEnded { index, time_ms, relays });
    Ok(())
}

/// Returns the local phones in the target regions, or for other targets those whose proxy is among `relays`.
fn list_isolated_phones(run: &Run, fault: &Fault, relays: &[RelayIndex]) -> Vec<MemberIndex> {
    let plan = run.get_plan();
    let is_isolated = |member: &MemberIndex| match &fault.target {
        Some(Target::Regions(regions)) => regions.contains(&plan.members.get_region(*member)),
        _ => relays.contains(&run.subscribers.find_proxy(*member).unwrap_or_else(|| plan.find_home_relay(*member))),
    };
    plan.members.list_all().filter(|member| run.testbed.shard.has_phone(*member)).filter(is_isolated).collect()
}
