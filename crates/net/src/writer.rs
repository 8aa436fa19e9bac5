//! The sending half of a connection.

use std::{
    io::{self, IoSlice},
    sync::Arc,
};

use bytes::Bytes;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{
    Frame, Outbox,
    isolation::Line,
    pacer::{Pacer, Priority},
};

/// Writes frames, as fast as the node's link allows. No method is cancel-safe.
pub struct FrameWriter {
    sink: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    pacer: Arc<Pacer>,
    pub(crate) priority: Priority,
    pub(crate) line: Line,
}

impl FrameWriter {
    pub(crate) fn new(
        sink: impl AsyncWrite + Send + Sync + Unpin + 'static,
        pacer: Arc<Pacer>,
        line: Line,
    ) -> Self {
        Self { sink: Box::new(sink), pacer, priority: Priority::Control, line }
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
        self.sink.flush().await
    }

    async fn write_all(&mut self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        while !slices.is_empty() {
            self.line.can_speak().await;
            match self.sink.write_vectored(slices).await {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => IoSlice::advance_slices(&mut slices, count),
                Err(error) => {
                    // An isolated node cannot learn that its peer has gone.
                    self.line.can_hear().await;
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Tells the peer that nothing more will come. The socket closes once both halves are gone.
    pub async fn close(mut self) {
        self.line.can_speak().await;
        // A failure means that the peer has gone already.
        let _ = self.sink.shutdown().await;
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
        let sink = std::mem::replace(&mut self.sink, Box::new(tokio::io::sink()));
        self.line.drop_when_audible(sink);
    }
}
