//! What the results so far say about one batch of the step.

use spareline_protocol::{GroupId, PassOutcome};

use super::{
    compare::{Finding, GroupResult, compare},
    dispute::{self, Ruling},
    opinions::{self, is_refuted},
    repeats::Repeats,
    results::{Batch, StepResults},
    sampling::is_new,
};
use crate::{
    leader::View,
    run_state::{Cause, Evidence, Fault, Opinion, SkipReason},
};

/// Two of three noisy results are often ten times closer than the third, but hardly ever this much.
const CHANCE_MARGIN: f64 = 1000.0;
/// A replay tries this often to get an outlier checked before it leaves that to the logged digest.
const BACK_OFFS_BEFORE_LOG: u32 = 1;

/// Where the review of one batch stands.
pub enum Verdict {
    /// Nothing is unusual about its gradient.
    Unchecked,
    /// Another group got the same gradient.
    Confirmed,
    /// These groups could give the further opinion that it needs, the least suspect first.
    Doubtful { checkers: Vec<GroupId> },
    /// These groups have failed on it, and have not shown since that they can compute at all. If
    /// they can, the batch may turn out `bad`.
    Unproven { checkers: Vec<GroupId>, bad: Option<SkipReason> },
    /// No further opinion is to be had, and none contradicts its gradient, which may go into the sum.
    Inconclusive,
    /// Another group got another gradient, and nothing says yet which is right.
    Disputed,
    /// The same, and a further machine would not help, because the script is the likely cause.
    NewAgainstOld,
    /// No further opinion is to be had, and its gradient must not go into the sum.
    Unusable,
    /// It has failed on another group too, which can compute other batches.
    BadBatch(SkipReason),
    /// Other groups have shown that these hosts got it wrong.
    BadMachine(Vec<Fault>),
}

impl Verdict {
    pub fn of(view: View, step: &StepResults, batch: &Batch, repeats: &Repeats) -> Self {
        let was_disputed = opinions::earlier(view, batch).next().is_some();
        match Self::of_all_tries(view, step, batch, was_disputed, repeats) {
            Self::Confirmed | Self::Inconclusive
                if was_disputed && is_refuted(view, step, batch, batch.own()) =>
            {
                Self::Unusable
            }
            // A second new process sides with the one that has failed its trial.
            Self::Confirmed
                if dispute::has_outlasted_older(view, step, batch)
                    && dispute::is_from_a_rival(view, step, batch) =>
            {
                Self::NewAgainstOld
            }
            Self::Unchecked | Self::Confirmed | Self::Inconclusive
                if dispute::has_outlasted_older(view, step, batch) =>
            {
                Self::Disputed
            }
            // A value that each pass changes may come to the same on two machines.
            Self::Confirmed if was_disputed && repeats.are_unsettled => Self::Disputed,
            verdict => verdict,
        }
    }

    fn of_all_tries(
        view: View,
        step: &StepResults,
        batch: &Batch,
        was_disputed: bool,
        repeats: &Repeats,
    ) -> Self {
        let verdict = Self::of_this_try(view, step, batch, was_disputed, repeats);
        if matches!(verdict, Self::Unproven { .. } | Self::Unusable) && is_left_to_log(view, batch)
        {
            return Self::Inconclusive;
        } else if matches!(verdict, Self::Unusable) && are_alike(batch) {
            // If passes do not repeat, the outlier may be real, and its batch must not be skipped.
            let may_be_real = repeats.are_scattered && !is_refuted(view, step, batch, batch.own());
            return if was_disputed && !may_be_real { verdict } else { Self::Disputed };
        } else if !(matches!(verdict, Self::Inconclusive)
            || was_disputed && matches!(verdict, Self::Confirmed))
        {
            return verdict;
        }
        match dispute::rule(view, step, batch, repeats) {
            Ruling::Uncontested => verdict,
            Ruling::Open => Self::Disputed,
            Ruling::NewAgainstOld => Self::NewAgainstOld,
            Ruling::Wrong { wrong, right } => Self::against(view, batch, &wrong, &right),
        }
    }

    /// One new process that differs is taken for a bad machine. The second shows that it is not,
    /// unless it was caught before.
    fn against(view: View, batch: &Batch, wrong: &Opinion, right: &Opinion) -> Self {
        let is_newer = wrong.result().norm().is_some() && dispute::is_older(right, [wrong]);
        let was_caught = |&host: &_| view.run_state.assignments().host(host).trust.is_convicted;
        if is_newer
            && !wrong.hosts.iter().any(was_caught)
            && dispute::has_precedent(view, &wrong.hosts)
        {
            Self::NewAgainstOld
        } else {
            Self::BadMachine(blame(view, batch, wrong, right))
        }
    }

    fn of_this_try(
        view: View,
        step: &StepResults,
        batch: &Batch,
        was_disputed: bool,
        repeats: &Repeats,
    ) -> Self {
        let is_doubted =
            was_disputed || step.referees.is_split() || step.lopsided.contains(batch.part.group);
        let own = batch.own();
        // A failed check counts only once its group has computed a batch of its own again.
        let counts = |it: &GroupResult| {
            it.by == own.by || it.norm().is_some() || step.controls.get(&it.by) == Some(&true)
        };
        let (counted, unproven): (Vec<_>, Vec<_>) = batch.results.iter().cloned().partition(counts);
        match compare(&counted, step.limits) {
            Finding::Confirmed => Self::Confirmed,
            Finding::BadBatch(reason) => Self::BadBatch(reason),
            Finding::BadMachine { wrong, .. }
                if step.referees.is_ring(own) && counted[wrong].norm().is_some() =>
            {
                Self::Unusable
            }
            Finding::BadMachine { wrong, right } => {
                let (wrong, right) = (&counted[wrong], &counted[right]);
                let (error, is_near) = (wrong.error(right), wrong.is_near(right));
                let agreeing = counted.iter().filter(|it| step.limits.agree(right, it));
                let scatter = agreeing.clone().map(|it| it.error(right)).fold(0.0, f64::max);
                let may_be_chance = repeats.could_explain(wrong, right)
                    || !was_disputed && error <= scatter * CHANCE_MARGIN;
                // Groups that differ on another batch, or from themselves, may agree here by chance.
                let is_majority_erratic = step.limits.is_plausible(wrong)
                    && (repeats.are_unsettled && repeats.could_explain(wrong, right)
                        || differ_elsewhere(
                            step,
                            &Vec::from_iter(agreeing.clone().map(|it| it.by)),
                        ));
                if is_near && may_be_chance || is_majority_erratic {
                    Self::Disputed
                } else {
                    let opinion = |it| opinions::opinion(view, batch, it);
                    let (accused, mut majority) =
                        (opinion(wrong), Vec::from_iter(agreeing.map(opinion)));
                    let is_outvoted =
                        !step.limits.is_plainly_wrong(wrong, right) && majority.len() > 1;
                    if is_outvoted && dispute::are_discredited(view, &majority, &accused) {
                        return Self::Inconclusive;
                    } else if is_outvoted && dispute::is_older(&accused, &majority) {
                        return Self::NewAgainstOld;
                    }
                    majority.sort_by_key(|it| it.is_new);
                    Self::against(view, batch, &accused, &majority[0])
                }
            }
            _ if !unproven.is_empty() => Self::Unproven {
                checkers: unproven.iter().map(|it| it.by).collect(),
                bad: match compare(&batch.results, step.limits) {
                    Finding::BadBatch(reason) => Some(reason),
                    _ => None,
                },
            },
            Finding::Unchecked if !is_doubted && !is_on_probation(view, own.by) => Self::Unchecked,
            // A dispute logs that result, which would be lost if its process died in a further check.
            Finding::Doubtful if !was_disputed && rests_on_one_older_group(view, step, batch) => {
                Self::Inconclusive
            }
            Finding::Unchecked | Finding::Doubtful => match checkers(view, step, batch) {
                checkers if checkers.is_empty() => Self::without_opinion(view, step, own),
                checkers => Self::Doubtful { checkers },
            },
            Finding::Inconclusive | Finding::Noise => Self::without_opinion(view, step, own),
        }
    }

    /// The outliers of a group that trains alone have been through `lone`.
    fn without_opinion(view: View, step: &StepResults, own: &GroupResult) -> Self {
        let is_alone = view.run_state.participants().len() == 1;
        let is_usable = step.limits.is_plausible(own) || is_alone && own.norm().is_some();
        if is_usable { Self::Inconclusive } else { Self::Unusable }
    }
}

/// Whether two of these groups have got ordinary results that differ, from any batch of the step.
fn differ_elsewhere(step: &StepResults, groups: &[GroupId]) -> bool {
    step.batches.iter().any(|batch| {
        let is_theirs = |it: &&GroupResult| groups.contains(&it.by) && step.limits.is_plausible(it);
        let mut theirs = batch.results.iter().filter(is_theirs);
        theirs.next().is_some_and(|first| theirs.any(|it| !step.limits.agree(first, it)))
    })
}

/// Whether a replay may use a gradient that every check has failed on, again and again. The log knows
/// what the step must come to, and nobody applies anything else.
fn is_left_to_log(view: View, batch: &Batch) -> bool {
    let run_state = view.run_state;
    run_state.position() < run_state.committed()
        && run_state.reviews().back_offs >= BACK_OFFS_BEFORE_LOG
        && batch.own().norm().is_some()
        && batch.results[1..].iter().all(|it| it.norm().is_none())
}

/// Whether the batch's results are ordinary, and one is from the only group that is not new.
fn rests_on_one_older_group(view: View, step: &StepResults, batch: &Batch) -> bool {
    let old = Vec::from_iter(view.run_state.participants().iter().filter(|&it| !is_new(view, it)));
    batch.results.iter().any(|it| old == [it.by])
        && batch.results.iter().all(|it| step.limits.is_plausible(it))
}

/// Whether other groups have got a gradient from the batch, all of about the size of its own.
fn are_alike(batch: &Batch) -> bool {
    let mut others = batch.results[1..].iter().filter(|it| it.norm().is_some()).peekable();
    others.peek().is_some() && others.all(|it| it.is_near(batch.own()))
}

/// The groups that could vouch for this batch, and have not computed it.
fn checkers(view: View, step: &StepResults, batch: &Batch) -> Vec<GroupId> {
    let mut fit = step.referees.of(batch.own());
    fit.retain(|&group| batch.results.iter().all(|it| it.by != group));
    fit.sort_by_key(|&group| (is_on_probation(view, group), is_new(view, group)));
    fit
}

pub fn is_on_probation(view: View, group: GroupId) -> bool {
    view.run_state.assignments().is_on_probation(group)
}

/// Blames those hosts of `wrong` whose outcome differs from the right one. The result may be from an
/// earlier try, and they may have left their slots.
pub fn blame(view: View, batch: &Batch, wrong: &Opinion, right: &Opinion) -> Vec<Fault> {
    let (run_state, is_newer) = (view.run_state, dispute::is_older(right, [wrong]));
    let (hosts, wrong, right) = (&wrong.hosts, &wrong.result(), &right.result());
    // One rank's exception leaves the other ranks of its group with a gradient of no meaning.
    let worst = wrong.errors(right).fold(0.0, f64::max);
    let ranks = hosts.iter().copied().zip(&wrong.ranks).zip(wrong.errors(right));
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
        let trust = run_state.assignments().host(host).trust;
        let since = trust
            .unchecked_since
            .filter(|&it| cause.is_wrong_result() && it <= run_state.committed());
        let (group, batch) = run_state.name_in_script(run_state.batch_in(batch.part.group));
        let evidence = Evidence::Recomputed {
            group,
            batch,
            by: right.by,
            error_permille: outcome.summary().map(|_| (error * 1e3).round() as u64),
            unchecked: since.map(|first| (first, run_state.committed())),
            pinned: since.and_then(|first| run_state.catalog().last_before(first)),
            newer_in_a_row: u32::from(
                is_newer && trust.is_untried && !trust.is_convicted && cause == Cause::Miscomputed,
            ),
        };
        Fault { host, cause, evidence }
    };
    guilty.map(fault).collect()
}
