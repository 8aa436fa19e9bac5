mod adam;
mod allotment;
mod digests;
mod environment;
mod errors;
mod exchange;
mod exit;
mod host;
mod identities;
mod memory;
mod notes;
mod output;
mod peer;
mod privacy;
mod roster;
mod sigterm;
mod snapshot;
mod stacks;
mod task;
mod tensors;
mod worker;

use std::{ffi::OsString, io, path::PathBuf};

use pyo3::prelude::*;

use self::errors::failure;

/// Runs the `spareline` command, and returns its exit code.
#[pyfunction]
fn main(py: Python<'_>, args: Vec<OsString>) -> u8 {
    py.detach(|| spareline_cli::main(args))
}

/// See [`spareline_node::durable::sync_tree`].
#[pyfunction]
fn sync_tree(py: Python<'_>, path: PathBuf) -> io::Result<()> {
    py.detach(|| spareline_node::durable::sync_tree(&path))
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        adam::Adam,
        allotment::{Allotment, Stage},
        digests::{Sweep, Words},
        environment::reserve_variable,
        errors::{BadInputError, InternalError, RunHaltedError, SparelineError, UnavailableError},
        exchange::{Sources, average_blocks, fingerprints, finish_portion, hash_each, note_blocks},
        exit::terminate_handler,
        host::{Host, Options},
        identities::{hash_identities, instances},
        main,
        memory::Bytes,
        notes::{read_note, write_note},
        output::{finish_output, write_output},
        peer::Peer,
        privacy::{Rendezvous, Tunnel, addresses_of, own_folder, stranger_at},
        roster::Roster,
        sigterm::{catch_sigterm, has_caught_sigterm, release_sigterm},
        snapshot::{Snapshot, View},
        sync_tree,
        task::{Assignment, BuiltModel, Done, GroupMembers, Origin, SumShare, Task},
        tensors::{Sum, read_shard},
        worker::take_sigterm_only_from_parent,
    };
}
