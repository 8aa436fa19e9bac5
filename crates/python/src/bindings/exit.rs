//! Keeps a thread that is still inside PyTorch from aborting a process that is exiting.
//!
//! Before version 3.14, Python ends a thread that asks for the GIL during shutdown by unwinding its
//! stack. PyTorch asks for the GIL in a C++ destructor, where unwinding calls `std::terminate`.

use std::sync::OnceLock;
use std::thread::{self, ThreadId};

use pyo3::prelude::*;

static EXITING_THREAD: OnceLock<ThreadId> = OnceLock::new();

/// The address of a handler for `std::set_terminate`. It aborts the process on the calling thread,
/// and parks any other thread for good, as Python 3.14 does.
#[pyfunction]
pub fn terminate_handler() -> usize {
    EXITING_THREAD.get_or_init(|| thread::current().id());
    on_terminate as *const () as usize
}

extern "C" fn on_terminate() -> ! {
    if EXITING_THREAD.get() == Some(&thread::current().id()) {
        std::process::abort();
    }
    loop {
        thread::park();
    }
}
