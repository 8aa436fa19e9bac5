//! The summary of a gradient, for trainers that have theirs in host memory.

use spareline_protocol::Summary;

/// Independent partial sums, so that the loop is vectorized without reordering any addition.
const LANES: usize = 32;

/// Summarizes little-endian f32, which need not be aligned. A NaN or an infinity among them shows
/// in the result. Partial sums are f32, so pass a large gradient in pieces of a megabyte or less.
#[inline(always)]
pub fn summarize(floats: &[u8]) -> Summary {
    let (mut squares, mut sums) = ([0.0f32; LANES], [0.0f32; LANES]);
    let (rows, rest) = floats.as_chunks::<4>().0.as_chunks::<LANES>();
    let mut last = [[0; 4]; LANES];
    last[..rest.len()].copy_from_slice(rest);
    let mut add = |row: &[[u8; 4]; LANES]| {
        for lane in 0..LANES {
            let value = f32::from_le_bytes(row[lane]);
            squares[lane] += value * value;
            sums[lane] += value;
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

    #[test]
    fn every_position_counts() {
        for value in [0.0, 3.0, f32::NAN, -f32::NAN, -f32::INFINITY] {
            for position in 0..37 {
                let mut floats = [-1.5f32; 37];
                floats[position] = value;
                let summary = summarize(floats.map(f32::to_le_bytes).as_flattened());
                let (norm_squared, sum) =
                    (f64::from(81.0 + value * value), f64::from(value - 54.0));
                assert_eq!(summary.is_finite(), value.is_finite(), "{value}");
                assert!(
                    !value.is_finite()
                        || summary == Summary { norm_squared, sum, ..Summary::default() }
                );
            }
        }
    }
}
