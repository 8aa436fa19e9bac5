//! Chunks of a slice as safetensors files, for resyncs and checkpoints alike.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use bytemuck::{cast_slice, cast_slice_mut};
use safetensors::{Dtype, tensor::TensorView};
use serde_json::{Value, json};
use spareline_protocol::{Chunk, Origin, Refusal, Shard, Snapshot};
use spareline_store::{
    PIECES_KEY, pieces, read_origin,
    snapshot::{Label, Sink, in_memory, write_tensors},
};

use crate::{
    kernels::{RUN, digest_of_tensor},
    slice::{Slice, piece},
};

const TENSOR_NAMES: [&str; 3] = ["parameters", "optimizer.m", "optimizer.v"];

impl Slice {
    /// Copies a chunk into memory.
    pub fn snapshot(&self, chunk: Chunk) -> anyhow::Result<Snapshot> {
        in_memory(|sink| self.write(chunk, sink))
    }

    /// Copies a chunk. It is empty if the slice has fewer parameters than there are chunks.
    pub(crate) fn write(&self, chunk: Chunk, sink: &mut dyn Sink) -> anyhow::Result<Label> {
        ensure!(chunk.index < chunk.of, "there is no share {} of {}", chunk.index, chunk.of);
        let range = piece(self.len() as u64, chunk.index, chunk.of);
        let (start, stop) = (self.start + range.start, self.start + range.end);
        let range = range.start as usize..range.end as usize;
        let mut views = Vec::new();
        for (name, tensor) in TENSOR_NAMES.into_iter().zip(&self.tensors) {
            let data = cast_slice(&tensor[range.clone()]);
            views.push((name, TensorView::new(Dtype::F32, vec![range.len()], data)?));
        }
        let place = json!({ "shape": [self.parameters], "ranges": [[[start, stop]]] });
        let places = Value::from_iter(TENSOR_NAMES.map(|name| (name, place.clone())));
        let metadata = HashMap::from([(PIECES_KEY.to_owned(), places.to_string())]);
        let digest = write_tensors(&views, metadata, sink, |nth, offset, block| {
            let firsts = (start + offset as u64 / 4..).step_by(RUN);
            let runs = block.as_chunks().0.chunks(RUN).zip(firsts);
            runs.map(|(words, first)| digest_of_tensor(nth, words, first)).sum()
        })?;
        Ok(Label { start, stop, digest })
    }

    /// Takes whatever overlaps this slice from a snapshot, which may be another rank's or another
    /// run's. Returns how many parameters that was. On an error nothing has changed.
    pub fn install(&mut self, snapshot: &[u8]) -> anyhow::Result<u64> {
        let (start, stop) = (self.start, self.start + self.len() as u64);
        let mut overlap = 0;
        for ((first, data), tensor) in self.tensors_in(snapshot)?.into_iter().zip(&mut self.tensors)
        {
            let (from, to) = (first.max(start), (first + data.len() as u64 / 4).min(stop));
            overlap = to.saturating_sub(from);
            if overlap > 0 {
                let bytes = |base: u64| 4 * (from - base) as usize..4 * (to - base) as usize;
                cast_slice_mut(tensor)[bytes(start)].copy_from_slice(&data[bytes(first)]);
            }
        }
        Ok(overlap)
    }

    /// Loads this slice from the checkpoint of another run, which may have had other ranks.
    pub(crate) fn start_from(&mut self, origin: &Origin) -> anyhow::Result<()> {
        let (start, stop) = (self.start, self.start + self.len() as u64);
        let overlaps = |shard: &Shard| shard.start < stop && start < shard.stop;
        let mut loaded = 0;
        let (manifest, _) = read_origin(origin, overlaps, |_, bytes| {
            loaded += self.install(&bytes)?;
            Ok(())
        })?;
        if manifest.parameters != self.parameters {
            let cause = format!(
                "the run's origin has {} parameters, but this host has {}",
                manifest.parameters, self.parameters
            );
            return Err(
                Refusal::new(cause, format!("pass --parameters {}", manifest.parameters)).into()
            );
        }
        ensure!(loaded == stop - start, "the origin's shards do not cover {start}..{stop} once");
        Ok(())
    }

    /// For p, m and v: the index of the first parameter, and the data.
    fn tensors_in<'a>(&self, snapshot: &'a [u8]) -> anyhow::Result<Vec<(u64, &'a [u8])>> {
        let pieces = pieces(snapshot)?;
        let find = |name: &str| {
            let piece = pieces.iter().find(|piece| piece.name == name);
            let piece = piece.with_context(|| format!("there is no tensor `{name}`"))?;
            ensure!(
                piece.dtype == Dtype::F32 && piece.shape == [self.parameters as usize],
                "`{name}` is {:?} {:?}, but this model has {} f32 parameters",
                piece.dtype,
                piece.shape,
                self.parameters
            );
            let [range] = &piece.ranges[0][..] else { anyhow::bail!("`{name}` is strided") };
            Ok((range.start as u64, piece.data))
        };
        TENSOR_NAMES.into_iter().map(find).collect()
    }
}
