//! The unit on the wire.
//!
//! ```text
//! header length: u32 | payload length: u64 | CRC-32: u32 | header (postcard) | payload (raw)
//! ```
//!
//! Integers are little-endian. The checksum covers everything else in the frame.

use std::{io, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;

use crate::pages::Pages;

const LENGTHS_BYTES: usize = 12;
pub(crate) const PREFIX_BYTES: usize = LENGTHS_BYTES + 4;

/// A message, encoded and checksummed. Clones share their bytes, so a broadcast encodes once.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The prefix and the header.
    pub(crate) head: Bytes,
    pub(crate) payload: Bytes,
    pub(crate) droppable: bool,
    pub(crate) pages: Option<Arc<Pages>>,
}

impl Frame {
    /// Encodes a frame that has no payload.
    pub fn new(header: &impl Serialize) -> Self {
        Self::with_payload(header, Bytes::new())
    }

    /// Encodes a frame with a payload, which is shared and not copied.
    pub fn with_payload(header: &impl Serialize, payload: Bytes) -> Self {
        Self::of_parts(header, payload, 0)
    }

    /// Encodes one frame for each of `heads`, whose header goes on with `tail`. That is encoded once.
    pub fn with_tail(
        heads: impl IntoIterator<Item = impl Serialize>,
        tail: &impl Serialize,
    ) -> Vec<Self> {
        let tail = Bytes::from(postcard::to_stdvec(tail).expect("messages have known lengths"));
        heads.into_iter().map(|head| Self::of_parts(&head, tail.clone(), tail.len())).collect()
    }

    /// The first `tail_bytes` of the payload count as the end of the header.
    fn of_parts(header: &impl Serialize, payload: Bytes, tail_bytes: usize) -> Self {
        let mut head = Vec::with_capacity(64);
        head.resize(PREFIX_BYTES, 0);
        let mut head = postcard::to_extend(header, head).expect("messages have known lengths");
        let header = &head[PREFIX_BYTES..];
        let mut prefix = Prefix {
            header_bytes: u32::try_from(header.len() + tail_bytes)
                .expect("large data goes in the payload"),
            payload_bytes: (payload.len() - tail_bytes) as u64,
            checksum: 0,
        };
        let mut hasher = prefix.hasher();
        hasher.update(header);
        hasher.update(&payload);
        prefix.checksum = hasher.finalize();
        head[..PREFIX_BYTES].copy_from_slice(&prefix.encode());
        Self { head: head.into(), payload, droppable: false, pages: None }
    }

    /// Gives a droppable frame its own copy of its payload, so that it no longer keeps the gradient
    /// buffer alive from which the payload was sliced.
    pub(crate) fn detach(&mut self) {
        if self.droppable {
            self.payload = Bytes::copy_from_slice(&self.payload);
        }
    }

    /// Marks the frame as one that [`Outbox::abandon`](crate::Outbox::abandon) may drop.
    #[must_use]
    pub fn droppable(self) -> Self {
        Self { droppable: true, ..self }
    }

    /// The bytes as they go on the wire.
    pub fn to_vec(&self) -> Vec<u8> {
        [&self.head[..], &self.payload[..]].concat()
    }

    /// The size of the whole frame on the wire.
    pub fn size_bytes(&self) -> usize {
        self.head.len() + self.payload.len()
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Prefix {
    pub header_bytes: u32,
    pub payload_bytes: u64,
    pub checksum: u32,
}

impl Prefix {
    pub fn decode(mut bytes: &[u8]) -> Self {
        Self {
            header_bytes: bytes.get_u32_le(),
            payload_bytes: bytes.get_u64_le(),
            checksum: bytes.get_u32_le(),
        }
    }

    fn encode(self) -> [u8; PREFIX_BYTES] {
        let mut bytes = [0; PREFIX_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u32_le(self.header_bytes);
        rest.put_u64_le(self.payload_bytes);
        rest.put_u32_le(self.checksum);
        bytes
    }

    /// Starts the frame's checksum, which covers the two lengths first.
    pub fn hasher(self) -> crc32fast::Hasher {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.encode()[..LENGTHS_BYTES]);
        hasher
    }
}

/// The largest frame that a connection accepts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub header_bytes_max: u32,
    pub payload_bytes_max: u64,
}

impl Limits {
    pub fn check(self, prefix: Prefix) -> io::Result<()> {
        let Prefix { header_bytes, payload_bytes, .. } = prefix;
        if header_bytes > self.header_bytes_max || payload_bytes > self.payload_bytes_max {
            return Err(malformed(format!(
                "a frame of {header_bytes} + {payload_bytes} bytes is too large"
            )));
        }
        Ok(())
    }
}

pub(crate) fn malformed(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
