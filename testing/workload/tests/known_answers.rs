//! The workload against answers that were worked out elsewhere, and snapshots of odd shapes.

use std::collections::HashMap;

use bytes::Bytes;
use proptest::prelude::*;
use serde::Deserialize;
use spareline_host::Sum;
use spareline_protocol::{Chunk, Digest, GroupId, Part, Rank};
use spareline_workload::Slice;

#[derive(Deserialize)]
struct Vector {
    seed: u64,
    parameters: u64,
    steps: Vec<Vec<u32>>,
    digest_after_step: Vec<String>,
    first_parameter_bits_at_end: Vec<String>,
}

fn blank(seed: u64, parameters: u64, ranks: u32) -> Vec<Slice> {
    (0..ranks).map(|rank| Slice::new(seed, parameters, Rank(rank), ranks).unwrap()).collect()
}

fn seeded(seed: u64, parameters: u64, ranks: u32) -> Vec<Slice> {
    let mut slices = blank(seed, parameters, ranks);
    slices.iter_mut().for_each(Slice::seed);
    slices
}

fn digest(slices: &[Slice]) -> Digest {
    slices.iter().map(Slice::digest).sum()
}

fn step(slice: &mut Slice, parts: &[Part]) {
    let before = slice.digest();
    let gradients = parts.iter().map(|&part| {
        let mut gradient = vec![0.0f32; slice.parameters().len()];
        let found = slice.compute(part, bytemuck::cast_slice_mut(&mut gradient));
        assert!(found.summary.is_finite() && found.digest == before);
        gradient
    });
    let sum = gradients.reduce(|sum, part| sum.iter().zip(part).map(|(a, b)| a + b).collect());
    // Blocks that end in the middle of the kernels' runs.
    let blocks = sum.as_ref().unwrap().chunks(3001).map(bytemuck::cast_slice);
    let sum = Sum::whole(blocks.map(Bytes::copy_from_slice).collect(), parts.len() as u32);
    assert_eq!(slice.apply(&sum), (before, slice.digest()));
}

#[test]
fn every_number_of_ranks_gives_the_known_answers() {
    let vectors: Vec<Vector> = serde_json::from_str(include_str!("vectors.json")).unwrap();
    for (vector, ranks) in vectors.iter().flat_map(|vector| [1, 3, 7].map(|ranks| (vector, ranks)))
    {
        let mut slices = seeded(vector.seed, vector.parameters, ranks);
        let mut digests = vec![digest(&slices).to_string()];
        let mut batches = HashMap::new();
        for groups in &vector.steps {
            let mut next_part = |&group: &u32| Part {
                dealt: None,
                pieces: 0,
                group: GroupId(group),
                batch: *batches.entry(group).and_modify(|batch| *batch += 1).or_insert(0),
            };
            let parts: Vec<_> = groups.iter().map(&mut next_part).collect();
            slices.iter_mut().for_each(|slice| step(slice, &parts));
            digests.push(digest(&slices).to_string());
        }
        assert_eq!(digests, vector.digest_after_step);
        let parameters = slices.iter().flat_map(Slice::parameters).take(5);
        let bits: Vec<_> = parameters.map(|p| format!("{:08x}", p.to_bits())).collect();
        assert_eq!(bits, vector.first_parameter_bits_at_end);
    }
}

#[test]
fn a_snapshot_of_another_model_is_refused() {
    let snapshot = seeded(1, 10, 1)[0].snapshot(Chunk { index: 0, of: 1 }).unwrap();
    assert!(seeded(1, 11, 1)[0].install(&snapshot.bytes).is_err());
}

proptest! {
    #[test]
    fn chunks_rebuild_the_model_on_any_number_of_ranks(
        parameters in prop_oneof![0..10u64, 0..9000u64],
        old_ranks in 1..5u32,
        new_ranks in 1..5u32,
        of in 1..7u32,
    ) {
        let (mut old, mut new) = (seeded(3, parameters, old_ranks), blank(3, parameters, new_ranks));
        let mut next_start = 0;
        for slice in &mut old {
            step(slice, &[Part { group: GroupId(0), batch: 0, dealt: None, pieces: 0 }]);
            let chunks = (0..of).map(|index| slice.snapshot(Chunk { index, of }).unwrap());
            let chunks: Vec<_> = chunks.collect();
            prop_assert_eq!(chunks.iter().map(|chunk| chunk.digest).sum::<Digest>(), slice.digest());
            for chunk in chunks {
                prop_assert_eq!(chunk.start, next_start);
                next_start = chunk.stop;
                let taken = new.iter_mut().map(|slice| slice.install(&chunk.bytes).unwrap());
                prop_assert_eq!(taken.sum::<u64>(), chunk.stop - chunk.start);
            }
        }
        prop_assert_eq!((next_start, digest(&new)), (parameters, digest(&old)));
    }

    #[test]
    fn any_flipped_bit_changes_the_digest(choice: u64) {
        let mut slices = seeded(3, 5000, 1);
        let before = digest(&slices);
        slices[0].flip(choice);
        prop_assert_ne!(digest(&slices), before);
    }

    #[test]
    fn a_damaged_snapshot_never_panics(at: prop::sample::Index, byte: u8, cut in 0..3usize) {
        let mut slices = seeded(3, 40, 2);
        let mut bytes = slices[1].snapshot(Chunk { index: 1, of: 3 }).unwrap().bytes.to_vec();
        let at = at.index(bytes.len());
        bytes[at] = byte;
        let _ = slices[1].install(&bytes[..bytes.len() - cut]);
    }
}
