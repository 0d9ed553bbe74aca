//! iden3's binary container: four magic bytes, a version, and sections that each have an id and a length.

use super::ImportError;

const VERSION: u32 = 1;

/// Encodes `sections`, numbering them from 1.
pub fn encode_container(magic: &[u8; 4], sections: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = [*magic, VERSION.to_le_bytes(), encode_count(sections.len())].concat();
    for (index, section) in sections.iter().enumerate() {
        bytes.extend(encode_count(index + 1));
        bytes.extend((section.len() as u64).to_le_bytes());
        bytes.extend(section);
    }
    bytes
}

/// Encodes a count or index as 32 little-endian bits.
pub fn encode_count(count: usize) -> [u8; 4] {
    u32::try_from(count).expect("the circuit's counts fit 32 bits").to_le_bytes()
}

/// Returns the section with `id`. As in snarkjs, it must occur exactly once.
pub fn find_section<'a>(magic: &[u8; 4], bytes: &'a [u8], id: u32) -> Result<Reader<'a>, ImportError> {
    let mut reader = Reader(bytes.strip_prefix(magic).ok_or(ImportError::UnknownFormat)?);
    if reader.read_u32()? != VERSION {
        return Err(ImportError::UnknownFormat);
    }
    let mut found = None;
    for _ in 0..reader.read_u32()? {
        let (section_id, length) = (reader.read_u32()?, u64::from_le_bytes(reader.read_array()?));
        let section = Reader(reader.read_bytes(length.try_into().unwrap_or(usize::MAX))?);
        if section_id == id && found.replace(section).is_some() {
            return Err(ImportError::SectionCount { id });
        }
    }
    found.ok_or(ImportError::SectionCount { id })
}

/// The unread part of a section.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ImportError> {
        self.0.split_off(..length).ok_or(ImportError::Truncated)
    }

    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], ImportError> {
        Ok(self.read_bytes(N)?.try_into().expect("N bytes were read"))
    }

    pub fn read_u32(&mut self) -> Result<u32, ImportError> {
        self.read_array().map(u32::from_le_bytes)
    }

    /// Reads a 32-bit length and that many bytes.
    pub fn read_prefixed_bytes(&mut self) -> Result<&'a [u8], ImportError> {
        let length = self.read_u32()?;
        self.read_bytes(length as usize)
    }
}
