//! What a trainer lets operators know about its process.

use std::time::Duration;

use tokio::{
    sync::{Mutex, oneshot},
    time::timeout,
};

const STACKS_TIMEOUT: Duration = Duration::from_secs(5);

/// Where the threads of a process are.
#[derive(Clone, Debug)]
pub struct Stacks {
    /// Every thread's stack.
    pub all: String,
    /// The innermost frames of the trainer's, in one line.
    pub frames: String,
}

type ReadStacks = fn() -> Option<Stacks>;

/// The default has nothing to tell.
#[derive(Debug, Default)]
pub struct Diagnostics {
    pub(crate) versions: Option<String>,
    /// It is locked while it runs.
    read_stacks: Mutex<Option<ReadStacks>>,
}

impl Diagnostics {
    /// Only one host of a machine needs to give its `versions`. `read_stacks` is called on a thread
    /// of its own, and must return even if the trainer hangs.
    pub fn new(versions: Option<String>, read_stacks: ReadStacks) -> Self {
        Self { versions, read_stacks: Mutex::new(Some(read_stacks)) }
    }

    pub(crate) async fn stacks(&self) -> Option<Stacks> {
        let turn = self.read_stacks.lock().await;
        let (read, (sender, stacks)) = ((*turn)?, oneshot::channel());
        let thread = std::thread::Builder::new().name("spareline-stacks".into());
        thread.spawn(move || sender.send(read())).ok()?;
        timeout(STACKS_TIMEOUT, stacks).await.ok()?.ok()?
    }
}
