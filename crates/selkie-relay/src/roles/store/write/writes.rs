//! What a store does with a `Write`.
//!
//! Two stores check each certificate, and every store that checks one tells the fanouts: the entry store with a push
//! before its fsync, any other with an announcement after it. One liar can therefore only delay a delivery.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message, write_result};
use selkie_protocol::{
    CertifiedMessage, Hash, MAX_STORE_BATCH_DELAY, Rejection, RejectionCode, RelayId, Roster, UncheckedMessage,
    hash_receipt, require_field, take_prefix,
};

use super::notifier::Notice;
use super::receipts::send_result;
use super::writer::{Write, send_refusal};
use crate::chain::Chain;
use crate::common::attestations::Decision;
use crate::common::context::Context;
use crate::common::pacer::WRITE_SLOT;
use crate::network::flow::{MIN_LARGE_BYTES, Subject};
use crate::roles::shared::stores::wrap_store_message;
use crate::roles::store::Store;
use crate::roles::store::log::Record;

/// How long a write or an attestation waits for other frames to the same store.
const REPLICATION_DEFERRAL: Duration = MAX_STORE_BATCH_DELAY.checked_sub(WRITE_SLOT).unwrap();

/// A message whose receipt goes to another store.
pub(crate) struct Replica {
    message: UncheckedMessage,
    digest: Hash,
    sender: RelayId,
    entry_store: RelayId,
}

/// The group index and id of this store, and of the others of `message` that say they write.
fn list_stores(context: &Context, roster: &Roster, message: &UncheckedMessage) -> Vec<(u32, RelayId)> {
    let stores = (0..).zip(roster.get_stores(message.envelope().tag().prefix()).ids());
    stores.filter(|&(_, id)| id == context.id || context.peers.is_storing(id)).collect()
}

impl Store {
    pub fn handle_write(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sender: RelayId,
        write: wire::Write,
    ) -> Result<(), Rejection> {
        let (entry_store, attester) = (RelayId(write.entry_store), write.attester.map(RelayId));
        let message = require_field("message", write.message)?;
        let roster = chain.get_roster(message.epoch())?;
        let message = UncheckedMessage::from_wire(message, roster)?;
        message.envelope().require_tokens()?;
        let (id, group) = (message.envelope().id(), roster.get_stores(message.envelope().tag().prefix()));
        let attester = attester.filter(|&attester| attester != entry_store && group.contains(attester));
        let result = if !group.contains(context.id) {
            Err(Rejection::new(RejectionCode::WrongRelay, "the relay is not one of the tag's stores"))
        } else if entry_store == context.id {
            self.enter_message(context, roster, message, sender, attester)
        } else {
            let replica = Replica { digest: message.compute_digest(), message, sender, entry_store };
            let decision =
                match attester.filter(|&id| id != context.id && sender == entry_store && group.contains(sender)) {
                    Some(attester) => self.attestations.match_item(context, sender, attester, replica.digest, replica),
                    None => Decision::Check(replica),
                };
            match decision {
                Decision::Check(replica) => self.check_replica(context, roster, replica, attester == Some(context.id)),
                Decision::Accept(replica) => self.accept_replica(context, chain, replica),
                Decision::Wait => Ok(()),
            }
        };
        if let Err(rejection) = result {
            send_result(context, sender, id, write_result::Body::Refusal(rejection.into()));
        }
        Ok(())
    }

    /// The entry store's part. None of it depends on this store's disk.
    fn enter_message(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        message: UncheckedMessage,
        coordinator: RelayId,
        attester: Option<RelayId>,
    ) -> Result<(), Rejection> {
        self.lifecycle.check_open(context, message.envelope().epoch())?;
        self.receipts.check_room()?;
        let statement = hash_receipt(roster, message.envelope());
        if self.receipts.is_collecting(&statement, coordinator) {
            return Ok(());
        }
        let (own_id, message) = (context.id, message.check(roster, &context.checker)?);
        let stores = list_stores(context, roster, &message);
        let gets_write = |relay_id| relay_id != own_id && stores.iter().any(|&(_, id)| id == relay_id);
        let notice = self.notifier.push_message(context, &message.without_tokens(), gets_write);
        let write =
            wire::Write { message: Some(message.to_wire()), entry_store: own_id.0, attester: attester.map(|id| id.0) };
        let subject = Subject::Write(message.envelope().id());
        for &(_, store) in stores.iter().filter(|&&(_, id)| id != own_id && Some(id) != attester) {
            if !context.flow.is_queued(store, subject)
                && let Some(body) = context.queue_large_frame(store, subject, Body::Write(write.clone()))
            {
                context.defer(store, body, REPLICATION_DEFERRAL);
            }
        }
        self.receipts.start_collection(
            context,
            (statement, message.envelope().id(), message.envelope().epoch()),
            coordinator,
            &stores,
        );
        self.write_for_receipt(context, roster, &message, notice, (own_id, statement));
        Ok(())
    }

    fn check_replica(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        Replica { message, digest, sender, entry_store }: Replica,
        is_attester: bool,
    ) -> Result<(), Rejection> {
        let checked = message.check(roster, &context.checker);
        // A coordinator does not claim to have checked the votes.
        if checked.is_err() && !is_attester {
            context.record_lie(sender);
        }
        let message = checked?;
        let own_id = context.id;
        let receipt = (entry_store, hash_receipt(roster, message.envelope()));
        // Without a write there is no announcement, and the other stores must check and announce.
        if self.write_for_receipt(context, roster, &message, Notice::AfterPush(take_prefix(&digest)), receipt)
            && is_attester
        {
            let attestation = wire::Attestation { digests: Bytes::copy_from_slice(&digest) };
            let body = wrap_store_message(store_message::Body::Attestation(attestation));
            for (_, store) in list_stores(context, roster, &message) {
                if store != own_id && store != entry_store {
                    context.defer(store, body.clone(), REPLICATION_DEFERRAL);
                }
            }
        }
        Ok(())
    }

    fn accept_replica(&mut self, context: &mut Context, chain: &Chain, replica: Replica) -> Result<(), Rejection> {
        let message = replica.message.accept_attested();
        let roster = chain.get_roster(message.envelope().epoch())?;
        let statement = hash_receipt(roster, message.envelope());
        let is_large = message.envelope().payload().len() >= MIN_LARGE_BYTES;
        let notice = if is_large && context.peers.are_links_slow() { Notice::Local } else { Notice::None };
        self.write_for_receipt(context, roster, &message, notice, (replica.entry_store, statement));
        Ok(())
    }

    pub(crate) fn handle_attestation(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        attester: RelayId,
        digests: &[u8],
    ) {
        for replica in self.attestations.match_digests(context, attester, digests.as_chunks().0) {
            _ = self.accept_replica(context, chain, replica);
        }
    }

    pub(crate) fn check_unattested(&mut self, context: &mut Context, chain: &Chain) {
        for replica in self.attestations.take_expired(context) {
            let roster = chain.get_roster(replica.message.envelope().epoch());
            _ = roster.and_then(|roster| self.check_replica(context, roster, replica, false));
        }
    }

    /// Returns whether the write is queued. Either way, the entry store in `receipt` gets an answer.
    fn write_for_receipt(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        message: &CertifiedMessage,
        notice: Notice,
        receipt: (RelayId, Hash),
    ) -> bool {
        self.queue_write(context, roster, message, notice, Some(receipt))
            .map_err(|rejection| send_refusal(context, receipt, rejection))
            .is_ok()
    }

    /// `receipt` is the entry store and the statement to sign, or `None` for a backfilled message.
    pub(crate) fn queue_write(
        &mut self,
        context: &Context,
        roster: &Roster,
        message: &CertifiedMessage,
        notice: Notice,
        receipt: Option<(RelayId, Hash)>,
    ) -> Result<(), Rejection> {
        let envelope = message.envelope();
        let (epoch, prefix, id) = (envelope.epoch(), envelope.tag().prefix(), envelope.id());
        self.lifecycle.check_open(context, epoch)?;
        receipt.map_or(Ok(()), |_| self.lifecycle.check_receipt(epoch))?;
        let first_copy = (!self.writer.contains(epoch, id)).then(|| (Record::new(&message.without_tokens()), notice));
        self.writer.check_capacity(first_copy.is_some())?;
        if let Some((record, _)) = &first_copy {
            receipt.map_or(Ok(()), |_| self.capacity.check_write(envelope.payload().len()))?;
            let (group_id, seat_count) =
                (roster.get_stores(prefix).id(), roster.list_store_groups_of(context.id).count());
            self.capacity.record_write(group_id, seat_count, envelope.payload().len(), record.as_ref().len());
            if receipt.is_some() {
                self.tag_meter.record_message(context.uptime, envelope.tag());
            }
        }
        self.dispatcher.record_write(context.uptime, envelope, first_copy.is_some());
        self.writer.queue_write(Write { receipt, epoch, prefix, id, first_copy });
        Ok(())
    }
}
