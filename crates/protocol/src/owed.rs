//! What a script does after a step, such as logging it, evaluating or saving, is *owed* until one
//! group has finished it. That group is the step's *owner*. The next step does not commit before, so
//! every group still has the weights if the owner is lost.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Step};

/// The debt for the step before a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// `None` from the loss of an owner until the log names the next.
    pub owner: Option<GroupId>,
    /// How often the step has passed to another owner. The first needs no telling: it is the step's
    /// main group. Each later one is given the step again.
    pub handovers: u32,
}

/// How far a host's script is with what follows its steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowUp {
    /// The latest step that it has finished as an owner, or 0.
    pub finished: Step,
    /// It begins no pass until this step is no longer owed, or is its own group's.
    pub awaits: Option<Step>,
    /// Whether it asks for the step even if the owner is only late, and may yet finish.
    pub takes_from_late_owner: bool,
    /// The step of a shared evaluation that it has begun, and whose end it has not heard of.
    pub evaluates: Option<Step>,
}
