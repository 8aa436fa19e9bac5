//! The replicated state machine: what every coordinator knows after applying the same log.
//!
//! The leader only proposes. Whether a step commits is decided here, in log order, which is what
//! settles a race between a commit and a fence, or between two leaders.

mod apply;
mod assignments;
mod catalog;
mod entry;
mod evidence;
mod step_log;

use std::{collections::VecDeque, time::Duration};

pub use assignments::*;
pub use catalog::*;
pub use entry::*;
pub use evidence::*;
use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Ending, Generation, GroupSet, LogId, Model, RestoreId, Round, RunId, RunSpec, Step, StepRecord,
};
pub use step_log::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunState {
    run: RunId,
    spec: RunSpec,
    model: Option<Model>,
    /// The last entry applied.
    log_id: LogId,
    assignments: Assignments,
    catalog: Catalog,
    steps: StepLog,

    generation: Generation,
    participants: GroupSet,
    /// The last participant set that was not empty.
    participants_before_pause: GroupSet,
    /// The run has had no participant set since it began or last ended.
    starting_up: bool,
    restore: RestoreId,
    /// The checkpoint of the last restore.
    restored_from: Step,
    /// No step has been settled since the start or the last restore.
    loading: bool,
    /// The step that the hosts' state is at. Behind the step log only in a replay.
    position: Step,
    /// By group, how many of the steps up to `position` do not list it.
    absences: Vec<u64>,
    /// For hosts that reconnect.
    recent: VecDeque<StepRecord>,
    /// The latest faults, oldest first.
    faults: VecDeque<FaultRecord>,
    diverged: Vec<Step>,
    loss: Option<f32>,
    step_time: Duration,

    /// The step after which the hosts' training script ends.
    last_step: Option<Step>,
    /// A script has declared training finished, and the run has not been resumed since it ended.
    finishing: bool,
    /// A script may ask to stop again while it replays a step. The run has already gone past the
    /// steps up to this one, or has finished there once, so such a request is ignored.
    stops_outdated_until: Step,
    hold: Option<Hold>,
    ending: Option<Ending>,
    /// The last ending, for hosts that were away when it was announced.
    last_ending: Option<Ending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub after: Step,
    pub then_stop: bool,
}

/// What the run is doing, in a word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waiting for the first quorum.
    Starting,
    Training,
    /// Fewer than `min_groups` groups are ready.
    BelowQuorum,
    /// Hosts are loading this checkpoint.
    Loading(Step),
    Replaying,
    Held,
    /// Held, and saving in order to stop.
    Stopping,
    Ended(Ending),
}

impl Phase {
    /// Whether groups are working on a step. In every other phase the run is paused.
    pub fn is_working(&self) -> bool {
        matches!(self, Self::Training | Self::Replaying)
    }
}

impl RunState {
    pub fn new(run: RunId, spec: RunSpec, log_id: LogId) -> Self {
        Self {
            run,
            model: None,
            log_id,
            assignments: Assignments::new(&spec),
            catalog: Catalog::default(),
            steps: StepLog::default(),
            generation: Generation(0),
            participants: GroupSet::default(),
            participants_before_pause: GroupSet::default(),
            starting_up: true,
            restore: RestoreId(0),
            restored_from: Step(0),
            loading: true,
            position: Step(0),
            absences: vec![0; spec.groups as usize],
            recent: VecDeque::new(),
            faults: VecDeque::new(),
            diverged: Vec::new(),
            loss: None,
            step_time: Duration::ZERO,
            last_step: None,
            finishing: false,
            stops_outdated_until: Step(0),
            hold: None,
            ending: None,
            last_ending: None,
            spec,
        }
    }

    pub fn run(&self) -> RunId {
        self.run
    }

    pub fn spec(&self) -> &RunSpec {
        &self.spec
    }

    pub fn model(&self) -> Option<&Model> {
        self.model.as_ref()
    }

    pub fn log_id(&self) -> LogId {
        self.log_id
    }

    pub fn assignments(&self) -> &Assignments {
        &self.assignments
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn steps(&self) -> &StepLog {
        &self.steps
    }

    pub fn committed(&self) -> Step {
        self.steps.last()
    }

    /// The step that the hosts' state is at. Behind [`Self::committed`] only in a replay.
    pub fn position(&self) -> Step {
        self.position
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn participants(&self) -> &GroupSet {
        &self.participants
    }

    pub fn restore(&self) -> RestoreId {
        self.restore
    }

    pub fn is_starting_up(&self) -> bool {
        self.starting_up
    }

    pub fn restored_from(&self) -> Step {
        self.restored_from
    }

    pub fn is_loading(&self) -> bool {
        self.loading
    }

    /// The steps at which a replay left the logged state, with the run's consent.
    pub fn diverged(&self) -> &[Step] {
        &self.diverged
    }

    /// The step after which the hosts' training script ends.
    pub fn last_step(&self) -> Option<Step> {
        self.last_step
    }

    /// Whether a script has declared training finished, so that no further step will commit.
    pub fn is_finishing(&self) -> bool {
        self.finishing
    }

    /// Whether a request to stop, which a script made during this step, ends the run now.
    pub fn accepts_stop(&self, asked_in: Step) -> bool {
        self.position == self.committed() && asked_in > self.stops_outdated_until
    }

    /// The latest faults, oldest first.
    pub fn faults(&self) -> &VecDeque<FaultRecord> {
        &self.faults
    }

    pub fn loss(&self) -> Option<f32> {
        self.loss
    }

    pub fn step_time(&self) -> Duration {
        self.step_time
    }

    pub fn hold(&self) -> Option<Hold> {
        self.hold
    }

    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }

    pub fn last_ending(&self) -> Option<&Ending> {
        self.last_ending.as_ref()
    }

    /// The settled steps that a host which has heard of `heard` lacks, as far as they are kept.
    pub fn records_since(&self, heard: (RestoreId, Step)) -> Vec<StepRecord> {
        self.recent.iter().filter(|record| (record.restore, record.step) > heard).cloned().collect()
    }

    pub fn round(&self) -> Round {
        let step = self.position.next();
        let logged = self.steps.groups(step).filter(|_| !self.participants.is_empty());
        let groups = logged.unwrap_or(&self.participants).clone();
        Round {
            restore: self.restore,
            generation: self.generation,
            step,
            participants: self.participants.clone(),
            absences: groups.iter().map(|group| self.absences[group.index()]).collect(),
            groups,
            loading: self.loading,
        }
    }

    pub fn phase(&self) -> Phase {
        let is_paused = self.participants.is_empty();
        if let Some(ending) = &self.ending {
            Phase::Ended(ending.clone())
        } else if self.is_held() {
            let is_over = self.last_step.is_some_and(|last| self.position >= last);
            let stops = is_over || self.finishing || self.hold.is_some_and(|hold| hold.then_stop);
            if stops { Phase::Stopping } else { Phase::Held }
        } else if self.starting_up && (self.committed() == Step(0) || !self.loading) {
            Phase::Starting
        } else if is_paused && self.loading {
            Phase::Loading(self.position)
        } else if is_paused {
            Phase::BelowQuorum
        } else if self.position < self.committed() {
            Phase::Replaying
        } else {
            Phase::Training
        }
    }

    /// Whether the run has got as far as it was asked to. A replay always runs to its end.
    pub fn is_held(&self) -> bool {
        let mut limits = self.last_step.into_iter().chain(self.hold.map(|hold| hold.after));
        self.position == self.committed()
            && (self.finishing || limits.any(|limit| self.position >= limit))
    }
}

#[cfg(test)]
mod tests;
