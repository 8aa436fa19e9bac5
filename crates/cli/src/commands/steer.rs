//! The commands by which an operator steers a run that is under way.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use spareline_coordinator::{
    admin::{Client, Error},
    first_term,
    status::{Checkpoints, Detail, State, Status},
};
use spareline_protocol::{LogId, PlanChange, Refusal, RefusalKind, Step};

use super::checkpoint::{confirm_store, has_no_live_host, may_be_unchecked, verify_without_hosts};
use crate::{exit::Exit, options::Cluster, runtime};

const POLL_GAP: Duration = Duration::from_millis(200);
/// How long `--wait` goes on without an answer. That is enough for the coordinators to restart, and
/// it still ends if their job has ended.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// How long a rewind waits for the store to record it.
const RECORD_WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Pause the run between two steps, with every host keeping its state
    #[command(after_help = "Example:\n  spareline hold --config run.toml --after 5000")]
    Hold {
        /// Pause after this step, not after the one in flight
        #[arg(long, value_name = "STEP")]
        after: Option<u64>,
        /// If the run is held already, let it train on up to that step
        #[arg(long, requires = "after")]
        release: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Let a held, stopped, finished or halted run go on
    #[command(after_help = "Example:\n  spareline resume --config run.toml")]
    Resume {
        /// Let the hosts that start next have other hyperparameters, from the next step on. The run
        /// must have stopped, or have no live host
        #[arg(long)]
        new_settings: bool,
        /// Undo only a stop, and leave a run that is held, has finished or has halted as it is. This
        /// is for a job script that a scheduler may start again
        #[arg(long, conflicts_with_all = ["new_settings", "wait"])]
        if_stopped: bool,
        /// For a job that has started the coordinators itself: a stop or a hold that was given since
        /// then stands
        #[arg(long, conflicts_with_all = ["new_settings", "wait"])]
        before_this_job: bool,
        /// The folder that holds those coordinators' folders, from each of which the job has removed
        /// the file `first-term`. The stop or hold then also stands if they have restarted since
        #[arg(long, value_name = "DIR", requires = "before_this_job")]
        coordinators_in: Option<PathBuf>,
        #[command(flatten)]
        options: Options,
    },
    /// Go back to the state of a checkpoint, and train on with batches that no step has used yet
    ///
    /// Hosts first read the checkpoint, while training goes on. If they cannot, nothing changes.
    /// If no host is running, this command reads it from the store.
    /// The rewind takes the next step number, so step numbers still only rise. It deletes no
    /// checkpoint, and a later rewind can undo it. It exits 1 unless the store has recorded it.
    #[command(after_help = "Example:\n  spareline rewind --to 5000 --config run.toml --wait")]
    Rewind {
        /// The checkpoint's step, as `spareline checkpoint list` shows it
        #[arg(long, value_name = "STEP")]
        to: u64,
        /// If no host is running, do not read the checkpoint from the store first. Should it be lost,
        /// the run replays up to it from an older one
        #[arg(long)]
        unverified: bool,
        #[command(flatten)]
        options: Options,
    },
    /// End a restore's wait for missing hosts, and redo the steps that cannot be replayed exactly
    ///
    /// The run does that by itself in the end. This also lets it give up what it otherwise keeps
    /// waiting for, such as a checkpoint in a store that is lost, and go on with a changed script.
    /// No sample is lost, and step numbers still only rise. The order lapses with the next commit.
    #[command(after_help = "Example:\n  spareline roll-back --config run.toml --wait")]
    RollBack(Options),
    /// Add or remove groups while training goes on, without losing or repeating a sample
    ///
    /// New groups are made of spares, so start hosts for them. The hosts of removed groups, which
    /// are the last ones, become spares. `spareline run` starts and stops the processes itself.
    /// A run that counts epochs gets no faster with more groups than it began with.
    #[command(after_help = "Example:\n  spareline resize --groups 12 --config run.toml --wait")]
    Resize {
        /// The new number of groups
        #[arg(long, value_name = "N")]
        groups: u32,
        #[command(flatten)]
        options: Options,
    },
    /// Finish the step in flight, save a checkpoint, and let the hosts exit
    ///
    /// With --wait it exits 1 unless the last step has reached the disks and the store.
    #[command(after_help = "Example:\n  spareline stop --config run.toml --wait")]
    Stop {
        /// The job is out of time, and a later one goes on. Like SIGTERM, this never runs the script's
        /// code after its loop
        #[arg(long)]
        preempt: bool,
        /// Wait neither for the step in flight nor for absent hosts, even if the last step stays unsaved
        #[arg(long, conflicts_with = "preempt")]
        now: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Let coordinators go on although their log may have lost its last entries
    ///
    /// A majority that restarts with old or empty disks waits, since going on could commit a step
    /// number a second time. If no better disk will ever come back, this makes it go on from the
    /// best log in reach. The steps after that log's end are lost. See docs/RUNBOOK.md first.
    #[command(after_help = "Example:\n  spareline accept-loss --config run.toml --yes")]
    AcceptLoss {
        /// Really do it. Without this, the command only says what the run is waiting for
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
}

#[derive(clap::Args)]
pub struct Options {
    /// Return only once it has taken effect
    #[arg(long)]
    pub wait: bool,
    #[command(flatten)]
    pub cluster: Cluster,
}

pub fn run(command: Command) -> anyhow::Result<Exit> {
    use spareline_protocol::Command::{Hold, HoldLater, Plan, Preempt, Resume, Stop, StopNow};

    runtime::block_on(async {
        match command {
            Command::Hold { after, release, options } => {
                let hold = match after.map(Step) {
                    Some(after) if !release => HoldLater(after),
                    after => Hold { after },
                };
                options.cluster.client()?.command(hold).await?;
                eprintln!("the run will hold");
                wait_for_hold(&options, Step(after.unwrap_or(0))).await
            }
            Command::Rewind { to, unverified, options } => {
                let status = options.cluster.client()?.current_status(Detail::Hosts).await?;
                if !unverified && (has_no_live_host(&status) || status.stopping.is_some()) {
                    verify_without_hosts(&options.cluster, to, None).await?;
                }
                // A run that has ended loads the checkpoint only when it resumes.
                let client = options.cluster.client()?;
                let (state, seen) =
                    (status.state, LogId { term: status.term, index: status.index });
                // A later command cancels it, and so does an end that takes the hosts away.
                client.command_as_of(Plan(PlanChange::Rewind { to: Step(to) }), seen).await?;
                let was_halted = state == State::Halted;
                follow_rewind(&client, to).await?;
                let is_loaded = |status: &Status| match status.state {
                    State::Halted => was_halted,
                    state => matches!(
                        state,
                        State::Training | State::Reduced | State::Held | State::Stopped
                    ),
                };
                options.wait_until(is_loaded).await
            }
            Command::RollBack(options) => {
                let state = options.cluster.client()?.current_status(Detail::Summary).await?.state;
                let message = match state {
                    State::Training | State::Reduced | State::Held => {
                        let hint = "`spareline rewind` goes back to a checkpoint";
                        return Err(Refusal::new(
                            "the run has its state, and waits for no replay",
                            hint,
                        )
                        .into());
                    }
                    State::Stopped | State::Halted => {
                        "once it is resumed, the run will redo what it cannot replay"
                    }
                    _ => "the run will redo what it cannot replay",
                };
                let has_gone_on = |status: &Status| match status.state {
                    State::Halted => state == State::Halted,
                    now => !matches!(now, State::Starting | State::Paused | State::Restoring),
                };
                options.send(Plan(PlanChange::RollBack), message, has_gone_on).await
            }
            Command::Resize { groups, options } => {
                let is_whole =
                    |status: &Status| status.groups == groups && status.state == State::Training;
                let message = format!("the run will have {groups} groups after its next step");
                options.send(Plan(PlanChange::Resize(groups)), &message, is_whole).await?;
                note_growth(&options, groups).await
            }
            Command::Resume { if_stopped, before_this_job, coordinators_in, options, .. }
                if if_stopped || before_this_job =>
            {
                let client = options.cluster.client()?;
                let status = client.current_status(Detail::Summary).await?;
                let now = LogId { term: status.term, index: status.index };
                let began_at = if before_this_job {
                    start_of_job(&status, coordinators_in.as_deref())
                } else {
                    now
                };
                announce_job(&client, began_at, !if_stopped).await?;
                eprintln!("the next hosts may go on, unless the run has been stopped meanwhile");
                Ok(())
            }
            Command::Resume { new_settings, options, .. } => {
                if new_settings {
                    options.cluster.client()?.command(Plan(PlanChange::NewSettings)).await?;
                }
                let trains =
                    |status: &Status| matches!(status.state, State::Training | State::Reduced);
                options.send(Resume, "the run may go on", trains).await
            }
            Command::Stop { now: true, options, .. } => stop(&options, StopNow).await,
            Command::Stop { preempt, options, .. } => {
                stop(&options, if preempt { Preempt } else { Stop }).await
            }
            Command::AcceptLoss { yes, cluster } => accept_loss(&cluster.client()?, yes).await,
        }
    })?;
    Ok(Exit::Success)
}

impl Options {
    pub async fn send(
        &self,
        command: spareline_protocol::Command,
        message: &str,
        has_taken_effect: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<()> {
        self.cluster.client()?.command(command).await?;
        eprintln!("{message}");
        self.wait_until(has_taken_effect).await
    }

    /// Does nothing without `--wait`. Fails if the run ends first.
    async fn wait_until(&self, has_taken_effect: impl Fn(&Status) -> bool) -> anyhow::Result<()> {
        if !self.wait {
            return Ok(());
        }
        let has_ended = |it: &Status| it.state == State::Stopped && !it.is_suspended;
        let status = self.watch(|it| has_taken_effect(it) || has_ended(it)).await?;
        anyhow::ensure!(
            has_taken_effect(&status),
            "the command is logged, but the run has ended before it took effect: {}",
            status.summary
        );
        eprintln!("{}: {}", status.state, status.summary);
        Ok(())
    }

    /// Returns the first status from a leader that meets the condition. Fails if the run halts.
    pub async fn watch(&self, holds: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let (client, mut answered_at) = (self.cluster.client()?, Instant::now());
        loop {
            match client.status(Detail::Hosts).await {
                Ok(status) if status.current && holds(&status) => return Ok(status),
                Ok(status) if status.state == State::Halted => {
                    let cause = format!("the run has halted: {}", status.summary);
                    return Err(Refusal::halted(cause, status.hint.unwrap_or_default()).into());
                }
                Ok(_) => answered_at = Instant::now(),
                Err(Error::Unavailable(_)) if answered_at.elapsed() < SILENCE_MAX => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(POLL_GAP).await;
        }
    }
}

/// The place in the log at which a job began that has started the coordinators itself. Their
/// folders know it even if the leader that gave the status has restarted since.
pub fn start_of_job(status: &Status, folders_in: Option<&Path>) -> LogId {
    let noted = folders_in.and_then(first_term::read);
    LogId { term: status.first_term.min(noted.unwrap_or(u64::MAX)), index: 0 }
}

/// Tells the leader of a job that began at this place in the log, and that `resumes` the run or only
/// undoes a stop. What an operator has commanded since then stands.
pub async fn announce_job(client: &Client, began_at: LogId, resumes: bool) -> Result<(), Error> {
    use spareline_protocol::Command::{NewJob, Resume};

    // The end of the last job's stop overtakes a `resume` too, if that job was killed before it.
    for command in resumes.then_some(Resume).into_iter().chain([NewJob]) {
        match client.command_as_of(command, began_at).await {
            Err(Error::Refused(why)) if why.kind == RefusalKind::Overtaken => {}
            answer => return answer.map(drop),
        }
    }
    Ok(())
}

/// With `--wait`, the summary has said this of a run that it applies to.
async fn note_growth(options: &Options, groups: u32) -> anyhow::Result<()> {
    if !options.wait
        && let Ok(status) = options.cluster.client()?.status(Detail::Summary).await
        && groups > status.initial_groups
    {
        eprintln!(
            "if the script counts epochs, groups beyond the first {} only stand in for others, \
             and make the run no faster",
            status.initial_groups
        );
    }
    Ok(())
}

/// A stop before the step `after` ends no wait, because the next job trains on.
async fn wait_for_hold(options: &Options, after: Step) -> anyhow::Result<()> {
    let stands_still = |status: &Status| {
        matches!(status.state, State::Held | State::Stopped)
            && !status.is_suspended
            && (status.step >= after || status.is_finished)
    };
    if options.wait {
        let Status { step, state, summary, .. } = options.watch(stands_still).await?;
        anyhow::ensure!(step >= after, "the run has finished after step {step}, before its hold");
        eprintln!("{state}: {summary}");
    }
    Ok(())
}

async fn stop(options: &Options, command: spareline_protocol::Command) -> anyhow::Result<()> {
    let client = options.cluster.client()?;
    let detail = if options.wait { Detail::Hosts } else { Detail::Summary };
    let before = client.status(detail).await?;
    let is_plain = command == spareline_protocol::Command::Stop;
    client.command(command).await?;
    eprintln!("the run will save and stop");
    if is_plain && may_await_hosts(&before) {
        eprintln!(
            "too few hosts are running, so it first waits up to `final_save_s` for absent ones; \
             `spareline stop --now` ends that wait, and may leave the last step unsaved"
        );
    }
    if options.wait {
        let status = options.watch(|status| status.state == State::Stopped).await?;
        check_saved(&status)?;
        if may_be_unchecked(&before, &status) || status.checkpoints.is_confirming_store {
            confirm_store(&options.cluster, &status, super::checkpoint::Depth::Bytes).await?;
        }
        eprintln!("{}: {}", status.state, status.summary);
    }
    Ok(())
}

/// Whether the last step is unsaved, and the live hosts are too few for a quorum.
fn may_await_hosts(status: &Status) -> bool {
    status.current
        && !matches!(status.state, State::Stopped | State::Halted)
        && status.checkpoints.shortfall(status.step).is_some()
        && status.host_counts.live() < status.min_groups * status.hosts_per_group
}

/// Sees that the store records a rewind that has been logged.
pub async fn follow_rewind(client: &Client, to: u64) -> anyhow::Result<()> {
    eprintln!("the run goes on from the state of step {to}");
    wait_until_store_knows(client, "the rewind is logged").await
}

/// Fails unless the store soon has the latest rewind or loss. The run goes on trying.
async fn wait_until_store_knows(client: &Client, done: &str) -> anyhow::Result<()> {
    let deadline = Instant::now() + RECORD_WAIT_MAX;
    let knows = |status: Status| status.current && !status.checkpoints.is_store_outdated;
    while !client.status(Detail::Summary).await.is_ok_and(knows) {
        anyhow::ensure!(
            Instant::now() < deadline,
            "{done}, but {}\n\nhint: keep the coordinators running, and let them or a host write \
             to the store; `spareline status` warns until then",
            Checkpoints::STORE_OUTDATED
        );
        tokio::time::sleep(POLL_GAP).await;
    }
    Ok(())
}

/// Fails unless the last step of a run that has stopped is in every tier.
pub fn check_saved(status: &Status) -> anyhow::Result<()> {
    let Some(shortfall) = status.checkpoints.shortfall(status.step) else { return Ok(()) };
    let causes: String = status.warnings.iter().map(|why| format!("\n  cause: {why}")).collect();
    let hint = status.hint.as_deref().unwrap_or("`spareline status` says more");
    anyhow::bail!("the run stopped, but {shortfall}{causes}\n\nhint: {hint}")
}

async fn accept_loss(client: &Client, confirmed: bool) -> anyhow::Result<()> {
    if !confirmed {
        let Status { summary, .. } = client.status(Detail::Summary).await?;
        let cause =
            format!("this can lose committed steps for good, and needs --yes\n  now: {summary}");
        return Err(Refusal::new(cause, "read docs/RUNBOOK.md, then pass --yes").into());
    }
    eprintln!("accepted at {}", client.accept_loss().await?.join(", "));
    eprintln!(
        "pins may be lost too, so each listed checkpoint that hosts still find will be pinned; \
         `spareline checkpoint unpin` releases one"
    );
    // Hosts with a lost state exit, so none may be left to tell the store later.
    wait_until_store_knows(client, "the loss is accepted").await
}
