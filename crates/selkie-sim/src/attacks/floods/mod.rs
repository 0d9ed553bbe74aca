//! The attacks of clients without stake.

use std::sync::Arc;

use anyhow::{Result, bail};

use super::ActiveAttack;

pub(super) async fn execute_flood(attack: Arc<ActiveAttack>) -> Result<()> {
    bail!("the attack kind {:?} is not implemented", attack.spec.kind)
}
