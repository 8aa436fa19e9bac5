//! Work on raw tensors. All of it runs without the GIL.

use std::{collections::HashMap, ptr};

use pyo3::{exceptions::PyValueError, prelude::*};
use safetensors::SafeTensors;
use spareline_host as host;

use super::memory::{Bytes, Memory};
use crate::passes;

/// A tensor's name, safetensors type, shape and bytes.
pub type Tensor<Data> = (String, String, Vec<usize>, Data);
pub type Metadata = HashMap<String, String>;

#[pyfunction]
pub fn read_shard(file: Bytes) -> PyResult<(Vec<Tensor<Bytes>>, Metadata)> {
    let (header_bytes, header) = SafeTensors::read_metadata(&file.0).map_err(invalid)?;
    let data = file.0.slice(size_of::<u64>() + header_bytes..);
    let tensors = header.tensors().into_iter().map(|(name, info)| {
        let (start, stop) = info.data_offsets;
        (name, info.dtype.to_string(), info.shape.clone(), Bytes(data.slice(start..stop)))
    });
    Ok((tensors.collect(), header.metadata().clone().unwrap_or_default()))
}

/// The sum of a step's gradients, in the blocks that it arrived in.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Sum(pub host::Sum);

#[pymethods]
impl Sum {
    #[new]
    #[pyo3(signature = (blocks, count, is_partial = false))]
    fn new(blocks: Vec<Bytes>, count: u32, is_partial: bool) -> Self {
        let blocks = blocks.into_iter().map(|block| block.0).collect();
        Self(host::Sum { blocks, count, is_partial })
    }

    #[getter]
    fn is_partial(&self) -> bool {
        self.0.is_partial
    }

    #[getter]
    fn count(&self) -> u32 {
        self.0.count
    }

    /// Fills `target` with the bytes from `start` on, as they are.
    fn copy_into(&self, py: Python<'_>, mut target: Memory, start: usize) -> PyResult<()> {
        let target = target.writable()?;
        py.detach(|| passes::copy_into(target, &self.0.blocks, start))
            .ok_or_else(|| invalid("the sum is too short"))
    }

    /// Whether the blocks are the very memory of `whole`, and not just equal to it.
    fn is_view_of(&self, whole: Bytes) -> bool {
        let mut rest = &whole.0[..];
        let is_next = |block: &bytes::Bytes| {
            rest.split_off(..block.len()).is_some_and(|next| ptr::eq(next, &block[..]))
        };
        self.0.blocks.iter().filter(|block| !block.is_empty()).all(is_next) && rest.is_empty()
    }
}

fn invalid(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}
