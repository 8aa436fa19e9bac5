//! Writing a chunk of a trainer's state as a safetensors file, a block at a time.
//!
//! The receiver can therefore pass each block on, and never needs to hold the whole file.

use std::{collections::HashMap, io};

use safetensors::{
    View,
    tensor::{Metadata, TensorInfo, TensorView},
};
use spareline_protocol::{Digest, Snapshot};

/// A copy of this size is still in the processor's cache when its digest is taken. It is also the
/// size of a gradient's blocks, so the two reuse each other's memory.
pub const BLOCK_BYTES: usize = 256 << 10;

/// Where a snapshot goes: into memory for a joiner, or to the disk for a checkpoint.
pub trait Sink {
    /// Is called first, with the size of the whole file.
    fn reserve(&mut self, _size_bytes: usize) -> io::Result<()> {
        Ok(())
    }

    /// Copies the next bytes, and returns the copy.
    fn append(&mut self, block: &[u8]) -> io::Result<&[u8]>;
}

impl Sink for Vec<u8> {
    fn reserve(&mut self, size_bytes: usize) -> io::Result<()> {
        Ok(self.try_reserve_exact(size_bytes)?)
    }

    fn append(&mut self, block: &[u8]) -> io::Result<&[u8]> {
        self.extend_from_slice(block);
        Ok(&self[self.len() - block.len()..])
    }
}

/// Describes the contents of a snapshot.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    /// See [`Snapshot::start`].
    pub start: u64,
    /// See [`Snapshot::stop`].
    pub stop: u64,
    /// See [`Snapshot::digest`].
    pub digest: Digest,
}

/// The snapshot that `write` makes, whole in memory.
pub fn in_memory(
    write: impl FnOnce(&mut dyn Sink) -> anyhow::Result<Label>,
) -> anyhow::Result<Snapshot> {
    let mut file = Vec::new();
    let Label { start, stop, digest } = write(&mut file)?;
    Ok(Snapshot { bytes: file.into(), start, stop, digest })
}

/// Writes the file that `safetensors::serialize` would, and returns the digest of the copy.
///
/// `digest` is given a tensor's place in `tensors`, an offset in its bytes, and the block there.
pub fn write_tensors(
    tensors: &[(&str, TensorView)],
    metadata: HashMap<String, String>,
    sink: &mut dyn Sink,
    digest: impl Fn(usize, usize, &[u8]) -> Digest,
) -> anyhow::Result<Digest> {
    // The widest elements go first, so that each is aligned.
    let mut tensors: Vec<_> = tensors.iter().enumerate().collect();
    tensors.sort_by_key(|(_, (name, view))| (std::cmp::Reverse(view.dtype()), *name));
    let mut data_bytes = 0;
    let infos = tensors.iter().map(|(_, (name, view))| {
        let data_offsets = (data_bytes, data_bytes + view.data_len());
        data_bytes = data_offsets.1;
        let info = TensorInfo { dtype: view.dtype(), shape: view.shape().to_vec(), data_offsets };
        (name.to_string(), info)
    });
    let header = header(&Metadata::new(Some(metadata), infos.collect())?)?;

    sink.reserve(header.len() + data_bytes)?;
    sink.append(&header)?;
    let mut total = Digest::default();
    for (place, (_, view)) in tensors {
        for (block, offset) in view.data().chunks(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
            total = [total, digest(place, offset, sink.append(block)?)].into_iter().sum();
        }
    }
    Ok(total)
}

/// JSON that is padded to whole words, after a word with its length.
fn header(metadata: &Metadata) -> serde_json::Result<Vec<u8>> {
    let mut json = serde_json::to_vec(metadata)?;
    json.resize(json.len().next_multiple_of(size_of::<u64>()), b' ');
    Ok([&(json.len() as u64).to_le_bytes()[..], &json].concat())
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};
    use safetensors::Dtype;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn the_file_is_the_one_that_safetensors_writes(
            kinds in vec((select(vec![Dtype::U8, Dtype::BF16, Dtype::F64]), 0..70_000usize), 0..5),
        ) {
            let data: Vec<_> = (0..8 * 70_000).map(|i| (i % 251) as u8).collect();
            let tensors = ["c", "a", "d", "b"].into_iter().zip(kinds).map(|(name, (dtype, count))| {
                let bytes = &data[..count * dtype.bitsize() / 8];
                (name, TensorView::new(dtype, vec![count], bytes).unwrap())
            });
            let tensors: Vec<_> = tensors.collect();
            let metadata = HashMap::from([("key".to_owned(), "value".to_owned())]);
            let count = |place: usize, offset: usize, block: &[u8]| {
                assert_eq!(block, &tensors[place].1.data()[offset..][..block.len()]);
                Digest(block.len() as u64)
            };
            let mut file = Vec::new();
            let counted = write_tensors(&tensors, metadata.clone(), &mut file, count).unwrap();
            prop_assert_eq!(counted.0, tensors.iter().map(|(_, view)| view.data_len() as u64).sum::<u64>());
            prop_assert!(file == safetensors::serialize(tensors, Some(metadata)).unwrap());
        }
    }
}
