//! Tells a host of every SIGTERM, whatever handler its script has set.
//!
//! A Python handler would not do. Only the main thread can set one, and it runs only between two of
//! that thread's bytecodes.

use std::{
    fs::File,
    io::{self, Read, Write},
    mem::{transmute, zeroed},
    os::fd::{FromRawFd, RawFd},
    path::Path,
    ptr::{null, null_mut},
    sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst},
};

use libc::{SIG_DFL, SIG_IGN, SIGTERM, c_int, c_void, siginfo_t};
use pyo3::prelude::*;

/// The process that listens. A forked child inherits the handler too.
static LISTENER: AtomicI32 = AtomicI32::new(0);
static PIPE: AtomicI32 = AtomicI32::new(-1);
static HAS_COME: AtomicBool = AtomicBool::new(false);
/// What Python believes to be the signal's handler: its own function, `SIG_DFL` or `SIG_IGN`.
static NEXT: AtomicUsize = AtomicUsize::new(SIG_DFL);
static NEXT_TAKES_INFO: AtomicBool = AtomicBool::new(false);

/// From now on SIGTERM writes a byte to `pipe`, which must not block, and does not end the process.
///
/// Call it again whenever Python has set a handler. If that `is_callable`, it gets the signal too.
#[pyfunction]
pub fn catch_sigterm(pipe: c_int, is_callable: bool) {
    let found = present_action();
    if found.sa_sigaction != ours() {
        let is_kept = is_callable || found.sa_sigaction == SIG_IGN;
        NEXT.store(if is_kept { found.sa_sigaction } else { SIG_DFL }, SeqCst);
        NEXT_TAKES_INFO.store(found.sa_flags & libc::SA_SIGINFO != 0, SeqCst);
    }
    PIPE.store(pipe, SeqCst);
    LISTENER.store(std::process::id().cast_signed(), SeqCst);
    keep_catching_sigterm();
}

/// For each signal in the pipe, tells the launcher through its file of `reports`, and calls `leave`.
/// At a zero it closes the pipe.
pub fn follow(read_end: RawFd, reports: Option<&Path>, leave: impl Fn()) {
    // SAFETY: the caller has made the pipe, and gives this end away.
    let (mut pipe, mut byte) = (unsafe { File::from_raw_fd(read_end) }, [0]);
    while pipe.read_exact(&mut byte).is_ok() && byte != [0] {
        if let Some(Ok(mut file)) =
            reports.map(|it| File::options().append(true).create(true).open(it))
        {
            let _ = file.write_all(b"\"sigterm\"\n");
        }
        leave();
    }
}

/// Takes the signal back from a native library, whose handler would usually end the process.
pub fn keep_catching_sigterm() {
    if LISTENER.load(SeqCst) != 0 {
        set_action(ours(), true);
    }
}

/// Gives the signal back to Python.
#[pyfunction]
pub fn release_sigterm() {
    LISTENER.store(0, SeqCst);
    if present_action().sa_sigaction == ours() {
        set_action(NEXT.load(SeqCst), NEXT_TAKES_INFO.load(SeqCst));
    }
}

#[pyfunction]
pub fn has_caught_sigterm() -> bool {
    HAS_COME.load(SeqCst)
}

fn ours() -> usize {
    on_sigterm as *const () as usize
}

fn present_action() -> libc::sigaction {
    // SAFETY: all zeros are a valid `sigaction`, and the call only fills it in.
    unsafe {
        let mut action = zeroed();
        libc::sigaction(SIGTERM, null(), &mut action);
        action
    }
}

fn set_action(handler: usize, takes_info: bool) {
    // SAFETY: all zeros are a valid `sigaction`, and the handler has the type that the flags say.
    unsafe {
        let mut action: libc::sigaction = zeroed();
        action.sa_sigaction = handler;
        action.sa_flags = libc::SA_ONSTACK | if takes_info { libc::SA_SIGINFO } else { 0 };
        libc::sigaction(SIGTERM, &action, null_mut());
    }
}

extern "C" fn on_sigterm(number: c_int, info: *mut siginfo_t, context: *mut c_void) {
    type WithInfo = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
    let errno = io::Error::last_os_error().raw_os_error().unwrap_or(0);
    // SAFETY: every call is safe in a signal handler, and `NEXT` was a handler of this signal.
    unsafe {
        if libc::getpid() == LISTENER.load(SeqCst) {
            HAS_COME.store(true, SeqCst);
            libc::write(PIPE.load(SeqCst), b"!".as_ptr().cast(), 1);
            match NEXT.load(SeqCst) {
                SIG_DFL | SIG_IGN => {}
                next if NEXT_TAKES_INFO.load(SeqCst) => {
                    transmute::<usize, WithInfo>(next)(number, info, context)
                }
                next => transmute::<usize, extern "C" fn(c_int)>(next)(number),
            }
        } else {
            set_action(NEXT.load(SeqCst), NEXT_TAKES_INFO.load(SeqCst));
            libc::raise(SIGTERM);
        }
        *libc::__errno_location() = errno;
    }
}
