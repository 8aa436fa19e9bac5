//! One node of the run, and the process that currently runs it.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    time::{Duration, Instant},
};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group,
    set_parent_process_death_signal, waitid,
};
use serde_json::Value;
use spareline_node::local::Listing;
use spareline_protocol::{Refusal, Step};

use super::{
    environment::{HostPlace, Script, set_rank},
    log::{Log, tail},
    report::{Exception, Report},
};
use crate::exit::Exit;

pub struct Node {
    pub listing: Listing,
    /// Its own command, which the caller may add to.
    pub command: Command,
    /// What counts as its machine, when an error is tried on another.
    pub machine: String,
    /// It was told to leave the run, and is not started again.
    pub is_leaving: bool,
    /// One of its processes has crashed or was killed.
    pub(super) has_been_restarted: bool,
    /// Since when each of its processes has crashed before the end of its warm-up.
    pub(super) failing_since: Option<Instant>,
    pub(super) life: Life,
    pub(super) stdout: Log,
    pub(super) stderr: Log,
    reports: Log,
    history: PathBuf,
    state: ProcessState,
}

/// What the latest process has reported.
#[derive(Default)]
pub(super) struct Life {
    pub is_warm: bool,
    pub restart_reason: Option<String>,
    /// The exception that has ended it.
    pub last_error: Option<Exception>,
}

enum ProcessState {
    Running(Child),
    Due(Instant),
    Ended,
}

impl Node {
    pub fn host(script: &Script, place: &HostPlace) -> anyhow::Result<Self> {
        let listing =
            Listing::host(&place.name, script.dir.join(&place.name), place.domain.clone());
        let mut node = Self::new(script.command(place)?, listing, &script.logs, &script.histories);
        node.command.env("SPARELINE_REPORTS", &node.reports.path);
        node.machine.clone_from(&script.machine);
        Ok(node)
    }

    /// The command must start a process group of its own.
    pub fn new(mut command: Command, listing: Listing, logs: &Path, histories: &Path) -> Self {
        let log = |ending: &str| Log::new(logs.join(format!("{}.{ending}", listing.name)));
        let history = histories.join(format!("{}.jsonl", listing.name));
        command.env("SPARELINE_HISTORY", &history);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Self {
            stdout: log("out"),
            stderr: log("log"),
            reports: log("reports"),
            machine: listing.name.clone(),
            listing,
            command,
            history,
            is_leaving: false,
            has_been_restarted: false,
            failing_since: None,
            life: Life::default(),
            state: ProcessState::Due(Instant::now()),
        }
    }

    pub fn name(&self) -> &str {
        &self.listing.name
    }

    pub fn is_host(&self) -> bool {
        self.listing.is_host()
    }

    pub(super) fn log(&self) -> &Path {
        &self.stderr.path
    }

    /// Returns whether it has started a process.
    pub(super) fn start_if_due(&mut self) -> anyhow::Result<bool> {
        if !matches!(self.state, ProcessState::Due(at) if at <= Instant::now()) {
            return Ok(false);
        }
        if self.is_host() {
            self.command.stdout(self.stdout.open_for_process()?);
        }
        let child = self.command.stderr(self.stderr.open_for_process()?).spawn();
        let child = child.map_err(|error| {
            let cause = format!("cannot start {}: {error}", self.command.get_program().display());
            Refusal::new(cause, "pass the interpreter that has spareline and torch as --python")
        })?;
        (self.listing.pid, self.listing.alive) = (Some(child.id()), true);
        (self.state, self.life) = (ProcessState::Running(child), Life::default());
        Ok(true)
    }

    /// Returns the exit status if the process has just ended. The node stays ended until it is
    /// restarted.
    pub(super) fn reap(&mut self) -> Option<ExitStatus> {
        let ProcessState::Running(child) = &self.state else { return None };
        // The process is not collected yet, so that its ID still names its group.
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(child)), peek).ok()??;
        self.end()
    }

    /// Takes in the new reports, and returns those that concern the terminal or the leader now.
    pub(super) fn read_reports(&mut self) -> Vec<Report> {
        let (lines, mut others) = (self.reports.new_lines(!self.listing.alive), Vec::new());
        for report in lines.iter().filter_map(|line| serde_json::from_str(line).ok()) {
            match report {
                Report::Warm => (self.life.is_warm, self.failing_since) = (true, None),
                Report::Rank(rank) => set_rank(&mut self.command, rank),
                Report::Restart(reason) => self.life.restart_reason = Some(reason),
                Report::Error(error) if !error.is_caught => self.life.last_error = Some(error),
                other => others.push(other),
            }
        }
        others
    }

    pub fn restart_after(&mut self, delay: Duration) {
        self.state = ProcessState::Due(Instant::now() + delay);
    }

    /// Asks the node to leave, and does not start it again. A host hands over its slot first.
    pub fn retire(&mut self) {
        self.is_leaving = true;
        match &self.state {
            // It fails only for a process that is gone already.
            ProcessState::Running(child) => _ = kill_process(Pid::from_child(child), Signal::TERM),
            ProcessState::Due(_) | ProcessState::Ended => self.state = ProcessState::Ended,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, ProcessState::Ended)
    }

    /// Whether this host has lately applied this step.
    pub(super) fn has_applied(&self, step: Step) -> bool {
        let text = tail(&self.history, 0);
        let mut events = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        events.any(|event| event["event"] == "applied" && event["step"] == step.0)
    }

    /// Whether this host got its first state from a peer, and not at the start or in a restore.
    pub(super) fn has_joined_later(&self) -> bool {
        let Ok(file) = File::open(&self.history) else { return false };
        let lines = BufReader::new(file).lines().map_while(Result::ok);
        let mut events = lines.filter_map(|line| serde_json::from_str::<Value>(&line).ok());
        let first = events.find(|it| it["event"] == "restored" || it["event"] == "resynced");
        first.is_some_and(|it| it["event"] == "resynced")
    }

    /// Whether its latest process ended with a Spareline error that a restart would only repeat.
    pub(super) fn is_refused(&self, exit: ExitStatus) -> bool {
        let classes = ["SparelineError", "BadInputError", "RunHaltedError"];
        match self.is_host() {
            true => classes.into_iter().any(|class| self.has_raised(class)),
            false => exit.code() == Some(Exit::BadInput as i32),
        }
    }

    /// Python exits with 1 on every exception, so only the traceback can tell.
    pub(super) fn has_raised(&self, class: &str) -> bool {
        let name = format!("{class}: ");
        self.stderr.tail().lines().any(|line| line.contains("spareline.") && line.contains(&name))
    }

    pub fn kill(&mut self) {
        self.end();
    }

    /// Kills what is left of the process's group, such as a data loader's workers.
    fn end(&mut self) -> Option<ExitStatus> {
        let state = std::mem::replace(&mut self.state, ProcessState::Ended);
        let ProcessState::Running(mut child) = state else { return None };
        self.listing.alive = false;
        // Both fail only for processes that are gone already.
        let _ = (kill_process_group(Pid::from_child(&child), Signal::KILL), child.kill());
        child.wait().ok()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
