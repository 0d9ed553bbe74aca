//! The Reed-Solomon code of a part, with which phones read files and stores rebuild their shards.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::PartLayout;

/// Returns the data shards of `ciphertext`, and then its recovery shards.
pub fn encode_shards(layout: PartLayout, mut ciphertext: Vec<u8>) -> Vec<Bytes> {
    let (data_count, shard_bytes) = (layout.data_shard_count(), layout.shard_bytes());
    ciphertext.resize(data_count * shard_bytes, 0);
    let data = Bytes::from(ciphertext);
    let mut shards = Vec::from_iter(data.chunks(shard_bytes).map(|shard| data.slice_ref(shard)));
    let recovery = reed_solomon_simd::encode(data_count, layout.shard_count() - data_count, &shards);
    shards.extend(recovery.expect("every layout has valid counts and sizes").into_iter().map(Bytes::from));
    shards
}

/// Returns the ciphertext of a part from `shards` by index, or `None` if they are too few or do not fit `layout`.
pub fn decode_shards(layout: PartLayout, shards: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
    let data_count = layout.data_shard_count();
    let data = shards.range(..data_count).map(|(&index, shard)| (index, shard));
    let recovery = shards.range(data_count..).map(|(&index, shard)| (index - data_count, shard));
    let restored = reed_solomon_simd::decode(data_count, layout.shard_count() - data_count, data, recovery).ok()?;
    let mut ciphertext = Vec::with_capacity(data_count * layout.shard_bytes());
    for index in 0..data_count {
        ciphertext.extend(shards.get(&index).map(|shard| &shard[..]).or(restored.get(&index).map(Vec::as_slice))?);
    }
    ciphertext.truncate(layout.part_bytes());
    Some(ciphertext)
}
