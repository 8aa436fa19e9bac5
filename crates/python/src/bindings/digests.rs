//! The digests of tensors that are on the CPU. They are taken without the GIL.

use std::sync::Arc;

use pyo3::prelude::*;

use super::memory::Memory;
use crate::{digest::digest_all, spread::THREADS, sweep};

/// For an update of fewer batches, starting a thread takes about as long as the digests.
const BATCHES_PER_HELPER_MIN: usize = 4;

/// Memory whose digest is taken again and again.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Words(Arc<[(u64, usize, Memory)]>);

#[pymethods]
impl Words {
    /// Each run is a key, the size of a word, and the words.
    #[new]
    fn new(runs: Vec<(u64, usize, Memory)>) -> Self {
        Self(runs.into())
    }

    fn digest(&self, py: Python<'_>) -> u64 {
        // To get the GIL back from a busy thread can take milliseconds.
        if self.0.is_empty() { 0 } else { py.detach(|| digest_all(&self.0)) }
    }
}

/// A [`sweep::Sweep`].
#[pyclass(module = "spareline._native")]
pub struct Sweep(sweep::Sweep);

#[pymethods]
impl Sweep {
    #[new]
    fn new(batches: Vec<[Words; 2]>, torch_threads: usize) -> Self {
        let count = batches.len();
        // Each of PyTorch's operators waits for all of its threads, so none may lose its core.
        let helpers = THREADS.saturating_sub(torch_threads).min(count / BATCHES_PER_HELPER_MIN);
        let digest = move |batch: usize| batches[batch].each_ref().map(|it| digest_all(&it.0));
        Self(sweep::Sweep::begin(count, helpers, digest))
    }

    fn reach(&self, py: Python<'_>, batch: usize) {
        py.detach(|| self.0.reach(batch));
    }

    fn end(&mut self, py: Python<'_>) -> (u64, u64, u64) {
        let (before, [weights, moments]) = py.detach(|| self.0.end());
        (before, weights, moments)
    }
}
