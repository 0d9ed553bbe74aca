//! `removed_member`: gets itself slashed, then keeps proving against each root that it knows to have contained it.
//!
//! No proxy admits a slashed member. To reach the validators too, it sends through an accomplice in good standing.

use std::sync::Arc;

use selkie_client::{MemberPath, Result};
use selkie_protocol::MESSAGE_LIMIT;
use tokio::sync::OnceCell;

use super::Behavior;
use super::double_signal::send_conflicting_messages;
use super::source::Source;
use crate::phones::describe_error;

/// One turn in this many first tries the member's own admission.
const OWN_ADMISSION_PERIOD: u64 = 4;

#[derive(Default)]
pub(in crate::attacks) struct RemovedMember {
    /// Set by the offence.
    paths: OnceCell<Vec<Arc<MemberPath>>>,
}

impl Behavior for RemovedMember {
    const IS_OFFENDER: bool = true;

    async fn take_turn(&self, source: &Source, turn_index: u64) -> Result<()> {
        let Source { attack, member, .. } = source;
        let paths = self.paths.get_or_try_init(|| commit_offence(source)).await?;
        let mut own_connection = None;
        if turn_index % OWN_ADMISSION_PERIOD == 1 {
            match source.connect(source.draw_target()).await {
                Ok(connection) => own_connection = Some(Arc::new(connection)),
                Err(error) => attack.count_result(&format!("connection_{}", describe_error(&error))),
            }
        }
        let accomplice = attack.run.testbed.keys.derive_secret(member.member + attack.spec.sources);
        let connection = match own_connection {
            Some(connection) => connection,
            None => source.get_connection(&accomplice).await?,
        };
        let (path, message_id) = (&paths[turn_index as usize % paths.len()], rand::random_range(0..MESSAGE_LIMIT));
        let message = source.build_message(&connection, path, connection.epoch, message_id).await?;
        source.publish(&connection, &message).await.map(drop)
    }
}

/// Reuses a slot. Returns the first root, the epoch's root, and the newest roots at the time of the offence.
async fn commit_offence(source: &Source) -> Result<Vec<Arc<MemberPath>>> {
    let Source { attack, member, .. } = source;
    let mut paths = vec![member.path.clone()];
    let connection = source.connect(source.draw_target()).await?;
    let leaf_index = attack.run.get_plan().members.get_leaf_index(member.member);
    // The root of a network's first epoch precedes the bulk load.
    let epoch_path = connection.session.fetch_path(leaf_index, Some(connection.epoch)).await.ok();
    paths.extend(epoch_path.filter(|path| path.leaf == member.secret.compute_commitment().into()).map(Arc::new));
    paths.extend(send_conflicting_messages(source).await?);
    paths.dedup_by_key(|path| path.root);
    Ok(paths)
}
