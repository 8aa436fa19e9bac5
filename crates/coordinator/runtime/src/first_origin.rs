//! The origin with which `init` has begun the run, kept in each coordinator's folder.
//!
//! The log has it only once a leader has been elected. A coordinator that is restarted with other
//! flags before that must not begin the run from other weights.

use std::{fs, io, path::Path};

use spareline_node::write_atomically;
use spareline_protocol::{Origin, Refusal, RunSpec};

const FILE: &str = "begun.json";

/// The origin, if any, that `init` has begun the run with. It is `None` if `init` has not reached
/// this folder.
pub fn first_origin(folder: &Path) -> Option<Option<Origin>> {
    serde_json::from_slice(&fs::read(folder.join(FILE)).ok()?).ok()
}

pub(crate) fn write(folder: &Path, spec: &RunSpec) -> io::Result<()> {
    write_atomically(&folder.join(FILE), &serde_json::to_vec(&spec.origin)?)
}

/// Gives a spec without an origin the first one, and refuses any other.
pub(crate) fn keep(folder: &Path, spec: &mut RunSpec) -> Result<(), Refusal> {
    let Some(first) = first_origin(folder) else { return Ok(()) };
    let id = |origin: &Option<Origin>| origin.as_ref().map(|it| (it.run, it.step, it.takes));
    if spec.origin.is_none() {
        spec.origin = first;
    } else if id(&spec.origin) != id(&first) {
        return Err(Refusal::new(
            format!("{} holds a run that did not start from that checkpoint", folder.display()),
            "pass a new folder as --dir to start from it, or leave out --from-store to resume that run",
        ));
    }
    Ok(())
}
