//! Takes a phone's reservation to its cell, and returns what a vote quorum knows of the nullifier.
//!
//! Two quorums share an honest validator, so of two reservations of one nullifier at least one learns of the other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use selkie_protocol::wire::reply;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Rejection, RejectionCode, RelayId, Reservation, ShareDigest, wire};

use super::{compute_attempt_timeout, reject_overload};
use crate::chain::Chain;
use crate::context::Context;
use crate::stream::Responder;
use crate::validator::{find_shared_group, send_validation};

const MAX_OPEN_ROUNDS: usize = 1024;

struct Round {
    responder: Responder,
    /// The reachable validators that have not answered.
    awaited_ids: Vec<RelayId>,
    /// The answers that the quorum lacks.
    missing_count: usize,
    other_digests: BTreeSet<ShareDigest>,
    deadline: Duration,
}

/// The open rounds, by a random request id, so that no answer from before a restart counts.
#[derive(Default)]
pub struct ReservationRounds(BTreeMap<u64, Round>);

impl ReservationRounds {
    pub fn start_round(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        reservation: &wire::Reservation,
        responder: Responder,
    ) {
        let checked = Reservation::from_wire(reservation).and_then(|reservation| {
            if self.0.len() >= MAX_OPEN_ROUNDS {
                return Err(reject_overload());
            }
            if context.is_clock_checked {
                reservation.epoch.check_within(&context.now.open_epochs())?;
            }
            Ok((reservation, find_shared_group(context, chain, context.id, reservation.epoch, &reservation.nullifier)?))
        });
        let (reservation, group) = match checked {
            Ok(checked) => checked,
            Err(rejection) => return responder.refuse(context, rejection),
        };
        let awaited_ids = Vec::from_iter(group.ids().filter(|&relay_id| context.peers.is_reachable(relay_id)));
        let request_id = context.rng.next_u64();
        let request = wire::ReservationRequest { request_id, reservation: Some(reservation.to_wire()) };
        for &relay_id in &awaited_ids {
            send_validation(context, relay_id, Validation::ReservationRequest(request.clone()));
        }
        let (missing_count, deadline) = (group.vote_quorum(), context.uptime + compute_attempt_timeout(context));
        let round = Round { responder, awaited_ids, missing_count, other_digests: BTreeSet::new(), deadline };
        self.0.insert(request_id, round);
    }

    fn handle_answer(&mut self, validator: RelayId, answer: wire::ReservationAnswer) {
        let Ok(digests) = ShareDigest::decode_list(&answer.other_digests, Reservation::MAX_OTHER_DIGESTS) else {
            return;
        };
        if let Some(round) = self.0.get_mut(&answer.request_id).filter(|round| round.awaited_ids.contains(&validator)) {
            round.awaited_ids.retain(|&relay_id| relay_id != validator);
            round.missing_count = round.missing_count.saturating_sub(answer.refusal.is_none().into());
            round.other_digests.extend(digests);
        }
    }

    /// Answers the phones whose rounds have a quorum, or can no longer get one.
    pub fn finish_rounds(&mut self, context: &mut Context) {
        context.reservation_answers.drain(..).for_each(|(validator, answer)| self.handle_answer(validator, answer));
        let is_finished = |_: &u64, round: &mut Round| {
            let reachable_count = round.awaited_ids.iter().filter(|&&id| context.peers.is_reachable(id)).count();
            !(1..=reachable_count).contains(&round.missing_count) || context.is_due(round.deadline)
        };
        for (_, round) in Vec::from_iter(self.0.extract_if(.., is_finished)) {
            if round.missing_count == 0 {
                let other_digests = ShareDigest::encode_list(round.other_digests);
                round.responder.finish(context, reply::Body::Reserved(wire::Reserved { other_digests }));
            } else {
                let rejection =
                    Rejection::new(RejectionCode::NoQuorum, "too few validators have taken the reservation");
                round.responder.refuse(context, rejection);
            }
        }
    }
}
