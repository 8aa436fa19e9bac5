//! Running file access and hashing off the host's network thread.

use tokio::{runtime::Handle, task::JoinError};
use tokio_util::task::AbortOnDropHandle;

/// Runs `work` on the blocking pool, and passes on its panic.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// Runs `work` on another runtime, passes on its panic, and cancels it with the caller.
pub(crate) async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    joined(AbortOnDropHandle::new(runtime.spawn(work)).await).await
}

async fn joined<T>(result: Result<T, JoinError>) -> T {
    match result {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}
