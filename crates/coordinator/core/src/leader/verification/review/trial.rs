//! Compares a group that returns to long steps with an older one, at no cost in time.
//!
//! A check after the group's own pass would make every group wait for a second one. So its first step
//! is a *trial*: it has no batch in the sum, and computes that of an older group while that one does.
//! If they agree, it is no longer new, and has its own batch in the next step.
//!
//! A trial settles nothing else. If they differ, the group computes its own batch after all, and
//! the step is reviewed like any other, with the trial's result among its checks.

use spareline_protocol::{Check, GroupId, GroupSet};

use super::{
    opinions::opinion,
    results::{Batch, StepResults, checked},
    sampling::{is_new, is_script, longest_pass, samples_every_step},
    verdict::is_on_probation,
};
use crate::{
    leader::View,
    run_state::{Entry, Membership, Review},
};

/// The trials of the step after the one that commits with this membership.
///
/// In a short step a second pass costs less than a group that sits out. There, only the groups that
/// `may_die` of their own batches get one, since they would not live to be compared. That includes
/// those whose batches have been late: another batch shows whether their hosts are slow.
pub fn trials(view: View, step: &StepResults, next: &Membership, may_die: &GroupSet) -> Vec<Check> {
    let run_state = view.run_state;
    // This visits every participant, which an ordinary commit must not.
    let is_long =
        || view.timing().step.get().max(longest_pass(view)) >= view.timeouts().late_max / 2;
    let has_batch = run_state.contributors();
    let will_be_new = |&group: &GroupId| {
        next.moves.iter().any(|to| to.slot.group == group)
            || !run_state.participants().contains(group)
            || !has_batch.contains(group) && is_new(view, group)
    };
    let (mut new, old): (Vec<_>, Vec<_>) = next.participants.iter().partition(will_be_new);
    // A trial is repeated only if it had nothing to be compared with, so no group is kept out for ever.
    let has_had_trial = |&by: &GroupId| {
        run_state.reviews().on_trial.contains(by) && counterpart(view, step, by).is_some()
    };
    let saves_a_pass = !new.is_empty()
        && is_long()
        && !samples_every_step(run_state)
        && old.len() >= view.quorum()
        && !new.iter().any(has_had_trial)
        && !next.participants.iter().any(|it| is_on_probation(view, it));
    // The check of another new group would end that trial, so it gets one too.
    let is_needed = new.iter().any(|it| may_die.contains(*it) && !has_had_trial(it));
    new.retain(|it| saves_a_pass || is_needed && !has_had_trial(it));
    pair(view, new, old, may_die)
}

/// The trials with which a paused run goes on.
pub fn trials_after_pause(view: View, next: &GroupSet, may_die: &GroupSet) -> Vec<Check> {
    let (mut new, old): (Vec<_>, Vec<_>) = next.iter().partition(|&it| is_new(view, it));
    new.retain(|&it| may_die.contains(it) && !view.run_state.is_loading());
    pair(view, new, old, may_die)
}

fn pair(view: View, mut new: Vec<GroupId>, old: Vec<GroupId>, may_die: &GroupSet) -> Vec<Check> {
    let run_state = view.run_state;
    new.retain(|&it| is_script(run_state) || may_die.contains(it));
    if run_state.position() < run_state.committed() {
        return Vec::new();
    }
    // The first is most likely the main group, whose evaluation would hold up a batch that it must lend.
    let old = old.into_iter().rev().filter(|&it| !may_die.contains(it));
    new.into_iter().zip(old.cycle()).map(|(by, of)| Check { of, by }).collect()
}

/// The batch that a group on trial has computed, if that is still in the step and has a gradient.
fn counterpart<'a>(view: View, step: &'a StepResults, by: GroupId) -> Option<&'a Batch> {
    let mut sound = step.batches.iter().filter(|it| it.own().norm().is_some());
    sound.find(|it| checked(view, Check { of: it.part.group, by }).is_some())
}

/// The groups on trial that have a result to compare, each with the batch and whether they agree.
fn outcomes(view: View, step: &StepResults) -> impl Iterator<Item = (Check, bool)> {
    view.run_state.reviews().on_trial.iter().filter_map(move |by| {
        let batch = counterpart(view, step, by)?;
        let (check, own) = (Check { of: batch.part.group, by }, batch.own());
        let result = checked(view, check)?;
        Some((check, step.limits.agree(&result, own)))
    })
}

/// The older group's slot may have gone to a new process during the step.
pub fn passed(view: View, step: &StepResults) -> GroupSet {
    let passed = outcomes(view, step).filter(|&(check, agrees)| agrees && !is_new(view, check.of));
    passed.map(|(check, _)| check.by).collect()
}

/// The entry that ends the trials, if one has failed. While its group computes its own batch, a third
/// gives its opinion. Without one the log keeps both results, or the new process could outlast the older.
pub fn end_after_failure(view: View, step: &StepResults) -> Option<Entry> {
    let failed = Vec::from_iter(outcomes(view, step).filter(|it| !it.1).map(|it| it.0));
    let first = *failed.first()?;
    let fit = step.batches.iter().map(Batch::own).filter(|it| step.limits.is_plausible(it));
    let mut idle = Vec::from_iter(fit.map(|it| it.by).filter(|&it| !is_new(view, it)));
    let checks = failed.iter().filter_map(|&Check { of, .. }| {
        Some(Check { of, by: idle.remove(idle.iter().position(|&it| it != of)?) })
    });
    let (checks, batch) = (Vec::from_iter(checks), counterpart(view, step, first.by)?);
    // Without a second older group, those that have passed must stand in for the one that may leave.
    let tried = if checks.is_empty() { passed(view, step) } else { GroupSet::default() };
    let review = match checked(view, first).filter(|it| checks.is_empty() && it.norm().is_some()) {
        Some(new) => Review::Dispute([batch.own(), &new].map(|it| opinion(view, batch, it)).into()),
        None => Review::Check(checks),
    };
    let membership = Membership { ends_trials: true, tried, ..Membership::of(view.run_state) };
    Some(Entry::Review { generation: view.run_state.generation(), review, membership })
}
