//! `history_reader`: asks a store for every message of thousands of channels.

use std::sync::OnceLock;

use rand::seq::IndexedRandom;
use selkie_client::{Invite, MAX_CHANNELS, Result, Session};
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Epoch, RelayId, RequestKind, TagPrefix};

use super::Behavior;
use super::source::Source;

#[derive(Default)]
pub(in crate::attacks) struct HistoryReader {
    invites: OnceLock<Vec<Invite>>,
}

impl Behavior for HistoryReader {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let (run, connection) = (&source.attack.run, source.get_connection(&source.member.secret).await?);
        let invites = self.invites.get_or_init(|| {
            let channels = run.get_plan().channels.list_busiest(MAX_CHANNELS);
            channels.into_iter().map(|channel| run.testbed.keys.derive_invite(channel)).collect()
        });
        let view = connection.session.get_view();
        let store_id =
            view.get_roster(connection.epoch)?.relays().choose(&mut rand::rng()).expect("a roster has relays").id;
        let read_epochs = async {
            for epoch in run.clock.get_timestamp(0).epoch().through(connection.epoch) {
                let queries = Vec::from_iter(invites.iter().map(|invite| (epoch, invite.derive_tag(epoch).prefix())));
                read_epoch(&connection.session, store_id, queries).await?;
            }
            Ok(())
        };
        source.handle_result(&connection, read_epochs.await).await;
        Ok(())
    }
}

/// Reads page after page, and discards the messages.
async fn read_epoch(session: &Session, store_id: RelayId, mut queries: Vec<(Epoch, TagPrefix)>) -> Result<()> {
    let read = wire::Read::for_channels(queries.clone());
    let mut replies = session.request(store_id, RequestKind::Read, &read)?;
    while let Some(reply) = replies.next().await? {
        if let Some(reply::Body::Listing(listing)) = reply.body
            && listing.truncated
        {
            queries.drain(..listing.next_prefix_index as usize);
            let read = wire::Read { cursor: listing.cursor, ..wire::Read::for_channels(queries.clone()) };
            replies = session.request(store_id, RequestKind::Read, &read)?;
        }
    }
    Ok(())
}
