//! Sends a large chunk of state in several frames.
//!
//! A trainer may be unable to cut its state finely, and one chunk can then take many seconds on the
//! link. In one frame it would show no progress until it is whole. The receiver would request it
//! again and again, and the leader would conclude that the receiver hangs.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use spareline_protocol::{Chunk, Digest, Incarnation, StateId};

/// A resync asks for chunks of at most this size if the trainer can cut them.
pub const CHUNK_BYTES_MAX: u64 = 1 << 20;
const PIECES_MAX: u32 = 1 << 14;
/// A peer's word alone makes the host allocate no more than this for a chunk.
const RESERVED_BYTES_MAX: usize = 64 << 20;
/// No more sources than this can be in the middle of a chunk.
const SOURCES_MAX: usize = 64;

/// A chunk that a peer has sent.
#[derive(Debug)]
pub struct ReceivedChunk {
    pub at: StateId,
    pub which: Chunk,
    /// The digest of the source's whole state at that step.
    pub digest: Digest,
    pub bytes: Bytes,
}

/// Cuts one part of a chunk into frames. `size` is what the layout says that the whole chunk has.
pub fn split(
    part: Chunk,
    bytes: Bytes,
    size: u64,
    link_mbit: u64,
) -> impl Iterator<Item = (Chunk, Bytes)> {
    // On a capped link, a piece takes at most 50 ms.
    let capped = link_mbit.saturating_mul(125_000 / 20);
    let piece_bytes = if link_mbit == 0 { CHUNK_BYTES_MAX } else { capped.min(CHUNK_BYTES_MAX) };
    let of = (size.div_ceil(piece_bytes).min(PIECES_MAX.into()) as u32 / part.of).max(1);
    let edge = move |index: u32, len: usize| len * index as usize / of as usize;
    (0..of).map(move |index| {
        let piece = Chunk { index: part.index * of + index, of: part.of * of };
        (piece, bytes.slice(edge(index, bytes.len())..edge(index + 1, bytes.len())))
    })
}

/// For each source, the chunk that it has begun to send, and the piece that must come next.
#[derive(Debug, Default)]
pub struct Reassembly(BTreeMap<Incarnation, ((StateId, Chunk, Chunk), BytesMut)>);

impl Reassembly {
    /// Those of all unfinished chunks.
    pub fn bytes(&self) -> u64 {
        self.0.values().map(|(_, bytes)| bytes.len() as u64).sum()
    }

    /// How much has come of all unfinished chunks together, in thousandths of a chunk.
    pub fn permille(&self) -> u64 {
        let share = |next: Chunk| u64::from(next.index) * 1000 / u64::from(next.of);
        self.0.values().map(|((.., next), _)| share(*next)).sum()
    }

    pub fn forget(&mut self, source: Incarnation) {
        self.0.remove(&source);
    }

    /// Takes a piece, and returns the chunk once it is whole. A source sends the pieces of one
    /// chunk in order, so a gap means that its connection broke and that the chunk is lost.
    pub fn add(
        &mut self,
        source: Incarnation,
        piece: Chunk,
        chunk: ReceivedChunk,
    ) -> Option<ReceivedChunk> {
        let begun = self.0.remove(&source).filter(|it| it.0 == (chunk.at, chunk.which, piece));
        let mut bytes = match begun {
            _ if piece.of == 1 => return Some(chunk),
            Some((_, bytes)) => bytes,
            None if piece.index == 0 && piece.of <= PIECES_MAX => BytesMut::with_capacity(
                RESERVED_BYTES_MAX.min(chunk.bytes.len() * (piece.of as usize + 1)),
            ),
            None => return None,
        };
        bytes.extend_from_slice(&chunk.bytes);
        let next = Chunk { index: piece.index + 1, ..piece };
        if next.index == piece.of {
            return Some(ReceivedChunk { bytes: bytes.freeze(), ..chunk });
        }
        if next.index < piece.of && self.0.len() < SOURCES_MAX {
            self.0.insert(source, ((chunk.at, chunk.which, next), bytes));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DIGEST, at};

    #[test]
    fn a_chunk_is_whole_only_if_every_piece_came_in_order() {
        let (part, whole) = (Chunk { index: 0, of: 1 }, Bytes::from_iter(0..100));
        assert_eq!(split(part, whole.clone(), CHUNK_BYTES_MAX, 0).count(), 1);
        let pieces: Vec<_> = split(part, whole.clone(), 3 * CHUNK_BYTES_MAX, 0).collect();
        for (order, is_whole) in
            [(&[0, 1, 2][..], true), (&[0, 2], false), (&[1, 2], false), (&[0, 1, 0, 1, 2], true)]
        {
            let mut reassembly = Reassembly::default();
            let mut add = |&nth: &usize| {
                let (piece, bytes) = pieces[nth].clone();
                let chunk = ReceivedChunk {
                    at: at(5),
                    which: Chunk { index: 0, of: 1 },
                    digest: DIGEST,
                    bytes,
                };
                reassembly.add(Incarnation(1), piece, chunk)
            };
            let found: Vec<_> = order.iter().filter_map(&mut add).map(|it| it.bytes).collect();
            assert_eq!(found, Vec::from_iter(is_whole.then(|| whole.clone())), "{order:?}");
        }
    }
}
