//! What every Spareline process has, be it a coordinator or a host.
//!
//! - A [`Folder`] that it alone may write to.
//! - A [`History`] of what it did, for the audit.
//! - [`Hooks`], through which a drill inflicts faults. They are off outside drills.
//!
//! [`local`] is for the commands that start such processes on their own machine.

#![warn(missing_docs)]

pub mod durable;
pub mod first_state;
mod folder;
mod history;
pub mod hooks;
mod launch_time;
pub mod local;
mod mounts;
mod ownership;
mod reports;
mod signals;
mod write_thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use durable::write_atomically;
pub use folder::{Folder, Owner};
pub use history::{Event, HISTORY_LIMIT, History, ShardCopies, unix_seconds};
pub use hooks::{Hooks, Moment, Switches};
pub use launch_time::{launch_time, launcher_age, process_age, start_time};
pub use mounts::check_mounted;
pub use ownership::{
    StoreFolder, check_not_public, check_path, check_script, check_shared_folder, claim_file,
    existing_path, make_folder, own_folder, pinned_folder, private_folder, read_checked,
    remake_folder,
};
pub use reports::report_to_launcher;
pub use signals::{StopSignal, StopSignals};
pub use write_thread::WriteThread;

/// How many files and sockets this process may have open, if there is a limit.
pub fn open_files_limit() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Lets this process open as many files and sockets as the system allows it.
///
/// The usual soft limit of 1,024 is too low for a leader or a drill with that many hosts.
pub fn raise_open_files_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "the limit on open files stays as it is");
    }
}
