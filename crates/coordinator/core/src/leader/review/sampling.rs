//! Chooses the steps in which every participant also computes another's batch.
//!
//! Samples take `sample_share` of the run's time. A group that has just returned is the best subject
//! for one: its machine is untried, and its process lacks whatever the script keeps outside the run's
//! state. So its return brings the next sample forward, and the one after that comes later.

use spareline_protocol::{Check, Rank};

use crate::{
    leader::View,
    run_state::{Evidence, Review, RunState},
};

/// A sample that is brought forward must still have had this share of its usual interval.
const EARLIEST_SHARE: f64 = 0.1;
/// Early samples put the next one off by at most this many intervals.
const DEBT_INTERVALS_MAX: u64 = 4;

/// The sample that this step should have, if any. A sampled step takes `cost` steps longer than others.
pub fn sample(view: View, cost: f64) -> Option<Review> {
    let (run_state, reviews) = (view.run_state, view.run_state.reviews());
    let share = run_state.spec().checks.sample_share;
    let since = run_state.position().next().0.saturating_sub(reviews.sampled_at.0);
    let is_replay = run_state.position() < run_state.committed();
    if since == 0 || share == 0.0 || is_replay || run_state.participants().len() < 2 {
        return None;
    }
    let interval = cost / share - cost;
    let due_in = due_in(interval, reviews.sampled_early_by, since);
    let may_be_early =
        due_in as f64 <= interval * (1.0 - EARLIEST_SHARE) || has_caught_one_newer_host(run_state);
    (due_in == 0 || may_be_early && is_script_back_beside_others(run_state)).then(|| {
        let groups = run_state.participants().iter();
        let checks = groups.clone().zip(groups.cycle().skip(1)).map(|(by, of)| Check { of, by });
        Review::Sample { checks: checks.collect(), early_by: due_in }
    })
}

/// The steps until the next sample. `early_by` may stem from a much longer interval than today's.
fn due_in(interval: f64, early_by: u64, since: u64) -> u64 {
    let steps = interval.ceil() as u64;
    early_by
        .min(steps.saturating_mul(DEBT_INTERVALS_MAX))
        .saturating_add(steps)
        .saturating_sub(since)
}

/// Whether this step has a group that missed the last one, and a group that did not. Only a script
/// has settings: the simulated workload keeps nothing outside the run's state.
fn is_script_back_beside_others(run_state: &RunState) -> bool {
    let Some(last) = run_state.steps().groups(run_state.position()) else { return false };
    let stayed = run_state.participants().iter().filter(|&group| last.contains(group)).count();
    (1..run_state.participants().len()).contains(&stayed) && run_state.settings(Rank(0)).is_some()
}

/// Whether the last sample blamed a host for differing from older ones. Only its replacement can
/// show whether the machine was at fault, or the script.
fn has_caught_one_newer_host(run_state: &RunState) -> bool {
    let sampled_at = run_state.reviews().sampled_at;
    run_state.faults().iter().any(|it| {
        it.after.next() == sampled_at
            && matches!(it.fault.evidence, Evidence::Recomputed { newer_in_a_row: 1, .. })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiny_share_neither_overflows_nor_outlasts_its_correction() {
        let early_by = due_in(1e20, 0, 10);
        assert_eq!(due_in(1e20, early_by, 10), u64::MAX - 10);
        assert_eq!(due_in(100.0, early_by, 500), 0);
    }
}
