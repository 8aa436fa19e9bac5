//! How a run is doing, as `spareline status`, the page and the metrics tell it.

pub(crate) mod builder;
pub(crate) mod hosts;

use serde::{Deserialize, Serialize};
use spareline_protocol::{Generation, GroupId, Slot, Step};
use strum::{Display, IntoStaticStr, VariantArray};

/// One coordinator's picture of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The coordinator that drew this picture.
    pub coordinator: String,
    /// Whether it leads, with a majority behind it. If not, all else here may be out of date.
    pub current: bool,
    pub run: String,
    /// 16 hex digits, once the log has begun.
    pub run_id: Option<String>,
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
    /// The step after which the training script ends, if it has named one.
    pub last_step: Option<Step>,
    pub generation: Generation,
    /// How often the run has fallen back to a checkpoint.
    pub restores: u64,
    pub restore: Option<RestoreProgress>,
    pub groups: u32,
    pub min_groups: u32,
    pub hosts_per_group: u32,
    pub hosts_per_domain: u32,
    /// The groups at work on the step in flight.
    pub participants: Vec<GroupId>,
    pub loss: Option<f32>,
    /// The median time between recent commits.
    pub step_s: Option<f64>,
    pub since_commit_s: Option<f64>,
    pub leader: Option<String>,
    pub term: u64,
    /// The last log entry that this coordinator has applied.
    pub index: u64,
    pub coordinators: Vec<CoordinatorStatus>,
    pub host_counts: HostCounts,
    /// Every host that has ever joined. Empty at [`Detail::Summary`].
    pub hosts: Vec<HostStatus>,
    pub resyncs: Vec<Resync>,
    /// The latest evictions, oldest first: 256 of them, or 5 at [`Detail::Summary`].
    pub evictions: Vec<Eviction>,
    pub checkpoints: Checkpoints,
    pub warnings: Vec<String>,
}

impl Status {
    /// Whether the coordinator that drew this counts towards a majority.
    pub fn is_from_a_voter(&self) -> bool {
        let own = self.coordinators.iter().find(|other| other.name == self.coordinator);
        own.is_some_and(|own| {
            matches!(own.role, CoordinatorRole::Leader | CoordinatorRole::Follower)
        })
    }
}

/// How much of a [`Status`] to ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    /// All but the list of hosts, so that its size does not grow with the cluster.
    Summary,
    Hosts,
}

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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreProgress {
    /// The step of the checkpoint, or 0 for the seed.
    pub from: Step,
    /// How far the replay has come. It ends at [`Status::step`].
    pub at: Step,
    /// The share of the checkpoint that hosts have loaded, from 0 to 1.
    pub loaded: f32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    pub name: String,
    pub address: String,
    pub role: CoordinatorRole,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CoordinatorRole {
    Leader,
    Follower,
    /// It has restarted, and may not vote until it is sure that it has forgotten nothing.
    Gated,
    Unreachable,
}

/// How many hosts there are of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCounts {
    pub training: u32,
    pub standby: u32,
    pub resyncing: u32,
    pub loading: u32,
    pub spare: u32,
    pub quarantined: u32,
    pub down: u32,
    pub left: u32,
    /// Slots without a live host.
    pub vacant_slots: u32,
    /// Groups that train, or could.
    pub ready_groups: u32,
}

impl HostCounts {
    pub fn by_condition(mut self) -> impl Iterator<Item = (Condition, u32)> {
        Condition::VARIANTS.iter().map(move |&condition| (condition, *self.count_of(condition)))
    }

    fn count_of(&mut self, condition: Condition) -> &mut u32 {
        match condition {
            Condition::Training => &mut self.training,
            Condition::Standby => &mut self.standby,
            Condition::Resyncing => &mut self.resyncing,
            Condition::Loading => &mut self.loading,
            Condition::Spare => &mut self.spare,
            Condition::Quarantined => &mut self.quarantined,
            Condition::Down => &mut self.down,
            Condition::Left => &mut self.left,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: String,
    pub domain: String,
    /// The slot that it holds. A replacement holds none yet.
    pub slot: Option<Slot>,
    pub condition: Condition,
    /// What it was last blamed for, until it is back at work.
    pub fault: Option<String>,
    /// Where its peers reach it.
    pub address: Option<std::net::SocketAddr>,
    /// Its process's [`spareline_protocol::Incarnation`], as 16 hex digits.
    pub incarnation: Option<String>,
    /// The step of the whole slice that it holds.
    pub step: Option<Step>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Condition {
    /// Its group is among the participants.
    Training,
    /// It holds its slice, while its group is out or the run is paused.
    Standby,
    /// It gathers its slice from peers.
    Resyncing,
    /// It gets its slice from the seed or from a checkpoint.
    Loading,
    /// It is ready to take a slot.
    Spare,
    /// It is alive, but has failed too recently to be given work.
    Quarantined,
    /// It is dead or silent.
    Down,
    /// It was drained, or sent home at the end of the run.
    Left,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resync {
    pub host: String,
    pub slot: Slot,
    /// From 0 to 1.
    pub progress: f32,
    /// The host that gave the latest share.
    pub recovery_source: Option<String>,
}

/// A host that the leader blamed, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    /// Counts the run's evictions, from 1.
    pub number: u64,
    /// The last step that was committed before it.
    pub after_step: Step,
    pub slot: Option<Slot>,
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
    /// 0: only on request.
    pub every_steps: u64,
    pub disks: TierStatus,
    /// `None` if the run has no store.
    pub store: Option<TierStatus>,
}

impl Checkpoints {
    /// Says which tier lacks `step`, if one does. A checkpoint reaches the store from the disks.
    pub fn shortfall(&self, step: Step) -> Option<String> {
        let (name, tier) =
            self.store.map_or(("the hosts' disks", self.disks), |it| ("the store", it));
        let newest = match tier.step {
            _ if tier.step.unwrap_or_default() >= step => return None,
            Some(newest) => format!("the newest checkpoint there is of step {newest}"),
            None => "there is no checkpoint there".into(),
        };
        Some(format!("step {step} did not reach {name}; {newest}"))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TierStatus {
    pub step: Option<Step>,
    /// The steps that a restore from this tier would replay.
    pub age_steps: u64,
}
