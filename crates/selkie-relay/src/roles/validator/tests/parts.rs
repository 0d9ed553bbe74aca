//! A part of an attachment takes a message id like a message.

use selkie_protocol::{Ballot, PART_UNIT_BYTES, Part, PartLayout, PartName};

use super::*;

/// Asks for the certificate of a part with `name_byte`, under the id of `message`, and verifies it.
fn certify_part(cluster: &mut Cluster, message: &Message, name_byte: u8) -> Result<(), RejectionCode> {
    let part =
        Part { epoch: EPOCH, layout: PartLayout::new(9, PART_UNIT_BYTES).unwrap(), name: PartName([name_byte; 32]) };
    let ballot @ Ballot { nullifier, x, .. } = part.create_ballot(message.envelope.ballot().nullifier);
    let scope = cluster.network.network.id.derive_external_nullifier(EPOCH);
    let (_, y) = IdentitySecret::from_bytes(&[5; 32]).unwrap().compute_share(&scope, 0, x);
    let (part, proof) =
        (Some(part.create_request(nullifier)), Some(MembershipProof { y, ..message.proof.clone() }.to_wire()));
    let publish = wire::Publish { part, proof, ..Default::default() };
    match send_requests(cluster, &[(message, 0)], PUBLISH_TIME, |_, _| publish.clone()).remove(0)? {
        reply::Body::Certificate(certificate) => {
            certificate.verify(&ballot, cluster.network.roster(), &SignatureChecker::default()).map_err(|it| it.code)
        }
        _ => panic!("the reply is no certificate"),
    }
}

#[test]
fn id_of_a_part_buys_neither_another_part_nor_a_message() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    assert_eq!([1, 1].map(|name_byte| certify_part(&mut cluster, &message, name_byte)), [Ok(()); 2]);
    assert!(certify_part(&mut cluster, &message, 2).is_err());
    assert_eq!(publish(&mut cluster, &message, 1), Err(RejectionCode::Slashed));
}

#[test]
fn id_of_a_message_buys_no_part_and_neither_does_an_invalid_proof() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    let forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"text"));
    assert_eq!(certify_part(&mut cluster, &forged, 1), Err(RejectionCode::BadProof));
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
    assert!(certify_part(&mut cluster, &message, 1).is_err());
    assert_eq!(certify_part(&mut cluster, &message, 1), Err(RejectionCode::Slashed));
}
