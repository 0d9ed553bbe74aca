//! Measures how long phones take to read a workload that they have missed entirely.
//!
//! The workload's measured time lies in the past, and its messages are written straight to the relays' disks. Then the
//! relay processes start, and the phones return one after another.

mod past;
mod phone;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
pub(crate) use past::write_past;
pub use phone::PhoneReturn;
use selkie_protocol::{EPOCH_DURATION, Timestamp};

use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::probes::Observations;
use crate::testbed::{MAX_SETUP_DURATION, Testbed};

/// A phone that needs longer fails the run.
const RETURN_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `plan` with relays of `program` in `directory`, and calls `visit` with each phone's result.
pub async fn measure_catch_up(
    plan: Plan,
    program: &Path,
    directory: &Path,
    mut visit: impl FnMut(PhoneReturn),
) -> Result<()> {
    let workload = &plan.workload;
    ensure!(workload.faults.is_empty() && workload.attacks.is_empty(), "catch-up takes no faults and no attacks");
    ensure!(plan.topology.contact_chats.is_empty(), "catch-up takes no contact chats; use `run` with `absences`");
    let end_epoch = Timestamp::from(SystemTime::now()).first_unfrozen_epoch();
    let start_time = end_epoch.start_time() - Duration::from_secs_f64(workload.duration_s);
    let schedule = plan.build_schedule(start_time.0);
    let testbed = Arc::new(Testbed::create_at(plan, None, directory, start_time - EPOCH_DURATION)?);
    eprintln!("storing {} messages", schedule.len());
    past::write_past(&testbed, &schedule, start_time, end_epoch)?;

    eprintln!("starting {} relays", testbed.relays.len());
    let fleet = Fleet::start(&testbed, program).await?;
    let start_network = async {
        fleet.wait_until_ready().await?;
        anyhow::Ok(Observations::start(&testbed).await)
    };
    tokio::time::timeout(MAX_SETUP_DURATION, start_network).await.context("the relays do not become ready")??;
    for member in testbed.plan.members.online.clone() {
        let result = phone::measure_return(&testbed, member, &schedule, start_time, end_epoch);
        let result = tokio::time::timeout(RETURN_TIMEOUT, result).await;
        visit(result.with_context(|| format!("phone {member} has not caught up after {RETURN_TIMEOUT:?}"))??);
    }
    fleet.kill_all().await
}
