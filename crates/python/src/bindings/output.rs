//! Writes a script's stdout and stderr, if those are files, so that a hung disk stops no step.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{BorrowedFd, RawFd},
    process,
    sync::{OnceLock, mpsc},
    time::Duration,
};

use pyo3::prelude::*;
use spareline_node::WriteThread;

/// A disk that is only busy still has each line before the script goes on, and perhaps crashes.
const PATIENCE: Duration = Duration::from_secs(2);

/// The process that has started the thread. A forked child lacks it.
static THREAD: OnceLock<Option<(u32, WriteThread)>> = OnceLock::new();

fn thread() -> Option<&'static WriteThread> {
    let start = || Some((process::id(), WriteThread::start("spareline-print", PATIENCE).ok()?));
    THREAD.get_or_init(start).as_ref().filter(|it| it.0 == process::id()).map(|it| &it.1)
}

/// Like `os.write`, but a write that takes too long goes on in the background.
#[pyfunction]
pub fn write_output(py: Python<'_>, descriptor: RawFd, text: &[u8]) -> io::Result<usize> {
    // SAFETY: it is that of an open file, which the caller holds.
    let mut file = File::from(unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?);
    let (thread, length, text) = (thread(), text.len(), text.to_vec());
    py.detach(move || {
        let Some(thread) = thread else { return file.write(&text) };
        let (report, outcome) = mpsc::channel();
        thread.push(move || drop(report.send(file.write_all(&text))));
        thread.wait();
        outcome.try_recv().unwrap_or(Ok(())).map(|()| length)
    })
}

/// Gives the writes in the background a last chance.
#[pyfunction]
pub fn finish_output(py: Python<'_>) {
    if let Some(thread) = thread() {
        py.detach(|| thread.wait_again());
    }
}
