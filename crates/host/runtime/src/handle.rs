//! The trainer's handle on its host.

use std::{
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use spareline_host_core::{Done, Event, GroupMembers, TieNews};
use spareline_node::Hooks;
use spareline_protocol::{
    Ending, EvaluationAnswer, EvaluationRequest, Generation, Model, Peer, Rank, Refusal, Settings,
    Step,
};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::{
    allocator,
    error::{crashed, no_resources},
    options::Options,
    progress::Progress,
    runtime::{Local, Runtime, RuntimeHandle, Setup},
    snapshotter::Snapshotter,
    task_queue::{Cancel, Next, Rosters, RunResult, TaskQueue},
};

/// Together with the threads of the trainer, the network and the snapshots, a host has at most six,
/// besides those that work with the store.
const DISK_THREADS_MAX: usize = 3;

/// A running host. Dropping it closes its connections, which its peers take for its death.
pub struct Host {
    task_queue: Arc<TaskQueue>,
    progress: Progress,
    local: UnboundedSender<Local>,
    handle: RuntimeHandle,
    thread: Option<JoinHandle<()>>,
}

impl Host {
    /// Locks the data folder, binds the port, and starts looking for the leader in the background.
    pub fn start(
        options: Options,
        model: Model,
        snapshotter: Arc<dyn Snapshotter>,
    ) -> Result<Self, Refusal> {
        options.validate()?;
        allocator::keep_freed_blocks(options.one_heap);
        spareline_node::raise_open_files_limit();
        let task_queue = Arc::new(TaskQueue::default());
        let progress = Progress::default();
        let (local, local_inbox) = unbounded_channel();
        let setup = Setup {
            options,
            model,
            snapshotter,
            task_queue: task_queue.clone(),
            progress: progress.clone(),
            local: local.clone(),
            local_inbox,
        };
        let (started, outcome) = mpsc::sync_channel(1);
        let thread = std::thread::Builder::new()
            .name("spareline-net".into())
            .spawn(move || network_thread(setup, &started))
            .map_err(no_resources)?;
        let handle = outcome.recv().map_err(|_| crashed())??;
        Ok(Self { task_queue, progress, local, handle, thread: Some(thread) })
    }

    /// Waits for the next task, for `timeout` at most.
    pub fn next_task(&self, timeout: Duration) -> Next {
        self.task_queue.next(timeout)
    }

    /// After [`Next::End`], whether the trainer may use its state as the result of the run.
    pub fn result(&self) -> Option<RunResult> {
        self.task_queue.result()
    }

    /// Answers the task that [`Self::next_task`] gave last.
    pub fn finish(&self, done: Done) {
        // Only an update takes the shortcut. The other answers lead to messages, for which the
        // network thread has to wake anyway.
        let answered = match done {
            Done::Applied { .. } => self.handle.shortcut.answer(done),
            _ => Err(done),
        };
        answered.unwrap_or_else(|done| self.tell(Local::Event(Event::Done(done))));
    }

    /// Shows the host a part of a round's sum before the exchange has ended, so that the host can
    /// begin to store it. The bytes may still turn out wrong, and be overwritten.
    ///
    /// A trainer that offers any part of a round's sum must have offered the final version of every
    /// byte before it answers the exchange. The host stores what was offered once as it was offered.
    pub fn offer_sum(&self, round: (Generation, Step), offset: usize, bytes: &bytes::Bytes) {
        self.handle.network.note_reduced_bucket();
        for (file, block, bytes) in self.task_queue.early_blocks.offer(round, offset, bytes) {
            self.tell(Local::Event(Event::EarlyBlock(file, block, bytes)));
        }
        for ((), block, bytes) in self.task_queue.blocks_for_standbys.offer(round, offset, bytes) {
            // The host compares what it has sent with the final sum, so this must stay as it is.
            let bytes = bytes.to_vec().into();
            self.tell(Local::Event(Event::ReducedBlock(round, block, bytes)));
        }
    }

    /// The token through which the trainer learns that its task is cancelled.
    pub fn cancel_token(&self) -> Cancel {
        Cancel(self.task_queue.clone())
    }

    /// The handle through which a trainer that does its own exchange learns of each round.
    pub fn rosters(&self) -> Rosters {
        Rosters(self.task_queue.clone())
    }

    /// The handle through which the trainer reports its collectives and the script's phases.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Asks the leader to replace this host. Tasks continue until it has, and then end with
    /// [`Ending::Drained`].
    pub fn leave(&self) {
        self.tell(Local::Event(Event::Leave));
    }

    /// Asks the leader to keep this host's slot while its process starts over.
    pub fn announce_restart(&self) {
        self.tell(Local::Event(Event::Restart));
    }

    /// Announces a restart, and ends the process a moment later, whatever its other threads are doing.
    pub fn start_over(&self, reason: String) {
        self.tell(Local::Event(Event::StartOver(reason)));
    }

    /// For a trainer whose process groups connect only once.
    pub fn report_ties(&self, news: TieNews) {
        self.tell(Local::Event(Event::Ties(news)));
    }

    /// Tells the leader the trainer's settings, and which rank it has built.
    pub fn report_settings(&self, rank: Rank, settings: Settings) {
        self.tell(Local::Event(Event::Settings(rank, Box::new(settings))));
    }

    /// Tells the leader that the trainer cannot apply this step, before the host is dropped.
    pub fn report_failed_update(&self, step: Step, why: String) {
        self.tell(Local::Event(Event::UpdateFailed(step, why)));
    }

    /// See [`Event::HasScript`].
    pub fn report_script(&self, takes_from_late_owner: bool, has_hook: bool) {
        self.tell(Local::Event(Event::HasScript { takes_from_late_owner, has_hook }));
    }

    /// What the script's hook for this step is to do. A deputy waits up to `timeout` for the answer.
    pub fn turn(&self, step: Step, timeout: Duration) -> spareline_host_core::Turn {
        self.task_queue.turn(step, timeout)
    }

    /// See [`Event::LostHook`].
    pub fn report_lost_hook(&self, step: Step) {
        self.tell(Local::Event(Event::LostHook(step)));
    }

    /// See [`Event::LeftHook`].
    pub fn report_hook(&self, step: Step, is_main: bool) {
        self.tell(Local::Event(Event::LeftHook { step, is_main }));
    }

    /// Says that the script has finished what follows this step in its main group. The leader hears of
    /// that with the next heartbeat, unless it `is_urgent`.
    pub fn report_follow_up(&self, step: Step, is_urgent: bool) {
        self.tell(Local::Event(Event::FollowedUp { step, is_urgent }));
    }

    /// Asks that training end with this step, and returns whether the log has the request within
    /// `timeout`. If not, call this again.
    pub fn ask_to_finish(&self, step: Step, timeout: Duration) -> bool {
        self.tell(Local::Event(Event::Finish(step)));
        self.task_queue.has_noted_finish(step, timeout)
    }

    /// Returns whether the sum of the last committed step is stored, or has been given up, within
    /// `timeout`. If not, call this again with the same `ticket`. Each new wait needs a higher one.
    pub fn await_sum(&self, ticket: u64, timeout: Duration) -> bool {
        self.tell(Local::Event(Event::AwaitSum(ticket)));
        self.task_queue.has_settled_sum(ticket, timeout)
    }

    /// Asks the leader what to do next in a shared evaluation. `None` if no answer has come within `timeout`.
    pub fn ask_about_evaluation(
        &self,
        request: EvaluationRequest,
        timeout: Duration,
    ) -> Option<EvaluationAnswer> {
        let id = request.id;
        self.tell(Local::Event(Event::Evaluation(request)));
        self.task_queue.take_evaluation(id, timeout)
    }

    /// The group that the host is in, or will be in once it has taken over from another host. It is
    /// at least as recent as the current task.
    pub fn group(&self) -> Option<GroupMembers> {
        self.task_queue.group()
    }

    /// An idle host against which the trainer may test its device's network. The leader names one
    /// to a host that waits in a lane or a group of two.
    pub fn witness(&self) -> Option<Peer> {
        self.task_queue.witness()
    }

    /// How others reach this host.
    pub fn peer(&self) -> Peer {
        self.handle.peer
    }

    /// A drill's hooks, for the faults that only a trainer can inject.
    pub fn hooks(&self) -> &Hooks {
        &self.handle.hooks
    }

    fn tell(&self, local: Local) {
        // If the network thread is gone, it has left an ending on the task queue.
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

fn network_thread(setup: Setup, started: &mpsc::SyncSender<Result<RuntimeHandle, Refusal>>) {
    /// Ends the host when this thread stops for any reason, so that the trainer does not wait
    /// forever.
    struct EndOnDrop(Arc<TaskQueue>);
    impl Drop for EndOnDrop {
        fn drop(&mut self) {
            self.0.end(Ending::Failed(crashed()));
        }
    }
    let _end_on_drop = EndOnDrop(setup.task_queue.clone());

    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(DISK_THREADS_MAX).thread_name("spareline-disk");
    let executor = match builder.build() {
        Ok(executor) => executor,
        Err(error) => return drop(started.send(Err(no_resources(error)))),
    };
    executor.block_on(async {
        match Runtime::start(setup).await {
            Ok(runtime) => {
                drop(started.send(Ok(runtime.handle())));
                runtime.run().await;
            }
            Err(refusal) => drop(started.send(Err(refusal))),
        }
    });
    // A write to a stuck disk must not keep the process from ending.
    executor.shutdown_background();
}
