//! Joins the fragments of large frames between relays.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;

use crate::Rejection;
use crate::wire::{self, peer_frame::Body};

/// The fragments so far of the frame on each link.
pub struct Reassembler<Link> {
    partial_frames: BTreeMap<Link, Vec<u8>>,
    max_frame_bytes: usize,
}

impl<Link: Ord> Reassembler<Link> {
    /// Creates one that refuses frames of more than `max_frame_bytes`.
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { partial_frames: BTreeMap::new(), max_frame_bytes }
    }

    /// Returns the frame that `fragment` completes, if any.
    pub fn add_fragment(
        &mut self,
        link: Link,
        fragment: &wire::Fragment,
    ) -> Result<Option<wire::PeerFrame>, Rejection> {
        let mut bytes = self.partial_frames.remove(&link).filter(|_| !fragment.is_first).unwrap_or_default();
        if bytes.len() + fragment.data.len() > self.max_frame_bytes {
            return Err(Rejection::malformed(format!("a fragmented frame exceeds {} bytes", self.max_frame_bytes)));
        }
        bytes.extend_from_slice(&fragment.data);
        if !fragment.is_last {
            self.partial_frames.insert(link, bytes);
            return Ok(None);
        }
        // Retained fields keep the whole allocation alive.
        let frame = wire::PeerFrame::decode(Bytes::from(bytes.into_boxed_slice()))?;
        match frame.body {
            Some(Body::Fragment(_)) => Err(Rejection::malformed("a fragmented frame is itself a fragment")),
            _ => Ok(Some(frame)),
        }
    }

    /// Drops the fragments of a link that has closed.
    pub fn remove_link(&mut self, link: &Link) {
        self.partial_frames.remove(link);
    }
}
