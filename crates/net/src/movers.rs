//! Threads that move a large gradient through its sockets.
//!
//! The kernel copies in the thread that reads or writes, at a few GB/s, so one thread would bound
//! the exchange. These threads decide nothing: what they read goes to the network thread's inbox.

use spareline_core::host::Layout;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
};

/// A smaller gradient is moved sooner than another thread wakes.
const GRADIENT_BYTES_MIN: usize = 1 << 20;

pub(super) struct Movers {
    threads: usize,
    pool: Option<Runtime>,
}

impl Movers {
    pub fn new(threads: usize) -> Self {
        Self { threads, pool: None }
    }

    /// Starts the threads, if gradients of this layout are worth it.
    pub fn fit(&mut self, layout: &Layout) {
        if self.pool.is_none() && self.threads > 0 && layout.gradient_bytes() >= GRADIENT_BYTES_MIN
        {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all().worker_threads(self.threads).thread_name("spareline-lane");
            let warn = |error: &_| tracing::warn!(%error, "one thread will move all gradients");
            self.pool = builder.build().inspect_err(warn).ok();
        }
    }

    /// Runs one direction of a lane's connection: on these threads, or else on the caller's.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        match &self.pool {
            Some(pool) => pool.spawn(task),
            None => tokio::spawn(task),
        }
    }
}

impl Drop for Movers {
    fn drop(&mut self) {
        // The network thread may not block, as dropping a runtime would.
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}
