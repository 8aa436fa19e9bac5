//! A whole cluster on one machine, as `spareline run` and a drill start it.

mod port;

use std::{
    env,
    ffi::OsStr,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, Stdio},
};

pub use port::Port;
use serde::Serialize;

/// An element of `nodes.json`, by which people and auditors find the processes.
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    /// The node's name.
    pub name: String,
    role: &'static str,
    /// The ID of the node's latest process, which may have ended, or `None` before its first.
    pub pid: Option<u32>,
    /// Whether that process is running.
    pub alive: bool,
    domain: Option<String>,
    /// The node's data folder.
    pub dir: PathBuf,
    /// A coordinator's status page.
    pub http: Option<String>,
}

impl Listing {
    /// A coordinator that has not started yet.
    pub fn coordinator(name: &str, dir: PathBuf, http: String) -> Self {
        let (name, http) = (name.to_owned(), Some(http));
        Self { name, role: "coordinator", pid: None, alive: false, domain: None, dir, http }
    }

    /// A host that has not started yet.
    pub fn host(name: &str, dir: PathBuf, domain: String) -> Self {
        let (name, domain) = (name.to_owned(), Some(domain));
        Self { name, role: "host", pid: None, alive: false, domain, dir, http: None }
    }

    /// Whether the node is a host, and not a coordinator.
    pub fn is_host(&self) -> bool {
        self.domain.is_some()
    }
}

/// The variable that lists the other users who may read the status page without credentials.
pub const MONITOR_USERS: &str = "SPARELINE_MONITOR_USERS";

/// A command for a node that takes nothing from the user's shell but the settings of its log, the
/// users who are trusted with stores, and the kind of its process groups.
///
/// The shell's variables may point at a real run, which this node must never join. The node gets
/// its own process group, so that it does not receive the Ctrl-C meant for its parent.
pub fn node_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        let is_kept = text.starts_with("SPARELINE_LOG")
            || text == "SPARELINE_PROCESS_GROUPS"
            || [crate::ownership::STORE_USERS, MONITOR_USERS].contains(&&*text);
        if text.starts_with("SPARELINE_") && !is_kept {
            command.env_remove(&name);
        }
    }
    command.stdin(Stdio::null()).process_group(0);
    command
}
