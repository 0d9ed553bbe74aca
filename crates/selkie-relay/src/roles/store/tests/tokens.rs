//! Which stores pass a message's push tokens to which forwarders.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::push::{GatewaySection, TOKEN_BYTES, Token, Tokens};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{CertifiedMessage, Envelope, RelayId, RelayKeys, wire};

use crate::roles::shared::stores::wrap_store_message;
use crate::scan_stored_messages;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TESTER};

const TOKEN_COUNT: usize = 16;

/// Each token that a store has sent, with the store and the forwarder.
type Dispatches = Rc<RefCell<Vec<(RelayId, RelayId, Token)>>>;

/// `is_sent` decides for any frame whether it leaves its sender.
fn record_dispatches(cluster: &mut Cluster, is_sent: impl Fn(RelayId, RelayId, &Body) -> bool + 'static) -> Dispatches {
    let dispatches = Dispatches::default();
    let recorded = dispatches.clone();
    cluster.filter = Box::new(move |from, to, body| {
        if let Body::Tokens(batch) = &*body
            && is_sent(from, to, body)
        {
            recorded.borrow_mut().extend(batch.tokens.as_chunks().0.iter().map(|&token| (from, to, token)));
        }
        is_sent(from, to, body)
    });
    dispatches
}

fn start_cluster() -> (Cluster, Vec<RelayId>, CertifiedMessage) {
    let edit_file = |file: &mut selkie_protocol::NetworkFile| {
        file.gateways.push(GatewaySection::new(&RelayKeys::from_seed(&[9; 32]), "gateway", "gateway.invalid:1"));
    };
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 20, edit_file, ..ClusterPlan::default() });
    let plain = cluster.make_message().envelope().clone();
    let tokens = Tokens::from_bytes((0..TOKEN_COUNT as u8).flat_map(|index| [0xe0 + index; TOKEN_BYTES]).collect());
    let envelope =
        Envelope::with_tokens(EPOCH, plain.tag(), plain.payload().clone(), tokens.unwrap(), plain.ballot().nullifier);
    let (stores, message) = (cluster.list_stores(), cluster.network.certify(envelope.unwrap()));
    (cluster, stores, message)
}

/// Returns the stores that have sent tokens, after checking that each has sent every token once.
fn list_dispatchers(dispatches: &Dispatches) -> BTreeSet<RelayId> {
    let dispatches = dispatches.borrow();
    let stores = BTreeSet::from_iter(dispatches.iter().map(|&(store, ..)| store));
    let distinct = BTreeSet::from_iter(dispatches.iter().map(|&(store, _, token)| (store, token)));
    assert_eq!([dispatches.len(), distinct.len()], [stores.len() * TOKEN_COUNT; 2]);
    stores
}

#[test]
fn two_stores_dispatch_after_the_fsync_through_disjoint_forwarders_and_none_logs_a_token() {
    let (mut cluster, stores, message) = start_cluster();
    let dispatches = record_dispatches(&mut cluster, |_, _, _| true);
    cluster.task_durations.insert(crate::Lane::Messages, Duration::from_secs(1));
    cluster.enter_message(message.to_wire(), stores[4], stores[5]);
    cluster.run_for(Duration::from_millis(900));
    assert!(dispatches.borrow().is_empty());
    cluster.run_for(Duration::from_secs(3));
    cluster.enter_message(message.to_wire(), stores[5], stores[6]);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(list_dispatchers(&dispatches), [stores[0], stores[1]].into());
    let list_forwarders =
        |store| BTreeSet::from_iter(dispatches.borrow().iter().filter(|entry| entry.0 == store).map(|entry| entry.1));
    let forwarders = [stores[0], stores[1]].map(list_forwarders);
    assert!(forwarders[0].is_disjoint(&forwarders[1]));
    assert!(forwarders.iter().all(|ids| ids.len() > 2 && stores.iter().all(|store| !ids.contains(store))));
    for store in stores {
        let mut envelopes = Vec::new();
        scan_stored_messages(&cluster.open_storage(store), |envelope| envelopes.push(envelope)).unwrap();
        assert!(
            matches!(&envelopes[..], [envelope] if envelope.lacks_tokens() && envelope.id() == message.envelope().id())
        );
    }
}

#[test]
fn fanout_gets_only_the_hash_of_the_tokens() {
    let (mut cluster, stores, message) = start_cluster();
    let prefixes = message.envelope().tag().prefix().as_bytes().to_vec().into();
    let registration = wire::RegisterPrefixes { epoch: EPOCH.0, prefixes, ..Default::default() };
    cluster.send_frame(TESTER, stores[0], wrap_store_message(wire::store_message::Body::Register(registration)));
    cluster.run_for(Duration::from_secs(1));
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(Duration::from_secs(1));
    let pushed = cluster.received.iter().find_map(|(.., body)| match body {
        Body::Fanout(wire::FanoutMessage { body: Some(wire::fanout_message::Body::Push(push)) }) => {
            push.messages.first()
        }
        _ => None,
    });
    let envelope =
        Envelope::from_wire(wire::CertifiedEnvelope::decode(pushed.unwrap().clone()).unwrap().envelope).unwrap();
    assert!(envelope.lacks_tokens() && envelope.id() == message.envelope().id());
}

#[test]
fn write_without_its_tokens_gets_no_receipt() {
    let (mut cluster, stores, message) = start_cluster();
    assert_eq!(cluster.write_message(&message.without_tokens(), &stores), []);
    assert_eq!(cluster.count_copies(message.envelope().id()), 0);
}

#[test]
fn lying_first_store_that_withholds_the_write_from_the_second_only_delays_the_tokens() {
    let (mut cluster, stores, message) = start_cluster();
    let (liar, victim) = (stores[0], stores[1]);
    let is_sent = move |from, to, body: &Body| {
        from != liar || !(matches!(body, Body::Tokens(_)) || (to == victim && matches!(body, Body::Write(_))))
    };
    let dispatches = record_dispatches(&mut cluster, is_sent);
    cluster.enter_message(message.to_wire(), liar, stores[3]);
    cluster.run_for(Duration::from_secs(1));
    assert!(dispatches.borrow().is_empty());
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(list_dispatchers(&dispatches), stores[2..].iter().copied().collect());
}

#[test]
fn liar_that_has_a_message_backfilled_before_it_writes_it_only_delays_the_tokens() {
    let (mut cluster, stores, message) = start_cluster();
    let liar = stores[0];
    let dispatches =
        record_dispatches(&mut cluster, move |from, _, body| from != liar || !matches!(body, Body::Tokens(_)));
    cluster.send_write(message.to_wire(), &[liar]);
    cluster.run_for(Duration::from_secs(8));
    assert_eq!((cluster.count_copies(message.envelope().id()), dispatches.borrow().len()), (7, 0));
    assert_eq!(cluster.write_message(&message, &stores[4..]), [Ok(()); 3]);
    cluster.run_for(Duration::from_secs(11));
    assert_eq!(list_dispatchers(&dispatches), stores[4..].iter().copied().collect());
}

#[test]
fn next_stores_replace_two_that_crash_before_their_fsync() {
    let (mut cluster, stores, message) = start_cluster();
    let crashing = [stores[0], stores[1]];
    let dispatches = record_dispatches(&mut cluster, move |from, _, body| {
        !(crashing.contains(&from) && matches!(body, Body::Tokens(_)))
    });
    cluster.write_message(&message, &stores);
    crashing.into_iter().for_each(|store| cluster.kill_relay(store));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(list_dispatchers(&dispatches), [stores[2], stores[3]].into());
}

#[test]
fn token_whose_forwarders_crash_together_takes_two_others() {
    let (mut cluster, stores, message) = start_cluster();
    let dispatches = record_dispatches(&mut cluster, |_, _, _| true);
    cluster.write_message(&message, &stores);
    let first_dispatches = dispatches.take();
    let paths = first_dispatches.iter().filter(|(.., token)| *token == first_dispatches[0].2);
    let crashing = Vec::from_iter(paths.map(|&(_, forwarder, _)| forwarder));
    assert_eq!(crashing.len(), 2);
    crashing.iter().for_each(|&forwarder| cluster.kill_relay(forwarder));
    cluster.run_for(Duration::from_secs(3));

    let lost = first_dispatches.iter().filter(|(_, forwarder, _)| crashing.contains(forwarder));
    let expected = BTreeSet::from_iter(lost.map(|&(store, _, token)| (store, token)));
    let repeated = dispatches.take();
    assert!(repeated.iter().all(|(_, forwarder, _)| !crashing.contains(forwarder) && !stores.contains(forwarder)));
    assert_eq!(repeated.len(), expected.len());
    assert_eq!(BTreeSet::from_iter(repeated.into_iter().map(|(store, _, token)| (store, token))), expected);
}

#[test]
fn only_a_store_of_the_message_can_ask_for_its_tokens_and_only_once() {
    let (mut cluster, stores, message) = start_cluster();
    cluster.write_message(&message, &stores);
    let dispatches = record_dispatches(&mut cluster, |_, _, _| true);
    let stranger = cluster.list_relays().into_iter().find(|relay| !stores.contains(relay)).unwrap();
    let request = wire::TokenRequest { message_ids: message.envelope().id().as_bytes().to_vec().into() };
    for (sender, expected_count) in [(stranger, 0), (stores[6], 1), (stores[6], 1)] {
        cluster.send_frame(sender, stores[5], Body::TokenRequest(request.clone()));
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(list_dispatchers(&dispatches).len(), expected_count);
    }
}
