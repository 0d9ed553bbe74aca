//! What one peer's chain messages can cost a relay.

use std::cell::Cell;
use std::rc::Rc;

use selkie_protocol::RequestKind;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, registry_request, registry_response};

use super::cluster::{Cluster, SECOND};

#[test]
fn repeated_announcements_do_not_postpone_the_fetch_from_other_peers() {
    let mut cluster = Cluster::start(9);
    cluster.filter = Box::new(|from, to, body| {
        let Body::Chain(wire::ChainMessage { body: Some(message) }) = &body else { return Some(body) };
        (to != 8 || from != 7 && matches!(message, chain_message::Body::Page(_))).then_some(body)
    });
    let height = cluster.add_member(1);
    for _ in 0..30 {
        cluster.deliver_chain_message(7, 8, chain_message::Body::AnnouncedHeight(height));
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(cluster.nodes[8].chain.get_height(), height);
}

#[test]
fn flood_of_requests_gets_few_answers_and_costs_other_peers_none() {
    let request = registry_request::Body::GetBucket(wire::GetBucket { bucket_index: 0 });
    let call = wire::RegistryCall { call_id: 1, request: Some(wire::RegistryRequest { body: Some(request) }) };
    use chain_message::Body::{Call, GetHistoryBefore, GetUpdatesAfter, History, Page, Reply};
    for request in [GetUpdatesAfter(0), GetHistoryBefore(2), Call(call)] {
        let (mut cluster, answer_counts) = (Cluster::start(9), Rc::new([const { Cell::new(0) }; 9]));
        let counts = answer_counts.clone();
        cluster.filter = Box::new(move |from, to, body| {
            if from == 8
                && matches!(body, Body::Chain(wire::ChainMessage { body: Some(Page(_) | History(_) | Reply(_)) }))
            {
                counts[to].update(|count| count + 1);
            }
            Some(body)
        });
        for sender in std::iter::repeat_n(7, 2000).chain([6]) {
            cluster.deliver_chain_message(sender, 8, request.clone());
        }
        cluster.run_for(SECOND);
        assert!((1..64).contains(&answer_counts[7].get()), "{} answers", answer_counts[7].get());
        assert_eq!(answer_counts[6].get(), 1);
    }
}

#[test]
fn oversized_response_is_not_passed_to_the_phone() {
    let (mut cluster, mut is_first) = (Cluster::start(7), true);
    cluster.filter = Box::new(move |_, _, mut body| {
        if let Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Reply(reply)) }) = &mut body
            && std::mem::take(&mut is_first)
        {
            let bucket = wire::Bucket { leaves: vec![0; 600 << 10].into(), ..wire::Bucket::default() };
            reply.response.as_mut()?.body = Some(registry_response::Body::Bucket(bucket));
        }
        Some(body)
    });
    let request = wire::RegistryRequest { body: Some(registry_request::Body::GetStatus(wire::GetStatus {})) };
    assert!(cluster.call_relay(5, RequestKind::Registry, &request).unwrap().encoded_len() < 100);
}
