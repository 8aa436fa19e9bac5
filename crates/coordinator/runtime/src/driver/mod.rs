//! The one task that drives the [`Coordinator`]: it feeds it events and carries out its effects.
//!
//! It shares a thread with the tasks that read the sockets. It can therefore make sure that no
//! message is waiting unread before the coordinator finds a host silent.

mod admin_handler;
mod departure;
mod effects;
mod known_ending;
mod last_step;
mod log_clock;
mod requests;
mod run_record;
mod snapshots;
mod start;
mod startup;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use spareline_consensus::{Replica, ReplicaId};
use spareline_coordinator_core::{
    machine::{self, Coordinator, Event},
    run_state::{ProcessStart, RunState},
};
use spareline_net::Outbox;
use spareline_node::{History, Hooks, StopSignal, unix_seconds};
use spareline_protocol::{LogId, Now, Refusal, RunSpec};
use tokio::{
    sync::mpsc,
    task::yield_now,
    time::{Instant, timeout_at},
};

use self::{
    admin_handler::AdminHandler, departure::Departure, last_step::LastStep, log_clock::LogClock,
    snapshots::Snapshots, startup::Startup,
};
use crate::{
    admin::end_news::EndNews,
    disk::{Disk, OpenError, SavedLog},
    first_term,
    inbox::{CoordinatorMessage, Inbox, Input, Plans},
    links::OpenLinks,
    peers::Peers,
    recorder::Recorder,
    saved_totals::SavedTotals,
    store_watch::StoreWatch,
    upgrade,
};

/// A flood of messages can put off a decision no longer than this.
const DRAIN_MAX: Duration = Duration::from_millis(50);
const REOPEN_AFTER: Duration = Duration::from_millis(500);
const HAND_OVER_MAX: Duration = Duration::from_secs(2);

pub struct Driver {
    spec: RunSpec,
    spec_in_file: Option<RunSpec>,
    dir: PathBuf,
    /// The store that the log named when it was opened.
    logged_store: Option<String>,
    /// The stores that the run has left, each with the one that it has now.
    former_stores: BTreeMap<String, String>,
    /// As an instance knew it that a disk error has ended.
    process_start: Option<ProcessStart>,
    hooks: Hooks,
    inbox: Inbox,
    peers: Arc<Peers>,
    /// By peer, the connection to it, or its refusal if it sent one.
    peer_links: Vec<Result<Outbox, Option<Refusal>>>,
    has_met_a_peer: bool,
    links: OpenLinks,
    /// The running coordinator, or the disk error that has stopped it.
    instance: Result<Instance, DiskFailure>,
    recorder: Recorder,
    log_clock: LogClock,
    last_step: LastStep,
    admin_handler: AdminHandler,
    pub end_news: EndNews,
    startup: Startup,
    /// What `update_run_record` last acted on, and when: whether the store's record was right, and
    /// the number of rewinds.
    record_task: Option<((Option<bool>, usize), Instant)>,
    /// When the store was last told of a commit.
    marked_at: Option<Instant>,
    /// The ending that the folder has the time of.
    known_ending: Option<LogId>,
    known_groups: Option<u32>,
    /// See [`crate::status::Status::first_term`].
    first_term: Option<u64>,
    /// Set from a SIGTERM until this coordinator begins to stop.
    departure: Option<Departure>,
    /// Set once a leader has begun to stop.
    hand_over_by: Option<Instant>,
    is_stopping: bool,
}

/// One run of the coordinator's state machine, from opening the disk until a write fails.
///
/// A coordinator that cannot write must not acknowledge anything, nor go on from state that it
/// failed to write. So the instance is dropped as in a crash, and the next one starts from the
/// disk, behind the gate.
struct Instance {
    coordinator: Coordinator,
    disk: Disk,
    snapshots: Snapshots,
    began: Instant,
}

struct DiskFailure {
    why: String,
    retry_at: Instant,
}

impl Instance {
    fn now(&self) -> Now {
        self.began.elapsed()
    }
}

impl Driver {
    pub fn new(
        spec: RunSpec,
        spec_in_file: Option<RunSpec>,
        dir: PathBuf,
        peers: Arc<Peers>,
        history: History,
        hooks: Hooks,
        inbox: Inbox,
    ) -> Result<Self, Refusal> {
        let mut driver = Self {
            spec,
            spec_in_file,
            dir,
            logged_store: None,
            former_stores: BTreeMap::new(),
            process_start: None,
            hooks,
            inbox,
            peer_links: peers.names.iter().map(|_| Err(None)).collect(),
            peers,
            has_met_a_peer: false,
            links: OpenLinks::default(),
            instance: Err(DiskFailure { why: String::new(), retry_at: Instant::now() }),
            recorder: Recorder::new(history),
            log_clock: LogClock::new(0),
            last_step: LastStep::new(0),
            admin_handler: AdminHandler::default(),
            end_news: EndNews::default(),
            startup: Startup::default(),
            record_task: None,
            marked_at: None,
            known_ending: None,
            known_groups: None,
            first_term: None,
            departure: None,
            hand_over_by: None,
            is_stopping: false,
        };
        driver.start_instance()?;
        Ok(driver)
    }

    pub fn logged_store(&self) -> Option<String> {
        self.logged_store.clone()
    }

    /// See [`Coordinator::leave_stores`].
    pub fn leave_stores(&mut self, former: BTreeMap<String, String>) {
        self.instance.iter_mut().for_each(|it| it.coordinator.leave_stores(former.clone()));
        self.former_stores = former;
    }

    /// Runs until told to stop. This must be a spawned task, because only then does yielding let
    /// the readers run first.
    pub async fn run(
        mut self,
        mut inputs: mpsc::Receiver<Input>,
        store: StoreWatch,
    ) -> Result<(), Refusal> {
        self.startup.store = Some(store);
        // The clock starts again here, so that the wait for the store does not use up the time that
        // the gate gives hosts to connect.
        if let Ok(instance) = &mut self.instance {
            instance.coordinator.put_off_start(instance.now());
            instance.began = Instant::now();
        }
        while !self.may_stop() {
            let others =
                [self.admin_handler.wake_at(), self.departure.as_ref().map(|it| it.ask_at)];
            let until = others.into_iter().flatten().fold(self.wake_at(), Instant::min);
            if let Ok(input) = timeout_at(until, inputs.recv()).await {
                self.take(input.unwrap_or(Input::Signal(StopSignal::Interrupt))).await?;
            }
            self.drain(&mut inputs).await?;
            if Instant::now() >= self.wake_at() {
                match self.instance {
                    Ok(_) => self.feed(Event::Wake).await,
                    Err(_) => match Disk::check_room(&self.dir, &self.hooks) {
                        Ok(()) => {
                            self.start_instance()?;
                            self.feed_stored().await;
                        }
                        Err(error) => self.stop_instance(&error.into()),
                    },
                }
            }
            self.update_run_record().await;
            self.mark_progress();
            self.remember_ending();
            self.remember_groups();
            self.remember_first_term();
            self.log_wait();
            self.serve_admin_handler();
            self.advance_departure().await;
        }
        if let Some(successor) = self.hand_over_by.and(self.successor()) {
            tracing::info!(to = self.peers.names[successor], "handed over");
        }
        // The last messages are still in their outboxes.
        yield_now().await;
        self.links.flush().await;
        // An upgrade drops the log's entries.
        if self.run_state().is_some_and(|it| it.ending().is_some()) {
            self.save_totals();
        }
        if let Ok(Instance { coordinator, .. }) = &self.instance
            && let Err(error) = upgrade::prepare(&self.dir, coordinator, &self.peers.names)
        {
            tracing::warn!("a later release could not go on from this folder: {error}");
        }
        Ok(())
    }

    fn save_totals(&self) {
        if let Some(&run) = self.peers.run.get() {
            self.recorder.totals().write(&self.dir, run);
        }
    }

    fn remember_first_term(&mut self) {
        if let (None, Ok(instance)) = (self.first_term, &self.instance) {
            let replica = instance.coordinator.replica().status();
            self.first_term = replica.leader.map(|_| replica.term);
            self.first_term.into_iter().for_each(|term| first_term::note(&self.dir, term));
        }
    }

    fn remember_groups(&mut self) {
        let spec = self.run_state().map(RunState::spec);
        if let Some(groups) = spec.and_then(|it| it.resized_from.and(Some(it.groups)))
            && self.known_groups.replace(groups) != Some(groups)
        {
            crate::grown::write(&self.dir, groups);
        }
    }

    fn remember_ending(&mut self) {
        let run_state = self.instance.iter().filter_map(|it| it.coordinator.run_state());
        run_state.for_each(|it| self.end_news.follow(it));
        let ended_by = self.run_state().and_then(RunState::ended_by);
        if let Some(log_id) = ended_by.filter(|_| ended_by > self.known_ending) {
            self.known_ending = ended_by;
            known_ending::write(&self.dir, log_id);
        }
    }

    fn wake_at(&self) -> Instant {
        match &self.instance {
            Ok(instance) => instance.began + instance.coordinator.wake_at(),
            Err(failure) => failure.retry_at,
        }
    }

    fn leader(&self) -> Option<usize> {
        Some(self.instance.as_ref().ok()?.coordinator.replica().leader()?.0 as usize)
    }

    fn successor(&self) -> Option<usize> {
        self.leader().filter(|&leader| leader != self.peers.me)
    }

    /// A leader keeps running until its successor is elected, because the successor may need its
    /// vote.
    fn may_stop(&self) -> bool {
        let is_over = |deadline| self.successor().is_some() || Instant::now() >= deadline;
        self.is_stopping && self.hand_over_by.is_none_or(is_over)
    }

    /// Handles every input that has arrived, including while this process was paused or waiting for
    /// its disk. A round's last vote ends that, because a large run's heartbeats never stop coming.
    async fn drain(&mut self, inputs: &mut mpsc::Receiver<Input>) -> Result<(), Refusal> {
        let deadline = Instant::now() + DRAIN_MAX;
        while !self.has_last_vote() && Instant::now() < deadline {
            yield_now().await;
            if inputs.is_empty() {
                break;
            }
            while !self.has_last_vote()
                && let Ok(input) = inputs.try_recv()
            {
                self.take(input).await?;
            }
        }
        Ok(())
    }

    fn has_last_vote(&self) -> bool {
        self.instance.as_ref().is_ok_and(|instance| instance.coordinator.has_last_vote())
    }

    async fn take(&mut self, input: Input) -> Result<(), Refusal> {
        match input {
            Input::LinkOpened(id, link) => self.links.insert(id, link),
            Input::Up(id, mut up) if self.links.contains(id) => {
                let instance = self.instance.as_ref().ok();
                let run_state = instance.and_then(|it| it.coordinator.run_state());
                self.links.refuse_impostors(id, &mut up, run_state);
                self.startup.note_host(&up);
                self.feed(Event::Up(id, up)).await;
            }
            Input::Up(..) => {}
            Input::LinkClosed(id) => {
                if self.links.remove(id) {
                    self.feed(Event::LinkClosed(id)).await;
                }
            }
            Input::PeerLink(peer, link) => {
                let has_hung_up = self.peer_links[peer].is_ok() && link.is_err();
                self.set_peer_link(peer, link)?;
                if has_hung_up {
                    self.feed(Event::ReplicaHungUp(peer)).await;
                }
            }
            Input::PeerMoved => self.feed(Event::Addresses(self.peers.addresses())).await,
            Input::Peer(peer, CoordinatorMessage::Replica(message)) => {
                self.feed(Event::FromReplica(peer, message)).await;
            }
            Input::Peer(peer, CoordinatorMessage::Probe(probe)) => self.echo(peer, probe),
            Input::Peer(peer, CoordinatorMessage::Echo { probe, term }) => {
                self.admin_handler.hear(peer, probe, term)
            }
            Input::Peer(peer, CoordinatorMessage::WantsToGo { is_needed }) => {
                if is_needed {
                    self.feed(Event::MajorityLeaving).await;
                }
                self.send_to_peer(peer, CoordinatorMessage::Plans(self.plans()))
            }
            Input::Peer(peer, CoordinatorMessage::Plans(plans)) => {
                self.departure.iter_mut().for_each(|it| it.hear(Instant::now(), peer, plans))
            }
            Input::Admin(run, request, reply) => self.receive(run, request, reply).await,
            Input::Stored(runs) => {
                self.startup.stored = runs;
                self.feed_stored().await;
            }
            Input::TimelineSnapshot(reply) => {
                let evaluated = self.instance.iter().find_map(|it| {
                    let (leader, run_state) =
                        it.coordinator.leader().zip(it.coordinator.run_state())?;
                    Some(leader.view(it.now(), run_state).evaluated())
                });
                let evaluated_s = evaluated.unwrap_or_default().as_secs_f64();
                drop(reply.send(self.recorder.snapshot(self.log_clock.unix_s(), evaluated_s)))
            }
            Input::Snapshot(log_id, data) => {
                self.save_totals();
                self.feed(Event::Snapshot(log_id, data)).await
            }
            Input::Signal(StopSignal::Interrupt) => self.begin_to_stop().await,
            Input::Signal(StopSignal::Terminate) if self.is_signalled() => {}
            Input::Signal(StopSignal::Terminate) => {
                tracing::info!(
                    "asked to stop: going once the hosts can do without this coordinator"
                );
                self.departure = Some(Departure::new(Instant::now()));
            }
        }
        Ok(())
    }

    fn is_signalled(&self) -> bool {
        self.is_stopping || self.departure.is_some()
    }

    fn run_state(&self) -> Option<&RunState> {
        self.instance.as_ref().ok()?.coordinator.run_state()
    }

    fn plans(&self) -> Plans {
        let is_seeing_hosts_off = |it: &Instance| {
            let leading = it.coordinator.leader().zip(it.coordinator.run_state());
            leading
                .is_some_and(|(leader, run_state)| leader.is_seeing_hosts_off(it.now(), run_state))
        };
        let is_saving = |it: &Instance| {
            it.coordinator
                .leader()
                .is_some_and(|leader| leader.is_saving_for_coordinators(it.now()))
        };
        let votes =
            self.instance.as_ref().is_ok_and(|it| it.coordinator.replica().gated().is_none());
        Plans {
            stays: votes && !self.is_signalled(),
            is_seeing_hosts_off: self.instance.as_ref().is_ok_and(is_seeing_hosts_off),
            is_saving: self.instance.as_ref().is_ok_and(is_saving),
        }
    }

    async fn advance_departure(&mut self) {
        let Some(mut departure) = self.departure.take() else { return };
        let now = Instant::now();
        if departure.ask(now) {
            let is_needed = departure.is_needed(now);
            if is_needed {
                self.feed(Event::MajorityLeaving).await;
            }
            departure.hear(now, self.peers.me, Plans { stays: false, ..self.plans() });
            for peer in self.peers.others() {
                self.send_to_peer(peer, CoordinatorMessage::WantsToGo { is_needed });
            }
        }
        let step = self.run_state().map(|it| it.timings().step).unwrap_or_default();
        if departure.may_go(now, self.peers.majority(), self.links.last_open_at(), step) {
            self.begin_to_stop().await;
        } else {
            self.departure = Some(departure);
        }
    }

    async fn begin_to_stop(&mut self) {
        (self.is_stopping, self.departure) = (true, None);
        // Nobody waits for a leader of a run that has ended.
        let is_needed = self.run_state().is_none_or(|run_state| run_state.ending().is_none());
        let has_peers = self.peer_links.iter().any(Result::is_ok);
        if is_needed && has_peers && self.leader() == Some(self.peers.me) {
            self.hand_over_by.get_or_insert(Instant::now() + HAND_OVER_MAX);
            self.feed(Event::HandOver).await;
        }
    }

    /// Fails if a majority has refused this coordinator and none has ever accepted it, because its
    /// own configuration is then wrong.
    fn set_peer_link(
        &mut self,
        peer: usize,
        link: Result<Outbox, Option<Refusal>>,
    ) -> Result<(), Refusal> {
        let coordinator = &self.peers.names[peer];
        match (&self.peer_links[peer], &link) {
            (Ok(_), Err(_)) => tracing::warn!(coordinator, "lost the connection to a coordinator"),
            (Err(None), Err(Some(Refusal { cause, hint, .. }))) => tracing::warn!(hint, "{cause}"),
            _ => {}
        }
        self.has_met_a_peer |= link.is_ok();
        self.peer_links[peer] = link;
        match self.refusals().nth(self.peers.majority() - 1) {
            Some(refusal) if !self.has_met_a_peer => Err(refusal.clone()),
            _ => Ok(()),
        }
    }

    fn refusals(&self) -> impl Iterator<Item = &Refusal> {
        self.peer_links.iter().filter_map(|link| link.as_ref().err()?.as_ref())
    }

    fn start_instance(&mut self) -> Result<(), Refusal> {
        let (disk, SavedLog { image, label }) = match upgrade::open(&self.dir, &self.hooks) {
            Ok(opened) => opened,
            Err(OpenError::OtherFormat(refusal)) => return Err(refusal),
            Err(OpenError::Disk(error)) => {
                self.stop_instance(&error);
                return Ok(());
            }
        };
        if let Some(label) = label {
            label.check(&self.spec, &self.peers.names, &self.dir)?;
            let _ = self.peers.run.set(label.run);
            self.logged_store = machine::logged_store(&image);
        } else if image.state.provenance.run.is_some() {
            crate::first_origin::keep(&self.dir, &mut self.spec)?;
        }
        tracing::info!(entries = image.last().index, "opened the log");
        let totals = self.peers.run.get().map(|&run| SavedTotals::read(&self.dir, run));
        self.recorder.begin(image.state.commit, totals.unwrap_or_default());
        self.log_clock = LogClock::new(image.state.commit);
        self.last_step = LastStep::new(image.state.commit);
        // Hosts send `LastSeen` only when they connect, and the new instance needs it. So their
        // connections are closed.
        self.links = OpenLinks::default();
        let known_ending = known_ending::read(&self.dir);
        self.known_ending = known_ending.map(|(log_id, _)| log_id);
        let config = machine::Config {
            known_ending,
            spec: self.spec.clone(),
            addresses: self.peers.addresses(),
            started_unix_ms: (unix_seconds() * 1000.0) as u64,
        };
        let (me, count) = (ReplicaId(self.peers.me as u32), self.peers.names.len() as u32);
        let mut replica = spareline_consensus::Config::new(me, count, rand::random());
        replica.bad_disks_max = self.spec.bad_coordinator_disks.unwrap_or(replica.bad_disks_max);
        let mut coordinator = Coordinator::new(config, Replica::new(replica, image));
        coordinator.leave_stores(self.former_stores.clone());
        coordinator.inherit_start(self.process_start);
        let snapshots = Snapshots::start(disk.snapshot_writer(), self.inbox.clone());
        self.instance = Ok(Instance { coordinator, disk, snapshots, began: Instant::now() });
        Ok(())
    }

    fn stop_instance(&mut self, error: &redb::Error) {
        let why = format!("cannot write to {}: {error}", self.dir.display());
        if self.instance.as_ref().err().is_none_or(|failure| failure.why != why) {
            tracing::error!("{why}; this coordinator takes no part until it can write again");
        }
        if let Ok(instance) = &self.instance {
            self.process_start = instance.coordinator.process_start();
        }
        self.instance = Err(DiskFailure { why, retry_at: Instant::now() + REOPEN_AFTER });
        self.admin_handler.forget_commands();
    }
}
