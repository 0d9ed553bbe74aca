//! The encoding of the records that replicas and the issuer store: a version byte, then postcard.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;

/// Encodes a record.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("postcard can express every registry type")
}

/// Decodes the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match bytes {
        // Records have checksums, so one that does not parse has a variant that a later release has added.
        [FORMAT_VERSION, body @ ..] => postcard::from_bytes(body)
            .map_err(|error| to_invalid_data(format!("{error}; if a later release has written this record, upgrade"))),
        [version, ..] if *version > FORMAT_VERSION => {
            Err(to_invalid_data(format!("upgrade this program: format version {version} is above {FORMAT_VERSION}")))
        }
        [version, ..] => Err(to_invalid_data(format!("format version {version} is not {FORMAT_VERSION}"))),
        [] => Err(to_invalid_data("the record is empty")),
    }
}

/// Appends one length-prefixed value to a stream.
pub fn write_item(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let encoded = encode(value);
    output.write_all(&(encoded.len() as u64).to_le_bytes())?;
    output.write_all(&encoded)
}

/// Reads one value that [`write_item`] wrote.
pub fn read_item<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    input.read_exact(&mut length)?;
    let mut encoded = Vec::new();
    input.take(u64::from_le_bytes(length)).read_to_end(&mut encoded)?;
    decode(&encoded)
}

/// Reports stored or received data that cannot be used.
pub fn to_invalid_data(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Serializes a field that is a protobuf message, as in `#[serde(with = "codec::protobuf")]`.
pub mod protobuf {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(message: &impl prost::Message, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&message.encode_to_vec())
    }

    pub fn deserialize<'de, M: prost::Message + Default, D: Deserializer<'de>>(deserializer: D) -> Result<M, D::Error> {
        M::decode(bytes::Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
