mod host;
mod memory;
mod snapshot;
mod task;
mod tensors;

use std::ffi::OsString;

use pyo3::{create_exception, exceptions::PyException, prelude::*};

create_exception!(
    spareline,
    SparelineError,
    PyException,
    "The run cannot go on, or cannot go on with this host. The message ends with a remedy."
);

fn failure(error: impl ToString) -> PyErr {
    SparelineError::new_err(error.to_string())
}

/// Runs the `spareline` command, and returns its exit code.
#[pyfunction]
fn main(py: Python<'_>, args: Vec<OsString>) -> u8 {
    py.detach(|| spareline_cli::main(args))
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        SparelineError,
        host::{Host, Options},
        main,
        memory::Bytes,
        snapshot::{Snapshot, View},
        task::{Done, GroupMembers, Origin, Peer, Task},
        tensors::{Sum, digest, gather, read_shard},
    };
}
