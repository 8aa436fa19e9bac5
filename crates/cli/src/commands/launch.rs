//! `spareline launch`: one machine's hosts of a run whose coordinators are elsewhere.

use std::{
    collections::BTreeMap,
    env,
    net::{SocketAddr, ToSocketAddrs},
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::bail;
use clap::builder::BoolishValueParser;
use spareline_coordinator::{
    admin::{Addressee, Client, Error},
    status::{Detail, State, Status},
};
use spareline_net::{Network, Role, Security};
use spareline_node::{HISTORY_LIMIT, StopSignal, StopSignals, launch_time, local::Port};
use spareline_protocol::{RefusalKind, Timeouts};
use spareline_store::Store;
use tokio::{sync::mpsc, time::timeout};

use crate::{
    config,
    exit::Exit,
    machine::{
        FileCopy, HOSTS_MAX, HealthCheck, HostPlace, Machine, Mirror, Node, SILENCE_MAX, Script,
        StopDeadline, TICK, loopback_interfaces, machine_name, no_verdict,
    },
    options::{Cluster, Program},
    runtime::block_on,
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long `spareline init` may take to record a run that has begun.
const RECORD_DELAY: Duration = Duration::from_secs(10);

/// Start this machine's hosts of a run, and restart each one that ends
///
/// It takes the place of torchrun, and gives the script the environment of `spareline run`. On
/// SIGTERM or Ctrl-C the hosts hand over their slots first; Ctrl-C after that kills them.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  spareline launch --coordinators c0:7400,c1:7400,c2:7400 --credentials keys \\
      --trusted-network --dir /var/lib/spareline --hosts 8 train.py --steps 1000")]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// How many processes to start, usually one for each GPU. LOCAL_RANK counts them
    #[arg(long, default_value_t = 1, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=HOSTS_MAX))]
    hosts: u64,
    /// This machine's name, by which it is ranked and cordoned [default: the host name]
    #[arg(long, env = "SPARELINE_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// The hosts are PREFIX-0, PREFIX-1 and so on. Give it if --dir moves between machines, as a
    /// pod's volume does [default: the machine]
    #[arg(long, env = "SPARELINE_NAME_PREFIX", value_name = "PREFIX")]
    name_prefix: Option<String>,
    /// What fails together with this machine, such as its rack [default: the machine]
    #[arg(long, env = "SPARELINE_DOMAIN")]
    domain: Option<String>,
    /// What shares a narrow uplink with this machine, such as west/pod3. Groups add up their
    /// gradients within each zone first
    #[arg(long, env = "SPARELINE_ZONE", value_name = "PATH")]
    zone: Option<String>,
    /// A folder on a local disk, for the hosts' checkpoint shards
    #[arg(long, env = "SPARELINE_DIR", value_name = "DIR")]
    dir: PathBuf,
    /// Where the folders logs/ and history/ go. If that is another file system than --dir, hosts
    /// write under --dir, and this command copies it [default: --dir]
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// The most that each host writes for `spareline audit`, at 0.3 KB a step. 0 turns that off
    #[arg(long, env = HISTORY_LIMIT, default_value_t = 16, value_name = "MIB")]
    history_mib: u32,
    /// Where the first host listens. The others take the ports after it [default: free ports]
    #[arg(long, env = "SPARELINE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Let torch.distributed, which credentials do not protect, listen beyond loopback
    #[arg(long, env = "SPARELINE_TRUSTED_NETWORK", value_parser = BoolishValueParser::new())]
    trusted_network: bool,
    /// Show all that the hosts write to stderr, and not only each error once
    #[arg(long)]
    show_stderr: bool,
    /// SCRIPT is a program, which needs no interpreter
    #[arg(long, conflicts_with = "module")]
    no_python: bool,
    #[command(flatten)]
    program: Program,
    #[command(flatten)]
    health: HealthCheck,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (variable, launched_at) = launch_time();
    spareline_protocol::check_zone(args.zone.as_deref().unwrap_or_default())?;
    if !args.no_python {
        args.program.check()?;
    }
    let file = args.cluster.resolve_for_node()?;
    let coordinators: Vec<_> = file.coordinators.values().cloned().collect();
    let Cluster { credentials, insecure_network, .. } = &args.cluster;
    let security = Security::from_flags(credentials.as_deref(), Role::Host, *insecure_network)?;
    block_on(async {
        let mut signals = StopSignals::listen()?;
        let client = Client::for_launcher(coordinators.clone(), Network::new("launcher", security))
            .only_for(Addressee::named_in(&file));
        let status = tokio::select! {
            status = status_of_latest(&client, || args.cluster.addressee(&file)) => status?,
            _ = signals.next() => bail!(
                "no leader has answered, so it is not known whether the run is saved\n\n\
                 hint: no host was started; start the job again"
            ),
        };
        spareline_store::check_lasting_keys(status.checkpoints.store_location.as_deref())?;
        // It is no refusal, because the run may be training and need these hosts.
        if let Some(why) = status.checkpoints.store_location.as_deref().and_then(Store::refusal_of)
        {
            config::warn_of_store(&why);
        }
        let addresses = Addresses::new(coordinators.clone(), &status);
        let mut script = args.script(coordinators, &status)?;
        script.more.push((variable.into(), launched_at.into()));
        let (hosts, _master_ports) = args.hosts(&script)?;
        let _mirror = args.mirror(&script, &hosts)?;
        eprintln!("logs: {}", args.record()?.join("logs").display());
        tokio::spawn(args.health.clone().watch(script.machine.clone(), client.clone()));
        let machine = Machine::new(hosts, client.clone(), args.show_stderr).starting_from(&status);
        supervise(machine, &client.with_timeout(STATUS_TIMEOUT), addresses, signals).await
    })
}

/// The first status, unless the coordinators have another run than this one.
///
/// Hosts take the store from the log, so a launcher's file may name one that has since been moved.
/// Only a store that has other runs shows that the file is another's.
async fn status_of(client: &Client, mut run: Addressee) -> Result<Status, Error> {
    let outcome = first_status(&client.clone().only_for(run.clone())).await;
    if matches!(&outcome, Err(Error::Refused(why)) if why.kind == RefusalKind::OtherRun)
        && let Some(store) = run.store.take()
        && !has_runs(&store).await
    {
        return first_status(&client.clone().only_for(run)).await;
    }
    outcome
}

/// A launcher may start before the `spareline init` that replaces the ID on record for its file.
async fn status_of_latest(client: &Client, run: impl Fn() -> Addressee) -> Result<Status, Error> {
    let mut refused_at = None;
    loop {
        let run = run();
        let has_id = run.id.is_some();
        let outcome = status_of(client, run).await;
        let may_be_stale = has_id
            && matches!(&outcome, Err(Error::Refused(why)) if why.kind == RefusalKind::OtherRun);
        if !may_be_stale || refused_at.get_or_insert_with(Instant::now).elapsed() >= RECORD_DELAY {
            return outcome;
        }
        tokio::time::sleep(STATUS_TIMEOUT).await;
    }
}

async fn has_runs(store: &str) -> bool {
    let Ok(store) = Store::open(store) else { return false };
    matches!(timeout(STATUS_TIMEOUT, store.runs()).await, Ok(Ok(runs)) if !runs.is_empty())
}

/// The hosts' environment depends on the shape of the run, which is known without a leader.
async fn first_status(client: &Client) -> Result<Status, Error> {
    let mut has_said_so = false;
    loop {
        match client.agreed_status(Detail::Summary).await {
            Err(Error::Unavailable(why)) if !has_said_so => eprintln!("waiting, because {why}"),
            Err(Error::Unavailable(_)) => {}
            outcome => return outcome,
        }
        has_said_so = true;
        tokio::time::sleep(STATUS_TIMEOUT).await;
    }
}

/// Where the hosts that start next find the coordinators, all of which may move during a job.
struct Addresses {
    for_hosts: Vec<String>,
    /// Each coordinator's address in the latest status.
    listed: BTreeMap<String, String>,
}

impl Addresses {
    fn new(for_hosts: Vec<String>, status: &Status) -> Self {
        let listed = status.coordinators.iter().map(|it| (it.name.clone(), it.address.clone()));
        Self { for_hosts, listed: listed.collect() }
    }

    /// Returns whether a coordinator has moved. The user's own names for the others stay.
    fn follow(&mut self, status: &Status) -> bool {
        let mut has_moved = false;
        for it in status.coordinators.iter().filter(|_| status.current) {
            let Some(old) = self.listed.get_mut(&it.name).filter(|old| **old != it.address) else {
                continue;
            };
            self.for_hosts.retain(|address| address != old && *address != it.address);
            self.for_hosts.push(it.address.clone());
            old.clone_from(&it.address);
            has_moved = true;
        }
        has_moved
    }
}

async fn supervise(
    mut machine: Machine,
    client: &Client,
    mut addresses: Addresses,
    mut signals: StopSignals,
) -> anyhow::Result<Exit> {
    let (mut status, mut is_draining, mut has_failed) = (Status::default(), false, false);
    let (mut heard_at, mut fetched_at) = (Instant::now(), Instant::now());
    let (mut polls, mut deadline) = (poll(client.clone()), StopDeadline::default());
    // The last leader's status, if it has left the run held and saved, as before its majority goes.
    let mut at_rest = None;
    loop {
        machine.start_due(|_| true)?;
        let signal = tokio::select! {
            () = tokio::time::sleep(TICK) => None,
            signal = signals.next() => Some(signal),
        };
        // This comes first, because it learns which hosts have begun to save.
        let exits = machine.reap();
        if is_draining && signal == Some(StopSignal::Interrupt) {
            return Ok(Exit::Interrupted);
        } else if signal.is_some() && !std::mem::replace(&mut is_draining, true) {
            machine.drain();
            eprintln!("the hosts hand over their slots; Ctrl-C now kills them");
        }
        if let Some(news) = machine.news_of_signal() {
            _ = client.command(news).await;
        }
        // Only a status from after an exit can explain it. And coordinators that have had a signal too
        // go soon after the hosts.
        let is_fresh =
            !exits.is_empty() || machine.is_done() || is_draining && machine.is_behind_its_hosts();
        let is_news = is_fresh || !polls.is_empty();
        if is_fresh {
            status = client.status(Detail::Summary).await.unwrap_or_default();
            fetched_at = Instant::now();
        } else if let Ok((asked_at, polled)) = polls.try_recv()
            && asked_at > fetched_at
        {
            status = polled;
        }
        follow_rest(&mut at_rest, &status);
        // Hosts may have heard a leader that this launcher has not, and one that dies cannot say so.
        let is_mute = |&(index, exit): &(usize, _)| machine.nodes[index].has_died_mute(exit);
        let has_died = !is_draining && !status.current && exits.iter().any(is_mute);
        at_rest.take_if(|it| has_died || machine.committed > it.step);
        if is_draining && is_news {
            deadline.check(Instant::now(), &status)?;
        }
        if addresses.follow(&status) {
            machine.nodes.iter_mut().for_each(|node| node.set_coordinators(&addresses.for_hosts));
        }
        machine.follow(&status, &exits)?;
        for (index, exit) in exits {
            has_failed |= machine.nodes[index].has_ended() && !exit.success();
        }
        // These hosts may have died in a stop, which other machines' hosts have yet to save.
        let awaits_stop = is_draining && status.stopping.is_some();
        if is_fresh && status.current && machine.is_done() && !awaits_stop {
            break;
        } else if status.current || !machine.hosts().all(Node::has_ended) {
            heard_at = Instant::now();
        } else if heard_at.elapsed() > if is_draining { STATUS_TIMEOUT } else { SILENCE_MAX } {
            if is_draining && let Some(at_rest) = &at_rest {
                super::checkpoint::confirm_hosts_store(at_rest).await?;
                super::checkpoint::confirm_no_later_commit(at_rest).await?;
                return Ok(Exit::Success);
            }
            status = machine.last_word().filter(|_| is_draining).ok_or_else(no_verdict)?.clone();
            break;
        }
    }
    if machine.has_run_stopped() {
        machine.verdict(&status, super::steer::check_saved)?;
        if machine.is_store_unseen() {
            super::checkpoint::confirm_hosts_store(&status).await?;
        }
    } else if is_draining && status.is_finished && status.end.is_redone {
        bail!("the code after the loop has not finished\n\nhint: the same command runs it again");
    } else if is_draining
        && status.host_counts.live() == 0
        && let Some(shortfall) = status.checkpoints.shortfall(status.step)
    {
        // The leader has taken the signal for a drain, because the other hosts were absent.
        bail!(
            "the run has no live host left, and {shortfall}\n\n\
             hint: keep the hosts' folders, and start the job again"
        );
    } else if has_failed && !is_draining {
        bail!("no host of this machine is left in the run\n\nhint: fix the error above");
    }
    Ok(Exit::Success)
}

/// Only a leader can say that the run is held and saved, but any coordinator that it has gone on.
fn follow_rest(at_rest: &mut Option<Status>, status: &Status) {
    if status.current {
        let is_at_rest = status.state == State::Held
            && !status.is_finished
            && status.checkpoints.shortfall(status.step).is_none();
        *at_rest = is_at_rest.then(|| status.clone());
    }
    at_rest.take_if(|it| status.step > it.step);
}

/// Asks for the status now and then, because the run can end although no host of this machine
/// exits. Each status comes with the time at which it was asked for.
fn poll(client: Client) -> mpsc::Receiver<(Instant, Status)> {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let mut slots = 0;
        while !sender.is_closed() {
            let asked_at = Instant::now();
            let status = client.status(Detail::Summary).await.unwrap_or_default();
            slots = slots.max(status.groups as usize * status.hosts_per_group as usize);
            let _ = sender.try_send((asked_at, status.clone()));
            let (shortest, gap) = (Timeouts::launcher_poll(0), Timeouts::launcher_poll(slots));
            tokio::time::sleep(shortest).await;
            if gap > shortest {
                client.await_end_news(&status, gap - shortest).await;
            }
        }
    });
    receiver
}

/// Makes the folders for logs and for histories.
fn record_folders(record: &Path) -> anyhow::Result<[PathBuf; 2]> {
    let folders = ["logs", "history"].map(|it| record.join(it));
    for folder in &folders {
        spareline_node::check_not_public(&spareline_node::own_folder(folder)?)?;
    }
    Ok(folders)
}

impl Args {
    fn record(&self) -> std::io::Result<PathBuf> {
        path::absolute(self.record.as_ref().unwrap_or(&self.dir))
    }

    /// Copies the hosts' files to `--record`, unless they are written there.
    fn mirror(&self, script: &Script, hosts: &[Node]) -> anyhow::Result<Option<Mirror>> {
        let (record, mut copies) = (self.record()?, Vec::new());
        if script.logs.parent() == Some(&record) {
            return Ok(None);
        }
        for file in hosts.iter().flat_map(Node::files) {
            copies.push(FileCopy::new(file.into(), &record.join(file.strip_prefix(&script.dir)?))?);
        }
        Ok(Some(Mirror::start(copies)?))
    }

    fn script(&self, coordinators: Vec<String>, status: &Status) -> anyhow::Result<Script> {
        let dir = path::absolute(&self.dir)?;
        let device = |it: &Path| it.metadata().map(|it| it.dev());
        spareline_node::check_mounted(&dir)?;
        spareline_node::own_folder(&dir)?;
        let mut folders = record_folders(&self.record()?)?;
        if device(&folders[0])? != device(&dir)? {
            folders = record_folders(&dir)?;
        }
        let [logs, histories] = folders;
        // Unlike those of `spareline run`, these hosts belong to the run that the shell names.
        let mut more: Vec<_> = env::vars_os().collect();
        more.retain(|(name, _)| name.to_string_lossy().starts_with("SPARELINE_"));
        let credentials = self.cluster.credentials.as_ref().map(path::absolute).transpose()?;
        more.extend(credentials.map(|it| ("SPARELINE_CREDENTIALS".into(), it.into())));
        let is_insecure = self.cluster.insecure_network;
        more.extend(is_insecure.then(|| ("SPARELINE_INSECURE_NETWORK".into(), "1".into())));
        more.extend(self.trusted_network.then(|| ("SPARELINE_TRUSTED_NETWORK".into(), "1".into())));
        let is_local = |address: &String| {
            address.to_socket_addrs().is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
        };
        let is_on_loopback = match self.listen {
            Some(address) => address.ip().is_loopback(),
            None => coordinators.iter().all(is_local),
        };
        if is_on_loopback && env::var_os("SPARELINE_ADVERTISE").is_none() {
            more.extend(loopback_interfaces());
        }
        more.extend(self.zone.as_ref().map(|it| ("SPARELINE_ZONE".into(), it.into())));
        more.push((HISTORY_LIMIT.into(), self.history_mib.to_string().into()));
        more.push(("SPARELINE_MACHINE_HOSTS".into(), self.hosts.to_string().into()));
        Ok(Script {
            command: if self.no_python {
                self.program.script.clone()
            } else {
                self.program.command()
            },
            run_name: status.run.clone(),
            coordinators,
            groups: status.initial_groups,
            hosts_per_group: status.hosts_per_group,
            local_ranks: num_integer::gcd(status.hosts_per_group, self.hosts as u32),
            machine: self.machine.clone().unwrap_or_else(machine_name),
            dir,
            logs,
            histories,
            more,
        })
    }

    /// The hosts, and the `MASTER_PORT` of each group's worth of them.
    fn hosts(&self, script: &Script) -> anyhow::Result<(Vec<Node>, Vec<Port>)> {
        let (mut hosts, mut ports) = (Vec::new(), Vec::new());
        let prefix = self.name_prefix.as_ref().unwrap_or(&script.machine);
        for index in 0..self.hosts as usize {
            let rank = index as u32 % script.hosts_per_group;
            if rank == 0 {
                ports.push(Port::reserve()?);
            }
            let place = HostPlace {
                name: format!("{prefix}-{index}"),
                domain: self.domain.clone().unwrap_or_else(|| script.machine.clone()),
                index,
                rank,
                master: ports[ports.len() - 1].address(),
            };
            let mut host = Node::host(script, &place)?;
            if let Some(mut listen) = self.listen {
                if listen.port() != 0 {
                    listen.set_port(listen.port().saturating_add(index as u16));
                }
                host.command.env("SPARELINE_LISTEN", listen.to_string());
            }
            hosts.push(host);
        }
        Ok((hosts, ports))
    }
}

#[cfg(test)]
mod tests {
    use spareline_coordinator::status::{CoordinatorRole, CoordinatorStatus};

    use super::*;

    #[test]
    fn a_follower_s_later_step_shows_that_a_hold_has_ended() {
        let at = |step| Status { step: spareline_protocol::Step(step), ..Status::default() };
        let mut at_rest = Some(at(15));
        for (step, is_at_rest) in [(0, true), (15, true), (16, false), (15, false)] {
            follow_rest(&mut at_rest, &at(step));
            assert_eq!(at_rest.is_some(), is_at_rest);
        }
    }

    #[test]
    fn restarted_hosts_get_the_address_of_a_coordinator_that_has_moved() {
        let status = |addresses: [&str; 2], current| {
            let coordinators = ["c0", "c1"].into_iter().zip(addresses).map(|(name, address)| {
                let role = CoordinatorRole::Follower;
                CoordinatorStatus { name: name.into(), address: address.into(), role }
            });
            Status { current, coordinators: coordinators.collect(), ..Status::default() }
        };
        let given = vec!["alias:1".into(), "b:1".into()];
        let mut addresses = Addresses::new(given, &status(["a:1", "b:1"], true));
        assert!(!addresses.follow(&status(["a:1", "stale:1"], false)));
        assert!(addresses.follow(&status(["a:1", "c:1"], true)));
        assert_eq!(addresses.for_hosts, ["alias:1", "c:1"]);
    }
}
