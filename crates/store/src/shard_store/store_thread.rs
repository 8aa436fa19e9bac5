//! The thread on which a host works with the store.
//!
//! A shared folder may be slow, or hang for hours. Some of `object_store`'s file access blocks its
//! caller, and the rest keeps a blocking thread even after it is cancelled. On the host's own
//! runtime, the first would stop its heartbeats, and the second its saves to the local disk.

use std::{future::pending, io, thread};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// The most threads that a store which hangs can keep.
const BLOCKING_THREADS_MAX: usize = 3;

/// It is started on first use, because most hosts of a large run never touch the store.
static RUNTIME: Mutex<Option<Handle>> = Mutex::new(None);

pub(super) fn handle() -> io::Result<Handle> {
    let mut started = RUNTIME.lock();
    if let Some(handle) = &*started {
        return Ok(handle.clone());
    }
    let mut builder = Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(BLOCKING_THREADS_MAX).thread_name("spareline-store");
    let runtime = builder.build()?;
    let handle = runtime.handle().clone();
    let thread = thread::Builder::new().name("spareline-store".into());
    thread.spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(started.insert(handle).clone())
}
