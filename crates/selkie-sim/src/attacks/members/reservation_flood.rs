//! `reservation_flood`: aims the publish quotas of all its proxies at one coordinator, with reservations that no message follows.

use std::collections::BTreeMap;
use std::sync::Arc;

use selkie_client::{Error, Result, Session};
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Epoch, OwnedKey, RequestKind, Reservation, ReservationDigest, require_field};
use selkie_rln::{IdentitySecret, Nullifier};
use tokio::sync::Mutex;

use super::Behavior;
use super::source::{Connection, Source};
use crate::history::RelayIndex;

#[derive(Default)]
pub(in crate::attacks) struct ReservationFlood {
    connections: Mutex<BTreeMap<RelayIndex, Arc<Connection>>>,
}

impl Behavior for ReservationFlood {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let proxy = source.draw_target();
        let connection = self.get_connection(source, proxy).await?;
        let session = &connection.session;
        let result = reserve_random_key(session, &source.member.secret, session.get_time().epoch()).await;
        if !matches!(result, Ok(()) | Err(Error::Refused(_))) {
            self.connections.lock().await.remove(&proxy);
        }
        source.handle_result(&connection, result).await;
        Ok(())
    }
}

impl ReservationFlood {
    async fn get_connection(&self, source: &Source, proxy: RelayIndex) -> Result<Arc<Connection>> {
        let mut connections = self.connections.lock().await;
        if let Some(connection) = connections.get(&proxy) {
            return Ok(connection.clone());
        }
        let connection = Arc::new(source.connect(proxy).await?);
        connections.insert(proxy, connection.clone());
        Ok(connection)
    }
}

/// Reserves a new key of the first cell, through its first coordinator.
async fn reserve_random_key(session: &Session, secret: &IdentitySecret, epoch: Epoch) -> Result<()> {
    let view = session.get_view();
    let roster = view.get_roster(epoch)?;
    let cell = roster.list_cells().next().expect("a roster has a cell");
    let nullifier = std::iter::repeat_with(rand::random::<[u8; 32]>)
        .filter_map(|bytes| Nullifier::from_bytes(&bytes).ok())
        .find(|nullifier| roster.get_validators(nullifier).id() == cell.id())
        .expect("the iterator is endless");
    let (owned, coordinator) =
        (OwnedKey::derive(secret, &nullifier, roster), cell.ids().next().expect("a cell has validators"));
    let reservation =
        Reservation { epoch, key: owned.key, digest: ReservationDigest::compute(secret, &owned.key, &[0; 32]) };
    let reservation = wire::Reservation { key_proof: owned.build_proof(roster, coordinator), ..reservation.to_wire() };
    let publish = wire::Publish { reservation: Some(reservation), ..Default::default() };
    let reply = session.request(coordinator, RequestKind::Publish, &publish)?.next().await?;
    let reserved = reply.filter(|reply| matches!(reply.body, Some(reply::Body::Reserved(_))));
    Ok(require_field("reserved", reserved).map(drop)?)
}
