//! A host's next process, which imports PyTorch while the present one still trains.
//!
//! With native process groups, one lost rank has every process of its group start over. A successor
//! waits in `sitecustomize.py`, before it has read the script or touched a GPU.

use std::{
    ffi::OsString,
    io::{self, Write},
    process::{Child, Command, Stdio},
};

use serde::Deserialize;

const IMPORTS: &str = "SPARELINE_EARLY_IMPORTS";

/// What a process asks its successor to import.
#[derive(Deserialize)]
pub struct EarlyImports {
    /// Its interpreter's arguments.
    arguments: Vec<String>,
    modules: Vec<String>,
}

pub(super) struct Successor {
    child: Option<Child>,
    environment: Vec<(OsString, Option<OsString>)>,
}

impl Successor {
    /// `None` if the command is a wrapper, whose own work must not be done ahead of time.
    pub fn start(command: &mut Command, imports: &EarlyImports) -> io::Result<Option<Self>> {
        if !command.get_args().eq(imports.arguments.iter().map(|it| it.as_str())) {
            return Ok(None);
        }
        let child = spawn(command.env(IMPORTS, imports.modules.join(",")).stdin(Stdio::piped()));
        command.env_remove(IMPORTS).stdin(Stdio::null());
        Ok(Some(Self { child: Some(child?), environment: environment_of(command) }))
    }

    /// Lets it begin the script, unless it has ended or `command` would now start another process.
    pub fn begin(mut self, command: &Command) -> Option<Child> {
        let child = self.child.as_mut().filter(|_| self.environment == environment_of(command))?;
        let is_running = matches!(child.try_wait(), Ok(None));
        child.stdin.take().filter(|_| is_running)?.write_all(b"\n").ok()?;
        self.child.take()
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            // Both fail only for a process that is gone already.
            let _ = (child.kill(), child.wait());
        }
    }
}

/// Starts a process that knows when it was started. The leader waits for a restart by that measure.
pub(super) fn spawn(command: &mut Command) -> io::Result<Child> {
    let (name, now) = spareline_node::start_time();
    let child = command.env(name, now).spawn();
    command.env_remove(name);
    child
}

fn environment_of(command: &Command) -> Vec<(OsString, Option<OsString>)> {
    command.get_envs().map(|(name, value)| (name.into(), value.map(Into::into))).collect()
}
