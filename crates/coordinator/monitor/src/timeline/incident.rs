//! One disturbance of the run, from the stall that it caused until its groups are back.

use std::collections::BTreeSet;

use serde::Serialize;
use spareline_protocol::{GroupSet, Slot, Step};

const CAUSES_MAX: usize = 3;
const PHASES_MAX: usize = 12;

/// Whatever goes wrong between two commits is one incident, as its costs cannot be told apart.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Incident {
    /// Its number, counted from 1.
    pub id: u64,
    /// What went wrong, the most serious first.
    pub causes: Vec<String>,
    /// How many further causes there were.
    pub causes_left_out: u32,
    /// The last step that committed before it.
    pub step: Step,
    /// When its step was due, in Unix seconds.
    pub started_t: f64,
    /// When the last of its groups was back.
    pub ended_t: Option<f64>,
    /// What it has gone through, oldest first.
    pub phases: Vec<IncidentPhase>,
    /// The cost in seconds of the whole run's work. A stall counts fully, and an absent group
    /// counts as its fraction of all groups.
    pub cost_s: f64,
    /// The groups that it took out, and that are not back yet.
    #[serde(skip)]
    pub(super) groups: GroupSet,
    #[serde(skip)]
    pub(super) vacant: BTreeSet<Slot>,
}

/// A part of an incident, which lasts until the next one starts.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct IncidentPhase {
    /// What the run was waiting for.
    pub kind: PhaseKind,
    /// In Unix seconds.
    pub started_t: f64,
}

/// What the run waits for during a part of an incident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseKind {
    /// The fault is being noticed, and the step redone.
    Stalled,
    /// Too few groups are ready for a quorum.
    Paused,
    /// Hosts load a checkpoint.
    Loading,
    /// The steps after that checkpoint are replayed.
    Replaying,
    /// The others train, and a slot waits for a spare or for its own host.
    Vacant,
    /// The others train, and the absent groups' hosts copy the state.
    Resyncing,
}

impl Incident {
    pub(super) fn add_cause(&mut self, cause: String) {
        if self.causes.len() < CAUSES_MAX {
            self.causes.push(cause);
        } else {
            self.causes_left_out += 1;
        }
    }

    /// Puts a more serious cause before the others.
    pub(super) fn headline(&mut self, cause: String) {
        self.causes.insert(0, cause);
        if self.causes.len() > CAUSES_MAX {
            self.causes.pop();
            self.causes_left_out += 1;
        }
    }

    pub(super) fn enter(&mut self, kind: PhaseKind, t: f64) {
        if self.phases.last().is_some_and(|phase| phase.kind == kind) {
            return;
        }
        self.phases.truncate(PHASES_MAX - 1);
        self.phases.push(IncidentPhase { kind, started_t: t });
    }

    /// Ends the incident, or else enters the phase that its absent groups are in.
    pub(super) fn review(&mut self, t: f64) {
        self.vacant.retain(|slot| self.groups.contains(slot.group));
        if self.groups.is_empty() {
            self.ended_t = Some(t);
        } else if self.vacant.is_empty() {
            self.enter(PhaseKind::Resyncing, t);
        } else {
            self.enter(PhaseKind::Vacant, t);
        }
    }
}
