//! Passes over a whole gradient or state, which run at the speed of memory.

use bytes::Bytes;
use spareline_host::summarize;
use spareline_protocol::Summary;
use twox_hash::XxHash3_64;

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

/// A hash of each list of float32 tensors, and the summary of all of them.
///
/// The state's digest would not do here. It is linear, so an edit such as negating a small
/// gradient can cancel out in it.
pub fn fingerprints(lists: &[Vec<&[u8]>]) -> (Vec<u64>, Summary) {
    let pieces = lists.iter().enumerate().flat_map(|(list, tensors)| {
        let pieces = tensors.iter().flat_map(|floats| floats.chunks(PIECE_BYTES));
        pieces.zip(0..).map(move |(piece, seed)| (list, seed, piece))
    });
    let size_bytes = lists.iter().flatten().map(|floats| floats.len()).sum();
    let mut results = spread(size_bytes, pieces, |(list, seed, piece)| {
        (list, XxHash3_64::oneshot_with_seed(seed, piece), summarize(piece), seed)
    });
    // The summary must not depend on which thread was first.
    results.sort_unstable_by_key(|&(list, _, _, seed)| (list, seed));
    let mut hashes = vec![0u64; lists.len()];
    for &(list, hash, ..) in &results {
        hashes[list] = hashes[list].wrapping_add(hash);
    }
    (hashes, results.iter().map(|&(_, _, summary, _)| summary).sum())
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
    }

    #[test]
    fn a_digest_in_pieces_is_that_of_the_whole() {
        let bytes: Vec<_> = (0..(9 << 20) + 12usize).map(|i| (i % 251) as u8).collect();
        assert_eq!(digest_all(&[(7, 1, &bytes)]), digest::<1>(7, &bytes));
        assert_eq!(digest_all(&[(7, 2, &bytes)]), digest::<2>(7, &bytes));
        assert_eq!(digest_all(&[(7, 4, &bytes)]), digest::<4>(7, &bytes));
    }

    #[test]
    fn a_fingerprint_shows_an_edit_that_cancels_out_in_the_digest() {
        let bytes = |floats: &[f32]| cut(floats, &[], 0).concat();
        let (before, negated) = (bytes(&[1.0, -2.0, -3.0, 4.0]), bytes(&[-1.0, 2.0, 3.0, -4.0]));
        assert_eq!(digest::<4>(7, &before), digest::<4>(7, &negated));
        let (hashes, summary) = fingerprints(&[vec![&before], vec![&negated], vec![&before]]);
        assert!(summary.is_finite() && hashes[0] != hashes[1] && hashes[0] == hashes[2]);
        assert!(!fingerprints(&[vec![&before, &bytes(&[f32::NAN])]]).1.is_finite());
    }
}
