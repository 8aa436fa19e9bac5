//! What a host is doing, as it tells the leader with every heartbeat.
//!
//! The leader's failure detector compares these reports with each other. It never has to infer
//! what a host is doing, or whom that host is waiting for.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// What a host is doing at the moment of a report. All times are by the host's own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// What the host is doing.
    pub phase: HostPhase,
    /// The time since the host last made progress. It restarts when the phase changes, when the
    /// trainer begins a task, and when data arrives that the host was waiting for.
    pub elapsed: Duration,
    /// What the host needs before it can go on, or `None` if it depends on nobody.
    pub waits_for: Option<Blocker>,
    /// How long ago the trainer was told to abort its task, if it has still not returned.
    pub cancelled_for: Option<Duration>,
    /// Whether the script takes long, but has lately called modules or moved data.
    pub is_at_work: bool,
    /// How many collectives the trainer has entered in its current or latest set-up, rendezvous or
    /// forward and backward pass, in all of its process groups together.
    pub collectives: u32,
    /// How long the trainer has been blocked in those collectives.
    pub blocked: Duration,
    /// The version of the host's group that the host knows of, or 0 if it has no assignment.
    pub group_version: u64,
    /// How long each phase took when this host last completed it. The deadlines need this before any vote.
    pub times: PhaseTimes,
}

/// The parts of an [`Activity`] that change all the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseProgress {
    phase: HostPhase,
    elapsed: Duration,
    waits_for: Option<Blocker>,
    collectives: u32,
    blocked: Duration,
}

impl Activity {
    /// The parts that change all the time.
    pub fn progress(&self) -> PhaseProgress {
        let Self { phase, elapsed, waits_for, collectives, blocked, .. } = *self;
        PhaseProgress { phase, elapsed, waits_for, collectives, blocked }
    }

    /// Replaces those parts.
    pub fn update(
        &mut self,
        PhaseProgress { phase, elapsed, waits_for, collectives, blocked }: PhaseProgress,
    ) {
        (self.phase, self.elapsed, self.waits_for) = (phase, elapsed, waits_for);
        (self.collectives, self.blocked) = (collectives, blocked);
    }
}

/// The things that a host can be doing. A step goes through them from `Snapshot` on, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostPhase {
    /// The host has nothing to do.
    #[default]
    Idle,
    /// The trainer builds its model, or runs its warm-up pass alone.
    Init,
    /// The host fetches or installs what its state lacks: chunks, checkpoint shards or the
    /// reduced gradients of steps that it missed.
    Resync,
    /// The trainer computes the checksum of its state outside of a step.
    Checksum,
    /// The trainer forms a process group with the other ranks of its group.
    Rendezvous,
    /// An update is ready, but a copy of the state for a checkpoint or a peer must finish first.
    Snapshot,
    /// The optimizer applies a committed step.
    Update,
    /// The training script runs code of its own between two steps, such as an evaluation.
    UserCode,
    /// The trainer waits for its data loader.
    LoadBatch,
    /// The trainer runs a forward and backward pass, even if some gradients have left already.
    Compute,
    /// The host has its whole gradient, and exchanges it with the other groups.
    Reduce,
    /// The trainer sends its state and the sum to a returning group, or is in such a group.
    Transfer,
}

impl HostPhase {
    const COUNT: usize = Self::Transfer as usize + 1;
}

impl fmt::Display for HostPhase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Idle => "idle",
            Self::Init => "model initialization",
            Self::Resync => "resync",
            Self::Checksum => "checksum",
            Self::Rendezvous => "rendezvous",
            Self::Snapshot => "snapshot",
            Self::Update => "update",
            Self::UserCode => "user code",
            Self::LoadBatch => "data loading",
            Self::Compute => "compute",
            Self::Reduce => "gradient reduction",
            Self::Transfer => "state transfer",
        })
    }
}

/// Whom a host is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blocker {
    /// The trainer is blocked in a collective with other ranks of its group.
    Collective,
    /// The host waits for gradients or state from hosts of other groups, or from storage.
    /// During a pass, it means that the device waits for them, and may be unable to go on.
    Peers,
    /// The host has voted, and waits for the leader to commit the step.
    Leader,
}

/// One duration for each [`HostPhase`], kept in whole milliseconds so that reports stay small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseTimes([u32; HostPhase::COUNT]);

impl PhaseTimes {
    /// How long the phase took, or `None` if the host has never completed it.
    pub fn get(&self, phase: HostPhase) -> Option<Duration> {
        let millis = self.0[phase as usize];
        (millis > 0).then(|| Duration::from_millis(millis.into()))
    }

    /// For each phase, the longer of the two times.
    pub fn longest(self, other: Self) -> Self {
        Self(std::array::from_fn(|phase| self.0[phase].max(other.0[phase])))
    }

    /// Records a phase that ended without being cancelled. `Init` consists of several tasks, of
    /// which the longest counts.
    pub fn record(&mut self, phase: HostPhase, took: Duration) {
        let millis = u32::try_from(took.as_millis()).unwrap_or(u32::MAX).max(1);
        let kept = &mut self.0[phase as usize];
        *kept = if phase == HostPhase::Init { millis.max(*kept) } else { millis };
    }
}
