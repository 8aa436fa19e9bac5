//! The sending half of a connection.

use std::{
    io::{self, IoSlice},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use serde::Serialize;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    net::tcp::OwnedWriteHalf,
    time::timeout,
};

use crate::{
    Frame,
    isolation::PartitionFilter,
    pacer::{Pacer, Priority},
};

/// A write that blocks this long makes its frames copy their payloads. That must happen before a
/// silent peer is evicted, because the trainer then reuses its buffer.
const STALLED_AFTER: Duration = Duration::from_millis(50);

type Stream = dyn AsyncWrite + Send + Sync + Unpin;

pub(crate) enum Sink {
    /// A socket without TLS, which is the only kind that can send [`Pages`](crate::pages::Pages).
    Plain(OwnedWriteHalf),
    Other(Box<Stream>),
}

impl Sink {
    fn stream(&mut self) -> &mut Stream {
        match self {
            Self::Plain(half) => half,
            Self::Other(stream) => stream,
        }
    }
}

/// Drops a sink without the shutdown that Tokio would do, because the reading half may still be in
/// use.
struct DroppedSink(Option<Sink>);

impl Drop for DroppedSink {
    fn drop(&mut self) {
        if let Some(Sink::Plain(half)) = self.0.take() {
            half.forget();
        }
    }
}

/// Writes frames, as fast as the node's link allows. No method is cancel-safe.
pub struct FrameWriter {
    sink: Sink,
    pacer: Arc<Pacer>,
    pub(crate) priority: Priority,
    pub(crate) filter: PartitionFilter,
}

impl FrameWriter {
    pub(crate) fn new(sink: Sink, pacer: Arc<Pacer>, filter: PartitionFilter) -> Self {
        Self { sink, pacer, priority: Priority::Control, filter }
    }

    /// Sends one frame that has no payload.
    pub async fn send(&mut self, header: &(impl Serialize + Sync)) -> io::Result<()> {
        self.send_frames(vec![Frame::new(header)]).await
    }

    /// Sends one frame with a payload.
    pub async fn send_with_payload(
        &mut self,
        header: &(impl Serialize + Sync),
        payload: Bytes,
    ) -> io::Result<()> {
        self.send_frames(vec![Frame::with_payload(header, payload)]).await
    }

    /// Sends one frame at the priority of control messages.
    pub(crate) async fn send_urgently(
        &mut self,
        header: &(impl Serialize + Sync),
    ) -> io::Result<()> {
        let usual = std::mem::replace(&mut self.priority, Priority::Control);
        let result = self.send(header).await;
        self.priority = usual;
        result
    }

    /// Sends the frames with as few system calls as the pacer and the socket allow.
    pub async fn send_frames(&mut self, mut frames: Vec<Frame>) -> io::Result<()> {
        let is_copied = |frame: &Frame| frame.pages.is_none();
        while let Some(run) = frames.chunk_by(|a, b| is_copied(a) && is_copied(b)).next() {
            let (count, size_bytes) = (run.len(), run.iter().map(Frame::size_bytes).sum::<usize>());
            let (mut sent, mut granted) = (0, 0);
            while sent < size_bytes {
                if sent == granted {
                    granted += self.pacer.admit(self.priority, size_bytes - sent).await;
                }
                let written = self.write_or_detach(&mut frames, count, sent..granted).await;
                sent += self.check(written).await?;
            }
            frames.drain(..count);
        }
        self.sink.stream().flush().await
    }

    /// Writes from the first `count` frames. If the write stalls, droppable frames copy their
    /// payloads, so that a frozen peer does not keep a whole gradient in memory.
    async fn write_or_detach(
        &mut self,
        frames: &mut [Frame],
        count: usize,
        range: Range<usize>,
    ) -> io::Result<usize> {
        if frames.iter().any(|frame| frame.droppable) {
            match timeout(STALLED_AFTER, self.write(&frames[..count], range.clone())).await {
                Ok(written) => return written,
                Err(_) => frames.iter_mut().for_each(Frame::detach),
            }
        }
        self.write(&frames[..count], range).await
    }

    /// Writes some of this range of the frames' bytes. Cancel-safe.
    async fn write(&mut self, frames: &[Frame], range: Range<usize>) -> io::Result<usize> {
        self.filter.until_can_send().await;
        if let (Some(pages), Sink::Plain(half)) = (&frames[0].pages, &self.sink) {
            return pages.send(half.as_ref(), range.start, range.len()).await;
        }
        let mut offset = 0;
        let pieces = frames.iter().flat_map(|frame| [&frame.head[..], &frame.payload[..]]);
        let slices = pieces.map(|piece| {
            let within = |at: usize| at.saturating_sub(offset).min(piece.len());
            let wanted = &piece[within(range.start)..within(range.end)];
            offset += piece.len();
            IoSlice::new(wanted)
        });
        let slices: Vec<_> = slices.filter(|slice| !slice.is_empty()).collect();
        self.sink.stream().write_vectored(&slices).await
    }

    async fn check(&self, written: io::Result<usize>) -> io::Result<usize> {
        match written {
            Ok(0) => Err(io::ErrorKind::WriteZero.into()),
            Ok(count) => Ok(count),
            Err(error) => {
                // An isolated node cannot learn that its peer has gone.
                self.filter.until_can_receive().await;
                Err(error)
            }
        }
    }

    /// Tells the peer that nothing more will come. The socket closes once both halves are gone.
    pub async fn close(mut self) {
        self.filter.until_can_send().await;
        // A failure means that the peer has gone already.
        let _ = self.sink.stream().shutdown().await;
    }
}

impl Drop for FrameWriter {
    fn drop(&mut self) {
        let sink = std::mem::replace(&mut self.sink, Sink::Other(Box::new(tokio::io::sink())));
        self.filter.drop_when_healed(DroppedSink(Some(sink)));
    }
}
