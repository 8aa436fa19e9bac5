//! Measures the kernels' noise, by how far machines differ from themselves in a dispute.
//!
//! A script whose every pass advances a value outside the run's state makes them differ too. But
//! noise is small and has no direction, and some hosts know that they have none.

use std::collections::BTreeMap;

use spareline_protocol::PassOutcome;

use super::{
    compare::{GroupResult, MARGIN},
    dispute::{earlier, opinions, size_max},
    results::{Batch, StepResults},
};
use crate::leader::View;

/// Noise moves the results of two machines one way this often in a row less than once in ten million.
pub const BACK_OFFS_TO_RULE_OUT_CHANCE: u32 = 6;

/// Two results of a machine are often close by chance, but four seldom are.
const BACK_OFFS_TO_MEASURE: u32 = 3;

/// Why the differences of machines from themselves do not pass for noise.
#[derive(Clone, Copy, PartialEq)]
pub enum Doubt {
    /// The hosts know that their kernels are exact.
    Exact,
    /// Every repeat of a batch has made its gradient larger, or every one smaller.
    Drift,
    /// They are too large.
    Size,
}

pub struct Noise {
    /// See [`Reviews::noise`](crate::run_state::Reviews::noise).
    pub level: f64,
    pub doubt: Option<Doubt>,
    /// Whether the doubt has lasted too long to be chance.
    pub is_hidden_state: bool,
    /// Whether results that agree may be chance, although the kernels are not the cause of the others.
    pub doubts_agreement: bool,
    /// The level that later steps may rely on.
    pub to_remember: f64,
}

/// What the same hosts have got from one batch, oldest first. There are at least two results.
type Repeats = Vec<GroupResult>;

impl Noise {
    pub fn of(view: View, step: &StepResults) -> Self {
        let (reviews, policy) = (view.run_state.reviews(), view.run_state.spec().checks);
        let by_batch = Vec::from_iter(step.batches.iter().map(|it| repeats(view, step, it)));
        let repeats = by_batch.concat();
        let level = spread(&repeats, width);
        let (is_exact, matters) = (is_exact(view, step), level * MARGIN > policy.tolerance);
        let doubt = if matters && is_exact {
            Some(Doubt::Exact)
        } else if matters && by_batch.iter().all(|it| has_direction(it)) {
            Some(Doubt::Drift)
        } else {
            (spread(&repeats, width_of_whole) > size_max(view)).then_some(Doubt::Size)
        };
        let level = if doubt.is_none() && level > size_max(view) {
            spread(&repeats, |it| width_without_slips(it, size_max(view)))
        } else {
            level
        };
        let is_hidden_state = doubt.is_some()
            && reviews.back_offs >= BACK_OFFS_TO_RULE_OUT_CHANCE
            && repeats.iter().filter(|it| it.len() > 3).count() > 1;
        let has_settled = |it: &Repeats| width(&it[it.len() - 2..]) * MARGIN <= policy.tolerance;
        let doubts_agreement = doubt == Some(Doubt::Drift)
            || doubt == Some(Doubt::Exact) && !repeats.iter().all(has_settled);
        let known = if is_exact { 0.0 } else { reviews.noise };
        let to_remember = if is_exact || doubt.is_some() { known } else { level.max(known) };
        Self { level: level.max(known), doubt, is_hidden_state, doubts_agreement, to_remember }
    }
}

/// Whether every gradient of this try is from kernels without noise, in a run whose passes must repeat.
fn is_exact(view: View, step: &StepResults) -> bool {
    let ranks = step.batches.iter().flat_map(|it| &it.results).flat_map(|it| &it.ranks);
    let mut summaries = ranks.filter_map(|it| it.summary()).peekable();
    size_max(view).is_finite() && summaries.peek().is_some() && summaries.all(|it| !it.may_be_noisy)
}

/// Whether all repeats of one batch have moved its norm the same way. Another batch's may move the other.
fn has_direction(repeats: &[Repeats]) -> bool {
    let pairs = || repeats.iter().flat_map(|it| it.windows(2));
    pairs().all(|it| it[0].norm() < it[1].norm()) || pairs().all(|it| it[0].norm() > it[1].norm())
}

/// Whether the step has been repeated so often that a small spread is no chance.
pub fn is_measured(view: View) -> bool {
    view.run_state.reviews().back_offs >= BACK_OFFS_TO_MEASURE
}

pub fn is_too_wide_for_noise(view: View, batch: &Batch) -> bool {
    width_of_whole(&results(view, batch)) > size_max(view)
}

/// Whether noise would explain the batch's results, if its level has come out too low by chance.
pub fn may_be_noise(view: View, batch: &Batch, noise: &Noise) -> bool {
    batch.results.iter().all(|it| it.is_near(batch.own()))
        && width(&results(view, batch)) <= noise.level * MARGIN * MARGIN
}

/// The finite results of all tries.
fn results(view: View, batch: &Batch) -> Vec<GroupResult> {
    opinions(view, batch).iter().chain(earlier(view, batch)).map(|it| it.result()).collect()
}

/// Whether this is an outlier, although some try has got an ordinary gradient from its batch.
pub fn is_refuted(view: View, step: &StepResults, batch: &Batch, result: &GroupResult) -> bool {
    !step.limits.is_plausible(result)
        && results(view, batch).iter().any(|it| step.limits.differ_grossly(result, it))
}

fn repeats(view: View, step: &StepResults, batch: &Batch) -> Vec<Repeats> {
    if earlier(view, batch).next().is_none() {
        return Vec::new();
    }
    let (now, mut by_hosts) = (opinions(view, batch), BTreeMap::<_, Repeats>::new());
    // Gross errors say nothing about the noise.
    let all = earlier(view, batch).chain(&now);
    for opinion in all.filter(|it| !is_refuted(view, step, batch, &it.result())) {
        by_hosts.entry(&opinion.hosts).or_default().push(opinion.result());
    }
    by_hosts.into_values().filter(|it| it.len() > 1).collect()
}

/// One machine alone that cannot repeat its result may be faulty, so this is the spread of the second
/// worst group.
fn spread(repeats: &[Repeats], width: impl Fn(&[GroupResult]) -> f64) -> f64 {
    let mut spreads = Vec::from_iter(repeats.iter().map(|it| (width(it), it[0].by)));
    spreads.sort_by(|a, b| b.0.total_cmp(&a.0));
    spreads.iter().find(|it| it.1 != spreads[0].1).map_or(0.0, |it| it.0)
}

/// The largest difference between two of these, as a share of the larger.
fn width(results: &[GroupResult]) -> f64 {
    width_by(results, GroupResult::error)
}

/// The same without the ranks that are further apart than `size_max`. Unless they are faint, they have
/// erred, and that must not excuse other errors.
fn width_without_slips(results: &[GroupResult], size_max: f64) -> f64 {
    width_by(results, |a, b| {
        let ranks = a.errors(b).zip(a.are_faint(b));
        let sound = ranks.filter(|&(error, is_faint)| error <= size_max || is_faint);
        sound.map(|it| it.0).fold(0.0, f64::max)
    })
}

/// The same for each gradient as one rank's. The worst of many ranks is far noisier than that.
fn width_of_whole(results: &[GroupResult]) -> f64 {
    let whole = |result: &GroupResult| {
        let summary = result.ranks.iter().filter_map(|it| it.summary()).sum();
        GroupResult { by: result.by, ranks: vec![PassOutcome::Finite(summary)] }
    };
    width(&Vec::from_iter(results.iter().map(whole)))
}

fn width_by(results: &[GroupResult], error: impl Fn(&GroupResult, &GroupResult) -> f64) -> f64 {
    let pairs = results.iter().flat_map(|a| results.iter().map(move |b| (a, b)));
    pairs.map(|(a, b)| error(a, b).min(error(b, a))).fold(0.0, f64::max)
}
