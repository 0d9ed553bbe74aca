//! Files of up to 100 MiB, which travel beside their message.
//!
//! A file is split into *parts*. Each takes one `message_id`, and is encrypted and coded into *shards* for ten stores. The
//! message's payload is the *descriptor*, which has the key and says where the shards are.

pub(crate) mod coding;
pub(crate) mod descriptor;
pub(crate) mod file_name;
pub(crate) mod output;
pub(crate) mod source;

use std::ops::Range;
use std::path::PathBuf;

use selkie_protocol::{Hash, Timestamp};

use self::coding::PART_CONTENT_BYTES;
pub use self::descriptor::{Attachment, MAX_PREVIEW_BYTES};
pub use self::source::{OutgoingFile, SourceFile};
use crate::MessageUid;

/// The size of the largest file.
pub const MAX_ATTACHMENT_BYTES: u64 = 100 << 20;
/// The most uploads, and the most downloads, that can be unfinished at once.
pub const MAX_TRANSFERS: usize = 256;

/// A file that this home sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upload {
    /// The id of the file's message.
    pub id: MessageUid,
    /// This phone's name for the channel or contact. It is empty for a channel that the phone has not joined.
    pub channel: String,
    /// The network time at which it was queued.
    pub time: Timestamp,
    /// What was queued, with its defaults filled in. The home erases that when the upload ends.
    pub file: Option<OutgoingFile>,
    /// The file's size.
    pub total_bytes: u64,
    /// How much of it the stores have confirmed. It grows in steps of 512 KiB.
    pub transferred_bytes: u64,
    /// Whether some relay stores parts of two epochs, and can link those epochs when a reader fetches them. Avoiding that takes
    /// ten relays for each 8 MiB.
    pub links_epochs: bool,
    /// Whether and how it has ended.
    pub state: UploadState,
}

/// How far an upload has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UploadState {
    /// The library uploads it whenever the home is open and online.
    Pending,
    /// Like `Pending`, but the stores have refused its latest parts.
    Deferred {
        /// The last refusal.
        detail: String,
    },
    /// Its message is in the outbox, or has left.
    Stored,
    /// It was cancelled, or the file has changed or vanished. This home never sends its message.
    Failed {
        /// The cause.
        detail: String,
    },
}

/// Names a download within its home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DownloadId(pub i64);

/// A file that this home fetches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Download {
    /// The result of [`Client::start_download`](crate::Client::start_download).
    pub id: DownloadId,
    /// The file's size.
    pub total_bytes: u64,
    /// How much of it is on disk. It grows in steps of 512 KiB.
    pub transferred_bytes: u64,
    /// Whether and how it has ended.
    pub state: DownloadState,
}

/// How far a download has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DownloadState {
    /// The library fetches it whenever the home is open and online.
    Pending,
    /// The file is complete, and equals the sender's.
    Saved {
        /// Inside the download's directory.
        path: PathBuf,
    },
    /// A part has expired, too many of its stores have lost it, or it does not match the descriptor. Ask the sender for the file again.
    Lost,
    /// The file cannot be written.
    Failed {
        /// The cause.
        detail: String,
    },
}

/// Returns the number of parts of a file. An empty one has one.
pub(crate) fn count_parts(file_bytes: u64) -> usize {
    file_bytes.div_ceil(PART_CONTENT_BYTES as u64).max(1) as usize
}

/// Returns the offsets in the file that its part `part_index` holds.
pub(crate) fn get_part_range(file_bytes: u64, part_index: usize) -> Range<u64> {
    let start = (part_index * PART_CONTENT_BYTES) as u64;
    start..file_bytes.min(start + PART_CONTENT_BYTES as u64)
}

pub(crate) fn count_content_bytes(file_bytes: u64, part_index: usize) -> usize {
    let range = get_part_range(file_bytes, part_index);
    (range.end - range.start) as usize
}

/// Returns the hash that a descriptor has for a file, from the hashes of its parts' contents.
pub(crate) fn hash_file(part_hashes: &[Hash]) -> Hash {
    blake3::derive_key("selkie attachment content v1", part_hashes.as_flattened())
}
