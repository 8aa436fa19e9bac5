//! The pass of [`adam`], which runs without the GIL.

use std::{mem::transmute, slice};

use pyo3::{exceptions::PyValueError, prelude::*};

use super::memory::Memory;
use crate::{
    adam::{self, Float, MklRoots, Parameter, Settings},
    spread::THREADS,
};

/// The entries of an optimizer's group of parameters.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Group {
    lr: f64,
    betas: [f64; 2],
    eps: f64,
    weight_decay: f64,
    #[pyo3(from_py_with = PyAnyMethods::is_truthy)]
    decoupled_weight_decay: bool,
    #[pyo3(from_py_with = PyAnyMethods::is_truthy)]
    fused: bool,
}

#[pyclass(module = "spareline._native")]
pub struct Adam {
    parameters: Vec<[(u64, Memory); 4]>,
    roots: Option<MklRoots>,
}

#[pymethods]
impl Adam {
    /// Each parameter comes with its two moments and its count. `mkl` has the addresses of [`MklRoots`].
    #[new]
    #[allow(clippy::missing_transmute_annotations)]
    fn new(parameters: Vec<[(u64, Memory); 4]>, mkl: Option<[usize; 2]>) -> Self {
        // SAFETY: the package has looked up both functions by name, in a library that stays loaded.
        let roots = mkl.map(|[sqrt, set_threads]| unsafe {
            MklRoots { sqrt: transmute(sqrt), set_threads: transmute(set_threads) }
        });
        Self { parameters, roots }
    }

    /// `gradients` has the address of each parameter's contiguous gradient, if it has one.
    fn step(
        &mut self,
        py: Python<'_>,
        group: Group,
        gradients: Vec<Option<usize>>,
        factor: f32,
        torch_threads: usize,
    ) -> PyResult<[u64; 3]> {
        let settings = Settings {
            rate: group.lr,
            betas: group.betas.into(),
            epsilon: group.eps,
            decay: group.weight_decay,
            is_decay_decoupled: group.decoupled_weight_decay,
            is_fused: group.fused,
            factor,
            roots: self.roots.filter(|_| !group.fused),
        };
        let mut parameters = Vec::new();
        for ([weights, means, squares, count], address) in self.parameters.iter_mut().zip(gradients)
        {
            let tensors = [floats(weights)?, floats(means)?, floats(squares)?];
            let (key, [count]) = floats(count)? else {
                return Err(PyValueError::new_err("a count of steps is not one float"));
            };
            let gradient = address.map(|address| match tensors[0].1.len() {
                0 => &[][..],
                // SAFETY: the caller keeps the gradient alive, and it is as long as its parameter.
                length => unsafe { slice::from_raw_parts(address as *const Float, length) },
            });
            parameters.push(Parameter { tensors, count: (key, count), gradient });
        }
        Ok(py.detach(|| adam::step(parameters, &settings, torch_threads.max(*THREADS))))
    }
}

fn floats((key, memory): &mut (u64, Memory)) -> PyResult<(u64, &mut [Float])> {
    Ok((*key, memory.writable()?.as_chunks_mut().0))
}
