//! The one form of every error that a user can mend.

use serde::{Deserialize, Serialize};

/// Why something was turned down, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{cause}\n\nhint: {hint}")]
pub struct Refusal {
    pub cause: String,
    pub hint: String,
    /// Code tells refusals apart by this, never by their text.
    pub kind: RefusalKind,
}

/// What a refusal is about. Add new kinds at the end: the log stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// A flag, a file or the training script is wrong.
    BadInput,
    /// The coordinator does not lead. The same request may succeed at another one.
    NotLeader,
    /// The gradients are not finite, and no host is at fault.
    NonFinite,
    /// A host has acted on a log entry that the coordinators no longer have.
    LogBehind,
    /// The host belongs to another run.
    OtherRun,
    /// The process had joined, but the log now has another process under its name, or none.
    Replaced,
    /// The run has halted, for a reason that has no kind of its own.
    Halted,
    /// A node, the store or a resource of the machine is not to be had at present.
    Unavailable,
    /// Spareline has a bug.
    Internal,
}

/// What a caller can do about a refusal. Exit codes and Python's exception classes follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// The same input will be refused again.
    BadInput,
    /// Nothing trains until an operator has mended the cause and resumed the run.
    RunHalted,
    /// Trying again later, or in a new process, may succeed.
    Unavailable,
    Internal,
}

impl RefusalKind {
    pub fn class(self) -> ErrorClass {
        match self {
            Self::BadInput | Self::OtherRun => ErrorClass::BadInput,
            Self::Halted | Self::NonFinite | Self::LogBehind => ErrorClass::RunHalted,
            Self::Unavailable | Self::NotLeader | Self::Replaced => ErrorClass::Unavailable,
            Self::Internal => ErrorClass::Internal,
        }
    }
}

impl ErrorClass {
    /// The exit code of a process that ends with such an error. Restarting it is of use after 1.
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Unavailable | Self::Internal => 1,
            Self::BadInput => 2,
            Self::RunHalted => 3,
        }
    }
}

impl Refusal {
    /// A refusal of bad input, unless [`Self::of_kind`] says otherwise.
    pub fn new(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { cause: cause.into(), hint: hint.into(), kind: RefusalKind::BadInput }
    }

    /// Why the run halts.
    pub fn halted(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Halted)
    }

    pub fn unavailable(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Unavailable)
    }

    pub fn internal(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self::new(cause, hint).of_kind(RefusalKind::Internal)
    }

    #[must_use]
    pub fn of_kind(self, kind: RefusalKind) -> Self {
        Self { kind, ..self }
    }
}
