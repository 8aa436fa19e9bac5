//! What the run state remembers in order to decide on a rollback. `rollbacks` has the rules.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, GroupId, GroupSet, HostId, Step, Summary, mix};

/// What the passes of a committed step came to. A replay that computes it again is compared with this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedPasses {
    /// See [`VoteResult::fingerprint`](super::VoteResult::fingerprint).
    pub fingerprint: Digest,
    /// See [`Self::extras_of`]. Earlier releases have not logged it.
    #[serde(default)]
    pub extras: Option<Digest>,
    /// The norm of each batch's gradient, in ascending order of group.
    pub norms: Vec<f64>,
    /// See [`spareline_protocol::StepSize::samples`].
    #[serde(default)]
    pub samples: u64,
}

impl LoggedPasses {
    /// One hash of every batch's [`Summary::extras_hash`].
    pub fn extras_of(passes: &[(GroupId, Summary)]) -> Digest {
        Digest(passes.iter().map(|(_, it)| it.extras_hash).fold(0, mix))
    }
}

/// The next step of a replay has been computed again, and has come to other bits than at first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impasse {
    /// That step.
    pub step: Step,
    /// Whether its norms are further from the logged ones than `tolerance` allows.
    pub has_changed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rollbacks {
    /// Of the steps whose digests the log keeps, and of each step with which a replay can begin.
    pub passes: BTreeMap<Step, LoggedPasses>,
    /// A [`seal`] for each step up to the last that was computed. Earlier releases have kept none.
    #[serde(default)]
    seals: Vec<u32>,
    #[serde(default)]
    first_sealed: Step,
    /// Whether a pass of the latest step was declared noisy.
    pub is_noisy: bool,
    /// Whether `"auto"` has chosen the backend's all-reduce, which only earlier releases did.
    #[serde(default)]
    pub wants_backend: Option<bool>,
    pub impasse: Option<Impasse>,
    /// See [`Entry::Waited`](super::Entry::Waited).
    #[serde(default)]
    pub waited: Duration,
    /// The groups that have found the latest impasse since the last commit or confirmation.
    pub found_by: GroupSet,
    /// Whether a replay has reached another state than the log has, since the last commit.
    pub has_replay_differed: bool,
    /// Whether the hosts still hold that state.
    pub must_restore: bool,
    /// Whether an operator has ordered a rollback since the last commit or confirmation.
    pub is_ordered: bool,
    /// Whether hosts have had the last commit's state since that order, which was therefore not needed.
    #[serde(default)]
    pub has_caught_up: bool,
    /// The latest step that `checkpoint save` or a stop has confirmed, or at which the run has finished.
    pub confirmed: Step,
    /// How many hosts had joined by the last commit.
    pub known_hosts: usize,
    /// The last committed step when each host last gave up a slot, and when the run last ended.
    pub left_slot_at: BTreeMap<HostId, Step>,
    pub ended_at: Step,
}

/// What the log keeps of a step's passes for the whole run.
pub(super) fn seal(fingerprint: Digest, extras: Digest) -> u32 {
    let hash = mix(fingerprint.0, extras.0);
    (hash ^ hash >> 32) as u32
}

impl Rollbacks {
    pub fn seal_of(&self, step: Step) -> Option<u32> {
        self.seals.get(step.0.checked_sub(self.first_sealed.0)? as usize).copied()
    }

    /// A rewind's step has no passes, and gets the seal of the next.
    pub fn note_seal(&mut self, step: Step, seal: u32) {
        if self.seals.is_empty() {
            self.first_sealed = step;
        }
        self.seals.resize((step.0 - self.first_sealed.0) as usize + 1, seal);
    }

    /// An order is meant for one loss of the state, and must not lift the bounds and waits of the
    /// next. Until then it stands, because the replay's last state has yet to be compared.
    pub fn note_replay(&mut self, is_restore: bool, is_at_last_commit: bool) {
        self.is_ordered &= !(is_restore && self.has_caught_up && !self.has_replay_differed);
        self.has_caught_up = is_at_last_commit;
    }
}
