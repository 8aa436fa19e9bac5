//! What a host tells its launcher: one line of JSON for each event, from Python's `launcher.py`.

use std::{os::unix::process::ExitStatusExt, process::ExitStatus};

use rustix::process::Signal;
use serde::Deserialize;
use spareline_coordinator::admin::Client;
use spareline_protocol::{Command, GroupId, ScriptActivity, ScriptError, Step};

use super::successor::EarlyImports;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    /// The process has got through the script's set-up and its warm-up pass.
    Warm,
    /// It is likely to have to start over, so its successor is to be kept ready.
    EarlyImports(EarlyImports),
    /// It cannot load a batch for that pass.
    LacksData,
    /// It has this rank, with which its successor is to start.
    Rank(u32),
    /// It is about to exit in order to start over, for this reason.
    Restart(#[serde(deserialize_with = "spareline_protocol::received_text")] String),
    Error(Exception),
    /// It has left the work that follows this step unfinished, and nobody else will do it.
    GaveUp {
        step: Step,
        block: Option<String>,
    },
    /// It goes on, but could not repeat the work that follows this many updates.
    LostWork(u64),
    /// As the main process, it has got through this block under `run.evaluating()`.
    Evaluated(String),
    /// Whether it is in such a block, which is taking a while.
    Evaluating(bool),
    /// It begins to seek in this group's stream, or has ended that.
    Seeking(Option<GroupId>),
    /// It begins a further pass of its step, over this batch of this group, or has ended that.
    StandingIn(Option<(GroupId, u64)>),
    /// Its script takes long over one step, but calls modules or moves data.
    AtWork,
    /// A check has found something that the user must see, although the process goes on.
    Warning(#[serde(deserialize_with = "spareline_protocol::received_text")] String),
    /// It has left its loop with the final weights, as a host of this group.
    Finished(GroupId),
    /// It has handed over its slot or given it up on purpose, and the run goes on without it.
    Released,
    /// It is ending, and this is the last step that it knows to be committed.
    Committed(Step),
    /// It has had a SIGTERM, and asks to be released.
    Sigterm,
    /// It has heard of the run's end.
    Dismissed,
    /// The script has this process ID, and a wrapper such as a shell stands between the two.
    Wrapped(i32),
    /// The script's interpreter is ending by itself.
    Exiting,
    /// The script is outside its loop between two steps. Its status is still to come.
    Left,
    /// It has gone into that loop again.
    Returned,
    /// One of the script's own signal handlers is called, so it may exit before it is done.
    Signalled,
}

/// See [`ScriptError`] for the fields.
#[derive(Clone, Default, Deserialize)]
pub struct Exception {
    pub origin: String,
    #[serde(deserialize_with = "spareline_protocol::received_text")]
    pub traceback: String,
    #[serde(deserialize_with = "spareline_protocol::received_text")]
    pub message: String,
    may_be_machine: bool,
    /// `None` if the exception says nothing about the script, as when a peer has gone.
    during: Option<ScriptActivity>,
    block: Option<String>,
    /// Whether the process goes on.
    pub is_caught: bool,
    /// Whether a collective has failed, as it does when another rank has gone.
    #[serde(default)]
    pub is_from_a_peer: bool,
}

impl Exception {
    /// The step that it follows, if it was raised between two.
    pub fn after(&self) -> Option<Step> {
        match self.during? {
            ScriptActivity::After(step) | ScriptActivity::GaveUp(step) => Some(step),
            _ => None,
        }
    }

    /// For a process that has failed after [`Report::GaveUp`], with the error that it has `reported`.
    pub fn of_lost_work(
        reported: Option<Self>,
        exit: ExitStatus,
        (step, block): (Step, Option<String>),
    ) -> Self {
        let error = reported.unwrap_or_else(|| Self {
            origin: exit.to_string(),
            message: format!("SystemExit ({exit})"),
            ..Self::default()
        });
        match error.after() {
            Some(_) => error,
            None => Self { during: Some(ScriptActivity::GaveUp(step)), block, ..error },
        }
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

    /// Tells of a process that a fault of its own has ended, or a kill.
    pub fn tell_if_crashed(
        &self,
        host: &str,
        machine: &str,
        exit: ExitStatus,
        doing: (Option<GroupId>, Option<(GroupId, u64)>),
    ) {
        let faults = [Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE, Signal::ABORT];
        // A shell adds 128 to the signal that has ended its child.
        let signal = exit.signal().or(exit.code().map(|code| code - 128));
        let during = match doing {
            (_, batch) if signal == Some(Signal::KILL.as_raw()) => ScriptActivity::Killed(batch),
            _ if faults.iter().all(|it| Some(it.as_raw()) != signal) => return,
            (Some(group), _) => ScriptActivity::Stream { group, is_caught: false },
            (None, Some((group, batch))) => ScriptActivity::CrashedOn(group, batch),
            (None, None) => ScriptActivity::Crashed,
        };
        self.send(Command::ScriptFailed(ScriptError {
            origin: "crash".into(),
            message: exit.to_string(),
            may_be_machine: true,
            during,
            block: None,
            host: host.into(),
            machine: machine.into(),
        }));
    }

    /// Halts the run, which would otherwise ignore what the script has decided on one host.
    pub fn tell_of_early_exit(&self, host: &str, machine: &str) {
        let message = "the script ended by itself before the run had, as by `break` or \
            `sys.exit(0)`\n\nhint: call run.stop() instead, and let the loop end by itself";
        self.send(Command::ScriptFailed(ScriptError {
            origin: "early exit".into(),
            message: message.into(),
            may_be_machine: false,
            during: ScriptActivity::Refused,
            block: None,
            host: host.into(),
            machine: machine.into(),
        }));
    }

    pub fn send(&self, command: Command) {
        let client = self.0.clone();
        tokio::spawn(async move { client.command(command).await });
    }
}
