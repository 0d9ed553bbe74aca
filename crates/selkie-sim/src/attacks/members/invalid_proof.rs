//! `member_invalid_proof`: is admitted, then sends messages in which only the proof is wrong.

use selkie_client::Result;
use selkie_protocol::MESSAGE_LIMIT;

use super::Behavior;
use super::source::Source;
use crate::history::Origin;

#[derive(Default)]
pub(in crate::attacks) struct InvalidProof;

impl Behavior for InvalidProof {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let connection = source.get_connection(&source.member.secret).await?;
        // The shares are real and reuse slots, so a relay that kept one unverified would slash the member.
        let message_id = rand::random_range(0..MESSAGE_LIMIT);
        let mut message = source.build_message(&connection, &connection.path, connection.epoch, message_id).await?;
        let invalid_proof = source.attack.run.testbed.keys.trapdoor.generate_invalid_proof(&mut rand::rng());
        message.publish.proof.as_mut().expect("a new message has a proof").proof =
            invalid_proof.as_bytes().to_vec().into();
        message.origin = Origin::Invalid;
        source.publish(&connection, &message).await.map(drop)
    }
}
