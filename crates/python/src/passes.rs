//! Passes over a whole gradient, which run at the speed of memory.

use bytes::Bytes;
use spareline_host::summarize;
use spareline_protocol::Summary;
use twox_hash::XxHash3_64;

use crate::spread::{PIECE_BYTES, spread};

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
    fn a_fingerprint_shows_an_edit_that_cancels_out_in_the_digest() {
        let bytes = |floats: &[f32]| cut(floats, &[], 0).concat();
        let (before, negated) = (bytes(&[1.0, -2.0, -3.0, 4.0]), bytes(&[-1.0, 2.0, 3.0, -4.0]));
        let digest = |words| crate::digest::digest_piece(7, 4, 0, words);
        assert_eq!(digest(&before), digest(&negated));
        let (hashes, summary) = fingerprints(&[vec![&before], vec![&negated], vec![&before]]);
        assert!(summary.is_finite() && hashes[0] != hashes[1] && hashes[0] == hashes[2]);
        assert!(!fingerprints(&[vec![&before, &bytes(&[f32::NAN])]]).1.is_finite());
    }
}
