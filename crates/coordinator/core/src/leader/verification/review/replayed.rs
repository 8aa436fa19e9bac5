//! Tells a faulty machine from a changed script, when a replay gets other gradients than the log has.
//!
//! Each batch is first computed by another group. The log is then the third opinion: a machine is
//! wrong if it differs from one that has got the logged result. Only a difference from the log that
//! two machines share is put down to the script.

use spareline_protocol::{Check, GroupId};

use super::{
    compare::{GroupResult, MARGIN, apart},
    opinions::{earlier, opinions},
    results::{Batch, StepResults, checked, fingerprint_of},
    verdict::blame,
};
use crate::{
    leader::View,
    run_state::{Fault, LoggedPasses, RunState},
};

/// How far a result for this batch is from its logged norm, if that is known and should still hold.
fn off_log(run_state: &RunState, batch: &Batch, result: &GroupResult) -> Option<f64> {
    let step = run_state.position().next();
    let logged = run_state.logged_passes(step).filter(|_| !are_settings_newer(run_state))?;
    let nth = run_state.steps().parts(step)?.iter().position(|it| it == batch.part.group)?;
    Some(apart(result.norm()?, *logged.norms.get(nth)?))
}

fn are_settings_newer(run_state: &RunState) -> bool {
    run_state.settings_versions().iter().any(|it| it.after > run_state.position())
}

/// Whether the result is further from the logged norm than `tolerance` allows.
pub fn has_changed(run_state: &RunState, batch: &Batch, result: &GroupResult) -> bool {
    let tolerance = run_state.spec().checks.tolerance_for(result.may_be_noisy());
    off_log(run_state, batch, result).is_some_and(|it| it > tolerance)
}

/// The checks that are still due in a step that has not come to the logged bits.
pub fn missing_checks(view: View, step: &StepResults) -> Vec<Check> {
    let (run_state, mut checks) = (view.run_state, Vec::<Check>::new());
    // Exact kernels leave no doubt that some batch is wrong, but a wrong sign keeps its norm.
    let is_any_wrong = !are_settings_newer(run_state)
        && !step.batches.iter().any(|it| it.own().may_be_noisy())
        && are_as_logged(run_state, step.batches.iter().map(Batch::own)) == Some(false);
    let is_suspect = |it: &&Batch| is_any_wrong || has_changed(run_state, it, it.own());
    for batch in step.batches.iter().filter(is_suspect) {
        let others = run_state.participants().iter().filter(|&by| by != batch.own().by);
        let others = others.map(|by| Check { of: batch.part.group, by });
        if others.clone().all(|it| checked(view, it).is_none()) {
            let idle = others.filter(|it| checks.iter().all(|other| other.by != it.by));
            checks.extend(idle.min_by_key(|it| it.by < batch.own().by));
        }
    }
    checks
}

/// The machines that another one has shown wrong, by getting the logged result.
pub fn faults(view: View, step: &StepResults) -> Vec<Fault> {
    let (run_state, mut faults) = (view.run_state, Vec::new());
    if run_state.position() == run_state.committed() {
        return faults;
    }
    let is_compared = |it: &&Batch| it.results.len() > 1 || earlier(view, it).next().is_some();
    for batch in step.batches.iter().filter(is_compared) {
        let now = opinions(view, batch);
        let all = || now.iter().chain(earlier(view, batch));
        for (wrong, right) in all().flat_map(|a| now.iter().map(move |b| (a, b))) {
            let (a, b) = (wrong.result(), right.result());
            let is_clear = || match off_log(run_state, batch, &a).zip(off_log(run_state, batch, &b))
            {
                Some((far, near)) if has_changed(run_state, batch, &a) => {
                    !has_changed(run_state, batch, &b) && far > near * MARGIN
                }
                _ => now.contains(wrong) && is_right_without(run_state, step, wrong.by),
            };
            let are_apart = wrong.hosts.iter().all(|it| !right.hosts.contains(it));
            if are_apart && !step.limits.agree(&b, &a) && is_clear() {
                faults.extend(blame(view, batch, wrong, right));
            }
        }
    }
    faults
}

/// Whether the step comes to the logged bits with the other groups' results.
fn is_right_without(run_state: &RunState, step: &StepResults, group: GroupId) -> bool {
    let others = step.batches.iter().filter_map(|it| it.results.iter().find(|it| it.by != group));
    are_as_logged(run_state, others) == Some(true)
}

fn are_as_logged<'a>(
    run_state: &RunState,
    results: impl Iterator<Item = &'a GroupResult> + Clone,
) -> Option<bool> {
    let passes = results.clone().filter_map(|it| Some((it.by, it.pass.as_ref()?.whole)));
    let extras = LoggedPasses::extras_of(&Vec::from_iter(passes));
    run_state.are_passes_as_logged(fingerprint_of(results), extras)
}
