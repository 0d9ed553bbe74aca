//! What a validator does with each message from another relay.

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Rejection, RelayId, Reservation, require_field, split_chunks, to_array, wire};
use selkie_rln::Nullifier;

use super::epoch_records::{EpochRecords, Insertion, Origin};
use super::matching::{MatchedPage, ReceivedPage};
use super::records::{MAX_PAGE_RECORDS, Record};
use super::recovery::PAGES_PER_REQUEST;
use super::{Validator, ValidatorEvent};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::timers::Timer;
use crate::roles::shared::vote_request::{VoteRequest, send_validation};

/// A peer merges at most three epochs at once, and announces its incarnation in a fourth.
const MAX_PAGE_REQUESTS: usize = 4;

/// Decodes the records of `epoch` whose groups contain both this relay and `peer`.
fn decode_shared_records(
    context: &Context,
    chain: &Chain,
    peer: RelayId,
    epoch: Epoch,
    encoded: &[u8],
) -> Result<Vec<Record>, Rejection> {
    let mut records = Record::decode_list(encoded)?;
    if !records.is_empty() {
        let roster = chain.get_roster(epoch)?;
        records.retain(|record| {
            let group = roster.get_validators(&record.nullifier);
            group.contains(context.id) && group.contains(peer)
        });
    }
    Ok(records)
}

impl Validator {
    /// Handles everything but votes, refusals and the answers to reservations, which are for the coordinator. An error blames `peer`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        body: Validation,
    ) -> Result<(), Rejection> {
        match body {
            Validation::VoteRequest(request) => {
                let request = VoteRequest::from_wire(context, peer, request)?;
                self.submit(context, chain, request);
            }
            Validation::Attestation(attestation) => {
                if self.neighbors.binary_search(&peer).is_ok() {
                    self.intake.handle_attestation(context, peer, split_chunks("digests", &attestation.digests)?);
                }
            }
            Validation::Certified(notice) => {
                if let Some(records) = self.get_records(context, Epoch(notice.epoch)) {
                    for nullifier in split_chunks::<32>("nullifiers", &notice.nullifiers)? {
                        records.mark_certified(&Nullifier::from_bytes(nullifier)?, peer);
                    }
                }
            }
            Validation::ForwardedShares(forwarded_page) => {
                self.handle_forwarded_shares(context, chain, peer, &forwarded_page)?
            }
            Validation::ForwardingAck(acknowledgement) => {
                context.trigger_timer(Timer::Validator);
                self.forwarding.handle_acknowledgement(context, peer, acknowledgement)
            }
            Validation::MergeRequest(request) => self.handle_merge_request(context, chain, peer, request)?,
            Validation::MergePage(page) => self.handle_merge_page(context, chain, peer, &page)?,
            Validation::ReservationRequest(request) => self.handle_reservations(context, chain, peer, &request)?,
            Validation::RepairRequest(request) => self.repair.handle_request(context, chain, peer, request),
            Validation::RepairPage(page) => {
                let request = require_field("request", page.request)?;
                let records = decode_shared_records(context, chain, peer, Epoch(request.epoch), &page.records)?;
                self.repair.handle_page(peer, request, records, &page);
                context.trigger_timer(Timer::Validator);
            }
            Validation::Vote(_) | Validation::VoteRefusal(_) | Validation::ReservationAnswer(_) => {}
        }
        Ok(())
    }

    fn get_records(&mut self, context: &Context, epoch: Epoch) -> Option<&mut EpochRecords> {
        self.open_records.as_mut()?.get_records(context.now, epoch)
    }

    fn handle_forwarded_shares(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        forwarded_page: &wire::ForwardedShares,
    ) -> Result<(), Rejection> {
        let (epoch, page_id) = (Epoch(forwarded_page.epoch), forwarded_page.page_id);
        let records = decode_shared_records(context, chain, peer, epoch, &forwarded_page.records)?;
        let forwarded_page = ReceivedPage { page_id, epoch, records, is_kept: forwarded_page.is_kept };
        if forwarded_page.records.is_empty() {
            self.forwarding.record_activity(peer);
            send_validation(
                context,
                peer,
                Validation::ForwardingAck(wire::ForwardingAck { page_id, is_incomplete: false }),
            );
        } else if let Some(records) = self.get_records(context, epoch) {
            let matched = forwarded_page.match_records(peer, records);
            self.finish_forwarded_shares(context, chain, peer, matched);
        } else if self.open_records.as_ref().is_some_and(|open_records| open_records.has_closed(epoch)) {
            let evidence = self.forwarding.match_unwritten_records(epoch, &forwarded_page.records);
            self.events.extend(evidence.into_iter().map(ValidatorEvent::Offense));
            self.matching.queue_page(context, peer, forwarded_page);
        }
        Ok(())
    }

    pub(super) fn finish_forwarded_shares(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        MatchedPage { page_id, epoch, evidence, new_records, is_incomplete }: MatchedPage,
    ) {
        self.forwarding.keep_records(context, chain, peer, epoch, new_records, is_incomplete);
        self.events.extend(evidence.into_iter().map(ValidatorEvent::Offense));
        send_validation(context, peer, Validation::ForwardingAck(wire::ForwardingAck { page_id, is_incomplete }));
    }

    fn handle_merge_request(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        request: wire::MergeRequest,
    ) -> Result<(), Rejection> {
        let claim =
            require_field("incarnation", request.incarnation.as_ref().filter(|claim| claim.relay_id == peer.0))?;
        // The page echoes the request.
        to_array::<64>("signature", &claim.signature)?;
        let has_room =
            |requests: &[(RelayId, _)]| requests.iter().filter(|(id, _)| *id == peer).count() < MAX_PAGE_REQUESTS;
        match &mut self.open_records {
            Some(open_records) if !open_records.is_disk_failing() && has_room(&open_records.waiters.page_requests) => {
                self.recovery.incarnations.merge_claim(context, chain.get_directory(), claim);
                open_records.waiters.page_requests.push((peer, request));
            }
            None if has_room(&self.early_merge_requests) => self.early_merge_requests.push((peer, request)),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn handle_early_merge_requests(&mut self, context: &mut Context, chain: &Chain) {
        if self.open_records.is_some() {
            for (peer, request) in std::mem::take(&mut self.early_merge_requests) {
                _ = self.handle_merge_request(context, chain, peer, request);
            }
        }
    }

    pub(super) fn send_pages(
        &self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        mut request: wire::MergeRequest,
    ) {
        let epoch = Epoch(request.epoch);
        let Some(open_records) = self.open_records.as_ref().filter(|open_records| !open_records.has_closed(epoch))
        else {
            return;
        };
        let records = open_records.epochs.get(&epoch).map(EpochRecords::as_slice).unwrap_or_default();
        let reservations = open_records.reservations.get_entries(epoch);
        // The lease may not reach the epoch of a request that only announces an incarnation.
        let Some(roster) = chain.get_directory().get_roster(epoch) else { return };
        // Pages have no flow control, so a slow link gets one at a time.
        let page_count = if context.peers.are_links_slow() { 1 } else { PAGES_PER_REQUEST };
        for page_number in 1..=page_count {
            let page = self.recovery.make_page(context.id, peer, request.clone(), roster, records, reservations);
            let is_continued = !page.is_last && page_number < page_count;
            request.cursor = page.next_cursor;
            request.reservation_cursor = page.next_reservation_cursor;
            send_validation(context, peer, Validation::MergePage(wire::MergePage { is_continued, ..page }));
            if !is_continued {
                break;
            }
        }
    }

    fn handle_merge_page(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        page: &wire::MergePage,
    ) -> Result<(), Rejection> {
        let epoch = Epoch(require_field("request", page.request.as_ref())?.epoch);
        let decode_page = || {
            fail::fail_point!("record_merge", |_| Ok(Vec::new()));
            decode_shared_records(context, chain, peer, epoch, &page.records)
        };
        let merged = decode_page()?;
        let reservations = page.reservations.iter().take(MAX_PAGE_RECORDS).map(Reservation::from_wire);
        let reservations = reservations.collect::<Result<Vec<_>, _>>()?;
        context.trigger_timer(Timer::Validator);
        let Some(open_records) = &mut self.open_records else { return Ok(()) };
        let Some(answer) = self.recovery.handle_page(context, chain, &self.neighbors, peer, page) else {
            return Ok(());
        };
        let Some(records) = open_records.get_records(context.now, epoch) else { return Ok(()) };
        let previous_count = records.as_slice().len();
        for record in merged {
            if !self.recovery.is_recovered(epoch, chain.get_roster(epoch)?.get_validators(&record.nullifier))
                && let Insertion::Offense(Some(evidence)) = records.insert(record, Origin::Merge)
            {
                self.events.push(ValidatorEvent::Offense(evidence));
            }
        }
        self.recovery.count_new_records(peer, records.as_slice().len() - previous_count);
        for reservation in reservations.into_iter().filter(|reservation| reservation.epoch == epoch) {
            let group = chain.get_roster(epoch)?.get_validators(reservation.key.locator());
            if group.contains(context.id) && group.contains(peer) && !self.recovery.is_recovered(epoch, group) {
                open_records.reservations.insert_merged(reservation);
            }
        }
        open_records.waiters.merge_answers.extend(answer);
        Ok(())
    }
}
