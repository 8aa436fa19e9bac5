//! Tells a bad batch from a bad machine, by what different groups made of the same batch.
//!
//! This file knows nothing of the cluster. It is a function from results to a [`Finding`].

use spareline_protocol::{GroupId, PassOutcome, PassTotal, Rank, Summary};

use crate::{leader::hosts::votes::GroupPass, run_state::SkipReason};

/// No batch is computed by more groups than this.
pub const RESULTS_MAX: usize = 3;
/// A result is called wrong only if it is this many times further off than two others are apart.
/// Otherwise, noise that is close to the tolerance would convict a healthy machine.
pub const MARGIN: f64 = 10.0;
/// Noise moves one rank's norm more than that of all together. Unless the kernels are exact, it may
/// therefore be this many times further off. `journal/declared-noise.md` has the measurements.
const RANK_SLACK: f64 = 3.0;
/// The same for the signed sum, which shows the noise that a norm hides.
const SUM_SLACK: f64 = 4.0;
/// A loss whose terms cancel out is all rounding. So it counts as this large at least, as do buffers.
const EXTRAS_SIZE_MIN: f32 = 1.0;

/// What one group made of one batch.
#[derive(Clone, Debug)]
pub struct GroupResult {
    pub by: GroupId,
    /// Empty in an ordinary step, in which no result is compared with another.
    pub ranks: Vec<PassOutcome>,
    /// `None` if a rank has failed.
    pub pass: Option<GroupPass>,
}

impl GroupResult {
    pub fn new(by: GroupId, ranks: Vec<PassOutcome>) -> Self {
        let summaries = ranks.iter().map(|it| it.summary()).collect::<Option<Vec<_>>>();
        Self { by, ranks, pass: summaries.map(|it| PassTotal::of(Rank(0), &it).into()) }
    }

    /// The norm of the whole gradient, unless a rank has failed.
    pub fn norm(&self) -> Option<f64> {
        Some(self.pass.as_ref()?.whole.norm_squared.sqrt())
    }

    pub fn has_raised(&self) -> bool {
        self.ranks.contains(&PassOutcome::Raised)
    }

    /// For each rank, its part in the difference from `right`.
    pub fn errors<'a>(&'a self, right: &'a Self) -> impl Iterator<Item = f64> + Clone + 'a {
        // All ranks share the loss, so the gradient says better which of them is wrong.
        let is_in_gradient = self.gradient_error(right) * MARGIN >= self.error(right);
        let both = self.gradient_errors(right).zip(self.extras_errors(right));
        both.map(move |(gradient, extras)| if is_in_gradient { gradient } else { extras })
    }

    /// For each rank, how far its loss or its buffers are off.
    fn extras_errors<'a>(&'a self, right: &'a Self) -> impl Iterator<Item = f64> + Clone + 'a {
        let extras = |it: &PassOutcome| it.summary().and_then(|it| it.extras).into_iter().flatten();
        let error = |(a, b): (f32, f32)| share((a - b).into(), b.abs().max(EXTRAS_SIZE_MIN).into());
        let ranks = self.ranks.iter().zip(&right.ranks);
        ranks.map(move |(own, right)| extras(own).zip(extras(right)).map(error).fold(0.0, f64::max))
    }

    fn gradient_errors<'a>(&'a self, right: &'a Self) -> impl Iterator<Item = f64> + Clone + 'a {
        assert!(!self.ranks.is_empty() && !right.ranks.is_empty(), "only ranks are compared");
        let whole = (!self.is_exact_like(right)).then(|| {
            let sizes = right.ranks.iter().filter_map(|it| it.summary()).map(Size::of);
            sizes.fold(Size::default(), Size::and)
        });
        self.ranks.iter().zip(&right.ranks).map(move |(own, right)| {
            let Some((own, right)) = own.summary().zip(right.summary()) else {
                return f64::INFINITY;
            };
            let (size, slack) = whole.map_or((Size::of(right), 1.0), |it| (it, SUM_SLACK));
            share(own.norm_squared.sqrt() - right.norm_squared.sqrt(), size.norm)
                .max(share(own.sum - right.sum, size.sum * slack))
        })
    }

    /// How far this result is from `right`, in the gradient, the loss or the buffers.
    pub fn error(&self, right: &Self) -> f64 {
        self.extras_errors(right).fold(self.gradient_error(right), f64::max)
    }

    /// How far this gradient is from `right`, as a share of the latter's size.
    ///
    /// With exact kernels that is the error of the worst rank, by its own size. With others the ranks
    /// count together, because the noise of one that holds a seldom chosen expert has no bound.
    fn gradient_error(&self, right: &Self) -> f64 {
        if self.is_exact_like(right) {
            return self.gradient_errors(right).fold(0.0, f64::max);
        }
        let together = self.gradient_errors(right).map(|it| it * it).sum::<f64>().sqrt();
        // One rank of hundreds would be lost in that. A small one is measured by the typical size.
        let typical = right.norm().unwrap_or(0.0) / (right.ranks.len() as f64).sqrt();
        let alone = self.rank_norms().zip(right.rank_norms());
        alone.map(|(a, b)| share(a - b, b.max(typical) * RANK_SLACK)).fold(together, f64::max)
    }

    fn rank_norms(&self) -> impl Iterator<Item = f64> {
        self.ranks.iter().map(|it| it.summary().map_or(0.0, |it| it.norm_squared.sqrt()))
    }

    pub fn may_be_noisy(&self) -> bool {
        let ranks = self.ranks.iter().filter_map(|it| it.summary());
        self.pass.iter().map(|it| it.whole).chain(ranks).any(|it| it.may_be_noisy)
    }

    fn is_exact_like(&self, other: &Self) -> bool {
        !self.may_be_noisy() && !other.may_be_noisy()
    }

    /// Whether the norms are so close that noise could have put only one past an outlier limit.
    pub fn is_near(&self, other: &Self) -> bool {
        self.norm().zip(other.norm()).is_some_and(|(a, b)| a.max(b) < 2.0 * a.min(b))
    }
}

/// What differences in a gradient's norm and in its sum are shares of.
#[derive(Clone, Copy, Default)]
struct Size {
    norm: f64,
    sum: f64,
}

impl Size {
    fn of(summary: Summary) -> Self {
        let norm = summary.norm_squared.sqrt();
        Self { norm, sum: norm.max(summary.sum.abs()) }
    }

    fn and(self, other: Self) -> Self {
        Self { norm: self.norm.hypot(other.norm), sum: self.sum.hypot(other.sum) }
    }
}

fn share(difference: f64, of: f64) -> f64 {
    difference.abs() / of.max(f64::MIN_POSITIVE)
}

/// How far apart two norms are, as a share of the larger.
pub fn apart(a: f64, b: f64) -> f64 {
    share(a - b, a.max(b))
}

/// What a halt says about results that are this far apart. The value is rounded up to two digits.
pub fn tolerance_advice(error: f64) -> String {
    let unit = 10_f64.powf(error.log10().floor() - 1.0);
    let passing = format!("{:.1e}", (error / unit + 0.5).ceil() * unit).parse::<f64>();
    match passing {
        Ok(it) if it.is_finite() => format!(
            "If its passes are meant to differ that much, or its kernels are that noisy, raise \
             checks.tolerance: {it} would have passed, and a later step may need more. "
        ),
        _ => String::new(),
    }
}

/// What counts as an outlier, and what as the same result.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub norm_min: f64,
    pub norm_max: f64,
    pub tolerance: f64,
    /// That of exact kernels. Two outliers need a third unless they are as close, whatever the kernels,
    /// because two bad machines can be off by similar factors.
    pub narrow_tolerance: f64,
}

impl Limits {
    /// Whether the gradient is finite, and no outlier.
    pub fn is_plausible(&self, result: &GroupResult) -> bool {
        result.norm().is_some_and(|norm| (self.norm_min..=self.norm_max).contains(&norm))
    }

    /// Whether one is an ordinary gradient, and the other an outlier that no noise could make of it.
    pub fn differ_grossly(&self, a: &GroupResult, b: &GroupResult) -> bool {
        a.norm().and(b.norm()).is_some()
            && self.is_plausible(a) != self.is_plausible(b)
            && !a.is_near(b)
    }

    /// Whether it takes no majority to see that `wrong` is wrong. An outlier is not, if `right` is one too.
    pub fn is_plainly_wrong(&self, wrong: &GroupResult, right: &GroupResult) -> bool {
        wrong.norm().is_none() || self.is_plausible(right) && self.differ_grossly(wrong, right)
    }

    /// A third host's noise does not widen the bound between two that have exact kernels.
    pub fn agree(&self, a: &GroupResult, b: &GroupResult) -> bool {
        a.error(b) <= if a.is_exact_like(b) { self.narrow_tolerance } else { self.tolerance }
    }

    /// Whether these two alone show that their result is right.
    fn confirm(&self, a: &GroupResult, b: &GroupResult) -> bool {
        let is_ordinary = self.is_plausible(a) || self.is_plausible(b);
        if is_ordinary { self.agree(a, b) } else { a.error(b) <= self.narrow_tolerance }
    }
}

/// What the results for one batch show.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// Nothing is unusual about the batch, and no other group has computed it.
    Unchecked,
    /// Another group got the same gradient.
    Confirmed,
    /// It takes one more group's result to tell.
    Doubtful,
    /// No two groups agree, and a further one would not help.
    Inconclusive,
    /// Two other groups agree, but they are nearly as far apart as this one is from them.
    Noise,
    /// The batch is at fault.
    BadBatch(SkipReason),
    /// The machines of the result at index `wrong` are at fault, and those at `right` show it.
    BadMachine { wrong: usize, right: usize },
}

/// `results[0]` is the one that would go into the sum. Any other that has failed must be from a
/// group that has shown since that it can compute.
pub fn compare(results: &[GroupResult], limits: Limits) -> Finding {
    let own = &results[0];
    if own.norm().is_none() {
        return match results.iter().position(|it| it.norm().is_some()) {
            Some(right) => Finding::BadMachine { wrong: 0, right },
            None if results.len() == 1 => Finding::Doubtful,
            None if own.has_raised() => Finding::BadBatch(SkipReason::Raised),
            // A group that could not load the batch has not shown that its gradient is not finite.
            None if results[1..].iter().all(GroupResult::has_raised) => Finding::Inconclusive,
            None => Finding::BadBatch(SkipReason::NotFinite),
        };
    }
    if results.len() == 1 {
        return if limits.is_plausible(own) { Finding::Unchecked } else { Finding::Doubtful };
    }

    // A group may be unable to read another group's data, which says nothing about either.
    let usable = || results.iter().enumerate().filter(|(_, it)| !it.has_raised());
    if usable().count() >= RESULTS_MAX && usable().all(|(_, it)| limits.agree(own, it)) {
        return Finding::Confirmed;
    }
    let pair = usable().find_map(|(index, a)| {
        let (_, b) = usable().find(|&(other, b)| other > index && limits.confirm(a, b))?;
        Some((index, a.error(b)))
    });
    let plausible: Vec<_> = usable().filter(|(_, it)| limits.is_plausible(it)).collect();
    let stands_apart = |only: usize| {
        usable().count() > 1
            && usable().all(|(index, it)| index == only || !it.is_near(&results[only]))
    };
    let (right, noise) = match (pair, &plausible[..]) {
        // Two outliers that agree may be the same fault, so they do not outvote an ordinary gradient.
        (Some((0, _)), &[(only, _)]) if only > 0 && stands_apart(only) => {
            return Finding::Inconclusive;
        }
        (Some(pair), _) => pair,
        (None, &[(only, _)]) if stands_apart(only) => (only, 0.0),
        _ if results.len() < RESULTS_MAX => return Finding::Doubtful,
        _ => return Finding::Inconclusive,
    };
    let is_wrong = |it: &GroupResult| {
        !limits.agree(&results[right], it) && it.error(&results[right]) > noise * MARGIN
    };
    match usable().find(|(_, it)| is_wrong(it)) {
        Some((wrong, _)) => Finding::BadMachine { wrong, right },
        None if right == 0 => Finding::Confirmed,
        None => Finding::Noise,
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::CheckPolicy;

    use super::{Finding::*, *};

    const NAN: PassOutcome = PassOutcome::NotFinite;
    const RAISED: PassOutcome = PassOutcome::Raised;

    /// A gradient of one element.
    const fn of(value: f64) -> PassOutcome {
        PassOutcome::Finite(Summary {
            norm_squared: value * value,
            sum: value,
            hash: 0,
            extras_hash: 0,
            extras: None,
            may_be_noisy: false,
            divisor: 0.0,
            tokens: 0,
            extras_may_differ: false,
            samples: 0,
        })
    }

    /// Ranks with a norm of 1 and a sum of 0.5, of which `edit` changes the first.
    fn sharded(count: usize, may_be_noisy: bool, edit: fn(&mut Summary)) -> GroupResult {
        let mut ranks =
            vec![
                Summary { norm_squared: 1.0, sum: 0.5, may_be_noisy, ..Summary::default() };
                count
            ];
        edit(&mut ranks[0]);
        GroupResult::new(GroupId(0), ranks.into_iter().map(PassOutcome::Finite).collect())
    }

    #[test]
    fn only_noisy_kernels_get_slack_and_only_as_much_as_noise_needs() {
        type Edit = fn(&mut Summary);
        let rows: [(&str, usize, Edit, _); _] = [
            ("rounding", 16, |it| it.sum += 0.005, [true, true]),
            ("a token for another expert", 16, |it| it.sum += 0.3, [false, true]),
            ("the same in the norm", 16, |it| it.norm_squared *= 1.1, [false, true]),
            ("the wrong sign", 16, |it| it.sum = -it.sum, [false, false]),
            ("a fifth too small", 512, |it| it.norm_squared *= 0.64, [false, false]),
        ];
        for (name, count, edit, expected) in rows {
            let agree = |noisy| {
                let tolerance = CheckPolicy::default().tolerance_for(noisy);
                let limits =
                    Limits { norm_min: 0.1, norm_max: 100.0, tolerance, narrow_tolerance: 0.01 };
                limits.agree(&sharded(count, noisy, edit), &sharded(count, noisy, |_| {}))
            };
            assert_eq!([false, true].map(agree), expected, "{name}");
        }
    }

    #[test]
    fn the_loss_and_the_buffers_are_compared_if_both_results_have_them() {
        let result = |extras| {
            let rank = Summary { extras, ..of(1.0).summary().unwrap() };
            GroupResult::new(GroupId(0), vec![of(1.0), rank.into()])
        };
        let right = result(Some([1e-9, 30.0]));
        let all = [None, Some([-1e-8, 30.01]), Some([2.0, 30.0]), Some([1e-9, 60.0])].map(result);
        assert_eq!(all.each_ref().map(|it| it.error(&right) > 0.01), [false, false, true, true]);
        assert_eq!(Vec::from_iter(all[3].errors(&right)), [0.0, 1.0]);
    }

    #[test]
    fn outliers_that_are_three_percent_apart_do_not_confirm_each_other() {
        let limits =
            Limits { norm_min: 0.1, norm_max: 10.0, tolerance: 0.05, narrow_tolerance: 0.01 };
        let noisy = |value| Summary { may_be_noisy: true, ..of(value).summary().unwrap() };
        let result = |value| GroupResult::new(GroupId(0), vec![noisy(value).into()]);
        let finding = |size: f64| compare(&[result(size), result(size * 1.03)], limits);
        assert_eq!([1.0, 9.9, 1e3].map(finding), [Confirmed, Confirmed, Doubtful]);
        assert_eq!(compare(&[1e3, 1.03e3, 1.0301e3].map(result), limits), Confirmed, "three do");
    }

    #[test]
    fn a_noisy_host_does_not_widen_the_bound_between_two_exact_ones() {
        let limits =
            Limits { norm_min: 0.1, norm_max: 10.0, tolerance: 0.05, narrow_tolerance: 0.01 };
        let results = [1.0, 1.03].map(|it| GroupResult::new(GroupId(0), vec![of(it)]));
        assert_eq!(compare(&results, limits), Doubtful);
    }

    #[test]
    fn the_advised_tolerance_is_above_the_error() {
        for (error, advised) in [(0.0371, "0.038"), (0.04, "0.041"), (0.0999, "0.1"), (8.02, "8.1")]
        {
            assert!(tolerance_advice(error).contains(&format!(": {advised} would")), "{error}");
        }
        assert_eq!([0.0, f64::INFINITY].map(tolerance_advice), ["", ""]);
    }

    #[test]
    #[rustfmt::skip]
    fn the_batch_or_the_machine() {
        let rows: &[(&str, &[PassOutcome], Finding)] = &[
            ("an ordinary batch", &[of(1.0)], Unchecked),
            ("a failure needs a second opinion", &[NAN], Doubtful),
            ("so does an outlier", &[of(1e3)], Doubtful),
            ("and a gradient that has vanished", &[of(0.0)], Doubtful),
            ("not finite twice", &[NAN, NAN], BadBatch(SkipReason::NotFinite)),
            ("not finite, and not loaded elsewhere", &[NAN, RAISED], Inconclusive),
            ("raised twice", &[RAISED, RAISED], BadBatch(SkipReason::Raised)),
            ("finite elsewhere", &[NAN, of(1.0)], BadMachine { wrong: 0, right: 1 }),
            ("ordinary elsewhere", &[of(1e3), of(1.0)], BadMachine { wrong: 0, right: 1 }),
            ("a real outlier", &[of(1e3), of(1.005e3)], Confirmed),
            ("two bad machines do not confirm each other", &[of(1e3), of(1.3e3)], Doubtful),
            ("and a third group shows it", &[of(1e3), of(1.3e3), of(1.0)], BadMachine { wrong: 0, right: 2 }),
            ("two outliers do not outvote it", &[of(1e3), of(1e3), of(1.0)], Inconclusive),
            ("noise across the outlier limit", &[of(11.0), of(9.0)], Doubtful),
            ("within the tolerance", &[of(1.0), of(1.005)], Confirmed),
            ("the checker is at fault", &[of(1.0), NAN], BadMachine { wrong: 1, right: 0 }),
            ("but not if it lacks the data", &[of(1.0), RAISED, RAISED], Inconclusive),
            ("one against one", &[of(-1.0), of(1.0)], Doubtful),
            ("one against two", &[of(-1.0), of(1.0), of(1.0)], BadMachine { wrong: 0, right: 1 }),
            ("two against one", &[of(1.0), of(1.1), of(1.0)], BadMachine { wrong: 1, right: 0 }),
            ("all differ", &[of(1.0), of(1.1), of(1.2)], Inconclusive),
            ("noise near the tolerance convicts nobody", &[of(1.0), of(1.02), of(1.028)], Noise),
        ];
        let limits = Limits { norm_min: 0.1, norm_max: 10.0, tolerance: 0.01, narrow_tolerance: 0.01 };
        for (name, outcomes, expected) in rows {
            let result = |(&it, by)| GroupResult::new(GroupId(by), vec![it]);
            let results: Vec<_> = outcomes.iter().zip(0..).map(result).collect();
            assert_eq!(compare(&results, limits), *expected, "{name}");
        }
    }
}
