//! Handles the messages of hosts and the commands of operators. The leader only records them here,
//! and decides on its next wake.

use spareline_protocol::{
    Activity, Blocker, Command, Ending, HostId, Incarnation, IssuedCommand, Now, PassOutcome,
    Passes, PlanChange, Refusal, RefusalKind, Report, Request, ScriptActivity, Vote,
};

use super::{
    Action, CommandId, Leader, LinkId, PendingRewind, admission::settings::check_new_settings,
};
use crate::{
    checkpointing::CheckpointManager,
    run_state::{Entry, FailedUpdate, Role, RunState, Tier},
};

const COMMANDS_WAITING_MAX: usize = 4096;

impl Leader {
    pub(crate) fn on_request(
        &mut self,
        run_state: &RunState,
        link: LinkId,
        from: Incarnation,
        request: Request,
    ) {
        let now = self.now();
        let host = run_state.assignments().by_incarnation(from);
        let view = self.sessions.view(now, run_state);
        let was_silent = |host| view.session(host).silent_for(now) > view.heartbeat_timeout;
        if host.is_some_and(was_silent) && view.is_paused() {
            self.recovery.note_return(now);
        }
        match (request, host.filter(|&host| self.sessions[host].link == Some(link))) {
            (Request::Hello(hello), _) => self.on_hello(now, run_state, link, hello),
            (Request::Report(report), Some(host)) => self.on_report(now, run_state, host, *report),
            (Request::Heartbeat(progress), Some(host)) => {
                self.sessions[host].report.activity.update(progress);
                self.on_heard(now, run_state, host);
            }
            (Request::Vote(vote), Some(host)) => self.on_vote(run_state, host, vote),
            (Request::Inventory(inventory), Some(host)) => {
                self.checkpoint_manager.on_inventory(now, host, *inventory);
            }
            // A host that has been sent home may have the settings of an earlier version.
            (Request::Settings(..), Some(host))
                if run_state.assignments().host(host).role == Role::Dismissed => {}
            (Request::Settings(rank, settings), Some(host)) => {
                self.on_settings(run_state, host, rank, *settings)
            }
            (Request::Sums(report), Some(host)) => {
                let view = self.sessions.view(now, run_state);
                self.sum_holders.on_report(view, host, &report);
                self.sums.on_report(view, host, report);
                // The commit may have been waiting for this report.
                if self.votes.is_complete() && self.proposal.is_none() {
                    self.wake_now();
                }
            }
            (Request::UpdateFailed(step, why), Some(host)) => {
                let (restore, record) =
                    (self.sessions[host].report.restore, run_state.assignments().host(host));
                let why = format!("{} raised `{why}`", record.name);
                self.failed_update = Some(FailedUpdate { restore, step, why });
                self.wake_now();
            }
            (Request::Finish(step), Some(host)) => {
                self.finish_requests.insert(host, step);
                self.wake_now();
            }
            (_, None) => {}
        }
    }

    /// Call this once the session has the host's latest report.
    fn on_heard(&mut self, now: Now, run_state: &RunState, host: HostId) {
        if let Some(slot) = run_state.assignments().host(host).slot() {
            let gap = self.sessions[host].silent_for(now);
            self.sessions.timing.record_gap(slot.group, gap);
        }
        let was_silent =
            self.sessions[host].silent_for(now) > self.sessions.timing.heartbeat_timeout;
        let session = &mut self.sessions[host];
        if was_silent {
            session.returned_at = now;
        }
        session.heard_at = now;
        if !session.report.leaving {
            session.staying_at = now;
        }
        if !session.report.deaf {
            session.hearing_at = now;
        }
    }

    fn on_report(&mut self, now: Now, run_state: &RunState, host: HostId, report: Report) {
        if report.built != self.sessions[host].report.built {
            self.built.note(run_state, host, report.built);
        }
        let session = &mut self.sessions[host];
        let Report { computed, ready_for, .. } = session.report;
        // The review of a failed pass or of a check needs no vote, so it must not wait for one.
        let awaits_review = report.passes != session.report.passes
            && report.passes.as_ref().is_some_and(|it| it.has_failed() || !it.checks.is_empty());
        if report.computed > computed || report.ready_for > ready_for || awaits_review {
            session.finished_at = now;
        }
        if report.trouble != session.report.trouble {
            session.troubled_at = now;
        }
        let awaits = |it: &Report| it.follow_up.and_then(|it| it.awaits);
        let is_urgent = awaits_review
            || awaits(&report) > awaits(&session.report)
            || report.trouble != session.report.trouble
            || report.reception != session.report.reception && self.votes.is_complete();
        session.rejoin.note(now, &session.report, &report);
        session.has_seen_state |= report.shows_state();
        session.report = report;
        self.on_heard(now, run_state, host);
        if is_urgent {
            self.wake_now();
        }
    }

    fn on_vote(&mut self, run_state: &RunState, host: HostId, vote: Vote) {
        let slot = run_state.assignments().host(host).slot();
        let Some(slot) = slot.filter(|slot| run_state.participants().contains(slot.group)) else {
            let why = "its group is not among the participants";
            return self.actions.push(Action::Rejected { from: host, step: vote.step, why });
        };
        #[cfg(feature = "sabotage")]
        let vote = Vote {
            generation: crate::sabotage::generation_of(vote.generation, run_state.generation()),
            ..vote
        };
        // This vote was sent before its host heard that the round was aborted. The host will vote
        // again.
        if (vote.generation, vote.step) != (run_state.generation(), run_state.position().next()) {
            return;
        }
        // The vote is newer than the host's last report, so the report is brought up to date from
        // it.
        if self.sessions[host].report.computed != Some(vote.step) {
            self.sessions[host].finished_at = self.now();
        }
        let pass_id = run_state.pass_id(host);
        let report = &mut self.sessions[host].report;
        if let (Some(id), Some(summary)) = (pass_id, vote.summary)
            && report.passes.as_ref().is_none_or(|it| it.id != id)
        {
            let own = vec![(slot.group, PassOutcome::Finite(summary))];
            report.passes = Some(Passes { id, own, ..Passes::default() });
        }
        let Activity { collectives, group_version, times, .. } = report.activity;
        let waits_for = Some(Blocker::Leader);
        report.activity =
            Activity { waits_for, collectives, group_version, times, ..Activity::default() };
        report.computed = Some(vote.step);
        if let Some(holding) = &mut report.holding {
            (holding.step, holding.digest, holding.reach) =
                (run_state.position(), vote.digest, vote.step);
        }
        self.votes.record(slot, vote);
        self.voted_at = Some(self.clock);
        if self.votes.is_complete() {
            self.has_last_vote = true;
            self.wake_now();
        }
    }

    pub(crate) fn on_command(
        &mut self,
        run_state: &RunState,
        id: CommandId,
        issued: IssuedCommand,
    ) {
        let is_full = self.commands.len() >= COMMANDS_WAITING_MAX;
        let busy =
            || Refusal::unavailable("too many commands are waiting", "try again in a moment");
        if let Some(answer) = run_state.settled_answer(&issued).or(is_full.then(|| Err(busy()))) {
            return self.actions.push(Action::Answer(id, answer));
        }
        let entry = match issued.command.clone() {
            Command::Save => {
                self.checkpoint_manager.request_save();
                self.with_cluster(self.now(), run_state, CheckpointManager::confirm_store);
                return self.actions.push(Action::Answer(id, Ok(())));
            }
            // If the log lists nothing in the store, this only declares the store new.
            Command::ForgetStore if run_state.catalog().in_tier(Tier::Store).next().is_some() => {
                self.checkpoint_manager.may_forget_store().map(|()| Entry::ForgetStore)
            }
            Command::ForgetStore => Ok(Entry::ForgetStore),
            Command::Hold { after } => Ok(run_state.hold_entry(after, false)),
            Command::Stop => Ok(run_state.hold_entry(None, true)),
            Command::StopNow => Ok(run_state.hold_entry(Some(run_state.committed()), true)),
            Command::ScriptFailed(error) => {
                // An exception comes again if the run goes on, so a run that is being saved or has
                // ended needs no halt for it. But new hosts would not see what a check has seen.
                let needs_halt = if error.is_refusal() {
                    !run_state.is_finished() && run_state.ending().is_none_or(Ending::is_clean)
                } else {
                    !run_state.is_held() && run_state.ending().is_none()
                };
                self.fatal_batches.note(run_state, &error);
                self.machine_errors.note(self.now(), run_state, &error);
                let suspect = matches!(error.during, ScriptActivity::After(_))
                    .then(|| run_state.assignments().named(&error.host))
                    .flatten();
                match (self.script_errors.note(self.now(), run_state, error), suspect) {
                    (Some(why), _) if needs_halt => Ok(Entry::End(Ending::Failed(why))),
                    (_, Some(host)) if needs_halt => Ok(Entry::EvaluationFailed(host)),
                    _ => return self.actions.push(Action::Answer(id, Ok(()))),
                }
            }
            Command::ScriptEvaluated { block } => {
                self.script_errors.note_evaluated(&block);
                return self.actions.push(Action::Answer(id, Ok(())));
            }
            Command::Epilogue { end, news } => {
                match self.epilogue.note(self.now(), run_state, end, news) {
                    Some(entry) => Ok(entry),
                    None => return self.actions.push(Action::Answer(id, Ok(()))),
                }
            }
            Command::HostsStarting => {
                self.starting_hosts.note(self.now(), run_state);
                return self.actions.push(Action::Answer(id, Ok(())));
            }
            Command::Resume => Ok(Entry::Resume),
            Command::NewJob => Ok(Entry::NewJob),
            Command::Plan(PlanChange::Rewind { to }) => {
                let rewind = PendingRewind { id, to, seen: issued.seen };
                match self.on_rewind(run_state, rewind).transpose() {
                    Some(entry) => entry,
                    None => return self.wake_now(),
                }
            }
            Command::Plan(change @ PlanChange::NewSettings) => {
                match check_new_settings(self.sessions.view(self.now(), run_state)) {
                    // The client repeats the command, and a logged refusal would answer every copy.
                    Err(why) if why.kind == RefusalKind::NotLeader => {
                        return self.actions.push(Action::Answer(id, Err(why)));
                    }
                    checked => checked.map(|()| Entry::Plan(change)),
                }
            }
            Command::Plan(change) => {
                run_state.check_plan_change(change).map(|()| Entry::Plan(change))
            }
            Command::Drain { host } => run_state
                .host_named(&host)
                .and_then(|host| self.check_drain(run_state, host).map(|()| Entry::Drain(host))),
            Command::ForceOut { host } => run_state.host_named(&host).map(Entry::ForceOut),
        };
        self.commands.push_back((id, Entry::Command { issued, decision: entry.map(Box::new) }));
        self.wake_now();
    }
}
