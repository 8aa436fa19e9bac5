//! The digest of the state, which runs at the speed of memory, or at that of the cache.

use crate::spread::{PIECE_BYTES, spread};

/// The digests of these runs, added up. Each is a key, the size of a word, and the words.
pub fn digest_all(runs: &[(u64, usize, impl AsRef<[u8]> + Sync)]) -> u64 {
    let pieces = runs.iter().flat_map(|(key, word_bytes, words)| {
        let pieces = words.as_ref().chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES));
        pieces.map(move |(piece, offset)| (*key, *word_bytes, offset, piece))
    });
    let size_bytes = runs.iter().map(|(_, _, words)| words.as_ref().len()).sum();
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
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has AVX-512.
        return unsafe { x86::with_avx512::<WIDTH>(key, bytes) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        return unsafe { x86::with_avx2::<WIDTH>(key, bytes) };
    }
    weighted_sum::<WIDTH, 8>(key, bytes)
}

/// Each form has four vectors of running sums, so that no addition waits for the one before it.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use super::weighted_sum;

    #[target_feature(enable = "avx512f")]
    pub fn with_avx512<const WIDTH: usize>(key: u64, bytes: &[u8]) -> u64 {
        weighted_sum::<WIDTH, 32>(key, bytes)
    }

    #[target_feature(enable = "avx2")]
    pub fn with_avx2<const WIDTH: usize>(key: u64, bytes: &[u8]) -> u64 {
        weighted_sum::<WIDTH, 16>(key, bytes)
    }
}

#[inline(always)]
fn weighted_sum<const WIDTH: usize, const LANES: usize>(key: u64, bytes: &[u8]) -> u64 {
    let (words, _) = bytes.as_chunks::<WIDTH>();
    let (rows, rest) = words.as_chunks::<LANES>();
    let mut running = Running::new();
    for row in rows {
        read_ahead(row.as_flattened());
        running.add(row);
    }
    let weight = |i: usize| key.wrapping_add(2 * (rows.len() * LANES + i) as u64);
    let tail = rest.iter().enumerate().map(|(i, &word)| extend(word).wrapping_mul(weight(i)));
    tail.fold(running.digest(key, rows.len() * LANES), u64::wrapping_add)
}

/// The digest of consecutive rows of words, while it is taken.
///
/// Multiplying 64-bit lanes is slow. But as in Fletcher's checksum, adding up the running sums
/// weights each word by the number of rows from it to the end.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Running<const LANES: usize> {
    sums: [u64; LANES],
    sums_of_sums: [u64; LANES],
}

impl<const LANES: usize> Running<LANES> {
    pub fn new() -> Self {
        Self { sums: [0; LANES], sums_of_sums: [0; LANES] }
    }

    #[inline(always)]
    pub fn add<const WIDTH: usize>(&mut self, row: &[[u8; WIDTH]; LANES]) {
        for (lane, &word) in row.iter().enumerate() {
            self.sums[lane] = self.sums[lane].wrapping_add(extend(word));
            self.sums_of_sums[lane] = self.sums_of_sums[lane].wrapping_add(self.sums[lane]);
        }
    }

    /// `end` is the index in the tensor of the word that follows the last row.
    #[inline(never)]
    pub fn digest(&self, key: u64, end: usize) -> u64 {
        let lanes = (0..LANES).map(|lane| {
            let weight = key.wrapping_add(2 * (end + lane) as u64);
            let excess = self.sums_of_sums[lane].wrapping_mul(2 * LANES as u64);
            self.sums[lane].wrapping_mul(weight).wrapping_sub(excess)
        });
        lanes.fold(0, u64::wrapping_add)
    }
}

/// Asks for the bytes a page further on. The processor's own prefetcher stops at the end of a page.
#[inline(always)]
#[allow(unused_variables)]
pub(crate) fn read_ahead(row: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in row.chunks(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 has SSE, and any address may be prefetched.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().wrapping_add(4096).cast()) };
    }
}

fn extend<const WIDTH: usize>(word: [u8; WIDTH]) -> u64 {
    let mut wide = [0; 4];
    wide[4 - WIDTH..].copy_from_slice(&word);
    i64::from(i32::from_le_bytes(wide) >> (32 - 8 * WIDTH)) as u64
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn the_digest_is_the_weighted_sum(key: u64, words in vec(any::<i16>(), 0..200)) {
            let bytes: Vec<_> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            let term = |(&word, i): (&i16, u64)| (word as u64).wrapping_mul(key.wrapping_add(2 * i));
            let expected = words.iter().zip(0..).map(term).fold(0, u64::wrapping_add);
            prop_assert_eq!(digest::<2>(key, &bytes), expected);
            prop_assert_eq!(weighted_sum::<2, 16>(key, &bytes), expected);
            prop_assert_eq!(weighted_sum::<2, 8>(key, &bytes), expected);
        }
    }

    #[test]
    fn a_digest_in_pieces_is_that_of_the_whole() {
        let bytes: Vec<_> = (0..(9 << 20) + 12usize).map(|i| (i % 251) as u8).collect();
        assert_eq!(digest_all(&[(7, 1, &bytes)]), digest::<1>(7, &bytes));
        assert_eq!(digest_all(&[(7, 2, &bytes)]), digest::<2>(7, &bytes));
        assert_eq!(digest_all(&[(7, 4, &bytes)]), digest::<4>(7, &bytes));
    }
}
