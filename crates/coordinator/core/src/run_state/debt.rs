//! What is [owed](spareline_protocol::Owed) for the latest step. `owed` has the rules.

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, Hook, Incarnation, RestoreId, Step};

/// The debt for the last committed step. Each commit replaces it, so it needs no entry of its own
/// unless its owner is lost or somebody waits for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Debt {
    /// The step.
    pub step: Step,
    /// The group that owes it, or did until it was lost.
    pub owner: GroupId,
    /// The processes of that group, which may have lost their slots since.
    pub processes: Vec<Incarnation>,
    /// Those of each earlier owner. One that was only late may yet finish.
    #[serde(default)]
    pub earlier: Vec<Vec<Incarnation>>,
    /// Whether a step can commit without waiting for these processes.
    pub is_lost: bool,
    /// See [`spareline_protocol::Owed::handovers`].
    pub handovers: u32,
    /// See [`spareline_protocol::Owed::is_with_deputy`].
    #[serde(default)]
    pub is_with_deputy: bool,
    /// What has become of the script's hook.
    #[serde(default)]
    pub hook: Hook,
    /// The run's restore and the group's version when it became the owner.
    pub(super) since: (RestoreId, u64),
}

impl Debt {
    /// The processes of each group that has owned it.
    pub fn owners(&self) -> impl Iterator<Item = &Vec<Incarnation>> {
        self.earlier.iter().chain([&self.processes])
    }
}

/// A debt that the run has gone on without. No other group has those weights any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unfinished {
    /// The step.
    pub step: Step,
    /// The processes of each group that has owned it.
    pub owners: Vec<Vec<Incarnation>>,
    /// Whether it is only the script's hook. Another group has been given the rest.
    #[serde(default)]
    pub is_hook: bool,
    /// Whether none of them seems able to finish it.
    pub is_lost: bool,
    /// Whether the exit status of a job has accounted for it.
    pub(super) is_judged: bool,
}

/// What becomes of a debt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Settlement {
    /// The owner has finished.
    Finished,
    /// The owner is alive and only late. It finishes by itself, and the run goes on.
    LeftToOwner,
    /// So many owners were lost that the work itself is the likely cause, or the one that it was left
    /// to is lost. The job that finishes the run fails.
    GivenUp,
    /// This participant is the next owner.
    HandedOver(GroupId),
    /// This deputy, which waits in the script's hook, is the next owner.
    ToDeputy(GroupId),
    /// That deputy is ready for its next step, but has not done the work that follows the hook.
    RestToDeputy,
    /// The rest of the work stays owed, but no deputy waits any longer.
    Hook(Hook),
}
