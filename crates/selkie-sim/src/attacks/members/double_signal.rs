//! `double_signal`: different messages under one nullifier, at once, through a relay on every side of a partition.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use selkie_client::{MemberPath, Result};
use selkie_protocol::{MESSAGE_LIMIT, RelayId};

use super::Behavior;
use super::source::{Connection, Source};
use crate::history::RelayIndex;
use crate::phones::RawMessage;
use crate::testbed::Testbed;

/// Messages per turn at least. With three, the offence usually takes place even if one proxy is down.
const MIN_MESSAGE_COUNT: usize = 3;

/// The active partitions that isolate a relay.
type Side = Vec<u32>;

#[derive(Default)]
pub(in crate::attacks) struct DoubleSignal;

impl Behavior for DoubleSignal {
    const IS_OFFENDER: bool = true;

    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        send_conflicting_messages(source).await.map(drop)
    }
}

/// Sends the messages, and returns the roots that they were proved against.
pub(super) async fn send_conflicting_messages(source: &Source) -> Result<Vec<Arc<MemberPath>>> {
    let connections = connect_to_all_sides(source).await?;
    let (epoch, message_id) = (connections[0].epoch, select_slot(source, &connections).await?);
    let (mut sends, mut coordinators) = (Vec::new(), Vec::new());
    // With fewer targets than messages, the messages share proxies and still have different coordinators.
    for connection in connections.iter().cycle().take(connections.len().max(MIN_MESSAGE_COUNT)) {
        let message = source.build_message(connection, &connection.path, epoch, message_id).await?;
        let candidates = list_coordinators(source, connection, &message)?;
        let coordinator = candidates.into_iter().min_by_key(|relay_id| coordinators.contains(relay_id));
        coordinators.extend(coordinator);
        sends.push(async move { source.publish_to(connection, &message, coordinator).await });
    }
    join_all(sends).await;
    Ok(connections.into_iter().map(|connection| connection.path).collect())
}

/// Connects to one target on each side, and to further ones up to `MIN_MESSAGE_COUNT`. Fails if none admits the member.
async fn connect_to_all_sides(source: &Source) -> Result<Vec<Connection>> {
    let mut targets = source.attack.targets.clone();
    targets.shuffle(&mut rand::rng());
    let sides = targets.iter().map(|relay| (find_side(&source.attack.run.testbed, *relay), *relay));
    let mut proxies = Vec::from_iter(BTreeMap::from_iter(sides).into_values());
    targets.retain(|relay| !proxies.contains(relay));
    proxies.extend(targets.into_iter().take(MIN_MESSAGE_COUNT.saturating_sub(proxies.len())));

    let results = join_all(proxies.into_iter().map(|relay| source.connect(relay))).await;
    let has_connection = results.iter().any(Result::is_ok);
    results.into_iter().filter(|result| result.is_ok() || !has_connection).collect()
}

/// Returns a `message_id` whose nullifier has validators on the sides of as many `connections` as possible.
async fn select_slot(source: &Source, connections: &[Connection]) -> Result<u16> {
    let (first, mut best) = (&connections[0], (0, Reverse(0)));
    for message_id in 0..MESSAGE_LIMIT {
        let message = source.build_message(first, &first.path, first.epoch, message_id).await?;
        let has_coordinator =
            |connection: &&Connection| list_coordinators(source, connection, &message).is_ok_and(|ids| !ids.is_empty());
        best = best.max((connections.iter().filter(has_coordinator).count(), Reverse(message_id)));
        if best.0 == connections.len() {
            break;
        }
    }
    Ok(best.1.0)
}

/// Returns the validators of `message` that are on the proxy's side and that it reaches, in random order.
fn list_coordinators(source: &Source, connection: &Connection, message: &RawMessage) -> Result<Vec<RelayId>> {
    let (testbed, view) = (&source.attack.run.testbed, connection.session.get_view());
    let find_relay_side = |relay_id| testbed.find_relay(relay_id).map(|relay| find_side(testbed, relay));
    let proxy_side = find_relay_side(connection.session.proxy().id);
    let mut validators = connection.list_validators(message)?;
    validators.retain(|relay_id| view.is_reachable(*relay_id) && find_relay_side(*relay_id) == proxy_side);
    validators.shuffle(&mut rand::rng());
    Ok(validators)
}

fn find_side(testbed: &Testbed, relay: RelayIndex) -> Side {
    testbed.read_partitions(|partitions| {
        partitions.iter().filter(|(_, partition)| partition.relays.contains(&relay)).map(|(index, _)| *index).collect()
    })
}
