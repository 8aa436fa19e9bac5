//! How a command ends.

/// The process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Exit {
    Success = 0,
    Failure = 1,
    BadInput = 2,
    /// As a shell reports Ctrl-C.
    Interrupted = 130,
}

impl Exit {
    /// For a command whose exit code is a verdict.
    pub fn judged(has_passed: bool) -> Self {
        if has_passed { Self::Success } else { Self::Failure }
    }
}
