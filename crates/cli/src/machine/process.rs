//! One node of the run, and the process that currently runs it.

use std::{
    fs,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    time::{Duration, Instant},
};

use anyhow::Context;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpgid, kill_process, kill_process_group,
    set_parent_process_death_signal, waitid,
};
use spareline_node::local::Listing;
use spareline_protocol::{GroupId, Refusal, Step};

use super::{
    environment::{HostPlace, Script, set_rank},
    log::Log,
    report::{Exception, Report},
    successor::{Successor, spawn},
};
use crate::exit::Exit;

/// How often a launcher looks at its processes.
pub const TICK: Duration = Duration::from_millis(100);
/// The exit status of `spareline.RestartRequired`: a healthy process must start over.
pub(super) const RESTART_REQUIRED: i32 = 75;
/// How long a rank whose collective has failed lets its mate's launcher report the cause.
const MATE_GRACE: Duration = Duration::from_secs(10);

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
    /// One of its processes has got through its warm-up.
    pub(super) has_been_warm: bool,
    /// Since when each of its processes has crashed before the end of its warm-up.
    pub(super) failing_since: Option<Instant>,
    pub(super) life: Life,
    pub(super) stdout: Log,
    pub(super) stderr: Log,
    /// A process reports to the last of these that it can reach.
    reports: Vec<Log>,
    history: PathBuf,
    /// See [`Script::local_ranks`].
    local_ranks: u32,
    state: ProcessState,
    successor: Option<Successor>,
}

/// What the latest process has reported.
#[derive(Default)]
pub(super) struct Life {
    pub is_warm: bool,
    pub lacks_data: bool,
    pub asks_for_restart: bool,
    /// The exception that has ended it.
    pub last_error: Option<Exception>,
    /// A step whose work this process could not finish, and no other will.
    pub lost_work: Option<u64>,
    /// See [`Report::GaveUp`].
    pub gave_up: Option<(Step, Option<String>)>,
    /// The group in which it has left its loop with the final weights.
    pub finished_in: Option<GroupId>,
    pub is_released: bool,
    pub has_had_sigterm: bool,
    pub has_left: bool,
    pub is_evaluating: bool,
    /// The group in whose stream it is seeking.
    pub seeking: Option<GroupId>,
    /// The batch of the further pass that it is in.
    pub standing_in: Option<(GroupId, u64)>,
    pub at_work_at: Option<Instant>,
    pub is_dismissed: bool,
    is_signalled: bool,
    /// The script's process, if the node's own is only a wrapper.
    script: Option<Pid>,
    has_exited_itself: bool,
    has_told_its_step: bool,
    /// For how many ticks its group has been known to lack a rank, after the run's end.
    pub doomed_ticks: u32,
    frozen_ticks: u32,
    exit: Option<ExitStatus>,
    ended_at: Option<Instant>,
}

impl Life {
    /// Whether the script is outside its loop, although nobody has told it to go.
    pub fn is_astray(&self) -> bool {
        self.has_left && !(self.is_released || self.is_dismissed)
    }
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
        node.command.env("SPARELINE_REPORTS", &node.reports[0].path);
        // Each host takes one descriptor.
        spareline_node::raise_open_files_limit();
        let in_memory =
            Log::in_memory("spareline-reports").context("cannot make a file in memory")?;
        node.command.env("SPARELINE_REPORTS_IN_MEMORY", &in_memory.path);
        node.reports.push(in_memory);
        // A process ID means something only in its own namespace.
        let namespace = fs::read_link("/proc/self/ns/pid").unwrap_or_default();
        let launcher = format!("{} {}", std::process::id(), namespace.display());
        node.command.env("SPARELINE_LAUNCHER", launcher);
        node.machine.clone_from(&script.machine);
        node.local_ranks = script.local_ranks;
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
            reports: vec![log("reports")],
            machine: listing.name.clone(),
            listing,
            command,
            history,
            local_ranks: 1,
            is_leaving: false,
            has_been_restarted: false,
            has_been_warm: false,
            failing_since: None,
            life: Life::default(),
            state: ProcessState::Due(Instant::now()),
            successor: None,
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

    /// The files that its processes append to.
    pub fn files(&self) -> [&Path; 3] {
        [&self.stdout.path, &self.stderr.path, &self.history]
    }

    /// Returns whether it has started a process.
    pub(super) fn start_if_due(&mut self) -> anyhow::Result<bool> {
        if !matches!(self.state, ProcessState::Due(at) if at <= Instant::now()) {
            return Ok(false);
        }
        // Another user may have swapped a folder since, and left links in the place of its files.
        spareline_node::check_path(&self.stderr.path)?;
        if self.is_host() {
            spareline_node::check_path(&self.stdout.path)?;
            self.command.stdout(self.stdout.open_for_process()?);
        }
        self.command.stderr(self.stderr.open_for_process()?);
        // After a crash, what a successor has imported may be the very thing that is being repaired.
        let is_sound = self.life.exit.is_some_and(|it| {
            it.code() == Some(RESTART_REQUIRED) || it.signal() == Some(Signal::KILL.as_raw())
        });
        let ready =
            self.successor.take().filter(|_| is_sound).and_then(|it| it.begin(&self.command));
        let child = ready.map_or_else(|| spawn(&mut self.command), Ok);
        let child = child.map_err(|error| {
            let cause = format!("cannot start {}: {error}", self.command.get_program().display());
            Refusal::new(cause, "pass the interpreter that has spareline and torch as --python")
        })?;
        (self.listing.pid, self.listing.alive) = (Some(child.id()), true);
        (self.state, self.life) = (ProcessState::Running(child), Life::default());
        Ok(true)
    }

    /// Gives the next process of this host other addresses.
    pub fn set_coordinators(&mut self, addresses: &[String]) {
        self.command.env("SPARELINE_COORDINATORS", addresses.join(","));
    }

    /// Returns the exit status if the process has just ended. The node stays ended until it is
    /// restarted.
    pub(super) fn reap(&mut self) -> Option<ExitStatus> {
        let ProcessState::Running(child) = &self.state else { return None };
        // The process is not collected yet, so that its ID still names its group.
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(Pid::from_child(child)), peek).ok()??;
        // A scheduler's SIGTERM ends a wrapper at once, or makes it exit, while the script has yet to
        // save.
        if status.terminating_signal() != Some(Signal::KILL.as_raw()) && self.script().is_some() {
            return None;
        }
        self.end()
    }

    /// The script's process, while it runs behind a wrapper.
    fn script(&self) -> Option<Pid> {
        let ProcessState::Running(child) = &self.state else { return None };
        // The ID may have passed to a stranger.
        let is_ours = |&pid: &Pid| getpgid(Some(pid)) == Ok(Pid::from_child(child));
        self.life.script.filter(is_ours).filter(|&pid| state_of(pid).is_some_and(|it| it != 'Z'))
    }

    /// The process that gets signals.
    fn trainer(&self) -> Option<Pid> {
        let ProcessState::Running(child) = &self.state else { return None };
        self.script().or(Some(Pid::from_child(child)))
    }

    /// A wrapper may exit 0 whatever has become of its script. Call this after the last report.
    pub(super) fn unmask(&mut self, exit: ExitStatus) -> ExitStatus {
        let life = &mut self.life;
        let exit = match () {
            () if life.script.is_none() || !exit.success() => exit,
            () if life.last_error.is_some() => ExitStatus::from_raw(1 << 8),
            () if life.asks_for_restart => ExitStatus::from_raw(RESTART_REQUIRED << 8),
            () if life.has_exited_itself => exit,
            () => ExitStatus::from_raw(Signal::KILL.as_raw()),
        };
        *life.exit.insert(exit)
    }

    /// Whether its script has exited 0 before its warm-up had ended, without being told to.
    pub fn has_quit(&self) -> bool {
        let Life { is_warm, is_released, is_dismissed, .. } = self.life;
        self.has_exited_cleanly() && !(is_warm || is_released || is_dismissed || self.is_leaving)
    }

    /// Whether its script has exited 0 in the middle of the run, without being told to.
    pub(super) fn has_deserted(&self) -> bool {
        let Life { is_warm, is_released, is_dismissed, .. } = self.life;
        self.has_exited_cleanly() && is_warm && !(is_released || is_dismissed || self.is_leaving)
    }

    /// Whether its process has failed without saying how far the run has got. A scheduler's SIGTERM
    /// is no failure, even if it gets to a wrapper before it gets to the launcher.
    pub fn has_died_mute(&self, exit: ExitStatus) -> bool {
        let term = Signal::TERM.as_raw();
        let is_terminated = exit.signal() == Some(term) || exit.code() == Some(128 + term);
        !(exit.success() || is_terminated || self.life.has_told_its_step)
    }

    /// Takes in the new reports, and returns those that concern the terminal or the leader now.
    pub(super) fn read_reports(&mut self) -> Vec<Report> {
        let lines = self.reports.iter_mut().flat_map(|it| it.new_lines(!self.listing.alive));
        let (lines, mut others) = (Vec::from_iter(lines), Vec::new());
        for report in lines.iter().filter_map(|line| serde_json::from_str(line).ok()) {
            match report {
                Report::Warm => {
                    (self.life.is_warm, self.failing_since) = (true, None);
                    self.has_been_warm = true;
                }
                Report::EarlyImports(imports) if self.listing.alive && !self.is_leaving => {
                    // Without one, a restart only takes longer.
                    self.successor = Successor::start(&mut self.command, &imports).ok().flatten();
                }
                Report::LacksData => self.life.lacks_data = true,
                Report::Rank(rank) => set_rank(&mut self.command, rank, self.local_ranks),
                Report::Finished(group) => {
                    (self.life.finished_in, self.life.is_signalled) = (Some(group), false);
                }
                Report::LostWork(step) => self.life.lost_work = Some(step),
                Report::GaveUp { step, block } => self.life.gave_up = Some((step, block)),
                Report::Dismissed => self.life.is_dismissed = true,
                Report::Wrapped(pid) => self.life.script = Pid::from_raw(pid.max(0)),
                Report::Evaluating(is_in_block) => {
                    // The code after the block needs time too.
                    self.life.at_work_at =
                        (!is_in_block).then(Instant::now).or(self.life.at_work_at);
                    self.life.is_evaluating = is_in_block;
                }
                Report::StandingIn(batch) => self.life.standing_in = batch,
                Report::Seeking(group) => self.life.seeking = group,
                Report::AtWork => self.life.at_work_at = Some(Instant::now()),
                Report::Left => self.life.has_left = true,
                Report::Returned => self.life.has_left = false,
                Report::Signalled => (self.life.is_signalled, self.life.is_released) = (true, true),
                Report::Exiting => self.life.has_exited_itself = true,
                Report::Sigterm => self.life.has_had_sigterm = true,
                Report::Released => self.life.is_released = true,
                report @ Report::Committed(_) => {
                    self.life.has_told_its_step = true;
                    others.push(report);
                }
                report @ Report::Restart(_) => {
                    self.life.asks_for_restart = true;
                    others.push(report);
                }
                Report::Error(error) if !error.is_caught => self.life.last_error = Some(error),
                other => others.push(other),
            }
        }
        others
    }

    pub fn restart_after(&mut self, delay: Duration) {
        self.state = ProcessState::Due(Instant::now() + delay);
    }

    /// A node that is not started again must not keep a waiting process, which holds memory.
    pub(super) fn end_needless_successor(&mut self) {
        if self.has_ended() {
            self.successor = None;
        }
    }

    /// Asks the node to leave, and does not start it again. A host hands over its slot first.
    /// One that is in the code after its loop is leaving already, and may be saving.
    pub fn retire(&mut self) {
        self.is_leaving = true;
        // After a SIGTERM a coordinator would first see whether the hosts need it.
        let signal = if self.is_host() { Signal::TERM } else { Signal::INT };
        match self.trainer() {
            Some(_) if self.life.finished_in.is_some() => {}
            // It fails only for a process that is gone already.
            Some(pid) => _ = kill_process(pid, signal),
            None => self.state = ProcessState::Ended,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, ProcessState::Ended)
    }

    pub(super) fn has_exited_cleanly(&self) -> bool {
        self.has_ended() && self.life.exit.is_some_and(|exit| exit.success())
    }

    /// How the script's code after its loop has ended, or `None` while the process runs. The error
    /// says whether the script failed by itself, and what became of the process.
    pub(super) fn epilogue_outcome(&self) -> Option<Result<(), (bool, String)>> {
        let Life { exit, last_error, finished_in, is_signalled, ended_at, .. } = &self.life;
        Some(match (exit, last_error) {
            _ if !self.has_ended() => return None,
            _ if *is_signalled => Err((false, "has ended after it had handled a signal".into())),
            (_, Some(error)) => {
                if error.is_from_a_peer && ended_at.is_some_and(|at| at.elapsed() < MATE_GRACE) {
                    return None;
                }
                Err((!error.is_from_a_peer, format!("has raised `{}`", error.message)))
            }
            (Some(exit), _) if !exit.success() => {
                let has_raised = exit.code().is_some_and(|code| code != RESTART_REQUIRED);
                Err((has_raised, format!("has ended ({exit})")))
            }
            (Some(_), _) if finished_in.is_some() => Ok(()),
            _ => Err((false, "has ended before its loop had".into())),
        })
    }

    /// In how many calls in a row the process was found stopped by a signal.
    pub(super) fn count_frozen_ticks(&mut self) -> u32 {
        let is_frozen = self.trainer().and_then(state_of) == Some('T');
        self.life.frozen_ticks = if is_frozen { self.life.frozen_ticks + 1 } else { 0 };
        self.life.frozen_ticks
    }

    /// Whether this host got its first state from a peer, and not at the start or in a restore.
    pub(super) fn has_joined_later(&self) -> bool {
        spareline_node::first_state::is_from_peer(&self.listing.dir)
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
        (self.life.exit, self.life.ended_at) = (child.wait().ok(), Some(Instant::now()));
        self.life.exit
    }
}

/// The letter by which the kernel shows what a process is doing.
fn state_of(pid: Pid) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    stat.rsplit(") ").next()?.chars().next()
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_death_hides_no_steps_if_it_is_by_sigterm_or_follows_a_report() {
        let folder = tempfile::tempdir().unwrap();
        let listing = Listing::host("h", folder.path().join("h"), "d".into());
        let mut node = Node::new(Command::new("true"), listing, folder.path(), folder.path());
        let exits = [0, 15, 143 << 8, 9, 1 << 8].map(ExitStatus::from_raw);
        assert_eq!(exits.map(|it| node.has_died_mute(it)), [false, false, false, true, true]);
        fs::write(&node.reports[0].path, "{\"committed\":7}\n").unwrap();
        assert!(matches!(node.read_reports()[..], [Report::Committed(Step(7))]));
        assert_eq!(exits.map(|it| node.has_died_mute(it)), [false; 5]);
    }
}
