//! Durable record logs for everything that a relay or registry replica stores.
//!
//! A *segment* is one file of checksummed records. [`Storage::append`] returns after the fsync, so a caller commits a
//! group of records for the price of one. Expiry removes whole segments; nothing is compacted.
//!
//! ```
//! use std::sync::Arc;
//! use selkie_storage::{MemoryDisk, SegmentId, Storage};
//!
//! let storage = Storage::new(Arc::new(MemoryDisk::new()))?;
//! let segment = SegmentId { kind: "votes", number: 7 };
//! let locations = storage.append(segment, ["first", "second"])?;
//! assert_eq!(storage.read(segment, locations[1])?, "second");
//! # Ok::<(), selkie_storage::StorageError>(())
//! ```

mod backups;
mod disk;
mod error;
mod file_disk;
mod format;
mod memory_disk;
mod reader;
mod scrub;
mod storage;

pub use backups::{PreservedSegment, compute_reread_delay};
pub use disk::Disk;
pub use error::StorageError;
pub use file_disk::FileDisk;
pub use format::{Location, MAX_RECORD_BYTES, SegmentId};
pub use memory_disk::{DiskFault, MemoryDisk};
pub use reader::{Integrity, SegmentReader};
pub use scrub::SCRUB_INTERVAL;
pub use storage::Storage;
