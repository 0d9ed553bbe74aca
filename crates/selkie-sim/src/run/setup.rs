//! What happens before the measured time.

use std::sync::Arc;

use anyhow::{Result, bail};

use super::{RunOptions, get_wall_time};
use crate::fleet::Fleet;
use crate::phones::{Sleepers, Subscribers};
use crate::probes::Observations;
use crate::testbed::{MAX_SETUP_DURATION, Testbed};
use crate::workload::FaultAction;

/// Relays that are ready, and phones that are connected.
pub(super) struct Setup {
    pub fleet: Fleet,
    pub subscribers: Subscribers,
    pub sleepers: Sleepers,
    pub observations: Observations,
}

impl Setup {
    /// Fails if the setup does not finish before a split run's start time, or within [`MAX_SETUP_DURATION`].
    pub async fn start(testbed: &Arc<Testbed>, options: &RunOptions) -> Result<Self> {
        let split = options.split.as_ref().filter(|split| !split.is_resuming);
        let timeout = split.map_or(MAX_SETUP_DURATION, |split| split.start_time.duration_since(get_wall_time()));
        let mut stage = "the relays are not ready";
        match tokio::time::timeout(timeout, Self::run_stages(testbed, options, &mut stage)).await {
            Ok(setup) => setup,
            Err(_) => bail!("the setup did not finish within {} s: {stage}", timeout.as_secs()),
        }
    }

    async fn run_stages(testbed: &Arc<Testbed>, options: &RunOptions, stage: &mut &str) -> Result<Self> {
        if !options.is_resuming() && !testbed.plan.members.get_past_duration().is_zero() {
            let now = get_wall_time();
            crate::catch_up::write_past(testbed, &[], now, now.first_unfrozen_epoch())?;
        }
        let fleet = Fleet::start(testbed, &options.program).await?;
        eprintln!("starting {} relays", fleet.list_relays().count());
        if !options.is_resuming() {
            fleet.wait_until_ready().await?;
        }
        *stage = "the registry has not loaded the members";
        let observations = Observations::start(testbed).await;
        *stage = "the suspended phones are not prepared";
        let sleepers = Sleepers::prepare(testbed).await?;
        *stage = "the phones have not connected";
        let subscribers = Subscribers::connect(testbed).await?;
        if testbed.plan.workload.has_fault(&[FaultAction::Rollback]) {
            for relay in fleet.list_relays() {
                fleet.lock_host(relay).await.take_snapshot()?;
            }
        }
        Ok(Self { fleet, subscribers, sleepers, observations })
    }
}
