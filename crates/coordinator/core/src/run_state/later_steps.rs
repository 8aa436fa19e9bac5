//! Lets one commit replay several steps, so that a replay does not wait for the log after each.
//!
//! A round that loads its sum also lists the sums of later steps, and each vote says how many of those its
//! host has. The commit replays as many as all have. So no host is ever ahead of the log, and none waits
//! for a later sum: the slower the log is against the disks and the links, the more steps share a round.
//!
//! Nobody votes on the states in between. Each host compares those with the logged digests by itself, before
//! it applies the next step.

use spareline_protocol::{Step, StoredSum};

use super::{Entry, Membership, RunState, VoteResult};

/// A host that reconnects must find all of a commit's steps among the recent ones.
const LATER_SUMS_MAX: usize = 31;
/// Every host is sent all lanes of those sums.
const LATER_LANES_MAX: usize = 1024;

impl RunState {
    /// See [`spareline_protocol::Round::later_sums`].
    pub(super) fn later_sums(&self) -> impl Iterator<Item = (Step, &StoredSum)> {
        let is_load = !self.participants.is_empty() && self.loadable_sum().is_some();
        let most = (LATER_LANES_MAX / self.spec.hosts_per_group as usize).clamp(1, LATER_SUMS_MAX);
        let steps = (self.position.0 + 2..).map(Step).take(most * usize::from(is_load));
        steps.map_while(|step| {
            let sum = self.stored_sums.get(step).filter(|_| !self.stored_sums.is_recomputed(step));
            Some((step, sum?))
        })
    }

    /// The most later steps that the commit of the round in flight may replay.
    ///
    /// It ends where a checkpoint may be due, and at an update that has failed, which only a vote can clear.
    /// An ordinary round must follow it, whose vote checks the state that it has reached. So it never has the
    /// last committed step, nor the last before a rewind.
    pub fn later_steps_max(&self) -> u8 {
        if !self.reviews.checks.is_empty() || self.transfer.is_some() {
            return 0;
        }
        let may_share_round = |&(step, _): &(Step, _)| {
            let (before, rewinds) = (step.previous(), self.steps.rewinds());
            step < self.committed()
                && self.steps.digests(before).is_some()
                && self.failed_update.as_ref().is_none_or(|it| it.step != before)
                && !before.0.is_multiple_of(self.spec.checkpoint_every_steps)
                && [before, step].into_iter().all(|it| rewinds.resumes_at(it) == it)
        };
        self.later_sums().take_while(may_share_round).count() as u8
    }

    /// The commits that one with later steps stands for. The groups change only with the last.
    pub(super) fn commit_for_each_step(&self, first: VoteResult, next: Membership) -> Vec<Entry> {
        let count = first.later_steps.min(self.later_steps_max());
        let later = self.later_sums().take(count.into()).map_while(|(step, _)| {
            let digests = self.steps.digests(step.previous())?.to_vec();
            Some(VoteResult { step, digests, written_sums: Vec::new(), ..first.clone() })
        });
        let results = Vec::from_iter([first.clone()].into_iter().chain(later));
        let memberships = vec![Membership::of(self); results.len() - 1].into_iter().chain([next]);
        let commit = |(vote_result, membership)| Entry::Commit { vote_result, membership };
        results.into_iter().zip(memberships).map(commit).collect()
    }
}
