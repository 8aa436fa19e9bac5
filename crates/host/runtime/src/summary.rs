//! The summary of a gradient, for trainers that have theirs in host memory.

use spareline_protocol::Summary;

/// Independent partial sums, so that the loop is vectorized without reordering any addition.
const LANES: usize = 32;

/// Odd, and without a pattern in its bits.
const STIR: u32 = 0x9e37_79b9;
const SIGN: u32 = 1 << 31;

/// Summarizes little-endian f32, which need not be aligned. A NaN or an infinity among them shows
/// in the result. Partial sums are f32, so pass a large gradient in pieces of a megabyte or less,
/// each with a `seed` of its own for the signs of the [sum](Summary::sum).
#[inline(always)]
pub fn summarize(floats: &[u8], seed: u32) -> Summary {
    let (mut squares, mut sums) = ([0.0f32; LANES], [0.0f32; LANES]);
    // The signs are the top bits of a quadratic sequence, which takes only two additions.
    let stir = |it: u32| (it ^ it >> 15).wrapping_mul(STIR);
    let mut steps: [u32; LANES] =
        std::array::from_fn(|lane| stir(stir(stir(seed).wrapping_add(lane as u32 + 1))));
    let mut signs = steps.map(stir);
    let (rows, rest) = floats.as_chunks::<4>().0.as_chunks::<LANES>();
    let mut last = [[0; 4]; LANES];
    last[..rest.len()].copy_from_slice(rest);
    let mut add = |row: &[[u8; 4]; LANES]| {
        for lane in 0..LANES {
            let value = f32::from_le_bytes(row[lane]);
            squares[lane] += value * value;
            sums[lane] += f32::from_bits(value.to_bits() ^ signs[lane] & SIGN);
            signs[lane] = signs[lane].wrapping_add(steps[lane]);
            steps[lane] = steps[lane].wrapping_add(STIR);
        }
    };
    rows.iter().for_each(&mut add);
    add(&last);
    let total = |lanes: [f32; LANES]| f64::from(lanes.iter().sum::<f32>());
    Summary { norm_squared: total(squares), sum: total(sums), ..Summary::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(floats: &[f32], seed: u32) -> Summary {
        summarize(&Vec::from_iter(floats.iter().flat_map(|it| it.to_le_bytes())), seed)
    }

    #[test]
    fn every_position_counts() {
        let before = of(&[-1.5; 37], 0);
        for value in [0.0, 3.0, f32::NAN, -f32::NAN, -f32::INFINITY] {
            for position in 0..37 {
                let mut floats = [-1.5f32; 37];
                floats[position] = value;
                let summary = of(&floats, 0);
                assert_eq!(summary.is_finite(), value.is_finite(), "{value}");
                let found = [summary.norm_squared, (summary.sum - before.sum).abs()];
                let expected = [81.0 + value * value, value + 1.5].map(f64::from);
                assert!(!value.is_finite() || found == expected);
            }
        }
    }

    /// A plain sum overstates the first difference a hundredfold, and misses the others.
    #[test]
    fn the_sum_is_about_as_large_as_the_norm_whatever_the_pattern() {
        for period in [10_000, 1, 32, 100] {
            let floats = Vec::from_iter((0..10_000).map(|it| [1.0, -1.0][it / period % 2]));
            let mean = (0..400).map(|seed| of(&floats, seed).sum.powi(2)).sum::<f64>() / 400.0;
            assert!((80.0..120.0).contains(&mean.sqrt()), "{period}: {mean}");
        }
    }
}
