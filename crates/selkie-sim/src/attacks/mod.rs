//! The workload's abusive clients. They connect only to the testbed's own relays.

use std::sync::Arc;

use anyhow::{Result, bail};

use crate::run::Run;

/// Starts this machine's share of each attack.
pub fn start_attacks(run: &Arc<Run>) -> Result<()> {
    match run.get_plan().workload.attacks.first() {
        Some(attack) => bail!("the attack kind {:?} is not implemented", attack.kind),
        None => Ok(()),
    }
}
