//! Collects what the participants have reported about the batches of the step in flight.

use std::collections::BTreeMap;

use spareline_protocol::{
    Check, Digest, GroupId, GroupSet, Part, PassOutcome, Passes, Summary, mix,
};

use super::compare::{GroupResult, Limits};
use crate::leader::View;

/// One batch of the step, and what the groups that computed it got.
pub struct Batch {
    pub part: Part,
    /// The first result is the one that would go into the sum.
    pub results: Vec<GroupResult>,
}

impl Batch {
    fn has_ranks(&self) -> bool {
        !self.own().ranks.is_empty()
    }

    pub fn own(&self) -> &GroupResult {
        &self.results[0]
    }

    /// The loss of a step that had only this batch, given the [`lowest_losses`].
    pub fn loss(&self, lowest: &BTreeMap<(GroupId, usize), f32>) -> Option<f64> {
        let ranks = lowest.range((self.part.group, 0)..=(self.part.group, usize::MAX));
        let (count, sum) = (ranks.clone().count(), ranks.map(|it| f64::from(*it.1)).sum::<f64>());
        let divisor = f64::from(self.own().pass.as_ref()?.whole.divisor);
        (count > 0).then(|| sum / count as f64 / if divisor > 0.0 { divisor } else { 1.0 })
    }
}

pub struct StepResults {
    pub batches: Vec<Batch>,
    /// For each group that has computed a batch of its own a second time, whether that worked.
    pub controls: BTreeMap<GroupId, bool>,
    pub limits: Limits,
    pub referees: Referees,
    /// The groups in whose own gradients the part of some rank has vanished.
    pub lopsided: GroupSet,
}

/// The groups that can confirm an outlier. If any group could, two machines that are wrong alike
/// would confirm each other.
pub struct Referees {
    /// These groups have an ordinary gradient of their own. In a replay, one of several is enough.
    ordinary: GroupSet,
    /// These have a finite one, or no batch at all, as in a replay of a step that they missed.
    able: GroupSet,
    limits: Limits,
    /// The whole ring has got nothing but outliers. So the weights are the cause, and new batches would
    /// not help. Every able group is then a referee, and a majority decides.
    is_spike: bool,
    /// No earlier step says which norms are ordinary, and those of this one are far apart without a
    /// majority.
    is_split: bool,
}

impl Referees {
    /// Whether no other group has shown that it is sound, so that nothing says which machine is right.
    /// The next group alone then checks the batch, and nobody is blamed for a difference.
    pub fn is_ring(&self, own: &GroupResult) -> bool {
        self.is_split && own.norm().is_some()
            || !self.is_spike
                && !self.limits.is_plausible(own)
                && self.ordinary.iter().all(|it| it == own.by)
    }

    /// Whether every gradient of the step needs a check, because nothing says which are ordinary.
    pub fn is_split(&self) -> bool {
        self.is_split
    }

    fn has_only_outliers(&self, batch: &Batch) -> bool {
        let has_checked = |by| batch.results.iter().any(|it| it.by == by && it.norm().is_some());
        !batch.results.iter().any(|it| self.limits.is_plausible(it))
            && self.of(batch.own()).into_iter().all(has_checked)
    }

    /// The groups that may check a batch, given its own result.
    pub fn of(&self, own: &GroupResult) -> Vec<GroupId> {
        if self.is_ring(own) {
            let others = self.able.iter().filter(|&it| it != own.by);
            Vec::from_iter(others.min_by_key(|&it| it < own.by))
        } else {
            let groups = if self.is_spike { &self.able } else { &self.ordinary };
            groups.iter().filter(|&it| it != own.by).collect()
        }
    }
}

impl StepResults {
    /// Returns `None` until every pass that the round asks for has been reported.
    pub fn gather(view: View) -> Option<Self> {
        let reviews = view.run_state.reviews();
        reviews.checks.iter().try_for_each(|&check| checked(view, check).map(drop))?;
        // In a round with an exchange, totals would tell the review nothing before the last vote.
        // A group that replays alone may have to be compared with its own next try.
        let takes_totals = reviews.opinions.is_empty()
            && (view.run_state.participants().len() > 1
                || view.run_state.position() == view.run_state.committed())
            && reviews.next_passes.is_empty()
            && (view.votes().is_complete() || view.run_state.is_only_for_checks());
        let batch = |it: (Part, _)| {
            let is_compared = reviews.checks.iter().any(|check| check.of == it.0.group);
            own_pass(view, it)
                .or_else(|| (takes_totals && !is_compared).then(|| total(view, it))?)
        };
        let batches = view.run_state.round().parts().map(batch).collect::<Option<_>>()?;
        let step = Self::with_checks(view, batches);
        (step.batches.iter().all(Batch::has_ranks) || step.is_beyond_doubt()).then_some(step)
    }

    /// Whether no batch needs a further opinion, so that totals will do for those that were not checked.
    fn is_beyond_doubt(&self) -> bool {
        let is_plain = |it: &Batch| {
            self.limits.is_plausible(it.own())
                && it.results[1..]
                    .iter()
                    .all(|other| it.has_ranks() && self.limits.agree(it.own(), other))
        };
        !self.referees.is_split && self.lopsided.is_empty() && self.batches.iter().all(is_plain)
    }

    /// Leaves out the batches that their groups have not finished.
    pub fn so_far(view: View) -> Self {
        let round = view.run_state.round();
        Self::with_checks(view, round.parts().filter_map(|part| own_pass(view, part)).collect())
    }

    fn with_checks(view: View, mut batches: Vec<Batch>) -> Self {
        // Hosts keep the outcomes of earlier rounds, so a new leader needs no memory of its own.
        let mut controls = BTreeMap::new();
        for by in view.run_state.contributors().iter() {
            let passes = view.members(by).next().and_then(|host| view.passes(host));
            for &(of, _) in passes.iter().flat_map(|it| &it.checks) {
                let index = batches.binary_search_by_key(&of, |batch| batch.part.group);
                match (index.map(|index| &mut batches[index]), checked(view, Check { of, by })) {
                    (Ok(batch), Some(again)) if batch.own().by == by => {
                        controls.insert(by, again.norm().is_some());
                    }
                    (Ok(batch), Some(result)) => batch.results.push(result),
                    _ => {}
                }
            }
        }
        let (limits, is_split) = limits(view, &batches);
        add_referees(view, limits, &mut batches);
        let groups = |has: &dyn Fn(&GroupResult) -> bool| {
            GroupSet::from_iter(batches.iter().map(Batch::own).filter(|it| has(it)).map(|it| it.by))
        };
        let (ordinary, mut able) =
            (groups(&|it| limits.is_plausible(it)), groups(&|it| it.norm().is_some()));
        if view.run_state.are_batches_fixed() {
            let busy = view.run_state.round().parts().map(|(_, by)| by).collect();
            let idle = view.run_state.contributors().without(&busy);
            // Such a group has no batch with which to show that a failed check was not its fault.
            controls.extend(idle.iter().map(|group| (group, false)));
            able.extend(idle.iter());
        }
        let mut referees = Referees { ordinary, able, limits, is_spike: false, is_split };
        referees.is_spike = batches.iter().all(|it| referees.has_only_outliers(it));
        for batch in batches.iter_mut().filter(|it| it.results.len() > 1) {
            let (own, may_confirm) = (batch.own().by, referees.of(batch.own()));
            batch.results.retain(|it| {
                let is_outlier = it.norm().is_some() && !limits.is_plausible(it);
                it.by == own || !is_outlier || may_confirm.contains(&it.by)
            });
        }
        let lopsided = lopsided(view, &batches);
        Self { batches, controls, limits, referees, lopsided }
    }

    /// See [`VoteResult::fingerprint`](crate::run_state::VoteResult::fingerprint).
    pub fn fingerprint(&self) -> Digest {
        fingerprint_of(self.batches.iter().map(Batch::own))
    }

    /// See [`VoteResult::passes`](crate::run_state::VoteResult::passes).
    pub fn passes(&self) -> Vec<(GroupId, Summary)> {
        let whole = |it: &Batch| Some((it.part.group, it.own().pass.as_ref()?.whole));
        self.batches.iter().filter_map(whole).collect()
    }

    /// What the mean of the batches' losses is divided by, to give the loss that the script is told.
    pub fn divisor(&self) -> f64 {
        let passes = self.batches.iter().filter_map(|batch| batch.own().pass.as_ref());
        let sum: f64 = passes.map(|it| f64::from(it.whole.divisor)).sum();
        if sum > 0.0 { sum / self.batches.len() as f64 } else { 1.0 }
    }

    /// The step's loss, once all have voted.
    pub fn loss(&self, view: View) -> Option<f32> {
        view.votes().loss().map(|it| (f64::from(it) / self.divisor()) as f32)
    }

    /// The smallest and the largest norm among the gradients that go into the sum.
    pub fn norm_range(&self) -> Option<(f64, f64)> {
        let norms = self.batches.iter().filter_map(|batch| batch.own().norm());
        norms.clone().reduce(f64::min).zip(norms.reduce(f64::max))
    }
}

pub fn fingerprint_of<'a>(results: impl Iterator<Item = &'a GroupResult>) -> Digest {
    Digest(results.filter_map(|it| it.pass.as_ref()).map(|it| it.fingerprint).fold(0, mix))
}

/// Adds what groups on trial have made of the batches of groups on probation. Only an ordinary result
/// counts, because such a group has no gradient of its own to show that it is sound.
fn add_referees(view: View, limits: Limits, batches: &mut [Batch]) {
    for by in view.run_state.reviews().on_trial.iter() {
        let passes = view.members(by).next().and_then(|host| view.passes(host));
        for &(of, _) in passes.iter().flat_map(|it| &it.checks) {
            if let Some(batch) = batches.iter_mut().find(|it| it.part.group == of)
                && view.run_state.assignments().is_on_probation(batch.own().by)
            {
                let result = checked(view, Check { of, by });
                batch.results.extend(result.filter(|it| limits.is_plausible(it)));
            }
        }
    }
}

pub fn own_pass(view: View, (part, by): (Part, GroupId)) -> Option<Batch> {
    let result = match part.group == by {
        true => own_batch(view, by),
        false => result(view, by, |passes| passes.own_outcome(part.group)),
    };
    Some(Batch { part, results: vec![result?] })
}

/// A group's own batch, as its sections' votes have added it up.
fn total(view: View, (part, by): (Part, GroupId)) -> Option<Batch> {
    let id = view.run_state.pass_id(view.members(by).next()?)?;
    let is_trusted = || part.group == by && !view.run_state.assignments().is_on_probation(by);
    let pass = Some(view.summary(by).total(id).filter(|_| is_trusted())?.clone());
    Some(Batch { part, results: vec![GroupResult { by, ranks: Vec::new(), pass }] })
}

/// What a group has made of its own batch. Every poll asks this, so it visits no session.
fn own_batch(view: View, by: GroupId) -> Option<GroupResult> {
    let id = view.members(by).next().and_then(|host| view.run_state.pass_id(host));
    let slots = view.run_state.spec().ranks().zip(view.run_state.assignments().members(by));
    let summary = view.summary(by);
    let ranks =
        slots.filter(|(_, host)| host.is_some()).map(|(rank, _)| summary.own_outcome(rank, id?));
    Some(GroupResult::new(by, ranks.collect::<Option<_>>()?))
}

pub fn checked(view: View, Check { of, by }: Check) -> Option<GroupResult> {
    result(view, by, |passes| passes.check_outcome(of))
}

/// The step's loss if each batch counts with the lowest that any group has got from it, so that one
/// machine cannot raise it. It is `None` until every group has checked a batch.
pub fn checked_loss(view: View) -> Option<f64> {
    for group in view.run_state.participants().iter() {
        let mut has_checked = false;
        for host in view.members(group) {
            has_checked |= view.passes(host)?.losses.iter().any(|&(of, _)| of != group);
        }
        has_checked.then_some(())?;
    }
    let lowest = lowest_losses(view);
    let sum: f64 = lowest.values().copied().map(f64::from).sum();
    Some(sum / lowest.len() as f64)
}

/// For each part and each rank, the lowest loss that any group has got.
pub fn lowest_losses(view: View) -> BTreeMap<(GroupId, usize), f32> {
    let mut lowest = BTreeMap::new();
    for group in view.run_state.participants().iter() {
        for (rank, host) in view.members(group).enumerate() {
            for &(of, loss) in view.passes(host).iter().flat_map(|it| &it.losses) {
                let known = lowest.entry((of, rank)).or_insert(loss);
                *known = loss.min(*known);
            }
        }
    }
    lowest
}

/// What a group has made of a pass, once each of its ranks has reported it.
fn result(
    view: View,
    by: GroupId,
    outcome: impl Fn(&Passes) -> Option<PassOutcome>,
) -> Option<GroupResult> {
    // In a large run each read misses the cache. In two short loops the processor overlaps those.
    let id = view.members(by).next().and_then(|host| view.run_state.pass_id(host));
    let reported = view.members(by).map(|host| view.session(host).report.passes.as_ref());
    let passes: Vec<_> =
        reported.map(|it| it.filter(|it| Some(it.id) == id)).collect::<Option<_>>()?;
    Some(GroupResult::new(by, passes.into_iter().map(outcome).collect::<Option<_>>()?))
}

/// One rank whose gradient is far too small hardly changes its group's norm. So each rank's share of
/// that norm is compared with the same rank's in the other batches. Shares vary more than norms do,
/// so the limit is the square of `outlier_factor`.
fn lopsided(view: View, batches: &[Batch]) -> GroupSet {
    let spec = view.run_state.spec();
    if spec.hosts_per_group == 1 || spec.checks.outlier_factor == 0.0 {
        return GroupSet::default();
    }
    let sound = batches.iter().filter_map(|it| {
        let pass = it.own().pass.as_ref().filter(|it| it.whole.norm_squared > 0.0)?;
        Some((it.part.group, &pass.shares[..]))
    });
    let (sound, mut limits) = (Vec::from_iter(sound), vec![0.0; spec.hosts_per_group as usize]);
    let weight = (spec.checks.outlier_factor.powi(-2) / sound.len() as f64) as f32;
    for (_, shares) in &sound {
        limits.iter_mut().zip(*shares).for_each(|(limit, share)| *limit += share * weight);
    }
    // Every commit waits for these two loops. Without an early exit, both use vector instructions.
    let is_lopsided =
        |shares: &[f32]| shares.iter().zip(&limits).fold(false, |any, (it, min)| any | (it < min));
    sound.iter().filter(|it| is_lopsided(it.1)).map(|it| it.0).collect()
}

/// Outliers are measured against earlier steps, so that they show even if most groups have them.
/// The first step has only its own median, which counts if most norms are near it. Also returns
/// whether they are not.
pub fn limits(view: View, batches: &[Batch]) -> (Limits, bool) {
    let policy = view.run_state.spec().checks;
    let may_be_noisy = batches.iter().flat_map(|it| &it.results).any(GroupResult::may_be_noisy);
    let none = Limits {
        norm_min: 0.0,
        norm_max: f64::INFINITY,
        tolerance: policy.tolerance_for(may_be_noisy),
        narrow_tolerance: policy.tolerance_for(false),
    };
    let factor = policy.outlier_factor;
    let around = |(low, high): (f64, f64)| Limits {
        norm_min: low / factor,
        norm_max: high * factor,
        ..none
    };
    let is_alone = view.run_state.participants().len() == 1;
    if factor == 0.0 {
        return (none, false);
    } else if let Some(usual) = view.run_state.reviews().baseline.usual_norms(is_alone) {
        return (around(usual), false);
    }
    let mut norms: Vec<_> = batches.iter().filter_map(|batch| batch.own().norm()).collect();
    norms.sort_by(f64::total_cmp);
    let Some(&median) = norms.get(norms.len() / 2) else { return (none, false) };
    let limits = around((median, median));
    let near = batches.iter().filter(|it| limits.is_plausible(it.own())).count();
    if near * 2 > norms.len() { (limits, false) } else { (none, true) }
}
