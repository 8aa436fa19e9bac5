//! Keeps a bug in code that only observes from ending the coordinator.
//!
//! All coordinators apply the same log, and apply it again after a restart. An entry that made such
//! code panic would otherwise end all of them, for good.

use std::panic::{AssertUnwindSafe, catch_unwind};

use spareline_protocol::Refusal;

/// Runs `observe`, and turns a panic into a refusal. If `observe` changes anything, the caller must
/// drop that after a refusal.
pub fn contain<T>(what: &str, observe: impl FnOnce() -> T) -> Result<T, Refusal> {
    catch_unwind(AssertUnwindSafe(observe)).map_err(|_| {
        let cause = format!("the {what} failed on an internal error");
        let hint = "training is not affected; please report this with the coordinator's log";
        tracing::error!(hint, "{cause}");
        Refusal::new(cause, hint)
    })
}
