//! The way from a certificate to four receipts, while one relay on it fails or lies.

use super::*;
use crate::test_cluster::Downlink;

const FAILOVER_TIME: Duration = Duration::from_millis(1500);

/// Applies `falsify` to the frames of the first relay for which `select_liar` returns an id.
fn install_liar(
    cluster: &mut Cluster,
    select_liar: fn(RelayId, &Body) -> Option<RelayId>,
    falsify: fn(&mut Body) -> bool,
) {
    let mut liar = None;
    cluster.filter = Box::new(move |from, _, body| {
        liar = liar.or(select_liar(from, body));
        Some(from) != liar || falsify(body)
    });
}

/// A message and the index of a coordinator that is none of its stores.
fn make_remote_message(cluster: &Cluster) -> (Message, usize) {
    let find_index = |message: Message| {
        let index = list_validators(cluster, &message).iter().position(|id| !cluster.list_stores().contains(id))?;
        Some((message, index))
    };
    (0..).map(|id| make_message(cluster, EPOCH, id, b"text")).find_map(find_index).unwrap()
}

fn get_write(body: &Body) -> Option<&wire::Write> {
    if let Body::Write(write) = body { Some(write) } else { None }
}

fn withhold_writes(body: &mut Body) -> bool {
    !matches!(body, Body::Write(_) | Body::WriteResult(_) | Body::Store(_))
}

#[test]
fn entry_store_that_withholds_refuses_or_forges_receipts_is_replaced() {
    let refuse: fn(&mut Body) -> bool = |body| {
        if let Body::WriteResult(result) = body {
            let refusal = wire::Refusal { code: RejectionCode::BadCertificate.into(), ..Default::default() };
            result.body = Some(wire::write_result::Body::Refusal(refusal));
        }
        true
    };
    let forge_receipts: fn(&mut Body) -> bool = |body| {
        if let Body::WriteResult(wire::WriteResult {
            body: Some(wire::write_result::Body::Accepted(accepted)), ..
        }) = body
        {
            accepted.receipts[0].signature = accepted.receipts[1].signature.clone();
        }
        true
    };
    let drop_receipts: fn(&mut Body) -> bool = |body| {
        if let Body::WriteResult(result) = body
            && let Some(wire::write_result::Body::Accepted(accepted)) = &result.body
        {
            let partial = wire::PartlyStored { receipts: accepted.receipts[1..].to_vec() };
            result.body = Some(wire::write_result::Body::PartlyStored(partial));
        }
        true
    };
    // The phone finds the forged receipts, and the coordinator checks those for its retry.
    let first_outcomes = [Ok(()), Ok(()), Err(RejectionCode::BadCertificate), Ok(())];
    for (falsify, first_outcome) in
        [withhold_writes, refuse, forge_receipts, drop_receipts].into_iter().zip(first_outcomes)
    {
        let mut cluster = Cluster::start();
        let (message, index) = make_remote_message(&cluster);
        install_liar(&mut cluster, |_, body| Some(RelayId(get_write(body)?.entry_store)), falsify);
        assert_eq!(publish_within(&mut cluster, &[(&message, index)], FAILOVER_TIME), [first_outcome]);
        let message = Message { is_low_priority: true, ..message };
        assert_eq!(publish_within(&mut cluster, &[(&message, index)], FAILOVER_TIME), [Ok(())]);
    }
}

#[test]
fn large_message_on_slow_links_is_written_to_each_store_once() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, &[0; selkie_protocol::MAX_PAYLOAD_BYTES]);
    cluster.downlinks.extend(cluster.list_relays().into_iter().map(|id| (id, Downlink::new(2_000_000))));
    let write_count = count_frames(&mut cluster, |body| get_write(body).is_some());
    let outcomes = publish_within(&mut cluster, &[(&message, 0)], 2 * FAILOVER_TIME);
    assert!(write_count.get() <= 7, "{} writes", write_count.get());
    assert_eq!(outcomes, [Ok(())]);
}

#[test]
fn fewer_than_four_stores_keep_a_message_without_accepting_it() {
    for store_count in 0..=4 {
        let mut cluster = Cluster::start();
        let message = make_message(&cluster, EPOCH, 0, b"text");
        let full_stores = cluster.list_stores()[store_count..].to_vec();
        let index = list_validators(&cluster, &message).iter().position(|id| !full_stores.contains(id)).unwrap();
        cluster.filter = Box::new(move |from, _, body| {
            if let Body::Ping(heartbeat) | Body::Pong(heartbeat) = body {
                heartbeat.is_storing &= !full_stores.contains(&from);
            }
            true
        });
        cluster.run_for(Duration::from_secs(3));
        let expected = match store_count {
            0 => Err(RejectionCode::NoQuorum),
            4 => Ok(()),
            _ => Err(PARTLY_STORED),
        };
        assert_eq!(publish(&mut cluster, &message, index), expected, "store_count = {store_count}");
        assert_eq!(cluster.count_copies(message.envelope.id()), store_count);
    }
}

#[test]
fn stores_check_for_themselves_when_the_attester_is_silent() {
    let mut cluster = Cluster::start();
    let (message, index) = make_remote_message(&cluster);
    install_liar(&mut cluster, |_, body| get_write(body)?.attester.map(RelayId), withhold_writes);
    assert_eq!(publish_within(&mut cluster, &[(&message, index)], FAILOVER_TIME), [Ok(())]);
    assert_eq!(cluster.count_copies(message.envelope.id()), 7);
}

#[test]
fn voter_with_invalid_signatures_costs_one_attempt_and_gets_nothing_stored() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    install_liar(
        &mut cluster,
        |from, body| is_vote(body).then_some(from),
        |body| {
            if let Body::Validation(wire::ValidationMessage { body: Some(Validation::Vote(cast)) }) = body {
                cast.vote.as_mut().unwrap().signature = vec![0; 64].into();
            }
            true
        },
    );
    assert_eq!(publish(&mut cluster, &message, 0), Err(RejectionCode::Timeout));
    assert_eq!(cluster.count_copies(message.envelope.id()), 0);
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
}

#[test]
fn one_lying_store_gets_no_invalid_certificate_stored() {
    let mut cluster = Cluster::start();
    let (outsider, stores) = cluster.select_fanout();
    let (liar, message) = (stores[0], cluster.make_message());
    let forged =
        wire::CertifiedEnvelope { certificate: cluster.make_message().to_wire().certificate, ..message.to_wire() };
    let forged_digest = selkie_protocol::UncheckedMessage::from_wire(forged.clone(), cluster.network.roster())
        .unwrap()
        .compute_digest();
    // A new store for each case, because one that has caught the liar checks everything from it.
    let cases = [
        (liar, liar, liar, forged_digest),
        (liar, outsider, outsider, forged_digest),
        (liar, stores[6], liar, forged_digest),
        (liar, stores[6], stores[6], message.compute_digest()),
        (stores[6], liar, liar, forged_digest),
    ];
    for (&store, (entry_store, named_attester, actual_attester, digest)) in stores[1..].iter().zip(cases) {
        let body = Some(wire::store_message::Body::Attestation(wire::Attestation { digests: digest.to_vec().into() }));
        cluster.send_frame(actual_attester, store, Body::Store(wire::StoreMessage { body }));
        let write =
            wire::Write { message: Some(forged.clone()), entry_store: entry_store.0, attester: Some(named_attester.0) };
        cluster.send_frame(liar, store, Body::Write(write));
    }
    cluster.run_for(FAILOVER_TIME);
    assert_eq!(cluster.count_copies(message.envelope().id()), 0);
}

#[test]
fn entry_store_that_reports_a_high_load_is_avoided_until_its_report_has_decayed() {
    let mut cluster = Cluster::start();
    let coordinator = cluster.list_relays().into_iter().find(|id| !cluster.list_stores().contains(id)).unwrap();
    let (busy_store, entry_store) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(None)));
    let (busy, entry) = (busy_store.clone(), entry_store.clone());
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::WriteResult(result) = body {
            result.load_percent = if busy.get() == Some(from) { 100 } else { 0 };
            entry.set(Some(from));
        }
        true
    });
    let mut message_ids = 0..;
    let mut list_entry_stores = |cluster: &mut Cluster| {
        let messages = message_ids.by_ref().map(|id| make_message(cluster, cluster.get_time().epoch(), id, b"text"));
        let find_index =
            |message| Some((list_validators(cluster, &message).iter().position(|&id| id == coordinator)?, message));
        let messages = Vec::from_iter(messages.filter_map(find_index).take(20));
        let publish_message = |(index, message)| publish(cluster, &message, index).map(|()| entry_store.get()).unwrap();
        Vec::from_iter(messages.into_iter().map(publish_message))
    };
    let idle_stores = list_entry_stores(&mut cluster);
    let count_writes = |stores: &[Option<RelayId>], store| stores.iter().filter(|&&other| other == store).count();
    busy_store.set(*idle_stores.iter().max_by_key(|&&store| count_writes(&idle_stores, store)).unwrap());
    assert!((1..=2).contains(&count_writes(&list_entry_stores(&mut cluster), busy_store.get())));
    let recovered_store = busy_store.take();
    cluster.run_for(Duration::from_secs(30));
    assert!(count_writes(&list_entry_stores(&mut cluster), recovered_store) > 2);
}
