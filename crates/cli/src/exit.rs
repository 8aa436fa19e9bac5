//! How a command ends.

use spareline_protocol::ErrorClass;

/// The process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Exit {
    Success = 0,
    /// The only error after which a restart can help.
    Failure = 1,
    BadInput = 2,
    RunHalted = 3,
    /// As a shell reports Ctrl-C.
    Interrupted = 130,
}

impl Exit {
    /// For a command whose exit code is a verdict.
    pub fn from_verdict(has_passed: bool) -> Self {
        if has_passed { Self::Success } else { Self::Failure }
    }
}

impl From<ErrorClass> for Exit {
    fn from(class: ErrorClass) -> Self {
        match class {
            ErrorClass::BadInput => Self::BadInput,
            ErrorClass::RunHalted => Self::RunHalted,
            ErrorClass::Unavailable | ErrorClass::Internal => Self::Failure,
        }
    }
}
