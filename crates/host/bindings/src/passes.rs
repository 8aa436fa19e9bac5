//! Passes over a whole gradient or state, which run at the speed of memory.

use bytes::Bytes;
use spareline_host::all_finite;

use crate::spread::{PIECE_BYTES, spread};

/// Independent running sums, so that the compiler can use vector instructions.
const LANES: usize = 8;

/// The digests of these runs, added up. Each is a key, the size of a word, and the words.
pub fn digest_all(runs: &[(u64, usize, &[u8])]) -> u64 {
    let pieces = runs.iter().flat_map(|&(key, word_bytes, words)| {
        let pieces = words.chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES));
        pieces.map(move |(piece, offset)| (key, word_bytes, offset, piece))
    });
    let size_bytes = runs.iter().map(|(_, _, words)| words.len()).sum();
    let digests = spread(size_bytes, pieces, |(key, word_bytes, offset, piece)| {
        digest_piece(key, word_bytes, offset, piece)
    });
    digests.into_iter().fold(0, u64::wrapping_add)
}

/// What the words from the byte `offset` on add to the digest of their run.
pub fn digest_piece(key: u64, word_bytes: usize, offset: usize, words: &[u8]) -> u64 {
    let key = key.wrapping_add(2 * (offset / word_bytes) as u64);
    match word_bytes {
        1 => digest::<1>(key, words),
        2 => digest::<2>(key, words),
        _ => digest::<4>(key, words),
    }
}

/// The sum of `word[i] * (key + 2i)`, wrapping, over signed little-endian words of `WIDTH` bytes.
fn digest<const WIDTH: usize>(key: u64, bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        return unsafe { digest_with_avx2::<WIDTH>(key, bytes) };
    }
    weighted_sum::<WIDTH>(key, bytes, |_| {})
}

/// Wider vectors and reading ahead each save a fifth of the time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn digest_with_avx2<const WIDTH: usize>(key: u64, bytes: &[u8]) -> u64 {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    const PAGE_BYTES: usize = 4096;
    weighted_sum::<WIDTH>(key, bytes, |row| {
        _mm_prefetch::<_MM_HINT_T1>(row.wrapping_add(PAGE_BYTES).cast());
    })
}

#[inline(always)]
fn weighted_sum<const WIDTH: usize>(key: u64, bytes: &[u8], read_ahead: impl Fn(*const u8)) -> u64 {
    let (words, _) = bytes.as_chunks::<WIDTH>();
    let (rows, rest) = words.as_chunks::<LANES>();
    // Multiplying 64-bit lanes is slow. But as in Fletcher's checksum, adding up the running sums
    // weights each word by the number of rows from it to the end.
    let (mut sums, mut sums_of_sums) = ([0u64; LANES], [0u64; LANES]);
    for row in rows {
        read_ahead(row.as_ptr().cast());
        for lane in 0..LANES {
            sums[lane] = sums[lane].wrapping_add(extend(row[lane]));
            sums_of_sums[lane] = sums_of_sums[lane].wrapping_add(sums[lane]);
        }
    }
    let weight = |i: usize| key.wrapping_add(2 * (rows.len() * LANES + i) as u64);
    let lanes = (0..LANES).map(|lane| {
        let excess = sums_of_sums[lane].wrapping_mul(2 * LANES as u64);
        sums[lane].wrapping_mul(weight(lane)).wrapping_sub(excess)
    });
    let tail = rest.iter().enumerate().map(|(i, &word)| extend(word).wrapping_mul(weight(i)));
    lanes.chain(tail).fold(0, u64::wrapping_add)
}

fn extend<const WIDTH: usize>(word: [u8; WIDTH]) -> u64 {
    let mut wide = [0; 4];
    wide[4 - WIDTH..].copy_from_slice(&word);
    i64::from(i32::from_le_bytes(wide) >> (32 - 8 * WIDTH)) as u64
}

/// Copies each source to its offset in `floats`, and says whether all of `floats` is then finite.
/// A piece is checked while it is still in the cache. `None` unless the sources fit, in order.
pub fn gather(mut floats: &mut [u8], sources: &[(usize, &[u8])]) -> Option<bool> {
    let size_bytes = floats.len();
    let mut pieces = Vec::new();
    for &(offset, source) in sources {
        let gap_bytes = offset.checked_sub(size_bytes - floats.len())?;
        let gap = floats.split_off_mut(..gap_bytes)?.chunks_mut(PIECE_BYTES);
        pieces.extend(gap.map(|piece| (piece, None)));
        let target = floats.split_off_mut(..source.len())?.chunks_mut(PIECE_BYTES);
        pieces.extend(target.zip(source.chunks(PIECE_BYTES).map(Some)));
    }
    pieces.extend(floats.chunks_mut(PIECE_BYTES).map(|piece| (piece, None)));
    let finite = spread(size_bytes, pieces.into_iter(), |(piece, source)| {
        if let Some(source) = source {
            piece.copy_from_slice(source);
        }
        all_finite(piece)
    });
    Some(!finite.contains(&false))
}

/// Joins the blocks of a sum into `target`, dividing the floats in its first `summed_bytes`.
pub fn average_into(mut target: &mut [u8], blocks: &[Bytes], summed_bytes: usize, count: u32) {
    let (size_bytes, count) = (target.len(), count as f32);
    let pieces = blocks.iter().flat_map(|block| block.chunks(PIECE_BYTES)).map_while(|sums| {
        let summed = summed_bytes.saturating_sub(size_bytes - target.len()).min(sums.len());
        Some((target.split_off_mut(..sums.len())?.split_at_mut(summed), sums))
    });
    spread(size_bytes, pieces, |((averages, carried), sums)| {
        for (average, sum) in averages.as_chunks_mut().0.iter_mut().zip(floats(sums)) {
            *average = (sum / count).to_le_bytes();
        }
        carried.copy_from_slice(&sums[averages.len()..]);
    });
}

/// Fills `target` from the joined `blocks`, beginning at `start`. `None` if they end too soon.
pub fn copy_into(mut target: &mut [u8], blocks: &[Bytes], mut start: usize) -> Option<()> {
    let (size_bytes, mut pieces) = (target.len(), Vec::new());
    for block in blocks {
        let source = block.get(start..).unwrap_or_default();
        start = start.saturating_sub(block.len());
        let part = target.split_off_mut(..source.len().min(target.len()))?;
        pieces.extend(part.chunks_mut(PIECE_BYTES).zip(source.chunks(PIECE_BYTES)));
    }
    spread(size_bytes, pieces.into_iter(), |(piece, source)| {
        piece.copy_from_slice(&source[..piece.len()]);
    });
    target.is_empty().then_some(())
}

/// The squared norm of the first `length` averaged floats. It does not depend on where the blocks
/// are cut, which changes with the participant set, and so a replay clips by the same factor.
pub fn norm_squared(blocks: &[Bytes], length: usize, count: u32) -> f64 {
    let square = |sum: f32| f64::from(sum / count as f32).powi(2);
    let (mut totals, mut start) = ([0.0; LANES], 0);
    for block in blocks {
        let block = &block[..block.len().min(4 * (length - start))];
        let (rows, rest) = block.as_chunks::<{ 4 * LANES }>();
        for row in rows {
            totals.iter_mut().zip(floats(row)).for_each(|(total, sum)| *total += square(sum));
        }
        totals.iter_mut().zip(floats(rest)).for_each(|(total, sum)| *total += square(sum));
        totals.rotate_left(rest.len() / 4);
        start += block.len() / 4;
    }
    totals.iter().sum()
}

fn floats(bytes: &[u8]) -> impl Iterator<Item = f32> {
    bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn cut(floats: &[f32], carried: &[u8], at: usize) -> Vec<Bytes> {
        let mut first: Bytes = floats.iter().flat_map(|float| float.to_le_bytes()).collect();
        let second = first.split_off(4 * at.min(floats.len()));
        vec![first, [&second, carried].concat().into()]
    }

    proptest! {
        #[test]
        fn the_digest_is_the_weighted_sum(key: u64, words in vec(any::<i16>(), 0..100)) {
            let bytes: Vec<_> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            let term = |(&word, i): (&i16, u64)| (word as u64).wrapping_mul(key.wrapping_add(2 * i));
            let expected = words.iter().zip(0..).map(term).fold(0, u64::wrapping_add);
            prop_assert_eq!(digest::<2>(key, &bytes), expected);
        }

        #[test]
        fn any_range_is_copied_across_blocks(
            floats in vec(any::<f32>(), 0..20), at in 0..20usize,
            start in 0..90usize, length in 1..90usize,
        ) {
            let (blocks, mut target) = (cut(&floats, &[7; 5], at), vec![0; length]);
            let copied = copy_into(&mut target, &blocks, start).map(|()| &target[..]);
            let joined = blocks.concat();
            prop_assert_eq!(copied, joined.get(start..start + length));
        }

        #[test]
        fn the_norm_does_not_depend_on_the_cut(sums in vec(-1e6f32..1e6, 1..100), at in 0..100usize) {
            let norm = |at| norm_squared(&cut(&sums, &[7; 5], at), sums.len() - 1, 3);
            prop_assert_eq!(norm(at), norm(0));
        }
    }

    #[test]
    fn a_digest_in_pieces_is_that_of_the_whole() {
        let bytes: Vec<_> = (0..(9 << 20) + 12usize).map(|i| (i % 251) as u8).collect();
        assert_eq!(digest_all(&[(7, 1, &bytes)]), digest::<1>(7, &bytes));
        assert_eq!(digest_all(&[(7, 2, &bytes)]), digest::<2>(7, &bytes));
        assert_eq!(digest_all(&[(7, 4, &bytes)]), digest::<4>(7, &bytes));
    }

    #[test]
    fn gathering_checks_what_it_copies_and_what_was_there() {
        let bytes = |floats: &[f32]| cut(floats, &[], 0).concat();
        for position in 0..5 {
            let mut floats = [1.0, 2.0, 3.0, 4.0, 5.0];
            floats[position] = f32::INFINITY;
            let mut target = bytes(&[floats[0], 0.0, floats[2], 0.0, floats[4]]);
            let (second, fourth) = (bytes(&floats[1..2]), bytes(&floats[3..4]));
            assert_eq!(gather(&mut target, &[(4, &second), (12, &fourth)]), Some(false));
            assert_eq!(target, bytes(&floats));
        }
        let mut target = bytes(&[f32::NAN]);
        assert_eq!(gather(&mut target, &[(0, &[0; 4])]), Some(true));
        assert_eq!(gather(&mut target, &[(4, &[0; 4])]), None);
    }

    #[test]
    fn only_summed_floats_are_divided() {
        let mut target = [0; 15];
        average_into(&mut target, &cut(&[3.0, 6.0, -9.0], &[1, 2, 3], 1), 12, 3);
        assert_eq!(target[..], cut(&[1.0, 2.0, -3.0], &[1, 2, 3], 0).concat());
    }
}
