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
    pub name: String,
    role: &'static str,
    /// Of its latest life.
    pub pid: u32,
    pub alive: bool,
    domain: Option<String>,
    dir: PathBuf,
    /// A coordinator's status page.
    pub http: Option<String>,
}

impl Listing {
    pub fn coordinator(name: &str, dir: PathBuf, http: String) -> Self {
        let (name, http) = (name.to_owned(), Some(http));
        Self { name, role: "coordinator", pid: 0, alive: false, domain: None, dir, http }
    }

    pub fn host(name: &str, dir: PathBuf, domain: String) -> Self {
        let (name, domain) = (name.to_owned(), Some(domain));
        Self { name, role: "host", pid: 0, alive: false, domain, dir, http: None }
    }

    pub fn is_host(&self) -> bool {
        self.domain.is_some()
    }
}

/// A command for a node that takes nothing from the user's shell but the settings of its log.
///
/// The shell may point at a real run, which this node must never join. And in a process group of
/// its own, the node does not hear the Ctrl-C that is meant for whoever started it.
pub fn node_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("SPARELINE_") && !text.starts_with("SPARELINE_LOG") {
            command.env_remove(&name);
        }
    }
    command.stdin(Stdio::null()).process_group(0);
    command
}
