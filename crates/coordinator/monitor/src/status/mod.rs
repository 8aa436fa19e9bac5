//! The status of a run, as `spareline status`, the page and the metrics show it.

mod arrivals;
pub mod builder;
pub mod hosts;
pub mod machines;
mod profile;

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::run_state::{Cause, CheckCounts, SkippedBatch};
pub use spareline_coordinator_core::run_state::{Cordon, CordonedBy};
use spareline_protocol::{Generation, GroupId, Origin, PlanEvent, RunEnd, Slot, Step, StepPhase};
use strum::{Display, IntoStaticStr, VariantArray};

pub use self::arrivals::{ArrivalProfile, ArrivalProfiles, LastToArrive, StageReached};
pub use self::profile::{Laggard, PhaseProfile, Profile, Reached, StepProfile, TimeUse, Timetable};
use crate::timeline::Totals;

/// One coordinator's view of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The coordinator that this status is from.
    pub coordinator: String,
    /// Whether that coordinator leads, confirmed by a majority. If not, everything else here may be
    /// out of date.
    pub current: bool,
    /// The run's name.
    pub run: String,
    /// The run's ID as 16 hex digits, once the log has begun.
    pub run_id: Option<String>,
    /// What the run is doing.
    pub state: State,
    /// The reason for the state, or its progress, in one line.
    pub summary: String,
    /// What an operator should do, if anything.
    pub hint: Option<String>,
    /// Every coordinator answers, and none has a log. Either the run is new and waits for
    /// `spareline init`, or their disks are lost.
    pub has_no_log: bool,
    /// The last committed step.
    pub step: Step,
    /// The last step whose very bits a restore can reach, from a checkpoint and by stored sums.
    pub durable_step: Step,
    /// How many steps all rollbacks together have had to redo.
    pub redone_steps: u64,
    /// Whether a replay has met a step that it cannot reach exactly, and the run has not gone on since.
    pub has_met_impasse: bool,
    /// The step after which the training script ends, if it has named one.
    pub last_step: Option<Step>,
    /// The current generation, which rises with every change of the participants.
    pub generation: Generation,
    /// How often the run has fallen back to a checkpoint.
    pub restores: u64,
    /// The progress of a restore, while hosts load a checkpoint or replay the log.
    pub restore: Option<RestoreProgress>,
    /// The number of groups in the run.
    pub groups: u32,
    /// The number of groups that it began with.
    pub initial_groups: u32,
    /// Below this many groups, training pauses.
    pub min_groups: u32,
    /// The number of ranks in each group.
    pub hosts_per_group: u32,
    /// How many of a group's hosts share a failure domain.
    pub hosts_per_domain: u32,
    /// The groups at work on the step in flight.
    pub participants: Vec<GroupId>,
    /// The mean loss of the latest step, if it is finite.
    pub loss: Option<f32>,
    /// The median time between recent commits.
    pub step_s: Option<f64>,
    /// The time since the last commit or resume, or `None` if no commit is due.
    pub since_commit_s: Option<f64>,
    /// How much of that the script has spent on its own code, such as an evaluation.
    pub evaluated_s: f64,
    /// How often the step in flight has been retried, because every group failed on it.
    pub retries: u32,
    /// Whether those retries wait for the source of the training data.
    pub awaits_data: bool,
    /// How many groups are out because their return does not advance. `warnings` names them.
    pub stuck_returns: u32,
    /// For how long trouble that all hosts share is waited out.
    pub step_retry_s: f64,
    /// An exception that the script keeps raising between steps, as in an evaluation.
    pub script_error: Option<String>,
    /// The hosts that were left behind in the script's work after a step, each with that step.
    #[serde(default)]
    pub late_owners: Vec<(String, u64)>,
    /// The name of the leader, if this coordinator knows one.
    pub leader: Option<String>,
    /// This coordinator's Raft term.
    pub term: u64,
    /// The first term in which this process has known a leader.
    #[serde(default)]
    pub first_term: u64,
    /// The last log entry that this coordinator has applied.
    pub index: u64,
    /// Every coordinator, as this one sees it.
    pub coordinators: Vec<CoordinatorStatus>,
    /// How many hosts are in each condition.
    pub host_counts: HostCounts,
    /// Every host that has ever joined. Empty at [`Detail::Summary`].
    pub hosts: Vec<HostStatus>,
    /// The resyncs in progress, up to 4,096 of them.
    pub resyncs: Vec<Resync>,
    /// The latest evictions, oldest first: 256 of them, or 5 at [`Detail::Summary`].
    pub evictions: Vec<Eviction>,
    /// How many evictions of each cause the whole run has had.
    pub evictions_by_cause: Vec<(Cause, u64)>,
    /// Up to 256 machines that are late, have failed or have unusual versions, with the worst first.
    /// This and the next three are empty at [`Detail::Summary`].
    pub suspects: Vec<Suspect>,
    /// The libraries, the driver and the accelerator that most machines have.
    pub versions: Option<String>,
    /// The hosts, machines and domains that get no slots.
    pub cordons: Vec<Cordon>,
    /// How long each phase of a step has last taken.
    pub phases: Vec<PhaseTime>,
    /// Where the time of the latest steps went. Only a leader has it, and only at [`Detail::Profile`] and,
    /// without the single steps, at [`Detail::Overview`].
    pub profile: Option<Profile>,
    /// Where the time of the launch and of the latest recoveries went. Only a leader has it, and only at
    /// [`Detail::Arrivals`] and, with one recovery, at [`Detail::Overview`].
    pub arrivals: ArrivalProfiles,
    /// The batches that were skipped.
    pub skipped: Skipped,
    /// How many batches were recomputed to check a machine, and what came of that.
    pub checks: CheckCounts,
    /// The newest checkpoint of each tier.
    pub checkpoints: Checkpoints,
    /// The rewinds, rollbacks, resizes and changes of settings so far, oldest first.
    pub plan_events: Vec<PlanEvent>,
    /// How many updates the model has had. After a rewind it is less than `step`.
    pub updates: u64,
    /// The samples in all committed steps, or 0 if the script does not count them.
    #[serde(default)]
    pub samples: u64,
    /// The tokens in them, or 0 if the script does not count them.
    #[serde(default)]
    pub tokens: u64,
    /// The time that the run has trained for, and what part of that it has lost to each cause.
    #[serde(default)]
    pub totals: Totals,
    /// The number of groups of a resize that has not taken effect yet.
    pub wanted_groups: Option<u32>,
    /// Problems that an operator should know of, each in one sentence.
    pub warnings: Vec<String>,
    /// The stop that is under way.
    pub stopping: Option<Stopping>,
    /// The latest clean end, and what has become of the script's code after its loop.
    pub end: RunEnd,
    /// Whether the run has stopped with its last step saved and no exception standing, and, if it
    /// has finished, the code after the loop has too.
    pub is_success: bool,
    /// Whether the script has got all the steps that it wants.
    pub is_finished: bool,
    /// Whether the run is held only because its coordinators, or the last copies of a rank, are going.
    pub is_suspended: bool,
    /// For how long the script may evaluate.
    pub user_code_s: f64,
}

impl Status {
    /// Whether the step in flight has taken this much longer than three usual ones and its evaluation.
    pub fn is_overdue(&self, slack_s: f64) -> bool {
        let times = self.since_commit_s.zip(self.step_s);
        times.is_some_and(|(waited, usual)| waited - self.evaluated_s > 3.0 * usual + slack_s)
    }

    /// What to ask for next, while a status of [`Detail::Hosts`] lacks some hosts.
    pub fn rest(&self) -> Option<Detail> {
        let (listed, counts) = (self.hosts.len() as u32, self.host_counts.by_condition());
        (listed < counts.map(|(_, count)| count).sum()).then_some(Detail::HostsAfter(listed))
    }

    /// Adds the answer to [`Self::rest`]. Returns false if that lists nobody, as after a restart.
    pub fn add_rest(&mut self, rest: &Self) -> bool {
        self.hosts.extend_from_slice(&rest.hosts);
        !rest.hosts.is_empty()
    }

    /// Whether the coordinator that this status is from counts towards a majority.
    pub fn is_from_a_voter(&self) -> bool {
        let own = self.coordinators.iter().find(|other| other.name == self.coordinator);
        own.is_some_and(|own| {
            matches!(own.role, CoordinatorRole::Leader | CoordinatorRole::Follower)
        })
    }
}

/// The batches that the run has skipped. `spareline log` lists all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Skipped {
    /// How many there are in the whole run.
    pub total: u64,
    /// How many of them count against the budget at present.
    pub budget_used: u64,
    /// The run halts if it would have to skip more than this many in 1,000 steps.
    pub budget: u64,
    /// The last few, oldest first.
    pub latest: Vec<SkippedBatch>,
    /// A group that sits out keeps its batches for later. This many are unread because of that,
    /// compared with the group that has sat out least.
    pub unread: u64,
}

impl Skipped {
    /// The end of a sentence about a run that has stopped, if it has left out any data.
    pub fn note(&self) -> String {
        let unread = match self.unread {
            0 => String::new(),
            unread => format!("; groups that sat out left {unread} of their batches unread"),
        };
        let skipped = match self.total {
            0 => String::new(),
            1 => "; it skipped 1 batch, which `spareline log` names".into(),
            total => format!("; it skipped {total} batches, which `spareline log` names"),
        };
        skipped + &unread
    }
}

/// How much of a [`Status`] to ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    /// Everything but the list of hosts, so that the size does not grow with the cluster.
    Summary,
    /// Everything, including each host's status. A coordinator lists only so many in one answer, so
    /// that no commit waits for it, and a client asks for the [rest](Status::rest).
    Hosts,
    /// The next hosts, after this many.
    HostsAfter(u32),
    /// What the page draws: all hosts of a small run, and of a large one those of this group.
    Overview(Option<GroupId>),
    /// The summary, with the profile of this many of the latest steps.
    Profile(u32),
    /// The summary, with the profiles of the launch and of this many of the latest recoveries.
    Arrivals(u32),
}

/// What a run is doing, as operators are shown it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Display,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum State {
    /// No step has committed yet.
    #[default]
    Starting,
    /// Every group is at work.
    Training,
    /// Training goes on without some groups.
    Reduced,
    /// Training waits for groups or for coordinators, and resumes by itself.
    Paused,
    /// Loading a checkpoint, or replaying the log after it.
    Restoring,
    /// An operator has paused the run, and no step is in flight.
    Held,
    /// The run has ended cleanly.
    Stopped,
    /// The run cannot go on until an operator steps in.
    Halted,
}

/// How long a launcher that has had a signal waits for a stop: until the later of these times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stopping {
    /// From the signal, or from the beginning of the stop if that is later.
    pub limit_s: f64,
    /// From the time at which `saved_shards` last rose.
    pub standstill_s: f64,
    /// Rises with each shard that this leader has had copied or uploaded.
    pub saved_shards: usize,
}

/// How far a restore has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreProgress {
    /// The step of the checkpoint, or 0 for the seed.
    pub from: Step,
    /// How far the replay has come. It ends at [`Status::step`].
    pub at: Step,
    /// The fraction of the checkpoint that hosts have loaded, from 0 to 1.
    pub loaded: f32,
}

/// One coordinator, as another sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// Its name in the configuration.
    pub name: String,
    /// Where it is reached.
    pub address: String,
    /// Whether it leads, follows or is missing.
    pub role: CoordinatorRole,
}

/// What a coordinator currently does in Raft.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CoordinatorRole {
    /// It leads the current term.
    Leader,
    /// It counts towards a majority, and does not lead.
    Follower,
    /// It has restarted, and may not vote until it is sure that its disk lacks no commit.
    Gated,
    /// It has no connection or has gone silent.
    Unreachable,
}

/// How many hosts are in each [`Condition`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCounts {
    /// The hosts in [`Condition::Training`].
    pub training: u32,
    /// The hosts in [`Condition::Standby`].
    pub standby: u32,
    /// The hosts in [`Condition::Resyncing`].
    pub resyncing: u32,
    /// The hosts in [`Condition::Loading`].
    pub loading: u32,
    /// The hosts in [`Condition::Spare`].
    pub spare: u32,
    /// The hosts in [`Condition::Quarantined`].
    pub quarantined: u32,
    /// The hosts in [`Condition::Cordoned`].
    pub cordoned: u32,
    /// The hosts in [`Condition::Hung`].
    pub hung: u32,
    /// The hosts in [`Condition::Down`].
    pub down: u32,
    /// The hosts in [`Condition::Left`].
    pub left: u32,
    /// Slots without a live host.
    pub vacant_slots: u32,
    /// The groups that are training, or are ready to.
    pub ready_groups: u32,
}

impl HostCounts {
    /// Each condition with its number of hosts.
    pub fn by_condition(mut self) -> impl Iterator<Item = (Condition, u32)> {
        Condition::VARIANTS.iter().map(move |&condition| (condition, *self.count_of(condition)))
    }

    /// How many hosts are neither down nor have left.
    pub fn live(self) -> u32 {
        self.by_condition().map(|(_, count)| count).sum::<u32>() - self.down - self.left
    }

    fn count_of(&mut self, condition: Condition) -> &mut u32 {
        match condition {
            Condition::Training => &mut self.training,
            Condition::Standby => &mut self.standby,
            Condition::Resyncing => &mut self.resyncing,
            Condition::Loading => &mut self.loading,
            Condition::Spare => &mut self.spare,
            Condition::Quarantined => &mut self.quarantined,
            Condition::Cordoned => &mut self.cordoned,
            Condition::Hung => &mut self.hung,
            Condition::Down => &mut self.down,
            Condition::Left => &mut self.left,
        }
    }
}

/// One host, as operators are shown it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostStatus {
    /// The host's name.
    pub name: String,
    /// The name of its machine.
    pub machine: String,
    /// The name of its failure domain.
    pub domain: String,
    /// The slot that it holds. A replacement holds none yet.
    pub slot: Option<Slot>,
    /// What it is doing.
    pub condition: Condition,
    /// Whether an operator has drained this process. A restart of the host ends that.
    pub is_draining: bool,
    /// Whether it, its machine or its domain is cordoned.
    pub is_cordoned: bool,
    /// The fault that it was last blamed for, until it trains again.
    pub fault: Option<String>,
    /// Where its peers reach it.
    pub address: Option<std::net::SocketAddr>,
    /// Its process's [`spareline_protocol::Incarnation`], as 16 hex digits.
    pub incarnation: Option<String>,
    /// The step of its state, if it has a complete one.
    pub step: Option<Step>,
}

/// What a host is doing, as operators are shown it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Condition {
    /// Its group is among the participants.
    Training,
    /// It has its state, but its group is not participating or the run is paused.
    Standby,
    /// It fetches its state from peers.
    Resyncing,
    /// It gets its state from the seed or from a checkpoint.
    Loading,
    /// It is ready to take a slot.
    Spare,
    /// It is alive, but has failed too recently to be given work.
    Quarantined,
    /// It is alive, and gets no slot because of a cordon.
    Cordoned,
    /// It sends heartbeats, but its trainer has not returned from the work that it was evicted in.
    Hung,
    /// It is dead or silent.
    Down,
    /// It was drained, or dismissed at the end of the run.
    Left,
}

/// A machine that an operator should look at.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspect {
    /// The machine's name.
    pub machine: String,
    /// The name of its failure domain.
    pub domain: String,
    /// The one of its hosts that counts most against it.
    pub worst_host: Option<String>,
    /// By what part of a step it has lately come after the median group.
    pub lateness: f64,
    /// The phase in which its delays have cost most.
    pub late_in: Option<StepPhase>,
    /// For how long commits have waited for it, since it began to stand out under this leader.
    #[serde(default)]
    pub cost_s: f64,
    /// What the leader has done, if that cost has exceeded the price of a swap.
    #[serde(default)]
    pub remedy: Option<Remedy>,
    /// How often its hosts were evicted in the whole run.
    pub evictions: u32,
    /// What it has in the place of [`Status::versions`], if it differs.
    pub versions: Option<String>,
}

/// What the leader does about a slow machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Remedy {
    /// No faster spare can take over, and the run is no faster without its group, or needs that.
    NoSpare,
    /// A spare is preparing to take over.
    Swapping,
    /// A spare has taken over.
    Swapped,
    /// Its group sits out.
    LeftOut,
    /// It is as slow as the machine that it has replaced, so the next swap is put off.
    PutOff,
    /// It was swapped, but its successor is no faster.
    Cleared,
}

/// How long one phase of a step took in a recent step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseTime {
    /// The phase's name.
    pub phase: String,
    /// The mean over the workers.
    pub mean_s: f64,
    /// On the slowest worker.
    pub slowest_s: f64,
}

/// A host that is fetching its state from peers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resync {
    /// The host's name.
    pub host: String,
    /// The slot that it holds, or will take over.
    pub slot: Slot,
    /// The fraction of its state that it has received, from 0 to 1.
    pub progress: f32,
    /// The host that sent the latest chunk.
    pub recovery_source: Option<String>,
}

/// A host that the leader blamed, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    /// Counts the run's evictions, from 1.
    pub number: u64,
    /// The last step that was committed before it.
    pub after_step: Step,
    /// When it was logged, in Unix seconds.
    pub t: Option<u64>,
    /// The slot that the host held, or was about to take over.
    pub slot: Option<Slot>,
    /// The host's name.
    pub host: String,
    /// What the leader measured, and the limit that applied.
    pub reason: String,
}

impl std::fmt::Display for Eviction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.slot {
            Some(slot) => write!(f, "{slot} on {}: {}", self.host, self.reason),
            None => write!(f, "{}: {}", self.host, self.reason),
        }
    }
}

/// The newest complete checkpoint of each tier.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The steps between two saves, or 0 if the run saves only on request.
    pub every_steps: u64,
    /// The tier on the hosts' disks.
    pub disks: TierStatus,
    /// The tier in the store, or `None` if the run has no store.
    pub store: Option<TierStatus>,
    /// The newest checkpoints that have lost a copy on the hosts' disks, and are not in the store.
    #[serde(default)]
    pub fragile: Vec<Step>,
    /// The steps of the checkpoints that are pinned.
    pub pinned: Vec<Step>,
    /// How many steps since the newest checkpoint have no stored sum. A restore would have to
    /// compute them again, which needs deterministic kernels.
    pub steps_without_stored_sum: u64,
    /// The store has not been told of the latest rewind, divergence or loss, so its newest
    /// checkpoint may have weights that the run has left behind, and nothing there marks it.
    pub is_store_outdated: bool,
    /// Whether a host is looking for the store's newest checkpoint, so that `store` may be too hopeful.
    #[serde(default)]
    pub is_confirming_store: bool,
    /// Whether no host was left to look, or could read it, so that `store` is only the log's word.
    #[serde(default)]
    pub is_store_unchecked: bool,
    /// The pinned checkpoints that the hosts' disks have, and the run's store lacks.
    #[serde(default)]
    pub pinned_only_on_disks: Vec<Step>,
    /// Where the hosts find the store.
    #[serde(default)]
    pub store_location: Option<String>,
    /// The checkpoint of another run that is this one's step 0.
    #[serde(default)]
    pub origin: Option<Origin>,
}

impl Checkpoints {
    /// What [`Self::is_store_outdated`] means for an operator.
    pub const STORE_OUTDATED: &str = "the store does not know of the latest rewind, divergence or loss, \
        so `export` and `--from-store` would take weights from it that the run has left behind";

    /// Says which tier lacks `step` or a pinned checkpoint, if one does. A checkpoint reaches the store from the disks.
    pub fn shortfall(&self, step: Step) -> Option<String> {
        let fragile = self.disks.step.filter(|it| self.fragile.contains(it));
        let lacks_copy = fragile.map(|it| format!("checkpoint {it} is no longer on two hosts"));
        self.shortfall_of_step(step).or(lacks_copy).or_else(|| {
            let steps: Vec<_> = self.pinned_only_on_disks.iter().map(Step::to_string).collect();
            let steps = (!steps.is_empty()).then(|| steps.join(", "))?;
            Some(format!("these pinned checkpoints did not reach the store: {steps}"))
        })
    }

    fn shortfall_of_step(&self, step: Step) -> Option<String> {
        if self.is_store_outdated {
            return Some(Self::STORE_OUTDATED.into());
        }
        let (name, tier) =
            self.store.map_or(("the hosts' disks", self.disks), |it| ("the store", it));
        let newest = match tier.step {
            _ if tier.step.unwrap_or_default() >= step => return None,
            // The run has been rewound to that checkpoint, and has not trained since.
            Some(_) if tier.age_steps == 0 => return None,
            Some(newest) => format!("the newest checkpoint there is of step {newest}"),
            None => "there is no checkpoint there".into(),
        };
        // A later one that could not be read may still be whole.
        Some(format!(
            "step {step} did not reach {name}; not counting any that are in doubt, {newest}"
        ))
    }
}

/// The newest complete checkpoint of one tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TierStatus {
    /// Its step, or `None` if the tier has no checkpoint.
    pub step: Option<Step>,
    /// The steps that a restore from this tier would replay.
    pub age_steps: u64,
}
