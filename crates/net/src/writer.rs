//! The sending half of a connection.

use std::{
    io::{self, IoSlice},
    sync::Arc,
};

use bytes::Bytes;
use serde::Serialize;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    net::tcp::OwnedWriteHalf,
};

use crate::{
    Frame, Outbox,
    isolation::Line,
    pacer::{Pacer, Priority},
    pages::Pages,
};

type Stream = dyn AsyncWrite + Send + Sync + Unpin;

pub(crate) enum Sink {
    /// Only a bare socket can be lent [`Pages`].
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

/// A sink that is done with. Tokio would shut the socket down, although its reader may go on.
struct Spent(Option<Sink>);

impl Drop for Spent {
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
    pub(crate) line: Line,
}

impl FrameWriter {
    pub(crate) fn new(sink: Sink, pacer: Arc<Pacer>, line: Line) -> Self {
        Self { sink, pacer, priority: Priority::Control, line }
    }

    pub async fn send(&mut self, header: &(impl Serialize + Sync)) -> io::Result<()> {
        self.send_frames(&[Frame::new(header)]).await
    }

    pub async fn send_with_payload(
        &mut self,
        header: &(impl Serialize + Sync),
        payload: Bytes,
    ) -> io::Result<()> {
        self.send_frames(&[Frame::with_payload(header, payload)]).await
    }

    /// Sends ahead of the connection's own priority.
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
    pub async fn send_frames(&mut self, frames: &[Frame]) -> io::Result<()> {
        let is_copied = |frame: &Frame| frame.pages.is_none();
        for run in frames.chunk_by(|a, b| is_copied(a) && is_copied(b)) {
            match (&run[0].pages, &self.sink) {
                (Some(pages), Sink::Plain(half)) => {
                    self.lend(half, pages, run[0].size_bytes()).await?
                }
                _ => self.copy(run).await?,
            }
        }
        self.sink.stream().flush().await
    }

    async fn lend(
        &self,
        half: &OwnedWriteHalf,
        pages: &Pages,
        size_bytes: usize,
    ) -> io::Result<()> {
        let mut sent = 0;
        while sent < size_bytes {
            let granted = sent + self.pacer.admit(self.priority, size_bytes - sent).await;
            while sent < granted {
                self.line.can_speak().await;
                let written = pages.send(half.as_ref(), sent, granted - sent).await;
                sent += self.check(written).await?;
            }
        }
        Ok(())
    }

    async fn copy(&mut self, frames: &[Frame]) -> io::Result<()> {
        let mut pieces = frames.iter().flat_map(|frame| [&frame.head[..], &frame.payload[..]]);
        let mut piece: &[u8] = &[];
        let mut left: usize = frames.iter().map(Frame::size_bytes).sum();
        let mut slices = Vec::with_capacity(2 * frames.len());
        while left > 0 {
            let mut granted = self.pacer.admit(self.priority, left).await;
            left -= granted;
            slices.clear();
            while granted > 0 {
                while piece.is_empty() {
                    piece = pieces.next().expect("no more is granted than was asked for");
                }
                let (now, later) = piece.split_at(granted.min(piece.len()));
                slices.push(IoSlice::new(now));
                granted -= now.len();
                piece = later;
            }
            self.write_all(&mut slices).await?;
        }
        Ok(())
    }

    async fn write_all(&mut self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        while !slices.is_empty() {
            self.line.can_speak().await;
            let written = self.sink.stream().write_vectored(slices).await;
            IoSlice::advance_slices(&mut slices, self.check(written).await?);
        }
        Ok(())
    }

    async fn check(&self, written: io::Result<usize>) -> io::Result<usize> {
        match written {
            Ok(0) => Err(io::ErrorKind::WriteZero.into()),
            Ok(count) => Ok(count),
            Err(error) => {
                // An isolated node cannot learn that its peer has gone.
                self.line.can_hear().await;
                Err(error)
            }
        }
    }

    /// Tells the peer that nothing more will come. The socket closes once both halves are gone.
    pub async fn close(mut self) {
        self.line.can_speak().await;
        // A failure means that the peer has gone already.
        let _ = self.sink.stream().shutdown().await;
    }

    /// Moves the writer to a task of its own, behind a queue of about `bytes_max`.
    pub fn spawn(self, bytes_max: usize) -> Outbox {
        let (outbox, backlog) = Outbox::new(bytes_max);
        tokio::spawn(backlog.write_to(self));
        outbox
    }
}

impl Drop for FrameWriter {
    fn drop(&mut self) {
        let sink = std::mem::replace(&mut self.sink, Sink::Other(Box::new(tokio::io::sink())));
        self.line.drop_when_audible(Spent(Some(sink)));
    }
}
