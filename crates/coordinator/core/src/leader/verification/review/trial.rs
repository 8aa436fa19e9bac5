//! Compares groups beside the passes of a step, so that no step waits for a second one.
//!
//! A group on *trial* has no batch in the sum, and computes another group's while that one does.
//!
//! - A group that returns computes the batch of an older one. If they agree, it is no longer new, and
//!   has its own batch in the next step. If they differ, it computes its own batch after all, and the
//!   step is reviewed like any other. A step that cannot afford that goes on without those in doubt.
//! - A group on probation needs its own batch checked, since that may be the bad one. So older groups
//!   compute it, and their ordinary results count as checks.

use spareline_protocol::{Check, GroupId, GroupSet};

use super::{
    opinions::opinion,
    results::{Batch, StepResults, checked},
    sampling::{is_new, is_script, samples_every_step},
    verdict::is_on_probation,
};
use crate::{
    leader::View,
    run_state::{Entry, Membership, Review},
};

/// A planned swap costs no batch in a run of up to this many groups, but a check.
const GROUPS_TO_KEEP_BATCH_MAX: usize = 4;
/// With a fixed global batch, a failed trial leads to whole batches, two checks and a stand-in.
const PASSES_TO_SETTLE_FIXED: u32 = 4;

/// The trials of the step after the one that commits with this membership.
///
/// If that step needs a second pass anyway, only the groups that `may_die` of their own batches get
/// one, since they would not live to be compared. That includes those whose batches have been late:
/// another batch shows whether their hosts are slow.
pub fn trials(view: View, step: &StepResults, next: &Membership, may_die: &GroupSet) -> Vec<Check> {
    let run_state = view.run_state;
    let (mut new, old): (Vec<_>, Vec<_>) =
        next.participants.iter().partition(|&it| will_be_new(view, next, it));
    // What follows visits every participant, which an ordinary commit must not.
    if new.is_empty() && step.batches.iter().all(|it| it.results.len() == 1) {
        return Vec::new();
    }
    // A trial is repeated only if it had nothing to be compared with, so no group is kept out for ever.
    let has_had_trial = |&by: &GroupId| {
        run_state.reviews().on_trial.contains(by) && counterpart(view, step, by).is_some()
    };
    if !(samples_every_step(run_state) || new.iter().any(has_had_trial) || keeps_batch(view, next))
        && let Some(trials) = in_place_of_checks(view, &new, &old, may_die)
    {
        return trials;
    }
    // The check of another new group would end that trial, so it gets one too.
    let is_needed = new.iter().any(|it| may_die.contains(*it) && !has_had_trial(it));
    new.retain(|it| is_needed && !has_had_trial(it));
    pair(view, new, old, may_die)
}

/// Puts off the planned departure of the last older group by a step. The new processes that remain could
/// otherwise be compared with nothing.
pub fn keep_an_older_group(view: View, next: &mut Membership) {
    let has_older = next.participants.iter().any(|it| !will_be_new(view, next, it));
    // A pause logs the older groups' passes instead.
    if has_older || next.participants.len() < view.quorum() || !is_script(view.run_state) {
        return;
    }
    let may_stay = |&group: &GroupId| {
        is_proven(view, next, group)
            && next.participants.iter().any(|it| it != group)
            && next.faults.iter().all(|it| view.group(it.host) != Some(group))
    };
    let may_be_killed = |&it: &_| view.members(it).any(|host| view.session(host).report.leaving);
    let candidates = view.run_state.participants().iter().filter(may_stay);
    if let Some(group) = candidates.min_by_key(may_be_killed) {
        next.participants.insert(group);
        next.moves.retain(|to| to.slot.group != group);
        next.replacements.retain(|(slot, _)| slot.group != group);
    }
}

fn will_be_new(view: View, next: &Membership, group: GroupId) -> bool {
    next.moves.iter().any(|to| to.slot.group == group) || !is_proven(view, next, group)
}

/// Whether the group's present hosts count as older ones once the step has committed.
fn is_proven(view: View, next: &Membership, group: GroupId) -> bool {
    let is_on_trial = view.run_state.reviews().on_trial.contains(group);
    view.run_state.participants().contains(group)
        && !(is_on_trial && !next.tried.contains(group) && is_new(view, group))
}

/// Whether a leaving host hands over in a run so small that a step would miss its group's batch.
fn keeps_batch(view: View, next: &Membership) -> bool {
    let holders = next.moves.iter().filter_map(|to| view.run_state.assignments().holder(to.slot));
    next.participants.len() <= GROUPS_TO_KEEP_BATCH_MAX
        && holders.into_iter().any(|it| view.is_leaving(it))
        && view.budget().unspent().affords_passes(view.timing().step.get())
}

/// The trials that make every check which the next step owes, if it has enough older groups for that.
fn in_place_of_checks(
    view: View,
    new: &[GroupId],
    old: &[GroupId],
    may_die: &GroupSet,
) -> Option<Vec<Check>> {
    let by_trust = |groups: &[GroupId]| -> (Vec<_>, Vec<_>) {
        groups.iter().copied().partition(|&it| is_on_probation(view, it))
    };
    let ((mut suspects, new), (old_suspects, mut old)) = (by_trust(new), by_trust(old));
    suspects.extend(old_suspects);
    let spare = (old.len() + suspects.len()).checked_sub(view.quorum())?;
    let mut checks = Vec::new();
    if !suspects.is_empty() {
        old.retain(|&it| !may_die.contains(it));
        // Two older groups keep their batches, and so can check each other and give a further opinion.
        // If a step has no time for that, two referees make a majority at once.
        let wanted = 2 - usize::from(view.budget().unspent().affords_passes(view.longest_pass()));
        let each = wanted.min(spare.min(old.len().saturating_sub(2)) / suspects.len());
        let is_at_risk = suspects.iter().any(|&it| may_die.contains(it));
        if each == 0 || is_at_risk || view.run_state.are_batches_fixed() {
            return None;
        }
        let referees = old.drain(old.len() - each * suspects.len()..);
        checks.extend(referees.zip(suspects.iter().cycle()).map(|(by, &of)| Check { of, by }));
    }
    checks.extend(pair(view, new, old, may_die));
    Some(checks)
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
    let has_batches = |it: GroupId| it.0 < run_state.dealt_groups();
    let old = old.into_iter().rev().filter(|&it| !may_die.contains(it) && has_batches(it));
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
        // The review itself judges what a referee has got.
        let is_no_referee = |batch: &&Batch| batch.results.iter().all(|it| it.by != by);
        let batch = counterpart(view, step, by).filter(is_no_referee)?;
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
    if let Some(entry) = leave_out(view, step, &failed) {
        return Some(entry);
    }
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

/// Lets a step that cannot afford another pass go on without the groups that failed trials have put in
/// doubt. They return on probation, and so are not left out a second time.
fn leave_out(view: View, step: &StepResults, failed: &[Check]) -> Option<Entry> {
    let (run_state, mut membership) = (view.run_state, Membership::of(view.run_state));
    let is_fixed = run_state.are_batches_fixed();
    if view.affords_more_passes(if is_fixed { PASSES_TO_SETTLE_FIXED } else { 1 }) {
        return None;
    }
    for &check @ Check { of, by } in failed {
        let (own, result) = (counterpart(view, step, by)?.own(), checked(view, check)?);
        if is_on_probation(view, by) || is_on_probation(view, of) {
            return None;
        }
        membership.participants.remove(by);
        if !step.limits.is_plainly_wrong(&result, own) {
            // Others have computed the batch of a group on trial already, but not the older one's.
            if is_fixed {
                return None;
            }
            membership.participants.remove(of);
        }
    }
    let kept = membership.participants.without(&run_state.reviews().on_trial);
    let is_trusted = |it| !is_new(view, it) && !is_on_probation(view, it);
    (kept.len() >= view.quorum() && kept.iter().any(is_trusted)).then(|| {
        let (confirmed, inconclusive) = Default::default();
        let review = Review::Close { confirmed, inconclusive };
        membership.tried = passed(view, step);
        Entry::Review { generation: run_state.generation(), review, membership }
    })
}
