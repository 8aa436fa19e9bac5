//! How a command ends.

use spareline_protocol::ErrorClass;

/// The process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Exit {
    Success = 0,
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
        let named = [Self::BadInput, Self::RunHalted];
        named.into_iter().find(|&exit| exit as u8 == class.exit_code()).unwrap_or(Self::Failure)
    }
}
