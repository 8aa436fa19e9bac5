//! A simulated trainer's memory, and the task that it is running.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use spareline_host_core::{Done, GroupMembers, Task, Turn};
use spareline_protocol::{Generation, Peer, Slot, Step};

use crate::{model::Slice, state::node::Node, time::Time};

#[derive(Default)]
pub struct Trainer {
    pub slice: Slice,
    /// The slot that it last warmed up for.
    pub slot: Option<Slot>,
    /// The last step of each earlier version of the settings.
    pub settings_until: Vec<Step>,
    /// It has built the initial state but not hashed it yet. A bit that flipped now could not be
    /// detected.
    pub is_unchecked: bool,
    /// A bit has flipped in this process at some time.
    pub was_flipped: bool,
    /// A flip that stands for one in an optimizer's state. No pass reads that, and nor does the digest
    /// after a pass, so the host votes and finds it only in its update.
    pub unread_flip: Option<u64>,
    /// The steps whose updates will go wrong.
    pub bad_updates: BTreeSet<Step>,
    /// The step of its last pass, if a fault made one of its gradients in that step wrong.
    pub miscomputed_in: Option<Step>,
    /// The group that it last met with.
    pub members: Option<GroupMembers>,
    /// The only processes that it can compute with, if its process groups are native.
    pub tied_to: Vec<Peer>,
    /// The last step that it could not apply with that group.
    pub given_up: Step,
    /// How often that has happened since it last applied a step as a participant.
    pub updates_missed: u32,
    /// The generation whose communicator it has aborted in a transfer.
    pub aborted_lane: Option<Generation>,
    /// The bytes of the round's sum that the host has asked for, unless it wants all.
    pub stripe: Option<Vec<Range<usize>>>,
    /// The sum of its latest exchange, until an update overwrites that.
    pub on_device: Option<Vec<u32>>,
    /// The generation whose communicator has finished its latest exchange.
    pub working_lane: Option<Generation>,
    /// The communicator on which a gather has waited in vain.
    pub gather_given_up: Option<Generation>,
    pub stop: Stop,
    /// The script's work after a step, which comes before its next task.
    pub follow_up: Option<FollowUp>,
    /// The script's hook, while the update's answer waits for that.
    pub hook: Option<HookCall>,
    /// What the host has last said about the hook.
    pub turn: Option<(Step, Turn)>,
    /// The latest step whose hook has no more to do in this process.
    pub hooked: Step,
    /// The latest step whose pass it has held back for the owner of the step before.
    pub deferred: Step,
    pub task_began_at: Time,
    /// For how long its task has waited for declared work of the script's.
    pub user_code: Duration,
    pub running: Option<Running>,
    pub tasks_begun: u64,
    pub snapshots_open: u32,
}

/// A state that a host has given its script as the result of the run.
#[derive(Clone, Copy, Debug)]
pub struct ScriptResult {
    pub node: Node,
    pub is_main_group: bool,
    /// Whether it is the state that a replay of the log gives.
    pub is_right: bool,
}

/// Whether the script has called `run.stop()`.
#[derive(Clone, Copy, Default)]
pub enum Stop {
    #[default]
    NotAsked,
    Due,
    AskedIn(Step),
}

impl Stop {
    /// Returns the request that goes with the gradient of this step. A request lets the step in
    /// which it was made commit, so only later gradients carry it. A real script would not get as
    /// far as those before its request is logged.
    pub fn on_pass(&mut self, step: Step) -> Option<Step> {
        match *self {
            Self::AskedIn(asked_in) => return Some(asked_in).filter(|&it| it < step),
            Self::Due => *self = Self::AskedIn(step),
            Self::NotAsked => {}
        }
        None
    }
}

pub struct FollowUp {
    pub step: Step,
    pub left: Duration,
    pub progressed_at: Time,
}

pub struct HookCall {
    pub step: Step,
    pub done: Done,
    pub began_at: Time,
    /// `None` while it waits for its turn.
    pub has_turn: Option<bool>,
    pub is_main_group: bool,
    pub has_worked: bool,
    pub waited: Duration,
    pub user_code: Duration,
    pub left: Duration,
    pub progressed_at: Time,
    /// Its part of `Shape::rest_of_hook`.
    pub rest: Duration,
}

pub struct Running {
    pub task: Task,
    pub done_at: Time,
    pub is_cancelled: bool,
    /// All ranks have begun this pass, and nothing takes them out of its native collectives.
    pub is_inside: bool,
    /// The script holds this pass back.
    pub is_deferred: bool,
    /// The script has been given the step that this task repeats.
    pub is_repeated: bool,
    /// When it had done its own part, and began to wait for the rest of its group.
    pub blocked_since: Option<Time>,
    /// For how long it has been looking for a dead path.
    pub probed_for: Duration,
}

impl Trainer {
    pub fn toggle_unread_flip(&mut self) {
        self.unread_flip.into_iter().for_each(|which| self.slice.flip(which));
    }

    pub fn applying(&self) -> Option<Step> {
        if let Task::Apply { step, .. } = self.running.as_ref()?.task { Some(step) } else { None }
    }
}
