//! The epochs and prefixes that a `Read` names.
//!
//! In a large network a store has about one of a phone's prefixes in an epoch, so the epochs cost a byte each.

use crate::{
    Epoch, InboxSignature, MAX_READ_PREFIXES, Rejection, TagPrefix, is_prefix_complete, mark_prefix_complete, wire,
};

impl wire::Read {
    /// Creates a read of channels' prefixes, in the order of `queries`.
    pub fn for_channels(queries: impl IntoIterator<Item = (Epoch, TagPrefix)>) -> Self {
        let queries = Vec::from_iter(queries);
        let (mut epoch_steps, mut epoch_starts) = (Vec::new(), vec![0; queries.len().div_ceil(8)]);
        let mut previous_epoch = Epoch(0);
        for (index, &(epoch, _)) in queries.iter().enumerate() {
            if epoch != previous_epoch {
                mark_prefix_complete(&mut epoch_starts, index);
                epoch_steps.push(epoch.0.wrapping_sub(previous_epoch.0) as i64);
                previous_epoch = epoch;
            }
        }
        let prefixes = TagPrefix::encode_list(queries.into_iter().map(|(_, prefix)| prefix));
        Self { prefixes, epoch_starts: epoch_starts.into(), epoch_steps, ..Default::default() }
    }

    /// Creates a read of one epoch of an inbox.
    pub fn for_inbox(epoch: Epoch, signature: &InboxSignature) -> Self {
        let inbox = wire::InboxQuery { epoch: epoch.0, signature: InboxSignature::encode_list([signature]) };
        Self { inbox: Some(inbox), ..Default::default() }
    }

    /// Returns what the request names, in the order of a `Listing`. An inbox's signature must be for `store_id`.
    pub fn decode_queries(&self, store_id: crate::RelayId) -> Result<Vec<(Epoch, TagPrefix)>, Rejection> {
        if let Some(inbox) = &self.inbox {
            let (epoch, signature) = (Epoch(inbox.epoch), InboxSignature::decode_optional(&inbox.signature)?);
            let signature = crate::require_field("signature", signature)?;
            return match self.prefixes.is_empty() {
                true => Ok(vec![(epoch, signature.verify(epoch, store_id)?.prefix())]),
                false => Err(Rejection::malformed("inbox excludes prefixes")),
            };
        }
        let prefix_count = self.prefixes.len() / TagPrefix::BYTES;
        if prefix_count > MAX_READ_PREFIXES {
            let detail = format!("prefixes has {prefix_count} items, above the limit of {MAX_READ_PREFIXES}");
            return Err(Rejection::malformed(detail));
        }
        let (mut steps, mut epoch) = (self.epoch_steps.iter(), Epoch(0));
        let queries = TagPrefix::decode_list(&self.prefixes)?.into_iter().enumerate().map(|(index, prefix)| {
            if is_prefix_complete(&self.epoch_starts, index) {
                let step = steps.next().ok_or_else(|| Rejection::malformed("epoch_steps has too few items"))?;
                epoch = Epoch(epoch.0.wrapping_add_signed(*step));
            }
            Ok((epoch, prefix))
        });
        queries.collect()
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::{InboxKey, RelayId};

    const STORE: RelayId = RelayId(7);

    #[test]
    fn queries_round_trip_in_any_order_at_about_nine_bytes_each() {
        let create_query = |epoch: u64| (Epoch(epoch), TagPrefix::from(epoch.to_le_bytes()));
        for epochs in [&[][..], &[0, 0, 5, 5, 4, 0], &[u64::MAX, 1, 1 << 63, 0, 9, 9, 9, 8, 8, 7]] {
            let queries = Vec::from_iter(epochs.iter().copied().map(create_query));
            assert_eq!(wire::Read::for_channels(queries.clone()).decode_queries(STORE), Ok(queries));
        }
        let sparse = wire::Read::for_channels((0..1000).map(|index| create_query(30_000_000 - 17 * index)));
        assert!(sparse.encoded_len() < 9200);
        assert!(wire::Read { epoch_steps: vec![1], ..sparse }.decode_queries(STORE).is_err());
    }

    #[test]
    fn inbox_is_read_alone_and_only_at_the_store_of_its_signature() {
        let (key, epoch) = (InboxKey::from_bytes([1; 32]), Epoch(912));
        let read = wire::Read::for_inbox(epoch, &key.sign_request(epoch, STORE));
        assert_eq!(read.decode_queries(STORE), Ok(vec![(epoch, key.derive_tag(epoch).prefix())]));
        assert!(read.decode_queries(RelayId(8)).is_err());
        assert!(wire::Read { prefixes: vec![0; 8].into(), ..read }.decode_queries(STORE).is_err());
    }
}
