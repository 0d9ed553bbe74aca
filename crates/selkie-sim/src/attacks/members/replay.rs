//! `replay`: resends its accepted messages of any age, in turn as they were and with a re-randomized proof.
//!
//! A replay has the key of its original, so the checker sees a second delivery as a duplicate.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use selkie_client::Result;
use selkie_protocol::Epoch;
use selkie_rln::Proof;
use tokio::sync::Mutex;

use super::Behavior;
use super::source::{Connection, Source};
use crate::phones::RawMessage;

#[derive(Default)]
pub(in crate::attacks) struct Replay {
    /// One accepted message of each epoch.
    originals: Mutex<BTreeMap<Epoch, RawMessage>>,
}

impl Behavior for Replay {
    async fn take_turn(&self, source: &Source, turn_index: u64) -> Result<()> {
        let connection = source.get_connection(&source.member.secret).await?;
        let Some(mut message) = self.draw_original(source, &connection).await? else { return Ok(()) };
        // Adding the member makes both forms occur when each source has only one turn.
        if (turn_index + u64::from(source.member.member)) % 2 == 1 {
            let proof = &mut message.publish.proof.as_mut().expect("an accepted message has a proof").proof;
            let original = Proof::from_bytes(proof).expect("an accepted proof has the right length");
            let trapdoor = &source.attack.run.testbed.keys.trapdoor;
            *proof = trapdoor.rerandomize_proof(&original, &mut rand::rng()).as_bytes().to_vec().into();
        }
        let result = connection.session.publish(&message.publish, connection.draw_coordinator(&message)?).await;
        source.handle_result(&connection, result).await;
        Ok(())
    }
}

impl Replay {
    /// Draws an accepted message, after sending a new one if the current epoch has none.
    async fn draw_original(&self, source: &Source, connection: &Connection) -> Result<Option<RawMessage>> {
        let (mut originals, epoch) = (self.originals.lock().await, connection.epoch);
        if !originals.contains_key(&epoch)
            && let Some(message_id) = source.take_slot(epoch)
        {
            let message = source.build_message(connection, &connection.path, epoch, message_id).await?;
            if source.publish(connection, &message).await? {
                originals.insert(epoch, message);
            }
        }
        Ok(originals.values().choose(&mut rand::rng()).cloned())
    }
}
