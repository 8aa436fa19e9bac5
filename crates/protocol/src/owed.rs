//! What a script does after a step, such as logging it, evaluating or saving, is *owed* until one
//! group has finished it. That group is the step's *owner*. The next step does not commit before, so
//! every group still has the weights if the owner is lost.
//!
//! The first part of that work is the script's *hook*, `on_step`. It changes the state, so no process
//! can call it twice. Two other groups, the *deputies*, therefore wait inside their own call, at the
//! point where it asks who is the main group. They go on when the owner has left its call. If the
//! owner is lost before, the log makes one of them the owner, and its call does the work.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Step};

/// How many groups wait in a step's hook for its main group.
pub const DEPUTIES: u32 = 2;

/// The debt for the step before a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// `None` from the loss of an owner until the log names the next.
    pub owner: Option<GroupId>,
    /// How often the step has passed to another owner. The first needs no telling: it is the step's
    /// main group. Each later one is given the step again.
    pub handovers: u32,
    /// Whether the owner has got the step as a deputy, and so is not to be given it again yet.
    pub is_with_deputy: bool,
    /// What has become of the step's hook.
    pub hook: Hook,
}

/// What the log knows of a step's hook.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hook {
    /// Nothing. Without a fault it stays so, since the main group tells its deputies directly.
    #[default]
    Open,
    /// The deputies have been sent on without it, so that the run can be saved.
    Released,
    /// The step has passed to a group that could no longer do the hook's work, so the job will fail.
    Lost,
    /// An owner has finished it.
    Finished,
}

/// What a host knows of a step's hook.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HookReport {
    /// An owner has finished it in this host's lane.
    Finished,
    /// The host has been given the step after its own call, which had work for the main group.
    Lost,
    /// The host is a deputy, and has not heard that.
    Open {
        /// Whether its script waits for the answer.
        is_waiting: bool,
        /// Whether it takes that answer only from the log, and no longer from the main group.
        goes_by_log: bool,
    },
}

/// How far a host's script is with what follows its steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowUp {
    /// The latest step that it has finished as an owner, or 0.
    pub finished: Step,
    /// After how many handovers it was given that step. It may have had another rank after each.
    pub finished_after: u32,
    /// It begins no pass until this step is no longer owed, or is its own group's.
    pub awaits: Option<Step>,
    /// Whether it asks for the step even if the owner is only late, and may yet finish.
    pub takes_from_late_owner: bool,
    /// The step of a shared evaluation that it has begun, and whose end it has not heard of.
    pub evaluates: Option<Step>,
    /// The latest step whose hook it has finished as an owner, or 0. It may have lost its slot since.
    pub hooked: Step,
    /// For the latest step, and only after a fault, in a pause, or in a long wait.
    pub hook: Option<(Step, HookReport)>,
}
