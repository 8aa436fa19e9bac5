//! Threads that only move bytes through sockets.
//!
//! The kernel does its work in the thread that reads or writes: a copy at a few GB/s, and some tens
//! of microseconds for each message. So one thread would bound a large exchange, or a broadcast to
//! many hosts. These threads decide nothing.

use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
};

/// The default has no threads.
#[derive(Default)]
pub struct IoThreads(Option<Runtime>);

impl IoThreads {
    pub fn start(threads: usize) -> Self {
        if threads == 0 {
            return Self::default();
        }
        let mut builder = Builder::new_multi_thread();
        builder.enable_all().worker_threads(threads).thread_name("spareline-move");
        let warn = |error: &_| tracing::warn!(%error, "one thread will serve all connections");
        Self(builder.build().inspect_err(warn).ok())
    }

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
        // The owner's thread may not block, as dropping a runtime would.
        if let Some(pool) = self.0.take() {
            pool.shutdown_background();
        }
    }
}
