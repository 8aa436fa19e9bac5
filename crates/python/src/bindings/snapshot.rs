//! Snapshots of PyTorch's state. Python only points at the tensors, and they are copied without the
//! GIL.

use pyo3::prelude::*;
use safetensors::tensor::TensorView;
use spareline_protocol::Digest;
use spareline_store::snapshot::{Label, Sink, in_memory, write_tensors};

use super::{
    failure,
    memory::{Bytes, Memory},
    tensors::{Metadata, Tensor},
};
use crate::digest::digest_piece;

/// One chunk of the live state. It is valid only until the state next changes.
#[pyclass(frozen, module = "spareline._native")]
pub struct View {
    tensors: Vec<Tensor<Memory>>,
    /// For the digest of each tensor: its key, and the size of its words. A tensor without
    /// them is a cache, which the state's digest does not cover.
    keys: Vec<Option<(u64, usize)>>,
    metadata: Metadata,
    /// Its digest covers only the metadata. `write` adds the tensors' digests.
    label: Label,
}

impl View {
    pub fn write(&self, sink: &mut dyn Sink) -> anyhow::Result<Label> {
        let mut views = Vec::new();
        for (name, dtype, shape, data) in &self.tensors {
            let dtype = serde_json::from_value(dtype.as_str().into())?;
            views.push((name.as_str(), TensorView::new(dtype, shape.clone(), data.as_ref())?));
        }
        let of_tensors =
            write_tensors(&views, self.metadata.clone(), sink, |nth, offset, block| {
                let Some((key, word_bytes)) = self.keys[nth] else { return Digest(0) };
                Digest(digest_piece(key, word_bytes, offset, block))
            })?;
        Ok(Label { digest: [self.label.digest, of_tensors].into_iter().sum(), ..self.label })
    }
}

/// A tensor, with its entry of [`View::keys`].
type ViewedTensor = (Tensor<Memory>, Option<(u64, usize)>);

#[pymethods]
impl View {
    #[new]
    fn new(
        tensors: Vec<ViewedTensor>,
        metadata: Metadata,
        metadata_digest: u64,
        start: u64,
        stop: u64,
    ) -> Self {
        let (tensors, keys) = tensors.into_iter().unzip();
        let label = Label { start, stop, digest: Digest(metadata_digest) };
        Self { tensors, keys, metadata, label }
    }

    fn snapshot(&self, py: Python<'_>) -> PyResult<Snapshot> {
        let copy = py.detach(|| in_memory(|sink| self.write(sink))).map_err(failure)?;
        let spareline_protocol::Snapshot { bytes, start, stop, digest } = copy;
        Ok(Snapshot { bytes: Bytes(bytes), start, stop, digest: digest.0 })
    }
}

#[pyclass(frozen, get_all, module = "spareline._native")]
pub struct Snapshot {
    bytes: Bytes,
    start: u64,
    stop: u64,
    digest: u64,
}
