//! Keeps a run's processes going until it ends, or until restarting them is of no use.

use std::{
    os::unix::process::ExitStatusExt,
    process::ExitStatus,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use rustix::process::Signal;
use spareline_coordinator::{
    admin::{Client, Init},
    status::{Condition, Detail, State, Status},
};
use spareline_net::{Network, Role, Security};
use spareline_node::{StopSignals, local::Port};
use spareline_protocol::{Command, PlanChange, Refusal, RunSpec};

use super::{
    args::{Args, HOSTS_MAX},
    folder::RunFolder,
    process::Node,
    progress::Progress,
};
use crate::{commands::init, exit::Exit};

const TICK: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a host without the final weights has to exit after the run has stopped. It may be hung,
/// so it is then killed.
const STRAGGLER_GRACE: Duration = Duration::from_secs(3);
const INIT_TIMEOUT: Duration = Duration::from_secs(120);
const RESTART_AFTER_CRASH: Duration = Duration::from_millis(500);
/// The exit status of `spareline.RestartRequired`: a healthy rank of a sharded model starts over.
const RESTART_REQUIRED: i32 = 75;

pub struct Supervisor<'a> {
    args: &'a Args,
    nodes: Vec<Node>,
    folder: RunFolder,
    client: Client,
    status: Status,
    progress: Progress,
    /// The `MASTER_PORT` of each group and of each spare.
    master_ports: Vec<Port>,
    /// The crashes since the last new commit. A process that someone killed does not count.
    crashes: usize,
    /// When the first host exited after the run had stopped.
    ended_at: Option<Instant>,
}

impl<'a> Supervisor<'a> {
    pub fn start(args: &'a Args, folder: RunFolder) -> anyhow::Result<Self> {
        let coordinators = folder.coordinators.keys().map(|name| Node::coordinator(&folder, name));
        let mut nodes = coordinators.collect::<anyhow::Result<Vec<_>>>()?;
        let (groups, spares) = (folder.spec.groups, args.spares(&folder.spec));
        let ports = (0..groups + spares).map(|_| Port::reserve()).collect::<Result<Vec<_>, _>>()?;
        let slots = folder.spec.slots().map(|slot| (Some(slot), &ports[slot.group.index()]));
        let hosts = slots.chain(ports[groups as usize..].iter().map(|port| (None, port)));
        nodes.extend(
            hosts.enumerate().map(|(index, (slot, port))| {
                Node::host(&folder, args, index, slot, port.address())
            }),
        );
        let network = Network::new("run", Security::from_flags(None, Role::Operator, false)?);
        let client = Client::new(folder.coordinators.values().cloned().collect(), network);
        if let Some(http) = &nodes[0].listing.http {
            eprintln!("status page: {http}");
        }
        eprintln!("logs: {}", folder.log("*").display());
        let (status, progress) = (Status::default(), Progress::default());
        Ok(Self {
            args,
            nodes,
            folder,
            client,
            status,
            progress,
            master_ports: ports,
            crashes: 0,
            ended_at: None,
        })
    }

    pub async fn run(mut self) -> anyhow::Result<Exit> {
        if self.folder.is_new() {
            self.initialize().await?;
        } else if self.args.new_settings {
            self.allow_new_settings().await?;
        }
        let outcome = self.supervise().await;
        if self.status.has_no_log {
            return outcome;
        }
        match self.client.log().await {
            Ok(log) => self.folder.write_steps(&log)?,
            Err(error) => tracing::debug!(%error, "steps.jsonl is not written"),
        }
        outcome
    }

    /// Begins the run. Hosts start only afterwards, so a folder that is still marked as new cannot
    /// hold a committed step.
    async fn initialize(&mut self) -> anyhow::Result<()> {
        let client = self.client.clone();
        init::explain(self.without_hosts(client.init(Init::within(INIT_TIMEOUT))).await?)?;
        Ok(self.folder.mark_as_begun()?)
    }

    async fn allow_new_settings(&mut self) -> anyhow::Result<()> {
        let client = self.client.clone().with_timeout(INIT_TIMEOUT);
        for command in [Command::Plan(PlanChange::NewSettings), Command::Resume] {
            self.without_hosts(client.command(command)).await??;
        }
        Ok(())
    }

    /// Keeps only the coordinators running until a request to them is answered.
    async fn without_hosts<T>(&mut self, request: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut request = std::pin::pin!(request);
        loop {
            self.start_due(|node| !node.is_host())?;
            if let Ok(outcome) = tokio::time::timeout(TICK, &mut request).await {
                return Ok(outcome);
            }
            for (index, exit) in self.reap() {
                self.on_exit(index, exit)?;
            }
        }
    }

    fn reap(&mut self) -> Vec<(usize, ExitStatus)> {
        let nodes = self.nodes.iter_mut().enumerate();
        nodes.filter_map(|(index, node)| Some((index, node.reap()?))).collect()
    }

    async fn supervise(&mut self) -> anyhow::Result<Exit> {
        let mut signals = StopSignals::listen()?;
        let mut is_stopping = false;
        while !self.hosts().all(Node::has_ended) {
            self.start_due(|_| true)?;
            let is_signalled = tokio::select! {
                () = tokio::time::sleep(TICK) => false,
                () = signals.next() => true,
            };
            if is_signalled && (std::mem::replace(&mut is_stopping, true) || !self.stop().await) {
                return Ok(Exit::Interrupted);
            }
            self.poll().await?;
        }
        if self.ended_at.is_none() {
            return Err(anyhow!(
                "every process of the script has ended, but the run has not: {}\n\n\
                 hint: loop over run.batches(loader, steps=...) to its end",
                self.status.summary
            ));
        }
        crate::commands::steer::check_saved(&self.status)?;
        Ok(if is_stopping { Exit::Interrupted } else { Exit::Success })
    }

    /// Asks for a clean stop, if there is any progress to be saved by one.
    async fn stop(&self) -> bool {
        if !matches!(self.status.state, State::Training | State::Reduced) {
            return false;
        }
        eprintln!("finishing the step and saving; Ctrl-C again stops at once");
        self.client.command(Command::Stop).await.is_ok()
    }

    fn hosts(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_host())
    }

    fn start_due(&mut self, may_start: fn(&Node) -> bool) -> anyhow::Result<()> {
        let mut has_started = false;
        for node in self.nodes.iter_mut().filter(|node| may_start(node)) {
            has_started |= node.start_if_due()?;
        }
        if has_started {
            self.publish()?;
        }
        Ok(())
    }

    fn publish(&self) -> anyhow::Result<()> {
        self.folder.write_nodes(self.nodes.iter().map(|node| &node.listing).collect())
    }

    async fn poll(&mut self) -> anyhow::Result<()> {
        // Collect exits before fetching the status, so that the status is recent enough to explain
        // them.
        let exits = self.reap();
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
        for (index, exit) in exits {
            self.on_exit(index, exit)?;
        }
        self.follow_resize()?;
        let has_host_exited = self.hosts().any(|host| host.has_ended() && !host.is_surplus);
        if self.status.state == State::Stopped && has_host_exited {
            self.ended_at.get_or_insert_with(Instant::now);
        }
        if self.ended_at.is_some_and(|at| at.elapsed() > STRAGGLER_GRACE) {
            let hosts = self.nodes.iter_mut().filter(|node| node.is_host() && !node.has_ended());
            // Hosts that applied the last step are running the script's code after the loop, which
            // has no time limit.
            let stragglers = hosts.filter(|h| !self.folder.has_applied(h.name(), self.status.step));
            stragglers.for_each(Node::kill);
        }
        Ok(())
    }

    /// Starts or stops hosts until there are as many as the run's present number of groups needs.
    fn follow_resize(&mut self) -> anyhow::Result<()> {
        let Status { current, groups, state, ref checkpoints, .. } = self.status;
        if !current || self.ended_at.is_some() {
            return Ok(());
        }
        let spec = RunSpec { groups, ..self.folder.spec.clone() };
        let wanted = (spec.slot_count() + self.args.spares(&spec) as usize).min(HOSTS_MAX as usize);
        let count = self.hosts().filter(|host| !host.is_surplus).count();
        // Hosts that leave together could take both copies of a shard with them.
        let is_stored = checkpoints.store.is_some_and(|store| store.step >= checkpoints.disks.step);
        if count > wanted && state == State::Training && is_stored {
            let spares = self.status.hosts.iter().filter(|it| it.condition == Condition::Spare);
            let spares: Vec<_> = spares.map(|it| it.name.as_str()).collect();
            let idle = self
                .nodes
                .iter_mut()
                .rev()
                .filter(|it| !it.is_surplus && spares.contains(&it.name()));
            for node in idle.take(count - wanted) {
                eprintln!("{} is no longer needed, and is stopped", node.name());
                node.retire();
            }
        }
        for _ in count..wanted {
            // A host that was stopped comes back first, because its number decides its GPU.
            match self.nodes.iter_mut().find(|node| node.is_surplus) {
                Some(node) if node.has_ended() => {
                    node.is_surplus = false;
                    node.restart_after(Duration::ZERO);
                }
                Some(_) => break,
                None => {
                    let (index, port) = (self.hosts().count(), Port::reserve()?);
                    self.nodes.push(Node::host(
                        &self.folder,
                        self.args,
                        index,
                        None,
                        port.address(),
                    ));
                    self.master_ports.push(port);
                }
            }
        }
        Ok(())
    }

    fn observe(&mut self, status: Status) {
        if status.step > self.status.step {
            self.crashes = 0;
        }
        for line in self.progress.lines(&self.status, &status, Instant::now()) {
            eprintln!("{line}");
        }
        self.status = status;
    }

    fn on_exit(&mut self, index: usize, exit: ExitStatus) -> anyhow::Result<()> {
        let hosts = self.hosts().count();
        let node = &mut self.nodes[index];
        if node.is_surplus {
            return Ok(());
        }
        if node.is_host() && exit.success() {
            if matches!(self.status.state, State::Training | State::Reduced | State::Paused) {
                eprintln!("{} has left the run before its end, and is not restarted", node.name());
            }
            return Ok(());
        }
        let kills = [Signal::KILL, Signal::TERM, Signal::HUP].map(Signal::as_raw);
        let was_killed = exit.signal().is_some_and(|signal| kills.contains(&signal));
        let has_crashed = !(exit.success() || was_killed || exit.code() == Some(RESTART_REQUIRED));
        self.crashes += usize::from(has_crashed);
        let is_refused = has_crashed && node.is_refused(exit);
        // Allow one crash for each host, so that a transient error that hits all of them is retried
        // once.
        let is_fatal = self.crashes > hosts
            || matches!(self.status.state, State::Stopped | State::Halted)
            || is_refused && node.starts == 1;
        if has_crashed && is_fatal {
            eprint!("{}", node.stderr_tail());
            let cause =
                format!("{} has failed ({exit}), and restarting it would not help", node.name());
            let hint = "fix the error above; the same command then resumes the run";
            return Err(match self.status.state {
                State::Halted => Refusal::halted(cause, hint).into(),
                _ => anyhow!("{cause}\n\nhint: {hint}"),
            });
        }
        if is_refused && node.is_host() {
            // The script may have been edited since the start. The run continues without this host.
            eprintln!("{}{} is not restarted", node.stderr_tail(), node.name());
        } else if self.ended_at.is_none() || !node.is_host() {
            let log = self.folder.log(node.name());
            let see = if has_crashed { format!("; see {}", log.display()) } else { String::new() };
            eprintln!("{} has ended ({exit}), and is restarted{see}", node.name());
            node.restart_after(if has_crashed { RESTART_AFTER_CRASH } else { Duration::ZERO });
        }
        Ok(())
    }
}
