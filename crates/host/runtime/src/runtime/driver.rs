//! Feeds the host's state machine, and carries out what that decides.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use spareline_host_core::{Done, Effect, Event, Host as Machine, Record, Task};
use spareline_net::{Connection, Frame};
use spareline_node::{Folder, History, Moment};
use spareline_protocol::{
    Down, Ending, LogId, Notice, Now, PeerMessage, RunId, RunSpec, SumDiskTask,
};
use spareline_store::{ShardStore, ShardStoreEvent, SumStore, shard_store, sum_store};
use tokio::{runtime::Handle, sync::mpsc::UnboundedSender, time::Instant};

use super::{
    context::{Context, Input, Local},
    inbound::Inbound,
    log_id_file::LogIdFile,
    peers::Peers,
    records,
    routes::Routes,
    trainer::Trainer,
};
use crate::{error::no_resources, task_queue::TaskQueue};

/// The exit status with which a healthy process asks its launcher for a new one.
const RESTART_REQUIRED: i32 = 75;

pub(super) struct Driver {
    pub machine: Machine,
    pub started: Instant,
    /// Events that arose while effects were carried out.
    pub pending: VecDeque<Event>,
    pub context: Context,
    pub local: UnboundedSender<Local>,
    pub routes: Routes,
    pub peers: Peers,
    pub inbound: Inbound,
    pub trainer: Trainer,
    pub task_queue: Arc<TaskQueue>,
    pub history: History,
    pub log_id_file: LogIdFile,
    pub folder: Folder,
    /// It starts when the host joins the run.
    pub sum_store: Option<SumStore>,
    /// The index of the latest log entry that the host has acted on.
    pub log_index: u64,
}

impl Driver {
    pub fn wake_at(&self) -> Instant {
        const FAR_OFF: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
        self.started + self.machine.wake_at().min(FAR_OFF)
    }

    pub fn take(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.handle(event),
            Input::Route { route, serial, event } => {
                match self.routes.on_event(route, serial, event) {
                    Ok(Some(event)) => self.handle(event),
                    Ok(None) => {}
                    Err(refusal) => self.task_queue.end(Ending::Failed(refusal)),
                }
            }
            Input::LinkLost { key, serial } => {
                if self.peers.lose(key, serial) {
                    self.handle(Event::PeerLost(key.incarnation));
                }
            }
            Input::Inspect(inspection) => self.trainer.inspect(inspection),
        }
    }

    pub fn handle(&mut self, event: Event) {
        self.pending.push_back(event);
        while let Some(event) = self.pending.pop_front() {
            let now = self.started.elapsed();
            // The state machine needs fresh counters for a heartbeat, and at the end of a task.
            if (matches!(event, Event::Done(_)) || now >= self.machine.wake_at())
                && let Some(progress) = self.trainer.sample_progress()
            {
                self.feed(now, Event::Progress(progress));
            }
            if self.observe(&event) {
                self.feed(now, event);
            }
        }
        self.peers.forget_encoded();
    }

    fn feed(&mut self, now: Now, event: Event) {
        let effects = self.machine.handle(now, event);
        self.task_queue.set_peers(self.machine.group(), self.machine.witness());
        self.peers.set_groups(self.machine.group_count());
        for effect in effects {
            self.carry_out(effect);
        }
    }

    pub fn admit(&mut self, connection: Connection) {
        self.inbound.admit(connection, self.peers.io_threads());
    }

    pub fn serve_inspections(&mut self) {
        self.trainer.serve_inspections(self.machine.holds().map(|(at, _)| at));
    }
}

/// Carrying out the effects.
impl Driver {
    /// Notes what the runtime needs to know of an event. Returns false if the event is out of date.
    fn observe(&mut self, event: &Event) -> bool {
        match event {
            Event::Done(done) => {
                if let Done::Prepared(layout) = done {
                    self.peers.fit(layout);
                }
                self.trainer.finished();
            }
            Event::FromPeer { peer, message: PeerMessage::State { .. }, .. } => {
                self.context.hooks.reach_resync(peer.incarnation);
            }
            Event::Down(_, Down::To(to, Notice::Welcome { .. }))
                if *to == self.context.peer.incarnation =>
            {
                self.pending.extend(self.context.diagnostics.versions())
            }
            // A member's last messages may still be in the inbox after it has been closed.
            Event::FromMember(member, _) => return self.inbound.has_member(*member),
            Event::MemberClosed(member) => return self.inbound.close_member(*member),
            _ => {}
        }
        true
    }

    fn carry_out(&mut self, effect: Effect) {
        // The audit must find whatever the leader has been told, even after a kill.
        if matches!(effect, Effect::Up(..) | Effect::End(_) | Effect::StartOver(_)) {
            self.history.settle();
        }
        match effect {
            Effect::Dial { coordinators, relay, is_direct } => {
                self.routes.keep(coordinators, relay, is_direct)
            }
            Effect::Coordinators(addresses) => self.pending.extend(self.routes.learn(addresses)),
            Effect::Up(route, up) => self.pending.extend(self.routes.send(route, &up)),
            Effect::ToMembers(members, down) => {
                let frame = Frame::new(&down);
                let lost = members.into_iter().filter(|&m| !self.inbound.send(m, frame.clone()));
                self.pending.extend(lost.map(Event::MemberClosed));
            }
            Effect::CloseMember(member) => drop(self.inbound.close_member(member)),
            Effect::Connect(peers) => peers.into_iter().for_each(|peer| self.peers.connect(peer)),
            Effect::ToPeer { peer, message, payload } => {
                if message.is_of_round() {
                    self.context.hooks.reach(Moment::Exchange);
                }
                if !self.peers.send(peer, message, payload) {
                    self.pending.push_back(Event::PeerLost(peer.incarnation));
                }
            }
            Effect::FinishNoted(step) => self.task_queue.note_finish(step),
            Effect::Evaluation(id, answer) => self.task_queue.note_evaluation(id, answer),
            Effect::Turn(step, turn) => self.task_queue.set_turn(step, turn),
            Effect::SumSettled(ticket) => self.task_queue.note_settled_sum(ticket),
            Effect::Voted(_) => {}
            Effect::Abandon => self.peers.abandon(),
            Effect::Exchanging(exchanging) => self.context.network.set_exchanging(exchanging),
            Effect::Roster(roster) => self.task_queue.set_roster(*roster),
            Effect::Task(task) => {
                if matches!(task, Task::Exchange { .. }) {
                    self.context.hooks.reach(Moment::Exchange);
                }
                self.trainer.assign(task);
            }
            Effect::Cancel => self.trainer.cancel(),
            Effect::Snapshot(id, chunk) => self.trainer.snapshot(id, chunk),
            Effect::Save(id, shard, save_budget) => {
                let shard_writer = self.shard_store().shard_writer(shard, save_budget);
                self.trainer.save(id, shard.chunk, shard_writer);
            }
            Effect::Fetch(source) => {
                if self.machine.is_loading() {
                    self.context.hooks.reach(Moment::Restore);
                }
                self.shard_store().fetch(source);
            }
            Effect::StorageTask(storage_task) => self.shard_store().storage_task(storage_task),
            Effect::SumDisk(task) => {
                if let SumDiskTask::Create { file, own_blocks, .. } = &task
                    && !own_blocks.is_empty()
                {
                    self.task_queue.early_blocks.want(
                        (file.generation, file.step),
                        *file,
                        own_blocks,
                    );
                }
                let task = match task {
                    SumDiskTask::Write { file, block, bytes }
                        if self.task_queue.early_blocks.was_offered_once(file, block) =>
                    {
                        SumDiskTask::WriteIfAbsent { file, block, bytes }
                    }
                    task => task,
                };
                let store = self.sum_store.as_mut();
                if let Some(Err(error)) = store.map(|store| store.submit(self.log_index, task)) {
                    self.task_queue.end(Ending::Failed(no_resources(error)));
                }
            }
            Effect::WantReducedBlocks(round, blocks) => {
                self.task_queue.blocks_for_standbys.want(round, (), &blocks)
            }
            Effect::Joined(run, spec) => self.join(run, &spec),
            Effect::Remember { log_id, sync } => {
                self.context
                    .shard_store
                    .get()
                    .inspect(|shard_store| shard_store.note_log_index(log_id.index));
                self.log_id_file.remember(log_id, sync);
                self.log_index = log_id.index;
            }
            Effect::Record(log_id, record) => self.record(log_id, &record),
            Effect::FinalState { is_main_group, finished_after, is_owed, is_preempted } => {
                self.task_queue.set_result(crate::RunResult {
                    is_main_group,
                    finished_after,
                    is_owed,
                    is_preempted,
                })
            }
            // A drill ends its hosts itself, once it has read the state that the run halted with.
            Effect::End(Ending::Failed(why)) if self.context.hooks.is_on() => {
                tracing::error!(cause = why.cause, "this host has no more work");
            }
            Effect::End(ending) => {
                spareline_node::report_to_launcher("committed", self.machine.last_committed().0);
                self.task_queue.end(ending);
            }
            Effect::ShowStacks => self.context.diagnostics.show_stacks(self.local.clone()),
            Effect::StartOver(reason) => {
                tracing::warn!("this process must start over: {reason}");
                spareline_node::report_to_launcher("committed", self.machine.last_committed().0);
                spareline_node::report_to_launcher("restart", reason);
                // SAFETY: it ends the process, and runs no handler that could wait for the trainer.
                unsafe { libc::_exit(RESTART_REQUIRED) }
            }
            Effect::Abort => self.context.diagnostics.abort(),
        }
    }

    fn join(&mut self, run: RunId, spec: &RunSpec) {
        if self.context.run.set(run).is_ok() {
            tracing::info!(name = spec.name, %run, "joined the run");
            self.context.network.set_link_mbit(spec.link_mbit);
            self.peers.set_groups(spec.groups as usize);
            self.log_id_file.join(run);
            self.start_shard_store(run);
            self.start_sum_store(run);
            // A launcher has refused these already, but a host may have none.
            if let Err(refusal) = spareline_store::check_lasting_keys(spec.store.as_deref()) {
                self.task_queue.end(Ending::Failed(refusal));
            }
        }
    }

    fn start_sum_store(&mut self, run: RunId) {
        let config = sum_store::Config {
            folder: self.folder.path().join("sums").join(run.to_string()),
            shard_folder: shard_store::folder_in(self.folder.path(), run),
            history: self.history.clone(),
            hooks: self.context.hooks.clone(),
        };
        let local = self.local.clone();
        let on_event = move |event| drop(local.send(Local::Event(Event::SumDisk(event))));
        match SumStore::start(config, on_event) {
            Ok(store) => self.sum_store = Some(store),
            Err(error) => self.task_queue.end(Ending::Failed(no_resources(error))),
        }
    }

    fn start_shard_store(&self, run: RunId) {
        let config = shard_store::Config {
            run,
            dir: self.folder.path().to_owned(),
            network: self.context.network.clone(),
            history: self.history.clone(),
            hooks: self.context.hooks.clone(),
        };
        let local = self.local.clone();
        let on_event = move |event| {
            let _ = local.send(Local::Event(match event {
                ShardStoreEvent::Fetched(id, bytes) => Event::Fetched(id, bytes),
                ShardStoreEvent::Inventory(inventory) => Event::Inventory(inventory),
            }));
        };
        self.context.shard_store.get_or_init(|| ShardStore::start(config, on_event));
    }

    fn shard_store(&self) -> &ShardStore {
        self.context.shard_store.get().expect("`Joined` comes before any other use of the folder")
    }

    fn record(&mut self, log_id: LogId, record: &Record) {
        if matches!(record, Record::Restored { .. }) {
            self.context.hooks.reach(Moment::Restore);
        }
        if matches!(record, Record::Restored { .. } | Record::Resynced { .. }) {
            let (folder, is_from_peer) =
                (self.folder.path().to_owned(), matches!(record, Record::Resynced { .. }));
            tokio::task::spawn_blocking(move || {
                spareline_node::first_state::note(&folder, is_from_peer)
            });
        }
        records::write(&self.history, log_id, record, |peer| self.inbound.name_of(peer));
    }
}

/// Lets the trainer's thread drive the state machine for one event.
///
/// An update is usually followed only by a line in the history and by the next task. Going through
/// the network thread would add two thread wake-ups, and the whole run would wait for them.
pub(crate) struct Shortcut {
    driver: Weak<Mutex<Driver>>,
    executor: Handle,
}

impl Shortcut {
    pub(super) fn new(driver: &Arc<Mutex<Driver>>) -> Self {
        Self { driver: Arc::downgrade(driver), executor: Handle::current() }
    }

    /// Gives the answer back if the network thread is busy. This never waits for it.
    #[expect(clippy::result_large_err, reason = "the argument is handed back")]
    pub fn answer(&self, done: Done) -> Result<(), Done> {
        let driver = self.driver.upgrade();
        let Some(Ok(mut driver)) = driver.as_deref().map(Mutex::try_lock) else { return Err(done) };
        let _executor = self.executor.enter();
        let alarm_at = driver.wake_at();
        driver.handle(Event::Done(done));
        driver.serve_inspections();
        if driver.wake_at() < alarm_at {
            // If the network thread is gone, it has left an ending on the task queue.
            let _ = driver.local.send(Local::Event(Event::Wake));
        }
        Ok(())
    }
}
