//! Why a record could not be audited at all.

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} holds no histories", dir.display())]
    NoHistories { dir: PathBuf },
    #[error("no run can have this shape: {cause}")]
    Description { cause: String },
    #[error("cannot read {}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("{} is malformed", path.display())]
    Malformed { path: PathBuf, source: serde_json::Error },
    #[error("{} reached its limit, and lacks the rest of the run", path.display())]
    Truncated { path: PathBuf },
    #[error("cannot write {}", path.display())]
    Write { path: PathBuf, source: io::Error },
}

impl Error {
    /// What the user can do about it.
    pub fn hint(&self) -> &'static str {
        match self {
            Error::NoHistories { .. } => {
                "name a drill's folder, or gather each node's history there as history/NAME.jsonl"
            }
            Error::Description { .. } => "correct run.json or the flags that describe the run",
            Error::Read { .. } => "check the path and its permissions",
            Error::Malformed { .. } => "repair the file, or move it away to audit without it",
            Error::Truncated { .. } => {
                "raise SPARELINE_HISTORY_MIB for a run that is to be audited"
            }
            Error::Write { .. } => "audit a copy of the record in a folder that you can write to",
        }
    }
}
