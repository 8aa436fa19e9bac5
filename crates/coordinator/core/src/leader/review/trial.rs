//! Compares a group that returns to long steps with an older one, at no cost in time.
//!
//! A check after the group's own pass would make every group wait for a second one. So its first step
//! is a *trial*: it has no batch in the sum, and computes that of an older group while that one does.
//! If they agree, it is no longer new, and has its own batch in the next step.
//!
//! A trial settles nothing else. If they differ, the group computes its own batch after all, and
//! the step is reviewed like any other, with the trial's result among its checks.

use std::collections::BTreeMap;

use spareline_protocol::{Check, GroupId, GroupSet};

use super::{
    compare::MARGIN,
    results::{Batch, StepResults, checked},
    sampling::{is_new, is_script, longest_pass},
    verdict::is_on_probation,
};
use crate::{leader::View, run_state::Membership};

/// The trials of the step after the one that commits with this membership. A short step has none,
/// because a second pass then costs less than a group that sits out.
pub fn trials(view: View, step: &StepResults, next: &Membership) -> Vec<Check> {
    let run_state = view.run_state;
    let is_long = view.timing().step.get().max(longest_pass(view)) >= view.timeouts().late_max / 2;
    if !is_long || !is_script(run_state) || run_state.position() < run_state.committed() {
        return Vec::new();
    }
    let has_batch = run_state.contributors();
    let will_be_new = |&group: &GroupId| {
        next.moves.iter().any(|to| to.slot.group == group)
            || !run_state.participants().contains(group)
            || !has_batch.contains(group) && is_new(view, group)
    };
    let (new, old): (Vec<_>, Vec<_>) = next.participants.iter().partition(will_be_new);
    // A trial shows nothing if the batch's own pass fails. That must not keep a group out for ever.
    let has_had_trial = |&by: &GroupId| {
        run_state.reviews().on_trial.contains(by) && counterpart(view, step, by).is_some()
    };
    let needs_second_pass = new.iter().any(has_had_trial)
        || next.participants.iter().any(|it| is_on_probation(view, it));
    if old.len() < view.quorum() || needs_second_pass {
        return Vec::new();
    }
    new.into_iter().zip(old.into_iter().cycle()).map(|(by, of)| Check { of, by }).collect()
}

/// The batch that a group on trial has computed, if that is still in the step and has a gradient.
fn counterpart<'a>(view: View, step: &'a StepResults, by: GroupId) -> Option<&'a Batch> {
    let mut sound = step.batches.iter().filter(|it| it.own().norm().is_some());
    sound.find(|it| checked(view, Check { of: it.part.group, by }).is_some())
}

/// The groups on trial that have a result to compare, each with the batch and whether they agree.
fn outcomes(view: View, step: &StepResults) -> impl Iterator<Item = (Check, bool)> {
    let reviews = view.run_state.reviews();
    reviews.on_trial.iter().filter_map(move |by| {
        let batch = counterpart(view, step, by)?;
        let (check, own) = (Check { of: batch.part.group, by }, batch.own());
        let result = checked(view, check)?;
        let is_noise = result.is_near(own) && result.error(own) <= reviews.noise * MARGIN;
        Some((check, is_noise || step.limits.agree(&result, own)))
    })
}

/// The older group's slot may have gone to a new process during the step.
pub fn passed(view: View, step: &StepResults) -> GroupSet {
    let passed = outcomes(view, step).filter(|&(check, agrees)| agrees && !is_new(view, check.of));
    passed.map(|(check, _)| check.by).collect()
}

/// The checks that end the trials, if one has failed. While its group computes its own batch, an older
/// one does so too, and a third gives its opinion on the batch that they differ on.
pub fn after_failure(view: View, step: &StepResults) -> Option<Vec<Check>> {
    let mut work = BTreeMap::new();
    let failed = Vec::from_iter(outcomes(view, step).filter(|it| !it.1).map(|it| it.0));
    for &Check { of, by } in &failed {
        work.entry(of).or_insert(by);
    }
    let fit = step.batches.iter().map(Batch::own).filter(|it| step.limits.is_plausible(it));
    let idle = Vec::from_iter(fit.map(|it| it.by).filter(|it| !work.contains_key(it)));
    work.extend(idle.into_iter().zip(failed.iter().map(|it| it.of)));
    (!work.is_empty()).then(|| work.into_iter().map(|(by, of)| Check { of, by }).collect())
}
