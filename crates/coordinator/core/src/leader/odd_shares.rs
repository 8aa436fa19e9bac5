//! Judges the results of a shared evaluation's parts by each other.
//!
//! Parts have about the same size, so their sums should too. This finds gross errors only.

use spareline_protocol::Figures;

/// A sum that is this many times as large or as small as is usual gets a second opinion.
const FACTOR_MAX: f64 = 8.0;
/// Kernels that are not deterministic stay well within this.
const AGREEING_FACTOR: f64 = 1.01;

/// Whether another group should compute the part too. `others` are the results of other parts.
pub(super) fn is_odd(result: &Figures, others: &[&Figures]) -> bool {
    !is_finite(result) || factor(result, others) > FACTOR_MAX
}

/// Of one part's results, the first that a later one confirms.
pub(super) fn confirmed<'a>(results: &[&'a Figures]) -> Option<&'a Figures> {
    let agree = |a, b| is_finite(a) == is_finite(b) && factor(a, &[b]) <= AGREEING_FACTOR;
    let is_confirmed = |&at: &usize| results[at + 1..].iter().any(|&it| agree(results[at], it));
    (0..results.len()).find(is_confirmed).map(|at| results[at])
}

/// Of one part's results, the one that is most like those of other parts.
pub(super) fn likeliest<'a>(results: &[&'a Figures], others: &[&Figures]) -> &'a Figures {
    let best = results.iter().copied().min_by(|a, b| {
        is_finite(b).cmp(&is_finite(a)).then(factor(a, others).total_cmp(&factor(b, others)))
    });
    best.expect("only a part with a result is judged")
}

fn is_finite(result: &Figures) -> bool {
    result.values().flatten().all(|it| it.is_finite())
}

/// The largest ratio between the magnitude of a sum and its median in the `others`.
fn factor(result: &Figures, others: &[&Figures]) -> f64 {
    let magnitude = |row: &Vec<f64>| row.iter().map(|it| it.abs()).sum::<f64>();
    let ratios = result.iter().filter_map(|(name, row)| {
        let theirs = others.iter().filter_map(|it| it.get(name)).map(magnitude);
        let mut theirs = Vec::from_iter(theirs.filter(|it| it.is_finite()));
        theirs.sort_by(f64::total_cmp);
        let (own, usual) = (magnitude(row), theirs[theirs.len().checked_sub(1)? / 2]);
        Some((own / usual).max(usual / own))
    });
    ratios.fold(1.0, f64::max)
}
