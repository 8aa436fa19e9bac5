//! Decides whether the gradients of the step in flight may commit.
//!
//! There is one rule: **a doubtful batch is computed again by another group.** A batch is doubtful
//! if its pass has failed, if its gradient is an outlier, if its host has been caught before, or if
//! its step is sampled. The same result elsewhere means that it is the batch: it commits if it is
//! finite, and is skipped if not. Another result means that it is a machine, which is evicted.
//!
//! If no group is fit to give that second opinion, the step is retried with back-off, and at last
//! skipped. Everything here follows from the log and from the hosts' reports, so a new leader picks
//! up where the last one stopped.

mod compare;
mod results;

use std::time::Duration;

use spareline_protocol::{
    Check, Ending, GroupId, GroupSet, PassOutcome, Refusal, RefusalKind, TroubleKind,
};

pub(super) use self::results::StepResults;
use self::{
    compare::{Finding, GroupResult, compare},
    results::Batch,
};
use super::{
    View,
    detector::{Severity, Suspicion},
    response::evict,
};
use crate::run_state::{
    Baseline, Cause, DeferredSkip, Entry, Evidence, Fault, Membership, Review, Role,
    SKIP_WINDOW_STEPS, SkipReason,
};

const BACK_OFF_MIN: Duration = Duration::from_millis(250);
const BACK_OFF_MAX: Duration = Duration::from_secs(4);
/// The only group of a run is handed to spares after this many retries, to try it elsewhere.
const LONE_RETRIES: u32 = 3;

/// What the step needs before it can commit.
pub(super) enum Need {
    Nothing,
    /// A back-off has to pass.
    Time,
    Entry(Box<Entry>),
}

/// Applies the rule to each batch of the step.
pub(super) fn review(view: View, step: &StepResults) -> Need {
    let (mut checks, mut faults, mut skips) = (Vec::<Check>::new(), Vec::new(), Vec::new());
    let (mut confirmed, mut inconclusive, mut must_retry) = Default::default();
    let mut deferrable = Vec::new();
    for batch in &step.batches {
        let (of, own) = (batch.part.group, batch.own());
        // A failed check counts only once that group has shown that it can still compute at all.
        let failed = batch.results[1..].iter().filter(|it| it.norm().is_none());
        if let Some(unproven) =
            failed.map(|it| it.by).find(|by| step.controls.get(by) != Some(&true))
        {
            let control = step.batches.iter().find(|it| it.own().by == unproven);
            match control.filter(|_| !step.controls.contains_key(&unproven)) {
                Some(control) => checks.push(Check { of: control.part.group, by: unproven }),
                None => must_retry = true,
            }
            if let Finding::BadBatch(reason) = compare(&batch.results, step.limits) {
                let (step, check) = (view.run_state.position().next(), Check { of, by: unproven });
                deferrable.push(DeferredSkip { step, check, reason });
            }
            continue;
        }
        let finding = match compare(&batch.results, step.limits) {
            Finding::Unchecked if is_on_probation(view, own.by) => Finding::Doubtful,
            finding => finding,
        };
        match (finding, checkers(view, step, batch)) {
            (Finding::Unchecked, _) => {}
            (Finding::Confirmed, _) => GroupSet::insert(&mut confirmed, own.by),
            (Finding::BadBatch(reason), _) => skips.push((of, reason)),
            (Finding::BadMachine { wrong, right }, _) => {
                faults.extend(blame(view, batch, &batch.results[wrong], &batch.results[right]));
            }
            // A group checks one batch in a round. The others get their turn in the next.
            (Finding::Doubtful, mut checkers) if checkers.clone().next().is_some() => {
                let idle = checkers.find(|&by| checks.iter().all(|check| check.by != by));
                checks.extend(idle.map(|by| Check { of, by }));
            }
            (Finding::Doubtful | Finding::Inconclusive, _) => {
                let is_alone = view.run_state.participants().len() == 1;
                must_retry |= own.norm().is_none_or(|it| it > step.limits.norm_max && !is_alone);
                GroupSet::insert(&mut inconclusive, own.by);
            }
        }
    }

    let has_overflowed =
        || view.workers().any(|(_, host)| view.trouble(host) == Some(&TroubleKind::Overflow));
    let close = Review::Close { confirmed, inconclusive };
    let entry = if !faults.is_empty() {
        entry(view, close, &faults)
    } else if !skips.is_empty() && !is_replay(view) {
        skip(view, skips)
    } else if let Some(entry) = defer(view, deferrable).filter(|_| !must_retry) {
        entry
    } else if !checks.is_empty() {
        entry(view, Review::Check(checks), &[])
    } else if must_retry || !skips.is_empty() {
        return retry(view, step);
    } else if !view.run_state.reviews().checks.is_empty() {
        entry(view, close, &[])
    } else if has_overflowed() {
        skip_step(view, SkipReason::Overflow)
    } else {
        return Need::Nothing;
    };
    Need::Entry(Box::new(entry))
}

/// Lets the step go on without the groups whose batches seem bad, if it can do without them.
fn defer(view: View, skips: Vec<DeferredSkip>) -> Option<Entry> {
    let (run_state, (spent, budget)) = (view.run_state, view.run_state.skip_budget());
    let mut membership = Membership::of(run_state);
    skips.iter().for_each(|it| membership.participants.remove(it.check.of));
    let is_affordable = spent + (run_state.reviews().deferred.len() + skips.len()) as u64 <= budget;
    let is_possible = membership.participants.len() >= view.quorum() && !is_replay(view);
    (!skips.is_empty() && is_affordable && is_possible).then(|| Entry::Review {
        generation: run_state.generation(),
        review: Review::Defer(skips),
        membership,
    })
}

/// The groups that could compute this batch once more, the least suspect first.
fn checkers<'a>(
    view: View<'a>,
    step: &'a StepResults,
    batch: &'a Batch,
) -> impl Iterator<Item = GroupId> + Clone + 'a {
    let owns = step.batches.iter().map(Batch::own);
    let fit = owns.filter(|it| it.norm().is_some() && batch.results.iter().all(|r| r.by != it.by));
    let is_sound = move |it: &&_| step.limits.is_plausible(it) && !is_on_probation(view, it.by);
    fit.clone().filter(is_sound).chain(fit.filter(move |it| !is_sound(it))).map(|it| it.by)
}

/// Whether a host of the group has been caught, and has not passed as many checks since.
fn is_on_probation(view: View, group: GroupId) -> bool {
    view.members(group).any(|host| view.run_state.assignments().host(host).trust.caught > 0)
}

fn is_replay(view: View) -> bool {
    view.run_state.position() < view.run_state.committed()
}

/// Blames the ranks whose outcome differs from the right one.
fn blame(view: View, batch: &Batch, wrong: &GroupResult, right: &GroupResult) -> Vec<Fault> {
    let run_state = view.run_state;
    // One rank's exception leaves the other ranks of its group with a gradient of no meaning.
    let worst = wrong.errors(right).fold(0.0, f64::max);
    let ranks = view.members(wrong.by).zip(&wrong.ranks).zip(wrong.errors(right));
    let guilty = ranks.filter(|&((_, &outcome), error)| match wrong.has_raised() {
        true => outcome == PassOutcome::Raised,
        false => error >= worst / 10.0,
    });
    let fault = |((host, &outcome), error): ((_, &_), f64)| {
        let cause = match outcome {
            PassOutcome::Finite(_) => Cause::Miscomputed,
            // Trouble that all groups had does not end on all of them at the same instant.
            PassOutcome::NotFinite if run_state.reviews().back_offs == 0 => Cause::NonFinite,
            PassOutcome::NotFinite | PassOutcome::Raised => Cause::PassFailed,
        };
        let since = run_state.assignments().host(host).trust.unchecked_since;
        let since = since.filter(|&it| cause.is_wrong_result() && it <= run_state.committed());
        let evidence = Evidence::Recomputed {
            group: batch.part.group,
            batch: batch.part.batch,
            by: right.by,
            error_permille: outcome.summary().map(|_| (error * 1e3).round() as u64),
            unchecked: since.map(|first| (first, run_state.committed())),
        };
        Fault { host, cause, evidence }
    };
    guilty.map(fault).collect()
}

/// Has every participant compute the step again, until the time for that is up.
fn retry(view: View, step: &StepResults) -> Need {
    let back_off = |nth: u32| (BACK_OFF_MIN * (1 << nth.min(8))).min(BACK_OFF_MAX);
    let back_offs = view.run_state.reviews().back_offs;
    let failing = step.batches.iter().filter(|batch| !step.limits.is_plausible(batch.own()));
    let skips: Vec<_> = failing.map(|it| (it.part.group, SkipReason::KeptFailing)).collect();
    let waited: Duration = (0..back_offs).map(back_off).sum();
    if waited >= view.timeouts().step_retry && !skips.is_empty() {
        return Need::Entry(Box::new(skip(view, skips)));
    } else if view
        .workers()
        .any(|(_, it)| view.now < view.session(it).finished_at + back_off(back_offs))
    {
        return Need::Time;
    }
    let mut membership = Membership::of(view.run_state);
    membership.participants.extend(view.able_standbys());
    let generation = view.run_state.generation();
    Need::Entry(Box::new(Entry::Review { generation, review: Review::Retry, membership }))
}

/// The only group of a run can try its batch elsewhere only by handing the failing ranks to
/// spares. A host that has taken over since the retries began keeps its slot.
pub(super) fn suspect_lone_group(view: View) -> impl Iterator<Item = Suspicion> {
    let (run_state, retries) = (view.run_state, view.run_state.reviews().back_offs);
    let is_due = run_state.spec().groups == 1 && retries >= LONE_RETRIES;
    let has_failed_throughout = move |&host: &_| {
        let Role::Assigned { since, .. } = run_state.assignments().host(host).role else {
            return false;
        };
        since <= run_state.reviews().failing_since
            && view.passes(host).is_some_and(|it| it.has_failed())
    };
    let hosts = view.workers().take_while(move |_| is_due).map(|(_, host)| host);
    hosts.filter(has_failed_throughout).map(|host| Suspicion {
        fault: Fault::new(host, Cause::FailedAlone),
        severity: Severity::Blocking,
    })
}

/// Skips every batch of the step if its loss or its gradient norm is beyond the run's policy.
pub(super) fn skip_spike(view: View, step: Baseline) -> Option<Entry> {
    let (policy, usual) = (view.run_state.spec().checks, view.run_state.reviews().baseline);
    let exceeds = |value: Option<f64>, max: Option<f64>, factor: Option<f64>, mean: Option<f64>| {
        let relative = factor.zip(mean.filter(|&it| it > 0.0)).map(|(factor, mean)| factor * mean);
        let mut limits = max.into_iter().chain(relative);
        value.is_some_and(|value| limits.any(|limit| value > limit || value.is_nan()))
    };
    let reason = if is_replay(view) {
        return None;
    } else if exceeds(step.loss, policy.max_loss, policy.loss_spike_factor, usual.loss) {
        SkipReason::Loss
    } else if exceeds(
        step.grad_norm,
        policy.max_grad_norm,
        policy.grad_norm_spike_factor,
        usual.grad_norm,
    ) {
        SkipReason::GradNorm
    } else {
        return None;
    };
    Some(skip_step(view, reason))
}

fn skip_step(view: View, reason: SkipReason) -> Entry {
    skip(view, view.run_state.round().groups.iter().map(|group| (group, reason)).collect())
}

/// Skips the batches, or halts the run if they may not be skipped.
fn skip(view: View, skips: Vec<(GroupId, SkipReason)>) -> Entry {
    let (step, (group, reason)) = (view.run_state.position().next(), skips[0]);
    let (spent, budget) = view.run_state.skip_budget();
    let failure = format!("the batch of {group} cannot be used at step {step}: {reason}");
    let refusal = if is_replay(view) {
        Refusal::new(
            format!("{failure}, although that step was committed before"),
            "a replay must use the logged batches; restore the data and the code that the run \
             had, and run `spareline resume`",
        )
    } else if spent + skips.len() as u64 > budget {
        Refusal::new(
            format!(
                "{failure}. {spent} batches have been skipped in the last {SKIP_WINDOW_STEPS} \
                 steps, and skipping {} more would exceed the budget of {budget}",
                skips.len()
            ),
            "the data or the model is at fault, and nothing of this step was committed; \
             `spareline status` lists the skipped batches and the hosts' logs have any exceptions. \
             Fix the cause or raise checks.skip_budget, and start the run again on the same folders",
        )
    } else {
        return entry(view, Review::Skip(skips), &[]);
    };
    Entry::End(Ending::Failed(refusal.of_kind(RefusalKind::BadData)))
}

/// Has each participant compute the batch of the next, if it is time for that. A sampled step takes
/// `cost` steps longer than others, which decides how often the run can afford one.
pub(super) fn sample(view: View, cost: f64) -> Option<Entry> {
    let run_state = view.run_state;
    let since = run_state.position().next().0.saturating_sub(run_state.reviews().sampled_at.0);
    let share = run_state.spec().checks.sample_share;
    let is_due = since > 0 && cost <= share * (since as f64 + cost);
    let groups = run_state.participants().iter();
    (is_due && !is_replay(view) && run_state.participants().len() > 1).then(|| {
        let checks = groups.clone().zip(groups.cycle().skip(1)).map(|(by, of)| Check { of, by });
        entry(view, Review::Sample(checks.collect()), &[])
    })
}

/// The cause of a failure may have passed by the end of a pause, so the failure is forgotten.
pub(super) fn restart_failed_groups(view: View) -> Option<Entry> {
    let has_failed = |host| view.passes(host).is_some_and(|it| it.has_failed());
    let groups = view.run_state.spec().group_ids();
    let failed: GroupSet = groups.filter(|&group| view.members(group).any(has_failed)).collect();
    (!failed.is_empty()).then(|| entry(view, Review::Restart(failed), &[]))
}

fn entry(view: View, review: Review, faults: &[Fault]) -> Entry {
    let mut membership = Membership::of(view.run_state);
    faults.iter().for_each(|&fault| evict(view, &mut membership, fault));
    Entry::Review { generation: view.run_state.generation(), review, membership }
}
