//! Asynchronous runtimes. Each command starts its own, so that a host has no idle threads.

use anyhow::Context;
use tokio::runtime::Builder;

/// Runs a command on the calling thread.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run(&mut Builder::new_current_thread(), command)
}

/// Runs a command whose tasks are spread over `workers` threads.
pub fn block_on_workers<T>(
    workers: usize,
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run(Builder::new_multi_thread().worker_threads(workers), command)
}

fn run<T>(
    builder: &mut Builder,
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = builder.enable_all().build().context("cannot start the runtime")?;
    let outcome = runtime.block_on(command);
    // A name lookup that is still under way must not keep a finished command from exiting.
    runtime.shutdown_background();
    outcome
}
