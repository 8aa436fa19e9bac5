//! The stacks of Python's threads, also while one of them hangs with the GIL.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::fd::AsRawFd,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use pyo3::prelude::*;
use rustix::fs::{MemfdFlags, memfd_create};
use spareline_host::Stacks;

/// Python code lets go of the GIL every 5 ms, so one that keeps it for this long is stuck in C.
const GIL_TIMEOUT: Duration = Duration::from_secs(2);

/// The file in memory to which `faulthandler` writes.
static DUMP: OnceLock<File> = OnceLock::new();
static TRAINER_THREAD: AtomicU64 = AtomicU64::new(0);

fn signal() -> i32 {
    libc::SIGRTMAX() - 2
}

/// Call this on the trainer's thread, before [`read`].
pub fn prepare(py: Python<'_>) -> PyResult<()> {
    TRAINER_THREAD
        .store(py.import("threading")?.call_method0("get_ident")?.extract()?, Ordering::Relaxed);
    if DUMP.get().is_none() {
        // Python has this call only if it was built against a recent glibc, which conda's is not.
        let file =
            memfd_create("spareline-stacks", MemfdFlags::CLOEXEC).map_err(io::Error::from)?;
        py.import("faulthandler")?.call_method1("register", (signal(), file.as_raw_fd()))?;
        let _ = DUMP.set(file.into());
    }
    Ok(())
}

/// Reading a frame that its thread is just leaving can crash the process. So this holds the GIL,
/// and does without it only if the thread that has it runs no Python either.
pub fn read() -> Option<Stacks> {
    let mut file = DUMP.get()?;
    let (fd, (attached, has_attached)) = (file.as_raw_fd(), mpsc::sync_channel(0));
    file.set_len(0).and_then(|()| file.rewind()).ok()?;
    let dump = move |py: Python<'_>| {
        attached.send(()).ok()?;
        py.import("faulthandler").ok()?.call_method1("dump_traceback", (fd,)).ok().map(drop)
    };
    let dumper = thread::Builder::new().spawn(|| Python::try_attach(dump)).ok()?;
    match has_attached.recv_timeout(GIL_TIMEOUT) {
        Ok(()) => dumper.join().ok()???,
        // SAFETY: `prepare` has installed the handler, which runs on this thread before this returns.
        Err(mpsc::RecvTimeoutError::Timeout) if unsafe { pyo3::ffi::Py_IsInitialized() } != 0 => unsafe {
            libc::raise(signal());
        },
        Err(_) => return None,
    }
    let mut all = String::new();
    file.rewind().and_then(|()| file.read_to_string(&mut all)).ok()?;
    Some(Stacks {
        frames: crate::frames::summary(&all, TRAINER_THREAD.load(Ordering::Relaxed)),
        all,
    })
}
