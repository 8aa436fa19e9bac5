//! One rank's parameters and optimizer state.

use std::{hint::black_box, ops::Range, thread};

use bytemuck::cast_slice;
use spareline_host::Sum;
use spareline_protocol::{Digest, Part, Rank, Refusal, Summary};

use crate::kernels::{self, Noise, RUN, Word};

/// The state of a range of the model. The target of the training is never stored.
#[derive(Default)]
pub struct Slice {
    seed: u32,
    /// The size of the whole model.
    pub(crate) parameters: u64,
    pub(crate) start: u64,
    /// p, m and v.
    pub(crate) tensors: [Vec<f32>; 3],
}

/// The results of computing a part, other than the gradient.
pub struct ComputeResult {
    pub summary: Summary,
    pub digest: Digest,
    pub loss: Option<f32>,
}

/// The summary of a whole gradient.
pub(crate) fn summarize(floats: &[u8]) -> Summary {
    floats.as_chunks().0.chunks(RUN).map(kernels::summarize).sum()
}

/// The `index`th of `count` near-equal pieces of `0..size`.
pub(crate) fn piece(size: u64, index: u32, count: u32) -> Range<u64> {
    let bound = |index: u128| (u128::from(size) * index / u128::from(count)) as u64;
    bound(index.into())..bound(u128::from(index) + 1)
}

/// The digest of equally long stretches of p, m and v that begin at the parameter `first`.
fn digest_of([p, m, v]: [&[Word]; 3], first: u64) -> Digest {
    let runs = p.chunks(RUN).zip(m.chunks(RUN)).zip(v.chunks(RUN)).zip((first..).step_by(RUN));
    runs.map(|(((p, m), v), first)| kernels::digest(p, m, v, first)).sum()
}

/// Touches every page. The kernel maps a page on first use, whereas an accelerator's memory exists
/// once it is allocated. In a joiner's first update, the page faults could make it fall behind.
fn take_pages(tensors: &mut [Vec<f32>; 3]) {
    const FLOATS_PER_PAGE: usize = 1024;
    const FLOATS_PER_THREAD_MIN: usize = 16 << 20;
    let touch = |tensor: &mut Vec<f32>| {
        tensor.iter_mut().step_by(FLOATS_PER_PAGE).for_each(|value| *value = black_box(0.0));
    };
    let [own, others @ ..] = tensors;
    thread::scope(|scope| {
        for tensor in others {
            if tensor.len() < FLOATS_PER_THREAD_MIN {
                touch(tensor);
            } else {
                // Without the thread, the pages are still taken when they are first used.
                let _ = thread::Builder::new().spawn_scoped(scope, || touch(tensor));
            }
        }
        touch(own);
    });
}

impl Slice {
    /// Room for the slice of one of `ranks` ranks, all zero.
    pub fn new(seed: u64, parameters: u64, rank: Rank, ranks: u32) -> Result<Self, Refusal> {
        let range = piece(parameters, rank.0, ranks);
        let count = range.end - range.start;
        let zeroed = || {
            bytemuck::try_zeroed_vec(count as usize).map_err(|()| {
                Refusal::new(
                    format!("a slice of {count} parameters does not fit into memory"),
                    "use fewer parameters, or more hosts in a group",
                )
            })
        };
        let mut tensors = [zeroed()?, zeroed()?, zeroed()?];
        take_pages(&mut tensors);
        Ok(Self { seed: seed as u32, parameters, start: range.start, tensors })
    }

    pub fn parameters(&self) -> &[f32] {
        &self.tensors[0]
    }

    pub(crate) fn len(&self) -> usize {
        self.parameters().len()
    }

    pub fn gradient_bytes(&self) -> usize {
        size_of_val(self.parameters())
    }

    /// Sets the state to step 0.
    pub fn seed(&mut self) {
        let [p, m, v] = &mut self.tensors;
        for (run, first) in p.chunks_mut(RUN).zip((self.start..).step_by(RUN)) {
            kernels::fill(run, Noise::parameters(self.seed).skip(first));
        }
        m.fill(0.0);
        v.fill(0.0);
    }

    pub fn digest(&self) -> Digest {
        self.digest_in(0..self.len())
    }

    fn digest_in(&self, range: Range<usize>) -> Digest {
        let first = self.start + range.start as u64;
        digest_of(self.tensors.each_ref().map(|tensor| cast_slice(&tensor[range.clone()])), first)
    }

    /// Writes a group's part to `gradient`, which has [`Self::gradient_bytes`] bytes.
    pub fn compute(&self, part: Part, gradient: &mut [u8]) -> ComputeResult {
        assert_eq!(gradient.len(), self.gradient_bytes());
        let (target, batch) =
            (Noise::target(self.seed), Noise::batch(self.seed, part.group.0, part.batch));
        let (mut summary, mut digest, mut squares) = (Summary::default(), 0u64, 0.0);
        for (out, offset) in gradient.as_chunks_mut().0.chunks_mut(RUN).zip((0..).step_by(RUN)) {
            let (run, first) = (offset..offset + out.len(), self.start + offset as u64);
            let p = &self.parameters()[run.clone()];
            squares += f64::from(kernels::part(p, target.skip(first), batch.skip(first), out));
            summary = [summary, kernels::summarize(out)].into_iter().sum();
            digest = digest.wrapping_add(self.digest_in(run).0);
        }
        let loss = (self.len() > 0).then(|| (squares / 2.0 / self.len() as f64) as f32);
        ComputeResult { summary, digest: Digest(digest), loss }
    }

    /// Applies a step in one pass over memory. Returns the digests before and after it.
    pub fn apply(&mut self, sum: &Sum) -> (Digest, Digest) {
        let sum_bytes: usize = sum.blocks.iter().map(|block| block.len()).sum();
        assert_eq!(sum_bytes, self.gradient_bytes(), "a sum is laid out like a gradient");
        let (mut before, mut after, mut offset) = (0u64, 0u64, 0);
        for words in sum.blocks.iter().flat_map(|block| block.as_chunks().0.chunks(RUN)) {
            let run = offset..offset + words.len();
            let [p, m, v] = self.tensors.each_mut().map(|tensor| &mut tensor[run.clone()]);
            let first = self.start + offset as u64;
            let (old, new) = kernels::update(p, m, v, words, sum.count as f32, first);
            (before, after) = (before.wrapping_add(old.0), after.wrapping_add(new.0));
            offset = run.end;
        }
        (Digest(before), Digest(after))
    }

    /// Simulates a memory error. `choice` picks the bit.
    pub fn flip(&mut self, choice: u64) {
        if let Some(index) = (choice / 32).checked_rem(self.len() as u64) {
            let value = &mut self.tensors[0][index as usize];
            *value = f32::from_bits(value.to_bits() ^ 1 << (choice % 32));
        }
    }
}
