//! Remembers, across a restart, the first term in which a job's coordinators have had a leader.
//!
//! A job that starts its own coordinators gives its commands as of that term, so that an operator's
//! later stop stands. It removes the files before it starts them, and then takes the least term.

use std::{fs, io, path::Path};

use spareline_node::write_atomically;

const FILE: &str = "first-term";

/// The least term that the coordinators with a folder in `parent` have noted.
pub fn read(parent: &Path) -> Option<u64> {
    let folders = fs::read_dir(parent).ok()?.flatten();
    folders.filter_map(|it| fs::read_to_string(it.path().join(FILE)).ok()?.parse().ok()).min()
}

/// Removes what an earlier job's coordinator has noted in its folder.
pub fn forget(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

pub(crate) fn note(folder: &Path, term: u64) {
    let path = folder.join(FILE);
    if !path.exists()
        && let Err(error) = write_atomically(&path, term.to_string().as_bytes())
    {
        tracing::debug!(%error, "the job's first term is not saved");
    }
}
