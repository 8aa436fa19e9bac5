//! The arithmetic and the checks of a gradient's exchange on a CPU.
//!
//! Each function goes through memory once. It works in pieces that stay in a core's cache, and takes
//! all of its figures from a piece before it goes on. Everything is little-endian float32, and
//! offsets count bytes. A *checksum* is the wrapping sum of 64-bit words.

use std::{num::Wrapping, ops::Range};

use spareline_host::summarize;
use spareline_protocol::Summary;
use twox_hash::XxHash3_64;

use crate::spread::{self, spread};

const PIECE_BYTES: usize = 32 << 10;
/// Blocks and portions are whole rows, which is what one vector instruction takes.
const ROW_BYTES: usize = 32;
/// Independent running sums, so that an addition need not wait for the one before.
const LANES: usize = 16;

/// One parameter's gradient, and its offset in its bucket. Those of a bucket are in ascending order.
pub type Source<'a> = (usize, &'a [u8]);

/// What [`pack`] has seen.
#[derive(Debug, Default, PartialEq)]
pub struct Packed {
    /// What this portion adds to its bucket's hash in [`fingerprints`].
    pub hash: u64,
    /// One for each block.
    pub checksums: Vec<u64>,
    /// That of all elements.
    pub sum: f64,
    /// The sum of their magnitudes.
    pub magnitudes: f64,
}

/// Fills the portion that begins at `start` in its bucket. What no source covers becomes zero.
pub fn pack(portion: &mut [u8], start: usize, sources: &[Source], block_bytes: usize) -> Packed {
    let checksums = vec![0; portion.len().div_ceil(block_bytes)];
    let (mut packed, mut hash) = (Packed { checksums, ..Packed::default() }, 0u64);
    let mut note = |offset, rows: &[u8], next_source| {
        add_checksums(&mut packed.checksums, block_bytes, offset, rows);
        packed.sum += total(rows, next_source, |it| it);
        packed.magnitudes += magnitudes(rows);
    };
    let (mut filled, mut noted) = (0, 0);
    for (offset, piece) in pieces(sources, start..start + portion.len()) {
        portion[filled..offset - start].fill(0);
        filled = offset - start + piece.len();
        let copy = &mut portion[offset - start..filled];
        copy.copy_from_slice(piece);
        // The copy's hash is right even if the loop is writing to the source.
        hash = hash.wrapping_add(hash_of(offset, copy));
        if filled - noted >= PIECE_BYTES / 2 {
            let rows = &portion[noted..filled - filled % ROW_BYTES];
            note(noted, rows, after(piece));
            noted += rows.len();
        }
    }
    portion[filled..].fill(0);
    note(noted, &portion[noted..], portion[noted..].as_ptr());
    Packed { hash, ..packed }
}

/// What each source adds to its bucket's hash, and the summary of all of them if it `measures`.
///
/// The state's digest would not do here. It is linear, so an edit such as negating a small
/// gradient can cancel out in it.
pub fn fingerprints(
    sources: &[Source],
    portion_bytes: usize,
    measures: bool,
) -> (Vec<u64>, Summary) {
    let all = sources.chunks(1).enumerate().flat_map(|(nth, source)| {
        let (offset, floats) = source[0];
        let starts =
            (offset - offset % portion_bytes..offset + floats.len()).step_by(portion_bytes);
        let of_portion = move |start| pieces(source, start..start + portion_bytes);
        starts.flat_map(of_portion).map(move |piece| (nth, piece))
    });
    let size_bytes = sources.iter().map(|(_, floats)| floats.len()).sum();
    let mut results = spread(size_bytes, all, |(nth, (offset, piece))| {
        let summary = vectorized(
            #[inline(always)]
            || if measures { summarize(piece, offset as u32) } else { Summary::default() },
        );
        (nth, offset, hash_of(offset, piece), summary)
    });
    // The summary must not depend on which thread was first.
    results.sort_unstable_by_key(|&(nth, offset, ..)| (nth, offset));
    let mut hashes = vec![0u64; sources.len()];
    for &(nth, _, hash, _) in &results {
        hashes[nth] = hashes[nth].wrapping_add(hash);
    }
    (hashes, results.iter().map(|&(.., summary)| summary).sum())
}

/// One hash for each of `count` tensors. In place of an offset, a source has its tensor's index.
pub fn hash_each(sources: &[Source], count: usize) -> Vec<u64> {
    let all = sources.iter().flat_map(|&(index, bytes)| {
        bytes.chunks(spread::PIECE_BYTES).enumerate().map(move |(nth, piece)| (index, nth, piece))
    });
    let size_bytes = sources.iter().map(|(_, bytes)| bytes.len()).sum();
    let mut hashes = vec![0u64; count];
    for (index, hash) in spread(size_bytes, all, |(index, nth, it)| (index, hash_of(nth, it))) {
        hashes[index] = hashes[index].wrapping_add(hash);
    }
    hashes
}

/// What [`average`] has seen.
#[derive(Debug, Default, PartialEq)]
pub struct Averaged {
    /// One for each block, as it came.
    pub checksums: Vec<u64>,
    /// That of their mean.
    pub mean_checksum: u64,
    /// The sum of the mean's elements.
    pub mean_sum: f64,
}

/// Adds `count` blocks of one length from the first to the last, and overwrites each with their mean.
pub fn average(blocks: &mut [u8], count: usize) -> Averaged {
    let mut averaged = Averaged { checksums: vec![0; count], ..Averaged::default() };
    let (block_bytes, mut room) = (blocks.len() / count, [0; 2 << 10]);
    for start in (0..block_bytes).step_by(room.len()) {
        let part = start..block_bytes.min(start + room.len());
        let mean = &mut room[..part.len()];
        for (nth, block) in blocks.chunks(block_bytes).enumerate() {
            let piece = &block[part.clone()];
            match nth {
                0 => mean.copy_from_slice(piece),
                _ => add(mean, piece),
            }
            averaged.checksums[nth] =
                averaged.checksums[nth].wrapping_add(checksum(piece, after(piece)));
        }
        divide(mean, count);
        averaged.mean_checksum = averaged.mean_checksum.wrapping_add(checksum(mean, mean.as_ptr()));
        averaged.mean_sum += total(mean, mean.as_ptr(), |it| it);
        blocks.chunks_mut(block_bytes).for_each(|block| block[part.clone()].copy_from_slice(mean));
    }
    averaged
}

/// What [`finish`] has seen.
#[derive(Debug, Default, PartialEq)]
pub struct Finished {
    /// One for each block.
    pub checksums: Vec<u64>,
    /// That of the elements in `summed`.
    pub sum: f64,
    /// The sum of the squares of those in `measured`.
    pub squares: f64,
}

/// Divides a reduced portion, and then measures it.
///
/// The squares do not depend on the blocks, so a replay by fewer hosts clips by the same norm.
pub fn finish(
    portion: &mut [u8],
    divisor: usize,
    block_bytes: usize,
    summed: &Range<usize>,
    measured: &[Range<usize>],
) -> Finished {
    let checksums = vec![0; portion.len().div_ceil(block_bytes)];
    let mut finished = Finished { checksums, ..Finished::default() };
    for (piece, offset) in portion.chunks_mut(PIECE_BYTES).zip((0usize..).step_by(PIECE_BYTES)) {
        if divisor != 1 {
            divide(piece, divisor);
        }
        let inside = |at: usize| at.saturating_sub(offset).min(piece.len());
        let part = |range: &Range<usize>| &piece[inside(range.start)..inside(range.end)];
        finished.sum += total(part(summed), after(piece), |it| it);
        for floats in measured.iter().map(part).filter(|it| !it.is_empty()) {
            finished.squares += total(floats, after(piece), |it| it * it);
        }
        add_checksums(&mut finished.checksums, block_bytes, offset, piece);
    }
    finished
}

/// Adds the checksum of each block to its own word of `checksums`. The blocks lie end to end, and
/// after the end of `all` they begin again. `None` if one does not fit.
pub fn note_blocks(
    checksums: &mut [u8],
    all: &[u8],
    sizes_bytes: impl Iterator<Item = usize>,
) -> Option<()> {
    let (mut start, mut latest) = (0, (0..0, 0));
    let words = checksums.as_chunks_mut().0.iter_mut();
    for (word, size) in words.zip(sizes_bytes).filter(|&(_, size)| size > 0) {
        let range = start..start + size;
        // An all-gather mostly sends one block to all.
        if range != latest.0 {
            let block = all.get(range.clone())?;
            latest = (range, checksum(block, after(block)));
        }
        *word = u64::from_le_bytes(*word).wrapping_add(latest.1).to_le_bytes();
        start = (start + size) % all.len();
    }
    Some(())
}

/// What the sources have inside one portion, each piece with its offset in the bucket.
fn pieces<'a>(sources: &'a [Source], portion: Range<usize>) -> impl Iterator<Item = Source<'a>> {
    sources.iter().flat_map(move |&(offset, floats)| {
        let inside = |at: usize| at.saturating_sub(offset).min(floats.len());
        let (first, last) = (inside(portion.start), inside(portion.end));
        (offset + first..).step_by(PIECE_BYTES).zip(floats[first..last].chunks(PIECE_BYTES))
    })
}

fn hash_of(offset: usize, piece: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(offset as u64, piece)
}

/// For rows that begin at `offset`, and may reach into several blocks.
fn add_checksums(checksums: &mut [u64], block_bytes: usize, offset: usize, rows: &[u8]) {
    let (first, others) = rows.split_at(rows.len().min(block_bytes - offset % block_bytes));
    let parts = std::iter::once(first).chain(others.chunks(block_bytes));
    for (sum, part) in checksums[offset / block_bytes..].iter_mut().zip(parts) {
        *sum = sum.wrapping_add(checksum(part, part.as_ptr()));
    }
}

fn checksum(rows: &[u8], next: *const u8) -> u64 {
    in_lanes::<_, 8, LANES>(rows, next, |word| Wrapping(u64::from_le_bytes(word))).0
}

/// The sum of `term` over all floats, in float64.
fn total(floats: &[u8], next: *const u8, term: impl Fn(f64) -> f64) -> f64 {
    in_lanes::<_, 4, LANES>(floats, next, |it| term(f32::from_le_bytes(it).into()))
}

/// It only sets a tolerance, so float32 is precise enough.
fn magnitudes(floats: &[u8]) -> f64 {
    in_lanes::<_, 4, { 2 * LANES }>(floats, after(floats), |it| f32::from_le_bytes(it).abs()).into()
}

/// Meanwhile it fetches as many bytes from `next` on. Memory would otherwise idle while this adds.
fn in_lanes<T, const WORD: usize, const WIDTH: usize>(
    words: &[u8],
    next: *const u8,
    term: impl Fn([u8; WORD]) -> T,
) -> T
where
    T: Copy + Default + std::ops::AddAssign + std::iter::Sum,
{
    let (rows, rest) = words.as_chunks().0.as_chunks::<WIDTH>();
    let sums = vectorized(
        #[inline(always)]
        || {
            let mut sums = [T::default(); WIDTH];
            for (nth, row) in rows.iter().enumerate() {
                fetch(next.wrapping_add(nth * WORD * WIDTH), WORD * WIDTH);
                for lane in 0..WIDTH {
                    sums[lane] += term(row[lane]);
                }
            }
            sums
        },
    );
    sums.into_iter().chain(rest.iter().map(|&it| term(it))).sum()
}

fn after(bytes: &[u8]) -> *const u8 {
    bytes.as_ptr_range().end
}

/// Asks for these bytes to be brought into the cache. Any address will do.
#[inline(always)]
pub(crate) fn fetch(_start: *const u8, _size_bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in (0.._size_bytes).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(_start.wrapping_add(line).cast()) }
    }
}

fn add(sums: &mut [u8], terms: &[u8]) {
    let pairs = sums.as_chunks_mut().0.iter_mut().zip(terms.as_chunks().0);
    vectorized(
        #[inline(always)]
        || {
            for (sum, &term) in pairs {
                *sum = (f32::from_le_bytes(*sum) + f32::from_le_bytes(term)).to_le_bytes();
            }
        },
    );
}

fn divide(floats: &mut [u8], divisor: usize) {
    let (floats, divisor) = (floats.as_chunks_mut().0, divisor as f32);
    vectorized(
        #[inline(always)]
        move || {
            for float in floats {
                *float = (f32::from_le_bytes(*float) / divisor).to_le_bytes();
            }
        },
    );
}

/// Compiles `work` a second time for AVX2. Both give the same bits, as Rust never reorders floats.
fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has AVX2.
        return unsafe { with_avx2(work) };
    }
    work()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn bytes(floats: impl IntoIterator<Item = f32>) -> Vec<u8> {
        floats.into_iter().flat_map(f32::to_le_bytes).collect()
    }

    fn floats(bytes: &[u8]) -> impl Iterator<Item = f32> {
        bytes.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it))
    }

    /// Whole numbers, which add up the same in any order.
    fn numbers(count: usize) -> Vec<u8> {
        bytes((0..count).map(|it| ((it * 7 + count) % 23) as f32 - 9.0))
    }

    fn checksums(portion: &[u8], block_bytes: usize) -> Vec<u64> {
        let of = |block: &[u8]| {
            block.as_chunks().0.iter().map(|&it| u128::from(u64::from_le_bytes(it))).sum::<u128>()
        };
        portion.chunks(block_bytes).map(|block| of(block) as u64).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn the_portions_of_a_bucket_have_its_floats_and_its_hash(
            shapes in vec((0..40usize, 0..20_000usize), 0..5),
            portion_rows in 1..4000usize, block_rows in 1..2000usize,
        ) {
            let tensors: Vec<_> = shapes.iter().map(|&(_, count)| numbers(count)).collect();
            let (mut expected, mut sources) = (Vec::new(), Vec::new());
            for (&(gap, _), tensor) in shapes.iter().zip(&tensors) {
                expected.resize(expected.len() + 4 * gap, 0);
                sources.push((expected.len(), &tensor[..]));
                expected.extend(tensor);
            }
            expected.resize(expected.len().next_multiple_of(256), 0);
            let (portion_bytes, block_bytes) = (portion_rows * ROW_BYTES, block_rows * ROW_BYTES);
            let (mut bucket, mut hash) = (vec![255; expected.len()], 0u64);
            for (nth, portion) in bucket.chunks_mut(portion_bytes).enumerate() {
                let packed = pack(portion, nth * portion_bytes, &sources, block_bytes);
                prop_assert_eq!(packed.checksums, checksums(portion, block_bytes));
                prop_assert_eq!(packed.sum, f64::from(floats(portion).sum::<f32>()));
                prop_assert_eq!(packed.magnitudes, f64::from(floats(portion).map(f32::abs).sum::<f32>()));
                hash = hash.wrapping_add(packed.hash);
            }
            prop_assert!(bucket == expected);
            let hashes = fingerprints(&sources, portion_bytes, true).0;
            prop_assert_eq!(hashes.iter().fold(0u64, |sum, &it| sum.wrapping_add(it)), hash);
            // A mark is taken in any order, and without a summary.
            sources.reverse();
            prop_assert!(fingerprints(&sources, portion_bytes, false).0.iter().rev().eq(&hashes));
        }

        #[test]
        fn blocks_are_added_in_their_order(count in 1..7usize, rows in 1..700usize) {
            let width = rows * ROW_BYTES / 4;
            let value = |block: usize, at: usize| ((block * width + at) as f32).tan();
            let mut blocks = bytes((0..count * width).map(|at| value(0, at)));
            let came = checksums(&blocks, 4 * width);
            let sum = |at| (1..count).fold(value(0, at), |sum, block| sum + value(block, at));
            let mean = bytes((0..width).map(|at| sum(at) / count as f32));
            let averaged = average(&mut blocks, count);
            prop_assert!(blocks == mean.repeat(count));
            prop_assert_eq!(averaged.checksums, came);
            prop_assert_eq!(averaged.mean_checksum, checksums(&mean, mean.len())[0]);
            prop_assert!((averaged.mean_sum - floats(&mean).map(f64::from).sum::<f64>()).abs() < 1e-6);
        }

        #[test]
        fn a_finished_portion_is_divided_before_it_is_measured(
            block_rows in 1..3000usize, mut edges in vec(0..=3000usize, 4),
        ) {
            edges.sort_unstable();
            let [first, second] = [0, 2].map(|it| edges[it] * ROW_BYTES..edges[it + 1] * ROW_BYTES);
            let mut portion = numbers(3000 * ROW_BYTES / 4);
            let halves = bytes(floats(&portion).map(|it| it / 2.0));
            let part = |range: &Range<usize>| floats(&halves[range.clone()]).map(f64::from);
            let expected = Finished {
                checksums: checksums(&halves, block_rows * ROW_BYTES),
                sum: part(&second).sum(),
                squares: part(&first).chain(part(&second)).map(|it| it * it).sum(),
            };
            let measured = [first, second.clone()];
            prop_assert_eq!(finish(&mut portion, 2, block_rows * ROW_BYTES, &second, &measured), expected);
            prop_assert!(portion == halves);
        }
    }

    #[test]
    fn a_fingerprint_shows_an_edit_that_cancels_out_in_the_digest() {
        let (before, negated) = (bytes([1.0, -2.0, -3.0, 4.0]), bytes([-1.0, 2.0, 3.0, -4.0]));
        let digest = |floats: &[u8]| crate::digest::digest_piece(7, 4, 0, floats);
        assert_eq!(digest(&before), digest(&negated));
        let sources = [&before, &negated, &before].map(|it| (0, &it[..]));
        let (hashes, summary) = fingerprints(&sources, 256, true);
        assert!(summary.is_finite() && hashes[0] != hashes[1] && hashes[0] == hashes[2]);
        assert!(!fingerprints(&[(0, &before), (64, &bytes([f32::NAN]))], 256, true).1.is_finite());
    }
}
