//! Which rank of a late group has been slow, if its sections vote as one.
//!
//! A section's vote has all phases only of its busiest rank. That may be a pipeline's heaviest stage, which has
//! waited for a light one that is slow. So the ranks of a late group are compared with their like in a few others.

use std::time::Duration;

use spareline_protocol::{GroupId, Rank, SectionTimes, Slot, StepPhase};

use crate::leader::hosts::{timing::median, votes::Votes};

/// So many groups show what is usual. The leader's work then does not grow with the groups.
const USUAL_GROUPS_MAX: usize = 5;

/// By rank, the work of the median of these groups.
pub(super) fn usual_work(votes: &Votes, on_time: impl Iterator<Item = GroupId>) -> Vec<Duration> {
    let on_time = Vec::from_iter(on_time.take(USUAL_GROUPS_MAX).map(|it| work(votes, it)));
    let of_lane = |rank| median(on_time.iter().filter_map(|it| it.get(rank).copied()));
    (0..).map_while(of_lane).collect()
}

/// The rank of this slot's group whose work was furthest above the usual, and its phase, unless it is that slot's.
pub(super) fn other_culprit(
    votes: &Votes,
    usual: &[Duration],
    blamed: Slot,
) -> Option<(Slot, StepPhase)> {
    let excesses = work(votes, blamed.group).into_iter().zip(usual);
    let excesses = (0..).map(Rank).zip(excesses.map(|(took, &usual)| took.saturating_sub(usual)));
    let (rank, excess) = excesses.max_by_key(|&(rank, it)| (it, rank == blamed.rank))?;
    let section = votes.sections_of(blamed.group).filter(|it| it.first.rank <= rank).last()?;
    (rank != blamed.rank).then(|| (Slot { rank, ..blamed }, phase_of(&section.times, rank, excess)))
}

/// By rank.
fn work(votes: &Votes, group: GroupId) -> Vec<Duration> {
    votes.sections_of(group).flat_map(|it| &it.times.work).map(|&it| it.into()).collect()
}

/// Stages differ mostly in their passes, so a rank that is slow in another phase is the section's slowest in it.
fn phase_of(section: &SectionTimes, rank: Rank, excess: Duration) -> StepPhase {
    let explains = |&phase: &StepPhase| {
        let (longest, of) = section.longest[phase as usize];
        of == rank && Duration::from(longest).saturating_sub(section.mean.get(phase)) > excess / 3
    };
    let others = [StepPhase::Load, StepPhase::Update, StepPhase::Checks];
    others.into_iter().find(explains).unwrap_or(StepPhase::Pass)
}
