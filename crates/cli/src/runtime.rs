//! Each command starts its own asynchronous runtime, so that a host has no idle threads.

use anyhow::Context;
use tokio::runtime::Builder;

/// Runs a command on the calling thread.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime =
        Builder::new_current_thread().enable_all().build().context("cannot start the runtime")?;
    let outcome = runtime.block_on(command);
    // A name lookup that is still under way must not keep a finished command from exiting.
    runtime.shutdown_background();
    outcome
}
