//! Decides whether the gradients of the step in flight may commit.
//!
//! **A doubtful batch is computed again by other groups.** A batch is doubtful if its pass has
//! failed, if its gradient is an outlier, if its host has been caught before, or if its step is
//! sampled, as a new process's first is. The same result elsewhere means that it is the batch: it
//! commits if it is finite, and is skipped if not. Another result means that it is a machine, which is
//! evicted.
//!
//! A step that is too late for another pass goes on without the doubtful groups. If no group is fit
//! to give that second opinion, the step is retried with back-off. Its batches are skipped only if
//! others work on the same weights. While the source of the data is away, it is retried without end. Everything
//! here follows from the log and from the hosts' reports, so a new leader picks up where the last one
//! stopped.
//!
//! `results` collects the reports, `verdict` says where each batch stands, `dispute` settles what no
//! majority does, `repeats` says whether passes repeat, `logged` compares new processes with the log,
//! `trial` does so with an older group beside its pass, `lone` and `replayed` check a lone group and a
//! replay, and [`review`] chooses the one thing that the step needs next.

mod compare;
mod dispute;
mod logged;
mod lone;
mod opinions;
mod repeats;
mod replayed;
mod results;
mod sampling;
mod stream_end;
mod trial;
mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{Check, Ending, GroupId, GroupSet, Refusal, RefusalKind, TroubleKind};

use self::{
    compare::{RESULTS_MAX, tolerance_advice},
    dispute::DISPUTES_LOGGED_MAX,
    lone::SPARE_PATIENCE,
    repeats::Repeats,
    results::Batch,
    sampling::is_new,
    verdict::{Verdict, is_on_probation},
};
pub(crate) use self::{
    logged::{
        are_passes_under_way, awaits_next_pass, compare_next_passes, compare_with_log,
        is_in_extra_step, log_next_passes,
    },
    results::StepResults,
    sampling::{SAMPLE_COST_MAX, has_new_beside_old},
    trial::{keep_an_older_group, passed, trials, trials_after_pause},
};
use crate::{
    leader::{
        View,
        faults::{
            detector::{Severity, Suspicion, hosts_to_try_elsewhere},
            response::{evict, ready_replacements},
        },
    },
    placement::Move,
    run_state::{
        Baseline, Cause, DeferredSkip, Entry, Fault, Membership, Phase, Review, Role, RunState,
        SKIP_WINDOW_STEPS, SkipReason,
    },
};

const BACK_OFF_MIN: Duration = Duration::from_millis(250);
const BACK_OFF_MAX: Duration = Duration::from_secs(4);
/// If no batch works, the run halts after this many times `step_retry_s`, and this many controls.
const CONTROL_PATIENCE: u32 = 10;
const CONTROLS_MIN: u32 = 8;

/// What the step needs before it can commit.
pub(crate) enum Need {
    Nothing,
    /// A back-off has to pass.
    Time,
    Entry(Box<Entry>),
    /// The commit can end the trials. Any other entry needs this one first.
    CommitOr(Box<Entry>),
}

/// Chooses what a step needs once all of its passes are over, the most conclusive action first.
pub(crate) fn review(view: View, step: &StepResults) -> Need {
    if view.run_state.is_repeating_passes() {
        return Need::Entry(Box::new(logged::judge(view)));
    }
    if let Some(review) = stream_end::make_up(view, step) {
        return Need::Entry(Box::new(entry(view, review, &[])));
    }
    match review_batches(view, step) {
        Need::Time | Need::Entry(_) if stream_end::has_failed_past_end(view, step) => {
            Need::Entry(Box::new(Entry::Finish(view.run_state.position())))
        }
        need => need,
    }
}

fn review_batches(view: View, step: &StepResults) -> Need {
    if let Some(entry) = trial::end_after_failure(view, step) {
        return Need::Entry(Box::new(entry));
    }
    let faults = [replayed::faults(view, step), lone::faults(view, step)].concat();
    if !faults.is_empty() {
        let (confirmed, inconclusive) = Default::default();
        return Need::Entry(Box::new(entry(
            view,
            Review::Close { confirmed, inconclusive },
            &faults,
        )));
    }
    match lone::review(view, step) {
        Some(lone::Next::Time) => return Need::Time,
        Some(lone::Next::Entry(entry)) => return Need::Entry(entry),
        None => {}
    }
    let verdicts = Verdicts::of(view, step);
    let entry = verdicts
        .evict_bad_machines()
        .or_else(|| verdicts.skip_bad_batches())
        .or_else(|| verdicts.defer_skips())
        .or_else(|| verdicts.leave_out_doubtful())
        .or_else(|| verdicts.check());
    let entry = match entry {
        None if verdicts.must_retry() => return retry(view, &verdicts),
        entry => entry.or_else(|| verdicts.close()).or_else(|| skip_overflow(view)),
    };
    let Some(mut entry) = entry else { return Need::Nothing };
    if let Entry::Review { membership, .. } = &mut entry {
        membership.tried = verdicts.tried();
    }
    Need::Entry(Box::new(entry))
}

/// Starts the checks of a step without the groups that are late with their own batches. A group
/// that hangs then uses up its deadline during the check, and not before it.
pub(crate) fn check_early(view: View) -> Option<Entry> {
    let wait =
        (view.timing().step.get().min(view.timeouts().late_max) / 8).max(view.heartbeat_timeout);
    let is_quiet = |(_, host)| view.now > view.session(host).finished_at + wait;
    if view.is_paused()
        || !view.run_state.reviews().checks.is_empty()
        // A check would come before a stand-in's pass on some ranks, and after it on others.
        || !view.run_state.stand_ins().is_empty()
        || !view.working_speakers().all(is_quiet)
        || !view.budget().unspent().affords_passes(view.longest_pass())
    {
        return None;
    }
    Verdicts::of(view, &StepResults::so_far(view)).check()
}

/// The verdict on each batch of the step.
struct Verdicts<'a> {
    view: View<'a>,
    step: &'a StepResults,
    batches: Vec<(&'a Batch, Verdict)>,
    repeats: Repeats,
}

impl<'a> Verdicts<'a> {
    fn of(view: View<'a>, step: &'a StepResults) -> Self {
        let repeats = Repeats::of(view, step);
        let batches = step.batches.iter().map(|it| (it, Verdict::of(view, step, it, &repeats)));
        let batches = batches.map(|(batch, verdict)| match verdict {
            // Another machine that cannot load it either says nothing against the batch.
            Verdict::BadBatch(_) | Verdict::Unproven { .. }
                if batch.own().norm().is_none()
                    && batch.results.iter().any(|it| cannot_load(view, it.by, batch)) =>
            {
                (batch, Verdict::Unusable)
            }
            // The data may have come back since the host tried.
            Verdict::BadMachine(_)
                if view.run_state.reviews().awaits_data && is_source_down(view, batch) =>
            {
                (batch, Verdict::Unusable)
            }
            _ => (batch, verdict),
        });
        Self { view, step, batches: batches.collect(), repeats }
    }

    fn evict_bad_machines(&self) -> Option<Entry> {
        let faults = self.batches.iter().flat_map(|(_, verdict)| match verdict {
            Verdict::BadMachine(faults) => &faults[..],
            _ => &[],
        });
        let faults = Vec::from_iter(faults.copied());
        (!faults.is_empty()).then(|| entry(self.view, self.summary(), &faults))
    }

    fn skip_bad_batches(&self) -> Option<Entry> {
        let skips = self.batches.iter().filter_map(|(batch, verdict)| match *verdict {
            Verdict::BadBatch(reason) => Some((batch.part.group, reason)),
            _ => None,
        });
        let skips = Vec::from_iter(skips);
        (!skips.is_empty() && !is_replay(self.view)).then(|| skip(self.view, skips))
    }

    /// Lets the step go on without the groups whose batches seem bad, if it can do without them.
    fn defer_skips(&self) -> Option<Entry> {
        let (view, run_state) = (self.view, self.view.run_state);
        let skips = self.batches.iter().filter_map(|(batch, verdict)| {
            let Verdict::Unproven { checkers, bad } = verdict else { return None };
            let check = Check { of: batch.part.group, by: checkers[0] };
            Some(DeferredSkip { step: run_state.position().next(), check, reason: (*bad)? })
        });
        let skips = Vec::from_iter(skips);
        let mut membership = Membership::of(run_state);
        skips.iter().for_each(|skip| membership.participants.remove(skip.check.of));
        let (spent, budget) = run_state.skip_budget();
        let is_affordable =
            spent + (run_state.reviews().deferred.len() + skips.len()) as u64 <= budget;
        let is_possible = membership.participants.len() >= view.quorum()
            && keeps_a_checker(view, &membership.participants)
            && !run_state.are_batches_fixed()
            && run_state.made_up().is_empty();
        (!skips.is_empty() && is_affordable && is_possible && !self.must_retry()).then(|| {
            let review = Review::Defer(skips);
            Entry::Review { generation: run_state.generation(), review, membership }
        })
    }

    /// Lets a step that has no time for another pass go on without the groups whose gradients are still
    /// doubtful. They keep their batches, and those are checked when they are back. A step that is on
    /// time begins such a check and finishes it, or a batch could keep its group out for ever.
    fn leave_out_doubtful(&self) -> Option<Entry> {
        let (view, mut membership) = (self.view, Membership::of(self.view.run_state));
        let is_ordinary = |batch: &Batch| self.step.limits.is_plausible(batch.own());
        for (batch, verdict) in &self.batches {
            if matches!(verdict, Verdict::Doubtful { .. } | Verdict::Unproven { .. }) {
                let has_turn = batch.results.len() > 1
                    || view.run_state.reviews().back_offs > 0
                    || view.is_on_time();
                if has_turn && is_on_probation(view, batch.own().by) {
                    return None;
                }
                // If only a check has raised the doubt, the checker is as likely to be wrong.
                let doubted =
                    if is_ordinary(batch) { &batch.results[..] } else { &batch.results[..1] };
                doubted.iter().for_each(|it| membership.participants.remove(it.by));
            }
        }
        // Outliers alone must not be left to vouch for each other.
        let keeps_ordinary = self.batches.iter().any(|(batch, _)| {
            is_ordinary(batch) && membership.participants.contains(batch.own().by)
        });
        let kept = view.quorum()..view.run_state.participants().len();
        let is_possible = keeps_ordinary
            && kept.contains(&membership.participants.len())
            && keeps_a_checker(view, &membership.participants)
            && !view.run_state.are_batches_fixed();
        (is_possible && !view.affords_another_pass() && !self.must_retry()).then(|| {
            let generation = view.run_state.generation();
            Entry::Review { generation, review: self.summary(), membership }
        })
    }

    /// Gives each group at most one batch to compute in the next round.
    fn check(&self) -> Option<Entry> {
        let mut work = BTreeMap::new();
        // A group shows that it can compute by doing a batch of its own again. Of several, as at the
        // end of an epoch, it takes one that has worked.
        for by in self.unproven().filter(|by| !self.step.controls.contains_key(by)) {
            let own = self.step.batches.iter().filter(|batch| batch.own().by == by);
            let own = own.min_by_key(|batch| batch.own().norm().is_none());
            work.extend(own.map(|batch| (by, batch.part.group)));
        }
        // Each doubtful batch gets one checker, and then a second if groups are left. They would be
        // idle, and one that hangs then does not make the check start over.
        for opinions in 1..RESULTS_MAX {
            for (batch, verdict) in &self.batches {
                if let Verdict::Doubtful { checkers } = verdict
                    && batch.results.len() + opinions <= RESULTS_MAX
                    && let Some(&by) = checkers.iter().find(|by| !work.contains_key(by))
                {
                    work.insert(by, batch.part.group);
                }
            }
        }
        // New processes that would be idle are compared now, which saves them a round of their own.
        // One whose own gradient is no good would only raise doubts about a sound batch.
        let ordinary =
            self.step.batches.iter().filter(|it| self.step.limits.is_plausible(it.own()));
        let (new, old): (Vec<_>, Vec<_>) = ordinary.partition(|it| is_new(self.view, it.own().by));
        if let Some(old) = old.first().filter(|_| !work.is_empty() && !is_replay(self.view)) {
            for check in new.iter().map(|it| Check { of: old.part.group, by: it.own().by }) {
                if results::checked(self.view, check).is_none() {
                    work.entry(check.by).or_insert(check.of);
                }
            }
        }
        let checks = Vec::from_iter(work.into_iter().map(|(by, of)| Check { of, by }));
        (!checks.is_empty()).then(|| entry(self.view, Review::Check(checks), &[]))
    }

    /// Whether the step cannot commit with these passes, however much more is checked. A replay must
    /// use even a batch that is bad.
    fn must_retry(&self) -> bool {
        let is_unusable =
            |(_, verdict): &_| matches!(verdict, Verdict::Unusable | Verdict::BadBatch(_));
        self.batches.iter().any(is_unusable)
            || self.disputed().next().is_some()
            || self.unproven().any(|by| self.step.controls.get(&by) == Some(&false))
    }

    /// Ends a round of checks that has found nothing, so that the groups exchange their gradients.
    fn close(&self) -> Option<Entry> {
        let has_checks = !self.view.run_state.reviews().checks.is_empty();
        has_checks.then(|| entry(self.view, self.summary(), &[]))
    }

    fn summary(&self) -> Review {
        let groups = |has: fn(&Verdict) -> bool| {
            let batches = self.batches.iter().filter(|(_, verdict)| has(verdict));
            batches.map(|(batch, _)| batch.own().by).collect()
        };
        Review::Close {
            confirmed: groups(|verdict| matches!(verdict, Verdict::Confirmed)),
            inconclusive: groups(|it| matches!(it, Verdict::Inconclusive | Verdict::Unusable)),
        }
    }

    /// See [`Membership::tried`].
    fn tried(&self) -> GroupSet {
        let mut tried = trial::passed(self.view, self.step);
        for (batch, _) in self.batches.iter().filter(|it| matches!(it.1, Verdict::Confirmed)) {
            let agreeing =
                batch.results.iter().filter(|it| self.step.limits.agree(batch.own(), it));
            let (new, old): (Vec<_>, Vec<_>) =
                agreeing.map(|it| it.by).partition(|&by| is_new(self.view, by));
            tried.extend(new.into_iter().filter(|_| !old.is_empty()));
        }
        tried
    }

    fn disputed(&self) -> impl Iterator<Item = &(&'a Batch, Verdict)> {
        self.batches.iter().filter(|it| matches!(it.1, Verdict::Disputed | Verdict::NewAgainstOld))
    }

    /// Why the run halts, if a dispute cannot be settled after this long.
    fn unsettled(&self, waited: Duration) -> Option<Refusal> {
        let (view, run_state) = (self.view, self.view.run_state);
        let is_script = |it: &&(_, Verdict)| matches!(it.1, Verdict::NewAgainstOld);
        let found @ (batch, _) = self.disputed().find(is_script).or(self.disputed().next())?;
        let hosts = || opinions::earlier(view, batch).flat_map(|it| &it.hosts);
        let has_spare = !run_state.assignments().replacements().is_empty()
            || hosts().any(|&it| run_state.assignments().host(it).role == Role::Spare)
                && dispute::may_need_a_spare(view);
        let has_spare = has_spare && !self.repeats.are_unsettled;
        let patience = view.timeouts().step_retry * if has_spare { SPARE_PATIENCE } else { 1 };
        if !is_script(&found) && !self.repeats.are_hopeless && waited < patience {
            return None;
        }
        // An older process that has left has its result logged for another batch.
        let older =
            run_state.reviews().opinions.iter().filter(|it| !it.is_new).flat_map(|it| &it.hosts);
        let has_left = dispute::has_outlasted_older(view, self.step, batch);
        let named = hosts().chain(older.filter(|_| has_left));
        let names = BTreeSet::from_iter(named.map(|&it| &*run_state.assignments().host(it).name));
        let (step, group) = (run_state.position().next(), batch.part.group);
        let cause = format!(
            "at step {step}, the hosts {} got different gradients from the batch of {group} and the \
             same weights, by more than checks.tolerance",
            Vec::from_iter(names).join(", ")
        );
        let reason = if self.repeats.are_scattered {
            "The hosts also differ from their own earlier results. If every pass of the script changes \
             a value outside the run's state, put that value into `state`, and seed generators from \
             `run.batch_id`."
        } else if is_script(&found) {
            "New processes on two hosts differ from the older ones: the script probably keeps a value \
             outside the run's state, or depends on LOCAL_RANK. Put that value into `state`."
        } else {
            "No third machine has shown which is wrong, so add a spare. A script must choose its data \
             by `run.batch_id`, and not by its group or host."
        };
        let widest = self.disputed().map(|it| opinions::widest(view, it.0)).fold(0.0, f64::max);
        let hint = format!(
            "nothing of this step was committed. {reason} {}Or else test these machines. Then run \
             `spareline resume`",
            tolerance_advice(widest)
        );
        Some(Refusal::new(cause, hint).of_kind(RefusalKind::BadData))
    }

    /// The groups that have failed a check, and must show that they can compute at all.
    fn unproven(&self) -> impl Iterator<Item = GroupId> {
        let groups = self.batches.iter().flat_map(|(_, verdict)| match verdict {
            Verdict::Unproven { checkers, .. } => &checkers[..],
            _ => &[],
        });
        groups.copied()
    }
}

/// Whether the groups that go on can still be compared with an older process, and with a machine that
/// is off probation, as far as the step has those. Otherwise they would commit without their checks.
fn keeps_a_checker(view: View, kept: &GroupSet) -> bool {
    let participants = view.run_state.participants();
    [is_new, is_on_probation].into_iter().all(|is_owed| {
        let are_owed = |groups: &GroupSet| groups.iter().all(|it| is_owed(view, it));
        !are_owed(kept) || are_owed(participants)
    })
}

fn skip_overflow(view: View) -> Option<Entry> {
    has_overflowed(view).then(|| skip_step(view, SkipReason::Overflow, GroupSet::default()))
}

/// Whether the round's sum is not finite, so that its votes will never be complete.
pub(super) fn has_overflowed(view: View) -> bool {
    let troubled =
        view.run_state.participants().iter().filter(|&it| view.summary(it).has_trouble());
    let mut hosts = troubled.flat_map(|it| view.members(it));
    hosts.any(|host| view.trouble(host) == Some(&TroubleKind::Overflow))
}

fn is_replay(view: View) -> bool {
    view.run_state.position() < view.run_state.committed()
}

/// Has every participant compute the step again, until the time for that is up.
fn retry(view: View, verdicts: &Verdicts) -> Need {
    let step = verdicts.step;
    let back_off = |nth: u32| (BACK_OFF_MIN * (1 << nth.min(8))).min(BACK_OFF_MAX);
    let back_offs = view.run_state.reviews().back_offs;
    let failing = step.batches.iter().filter(|batch| !step.limits.is_plausible(batch.own()));
    let failing = failing.filter(|batch| !is_source_down(view, batch));
    let failing = Vec::from_iter(failing.map(|it| Check { of: it.part.group, by: it.own().by }));
    let proven = failing.iter().filter(|it| step.controls.get(&it.by) == Some(&true));
    let skips = Vec::from_iter(proven.map(|it| (it.of, SkipReason::KeptFailing)));
    let is_unloaded = |batch: &Batch| batch.results.iter().all(|it| it.norm().is_none());
    let awaits_data = step.batches.iter().any(|it| is_source_down(view, it) && is_unloaded(it));
    let is_timed = !awaits_data && !view.run_state.reviews().awaits_data;
    let waited: Duration = (0..back_offs).take_while(|_| is_timed).map(back_off).sum();
    // The last try before a skip has controls too.
    let is_due =
        is_timed && back_offs > 0 && waited + back_off(back_offs) >= view.timeouts().step_retry;
    let untried = failing.iter().filter(|it| is_due && !step.controls.contains_key(&it.by));
    let controls = BTreeMap::from_iter(untried.map(|&it| (it.by, it)));
    if let Some(why) = verdicts.unsettled(waited).filter(|_| back_offs > 1) {
        return Need::Entry(Box::new(Entry::End(Ending::Failed(why))));
    } else if !controls.is_empty() {
        let review = Review::Control(controls.into_values().collect());
        return Need::Entry(Box::new(entry(view, review, &[])));
    } else if is_due && !skips.is_empty() && view.run_state.reviews().controls.have_worked {
        return Need::Entry(Box::new(skip(view, skips)));
    } else if is_due
        && !failing.is_empty()
        && let Some(why) = no_batch_works(view, waited)
    {
        return Need::Entry(Box::new(Entry::End(Ending::Failed(why))));
    } else if view
        .workers()
        .any(|(_, it)| view.now < view.session(it).finished_at + back_off(back_offs))
    {
        return Need::Time;
    }
    let mut membership = Membership::of(view.run_state);
    membership.participants.extend(view.able_standbys());
    for moves in ready_replacements(view) {
        let holder = |to: &Move| view.run_state.assignments().holder(to.slot);
        let is_replaced = |&host: &_| moves.iter().any(|to| holder(to) == Some(host));
        // A control that works has cleared the group's machines, and the spare may be a faulty one.
        let is_cleared = moves.iter().any(|to| step.controls.get(&to.slot.group) == Some(&true));
        let hosts = hosts_to_try_elsewhere(view).filter(|it| is_replaced(it) && !is_cleared);
        let hosts = Vec::from_iter(hosts);
        if !hosts.is_empty() {
            membership.moves.extend(moves);
            let blamed = hosts.into_iter().filter(|_| !awaits_data);
            membership.faults.extend(blamed.map(|it| Fault::new(it, Cause::FailedAlone)));
        } else if !verdicts.repeats.are_unsettled
            && dispute::hosts_to_replace(view).iter().any(is_replaced)
        {
            // Nobody is blamed until the spare's result has shown who is wrong.
            membership.moves.extend(moves);
        }
    }
    let disputed = verdicts.disputed().take(DISPUTES_LOGGED_MAX);
    let mut opinions =
        Vec::from_iter(disputed.flat_map(|(batch, _)| opinions::opinions(view, batch)));
    // An ordinary result shows that an outlier of the same batch is wrong, even if its group cannot
    // vouch for it. It is logged alone, so that no spare moves in and a faulty machine leaves unnamed.
    let unusable = verdicts.batches.iter().filter(|it| matches!(it.1, Verdict::Unusable));
    let outliers = unusable.filter(|(batch, _)| !step.limits.is_plausible(batch.own()));
    opinions.extend(outliers.filter(|it| step.referees.is_ring(it.0.own())).find_map(
        |(batch, _)| {
            let ordinary =
                batch.results.iter().find(|it| step.limits.differ_grossly(batch.own(), it));
            Some(opinions::opinion(view, batch, ordinary?))
        },
    ));
    let review = match opinions.is_empty() {
        _ if is_due && !skips.is_empty() => Review::LastTry,
        true if awaits_data => Review::AwaitData,
        true => Review::Retry,
        false => Review::Dispute(opinions),
    };
    let generation = view.run_state.generation();
    Need::Entry(Box::new(Entry::Review { generation, review, membership }))
}

/// Why the run halts, if its controls have failed for long enough.
fn no_batch_works(view: View, waited: Duration) -> Option<Refusal> {
    let is_over = waited >= view.timeouts().step_retry * CONTROL_PATIENCE
        && view.run_state.reviews().controls.rounds >= CONTROLS_MIN;
    is_over.then(|| {
        let step = view.run_state.position().next();
        Refusal::new(
            format!("the batches of step {step} keep failing, and so do others on the same weights"),
            "nothing was skipped for this. The model may have diverged, so see `spareline rewind`. Or \
             something that the step function needs is away, and the hosts' logs have its exceptions. \
             Fix the cause, and run `spareline resume`",
        )
        .of_kind(RefusalKind::BadData)
    })
}

fn is_source_down(view: View, batch: &Batch) -> bool {
    batch.own().has_raised() && cannot_load(view, batch.own().by, batch)
}

/// Whether the batch has failed to load in this group, which cannot load others either.
fn cannot_load(view: View, group: GroupId, batch: &Batch) -> bool {
    let mut passes = view.members(group).filter_map(|host| view.passes(host));
    passes.any(|it| it.awaiting_data.contains(&batch.part.group))
}

/// Skips the step's batches if its loss or its gradient norm is beyond the run's policy.
pub(crate) fn skip_spike(view: View, results: &StepResults) -> Option<Entry> {
    let step = Baseline::of_step(results.norm_range(), results.loss(view));
    let checked_loss = || results::checked_loss(view).map(|it| it / results.divisor());
    let (policy, usual) = (view.run_state.spec().checks, view.run_state.reviews().baseline);
    let exceeds = |value: Option<f64>, max: Option<f64>, factor: Option<f64>, mean: Option<f64>| {
        let relative = factor.zip(mean.filter(|&it| it > 0.0)).map(|(factor, mean)| factor * mean);
        let mut limits = max.into_iter().chain(relative);
        value.is_some_and(|value| limits.any(|limit| value > limit || value.is_nan()))
    };
    let is_spike = |loss| exceeds(loss, policy.max_loss, policy.loss_spike_factor, usual.loss);
    let is_steep =
        |norm| exceeds(norm, policy.max_grad_norm, policy.grad_norm_spike_factor, usual.grad_norm);
    let parts = |is_beyond: &dyn Fn(&Batch) -> bool| {
        results.batches.iter().filter(|it| is_beyond(it)).map(|it| it.part.group).collect()
    };
    if is_replay(view) {
        None
    } else if is_spike(step.loss) && is_spike(checked_loss().or(step.loss)) {
        let lowest = results::lowest_losses(view);
        Some(skip_step(view, SkipReason::Loss, parts(&|it| is_spike(it.loss(&lowest)))))
    } else if is_steep(step.grad_norm) {
        Some(skip_step(view, SkipReason::GradNorm, parts(&|it| is_steep(it.own().norm()))))
    } else {
        None
    }
}

/// One faulty machine can push a whole step over a limit, so each batch is first computed by the next
/// group. A wrong machine is then evicted, and the step goes on with the batches that it has. A group
/// that trains alone repeats its passes, which undoes a passing fault.
///
/// A step that makes up batches may have hundreds. It skips only those that are `beyond` the limit
/// themselves, if there are any.
fn skip_step(view: View, reason: SkipReason, beyond: GroupSet) -> Entry {
    let checks = sampling::unchecked_parts(view);
    let is_alone = view.run_state.participants().len() == 1;
    if !checks.is_empty() && !is_replay(view) {
        return entry(view, Review::Check(checks), &[]);
    } else if is_alone && view.run_state.reviews().back_offs == 0 && !is_replay(view) {
        return entry(view, Review::Retry, &[]);
    }
    let is_whole = view.run_state.made_up().is_empty() || beyond.is_empty();
    let parts = if is_whole { view.run_state.round().groups.clone() } else { beyond };
    skip(view, parts.iter().map(|part| (part, reason)).collect())
}

/// Skips the next batches of these groups, which have ended their hosts.
pub(crate) fn skip_fatal(view: View, groups: impl Iterator<Item = GroupId>) -> Option<Entry> {
    let reviews = view.run_state.reviews();
    let groups = groups.filter(|&group| reviews.deferred.iter().all(|it| it.check.of != group));
    let skips = Vec::from_iter(groups.map(|group| (group, SkipReason::Raised)));
    let is_training = matches!(view.run_state.phase(), Phase::Training | Phase::BelowQuorum);
    let is_busy = !is_training || is_replay(view) || !reviews.checks.is_empty();
    (!skips.is_empty() && !is_busy).then(|| skip(view, skips))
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
    } else if view.run_state.has_pieces() {
        // A retry has whole batches, and so shows which one it is.
        return entry(view, Review::Retry, &[]);
    } else if spent + skips.len() as u64 > budget {
        Refusal::new(
            format!(
                "{failure}. {spent} batches have been skipped in the last {SKIP_WINDOW_STEPS} \
                 steps, and skipping {} more would exceed the budget of {budget}",
                skips.len()
            ),
            "the data or the model is at fault, and nothing of this step was committed; \
             `spareline status` lists the skipped batches and the hosts' logs have any exceptions. \
             Fix the cause or raise checks.skip_budget, and resume the run on the same folders",
        )
    } else {
        return entry(view, Review::Skip(skips), &[]);
    };
    Entry::End(Ending::Failed(refusal.of_kind(RefusalKind::BadData)))
}

/// Samples the step, if it is time for that. A step that is too late for the first check of new
/// processes goes on without them if it can.
pub(crate) fn sample(view: View, step: &StepResults, cost: f64, has_time: bool) -> Option<Entry> {
    let review = sampling::sample(view, cost, has_time)?;
    let (participants, mut membership) =
        (view.run_state.participants(), Membership::of(view.run_state));
    let new = GroupSet::from_iter(participants.iter().filter(|&it| is_new(view, it)));
    membership.participants = participants.without(&new);
    let may_wait = (view.quorum()..participants.len()).contains(&membership.participants.len())
        && !view.run_state.are_batches_fixed()
        && !view.is_on_time();
    Some(if may_wait && !view.affords_another_pass() {
        let (generation, review) =
            (view.run_state.generation(), Verdicts::of(view, step).summary());
        Entry::Review { generation, review, membership }
    } else {
        entry(view, review, &[])
    })
}

/// Has other groups compute the batches of a replayed step that has not come to the logged bits.
pub(crate) fn check_replayed(view: View, step: &StepResults) -> Option<Entry> {
    let checks = replayed::missing_checks(view, step);
    (!checks.is_empty()).then(|| entry(view, Review::Check(checks), &[]))
}

/// Whether a replayed step has norms that are further from the logged ones than `tolerance` allows.
pub(crate) fn has_changed(run_state: &RunState, step: &StepResults) -> bool {
    step.batches.iter().any(|it| replayed::has_changed(run_state, it, it.own()))
}

/// Has spares get ready for the slots in which they are to settle a dispute. This blames nobody.
pub(crate) fn wants_spares(view: View) -> impl Iterator<Item = Suspicion> {
    let hosts = [dispute::hosts_to_replace(view), lone::hosts_to_replace(view)].concat();
    hosts.into_iter().map(|host| Suspicion {
        fault: Fault::new(host, Cause::Miscomputed),
        severity: Severity::Slow,
    })
}

/// Tells of a check that has shown nothing.
pub(crate) fn warning(run_state: &RunState) -> Option<String> {
    let step = run_state.reviews().unexplained_at?;
    Some(format!(
        "in step {step}, no other group could confirm a gradient that was checked. If groups cannot \
         read each other's batches, a machine that computes wrongly goes unnoticed"
    ))
}

/// The cause of a failure may have passed by the end of a pause, so the failure is forgotten.
pub(crate) fn restart_failed_groups(view: View) -> Option<Entry> {
    let has_failed = |host| view.passes(host).is_some_and(|it| it.has_failed());
    let groups = view.run_state.spec().group_ids();
    let failed: GroupSet = groups.filter(|&group| view.speakers(group).any(has_failed)).collect();
    (!failed.is_empty()).then(|| entry(view, Review::Restart(failed), &[]))
}

fn entry(view: View, review: Review, faults: &[Fault]) -> Entry {
    let mut membership = Membership::of(view.run_state);
    faults.iter().for_each(|&fault| evict(view, &mut membership, fault));
    Entry::Review { generation: view.run_state.generation(), review, membership }
}
