//! The end of a job: which hosts may stay, what the leader is told of them, and the exit status.
//!
//! The log decides whether the *epilogue*, the script's code after its loop, has finished. Every
//! launcher stays until it has, because its hosts may be needed for another try.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::bail;
use spareline_coordinator::status::{RestoreProgress, State, Status};
use spareline_protocol::{Command, EpilogueNews, RunEnd, Step, Timeouts};

use super::{
    process::{Node, TICK},
    report::{Exception, ToLeader},
};

/// How long a host without the last step has to exit after the run has stopped. It may be hung, so
/// it is then killed.
const STRAGGLER_GRACE: Duration = Duration::from_secs(3);
/// One that was left behind in an evaluation may yet finish that, but may also hang in it.
const EVALUATION_GRACE: Duration = Duration::from_secs(60);
/// Neither is killed this soon after it was seen at work, because it may be writing a save.
const AT_WORK_GRACE: Duration = Duration::from_secs(20);
/// For how many ticks a process may be found stopped, as by SIGSTOP. A job that is suspended as a
/// whole has no ticks.
const FROZEN_TICKS_MAX: u32 = 100;
/// News is repeated this often, until the status shows it.
const REPEAT_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ending {
    /// The end that was in the log before this launcher's hosts took part.
    found: Option<u64>,
    has_taken_part: bool,
    /// The end that this launcher's hosts have met, and when it learned that.
    met: Option<(u64, Instant)>,
    /// The last end after which the hosts were started again.
    redone: u64,
    /// How far another try of the epilogue has got with its restore, and since when.
    stuck_at: Option<(Option<RestoreProgress>, Instant)>,
    /// The last end after which the run has had more steps to train.
    trained_on: u64,
    /// The latest status of the stopped run. Other hosts may have resumed it since.
    pub stopped: Option<Status>,
    /// The term in which the run was last seen going on.
    running_term: Option<u64>,
    /// It may be that no host has looked at the store for the run's end.
    pub is_store_unseen: bool,
    /// What the leader has yet to hear, and when that was last sent.
    news: Vec<EpilogueNews>,
    sent_at: Option<Instant>,
    is_pending: bool,
    /// The launcher has been told to go, and starts no more processes.
    pub is_draining: bool,
    /// How a host's script has failed in its loop, or has left it, as the run was ending.
    crash: Option<String>,
    /// The latest exception between two steps, which a new leader does not know of.
    raised_after: Option<(Step, String)>,
    /// A host whose script has ended by itself, for which the run has yet to halt.
    pub deserter: Option<String>,
}

impl Ending {
    /// For a launcher that has this status before it starts any host. Its next may show a later end.
    pub fn after(status: &Status) -> Self {
        Self { found: status.current.then_some(status.end.id), ..Self::default() }
    }

    pub fn is_met(&self) -> bool {
        self.met.is_some()
    }

    /// Whether the log has all of this machine's news, and the epilogue's outcome.
    pub fn is_settled(&self) -> bool {
        self.news.is_empty() && !self.is_pending && self.deserter.is_none()
    }

    pub fn note_crash(&mut self, host: &str, error: &Exception) {
        let Some(step) = error.after() else { return };
        let why = format!("the script has raised `{}` on {host} after step {step}", error.message);
        if self.is_met() {
            self.crash.get_or_insert(why);
        } else {
            self.raised_after = self.raised_after.take().max(Some((step, why)));
        }
    }

    /// Takes in the leader's status. Call this before acting on the exits that it explains.
    pub fn observe(&mut self, hosts: &mut [&mut Node], status: &Status) {
        let (end, is_stopped) = (&status.end, status.state == State::Stopped);
        self.has_taken_part |= hosts.iter().any(|host| host.life.is_warm);
        if end.is_redone {
            return self.start_again(hosts, end);
        }
        if self.found.is_none() || !(is_stopped || self.has_taken_part || self.is_met()) {
            self.found = Some(end.id);
        }
        // Hosts that do not resume a stopped run are sent home.
        let was_sent_home = |host: &&mut Node| host.has_exited_cleanly() && !host.is_leaving;
        let is_met = self.found != Some(end.id) || is_stopped && hosts.iter().any(was_sent_home);
        if is_met && self.met.is_none_or(|(id, _)| id != end.id) {
            self.met = Some((end.id, Instant::now()));
        }
        if is_stopped {
            // Only the process of the leader that has ended the run knows whether a host has looked.
            if self.stopped.as_ref().is_none_or(|it| it.end.id != end.id) {
                self.is_store_unseen = self.running_term.take() != Some(status.term)
                    || status.checkpoints.is_store_unchecked
                    || status.checkpoints.is_confirming_store;
            }
            self.stopped = Some(status.clone());
        } else {
            self.running_term = Some(status.term);
        }
    }

    /// Gives the run new processes, which are to load the final weights.
    fn start_again(&mut self, hosts: &mut [&mut Node], end: &RunEnd) {
        let is_new = std::mem::replace(&mut self.redone, end.id) != end.id;
        let is_own = self.found.replace(end.id).is_some_and(|found| found != end.id);
        (self.met, self.stopped) = (None, None);
        if let Some(why) = end.trouble().filter(|_| is_new) {
            eprintln!("the code after the loop is run again, because {why}");
        }
        for host in hosts.iter_mut().filter(|host| !host.is_leaving) {
            if is_new && is_own {
                host.kill();
            }
            // One that came before the run was reopened has been sent home.
            let was_early =
                host.has_exited_cleanly() && !host.life.is_released && !host.has_deserted();
            if host.has_ended() && (is_new || was_early) {
                host.restart_after(Duration::ZERO);
            }
        }
    }

    /// Fails if another try waits for machines that are lost. No step is left for them to come for.
    pub fn check_not_stuck(&mut self, status: &Status) -> anyhow::Result<()> {
        if !status.is_finished {
            self.trained_on = status.end.id;
        }
        let is_waiting = status.end.is_retried() && self.trained_on != status.end.id;
        let unchanged = self.stuck_at.filter(|(restore, _)| *restore == status.restore);
        self.stuck_at = is_waiting.then(|| unchanged.unwrap_or((status.restore, Instant::now())));
        if self.stuck_at.is_some_and(|(_, at)| at.elapsed().as_secs_f64() > status.user_code_s) {
            bail!(
                "the code after the loop has not finished, and no group has got the final weights \
                 again within user_code_s: {}\n\n\
                 hint: the steps are saved; bring the other machines back, and start the job again",
                status.summary
            );
        }
        Ok(())
    }

    /// Kills the hosts that have no reason to stay, and tells the leader what it does not know.
    pub fn advance(&mut self, hosts: &mut [&mut Node], status: &Status, leader: &ToLeader) {
        let end = &status.end;
        if let Some((_, at)) = self.met {
            for host in hosts.iter_mut() {
                let is_overdue = at.elapsed().as_secs_f64() > status.user_code_s;
                if is_overdue && host.listing.alive && host.life.is_astray() {
                    self.deserter.get_or_insert(host.name().into());
                }
                end_if_useless(host, status, at.elapsed());
            }
        } else if status.is_finished {
            // The last save may need its disk.
            for host in hosts.iter_mut() {
                if kill_if_frozen(host) && !host.is_leaving {
                    host.restart_after(Duration::ZERO);
                }
            }
        }
        for host in hosts.iter_mut() {
            if let Some(step) = host.life.lost_work.take() {
                self.crash.get_or_insert(format!(
                    "{} has not finished the script's work after step {step}, such as an evaluation \
                     or an export",
                    host.name()
                ));
            }
        }
        // It has lost nothing if it left after the step with which the run has ended anyway.
        if let Some(host) =
            self.deserter.take_if(|_| self.met.is_some() || status.is_finished && end.is_redone)
            && end.is_behind(&host)
        {
            self.crash = Some(format!(
                "the script on {host} left its loop by itself, and the run has trained on; \
                 call run.stop() in place of `break` or `sys.exit(0)`"
            ));
        }
        let is_open = self.is_met() || status.state == State::Stopped;
        let mut news = if is_open { self.news_of(hosts, end) } else { Vec::new() };
        // Only the log outlasts a leader, and tells the other launchers and the next job.
        if self.is_met() && end.error.is_none() {
            let last =
                self.raised_after.as_ref().filter(|it| end.is_finished && it.0 == status.step);
            let error = self.crash.as_ref().or(last.map(|it| &it.1));
            let recurring = self.stopped.as_ref().and_then(|it| it.script_error.as_ref());
            news.extend(recurring.or(error).cloned().map(EpilogueNews::Raised));
        }
        let is_first_try = self.found == Some(end.id) && !status.is_success;
        let may_redo = status.state == State::Stopped && end.is_finished && status.is_finished;
        if is_open && may_redo && !end.is_pending() && !self.is_draining {
            let redo = EpilogueNews::Redo { is_retry: !is_first_try };
            news.extend((is_first_try || end.may_retry).then_some(redo));
        }
        self.is_pending = is_open && end.is_pending();
        if news != self.news || self.sent_at.is_none_or(|at| at.elapsed() > REPEAT_GAP) {
            let commands =
                news.iter().map(|it| Command::Epilogue { end: end.id, news: it.clone() });
            commands.for_each(|command| leader.send(command));
            if let Some(host) = hosts.iter().find(|it| self.deserter.as_deref() == Some(it.name()))
            {
                leader.tell_of_early_exit(host.name(), &host.machine);
            }
            (self.news, self.sent_at) = (news, Some(Instant::now()));
        }
    }

    fn news_of(&self, hosts: &[&mut Node], end: &RunEnd) -> Vec<EpilogueNews> {
        let (mut running, mut done, mut failed) = (Vec::new(), Vec::new(), BTreeMap::new());
        for host in hosts {
            let (name, is_main) = (host.name().to_owned(), end.awaited.contains(host.name()));
            let own_group =
                host.life.finished_in.filter(|&it| !end.is_finished || Some(it) != end.main_group);
            let group = if is_main { end.main_group } else { own_group };
            let Some(group) = group else { continue };
            let outcome = if self.found == Some(end.id) && !host.life.is_warm {
                Some(Err((false, "ended with the job before this one".into())))
            } else {
                host.epilogue_outcome()
            };
            // Of a broken group the leader only needs to know who is gone.
            let is_gone = host.has_ended() || outcome.is_some();
            match if end.broken.contains(&group) { is_gone.then_some(Ok(())) } else { outcome } {
                None if is_main => running.push(name),
                Some(Ok(())) if is_main => done.push(name),
                None | Some(Ok(())) => {}
                // A rank that is killed makes the others raise, so it is the better explanation.
                Some(Err((has_raised, fate))) => {
                    let failure = (has_raised, format!("{name} {fate}"));
                    let known = failed.entry(group).or_insert(failure.clone());
                    *known = failure.min(known.clone());
                }
            }
        }
        let failed = failed.into_iter();
        failed
            .map(|(group, (has_raised, why))| EpilogueNews::Failed { group, why, has_raised })
            .chain((!done.is_empty()).then_some(EpilogueNews::Done(done)))
            .chain((!running.is_empty()).then_some(EpilogueNews::Running(running)))
            .collect()
    }

    /// Fails unless the run has stopped with its last step saved and, if it has finished, with its
    /// epilogue done and no exception standing.
    pub fn verdict(
        &self,
        status: &Status,
        check_saved: fn(&Status) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if let Some(stopped) = &self.stopped {
            check_saved(stopped)?;
        }
        if let Some(why) = &status.end.failure {
            bail!(
                "the run has ended, but the code after the loop has not finished: {why}\n\n\
                 hint: the steps are saved; fix the cause, and the same command gets to that code again"
            );
        }
        if let Some(error) = &status.end.error {
            bail!(
                "the run has stopped, but {error}\n\n\
                 hint: the steps are saved, but the code that raised never finished; fix it"
            );
        }
        Ok(())
    }
}

/// Long enough for the next status to have come.
fn doomed_ticks_max(status: &Status) -> u32 {
    let poll = Timeouts::launcher_poll(status.groups as usize * status.hosts_per_group as usize);
    (poll * 2).div_duration_f64(TICK) as u32
}

/// The epilogue has no time limit. A host stays in it for as long as its group is whole and its
/// process is not stopped.
fn end_if_useless(host: &mut Node, status: &Status, since_end: Duration) {
    if !host.listing.alive {
        return host.kill();
    }
    let (end, name) = (&status.end, host.name());
    let group = if end.awaited.contains(name) { end.main_group } else { host.life.finished_in };
    let is_in_loop = host.life.finished_in.is_none();
    let has_failed = group.is_some_and(|it| {
        end.broken.contains(&it) || Some(it) == end.main_group && end.failure.is_some()
    });
    // A script that has left its loop, or has raised there, is judged when it exits.
    let has_raised = host.life.last_error.as_ref().is_some_and(|it| it.after().is_some())
        || host.life.gave_up.is_some();
    let is_behind = group.is_none() && end.is_behind(name) && !(host.life.has_left || has_raised);
    let grace = if host.life.is_evaluating { EVALUATION_GRACE } else { STRAGGLER_GRACE };
    let is_at_work = host.life.at_work_at.is_some_and(|at| at.elapsed() < grace.max(AT_WORK_GRACE));
    let is_straggler = is_behind && since_end > grace && !is_at_work;
    if is_straggler && host.life.is_evaluating {
        eprintln!(
            "warning: {name} is killed in run.evaluating(), where it has long been silent; that \
             evaluation or save is lost. If it only waits, declare that: run.evaluating(seconds=...)"
        );
    }
    if is_straggler && !host.life.is_dismissed {
        host.life.lost_work = status.late_owners.iter().find(|it| it.0 == name).map(|it| it.1);
    }
    // The leader may only have missed this launcher's news, which is now on its way.
    host.life.doomed_ticks = if has_failed { host.life.doomed_ticks + 1 } else { 0 };
    if is_straggler || host.life.doomed_ticks > doomed_ticks_max(status) {
        host.kill();
    } else if !kill_if_frozen(host) && is_in_loop && since_end.as_secs_f64() > status.user_code_s {
        eprintln!("{} has not left its loop within user_code_s, and is killed", host.name());
        host.kill();
    }
}

fn kill_if_frozen(host: &mut Node) -> bool {
    let is_frozen = host.count_frozen_ticks() > FROZEN_TICKS_MAX;
    if is_frozen {
        eprintln!("{} stays stopped by a signal after the last step, and is killed", host.name());
        host.kill();
    }
    is_frozen
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a launcher gives up that sees these statuses of a retry, each after `user_code_s`.
    fn gives_up(seen: [(bool, Option<f32>); 3]) -> bool {
        let mut ending = Ending::default();
        seen.into_iter().any(|(is_finished, loaded)| {
            let restore =
                loaded.map(|loaded| RestoreProgress { from: Step(6), at: Step(6), loaded });
            let end = RunEnd { id: 9, is_redone: true, retries: 1, ..RunEnd::default() };
            let status =
                Status { end, is_finished, restore, user_code_s: 60.0, ..Status::default() };
            ending.stuck_at.iter_mut().for_each(|(_, at)| *at -= Duration::from_secs(61));
            ending.check_not_stuck(&status).is_err()
        })
    }

    #[test]
    fn a_retry_is_given_up_when_its_restore_stands_still() {
        assert!(gives_up([(true, None); 3]));
        assert!(gives_up([(true, None), (true, Some(0.5)), (true, Some(0.5))]));
        assert!(!gives_up([(true, None), (true, Some(0.5)), (true, Some(0.6))]));
    }

    #[test]
    fn the_last_save_of_a_run_that_has_trained_on_is_no_retry() {
        assert!(!gives_up([(false, None), (true, None), (true, None)]));
    }

    #[test]
    fn an_end_that_comes_before_the_first_poll_is_not_taken_for_the_last_jobs() {
        let stopped = |id| {
            let end = RunEnd { id, ..RunEnd::default() };
            Status { current: true, state: State::Stopped, end, ..Status::default() }
        };
        let mut ending = Ending::after(&stopped(26));
        ending.observe(&mut [], &stopped(35));
        assert!(ending.is_met());
    }
}
