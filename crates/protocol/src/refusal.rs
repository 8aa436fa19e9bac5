//! The errors that are shown to users, each with a cause, a hint and a kind.

use serde::{Deserialize, Serialize};

/// Why a request was refused or the run cannot go on, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{cause}\n\nhint: {hint}")]
pub struct Refusal {
    /// What is wrong.
    #[serde(deserialize_with = "crate::received_text")]
    pub cause: String,
    /// What the user can do about it.
    #[serde(deserialize_with = "crate::received_text")]
    pub hint: String,
    /// Code distinguishes refusals by this, and never by their text.
    pub kind: RefusalKind,
}

/// What a refusal is about. Add new kinds at the end: the log stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// A flag, a file or the training script is wrong.
    BadInput,
    /// The coordinator does not lead. The same request may succeed at another one.
    NotLeader,
    /// The run has halted at batches that it can neither use nor skip.
    BadData,
    /// A host has acted on a log entry that the coordinators no longer have.
    LogBehind,
    /// The host or the request belongs to another run.
    OtherRun,
    /// The process had joined, but the log now has another process under its name, or none.
    Replaced,
    /// The run has halted, for a reason that has no kind of its own.
    Halted,
    /// A node, the store or a resource of the machine is unavailable at present.
    Unavailable,
    /// Spareline has a bug.
    Internal,
    /// The command has changed nothing and never will, because another was logged after it had been
    /// given. Its sender may give it anew.
    Overtaken,
    /// The leader answers only the latest of several requests for one rewind, and this is not it.
    Superseded,
    /// The run has halted for a fault of its script, so a changed script ends the halt.
    BadScript,
}

/// What a caller can do about a refusal. Exit codes and Python's exception classes follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// The same input will be refused again.
    BadInput,
    /// Nothing trains until an operator has fixed the cause and resumed the run.
    RunHalted,
    /// Trying again later, or in a new process, may succeed.
    Unavailable,
    /// Spareline has a bug.
    Internal,
}

impl RefusalKind {
    /// What a caller can do about a refusal of this kind.
    pub fn class(self) -> ErrorClass {
        match self {
            Self::BadInput | Self::OtherRun => ErrorClass::BadInput,
            Self::Halted | Self::BadData | Self::BadScript | Self::LogBehind => {
                ErrorClass::RunHalted
            }
            Self::Unavailable
            | Self::NotLeader
            | Self::Replaced
            | Self::Overtaken
            | Self::Superseded => ErrorClass::Unavailable,
            Self::Internal => ErrorClass::Internal,
        }
    }
}

impl Refusal {
    /// A refusal of bad input, unless [`Self::of_kind`] says otherwise.
    pub fn new(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { cause: cause.into(), hint: hint.into(), kind: RefusalKind::BadInput }
    }

    /// A reason for halting the run.
    pub fn halted(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Halted)
    }

    /// A reason for halting the run that a change of the script can remove.
    pub fn bad_script(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::BadScript)
    }

    /// A failure that may pass, so that trying again is worthwhile.
    pub fn unavailable(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Unavailable)
    }

    /// A failure that is a bug in Spareline.
    pub fn internal(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Internal)
    }

    /// The same refusal with another kind.
    #[must_use]
    pub fn of_kind(self, kind: RefusalKind) -> Self {
        Self { kind, ..self }
    }
}
