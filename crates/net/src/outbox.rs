//! A bounded queue in front of a connection's writer, so that a slow peer blocks nobody.

use std::{collections::VecDeque, io, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Frame, FrameWriter};

const BATCH_FRAMES_MAX: usize = 64;
const BATCH_BYTES: usize = 256 << 10;
/// How long queued frames may take to be sent after their outbox is dropped.
const LINGER: Duration = Duration::from_secs(5);

/// Takes frames for one connection. Dropping it sends what is queued, then closes.
pub struct Outbox(Arc<Shared>);

/// The other end of an [`Outbox`]. Dropping it closes the outbox.
pub struct Backlog(Arc<Shared>);

/// Why an outbox did not take a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The queue has reached its limit.
    #[error("the peer does not keep up")]
    Full,
    /// The connection has failed or was closed.
    #[error("the connection is closed")]
    Closed,
}

struct Shared {
    queue: Mutex<Queue>,
    bytes_max: usize,
    filled: Notify,
    drained: Notify,
    dropped: Notify,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    bytes: usize,
    writing: bool,
    closed: bool,
}

impl Outbox {
    /// An outbox whose connection may not exist yet. It takes frames while it holds less than
    /// `bytes_max`, so a frame of any size fits into an empty one.
    pub fn new(bytes_max: usize) -> (Self, Backlog) {
        let shared = Arc::new(Shared {
            queue: Mutex::default(),
            bytes_max,
            filled: Notify::new(),
            drained: Notify::new(),
            dropped: Notify::new(),
        });
        (Self(shared.clone()), Backlog(shared))
    }

    /// Queues the frame without waiting.
    pub fn send(&self, frame: Frame) -> Result<(), SendError> {
        self.push(frame, self.0.bytes_max)
    }

    /// Queues a further piece of what an earlier frame has begun, however full the outbox is.
    pub fn send_rest(&self, frame: Frame) -> Result<(), SendError> {
        self.push(frame, usize::MAX)
    }

    fn push(&self, frame: Frame, bytes_max: usize) -> Result<(), SendError> {
        let mut queue = self.0.queue.lock();
        if queue.closed {
            return Err(SendError::Closed);
        }
        if queue.bytes >= bytes_max {
            return Err(SendError::Full);
        }
        queue.bytes += frame.size_bytes();
        queue.frames.push_back(frame);
        self.0.filled.notify_one();
        Ok(())
    }

    /// Drops the queued [droppable](Frame::droppable) frames, except the next one to be written.
    pub fn abandon(&self) {
        let mut queue = self.0.queue.lock();
        let mut head = !queue.writing;
        queue.frames.retain(|frame| std::mem::take(&mut head) || !frame.droppable);
        queue.frames.iter_mut().for_each(Frame::detach);
        queue.bytes = queue.frames.iter().map(Frame::size_bytes).sum();
    }

    /// Whether everything has been handed to the socket.
    pub fn is_idle(&self) -> bool {
        let queue = self.0.queue.lock();
        queue.closed || (queue.frames.is_empty() && !queue.writing)
    }

    /// Waits until the outbox [is idle](Self::is_idle).
    pub async fn flushed(&self) {
        loop {
            let drained = self.0.drained.notified();
            if self.is_idle() {
                return;
            }
            drained.await;
        }
    }
}

impl FrameWriter {
    /// Moves the writer to a task of its own, behind a queue of about `bytes_max`.
    pub fn spawn(self, bytes_max: usize) -> Outbox {
        let (outbox, backlog) = Outbox::new(bytes_max);
        tokio::spawn(backlog.write_to(self));
        outbox
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.filled.notify_one();
        self.0.dropped.notify_one();
    }
}

impl Backlog {
    /// Writes frames as they come, until the outbox is dropped or the connection fails.
    pub async fn write_to(self, writer: FrameWriter) -> io::Result<()> {
        let mut writing = pin!(self.write_all(writer));
        tokio::select! {
            biased;
            result = &mut writing => result,
            () = self.0.dropped.notified() => tokio::time::timeout(LINGER, writing).await?,
        }
    }

    async fn write_all(&self, mut writer: FrameWriter) -> io::Result<()> {
        let mut batch = Vec::new();
        while self.take_batch(&mut batch) {
            if batch.is_empty() {
                self.0.drained.notify_waiters();
                self.0.filled.notified().await;
            } else {
                writer.send_frames(std::mem::take(&mut batch)).await?;
            }
        }
        writer.close().await;
        Ok(())
    }

    /// Returns false when no frame will ever come again.
    fn take_batch(&self, batch: &mut Vec<Frame>) -> bool {
        let mut queue = self.0.queue.lock();
        let mut bytes = 0;
        while bytes < BATCH_BYTES
            && batch.len() < BATCH_FRAMES_MAX
            && let Some(frame) = queue.frames.pop_front()
        {
            bytes += frame.size_bytes();
            batch.push(frame);
        }
        queue.bytes -= bytes;
        queue.writing = !batch.is_empty();
        queue.writing || !queue.closed
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        *self.0.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.0.drained.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_outbox_refuses_and_a_dead_one_says_so() {
        let (outbox, backlog) = Outbox::new(10);
        assert_eq!(outbox.send(Frame::new(&"larger than the bound")), Ok(()));
        assert_eq!(outbox.send(Frame::new(&0)), Err(SendError::Full));
        assert_eq!(outbox.send_rest(Frame::new(&0)), Ok(()));
        drop(backlog);
        assert_eq!(outbox.send(Frame::new(&0)), Err(SendError::Closed));
    }

    #[test]
    fn abandoning_keeps_the_head_and_what_is_not_droppable() {
        let (outbox, backlog) = Outbox::new(1000);
        let frames = [1u8, 2, 3, 4].map(|n| Frame::new(&n));
        for (frame, droppable) in frames.into_iter().zip([true, true, false, true]) {
            outbox.send(Frame { droppable, ..frame }).unwrap();
        }
        outbox.abandon();
        let mut batch = Vec::new();
        backlog.take_batch(&mut batch);
        let kept: Vec<_> = batch.iter().map(|frame| *frame.head.last().unwrap()).collect();
        assert_eq!(kept, [1, 3]);
    }
}
