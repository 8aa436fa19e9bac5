//! A launcher's stdout and stderr, which a thread of their own writes.
//!
//! Whatever reads a job's output may stop reading, as a log shipper or a hung mount does. A launcher
//! that waited for it would restart no worker, and pass on no SIGTERM.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::Duration,
};

/// Beyond this much unwritten text, new text is dropped. The workers' logs still have it.
const BACKLOG_BYTES_MAX: usize = 64 << 20;
/// An exit gives up on a file or a reader that has taken nothing for this long.
pub const STALL_MAX: Duration = Duration::from_secs(10);

static BACKLOG: OnceLock<Backlog> = OnceLock::new();

#[derive(Clone, Copy)]
pub enum Stream {
    Stdout,
    Stderr,
}

impl Stream {
    /// A reader that has gone away must not end the run, so errors are ignored.
    pub fn print(self, text: &[u8]) {
        match BACKLOG.get() {
            Some(backlog) => backlog.push(self, text),
            None => self.write_now(text),
        }
    }

    fn write_now(self, text: &[u8]) {
        let _ = match self {
            Self::Stdout => io::stdout().write_all(text),
            Self::Stderr => io::stderr().write_all(text),
        };
    }
}

impl Write for Stream {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.print(text);
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// From now on no write to a [`Stream`] waits. Call [`finish`] before the process exits.
pub fn write_in_background() -> io::Result<()> {
    if BACKLOG.set(Backlog::default()).is_ok() {
        thread::Builder::new().name("output".into()).spawn(|| BACKLOG.wait().write_for_ever())?;
    }
    Ok(())
}

/// Waits until all text is written, for as long as its reader goes on reading.
pub fn finish() {
    let Some(backlog) = BACKLOG.get() else { return };
    let mut queue = backlog.lock();
    while queue.bytes > 0 {
        let waited = backlog.changed.wait_timeout(queue, STALL_MAX);
        let (now, wait) = waited.unwrap_or_else(PoisonError::into_inner);
        if wait.timed_out() {
            return;
        }
        queue = now;
    }
}

#[derive(Default)]
struct Backlog {
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// One queue for both streams keeps their order on a terminal.
#[derive(Default)]
struct Queue {
    texts: VecDeque<(Stream, Vec<u8>)>,
    /// Includes the text that is being written.
    bytes: usize,
    is_dropping: bool,
}

impl Backlog {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, stream: Stream, text: &[u8]) {
        if text.is_empty() {
            return;
        }
        let mut queue = self.lock();
        let is_full = queue.bytes > BACKLOG_BYTES_MAX;
        let (stream, text) = match (std::mem::replace(&mut queue.is_dropping, is_full), is_full) {
            (_, false) => (stream, text),
            (false, true) => (Stream::Stderr, DROPPED),
            (true, true) => return,
        };
        queue.bytes += text.len();
        queue.texts.push_back((stream, text.into()));
        self.changed.notify_all();
    }

    fn write_for_ever(&self) {
        loop {
            let queue = self.changed.wait_while(self.lock(), |it| it.texts.is_empty());
            let texts = std::mem::take(&mut queue.unwrap_or_else(PoisonError::into_inner).texts);
            for (stream, text) in texts {
                // Line by line, so that even a slow reader is seen to advance.
                for line in text.split_inclusive(|&byte| byte == b'\n') {
                    stream.write_now(line);
                    self.lock().bytes -= line.len();
                    self.changed.notify_all();
                }
            }
        }
    }
}

const DROPPED: &[u8] =
    b"warning: this output was not read, so some is left out here; the workers' logs have it all\n";
