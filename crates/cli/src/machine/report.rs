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
    /// Whether the process goes on.
    pub is_caught: bool,
}

impl Exception {
    pub fn blames_the_machine(&self) -> bool {
        self.may_be_machine && self.during.is_none()
    }
}

/// Passes exceptions on to the leader.
pub struct ToLeader(pub Client);

impl ToLeader {
    /// It does not wait for the answer. A report that is lost is made again, if its error lasts.
    pub fn tell(&self, host: &str, machine: &str, error: Exception) {
        let Exception { origin, message, may_be_machine, during: Some(during), .. } = error else {
            return;
        };
        let (host, machine, client) = (host.into(), machine.into(), self.0.clone());
        let error = ScriptError { origin, message, may_be_machine, during, host, machine };
        tokio::spawn(async move { client.command(Command::ScriptFailed(error)).await });
    }
}
