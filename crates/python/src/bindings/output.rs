//! Writes a script's stdout and stderr, if those are files, so that a hung disk stops no step.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    os::fd::{BorrowedFd, RawFd},
    process,
    sync::{
        Arc, Mutex, OnceLock, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use pyo3::prelude::*;
use spareline_node::WriteThread;

/// A disk that is only busy still has each line before the script goes on, and perhaps crashes.
const PATIENCE: Duration = Duration::from_secs(2);
/// While this much waits for one file, further text for it is dropped.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

/// The process that has started the thread. A forked child lacks it.
static THREAD: OnceLock<Option<(u32, WriteThread)>> = OnceLock::new();

fn thread() -> Option<&'static WriteThread> {
    let start = || Some((process::id(), WriteThread::start("spareline-print", PATIENCE).ok()?));
    THREAD.get_or_init(start).as_ref().filter(|it| it.0 == process::id()).map(|it| &it.1)
}

/// A descriptor with unfinished writes. They share one copy, or a backlog would use up all that the
/// process may have.
struct Target {
    file: File,
    backlog_bytes: AtomicUsize,
}

fn target_of(descriptor: RawFd) -> io::Result<Arc<Target>> {
    static TARGETS: Mutex<BTreeMap<RawFd, Weak<Target>>> = Mutex::new(BTreeMap::new());
    let mut targets = TARGETS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(target) = targets.get(&descriptor).and_then(Weak::upgrade) {
        return Ok(target);
    }
    let target = Arc::new(Target { file: copy_of(descriptor)?, backlog_bytes: 0.into() });
    targets.insert(descriptor, Arc::downgrade(&target));
    Ok(target)
}

fn copy_of(descriptor: RawFd) -> io::Result<File> {
    // SAFETY: it is that of an open file, which the caller of `write_output` holds.
    unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned().map(File::from)
}

/// Like `os.write`, but a write that takes too long goes on in the background.
#[pyfunction]
pub fn write_output(py: Python<'_>, descriptor: RawFd, text: &[u8]) -> io::Result<usize> {
    let Some(thread) = thread() else {
        let mut file = copy_of(descriptor)?;
        return py.detach(|| file.write(text));
    };
    let (target, length) = (target_of(descriptor)?, text.len());
    if target.backlog_bytes.load(Relaxed) >= BACKLOG_BYTES_MAX {
        return Ok(length);
    }
    target.backlog_bytes.fetch_add(length, Relaxed);
    let (text, (report, outcome)) = (text.to_vec(), mpsc::channel());
    py.detach(move || {
        thread.push(move || {
            _ = report.send((&target.file).write_all(&text));
            target.backlog_bytes.fetch_sub(length, Relaxed);
        });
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
