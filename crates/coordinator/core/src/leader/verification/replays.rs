//! Compares a replay with the log: each step that it computes again, before anyone applies it, and
//! each state that it reaches.

use spareline_protocol::{Rank, Refusal};

use super::review::{StepResults, apart};
use crate::run_state::{Entry, Impasse, LoggedPasses, RunState};

/// What the run does instead of a commit, if the round has computed a committed step again and has not
/// got its very bits.
pub(crate) fn check_recomputed(run_state: &RunState, results: &StepResults) -> Option<Entry> {
    let (spec, step) = (run_state.spec(), run_state.position().next());
    if step > run_state.committed() || run_state.sum_handling().is_load() {
        return None;
    }
    #[cfg(feature = "sabotage")]
    if crate::sabotage::Safeguard::ExactReplay.is_removed() {
        return None;
    }
    let (logged, passes) = (run_state.logged_passes(step), results.passes());
    // Where the log lacks a hash, only the digests that the replay comes to can show a difference.
    let is_digested = !run_state.steps().is_undigested(step);
    let are_passes_exact = match logged {
        Some(logged) => {
            logged.fingerprint == results.fingerprint()
                && logged.extras.map_or(is_digested, |it| it == LoggedPasses::extras_of(&passes))
        }
        // The replay is from far back.
        None => is_digested && !passes.iter().any(|it| it.1.may_be_noisy),
    };
    // The same gradients may add up to other bits in the backend's own order.
    if are_passes_exact && !run_state.uses_backend() {
        return None;
    }
    let mut norms = logged.iter().flat_map(|it| &it.norms).zip(&passes);
    let are_settings_newer = run_state.settings_versions().iter().any(|it| it.after >= step);
    let has_changed = !are_settings_newer
        && norms.any(|(&first, (_, it))| {
            apart(it.norm_squared.sqrt(), first) > spec.checks.tolerance_for(it.may_be_noisy)
        });
    Some(Entry::Inexact(Impasse { step, has_changed }))
}

/// What the run does when a whole lane has replayed a step to another state than the log has.
pub(crate) fn on_wrong_state(run_state: &RunState, rank: Rank) -> Entry {
    wrong_replay(run_state, &format!("rank {} another state than the log has", rank.0))
}

pub(crate) fn wrong_replay(run_state: &RunState, what: &str) -> Entry {
    Entry::WrongReplay(Refusal::halted(
        format!("replaying step {} gave {what}", run_state.position()),
        "the optimizer, the schedulers and on_step must be deterministic and unchanged, on the same \
         kind of hardware. Put that right and run `spareline resume`. To train the steps since the \
         checkpoint again instead, run `spareline roll-back` first, or `spareline run --roll-back`",
    ))
}
