//! A drill from launch to report. [`Drill::turn`] is its event loop; `phases` says when it ends.

mod deaths;
mod outcome;
mod phases;

use std::{
    fs,
    path::Path,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use spareline_audit::Report;
use spareline_coordinator::admin::Client;
use spareline_net::{Network, Role, Security};
use spareline_node::{Moment, StopSignals, hooks::OBSERVER, unix_seconds};
use spareline_protocol::{Command, Refusal};
use tokio::{
    signal::unix::{self, SignalKind},
    task::{self, JoinSet},
    time::{sleep, sleep_until},
};

use crate::{
    aim::{ClusterView, Fitness},
    director::Director,
    fleet::Fleet,
    histories::Histories,
    hook_server::{HookServer, Incoming, Reached},
    launch::{self, Launcher},
    layout::{Layout, NodeId},
    progress::{Progress, Severity},
    record::Record,
    scenario::{Action, Scenario},
    schedule,
    stage::Stage,
    status_poller::StatusPoller,
    usage::{self, Sample},
};

/// How long a node is held at a moment until its SIGSTOP takes effect. A thread that is in an fsync
/// can delay that.
const STOPPING_MAX: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(20);
/// Hosts' histories only add to the progress output, so they are followed only in a small cluster.
const FOLLOWED_HOSTS_MAX: usize = 64;

/// The drill got a SIGINT or a SIGTERM, and has ended its nodes.
#[derive(Debug, thiserror::Error)]
#[error("the drill was interrupted")]
pub struct Interrupted;

/// Runs the scenario, leaves its record in `dir`, and audits it. No process outlives this call.
///
/// `program` is the `spareline` executable. The nodes die with the thread that polls this future.
pub async fn run(scenario: Scenario, dir: &Path, program: &Path) -> anyhow::Result<Report> {
    launch::check_room(&scenario)?;
    let record = Record::create(dir)?;
    let mut drill = Drill::new(Rc::new(scenario), record.clone(), program)?;
    let outcome = tokio::select! {
        outcome = drill.perform() => outcome,
        signalled = interruption() => signalled,
    };
    let shut_down = drill.stage.shut_down();
    let mut description = std::mem::take(&mut drill.description);
    description.notes.extend(drill.usage.notes());
    drop(drill);
    // It holds only copies and a socket, so a failure to remove it takes nothing from the record.
    let _ = fs::remove_dir_all(record.path("scratch"));
    outcome.and(shut_down)?;

    description.save(record.dir())?;
    let audit = move || -> anyhow::Result<Report> {
        let report = spareline_audit::audit(record.dir(), &description)?;
        report.save(record.dir())?;
        Ok(report)
    };
    tokio::select! {
        report = task::spawn_blocking(audit) => report?,
        Err(error) = interruption() => Err(error),
    }
}

async fn interruption() -> anyhow::Result<()> {
    StopSignals::listen()?.next().await;
    Err(Interrupted.into())
}

struct Drill {
    scenario: Rc<Scenario>,
    stage: Stage,
    director: Director,
    status_poller: StatusPoller,
    histories: Histories,
    progress: Progress,
    network: Network,
    /// What the checker will be told, with the drill's own failures and notes.
    description: spareline_audit::Run,
    /// The first commit.
    began: Option<Instant>,
    /// How far the director has been advanced.
    directed: Option<Duration>,
    /// The last time that anything happened which could lead to a commit.
    last_activity: Instant,
    next_tick: Instant,
    child_ended: unix::Signal,
    /// Commands on their way to the leader.
    drains: JoinSet<Result<(), Refusal>>,
    hold: JoinSet<Result<(), Refusal>>,
    sampling: JoinSet<Vec<Sample>>,
    sampled: Instant,
    usage: usage::Summary,
}

impl Drill {
    fn new(scenario: Rc<Scenario>, record: Record, program: &Path) -> anyhow::Result<Self> {
        let layout = Arc::new(Layout::new(&scenario));
        let hook_server = HookServer::listen(&record.path("scratch"), Arc::clone(&layout))
            .context("cannot listen for the nodes' hooks")?;
        let launcher =
            Launcher::prepare(program, Rc::clone(&scenario), record.clone(), hook_server.path())?;
        let security =
            Security::from_flags(launcher.credentials().as_deref(), Role::Operator, false)?;
        let network = Network::new(OBSERVER, security);
        let client = Client::new(launcher.addresses(), network.clone());
        let is_small = layout.hosts().len() <= FOLLOWED_HOSTS_MAX;
        let followed = if is_small { layout.nodes() } else { layout.coordinators() };
        let histories = followed.map(|node| record.history(layout.name(node)));
        Ok(Self {
            director: Director::new(schedule::scheduled_faults(&scenario)),
            status_poller: StatusPoller::start(client, Arc::clone(&layout)),
            histories: Histories::new(histories),
            progress: Progress::new(scenario.cluster.groups),
            network,
            description: scenario.description(),
            began: None,
            directed: None,
            last_activity: Instant::now(),
            next_tick: Instant::now(),
            child_ended: unix::signal(SignalKind::child())?,
            drains: JoinSet::new(),
            hold: JoinSet::new(),
            sampling: JoinSet::new(),
            sampled: Instant::now(),
            usage: usage::Summary::default(),
            stage: Stage::new(
                Arc::clone(&layout),
                record,
                Fleet::new(launcher, layout),
                hook_server,
            ),
            scenario,
        })
    }

    /// The time since the first commit.
    fn now(&self) -> Option<Duration> {
        self.began.map(|began| began.elapsed())
    }

    /// Waits for the next thing to happen, at most a tick, and deals with it.
    async fn turn(&mut self) -> anyhow::Result<()> {
        let next_fault = self.directed.and_then(|directed| self.director.next_after(directed));
        let wake = self
            .began
            .zip(next_fault)
            .map_or(self.next_tick, |(began, due)| self.next_tick.min(began + due));
        tokio::select! {
            biased;
            () = sleep_until(wake.into()) => self.tick().await?,
            _ = self.child_ended.recv() => self.reap()?,
            incoming = self.stage.hook_server.next() => match incoming {
                Incoming::Hello(node, peer) => self.stage.on_hello(node, peer),
                Incoming::Reached(reached) => self.on_reached(reached).await?,
            },
            Some(round) = self.sampling.join_next() => self.keep_samples(&round?)?,
            Some(drain) = self.drains.join_next() => {
                drain?.unwrap_or_else(|it| self.fail(format!("a drain was refused: {}", it.cause)));
            }
            () = task::yield_now(), if self.stage.is_starting_nodes() => self.stage.start_next()?,
        }
        self.pass_on_news();
        self.stage.publish()
    }

    async fn tick(&mut self) -> anyhow::Result<()> {
        self.read_histories();
        self.arm_ahead().await;
        if let Some(now) = self.now() {
            if self.director.comes_due(self.directed, now) {
                self.status_poller.refresh().await;
                self.reap()?;
            }
            let cluster_view = self.cluster_view();
            self.director.advance(now, &mut self.stage, &cluster_view)?;
            self.directed = Some(now);
        }
        let gap = usage::gap(self.stage.layout.nodes().len());
        if self.began.is_some() && self.sampled.elapsed() > gap && self.sampling.is_empty() {
            self.sample();
        }
        self.progress.show(&self.status_poller.view().status, self.share_done());
        self.next_tick = Instant::now() + TICK;
        Ok(())
    }

    /// Tells the hosts early which recoveries to report, so that none of them depends on how soon
    /// this process gets to run when a fault is due.
    async fn arm_ahead(&mut self) {
        let Some(first_t) = self.histories.first_t else { return };
        let awaited = self.director.awaited_recoveries().into_iter();
        let from_t = awaited.map(|(moment, due)| (moment, first_t + due.as_secs_f64()));
        if self.stage.arm_ahead(from_t.collect()) {
            // The switches must leave before the fault that causes the recovery strikes.
            task::yield_now().await;
        }
    }

    fn read_histories(&mut self) {
        let entries = self.histories.read();
        self.stage.committed = self.histories.step();
        if let (None, Some(first_t)) = (self.began, self.histories.first_t) {
            let ago = Duration::try_from_secs_f64(unix_seconds() - first_t).unwrap_or_default();
            self.began = Instant::now().checked_sub(ago);
            let took_s = first_t - self.description.launched_t.unwrap_or(first_t);
            self.progress.set_time(self.now());
            self.progress
                .say(Severity::Plain, format!("step 1 commits, {took_s:.1} s after the launch"));
        }
        self.progress.set_time(self.now());
        for entry in entries {
            self.progress.tell(&entry);
            self.last_activity = Instant::now();
        }
    }

    /// What the status poller saw, less what the drill knows to be out of date.
    fn cluster_view(&self) -> ClusterView {
        let mut cluster_view = self.status_poller.view().cluster_view.clone();
        let is_running = |&node: &NodeId| self.stage.fitness(node, Action::Pause) == Fitness::Fit;
        cluster_view.leader = cluster_view.leader.filter(is_running);
        cluster_view
    }

    async fn on_reached(&mut self, reached: Reached) -> anyhow::Result<()> {
        let Reached { node, moment, recovery_source, .. } = reached;
        if self.now().is_some_and(|now| self.director.comes_due(self.directed, now)) {
            // The node has noticed before the drill that a fault is due.
            self.tick().await?;
        }
        self.read_histories();
        // A host that seeds itself at the start of the run is not in a restore.
        let is_real = moment != Moment::Restore || self.histories.restore.is_some();
        let is_running = self.stage.fitness(node, Action::Pause) == Fitness::Fit;
        if !(is_real && is_running && self.stage.is_armed(node, moment)) {
            return Ok(());
        }
        if matches!(moment, Moment::Resync | Moment::Restore) {
            self.status_poller.refresh().await;
        }
        let mut cluster_view = self.cluster_view();
        match moment {
            Moment::Commit => cluster_view.leader = Some(node),
            Moment::Resync => {
                cluster_view.joiners = [node].into();
                cluster_view.recovery_sources = recovery_source
                    .and_then(|it| self.stage.with_incarnation(it))
                    .into_iter()
                    .collect();
            }
            _ => {}
        }
        let now = self.now().unwrap_or_default();
        self.director.on_moment(now, (node, moment), &mut self.stage, &cluster_view)?;
        // Let other nodes' new switches go out before this one is released.
        task::yield_now().await;
        let deadline = Instant::now() + STOPPING_MAX;
        while self.stage.fleet.is_stopping(node) && Instant::now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        drop(reached);
        Ok(())
    }

    fn pass_on_news(&mut self) {
        for strike in std::mem::take(&mut self.director.news) {
            self.progress
                .say(if strike.line.undo { Severity::Plain } else { Severity::Fault }, &strike);
            self.last_activity = Instant::now();
            if strike.line.action == Action::Drain && !strike.line.undo {
                for host in strike.line.nodes {
                    self.drains
                        .spawn(self.status_poller.command_with_retries(Command::Drain { host }));
                }
            }
        }
    }

    fn sample(&mut self) {
        let Stage { layout, fleet, record, .. } = &self.stage;
        let alive = layout.nodes().filter(|&node| fleet.is_alive(node));
        let nodes: Vec<_> = alive.filter_map(|node| Some((node, fleet.pid(node)?))).collect();
        let (layout, record) = (Arc::clone(layout), record.clone());
        let take = move |(node, pid)| {
            Sample::take(&record, layout.name(node).to_owned(), layout.is_host(node), pid)
        };
        self.sampling.spawn_blocking(move || nodes.into_iter().filter_map(take).collect());
        self.sampled = Instant::now();
    }

    fn keep_samples(&mut self, round: &[Sample]) -> anyhow::Result<()> {
        self.usage.add(round);
        self.stage.record.append("usage.jsonl", round)
    }

    fn fail(&mut self, failure: String) {
        self.progress.say(Severity::Fault, &failure);
        self.description.failures.push(failure);
    }

    fn note(&mut self, note: String) {
        self.progress.say(Severity::Setback, &note);
        self.description.notes.push(note);
    }
}
