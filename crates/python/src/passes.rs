//! Passes over a whole gradient, which run at the speed of memory.

use bytes::Bytes;

use crate::spread::{PIECE_BYTES, spread};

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
}
