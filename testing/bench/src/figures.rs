//! Summing up samples, and printing them.

use std::fmt::Display;

/// The sample that this fraction of all samples does not exceed. NaN if there are none.
pub fn quantile(samples: &[f64], share: f64) -> f64 {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (share * sorted.len() as f64).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

pub fn median(samples: &[f64]) -> f64 {
    quantile(samples, 0.5)
}

pub fn mean(samples: &[f64]) -> f64 {
    samples.iter().sum::<f64>() / samples.len() as f64
}

pub fn latencies(samples_s: &[f64]) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| quantile(samples_s, share) * 1e3);
    format!("p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms, of {}", samples_s.len())
}

pub fn row(label: &str, value: impl Display) {
    println!("{label:<44}{value}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_of_few_samples_is_the_worst() {
        assert_eq!([0.5, 0.99].map(|share| quantile(&[3.0, 9.0, 1.0], share)), [3.0, 9.0]);
    }
}
