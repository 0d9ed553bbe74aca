//! Envelopes, placement, certificates, receipts, sealed requests, checkpoints and the network file.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::*;
use selkie_rln::{IdentitySecret, MerkleRoot, PROOF_BYTES, Proof, Share, ShareValue, Signal};

const EPOCH: Epoch = Epoch(1000);
/// Changes to each field, and a byte that moves from the tag to the payload.
const ENVELOPE_EDITS: [fn(&mut wire::Envelope); 5] = [
    |envelope| envelope.epoch += 1,
    |envelope| envelope.tag = flip_bit(&envelope.tag),
    |envelope| envelope.payload = flip_bit(&envelope.payload),
    |envelope| envelope.nullifier = flip_bit(&envelope.nullifier),
    |envelope| envelope.payload = [&envelope.tag.split_off(15)[..], &envelope.payload].concat().into(),
];

fn flip_bit(bytes: &Bytes) -> Bytes {
    [&[bytes[0] ^ 1], &bytes[1..]].concat().into()
}

fn make_rng() -> ChaCha12Rng {
    ChaCha12Rng::seed_from_u64(1)
}

fn make_envelope(test: &TestNetwork, message_id: u16) -> Envelope {
    test.make_envelope(&IdentitySecret::generate(&mut make_rng()), message_id, EPOCH, Tag::from([7; 16]), b"hello")
}

fn check_certificate(test: &TestNetwork, envelope: &Envelope, votes: Vec<wire::Vote>) -> Result<(), RejectionCode> {
    let certificate = wire::Certificate {
        signer_mask: votes.iter().fold(0, |mask, vote| mask | 1 << vote.signer_index),
        signatures: votes.iter().flat_map(|vote| vote.signature.clone()).collect(),
        incarnations: votes.into_iter().flat_map(|vote| vote.incarnations).collect(),
    };
    let message = wire::CertifiedEnvelope::new(envelope, certificate);
    CertifiedMessage::from_wire(message, test.roster(), &SignatureChecker::default())
        .map(drop)
        .map_err(|error| error.code)
}

#[test]
fn an_epoch_is_open_from_5_s_before_it_to_15_s_after_it() {
    let is_open = |time: Timestamp| time.open_epochs().contains(&EPOCH);
    let millisecond = Duration::from_millis(1);
    assert!(!is_open(EPOCH.open_time() - millisecond) && is_open(EPOCH.open_time()));
    assert!(is_open(EPOCH.close_time() - millisecond) && !is_open(EPOCH.close_time()));
    assert_eq!(EPOCH.close_time().duration_since(EPOCH.open_time()), Duration::from_secs(80));
    let rejection = Epoch(u64::MAX).check_within(&EPOCH.start_time().open_epochs()).unwrap_err();
    assert_eq!(rejection.to_string(), "bad_epoch: epoch 18446744073709551615 is outside accepted_epochs 999..=1000");
}

/// Pitfall test (delivery): Each cause of refusal has its code and retry class.
#[test]
fn each_rejection_says_whether_to_retry() {
    use RejectionCode::*;
    let classes = [Overloaded, UnknownRoot, StaleRoot, BadEpoch, BadProof].map(RejectionCode::retry_class);
    assert_eq!(
        classes,
        [RetryClass::Same, RetryClass::Same, RetryClass::Changed, RetryClass::Changed, RetryClass::Never]
    );
    let hostile = wire::Refusal { code: 999, detail: "\u{1b}[2Jfull\r\n".into() };
    assert_eq!(Rejection::from(hostile), Rejection::new(Unspecified, "[2Jfull"));
}

#[test]
fn a_payload_must_have_a_size_class_and_at_most_64_kib() {
    let nullifier = make_envelope(&TestNetwork::new(5), 0).ballot().nullifier;
    let get_code = |length| {
        Envelope::new(EPOCH, Tag::from([0; 16]), vec![0; length].into(), nullifier).err().map(|error| error.code)
    };
    assert_eq!([320, 65_600].map(get_code), [None, None]);
    assert_eq!([0, 319, 321].map(get_code), [Some(RejectionCode::Malformed); 3]);
    assert_eq!(get_code(65_601), Some(RejectionCode::PayloadTooLarge));
}

/// Pitfall test (proofs): No envelope field can be edited or shifted into its neighbor.
#[test]
fn changing_any_envelope_field_voids_the_certificate() {
    let test = TestNetwork::new(9);
    let original = test.certify(make_envelope(&test, 0)).to_wire();
    let checker = SignatureChecker::default();
    assert!(CertifiedMessage::from_wire(original.clone(), test.roster(), &checker).is_ok());
    for edit in ENVELOPE_EDITS {
        let mut edited = original.clone();
        edit(edited.envelope.as_mut().unwrap());
        assert!(CertifiedMessage::from_wire(edited, test.roster(), &checker).is_err());
    }
}

/// Pitfall test (nullifiers): A proof holds for one network, epoch and envelope.
#[test]
fn a_proof_is_checked_against_its_network_and_every_envelope_field() {
    let test = TestNetwork::new(9);
    let proof = MembershipProof {
        proof: Proof::from_bytes(&[1; PROOF_BYTES]).unwrap(),
        root: MerkleRoot::from_bytes(&[2; 32]).unwrap(),
        y: ShareValue::from_bytes(&[3; 32]).unwrap(),
    };
    let get_inputs = |network_id, envelope: wire::Envelope| {
        Envelope::from_wire(Some(envelope)).map(|envelope| proof.to_message_statement(network_id, envelope.ballot()).0)
    };
    let original = make_envelope(&test, 0).to_wire();
    let inputs = get_inputs(&test.network.id, original.clone());
    assert!(inputs.is_ok() && get_inputs(&NetworkId([9; 32]), original.clone()) != inputs);
    for edit in ENVELOPE_EDITS {
        let mut edited = original.clone();
        edit(&mut edited);
        assert!(get_inputs(&test.network.id, edited) != inputs);
    }
}

#[test]
fn a_certificate_needs_a_quorum_of_different_current_signers() {
    let test = TestNetwork::new(9);
    let envelope = make_envelope(&test, 0);
    let sign_all = |signers: &[usize]| {
        signers.iter().map(|&index| test.sign_vote(&envelope, index, vec![1; 8])).collect::<Vec<_>>()
    };
    assert_eq!(check_certificate(&test, &envelope, sign_all(&[0, 2, 4, 6, 7])), Ok(()));
    assert_eq!(check_certificate(&test, &envelope, sign_all(&[0, 2, 4, 6])), Err(RejectionCode::BadCertificate));
    assert_eq!(check_certificate(&test, &envelope, sign_all(&[0, 2, 4, 6, 6])), Err(RejectionCode::BadCertificate));

    let mut votes = sign_all(&[0, 1, 2, 3]);
    votes.push(test.sign_vote(&envelope, 4, vec![2, 1, 1, 1, 1, 1, 1, 1]));
    assert_eq!(check_certificate(&test, &envelope, votes), Err(RejectionCode::BadCertificate));

    let other_roster = TestNetwork::new(10);
    assert!(check_certificate(&other_roster, &envelope, sign_all(&[0, 1, 2, 3, 4])).is_err());
}

#[test]
fn a_liar_that_outdates_every_vote_does_not_block_the_certificate() {
    let test = TestNetwork::new(9);
    let (envelope, checker) = (make_envelope(&test, 0), SignatureChecker::default());
    let mut votes = VoteSet::new(test.roster().clone(), *envelope.ballot());
    for signer_index in 0..6 {
        assert!(votes.build_certificate().is_none());
        let vote = test.sign_vote(&envelope, signer_index, vec![if signer_index == 0 { u64::MAX } else { 1 }; 8]);
        votes.insert(&vote, Some(&checker)).unwrap();
    }
    assert_eq!(votes.build_certificate().unwrap().signer_mask, 0b11_1110);
}

#[test]
fn a_certificate_has_one_incarnation_vector_unless_they_differ() {
    let test = TestNetwork::new(9);
    let envelope = make_envelope(&test, 0);
    for (last_number, expected_bytes) in [(1, 207), (2, 239)] {
        let mut votes = VoteSet::new(test.roster().clone(), *envelope.ballot());
        for signer_index in [4, 0, 3, 1, 2] {
            let incarnations = [vec![1; 7], vec![if signer_index == 3 { last_number } else { 1 }]].concat();
            votes.insert(&test.sign_vote(&envelope, signer_index, incarnations), None).unwrap();
        }
        let certificate = votes.build_certificate().unwrap();
        assert_eq!(certificate.encoded_len(), expected_bytes);
        let message = wire::CertifiedEnvelope::new(&envelope, certificate);
        assert!(CertifiedMessage::from_wire(message, test.roster(), &SignatureChecker::default()).is_ok());
    }
}

#[test]
fn a_certificate_passes_on_no_padding() {
    let test = TestNetwork::new(9);
    let original = test.certify(make_envelope(&test, 0)).to_wire();
    let edits: [fn(&mut wire::CertifiedEnvelope); 3] = [
        |message| message.ring_votes.push(Default::default()),
        |message| message.certificate.as_mut().unwrap().incarnations.extend([1; 8]),
        |message| {
            let signatures = &mut message.certificate.as_mut().unwrap().signatures;
            *signatures = signatures.repeat(2).into();
        },
    ];
    for edit in edits {
        let mut padded = original.clone();
        edit(&mut padded);
        assert!(UncheckedMessage::from_wire(padded, test.roster()).is_err());
    }
}

#[test]
fn batched_votes_of_version_1_are_valid_only_without_cells() {
    for (cells, is_valid) in [(None, true), (Some(CellsSection::default()), false)] {
        let test = TestNetwork::with_edit(9, |file| file.cells = cells).without_seat_table();
        let (envelope, roster) = (make_envelope(&test, 0), test.roster());
        let Ballot { nullifier, x, .. } = envelope.ballot();
        let (epoch, incarnations) = (EPOCH.0.to_le_bytes(), 1u64.to_le_bytes().repeat(8));
        let statement =
            hash_parts("selkie vote v1", &[roster.hash(), &epoch, nullifier.as_bytes(), x.as_bytes(), &incarnations]);
        let ring_votes = (0..5).zip(roster.get_validators(nullifier).members()).map(|(signer_index, signer)| {
            let batch = sign_batches(test.get_keys(signer.id), &[[1; 32], [2; 32], statement]).remove(0);
            let signature = batch.list_signed_statements(&signer.public_key).pop().map(|(_, signature)| signature);
            wire::RingVote { signer_index, incarnations: vec![1; 8], signature }
        });
        let message = wire::CertifiedEnvelope {
            envelope: Some(envelope.to_wire()),
            ring_votes: ring_votes.collect(),
            certificate: None,
        };
        assert_eq!(CertifiedMessage::from_wire(message, roster, &SignatureChecker::default()).is_ok(), is_valid);
    }
}

#[test]
fn every_statement_of_a_batch_verifies_and_a_cached_root_does_not_excuse_a_bad_signature() {
    let test = TestNetwork::new(5);
    let (roster, checker) = (test.roster(), SignatureChecker::default());
    let envelopes: Vec<_> = (0..70).map(|message_id| make_envelope(&test, message_id)).collect();
    let store = roster.get_stores(envelopes[0].tag().prefix()).get_member(0).unwrap();
    for count in [1, 2, 3, 7, 70] {
        let statements: Vec<_> = envelopes[..count].iter().map(|envelope| hash_receipt(roster, envelope)).collect();
        let batches = sign_batches(test.get_keys(store.id), &statements);
        let signed: Vec<_> = batches.iter().flat_map(|batch| batch.list_signed_statements(&store.public_key)).collect();
        assert_eq!(signed.len(), count);
        assert!(batches[0].list_signed_statements(&test.operator_keys.public_key()).is_empty());
        for ((_, signature), envelope) in signed.into_iter().zip(&envelopes) {
            let mut accepted = test.sign_receipts(envelope, 4);
            accepted.receipts[0].signature = Some(signature.clone());
            assert_eq!(accepted.verify_receipts(envelope, roster, &checker), Ok(()));
            accepted.receipts[0].signature = Some(wire::BatchSignature { signature: vec![0; 64].into(), ..signature });
            assert!(accepted.verify_receipts(envelope, roster, &checker).is_err());
        }
    }
}

#[test]
fn acceptance_needs_receipts_from_four_different_stores() {
    let test = TestNetwork::new(9);
    let (envelope, roster, checker) = (make_envelope(&test, 0), test.roster(), SignatureChecker::default());
    let mut accepted = test.sign_receipts(&envelope, 4);
    assert_eq!(accepted.verify_receipts(&envelope, roster, &checker), Ok(()));
    assert!(accepted.verify_receipts(&make_envelope(&test, 1), roster, &checker).is_err());
    accepted.receipts[3] = accepted.receipts[0].clone();
    assert!(accepted.verify_receipts(&envelope, roster, &checker).is_err());
}

#[test]
fn placement_is_even_and_spreads_each_region() {
    let test = TestNetwork::new(400);
    let (roster, mut rng, mut loads) = (test.roster(), make_rng(), BTreeMap::<RelayId, u32>::new());
    for _ in 0..100_000 {
        roster
            .get_stores(TagPrefix::from(rng.random::<[u8; 8]>()))
            .ids()
            .for_each(|id| *loads.entry(id).or_default() += 1);
    }
    assert!(loads.len() == 400 && loads.values().all(|load| (1575..1925).contains(load)));
    for relay in roster.relays() {
        for group in roster.list_cells_of(relay.id).chain(roster.list_store_groups_of(relay.id)) {
            assert!(group.members().filter(|member| member.region == relay.region).count() <= 3);
        }
        assert_eq!(roster.list_neighbors(relay.id).len(), 12);
    }
}

#[test]
fn a_small_network_is_one_group() {
    let get_quorums = |relay_count| {
        let test = TestNetwork::new(relay_count);
        let (validators, stores) =
            (test.roster().list_cells().next().unwrap(), test.roster().get_store_group(GroupId(3)));
        (validators.vote_quorum(), validators.merge_quorum(), stores.completeness_quorum())
    };
    assert_eq!([5, 6, 7, 8, 20].map(get_quorums), [(4, 3, 3), (4, 4, 4), (5, 4, 5), (5, 5, 5), (5, 5, 5)]);
}

#[test]
fn a_sealed_request_opens_only_at_its_target_and_its_replies_only_in_order() {
    let (test, mut rng) = (TestNetwork::new(5), make_rng());
    let request = wire::GetTree { bucket_index: 3, known_height: 9, ..Default::default() };
    let (sealed, mut opener) =
        seal_request(&test.relay_keys[0].sealing_key(), RequestKind::Tree, &request, &mut rng).unwrap();
    let mut open = |relay: usize, kind, sealed: &[u8]| {
        open_request::<wire::GetTree>(&test.relay_keys[relay], kind, sealed, &mut rng).ok()
    };
    assert!(open(1, RequestKind::Tree, &sealed).is_none() && open(0, RequestKind::Read, &sealed).is_none());
    assert!((0..sealed.len()).all(|length| open(0, RequestKind::Tree, &sealed[..length]).is_none()));

    let (opened, mut sealer) = open(0, RequestKind::Tree, &sealed).unwrap();
    assert!(opened == request);
    let body = || wire::reply::Body::Subscribed(wire::Subscribed::default());
    let replies = [(); 3].map(|()| sealer.seal_reply(body()));
    let (_, mut replayed_sealer) = open(0, RequestKind::Tree, &sealed).unwrap();
    assert_ne!(replayed_sealer.seal_reply(body())[16..], replies[0][16..]);
    assert!(opener.open_reply(&replies[0]).is_ok_and(|reply| reply == body()));
    assert!(opener.open_reply(&replies[2]).is_err());
}

#[test]
fn two_shares_of_a_nullifier_give_the_secret_and_one_share_twice_gives_nothing() {
    let secret = IdentitySecret::generate(&mut make_rng());
    let scope = TestNetwork::new(5).network.id.derive_external_nullifier(EPOCH);
    let [(nullifier, first), (_, second)] = [b"a", b"b"].map(|text| {
        let x = Signal::derive("test", &[text]);
        let (nullifier, y) = secret.compute_share(&scope, 4, x);
        (nullifier, Share { x, y })
    });
    let evidence = Evidence::from_wire(&Evidence::new(first, second).unwrap().to_wire()).unwrap();
    assert_eq!(evidence.secret().expose_bytes(), secret.expose_bytes());
    assert!(Evidence::new(first, first).is_err());
    assert!(nullifier.has_shares(first, second) && !nullifier.has_shares(first, first));
    assert!(!nullifier.has_shares(first, Share { y: ShareValue::from_bytes(&[1; 32]).unwrap(), ..second }));
}

#[test]
fn a_checkpoint_needs_a_majority_of_the_replica_set_that_the_handovers_install() {
    let test = TestNetwork::new(9);
    let network = &test.network;
    let new_keys: Vec<Bytes> =
        test.relay_keys[4..].iter().map(|keys| keys.public_key().as_bytes().to_vec().into()).collect();
    let make_directory = |signer_count: u32| {
        let sign = |signer_index: u32| wire::ReplicaSignature {
            signer_index,
            signature: sign_handover(&test.relay_keys[signer_index as usize], &network.id, 1, &new_keys),
        };
        let handover = wire::ReplicaHandover {
            public_keys: new_keys.clone(),
            signatures: (0..signer_count).map(sign).collect(),
            restore_time_ms: 0,
        };
        let relays = network.genesis.relays().map(|relay| relay.to_wire()).collect();
        Directory::decode(
            network,
            wire::Directory { relays, handovers: vec![handover], ..Default::default() }.encode_to_vec().into(),
        )
    };
    assert!(make_directory(2).is_err());
    let directory = make_directory(3).unwrap();
    assert_eq!(directory.replicas().keys()[4], test.relay_keys[8].public_key());

    let hash = || Bytes::from_static(&[0; 32]);
    let checkpoint = wire::Checkpoint {
        height: 1,
        previous_hash: hash(),
        root: hash(),
        delta_hash: hash(),
        directory_hash: network.genesis.hash().to_vec().into(),
        lease_end_epoch: 10,
        ..Default::default()
    };
    let mut signed = test.sign_checkpoint(&checkpoint);
    let head = network.genesis.verify_head(&signed).unwrap();
    assert!(
        network.genesis.get_leased_roster(&head, Epoch(9)).is_ok()
            && network.genesis.get_leased_roster(&head, Epoch(10)).is_err()
    );
    assert!(directory.verify_head(&signed).is_err());
    assert!(
        directory
            .verify_checkpoint(&test.sign_checkpoint(&wire::Checkpoint { replica_set_version: 1, ..checkpoint }))
            .is_err()
    );
    signed.signatures = [0, 1, 1].map(|index| signed.signatures[index].clone()).into();
    assert!(directory.verify_checkpoint(&signed).is_err());
}

#[test]
fn the_network_id_survives_edits_to_addresses_and_the_way_editors_save() {
    let (_, key) = selkie_rln::generate_keys(&mut ChaCha12Rng::seed_from_u64(1));
    let proof = ProofSection::new(&key, &[], "proving.key".as_ref(), true);
    let network = TestNetwork::with_edit(5, |file| file.proof = proof).network;
    let text = network.to_toml();
    for variant in
        [text.replace("relay-0.invalid", "moved.invalid"), text.replace('\n', "\r\n"), format!("\u{feff}{text}")]
    {
        assert_eq!(Network::parse(&variant).unwrap().id, network.id);
    }
    assert_ne!(Network::parse(&text.replace("is_test_key = true", "is_test_key = false")).unwrap().id, network.id);
}

#[test]
fn a_bad_network_file_is_refused_by_name() {
    let text = TestNetwork::new(5).network.to_toml();
    for (original, replacement, expected) in [
        ("version = 1", "version = 2", "version 2 is not supported"),
        ("is_test_key = true", "is_test_key = false", "proof.verifying_key: verifying key point delta equals gamma"),
        ("lease_s", "leese_s", "unknown field `leese_s`"),
        ("unbonding_s = 172800", "unbonding_s = 60", "unbonding_s 60 must exceed"),
        ("relay-1.invalid:7400", "relay-1.invalid", "is not host:port"),
        ("relay-1.invalid:7400", "https://relay-1.invalid:7400", "is not host:port"),
        ("is_replica = true", "is_replica = false", "no entry of relays has is_replica"),
    ] {
        let message = Network::parse(&text.replace(original, replacement)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
