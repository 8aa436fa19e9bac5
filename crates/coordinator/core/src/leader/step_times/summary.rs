//! The figures of one step over all of its hosts.

use std::time::Duration;

use spareline_protocol::{HostId, Micros, Milestone, Now, Slot, Step, StepPhase, StepTimes};

use super::delays::Delay;
use crate::leader::hosts::votes::Votes;

/// When half of the hosts, nine in ten and all of them had reached a milestone. Sections of over eight ranks
/// report only their octiles, so the first two may then be up to an eighth of the hosts too late.
pub type Finish = [Duration; 3];

/// A step that has committed, and whose votes have yet to be read.
pub(super) struct Ended {
    pub step: Step,
    pub began_at: Now,
    pub proposed_at: Now,
    pub committed_at: Now,
    /// Whether all hosts are still in their slots.
    pub is_fair: bool,
    pub disks: Vec<(HostId, Duration)>,
}

/// Where the time of one committed step went.
#[derive(Clone, Debug)]
pub struct StepSummary {
    /// The step.
    pub step: Step,
    /// When it began, on the leader's clock.
    pub began_at: Now,
    /// From the previous commit to this one.
    pub took: Duration,
    /// How many hosts voted.
    pub hosts: u32,
    /// By [`Milestone`].
    pub finishes: [Option<Finish>; Milestone::ALL.len()],
    /// The mean over the hosts.
    pub mean: StepTimes,
    /// By [`StepPhase`], the longest time of any host, and its slot.
    pub longest: [Option<(Duration, Slot)>; StepPhase::ALL.len()],
    /// From the last vote until the leader proposed the commit. That is mostly its wait for disks.
    pub after_votes: Duration,
    /// From then until a majority of the coordinators had synced it, and the leader knew.
    pub logging: Duration,
    /// The host that has delayed the step most. There is none if the groups have changed.
    pub last: Option<Delay>,
}

impl StepSummary {
    pub(super) fn of(ended: &Ended, votes: &Votes) -> Self {
        let voted_at = votes.completed_at.unwrap_or(ended.proposed_at);
        let mut summary = Self {
            step: ended.step,
            began_at: ended.began_at,
            took: ended.committed_at.saturating_sub(ended.began_at),
            hosts: votes.sections().map(|it| it.ranks).sum(),
            finishes: Default::default(),
            mean: StepTimes::default(),
            longest: Default::default(),
            after_votes: ended.proposed_at.saturating_sub(voted_at),
            logging: ended.committed_at.saturating_sub(ended.proposed_at),
            last: None,
        };
        summary.read(votes, false);
        summary
    }

    /// Adds what the votes of the next step say of this one.
    pub(super) fn complete(&mut self, next: &Votes) {
        self.read(next, true);
    }

    /// Whether that has been done.
    pub fn is_complete(&self) -> bool {
        self.finishes[Milestone::Committed as usize].is_some()
    }

    fn read(&mut self, votes: &Votes, is_next: bool) {
        let is_wanted = |it: &_| matches!(it, StepPhase::Commit | StepPhase::Sync) == is_next;
        for phase in StepPhase::ALL.into_iter().filter(is_wanted) {
            let has_time = |at: &Option<_>| phase != StepPhase::Sync || at.is_some();
            let sections = || {
                votes
                    .sections()
                    .filter(|it| has_time(&it.times.reached[Milestone::Synced as usize]))
            };
            let total: Duration = sections().map(|it| it.times.mean.get(phase) * it.ranks).sum();
            self.mean.set(
                phase,
                total.checked_div(sections().map(|it| it.ranks).sum()).unwrap_or_default(),
            );
            let longest = sections().map(|it| {
                let (time, rank) = it.times.longest[phase as usize];
                (Duration::from(time), Slot { rank, ..it.first })
            });
            self.longest[phase as usize] = longest.max().filter(|it| !it.0.is_zero());
        }
        let is_wanted = |it: &_| matches!(it, Milestone::Synced | Milestone::Committed) == is_next;
        for milestone in Milestone::ALL.into_iter().filter(is_wanted) {
            let octiles = votes.sections().filter_map(|it| it.times.reached[milestone as usize]);
            self.finishes[milestone as usize] = finish(octiles.flatten().collect());
        }
    }
}

fn finish(mut times: Vec<Micros>) -> Option<Finish> {
    let count = times.len();
    let reached_by =
        |percent: usize| (*times.select_nth_unstable((count * percent).div_ceil(100) - 1).1).into();
    (count > 0).then(|| [50, 90, 100].map(reached_by))
}
