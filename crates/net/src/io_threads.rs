//! Threads that only move bytes through sockets.
//!
//! The kernel does its work in the thread that reads or writes: a copy at a few GB/s, and tens of
//! microseconds for each message. A single thread would therefore limit a large exchange, or a
//! broadcast to many hosts.

use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
};

/// A pool of threads for socket I/O. The default pool is empty, and its tasks run on the caller's
/// runtime.
#[derive(Default)]
pub struct IoThreads(Option<Runtime>);

impl IoThreads {
    /// Starts this many threads. If they cannot start, it logs a warning and the pool is empty.
    pub fn start(threads: usize) -> Self {
        Self::named("spareline-move", threads)
    }

    pub(crate) fn named(name: &str, threads: usize) -> Self {
        if threads == 0 {
            return Self::default();
        }
        let mut builder = Builder::new_multi_thread();
        builder.enable_all().worker_threads(threads).thread_name(name);
        let warn = |error: &_| tracing::warn!(%error, "one thread will serve all connections");
        Self(builder.build().inspect_err(warn).ok())
    }

    /// Whether the pool has threads of its own.
    pub fn has_threads(&self) -> bool {
        self.0.is_some()
    }

    /// Runs one direction of a connection: on these threads, or else on the caller's.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        match &self.0 {
            Some(pool) => pool.spawn(task),
            None => tokio::spawn(task),
        }
    }
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is not allowed on the owner's async thread.
        if let Some(pool) = self.0.take() {
            pool.shutdown_background();
        }
    }
}
