//! The receiving half of a connection.

use std::{io, time::Duration};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::Instant,
};

use crate::{
    frame::{Limits, PREFIX_BYTES, Prefix, malformed},
    isolation::PartitionFilter,
};

/// The read buffer is small, because a machine may have tens of thousands of connections. Long
/// bodies bypass it.
const BUFFER_BYTES: usize = 4 << 10;
/// A body's buffer starts at this size at most and grows only as bytes arrive, so a false length
/// cannot exhaust memory.
const ADVANCE_BYTES_MAX: usize = 4 << 20;

/// Reads frames and checks them.
pub struct FrameReader {
    source: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    partial: Option<Partial>,
    /// The error that ended the stream. It is held back while a drill's partition is in force.
    ended: Option<io::Error>,
    pub(crate) limits: Limits,
    pub(crate) filter: PartitionFilter,
}

/// A frame whose prefix has arrived.
struct Partial {
    prefix: Prefix,
    header: Body,
    payload: Body,
}

/// A header or a payload. Each has an allocation of its own, so floats in it are aligned.
struct Body {
    bytes: Vec<u8>,
    missing: usize,
}

impl Body {
    fn new(size_bytes: u64) -> io::Result<Self> {
        Ok(Self { bytes: Vec::new(), missing: size_bytes.try_into().map_err(malformed)? })
    }

    fn make_room(&mut self) -> io::Result<()> {
        if self.bytes.len() == self.bytes.capacity() {
            let advance = self.bytes.len().max(ADVANCE_BYTES_MAX);
            self.bytes.try_reserve_exact(self.missing.min(advance))?;
        }
        Ok(())
    }

    fn take_from(&mut self, buffer: &mut BytesMut) -> io::Result<()> {
        let count = self.missing.min(buffer.len());
        if count > 0 {
            self.make_room()?;
            self.bytes.extend_from_slice(&buffer[..count]);
            buffer.advance(count);
            self.missing -= count;
        }
        Ok(())
    }
}

impl FrameReader {
    pub(crate) fn new(
        source: impl AsyncRead + Send + Sync + Unpin + 'static,
        limits: Limits,
        filter: PartitionFilter,
    ) -> Self {
        let source = Box::new(source);
        Self { source, buffer: BytesMut::new(), partial: None, ended: None, limits, filter }
    }

    /// Reads these bytes in place of a connection.
    #[cfg(fuzzing)]
    pub fn of_bytes(bytes: Vec<u8>, purpose: crate::Purpose) -> Self {
        Self::new(io::Cursor::new(bytes), purpose.limits(), PartitionFilter::default())
    }

    /// The next frame's header. A closed connection is an error of kind `UnexpectedEof`.
    ///
    /// Cancel-safe. After any error the connection is of no further use.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        Ok(self.recv_with_payload().await?.0)
    }

    /// Like [`Self::recv`], with the frame's payload.
    pub async fn recv_with_payload<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        loop {
            if let Some(frame) = self.recv_or_progress(Duration::MAX).await? {
                return Ok(frame);
            }
        }
    }

    /// Like [`Self::recv_with_payload`], but gives `None` if bytes arrive for a frame that has been
    /// incomplete for `interval` of this call. The next call goes on with that frame.
    pub async fn recv_or_progress<T: DeserializeOwned>(
        &mut self,
        interval: Duration,
    ) -> io::Result<Option<(T, Bytes)>> {
        let mut incomplete_since = None;
        loop {
            self.filter.until_can_receive().await;
            if let Some(frame) = self.take_frame()? {
                return frame.open().map(Some);
            }
            if let Some(error) = self.ended.take() {
                return Err(error);
            }
            if self.partial.is_some() {
                match incomplete_since {
                    None => incomplete_since = Some(Instant::now()),
                    Some(since) if since.elapsed() >= interval => return Ok(None),
                    Some(_) => {}
                }
            }
            self.ended = match self.fill().await {
                Ok(0) => Some(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed")),
                Ok(_) => None,
                Err(error) => Some(error),
            };
        }
    }

    fn take_frame(&mut self) -> io::Result<Option<Partial>> {
        if self.partial.is_none() && self.buffer.len() >= PREFIX_BYTES {
            let prefix = Prefix::decode(&self.buffer);
            self.limits.check(prefix)?;
            self.buffer.advance(PREFIX_BYTES);
            let header = Body::new(prefix.header_bytes.into())?;
            self.partial =
                Some(Partial { prefix, header, payload: Body::new(prefix.payload_bytes)? });
        }
        if let Some(partial) = &mut self.partial {
            partial.header.take_from(&mut self.buffer)?;
            partial.payload.take_from(&mut self.buffer)?;
        }
        Ok(self.partial.take_if(|frame| frame.header.missing == 0 && frame.payload.missing == 0))
    }

    async fn fill(&mut self) -> io::Result<usize> {
        let body = self.partial.as_mut().map(|frame| match frame.header.missing {
            0 => &mut frame.payload,
            _ => &mut frame.header,
        });
        match body {
            Some(body) if body.missing >= BUFFER_BYTES => {
                body.make_room()?;
                let count =
                    self.source.read_buf(&mut (&mut body.bytes).limit(body.missing)).await?;
                body.missing -= count;
                Ok(count)
            }
            _ => {
                self.buffer.reserve(BUFFER_BYTES - self.buffer.len());
                self.source.read_buf(&mut self.buffer).await
            }
        }
    }
}

impl Partial {
    fn open<T: DeserializeOwned>(self) -> io::Result<(T, Bytes)> {
        let mut hasher = self.prefix.hasher();
        hasher.update(&self.header.bytes);
        hasher.update(&self.payload.bytes);
        if hasher.finalize() != self.prefix.checksum {
            return Err(malformed("a frame does not match its checksum"));
        }
        let header = postcard::from_bytes(&self.header.bytes).map_err(malformed)?;
        Ok((header, self.payload.bytes.into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use spareline_protocol::{Down, PeerMessage, Up};
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::{Frame, Greeting};

    const LIMITS: Limits = Limits { header_bytes_max: 1 << 16, payload_bytes_max: 1 << 16 };

    /// The frames read before the first error, when `bytes` arrive `piece` at a time.
    fn read_all<T: DeserializeOwned>(bytes: Vec<u8>, piece: usize) -> Vec<(T, Bytes)> {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (mut near, far) = tokio::io::duplex(piece);
            tokio::spawn(async move { near.write_all(&bytes).await });
            let mut reader = FrameReader::new(far, LIMITS, PartitionFilter::default());
            let mut frames = Vec::new();
            while let Ok(frame) = reader.recv_with_payload().await {
                frames.push(frame);
            }
            frames
        })
    }

    #[test]
    fn a_frame_that_trickles_in_shows_its_progress() {
        let payload = Bytes::from(vec![7; 20_000]);
        let bytes = Frame::with_payload(&1u8, payload.clone()).to_vec();
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (mut near, far) = tokio::io::duplex(1000);
            tokio::spawn(async move { near.write_all(&bytes).await });
            let mut reader = FrameReader::new(far, LIMITS, PartitionFilter::default());
            for _ in 0..5 {
                assert_eq!(reader.recv_or_progress::<u8>(Duration::ZERO).await.unwrap(), None);
            }
            let frame = reader.recv_or_progress(Duration::MAX).await.unwrap();
            assert_eq!(frame, Some((1u8, payload)));
        });
    }

    proptest! {
        #[test]
        fn frames_survive_any_fragmentation(
            sizes in vec((0..9000usize, 0..9000usize), 0..6),
            piece in 1..10_000usize,
        ) {
            let pattern = |size: usize| (0..size).map(|i| (i * 7 + size) as u8).collect::<Vec<_>>();
            let sent: Vec<(Vec<u8>, Bytes)> =
                sizes.iter().map(|&(header, body)| (pattern(header), pattern(body).into())).collect();
            let bytes = sent.iter().flat_map(|(h, p)| Frame::with_payload(h, p.clone()).to_vec());
            prop_assert_eq!(read_all::<Vec<u8>>(bytes.collect(), piece), sent);
        }

        #[test]
        fn a_changed_byte_is_never_delivered(at: prop::sample::Index, mask in 1..=255u8) {
            let mut bytes = Frame::with_payload(&"header", vec![7; 100].into()).to_vec();
            let at = at.index(bytes.len());
            bytes[at] ^= mask;
            prop_assert!(read_all::<String>(bytes, 64).is_empty());
        }

        #[test]
        fn garbage_never_panics_even_under_a_valid_checksum(
            garbage in vec(prop_oneof![0..4u8, any::<u8>()], 32),
        ) {
            read_all::<Up>(garbage.clone(), 64);
            let framed = Frame::new(&<[u8; 32]>::try_from(garbage).unwrap()).to_vec();
            read_all::<Up>(framed.clone(), 64);
            read_all::<Down>(framed.clone(), 64);
            read_all::<PeerMessage>(framed.clone(), 64);
            read_all::<Greeting>(framed, 64);
        }
    }
}
