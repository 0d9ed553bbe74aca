//! Finds the edits between two byte strings that have few, scattered differences.

use std::collections::HashMap;

use super::Edit;

/// After a difference, this many equal bytes count as the point where the strings agree again.
const ANCHOR_BYTES: usize = 12;
const FIRST_WINDOW_BYTES: usize = 32;

/// Returns edits that consume all of `old` and yield `new`. The time is linear in the sizes of both.
pub(super) fn list_edits(mut old: &[u8], mut new: &[u8]) -> Vec<Edit> {
    let mut edits = Vec::new();
    while !old.is_empty() || !new.is_empty() {
        let copied = old.iter().zip(new).take_while(|(old_byte, new_byte)| old_byte == new_byte).count();
        (old, new) = (&old[copied..], &new[copied..]);
        let (skipped, inserted) = find_anchor(old, new).unwrap_or((old.len(), new.len()));
        (old, new) = (&old[skipped..], &new[inserted..]);
        edits.push(Edit { copied, skipped, inserted });
    }
    edits
}

/// Returns the offsets of a near anchor in both strings. A distant one would be text that many entries repeat.
fn find_anchor(old: &[u8], new: &[u8]) -> Option<(usize, usize)> {
    let mut window = FIRST_WINDOW_BYTES;
    loop {
        // In reverse, so that the first of equal anchors remains.
        let old_offsets: HashMap<&[u8], usize> =
            old.windows(ANCHOR_BYTES).take(window).enumerate().rev().map(|(offset, anchor)| (anchor, offset)).collect();
        let anchors = new.windows(ANCHOR_BYTES).take(window).enumerate();
        let matches = anchors.filter_map(|(new_offset, anchor)| Some((*old_offsets.get(anchor)?, new_offset)));
        let nearest = matches.min_by_key(|(old_offset, new_offset)| old_offset + new_offset);
        if nearest.is_some() || window >= old.len().max(new.len()) {
            return nearest;
        }
        window *= 4;
    }
}
