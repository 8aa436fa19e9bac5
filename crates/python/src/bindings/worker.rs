//! Keeps a data loader's worker alive while its host saves after a pre-emption.
//!
//! Slurm and systemd send SIGTERM to every process of a job. PyTorch raises an exception in the host
//! when a worker dies of that. Python's handlers are not told who has sent a signal.

use libc::{c_int, c_void, siginfo_t};
use pyo3::prelude::*;

/// From now on this process ignores SIGTERM, unless its parent sends it.
#[pyfunction]
pub fn take_sigterm_only_from_parent() {
    // SAFETY: all zeros are a valid `sigaction`, and the handler has the type that the flags say.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_sigterm as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut());
    }
}

extern "C" fn on_sigterm(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and both calls are safe in a signal handler.
    unsafe {
        if (*info).si_pid() == libc::getppid() {
            libc::_exit(0);
        }
    }
}
