//! See [`Store::read_note`].

use pyo3::prelude::*;
use spareline_store::Store;

use super::errors::failure;

#[pyfunction]
pub fn read_note(py: Python<'_>, store: &str, name: &str) -> PyResult<Option<Vec<u8>>> {
    py.detach(|| Store::open(store)?.read_note(name)).map_err(failure)
}

#[pyfunction]
pub fn write_note(py: Python<'_>, store: &str, name: &str, content: Vec<u8>) -> PyResult<()> {
    py.detach(|| Store::open(store)?.write_note(name, content)).map_err(failure)
}
