//! The stacks of Python's threads, also while one of them hangs with the GIL.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Seek},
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
const HANDLER_TIME: Duration = Duration::from_millis(500);

/// The file in memory to which `faulthandler` writes.
static DUMP: OnceLock<File> = OnceLock::new();
static TRAINER_THREAD: AtomicU64 = AtomicU64::new(0);
/// The same thread, as the kernel numbers it.
static TRAINER_TASK: AtomicU64 = AtomicU64::new(0);

fn signal() -> i32 {
    libc::SIGRTMAX() - 2
}

/// It makes the thread that gets it write only its own stack.
fn signal_for_one() -> i32 {
    libc::SIGRTMAX() - 3
}

/// Call this on the trainer's thread, before [`read`].
pub fn prepare(py: Python<'_>) -> PyResult<()> {
    for (number, function) in [(&TRAINER_THREAD, "get_ident"), (&TRAINER_TASK, "get_native_id")] {
        number.store(py.import("threading")?.call_method0(function)?.extract()?, Ordering::Relaxed);
    }
    if DUMP.get().is_none() {
        // Python has this call only if it was built against a recent glibc, which conda's is not.
        let file =
            memfd_create("spareline-stacks", MemfdFlags::CLOEXEC).map_err(io::Error::from)?;
        for (signal, is_for_all) in [(signal(), true), (signal_for_one(), false)] {
            let arguments = (signal, file.as_raw_fd(), is_for_all);
            py.import("faulthandler")?.call_method1("register", arguments)?;
        }
        let _ = DUMP.set(file.into());
    }
    Ok(())
}

/// Reading a frame that its thread is just leaving can crash the process. So this holds the GIL,
/// and does without it only if the thread that has it runs no Python either.
pub fn read() -> Option<Stacks> {
    let (file, trainer) = (DUMP.get()?, TRAINER_THREAD.load(Ordering::Relaxed));
    let (attached, has_attached) = mpsc::sync_channel(0);
    let dump = move |py: Python<'_>| {
        attached.send(()).ok()?;
        with_gil(py, trainer).ok()
    };
    let dumper = thread::Builder::new().spawn(|| Python::try_attach(dump)).ok()?;
    let all = match has_attached.recv_timeout(GIL_TIMEOUT) {
        Ok(()) => dumper.join().ok()???,
        // SAFETY: this call needs no GIL.
        Err(mpsc::RecvTimeoutError::Timeout) if unsafe { pyo3::ffi::Py_IsInitialized() } != 0 => {
            without_gil(file, trainer).ok()?
        }
        Err(_) => return None,
    };
    Some(Stacks { frames: crate::frames::summary(&all, trainer), all })
}

/// In the form of `faulthandler`, which itself stops after 100 threads and 100 frames.
fn with_gil(py: Python<'_>, trainer: u64) -> PyResult<String> {
    let threads: BTreeMap<u64, Bound<'_, PyAny>> =
        py.import("sys")?.call_method0("_current_frames")?.extract()?;
    let (mut threads, mut lines) = (Vec::from_iter(threads), Vec::new());
    threads.sort_by_key(|(id, _)| *id != trainer);
    for (id, mut frame) in threads {
        lines.push(heading(id));
        while !frame.is_none() {
            let (code, line) = (frame.getattr("f_code")?, frame.getattr("f_lineno")?);
            let (file, function) = (code.getattr("co_filename")?, code.getattr("co_name")?);
            lines.push(format!("  File \"{file}\", line {line} in {function}"));
            frame = frame.getattr("f_back")?;
        }
        lines.push(String::new());
    }
    Ok(lines.join("\n"))
}

fn without_gil(mut file: &File, trainer: u64) -> io::Result<String> {
    let mut written_by = |cause: &dyn Fn()| {
        file.set_len(0).and_then(|()| file.rewind())?;
        cause();
        file.rewind().and_then(|()| io::read_to_string(file))
    };
    // SAFETY: `prepare` has installed the handler, which runs on this thread before this returns.
    let all = written_by(&|| _ = unsafe { libc::raise(signal()) })?;
    if !crate::frames::summary(&all, trainer).is_empty() {
        return Ok(all);
    }
    let own = written_by(&|| {
        let task = TRAINER_TASK.load(Ordering::Relaxed);
        // SAFETY: this signal has a handler too, and the call fails if the thread has ended.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), task, signal_for_one()) };
        thread::sleep(HANDLER_TIME);
    })?;
    Ok(format!("{}\n{}\n{all}", heading(trainer), own.split_once('\n').unwrap_or_default().1))
}

fn heading(thread: u64) -> String {
    format!("Thread 0x{thread:016x} (most recent call first):")
}
