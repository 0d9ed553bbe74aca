//! Hostile members. They have a hostile proxy, so their requests need no admission.

use rand::RngExt;
use rand::seq::IndexedRandom;
use selkie_client::MessageUid;
use selkie_harness::make_proof;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Envelope, MESSAGE_LIMIT, MembershipProof, RequestKind, seal_request, wire};
use selkie_rln::PublicInputs;

use crate::scenario::{Attack, PHONE_COUNT};
use crate::world::World;

impl World<'_> {
    pub fn run_attack(&mut self, attack: &Attack) {
        match attack {
            Attack::Signal { offender, signal } => {
                let (envelope, proof) = self.make_message(*offender, 0, *signal);
                self.publish(&envelope, proof.to_wire());
            }
            Attack::DirectVoteRequest { offender, signal, voters } => {
                let (envelope, proof) = self.make_message(*offender, 0, *signal);
                self.oracle.exempt_offender(envelope.ballot().nullifier);
                for &voter in voters {
                    self.request_vote(voter, &envelope, &proof);
                }
            }
            Attack::InvalidProof => {
                let (envelope, _) = self.make_message(0, 1, 0);
                let (_, proof_of_another_message) = self.make_message(0, 2, 0);
                self.oracle.record_invalid(envelope.id());
                self.publish(&envelope, proof_of_another_message.to_wire());
                self.forge_attestations(&envelope, &proof_of_another_message);
            }
            Attack::Replay => {
                if let Some((envelope, proof)) =
                    self.oracle.list_published().choose(self.streams.get_rng("replay", 0)).cloned()
                {
                    self.publish(&envelope, proof);
                }
            }
        }
    }

    /// A message for channel 0, against the first root, which keeps containing the offender after its removal.
    fn make_message(&mut self, offender: usize, message_id: u16, signal: u8) -> (Envelope, MembershipProof) {
        let (member, epoch) = (PHONE_COUNT + offender, self.get_time().epoch());
        let uid = MessageUid([offender as u8, message_id as u8, signal, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
        let invite = &self.invites[0];
        let payload = invite.encrypt(epoch, uid, b"spam").expect("the text is short");
        let (tag, external_nullifier) =
            (invite.derive_tag(epoch), self.test.network.id.derive_external_nullifier(epoch));
        let x = Envelope::compute_signal(epoch, &tag, &payload);
        let (nullifier, y) = self.members[member].compute_share(&external_nullifier, message_id, x);
        let inputs =
            PublicInputs { y, root: self.registry.first_root, nullifier, x, external_nullifier, limit: MESSAGE_LIMIT };
        let envelope = Envelope::new(epoch, tag, payload, nullifier).expect("the payload is padded");
        self.oracle.record_attack(member, uid, &envelope);
        (envelope, MembershipProof::new(&inputs, make_proof(&inputs)))
    }

    fn publish(&mut self, envelope: &Envelope, proof: wire::MembershipProof) {
        let Some(roster) = self.registry.get_roster(envelope.epoch()) else { return };
        let validators: Vec<_> = roster.get_validators(&envelope.ballot().nullifier).members().collect();
        let rng = self.streams.get_rng("attacker", 0);
        let Some(coordinator) = validators.choose(rng) else { return };
        let publish = wire::Publish { envelope: Some(envelope.to_wire()), proof: Some(proof), ..Default::default() };
        let (sealed, _) =
            seal_request(&coordinator.sealing_key, RequestKind::Publish, &publish, rng).expect("the key is valid");
        let open = wire::StreamOpen {
            stream_id: rng.random(),
            kind: RequestKind::Publish.into(),
            sealed,
            ..Default::default()
        };
        let proxy = rng.random_range(0..self.scenario.initial_relay_count);
        if let Some(coordinator) = self.harness.find_relay(coordinator.id) {
            self.send_frame(proxy, coordinator, Body::StreamOpen(open));
        }
    }

    /// The liar asks for votes on an invalid proof, names each relay in turn as the attester, and attests it itself.
    fn forge_attestations(&mut self, envelope: &Envelope, proof: &MembershipProof) {
        let Some(liar) = self.scenario.liar else { return };
        let relay_ids: Vec<u32> = self.relays.iter().map(|host| host.keys.relay_id().0).collect();
        let attestation = wire::Attestation { digests: proof.hash_statement(envelope.ballot()).to_vec().into() };
        for voter in (0..relay_ids.len()).filter(|&voter| voter != liar) {
            self.send_frame(liar, voter, wrap_validation(Validation::Attestation(attestation.clone())));
            for &attester in &relay_ids {
                let request = wire::VoteRequest {
                    ballot: Some(envelope.ballot().to_wire()),
                    proof: Some(proof.to_wire()),
                    attester: Some(attester),
                    attestation_recipients: relay_ids.clone(),
                    is_early: false,
                };
                self.send_frame(liar, voter, wrap_validation(Validation::VoteRequest(request)));
            }
        }
    }

    fn request_vote(&mut self, voter: usize, envelope: &Envelope, proof: &MembershipProof) {
        let Some(liar) = self.scenario.liar else { return };
        let ballot = envelope.ballot();
        let request =
            wire::VoteRequest { ballot: Some(ballot.to_wire()), proof: Some(proof.to_wire()), ..Default::default() };
        self.send_frame(liar, voter, wrap_validation(Validation::VoteRequest(request)));
        let notice =
            wire::CertifiedNotice { epoch: ballot.epoch.0, nullifiers: ballot.nullifier.as_bytes().to_vec().into() };
        self.send_frame_later(liar, voter, wrap_validation(Validation::Certified(notice)));
    }
}

fn wrap_validation(body: Validation) -> Body {
    Body::Validation(wire::ValidationMessage { body: Some(body) })
}
