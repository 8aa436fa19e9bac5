//! How far machines differ from their own earlier results, in a dispute.
//!
//! That never excuses a difference: `checks.tolerance` is all the noise that a run may have. It only
//! shows that no machine is to blame, and that two results may agree by chance.

use std::collections::BTreeMap;

use super::{
    compare::{GroupResult, MARGIN},
    opinions::{earlier, is_refuted, opinions},
    results::{Batch, StepResults},
};
use crate::leader::View;

/// A difference that has lasted for this many retries is no passing fault.
pub const BACK_OFFS_TO_LAST: u32 = 6;
/// Two results of a machine are often close by chance, but four seldom are.
const BACK_OFFS_TO_MEASURE: u32 = 3;
/// A machine repeats its passes again once this many of its latest results agree.
const RESULTS_TO_SETTLE: usize = 3;

pub struct Repeats {
    /// One machine alone that cannot repeat its result may be faulty, so this is how far the second
    /// worst group differs from itself.
    spread: f64,
    /// Whether that is more than the tolerance. The script or its kernels are then the likely cause.
    pub are_scattered: bool,
    /// Whether they still are, so that results which agree do so by chance.
    pub are_unsettled: bool,
    /// Whether further retries would show nothing else.
    pub are_hopeless: bool,
    is_measured: bool,
}

/// What the same hosts have got from one batch, oldest first. There are at least two results.
struct Series {
    results: Vec<GroupResult>,
    /// Whether the last is from this try.
    is_current: bool,
}

impl Repeats {
    pub fn of(view: View, step: &StepResults) -> Self {
        let (back_offs, tolerance) = (view.run_state.reviews().back_offs, step.limits.tolerance);
        let all = Vec::from_iter(step.batches.iter().flat_map(|it| series(view, step, it)));
        let mut spreads =
            Vec::from_iter(all.iter().map(|it| (width(&it.results), it.results[0].by)));
        spreads.sort_by(|a, b| b.0.total_cmp(&a.0));
        let spread = spreads.iter().find(|it| it.1 != spreads[0].1).map_or(0.0, |it| it.0);
        let has_settled = |it: &Series| {
            it.results.last_chunk::<RESULTS_TO_SETTLE>().is_some_and(|it| width(it) <= tolerance)
        };
        let are_scattered = spread > tolerance;
        let are_unsettled =
            are_scattered && !all.iter().filter(|it| it.is_current).all(has_settled);
        // Outliers get the whole of `step_retry_s`, like any failure of all groups.
        let is_long = |it: &&Series| {
            it.results.len() > RESULTS_TO_SETTLE
                && it.results.iter().all(|it| step.limits.is_plausible(it))
        };
        let are_hopeless = are_unsettled
            && back_offs >= BACK_OFFS_TO_LAST
            && all.iter().filter(is_long).count() > 1;
        let is_measured = back_offs >= BACK_OFFS_TO_MEASURE;
        Self { spread, are_scattered, are_unsettled, are_hopeless, is_measured }
    }

    /// Whether the difference between these shows nothing about their machines, or not yet.
    pub fn could_explain(&self, wrong: &GroupResult, right: &GroupResult) -> bool {
        let error = wrong.error(right);
        self.are_unsettled && error <= self.spread * MARGIN
            || !self.is_measured && wrong.is_near(right) && error <= self.spread * MARGIN * MARGIN
    }
}

fn series(view: View, step: &StepResults, batch: &Batch) -> Vec<Series> {
    if earlier(view, batch).next().is_none() {
        return Vec::new();
    }
    let (now, mut by_hosts) = (opinions(view, batch), BTreeMap::<_, Vec<_>>::new());
    // Gross errors say nothing about the script.
    let all = earlier(view, batch).chain(&now);
    for opinion in all.filter(|it| !is_refuted(view, step, batch, &it.result())) {
        by_hosts.entry(&opinion.hosts).or_default().push(opinion.result());
    }
    let repeated = by_hosts.into_iter().filter(|it| it.1.len() > 1);
    let is_current = |hosts| now.iter().any(|it| it.hosts == hosts);
    repeated
        .map(|(hosts, results)| Series { results, is_current: is_current(&hosts[..]) })
        .collect()
}

/// The largest difference between two of these, as a share of the larger.
fn width(results: &[GroupResult]) -> f64 {
    let pairs = results.iter().flat_map(|a| results.iter().map(move |b| (a, b)));
    pairs.map(|(a, b)| a.error(b).min(b.error(a))).fold(0.0, f64::max)
}
