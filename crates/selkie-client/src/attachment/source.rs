//! The file that is being sent. The home keeps its path and the hashes of its parts, and no copy.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use selkie_protocol::{Hash, hash_bytes};

use super::descriptor::{DEFAULT_MEDIA_TYPE, Header, MAX_PREVIEW_BYTES, is_media_type};
use super::file_name::sanitize_file_name;
use super::{MAX_ATTACHMENT_BYTES, count_content_bytes, count_parts, get_part_range, hash_file};
use crate::{Error, Result};

/// A file to send, and what its message says about it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutgoingFile {
    /// A regular file, which must stay unchanged at this path until it is uploaded.
    pub path: PathBuf,
    /// The name that receivers see. By default it is the last component of `path`.
    pub file_name: Option<String>,
    /// Such as `image/jpeg`. By default it is `application/octet-stream`.
    pub media_type: Option<String>,
    /// A text to show with the file.
    pub caption: String,
    /// A preview to show before the download. Together with `caption` it has at most [`MAX_PREVIEW_BYTES`].
    pub thumbnail: Vec<u8>,
}

impl OutgoingFile {
    /// Describes the file at `path` with the defaults.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), ..Self::default() }
    }
}

/// An [`OutgoingFile`] that has been checked and hashed.
pub struct SourceFile {
    pub(crate) path: PathBuf,
    /// Without its keys.
    pub(crate) header: Header,
    pub(crate) part_hashes: Vec<Hash>,
}

impl SourceFile {
    /// Reads the whole file once.
    pub fn read(file: &OutgoingFile) -> Result<Self> {
        let OutgoingFile { path, file_name, media_type, caption, thumbnail } = file.clone();
        let preview_bytes = caption.len() + thumbnail.len();
        if preview_bytes > MAX_PREVIEW_BYTES {
            let detail = format!(
                "caption and thumbnail have {preview_bytes} bytes, and at most {MAX_PREVIEW_BYTES} are allowed"
            );
            return Err(Error::InvalidAttachment(detail));
        }
        let media_type = media_type.unwrap_or(DEFAULT_MEDIA_TYPE.into());
        if !is_media_type(&media_type) {
            return Err(Error::InvalidAttachment(format!(
                "media_type {media_type:?} does not have the form type/subtype"
            )));
        }
        let convert_error = |error| Error::from_io(&file.path, error);
        let (opened, byte_count) = open_regular_file(&path).map_err(convert_error)?;
        if byte_count > MAX_ATTACHMENT_BYTES {
            let detail = format!("the file has {byte_count} bytes, and at most {MAX_ATTACHMENT_BYTES} are allowed");
            return Err(Error::InvalidAttachment(detail));
        }
        let part_hashes = hash_parts(&opened, byte_count).map_err(convert_error)?;
        // The files of /proc report no size, and a recording can still be growing.
        if opened.read_at(&mut [0], byte_count).map_err(convert_error)? > 0 {
            return Err(convert_error(io::Error::other(format!("it has more than its size of {byte_count} bytes"))));
        }
        let default_name = || path.file_name().unwrap_or_default().to_string_lossy().into();
        let (file_name, file_hash) =
            (sanitize_file_name(&file_name.unwrap_or_else(default_name)), hash_file(&part_hashes).into());
        let header = Header { byte_count, file_hash, file_name, media_type, caption, thumbnail, ..Header::default() };
        Ok(Self { path: std::path::absolute(&path).map_err(convert_error)?, header, part_hashes })
    }
}

/// Returns the file and its size. Opening a named pipe in the usual way would wait for a writer.
fn open_regular_file(path: &Path) -> io::Result<(File, u64)> {
    let file = File::from(rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?);
    let metadata = file.metadata()?;
    if metadata.is_file() { Ok((file, metadata.len())) } else { Err(io::Error::other("it is not a regular file")) }
}

fn read_content(file: &File, file_bytes: u64, part_index: usize) -> io::Result<Vec<u8>> {
    let mut content = vec![0; count_content_bytes(file_bytes, part_index)];
    file.read_exact_at(&mut content, get_part_range(file_bytes, part_index).start)?;
    Ok(content)
}

fn hash_parts(file: &File, file_bytes: u64) -> io::Result<Vec<Hash>> {
    (0..count_parts(file_bytes)).map(|index| Ok(hash_bytes(&read_content(file, file_bytes, index)?))).collect()
}

/// Returns the content of a part, provided that the file still has `file_bytes` and the part `expected_hash`.
pub fn read_part(path: &Path, file_bytes: u64, part_index: usize, expected_hash: &Hash) -> Result<Vec<u8>> {
    let read = || {
        let (file, byte_count) = open_regular_file(path)?;
        let content = (byte_count == file_bytes).then(|| read_content(&file, file_bytes, part_index)).transpose()?;
        let unchanged = content.filter(|content| hash_bytes(content) == *expected_hash);
        unchanged.ok_or_else(|| io::Error::other("it has changed since it was queued"))
    };
    read().map_err(|error| Error::from_io(path, error))
}

/// Whether the file at `path` has `file_bytes` and `file_hash`.
pub fn has_content(path: &Path, file_bytes: u64, file_hash: &Hash) -> bool {
    open_regular_file(path).is_ok_and(|(file, byte_count)| {
        byte_count == file_bytes && hash_parts(&file, file_bytes).is_ok_and(|hashes| hash_file(&hashes) == *file_hash)
    })
}
