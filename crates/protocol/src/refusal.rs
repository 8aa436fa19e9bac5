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

/// The refusals that some code must recognize. Add new kinds at the end: the log stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// Only a person needs to understand it.
    Other,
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
}

impl Refusal {
    pub fn new(cause: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { cause: cause.into(), hint: hint.into(), kind: RefusalKind::Other }
    }

    #[must_use]
    pub fn of_kind(self, kind: RefusalKind) -> Self {
        Self { kind, ..self }
    }
}
