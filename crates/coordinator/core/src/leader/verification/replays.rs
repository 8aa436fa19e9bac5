//! Compares a replay with the log: each step that it computes again, before anyone applies it, and
//! each state that it reaches.

use spareline_protocol::{Rank, Refusal, Step, TroubleKind};

use super::review::{StepResults, check_replayed, has_changed};
use crate::{
    leader::View,
    run_state::{Entry, Impasse, LoggedPasses},
};

/// What the run does instead of a commit, if the round has computed a committed step again and has not
/// got its very bits.
pub(crate) fn check_recomputed(view: View, results: &StepResults) -> Option<Entry> {
    let (run_state, step) = (view.run_state, view.run_state.position().next());
    if step > run_state.committed() || run_state.sum_handling().is_load() {
        return None;
    }
    #[cfg(feature = "sabotage")]
    if crate::sabotage::Safeguard::ExactReplay.is_removed() {
        return None;
    }
    let passes = results.passes();
    let extras = LoggedPasses::extras_of(&passes);
    // Earlier releases have kept nothing of a step far back. Only later digests can show a difference.
    let is_left_to_digests =
        || !run_state.steps().is_undigested(step) && !passes.iter().any(|it| it.1.may_be_noisy);
    let are_passes_exact = run_state
        .are_passes_as_logged(results.fingerprint(), extras)
        .unwrap_or_else(is_left_to_digests);
    // The same gradients may add up to other bits in the backend's own order.
    if are_passes_exact && !run_state.uses_backend() {
        return None;
    }
    let impasse = Impasse { step, has_changed: has_changed(run_state, results) };
    check_replayed(view, results).or(Some(Entry::Inexact(impasse)))
}

/// How many later steps the commit of this round replays too. None while a host follows the run, because that
/// fetches each sum from its peers, which keep only the last.
pub(crate) fn later_steps(view: View) -> u8 {
    match view.votes().later_sums() {
        0 => 0,
        _ if view.followers().any(|it| view.is_alive(it)) => 0,
        count => count.min(view.run_state.later_steps_max()),
    }
}

/// What the run does if every host of a lane has left the logged states between two votes.
pub(crate) fn check_unvoted_states(view: View) -> Option<Entry> {
    let run_state = view.run_state;
    let first = run_state.participants().iter().next();
    let first = first.filter(|_| run_state.position() < run_state.committed())?;
    let wrong_step = |host| match view.trouble(host) {
        Some(&TroubleKind::OffTheLog { step }) => Some(step),
        _ => None,
    };
    view.speakers(first).filter(|&it| wrong_step(it).is_some()).find_map(|host| {
        let rank = run_state.assignments().host(host).slot()?.rank;
        let step = view
            .working_lane(rank)
            .try_fold(Step(0), |last, it| Some(last.max(wrong_step(it)?)))?;
        Some(on_wrong_state(step, rank))
    })
}

/// What the run does when a whole lane has replayed a step to another state than the log has.
pub(crate) fn on_wrong_state(step: Step, rank: Rank) -> Entry {
    wrong_replay(step, &format!("rank {} another state than the log has", rank.0))
}

pub(crate) fn wrong_replay(step: Step, what: &str) -> Entry {
    Entry::WrongReplay(Refusal::halted(
        format!("replaying step {step} gave {what}"),
        "the optimizer, the schedulers and on_step must be deterministic and unchanged, on the same \
         kind of hardware. Put that right and run `spareline resume`. To train the steps since the \
         checkpoint again instead, run `spareline roll-back` first, or `spareline run --roll-back`",
    ))
}
