//! Compares new processes with the log, when a restore has left no older one to compare them with.
//!
//! A replay that loads its sums computes nothing, so it would not show that the new processes lack a
//! value outside the run's state. Each group therefore computes its batch of the last committed step
//! once, before that step's sum is applied. One that gets the logged result is no longer new, and the
//! others are compared with it in the next step. If none does, they try again to measure their noise,
//! and the run halts if that does not explain the difference.
//!
//! Only exact passes are compared, because no others have promised to repeat. And only their norms are:
//! another library rounds otherwise, which moves the sum of a gradient's elements, but hardly its norm.

use spareline_protocol::{Check, Ending, GroupSet, Refusal, RefusalKind};

use super::{
    compare::MARGIN,
    dispute::{self, DISPUTES_LOGGED_MAX},
    noise::BACK_OFFS_TO_RULE_OUT_CHANCE,
    results::{Batch, checked},
    sampling::is_new,
};
use crate::{
    leader::View,
    run_state::{Entry, Membership, Review},
};

/// Begins the comparison, if it is owed. The hosts must have voted for the logged weights.
pub fn compare_with_log(view: View) -> Option<Entry> {
    let (logged, participants) = (view.run_state.passes_to_repeat(), view.run_state.participants());
    let own = logged.iter().map(|&(of, _)| Check { of, by: of });
    let checks = Vec::from_iter(own.filter(|it| participants.contains(it.by)));
    let (generation, membership) = (view.run_state.generation(), Membership::of(view.run_state));
    (!checks.is_empty() && participants.iter().all(|it| is_new(view, it)))
        .then_some(Entry::Review { generation, review: Review::Check(checks), membership })
}

/// What follows from the comparison, once all of its passes are over.
pub fn judge(view: View) -> Entry {
    let (run_state, reviews) = (view.run_state, view.run_state.reviews());
    let (mut tried, mut differing) = (GroupSet::default(), Vec::new());
    let passes = run_state.passes_to_repeat().iter();
    for &(group, logged) in passes.filter(|it| run_state.participants().contains(it.0)) {
        // The data of a committed step may be gone, so a pass that fails shows nothing.
        let result = checked(view, Check { of: group, by: group });
        let Some(result) = result.filter(|it| it.norm().is_some()) else { continue };
        if result.ranks.iter().filter_map(|it| it.summary()).any(|it| it.may_be_noisy) {
            continue;
        }
        let error = spread(result.norm().into_iter().chain([logged.norm_squared.sqrt()]));
        let batch = Batch { part: run_state.next_part(group), results: vec![result] };
        let now = dispute::opinion(view, &batch, batch.own());
        let repeats = dispute::earlier(view, &batch).filter(|it| it.hosts == now.hosts);
        let noise = spread(repeats.chain([&now]).filter_map(|it| it.result().norm()));
        if error <= run_state.spec().checks.tolerance.max(noise.max(reviews.noise) * MARGIN) {
            tried.extend([group]);
        } else {
            differing.push(now);
        }
    }
    let review = if differing.is_empty() || !tried.is_empty() {
        let [confirmed, inconclusive, noisy] = Default::default();
        Review::Close { confirmed, inconclusive, noisy, noise: reviews.noise }
    } else if reviews.back_offs < BACK_OFFS_TO_RULE_OUT_CHANCE {
        differing.truncate(DISPUTES_LOGGED_MAX);
        Review::Dispute(differing)
    } else {
        return Entry::End(Ending::Failed(refusal(view)));
    };
    let membership = Membership { tried, ..Membership::of(run_state) };
    Entry::Review { generation: run_state.generation(), review, membership }
}

/// How far apart these norms are, as a share of the largest.
fn spread(norms: impl Iterator<Item = f64>) -> f64 {
    let (low, high) = norms.fold((f64::MAX, 0.0), |(low, high), it| (it.min(low), it.max(high)));
    (high - low) / high.max(f64::MIN_POSITIVE)
}

fn refusal(view: View) -> Refusal {
    let cause = format!(
        "the new processes got different gradients from the batches and weights of step {} than the \
         ones that committed it, by more than their noise explains",
        view.run_state.committed()
    );
    let hint = "they have committed nothing. Probably the script keeps a value outside the run's \
        state or depends on LOCAL_RANK, or its data, its libraries or these machines have changed. \
        Put that right and run `spareline resume`. If the change is meant, run `spareline resume \
        --new-settings`";
    Refusal::new(cause, hint).of_kind(RefusalKind::BadData)
}
