//! The processes of one machine, as `spareline run` and `spareline launch` keep them going.
//!
//! A process that ends is started again, alone. Whether an exception is a bug that must end the run
//! is for the leader to say, because only it hears from every machine.

mod deadline;
mod ending;
mod environment;
mod health;
mod log;
mod mirror;
mod process;
mod report;
mod successor;
mod terminal;

use std::{
    os::unix::process::ExitStatusExt,
    process::ExitStatus,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use rustix::process::Signal;
use spareline_coordinator::{
    admin::Client,
    status::{State, Status},
};
use spareline_protocol::{Command, Refusal, Step, Timeouts};

pub use self::{
    deadline::StopDeadline,
    environment::{HostPlace, Script, loopback_interfaces, machine_name},
    health::HealthCheck,
    mirror::{FileCopy, Mirror},
    process::{Node, TICK},
    terminal::without_numbers,
};
use self::{
    ending::Ending,
    process::RESTART_REQUIRED,
    report::{Exception, Report, ToLeader},
    terminal::Terminal,
};

/// Far more than one machine can hold, but a typo must not start a million interpreters.
pub const HOSTS_MAX: u64 = 1024;
/// How long a launcher whose hosts have ended waits for a leader. That is enough for a restart.
pub const SILENCE_MAX: Duration = Duration::from_secs(60);
const RESTART_AFTER_CRASH: Duration = Duration::from_millis(500);

pub struct Machine {
    pub nodes: Vec<Node>,
    /// The crashes of processes that had not finished their warm-up.
    pub failed_starts: usize,
    terminal: Terminal,
    leader: ToLeader,
    ending: Ending,
    /// When the leader was last told that hosts are starting.
    told_of_start_at: Option<Instant>,
    /// For how many hosts it has spoken since its signal.
    told_of_signal: usize,
    /// The run's step when its data was last known to be away.
    outage_at: Option<Step>,
    /// The last step that a host which has ended knew to be committed.
    pub committed: Step,
}

impl Machine {
    /// With `shows_stderr`, all that the hosts write to stderr reaches the terminal too.
    pub fn new(nodes: Vec<Node>, client: Client, shows_stderr: bool) -> Self {
        let (terminal, leader) = (Terminal::new(shows_stderr), ToLeader(client));
        Self {
            nodes,
            failed_starts: 0,
            terminal,
            leader,
            ending: Ending::default(),
            told_of_start_at: None,
            told_of_signal: 0,
            outage_at: None,
            committed: Step(0),
        }
    }

    /// Notes the status that the run had before any of these hosts was started.
    pub fn starting_from(mut self, status: &Status) -> Self {
        self.ending = Ending::after(status);
        self
    }

    pub fn hosts(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_host())
    }

    pub fn has_run_stopped(&self) -> bool {
        self.ending.is_met()
    }

    /// Whether only the log may vouch for the store of the run that has stopped.
    pub fn is_store_unseen(&self) -> bool {
        self.ending.is_store_unseen
    }

    /// The status with which a stop has ended these hosts, if nothing is left to log after that.
    pub fn last_word(&self) -> Option<&Status> {
        self.ending.stopped.as_ref().filter(|it| self.ending.is_met() && !it.end.is_finished)
    }

    /// Whether a host has heard of an end that this launcher has yet to see in a status.
    pub fn is_behind_its_hosts(&self) -> bool {
        !self.ending.is_met() && self.hosts().any(|it| it.listing.alive && it.life.is_dismissed)
    }

    /// Returns whether it has started a process.
    pub fn start_due(&mut self, may_start: fn(&Node) -> bool) -> anyhow::Result<bool> {
        let mut has_started = false;
        for node in self.nodes.iter_mut().filter(|node| may_start(node)) {
            has_started |= node.start_if_due()?;
        }
        Ok(has_started)
    }

    /// Passes on what the processes have written, and returns those that have ended. Fetch the
    /// status for [`Self::follow`] after this, so that it is recent enough to explain them.
    pub fn reap(&mut self) -> Vec<(usize, ExitStatus)> {
        let mut exits = Vec::new();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let exit = node.reap();
            if !node.is_host() {
                exits.extend(exit.map(|exit| (index, exit)));
                continue;
            }
            self.terminal.relay(node);
            for report in node.read_reports() {
                match report {
                    Report::Error(error) => {
                        self.terminal.show_error(node, &error.origin, &error.traceback);
                        self.leader.tell(
                            node.name(),
                            &node.machine,
                            node.has_joined_later(),
                            error,
                        );
                    }
                    Report::Committed(step) => self.committed = self.committed.max(step),
                    Report::Evaluated(block) => {
                        self.leader.send(Command::ScriptEvaluated { block })
                    }
                    // The run may end before this process does.
                    Report::Restart(reason) if !node.is_leaving => {
                        eprintln!("{} starts over: {reason}", node.name());
                    }
                    Report::Warning(text) => {
                        self.terminal.show_error(node, &text, &format!("warning: {text}"));
                    }
                    _ => {}
                }
            }
            exits.extend(exit.map(|exit| (index, node.unmask(exit))));
        }
        exits
    }

    /// Acts on the coordinators' exits only. Unlike a host's, those need no new status to explain them.
    pub fn follow_coordinators(&mut self, status: &Status) -> anyhow::Result<()> {
        for index in 0..self.nodes.len() {
            if !self.nodes[index].is_host()
                && let Some(exit) = self.nodes[index].reap()
            {
                self.on_exit(index, exit, status)?;
            }
        }
        Ok(())
    }

    /// Restarts a node whose process has ended, or fails if that is of no use.
    fn on_exit(&mut self, index: usize, exit: ExitStatus, status: &Status) -> anyhow::Result<()> {
        let node = &mut self.nodes[index];
        let name = node.name().to_owned();
        let kills = [Signal::KILL, Signal::TERM, Signal::HUP].map(Signal::as_raw);
        let was_killed = exit.signal().is_some_and(|signal| kills.contains(&signal));
        let is_planned = exit.code() == Some(RESTART_REQUIRED);
        let is_past_end = self.ending.is_met() || node.life.finished_in.is_some();
        if !node.has_ended() {
            // It is started again already, for another try of the code after the loop.
            return Ok(());
        }
        if !(exit.success() || was_killed || is_planned) {
            return self.on_crash(index, exit, status, is_past_end);
        }
        if node.has_deserted() {
            self.ending.deserter.get_or_insert(name);
            return Ok(());
        }
        if node.is_leaving || node.is_host() && is_past_end {
            return Ok(());
        }
        // A scheduler would have signalled the launcher too. Some OOM daemons begin with SIGTERM.
        let is_ending =
            status.stopping.is_some() || matches!(status.state, State::Stopped | State::Halted);
        if exit.success() && node.life.has_had_sigterm && node.life.is_released && !is_ending {
            eprintln!(
                "{name} has left on a SIGTERM that its launcher has not had, and is restarted"
            );
            node.has_been_restarted = true;
            node.restart_after(Duration::ZERO);
            return Ok(());
        }
        if node.is_host() && exit.success() {
            if matches!(status.state, State::Training | State::Reduced | State::Paused) {
                eprintln!("{name} has left the run before its end, and is not restarted");
            }
            return Ok(());
        }
        if !is_planned {
            let doing = (node.life.seeking, node.life.standing_in);
            self.leader.tell_if_crashed(node.name(), &node.machine, exit, doing);
            node.has_been_restarted = true;
            eprintln!("{name} has ended ({exit}), and is restarted");
        } else if !node.life.asks_for_restart {
            eprintln!("{name} starts over: its group has lost a rank");
        }
        node.restart_after(Duration::ZERO);
        Ok(())
    }

    fn on_crash(
        &mut self,
        index: usize,
        exit: ExitStatus,
        status: &Status,
        is_past_end: bool,
    ) -> anyhow::Result<()> {
        let node = &mut self.nodes[index];
        let (name, is_refused) = (node.name().to_owned(), node.is_refused(exit));
        if status.state == State::Halted && node.has_raised("RunHaltedError") {
            return check_not_halted(status);
        }
        self.terminal.show_crash(node, exit);
        let mut error = node.life.last_error.clone();
        if let Some(work) = node.life.gave_up.clone() {
            error = Some(Exception::of_lost_work(error, exit, work));
        }
        if let Some(error) = error {
            self.ending.note_crash(&name, &error);
            if !node.is_leaving || self.ending.is_met() {
                self.leader.tell(node.name(), &node.machine, node.has_joined_later(), error);
            }
        } else if node.is_host() {
            let doing = (node.life.seeking, node.life.standing_in);
            self.leader.tell_if_crashed(node.name(), &node.machine, exit, doing);
        }
        // Other hosts of this machine may be saving the model, so the verdict comes later.
        if node.is_leaving || node.is_host() && is_past_end {
            return Ok(());
        }
        let is_starting = node.is_host() && !node.life.is_warm;
        if !node.life.is_warm {
            self.failed_starts += 1;
            node.failing_since.get_or_insert_with(Instant::now);
        }
        if node.life.lacks_data && node.has_been_warm {
            self.outage_at = Some(status.step);
        }
        check_not_halted(status)?;
        // A stopped run stays so until the new job's first host has warmed up and joined.
        let is_fatal = status.state == State::Stopped && !is_past_end && !is_starting
            || is_refused && !node.has_been_restarted;
        if is_fatal || self.cannot_start(status) {
            return Err(give_up(&name, exit));
        }
        let node = &mut self.nodes[index];
        if is_refused && node.is_host() {
            // The script may have been edited since the start. The run continues without this host.
            eprintln!("{name} is not restarted");
        } else {
            eprintln!("{name} has ended ({exit}), and is restarted; see {}", node.log().display());
            node.has_been_restarted = true;
            node.restart_after(RESTART_AFTER_CRASH);
        }
        Ok(())
    }

    /// Whether hosts have failed in their warm-up for as long as shared trouble is waited out.
    ///
    /// If only some have, the others may be waiting for them. So it then depends on whether the run
    /// needs those others: for its training, or for the state that they hold.
    fn cannot_start(&self, status: &Status) -> bool {
        let has_lasted = |since: Instant| since.elapsed().as_secs_f64() > status.step_retry_s;
        let hosts = || self.hosts().filter(|host| !host.is_leaving);
        let keeps_failing = |host: &Node| host.failing_since.is_some_and(has_lasted);
        let is_stuck = match status.state {
            State::Starting => true,
            State::Paused | State::Restoring | State::Stopped => {
                !hosts().any(|host| host.life.is_warm)
            }
            _ => false,
        };
        // No host can warm up without the data, and without hosts the leader knows of no outage.
        let is_in_outage =
            self.outage_at.is_some() && matches!(status.state, State::Paused | State::Restoring);
        status.current
            && !(status.awaits_data || is_in_outage)
            && (hosts().all(keeps_failing) || is_stuck && hosts().any(keeps_failing))
    }

    /// Acts on the run's latest status, and on the exits that came before it.
    pub fn follow(&mut self, status: &Status, exits: &[(usize, ExitStatus)]) -> anyhow::Result<()> {
        if status.current {
            self.ending.observe(&mut hosts_of(&mut self.nodes), status);
            let earlier = self.outage_at.filter(|&step| status.step <= step);
            self.outage_at = status.awaits_data.then_some(status.step).or(earlier);
        }
        for &(index, exit) in exits {
            self.on_exit(index, exit, status)?;
            self.nodes[index].end_needless_successor();
        }
        if status.current {
            if self.ending.deserter.is_some() {
                check_not_halted(status)?;
            }
            self.ending.check_not_stuck(status)?;
            self.ending.advance(&mut hosts_of(&mut self.nodes), status, &self.leader);
            self.tell_of_start(status);
        }
        Ok(())
    }

    /// A stop may need the hosts that have yet to join, of which the leader knows nothing.
    fn tell_of_start(&mut self, status: &Status) {
        let is_starting = |it: &Node| it.listing.alive && !(it.life.is_warm || it.is_leaving);
        let gap = Timeouts::launcher_poll(status.groups as usize * status.hosts_per_group as usize);
        if self.told_of_start_at.is_none_or(|at| at.elapsed() >= gap)
            && self.hosts().any(is_starting)
        {
            self.leader.send(Command::HostsStarting);
            self.told_of_start_at = Some(Instant::now());
        }
    }

    /// Has the hosts hand over their slots, and starts none again.
    pub fn drain(&mut self) {
        self.ending.is_draining = true;
        self.nodes.iter_mut().for_each(Node::retire);
    }

    /// For the leader, once further hosts of a drained machine have ended without its leave.
    pub fn news_of_signal(&mut self) -> Option<Command> {
        let has_died = |it: &&Node| {
            it.is_leaving && it.has_ended() && !(it.life.is_released || it.life.is_dismissed)
        };
        let hosts = Vec::from_iter(self.hosts().filter(has_died).map(|it| it.name().to_owned()));
        let machine = self.hosts().next()?.machine.clone();
        let is_new = std::mem::replace(&mut self.told_of_signal, hosts.len()) < hosts.len();
        is_new.then_some(Command::HostsSignalled { machine, hosts })
    }

    /// Whether all hosts have ended, and none can be needed for the code after the loop any more.
    pub fn is_done(&self) -> bool {
        self.hosts().all(Node::has_ended) && self.ending.is_settled()
    }

    /// Once the run has stopped and this machine is done, fails unless the job is a success.
    pub fn verdict(
        &self,
        status: &Status,
        check_saved: fn(&Status) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.ending.verdict(status, check_saved)
    }
}

fn hosts_of(nodes: &mut [Node]) -> Vec<&mut Node> {
    nodes.iter_mut().filter(|node| node.is_host()).collect()
}

impl Drop for Machine {
    fn drop(&mut self) {
        for node in self.nodes.iter_mut().filter(|node| node.is_host()) {
            node.kill();
            self.terminal.relay(node);
        }
    }
}

/// The error with which a launcher ends after a crash that it has shown.
pub fn give_up(node: &str, exit: ExitStatus) -> anyhow::Error {
    anyhow!(
        "{node} has failed ({exit}), and restarting it would not help\n\n\
         hint: fix the error above; the same command then resumes the run"
    )
}

/// The error with which a launcher ends after [`SILENCE_MAX`].
pub fn no_verdict() -> anyhow::Error {
    anyhow!(
        "the hosts have ended, but no leader says whether the run is saved\n\n\
         hint: start the coordinators, and look at `spareline status`"
    )
}

fn check_not_halted(status: &Status) -> anyhow::Result<()> {
    if status.state != State::Halted {
        return Ok(());
    }
    let cause = format!("the run has halted: {}", status.summary);
    let hint = format!(
        "{}\nhint: the run stays halted until `spareline resume` or `spareline run --resume`, or \
         until the code of a script that is at fault has changed; other arguments do not end a halt",
        status.hint.as_deref().unwrap_or_default()
    );
    Err(Refusal::halted(cause, hint).into())
}
