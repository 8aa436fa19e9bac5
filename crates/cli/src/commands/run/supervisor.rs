//! Keeps a run's processes going until it ends, or until restarting them is of no use.

use std::{
    path::PathBuf,
    process::ExitStatus,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use spareline_coordinator::{
    admin::{Client, Error, Init, Initialized},
    first_term,
    status::{Condition, Detail, State, Status},
};
use spareline_net::{Network, Role, Security};
use spareline_node::{StopSignal, StopSignals, local::Port};
use spareline_protocol::{Command, LogId, PlanChange, Refusal, RunSpec, Step};

use super::{
    args::Args,
    folder::RunFolder,
    nodes,
    progress::{Progress, holds_up_a_stop},
};
use crate::{
    commands::{
        checkpoint::{confirm_hosts_store, verify_without_hosts},
        init, steer,
    },
    exit::Exit,
    machine::{
        HOSTS_MAX, Machine, Node, SILENCE_MAX, Script, StopDeadline, TICK, give_up, no_verdict,
    },
    options::Cluster,
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A longer wait for a leader is announced, and Ctrl-C ends it.
const QUIET_WAIT: Duration = Duration::from_secs(2);
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const INIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Supervisor<'a> {
    args: &'a Args,
    machine: Machine,
    script: Script,
    folder: RunFolder,
    client: Client,
    status: Status,
    /// Whether a leader has given that status since the processes were last looked at.
    is_status_fresh: bool,
    progress: Progress,
    /// The status pages, and the `MASTER_PORT` of each group and of each spare.
    ports: Vec<Port>,
    /// Whether a step has committed since this command began.
    has_trained: bool,
    /// Whether the log knows that the next hosts are a new job. None starts before that.
    is_announced: bool,
    /// See [`steer::start_of_job`].
    began_at: Option<LogId>,
}

/// How far the stop after a signal has got.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    NotAsked,
    AfterThisStep(StopSignal),
    /// The step in flight was stuck, so the run stops without it.
    WithoutThisStep(StopSignal),
    /// It has stopped so, and the script names no end, so the code after its loop is due.
    BeforeEpilogue,
}

impl<'a> Supervisor<'a> {
    pub fn start(args: &'a Args, folder: RunFolder) -> anyhow::Result<Self> {
        for name in folder.coordinators.keys() {
            first_term::forget(&folder.nodes().join(name))?;
        }
        let (groups, spares) =
            (folder.spec.groups as usize, args.spares(&folder.spec, folder.spares) as usize);
        let ports = (0..groups + spares + folder.coordinators.len()).map(|_| Port::reserve());
        let ports = ports.collect::<Result<Vec<_>, _>>()?;
        let (masters, pages) = ports.split_at(groups + spares);
        let coordinators = folder.coordinators.keys().zip(pages);
        let coordinators =
            coordinators.map(|(name, page)| nodes::coordinator(&folder, args, name, page));
        let script = nodes::script(&folder, args);
        let slots = folder.spec.slots().map(|slot| (Some(slot), &masters[slot.group.index()]));
        let hosts = slots.chain(masters[groups..].iter().map(|port| (None, port))).enumerate();
        let hosts = hosts.map(|(index, (slot, port))| nodes::host(&script, index, slot, port));
        let nodes = coordinators.chain(hosts).collect::<anyhow::Result<Vec<_>>>()?;
        let network = Network::new(
            "run",
            Security::from_flags(args.credentials.as_deref(), Role::Operator, false)?,
        );
        let client = Client::new(folder.coordinators.values().cloned().collect(), network);
        if let Some(http) = &nodes[0].listing.http {
            eprintln!("status page: {http}");
        }
        eprintln!("logs: {}", folder.logs().join("*.log").display());
        Ok(Self {
            args,
            machine: Machine::new(nodes, client.clone(), false),
            script,
            is_announced: folder.is_new(),
            began_at: None,
            folder,
            client,
            status: Status::default(),
            is_status_fresh: false,
            progress: Progress::default(),
            ports,
            has_trained: false,
        })
    }

    pub async fn run(mut self) -> anyhow::Result<Exit> {
        if self.folder.is_new() && self.args.rewind_to.is_some() {
            let hint = "pass the run's folder as --dir, or leave out --rewind-to";
            return Err(Refusal::new("a new run has no checkpoint to go back to", hint).into());
        } else if self.folder.is_new() {
            self.initialize().await?;
        } else if self.args.new_settings || self.args.roll_back || self.args.rewind_to.is_some() {
            let change = change_plan(
                Cluster {
                    config: Some(self.folder.config()),
                    credentials: self.args.credentials.clone(),
                    ..Cluster::default()
                },
                self.folder.nodes(),
                self.args.rewind_to,
                [
                    (self.args.new_settings, PlanChange::NewSettings),
                    (self.args.roll_back, PlanChange::RollBack),
                ],
            );
            if let Err(error) = self.without_hosts(change).await? {
                self.end_coordinators().await;
                return Err(error);
            }
        }
        let mut signals = StopSignals::listen()?;
        let outcome = self.supervise(&mut signals).await;
        if self.status.has_no_log {
            return outcome;
        }
        self.write_steps(&mut signals).await?;
        self.end_coordinators().await;
        outcome
    }

    async fn write_steps(&mut self, signals: &mut StopSignals) -> anyhow::Result<()> {
        let log = if self.is_status_fresh {
            self.ask_leader(signals, async |it| it.log().await).await
        } else {
            // There has been no leader, so this is only a last try.
            self.client.log().await.map(Some).map_err(Into::into)
        };
        match log {
            Ok(Some(log)) => self.folder.write_steps(&log)?,
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "steps.jsonl is not written"),
        }
        Ok(())
    }

    /// Waits for a leader's answer, and starts the coordinators again that end meanwhile: after a
    /// SIGTERM of their own, they go whether or not this launcher is done. Returns `None` after Ctrl-C.
    async fn ask_leader<T>(
        &mut self,
        signals: &mut StopSignals,
        request: impl AsyncFnOnce(Client) -> Result<T, Error>,
    ) -> anyhow::Result<Option<T>> {
        let mut answer = std::pin::pin!(request(self.client.clone().with_timeout(SILENCE_MAX)));
        let (asked_at, mut is_late) = (Instant::now(), false);
        self.is_status_fresh = false;
        loop {
            self.start_due(|node| !node.is_host())?;
            tokio::select! {
                answer = &mut answer => return Ok(Some(answer?)),
                StopSignal::Interrupt = signals.next(), if is_late => return Ok(None),
                () = tokio::time::sleep(TICK) => self.machine.follow_coordinators(&self.status)?,
            }
            if !is_late && asked_at.elapsed() > QUIET_WAIT {
                eprintln!("waiting for the coordinators; Ctrl-C gives up");
                is_late = true;
            }
        }
    }

    /// A coordinator that is killed leaves nothing from which a later release could go on.
    async fn end_coordinators(&mut self) {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        let is_running = |node: &Node| !node.is_host() && !node.has_ended();
        self.machine.nodes.iter_mut().filter(|node| is_running(node)).for_each(Node::retire);
        while self.machine.nodes.iter().any(is_running) && Instant::now() < deadline {
            tokio::time::sleep(TICK).await;
            self.machine.reap();
        }
    }

    /// Begins the run. Hosts start only afterwards, so a folder that is still marked as new cannot
    /// hold a committed step.
    async fn initialize(&mut self) -> anyhow::Result<()> {
        let client = self.client.clone();
        let outcome = self.without_hosts(client.init(Init::within(INIT_TIMEOUT))).await?;
        let (Initialized::Now(run) | Initialized::Earlier(run)) = init::explain(outcome)?;
        self.folder.mark_as_begun(run)
    }

    /// Keeps only the coordinators running until a request to them is answered.
    async fn without_hosts<T>(&mut self, request: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut request = std::pin::pin!(request);
        loop {
            self.start_due(|node| !node.is_host())?;
            if let Ok(outcome) = tokio::time::timeout(TICK, &mut request).await {
                return Ok(outcome);
            }
            let exits = self.machine.reap();
            self.follow(&exits)?;
        }
    }

    async fn supervise(&mut self, signals: &mut StopSignals) -> anyhow::Result<Exit> {
        let (mut stop, mut heard_at) = (Stop::NotAsked, Instant::now());
        let mut deadline = StopDeadline::default();
        while !(self.machine.is_done() && self.is_status_fresh) {
            self.start_due(if self.is_announced { |_| true } else { |node| !node.is_host() })?;
            let signal = tokio::select! {
                () = tokio::time::sleep(TICK) => None,
                signal = signals.next() => Some(signal),
            };
            match self.advance_stop(stop, signal, signals).await? {
                Some(next) => stop = next,
                None => return self.break_off().await,
            }
            self.poll().await?;
            self.announce().await?;
            if stop != Stop::NotAsked {
                let status = if self.is_status_fresh { &self.status } else { &Status::default() };
                deadline.check(Instant::now(), status)?;
            }
            if self.is_status_fresh || !self.machine.hosts().all(Node::has_ended) {
                heard_at = Instant::now();
            } else if heard_at.elapsed() > SILENCE_MAX {
                return Err(no_verdict());
            }
        }
        if !self.machine.has_run_stopped() {
            return Err(anyhow!(
                "every process of the script has ended, but the run has not: {}\n\n\
                 hint: loop over run.batches(loader, steps=...) to its end",
                self.status.summary
            ));
        }
        self.machine.verdict(&self.status, steer::check_saved)?;
        let exit = if stop == Stop::NotAsked {
            Exit::Success
        } else {
            steer::check_saved(&self.status).map(|()| Exit::Interrupted)?
        };
        if self.machine.is_store_unseen() {
            confirm_hosts_store(&self.status).await?;
        }
        Ok(exit)
    }

    /// Ends the job without waiting for a stop. It fails unless the last step is saved all the same.
    async fn break_off(&mut self) -> anyhow::Result<Exit> {
        // No step may commit after the status that is judged.
        self.machine.nodes.iter_mut().filter(|node| node.is_host()).for_each(Node::kill);
        let client = self.client.clone().with_timeout(QUIET_WAIT);
        let status = client.current_status(Detail::Summary).await.map_err(|_| no_verdict())?;
        match status.checkpoints.shortfall(status.step) {
            None => Ok(Exit::Interrupted),
            Some(shortfall) => Err(anyhow!(
                "the job was interrupted, and {shortfall}\n\n\
                 hint: keep the run's folder; the same command resumes the run"
            )),
        }
    }

    /// Tells the leader, once there is one, that somebody has started this job.
    async fn announce(&mut self) -> anyhow::Result<()> {
        if self.is_announced || !self.status.current {
            return Ok(());
        }
        self.folder.remove_steps()?;
        let began_at = *self
            .began_at
            .get_or_insert_with(|| steer::start_of_job(&self.status, Some(&self.folder.nodes())));
        let resumes = self.args.resume;
        if !resumes && self.status.state == State::Stopped && self.status.is_finished {
            eprintln!(
                "the run has finished; it trains on only with more steps, a changed script, \
                 other arguments or --resume"
            );
        }
        let answer = steer::announce_job(&self.client, began_at, resumes).await;
        self.is_announced = !matches!(answer, Err(Error::Unavailable(_)));
        Ok(())
    }

    /// Stops the run cleanly after a signal. Returns `None` once nothing is to be gained by waiting.
    async fn advance_stop(
        &mut self,
        stop: Stop,
        signal: Option<StopSignal>,
        signals: &mut StopSignals,
    ) -> anyhow::Result<Option<Stop>> {
        // Training may have begun since the last answer, and must then be saved.
        if stop == Stop::NotAsked && signal.is_some_and(|it| !self.saves(it)) {
            let request = async |it: Client| it.current_status(Detail::Hosts).await;
            let Some(status) = self.ask_leader(signals, request).await? else { return Ok(None) };
            self.observe(status);
        }
        Ok(match (stop, signal) {
            (Stop::NotAsked, Some(signal)) if self.saves(signal) => {
                eprintln!("finishing the step and saving; Ctrl-C again stops at once");
                // The job's announcement would undo a stop that came before it.
                self.announce().await?;
                let command = match signal {
                    StopSignal::Interrupt => Command::Stop,
                    StopSignal::Terminate => Command::Preempt,
                };
                let sent = self.ask_leader(signals, async |it| it.command(command).await);
                sent.await?.map(|()| Stop::AfterThisStep(signal))
            }
            (Stop::NotAsked, Some(_)) | (_, Some(StopSignal::Interrupt)) => None,
            (Stop::AfterThisStep(signal), _) if holds_up_a_stop(&self.status) => {
                eprintln!("the step is stuck, so the run stops without it");
                let sent = self.ask_leader(signals, async |it| it.command(Command::StopNow).await);
                sent.await?.map(|()| Stop::WithoutThisStep(signal))
            }
            // The hosts may be hung.
            (Stop::WithoutThisStep(signal), _) if self.status.state == State::Stopped => {
                steer::check_saved(&self.status)?;
                let is_due = signal == StopSignal::Interrupt && self.status.last_step.is_none();
                is_due.then(|| {
                    eprintln!("waiting for the code after the loop; Ctrl-C again stops at once");
                    Stop::BeforeEpilogue
                })
            }
            _ => Some(stop),
        })
    }

    /// Whether a stop has anything to save. After SIGTERM, the code after the loop may finish too.
    fn saves(&self, signal: StopSignal) -> bool {
        let Status { state, step, ref checkpoints, .. } = self.status;
        let may_be_unsaved = match state {
            State::Training | State::Reduced | State::Held => true,
            State::Stopped | State::Halted => false,
            _ => checkpoints.shortfall(step).is_some(),
        };
        may_be_unsaved || self.has_trained && signal == StopSignal::Terminate
    }

    fn start_due(&mut self, may_start: fn(&Node) -> bool) -> anyhow::Result<()> {
        if self.machine.start_due(may_start)? {
            self.publish()?;
        }
        Ok(())
    }

    fn publish(&self) -> anyhow::Result<()> {
        self.folder.write_nodes(self.machine.nodes.iter().map(|node| &node.listing).collect())
    }

    async fn poll(&mut self) -> anyhow::Result<()> {
        let exits = self.machine.reap();
        self.is_status_fresh = false;
        if let Ok(status) =
            self.client.clone().with_timeout(STATUS_TIMEOUT).status(Detail::Hosts).await
        {
            self.observe(status);
        }
        if self.status.has_no_log {
            return Err(Refusal::new(
                format!("the run has begun before, but {} has no log", self.folder.nodes().display()),
                "bring the coordinators' folders back; if they are gone, pass a new folder as --dir, \
                 with --from-store to go on from the last checkpoint",
            )
            .into());
        }
        if !exits.is_empty() {
            self.publish()?;
        }
        self.follow(&exits)?;
        self.follow_resize().await
    }

    /// How many hosts an earlier job had, if the replay lacks gradients that their folders may have.
    fn hosts_for_replay(&self) -> usize {
        let down = self.status.hosts.iter().filter(|it| {
            self.status.has_met_impasse
                && it.condition == Condition::Down
                && self.folder.nodes().join(&it.name).is_dir()
        });
        let numbers = down.filter_map(|it| it.name.strip_prefix('h')?.parse::<usize>().ok());
        numbers.max().map_or(0, |last| last + 1)
    }

    /// Starts or stops hosts until there are as many as the run's present number of groups needs.
    async fn follow_resize(&mut self) -> anyhow::Result<()> {
        let Status { current, groups, state, .. } = self.status;
        if !current || self.machine.has_run_stopped() {
            return Ok(());
        }
        let spec = RunSpec { groups, ..self.folder.spec.clone() };
        let wanted = spec.slot_count() + self.args.spares(&spec, self.folder.spares) as usize;
        let wanted = wanted.max(self.hosts_for_replay()).min(HOSTS_MAX as usize);
        let count = self.machine.hosts().filter(|host| !host.is_leaving).count();
        if count > wanted && state == State::Training {
            let spares = self.status.hosts.iter().filter(|it| it.condition == Condition::Spare);
            let spares: Vec<_> = spares.map(|it| it.name.as_str()).collect();
            let idle = self
                .machine
                .nodes
                .iter_mut()
                .rev()
                .filter(|it| !it.is_leaving && spares.contains(&it.name()));
            for node in idle.take(count - wanted) {
                // Unlike a SIGTERM, a drain waits for as long as the run needs the host's disk.
                let client = self.client.clone().with_timeout(STATUS_TIMEOUT);
                if client.command(Command::Drain { host: node.name().into() }).await.is_err() {
                    break;
                }
                eprintln!("{} is no longer needed, and is drained", node.name());
                node.is_leaving = true;
            }
        }
        for _ in count..wanted {
            // A host that was stopped comes back first, because its number decides its GPU.
            match self.machine.nodes.iter_mut().find(|node| node.is_leaving) {
                Some(node) => {
                    node.is_leaving = false;
                    let mut hosts = self.status.hosts.iter().filter(|it| it.slot.is_some());
                    // A drain may last until the next checkpoint, and a restart cancels it.
                    if node.has_ended() || !hosts.any(|it| it.name == node.name()) {
                        node.kill();
                        node.restart_after(Duration::ZERO);
                    }
                }
                None => {
                    let (index, port) = (self.machine.hosts().count(), Port::reserve()?);
                    self.machine.nodes.push(nodes::host(&self.script, index, None, &port)?);
                    self.ports.push(port);
                }
            }
        }
        Ok(())
    }

    fn observe(&mut self, status: Status) {
        self.has_trained |= self.status.current && status.step > self.status.step;
        for line in self.progress.lines(&self.status, &status, Instant::now()) {
            eprintln!("{line}");
        }
        self.is_status_fresh = status.current;
        self.status = status;
    }

    /// Megatron exits 0 if it cannot load a checkpoint. The spares would wait for good.
    fn check_script_has_not_quit(&self) -> Result<(), Refusal> {
        let Status { state, hosts, .. } = &self.status;
        let mut workers = hosts.iter().filter(|it| it.slot.is_some()).peekable();
        let has_quit =
            |name: &str| self.machine.hosts().any(|it| it.name() == name && it.has_quit());
        if *state != State::Starting
            || workers.peek().is_none()
            || !workers.all(|it| has_quit(&it.name))
            || self.machine.is_done()
        {
            return Ok(());
        }
        Err(Refusal::new(
            "the script has exited with code 0 on every worker, before it began to train",
            "its output above may say why",
        ))
    }

    fn follow(&mut self, exits: &[(usize, ExitStatus)]) -> anyhow::Result<()> {
        self.machine.follow(&self.status, exits)?;
        self.check_script_has_not_quit()?;
        let Some(&(index, exit)) = exits.last() else { return Ok(()) };
        // Somebody is probably waiting at the terminal, so a script that cannot even start is
        // retried only once for each host.
        if !self.has_trained && self.machine.failed_starts > self.machine.hosts().count() {
            return Err(give_up(self.machine.nodes[index].name(), exit));
        }
        Ok(())
    }
}

/// Changes the plan of a run whose hosts have not started yet, and resumes it.
///
/// Each command counts as given right after the one before, so an operator's stop in between stands.
async fn change_plan(
    cluster: Cluster,
    hosts_dir: PathBuf,
    rewind_to: Option<u64>,
    others: [(bool, PlanChange); 2],
) -> anyhow::Result<()> {
    let client = cluster.client()?.with_timeout(INIT_TIMEOUT);
    let status = client.current_status(Detail::Summary).await?;
    let mut seen = steer::start_of_job(&status, Some(&hosts_dir));
    if let Some(to) = rewind_to {
        // A run that was killed has not ended, and only one that has can be rewound without hosts.
        seen = client.command_as_of(Command::StopNow, seen).await?;
        while !matches!(
            client.current_status(Detail::Summary).await?.state,
            State::Stopped | State::Halted
        ) {
            tokio::time::sleep(TICK).await;
        }
        if !matches!(status.state, State::Stopped | State::Halted) {
            // The rewind must count as given after that end. This fails if another has steered since.
            seen = client.command_as_of(Command::StopNow, seen).await?;
        }
        verify_without_hosts(&cluster, to, Some(&hosts_dir)).await?;
        seen =
            client.command_as_of(Command::Plan(PlanChange::Rewind { to: Step(to) }), seen).await?;
        steer::follow_rewind(&client, to).await?;
    }
    for (_, change) in others.into_iter().filter(|(is_wanted, _)| *is_wanted) {
        // A flag that is left in a job script must not give up a checkpoint that is merely late.
        if change == PlanChange::RollBack && !status.has_met_impasse {
            eprintln!(
                "--roll-back is ignored, since the run has met no step that it cannot replay"
            );
            continue;
        }
        seen = client.command_as_of(Command::Plan(change), seen).await?;
    }
    Ok(client.command_as_of(Command::Resume, seen).await.map(drop)?)
}
