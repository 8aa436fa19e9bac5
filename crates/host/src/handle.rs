//! The trainer's handle on its host.

use std::{
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use spareline_core::host::{Done, Event};
use spareline_node::Hooks;
use spareline_protocol::{Ending, Model, Peer, Refusal, Share};
use spareline_store::snapshot::{Label, Sink};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::{
    Cancel, Next, Options, allocator,
    desk::Desk,
    runtime::{Contact, Local, Runtime, Setup},
};

/// With the trainer's, the network's and the snapshots', a host has six threads at most.
const DISK_THREADS_MAX: usize = 3;

/// Copies shares of the trainer's state.
pub trait Snapshotter: Send + Sync + 'static {
    /// Writes a share with [`spareline_store::snapshot::write_tensors`].
    ///
    /// Called on another thread than the trainer's, one call at a time, and never during a task
    /// that changes the state. Those tasks wait for it.
    fn snapshot(&self, share: Share, sink: &mut dyn Sink) -> anyhow::Result<Label>;
}

/// A running host. Dropping it closes its connections, which its peers take for its death.
pub struct Host {
    desk: Arc<Desk>,
    local: UnboundedSender<Local>,
    contact: Contact,
    thread: Option<JoinHandle<()>>,
}

impl Host {
    /// Takes the folder and the port, and starts looking for the leader in the background.
    pub fn start(
        options: Options,
        model: Model,
        snapshotter: Arc<dyn Snapshotter>,
    ) -> Result<Self, Refusal> {
        options.validate()?;
        allocator::keep_freed_blocks(options.one_heap);
        spareline_node::raise_open_files_limit();
        let desk = Arc::new(Desk::default());
        let (local, local_inbox) = unbounded_channel();
        let setup = Setup {
            options,
            model,
            snapshotter,
            desk: desk.clone(),
            local: local.clone(),
            local_inbox,
        };
        let (started, outcome) = mpsc::sync_channel(1);
        let thread = std::thread::Builder::new()
            .name("spareline-net".into())
            .spawn(move || network_thread(setup, &started))
            .map_err(no_resources)?;
        let contact = outcome.recv().map_err(|_| crashed())??;
        Ok(Self { desk, local, contact, thread: Some(thread) })
    }

    /// Waits for the next task, for `timeout` at most.
    pub fn next_task(&self, timeout: Duration) -> Next {
        self.desk.next(timeout)
    }

    /// Answers the task that [`Self::next_task`] gave last.
    pub fn finish(&self, done: Done) {
        // Other answers lead to messages, for which the network thread has to wake anyway.
        let answered = match done {
            Done::Applied { .. } => self.contact.shortcut.answer(done),
            _ => Err(done),
        };
        answered.unwrap_or_else(|done| self.tell(Local::Event(Event::Done(done))));
    }

    pub fn cancel_token(&self) -> Cancel {
        Cancel(self.desk.clone())
    }

    /// Asks to be relieved. Tasks go on until then, and end with [`Ending::Relieved`].
    pub fn leave(&self) {
        self.tell(Local::Event(Event::Leave));
    }

    /// Why the host has ended, if it has.
    pub fn ending(&self) -> Option<Ending> {
        self.desk.ending()
    }

    /// How others reach this host.
    pub fn peer(&self) -> Peer {
        self.contact.peer
    }

    /// The drill's switches, for the faults that only a trainer can act out.
    pub fn hooks(&self) -> &Hooks {
        &self.contact.hooks
    }

    fn tell(&self, local: Local) {
        // If the network thread is gone, it has left an ending on the desk.
        let _ = self.local.send(local);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.tell(Local::Shutdown);
        if let Some(thread) = self.thread.take() {
            // A panic has been reported already, as the host's ending.
            let _ = thread.join();
        }
    }
}

fn network_thread(setup: Setup, started: &mpsc::SyncSender<Result<Contact, Refusal>>) {
    /// However this thread stops, the trainer must not wait for it forever.
    struct LastWord(Arc<Desk>);
    impl Drop for LastWord {
        fn drop(&mut self) {
            self.0.end(Ending::Failed(crashed()));
        }
    }
    let _last_word = LastWord(setup.desk.clone());

    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(DISK_THREADS_MAX).thread_name("spareline-disk");
    let executor = match builder.build() {
        Ok(executor) => executor,
        Err(error) => return drop(started.send(Err(no_resources(error)))),
    };
    executor.block_on(async {
        match Runtime::start(setup).await {
            Ok(runtime) => {
                drop(started.send(Ok(runtime.contact())));
                runtime.run().await;
            }
            Err(refusal) => drop(started.send(Err(refusal))),
        }
    });
    // A write to a stuck disk must not keep the process from ending.
    executor.shutdown_background();
}

pub(crate) fn no_resources(error: std::io::Error) -> Refusal {
    Refusal::unavailable(
        format!("cannot start the host: {error}"),
        "raise the limits on threads and open files (`ulimit -u`, `ulimit -n`)",
    )
}

fn crashed() -> Refusal {
    Refusal::internal(
        "the host's network thread has stopped",
        "restart the host, and report the panic above as a bug",
    )
}
