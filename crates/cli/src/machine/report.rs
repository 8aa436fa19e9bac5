//! What a host tells its launcher: one line of JSON for each event, from `spareline/launcher.py`.

use serde::Deserialize;
use spareline_coordinator::admin::Client;
use spareline_protocol::{Command, ScriptActivity, ScriptError};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    /// The process has got through the script's set-up and its warm-up pass.
    Warm,
    /// It has this rank, with which its successor is to start.
    Rank(u32),
    /// It is about to exit in order to start over, for this reason.
    Restart(String),
    Error(Exception),
    /// As the main process, it has got through this block under `run.evaluating()`.
    Evaluated(String),
    /// A check has found something that the user must see, although the process goes on.
    Warning(String),
}

/// See [`ScriptError`] for the fields.
#[derive(Deserialize)]
pub struct Exception {
    pub origin: String,
    pub traceback: String,
    message: String,
    may_be_machine: bool,
    /// `None` if the exception says nothing about the script, as when a device has failed.
    during: Option<ScriptActivity>,
    block: Option<String>,
    /// Whether the process goes on.
    pub is_caught: bool,
}

impl Exception {
    pub fn blames_the_machine(&self) -> bool {
        self.may_be_machine && self.during.is_none()
    }
}

/// Passes reports on to the leader, and does not wait for its answers.
pub struct ToLeader(pub Client);

impl ToLeader {
    /// A report that is lost is made again, if its error lasts. A host that `has_joined_later` may
    /// have other packages or files than the run began with, so it cannot halt the run alone.
    pub fn tell(&self, host: &str, machine: &str, has_joined_later: bool, error: Exception) {
        let Exception { origin, message, block, during: Some(during), .. } = error else { return };
        let may_be_machine = error.may_be_machine || has_joined_later;
        let (host, machine) = (host.into(), machine.into());
        let error = ScriptError { origin, message, may_be_machine, during, block, host, machine };
        self.send(Command::ScriptFailed(error));
    }

    pub fn send(&self, command: Command) {
        let client = self.0.clone();
        tokio::spawn(async move { client.command(command).await });
    }
}
