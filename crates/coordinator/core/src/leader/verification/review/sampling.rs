//! Chooses the steps in which every participant also computes another's batch.
//!
//! **A new process is compared with older ones before its first gradient commits**, whatever that
//! costs, because it lacks all that the script keeps outside the run's state. One that has missed
//! a step counts as new too.
//!
//! In a sample each group computes the batch of the next, or [three compute the same](in_threes).
//!
//! Other samples take `sample_share` of the run's time, and come that much later after such a one.

use spareline_protocol::{Check, GroupId, Rank};

use super::results::checked;
use crate::{
    leader::View,
    run_state::{Review, RunState},
};

/// Neither a slow sample nor early ones put the next off for longer than one of this cost does.
pub const SAMPLE_COST_MAX: f64 = 4.0;

/// The sample that this step should have, if any. A sampled step takes `cost` steps longer than others.
pub fn sample(view: View, cost: f64, has_time: bool) -> Option<Review> {
    let (run_state, reviews) = (view.run_state, view.run_state.reviews());
    let share = run_state.spec().checks.sample_share;
    let since = run_state.position().next().0.saturating_sub(reviews.sampled_at.0);
    if run_state.position() < run_state.committed() || run_state.participants().len() < 2 {
        return None;
    }
    let interval = |cost: f64| (cost / share - cost).ceil() as u64;
    let longest = interval(cost.max(SAMPLE_COST_MAX));
    let due_in = due_in(interval(cost), longest, reviews.sampled_early_by, since);
    let is_owed = has_new_beside_old(view) && !has_compared_the_new(view);
    // A sample would give the groups on trial their own batches, and so take two more passes.
    let has_time = has_time && (reviews.on_trial.is_empty() || samples_every_step(run_state));
    if !(due_in == 0 && has_time && since > 0 && share > 0.0 || is_owed) {
        return None;
    }
    // The ring changes if a group leaves or enters during the step, and only its new links are missing.
    let checks = in_threes(view).unwrap_or_else(|| missing_links(view));
    (!checks.is_empty()).then_some(Review::Sample { checks, early_by: due_in })
}

pub fn samples_every_step(run_state: &RunState) -> bool {
    run_state.spec().checks.sample_share >= 1.0
}

/// The missing checks of a sample in which a majority names a wrong host at once.
///
/// In the ring, one wrong host puts three groups in doubt, until a further pass has cleared two. This
/// is for a step that has no time for that pass, and that could go on without the wrong host.
/// It still compares every host, but only every third batch. A new process's is one of those.
fn in_threes(view: View) -> Option<Vec<Check>> {
    let mut groups = Vec::from_iter(view.run_state.participants().iter());
    let new = Vec::from_iter((0..groups.len()).filter(|&it| is_new(view, groups[it])));
    let is_needed = !view.budget().unspent().affords_passes(view.longest_pass() * 2)
        && groups.len() > view.quorum()
        && !samples_every_step(view.run_state);
    if !is_needed || groups.len() < 3 || new.len() > 1 {
        return None;
    }
    let in_turn = (view.run_state.position().0 % groups.len() as u64) as usize;
    groups.rotate_left(new.first().copied().unwrap_or(in_turn));
    let last = groups.len() / 3 - 1;
    let checks = (0..).zip(&groups).map(|(at, &by)| Check { of: groups[last.min(at / 3) * 3], by });
    Some(checks.filter(|&it| it.of != it.by && checked(view, it).is_none()).collect())
}

/// Whether an older process has computed the batch of each new one in this step.
fn has_compared_the_new(view: View) -> bool {
    let groups = view.run_state.contributors();
    let (new, old): (Vec<_>, Vec<_>) = groups.iter().partition(|&it| is_new(view, it));
    let has_result = |check| checked(view, check).is_some_and(|it| it.norm().is_some());
    new.iter().all(|&of| old.iter().any(|&by| has_result(Check { of, by })))
}

/// The checks that are yet to be made for each participant to have computed the batch of the next.
fn missing_links(view: View) -> Vec<Check> {
    let groups = view.run_state.participants().iter();
    let ring = groups.clone().zip(groups.cycle().skip(1)).map(|(by, of)| Check { of, by });
    ring.filter(|&it| it.of != it.by && checked(view, it).is_none()).collect()
}

/// The next round of checks, until every part of the step has been computed by a second group. The ring
/// comes first, and then what each group has computed as a stand-in.
pub fn unchecked_parts(view: View) -> Vec<Check> {
    let (links, groups) = (missing_links(view), view.run_state.participants().iter());
    let ring = groups.clone().zip(groups.cycle().skip(1)).filter(|(by, next)| by != next);
    let further = ring.filter_map(|(by, next)| {
        let mut checks = view.run_state.parts_of(next).map(|of| Check { of, by });
        checks.find(|&it| checked(view, it).is_none())
    });
    if links.is_empty() { further.collect() } else { links }
}

/// The steps until the next sample. `early_by` may stem from a much longer interval than today's.
fn due_in(interval: u64, longest: u64, early_by: u64, since: u64) -> u64 {
    early_by.saturating_add(interval).min(longest).saturating_sub(since)
}

/// Only a script has settings. The simulated workload keeps nothing outside the run's state.
pub fn is_script(run_state: &RunState) -> bool {
    run_state.settings(Rank(0)).is_some()
}

/// Whether a script's process in this group [is untried](crate::run_state::Trust::is_untried).
pub fn is_new(view: View, group: GroupId) -> bool {
    is_script(view.run_state) && view.run_state.assignments().marks(group).has_untried
}

/// Whether new processes have yet to be compared with older ones in this step.
pub fn has_new_beside_old(view: View) -> bool {
    let marks =
        || view.run_state.participants().iter().map(|it| view.run_state.assignments().marks(it));
    view.run_state.participants().len() > 1
        && is_script(view.run_state)
        && marks().any(|it| it.has_untried)
        && marks().any(|it| it.has_tried)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiny_share_neither_overflows_nor_outlasts_its_correction() {
        let early_by = due_in(u64::MAX, u64::MAX, 0, 10);
        assert_eq!(due_in(u64::MAX, u64::MAX, early_by, 10), u64::MAX - 10);
        assert_eq!(due_in(100, 400, early_by, 500), 0);
    }
}
