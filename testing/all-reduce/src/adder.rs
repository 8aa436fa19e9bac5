//! Adds up the parts of one block in a fixed order, so that the sum is the same bit for bit
//! whenever the parts arrive.
//!
//! A part is added as soon as all earlier parts have been. The step then waits only for the additions
//! that are left when the last part arrives, which on average is half of them.

use bytes::{Bytes, BytesMut};

/// A part is no longer in the CPU cache when its turn comes, and reading several streams of memory
/// at once is faster than reading them one after another.
const PARTS_PER_PASS: usize = 4;

#[derive(Debug)]
pub struct Adder {
    /// The parts before `added` have been dropped, and `parts[0]` holds their sum.
    parts: Vec<Option<Bytes>>,
    added: usize,
}

impl Adder {
    pub fn new(count: usize) -> Self {
        Self { parts: vec![None; count], added: 1 }
    }

    pub fn has(&self, nth: usize) -> bool {
        (1..self.added).contains(&nth) || self.parts[nth].is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.added == self.parts.len() && self.has(0)
    }

    /// All parts must have the same length. A part that arrives twice is ignored.
    pub fn take(&mut self, nth: usize, part: Bytes) {
        if self.has(nth) {
            return;
        }
        self.parts[nth] = Some(part);
        let (done, rest) = self.parts.split_at_mut(self.added);
        let is_next_here = rest.first().is_some_and(Option::is_some);
        let Some(sum) = done[0].take_if(|_| is_next_here) else { return };
        let next: Vec<_> = rest.iter_mut().map_while(Option::take).collect();
        // The first part is copied even if nobody else needs it. It was allocated by a thread that
        // reads a socket, and long-lived sums would make the heap of every such thread grow.
        let mut sum = if self.added == 1 { BytesMut::from(&sum[..]) } else { BytesMut::from(sum) };
        let (passes, singles) = next.as_chunks::<PARTS_PER_PASS>();
        passes.iter().for_each(|parts| add(&mut sum, parts.each_ref()));
        singles.iter().for_each(|part| add(&mut sum, [part]));
        done[0] = Some(sum.freeze());
        self.added += next.len();
    }

    /// The sum, unless it is not finite. A single part may not be floats, and is not checked.
    pub fn finish(mut self) -> Option<Bytes> {
        let is_lone = self.parts.len() == 1;
        // The loop has no early exit, so that the compiler can vectorize it.
        let is_finite = |all, word: &[u8; 4]| all & f32::from_le_bytes(*word).is_finite();
        self.parts[0].take().filter(|sum| is_lone || sum.as_chunks().0.iter().fold(true, is_finite))
    }
}

fn add<const N: usize>(sum: &mut [u8], parts: [&Bytes; N]) {
    let (sum, _) = sum.as_chunks_mut::<4>();
    let parts = parts.map(|part| &part.as_chunks::<4>().0[..sum.len()]);
    for (index, word) in sum.iter_mut().enumerate() {
        let terms = parts.iter().map(|part| f32::from_le_bytes(part[index]));
        *word = terms.fold(f32::from_le_bytes(*word), |sum, term| sum + term).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn floats(values: &[f32]) -> Bytes {
        values.iter().flat_map(|value| value.to_le_bytes()).collect()
    }

    #[test]
    fn an_overflow_gives_no_sum() {
        let mut adder = Adder::new(2);
        (0..2).for_each(|nth| adder.take(nth, floats(&[f32::MAX])));
        assert_eq!(adder.finish(), None);
    }

    proptest! {
        #[test]
        fn the_order_of_arrival_and_repeats_change_no_bit(
            parts in vec((vec(-1e8f32..1e8, 19), any::<u8>(), any::<u8>()), 1..14),
        ) {
            let column = |index: usize| parts.iter().map(|part| part.0[index]).reduce(|a, b| a + b);
            let expected: Vec<_> = (0..19).filter_map(column).collect();
            let sent: Vec<_> = parts.iter().map(|part| floats(&part.0)).collect();
            let twice = parts.iter().zip(0..).flat_map(|(part, nth)| [(part.1, nth), (part.2, nth)]);
            let mut arrivals: Vec<_> = twice.collect();
            arrivals.sort_unstable();

            let (mut adder, mut seen) = (Adder::new(parts.len()), vec![false; parts.len()]);
            for (_, nth) in arrivals {
                adder.take(nth, sent[nth].clone());
                seen[nth] = true;
                prop_assert!((0..parts.len()).all(|nth| adder.has(nth) == seen[nth]));
                prop_assert_eq!(adder.is_complete(), !seen.contains(&false));
            }
            prop_assert_eq!(adder.finish(), Some(floats(&expected)));
            prop_assert_eq!(&sent[0], &floats(&parts[0].0), "a host keeps its gradient for a redo");
        }
    }
}
