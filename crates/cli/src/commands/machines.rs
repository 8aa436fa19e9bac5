//! The commands by which an operator takes a host, a machine or a domain out of the run.

use spareline_coordinator::status::{Condition, Detail, HostStatus, Status};
use spareline_protocol::{self as protocol, CordonChange, Refusal};

use super::steer::Options;
use crate::{exit::Exit, options::Cluster, runtime};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a host, a machine or a domain no more slots, even after restarts
    ///
    /// Its hosts hand over their slots as soon as spares can take them, and work until then. Their
    /// processes stay, and so do their disks. `spareline drain` lets those go.
    #[command(
        after_help = "Example:\n  spareline cordon gpu-17 --reason 'ticket 4711' --config run.toml"
    )]
    Cordon {
        /// A name that `spareline hosts --all` or `spareline status --hosts` lists
        name: String,
        /// Why, for whoever runs `spareline hosts` later
        #[arg(long, value_name = "TEXT")]
        reason: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Let a cordoned host, machine or domain get slots again
    #[command(after_help = "Example:\n  spareline uncordon gpu-17 --config run.toml")]
    Uncordon {
        /// The name that was cordoned
        name: String,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Hand the slots of a host, a machine or a domain to spares without redoing a step, then let it go
    ///
    /// A host goes only when nothing needs its disk: its shards are copied to other hosts first, and
    /// checkpoints replace its stored sums. One that is started again is a spare, unless it is cordoned.
    #[command(after_help = "Example:\n  spareline drain gpu-17 --config run.toml --wait")]
    Drain {
        /// A name that `spareline hosts --all` or `spareline status --hosts` lists
        name: String,
        /// Do not wait for its disks. That can lose a checkpoint which is not in the store
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        options: Options,
    },
}

pub fn run(command: Command) -> anyhow::Result<Exit> {
    let cordon = |name: &str, change| protocol::Command::Cordon { name: name.into(), change };
    runtime::block_on(async {
        match command {
            Command::Cordon { name, reason, options } => {
                let command = cordon(&name, CordonChange::Set(reason.unwrap_or_default()));
                let message =
                    format!("{name} gets no more slots, and hands over those that it has");
                let is_idle =
                    |status: &Status| hosts_of(status, &name).iter().all(|it| it.slot.is_none());
                options.send(command, &message, is_idle).await
            }
            Command::Uncordon { name, cluster } => {
                cluster.client()?.command(cordon(&name, CordonChange::Lift)).await?;
                eprintln!("the cordon of {name} is lifted");
                Ok(())
            }
            Command::Drain { name, force, options } => drain(&options, &name, force).await,
        }
    })?;
    Ok(Exit::Success)
}

/// The host of this name, or else those of the machine, or else those of the domain.
pub fn hosts_of<'a>(status: &'a Status, name: &str) -> Vec<&'a HostStatus> {
    let scopes: [fn(&HostStatus) -> &str; 3] = [|it| &it.name, |it| &it.machine, |it| &it.domain];
    let mut found =
        scopes.iter().map(|of| Vec::from_iter(status.hosts.iter().filter(|it| of(it) == name)));
    found.find(|hosts| !hosts.is_empty()).unwrap_or_default()
}

pub fn unknown(name: &str) -> Refusal {
    let cause = format!("this run has no host `{name}`, and no such machine or domain");
    Refusal::new(cause, "`spareline hosts --all` lists them")
}

/// With `--wait` the drain is repeated until it is accepted for hosts that have left. A restart of
/// a host cancels a drain, and the end of the run dismisses even a host whose disk is needed.
async fn drain(options: &Options, name: &str, force: bool) -> anyhow::Result<()> {
    use protocol::Command::{Drain, ForceOut};

    let client = options.cluster.client()?;
    let (mut status, mut is_first) = (client.current_status(Detail::Hosts).await?, true);
    let have_left =
        |status: &Status| hosts_of(status, name).iter().all(|it| it.condition == Condition::Left);
    let has_restarted = |it: &&HostStatus| it.condition != Condition::Left && !it.is_draining;
    if hosts_of(&status, name).is_empty() {
        return Err(unknown(name).into());
    }
    loop {
        let mut hosts = hosts_of(&status, name);
        // A spare that is to go must not be chosen as a successor first.
        hosts.sort_by_key(|it| it.slot.is_some());
        for host in hosts.iter().map(|it| it.name.clone()) {
            client.command(if force { ForceOut { host } } else { Drain { host } }).await?;
        }
        if std::mem::take(&mut is_first) {
            eprintln!("{name} leaves as soon as the run can do without it");
        }
        if !options.wait {
            return Ok(());
        } else if have_left(&status) {
            eprintln!("{}: {}", status.state, status.summary);
            return Ok(());
        }
        status = options
            .watch(|it| have_left(it) || hosts_of(it, name).iter().any(has_restarted))
            .await?;
    }
}
