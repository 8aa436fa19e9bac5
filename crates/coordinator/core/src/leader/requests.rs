//! Routes the messages of hosts and the commands of operators. The parts only record them, and decide
//! on the leader's next wake.

use spareline_protocol::{
    Command, Incarnation, IssuedCommand, LogId, PlanChange, Refusal, RefusalKind, Request,
    SectionReport, SumReport, VerdictAnswer, VerdictRequest,
};

use super::{
    Leader, LinkId,
    action::{Action, CommandId},
    admission::{self, check_new_settings},
    membership::check_drain,
    recovery::PendingRewind,
};
use crate::run_state::{Entry, RunState, Tier};

const COMMANDS_WAITING_MAX: usize = 4096;

impl Leader {
    pub(crate) fn on_request(
        &mut self,
        run_state: &RunState,
        link: LinkId,
        from: Incarnation,
        request: Request,
    ) {
        let cx = &mut self.shared.context(run_state);
        let (now, host) = (cx.now, run_state.assignments().by_incarnation(from));
        if let Some(host) = host {
            self.recovery.note_message(cx.view(), host);
        }
        match (request, host.filter(|&host| cx.hosts[host].link == Some(link))) {
            (Request::Hello(hello), _) => self.admission.on_hello(cx, link, hello),
            (Request::SectionSums(sums), _) => {
                for (host, file, checksum) in sums {
                    if cx.hosts.link(host) == Some(link) {
                        let report = SumReport::Written { file, checksum };
                        cx.storage.on_sums(cx.hosts.view(now, run_state), host, report);
                    }
                }
                self.wake_for_commit(run_state);
            }
            (Request::Report(report), Some(host)) => {
                if cx.hosts.note_report(now, run_state, host, *report) {
                    cx.clock.wake_now();
                }
            }
            (Request::Heartbeat(progress), Some(host)) => {
                cx.hosts.note_heartbeat(now, run_state, host, progress)
            }
            (Request::Vote(vote), Some(host)) => self.step.on_vote(cx, host, vote),
            (Request::SectionVote(vote), Some(_)) => self.step.on_section_vote(cx, link, *vote),
            (Request::Inventory(inventory), Some(host)) => {
                cx.storage.checkpoints.on_inventory(now, host, *inventory)
            }
            (Request::Settings(rank, settings), Some(host)) => {
                self.admission.on_settings(cx, host, rank, *settings)
            }
            (Request::Sums(report), Some(host)) => {
                cx.storage.on_sums(cx.hosts.view(now, run_state), host, report);
                self.wake_for_commit(run_state);
            }
            (Request::UpdateFailed(step, why), Some(host)) => {
                self.recovery.note_failed_update(cx.view(), host, step, &why);
                cx.clock.wake_now();
            }
            (Request::Finish(step), Some(host)) => {
                self.job.on_finish_request(host, step);
                cx.clock.wake_now();
            }
            (Request::Evaluation(request), Some(host)) => {
                let has_raised = self.job.has_script_raised_after(request.id.step);
                self.evaluations.on_request(cx, host, request, has_raised)
            }
            (Request::AwaitSum(step), Some(host)) => {
                cx.storage.sums.writes.on_script_waiting(host, step)
            }
            (Request::Diagnosis(it), Some(host)) => {
                self.observations.on_diagnosis(run_state, host, it)
            }
            (_, None) => {}
        }
    }

    /// Call this after the requests of each message.
    pub(crate) fn after_requests(&mut self, run_state: &RunState) {
        self.admission.welcome(&mut self.shared.context(run_state));
    }

    /// The commit may have been waiting for a report on stored sums. Most of those follow the votes, and a
    /// decision that commits nothing scans the hosts, so only the report that ends the wait leads to one.
    fn wake_for_commit(&mut self, run_state: &RunState) {
        let cx = &mut self.shared.context(run_state);
        if cx.hosts.votes().is_complete() && self.proposal.is_none() {
            let view = cx.hosts.view(cx.now, run_state);
            cx.storage.sums.writes.observe_wait(view);
            if !cx.storage.sums.delays_commit(view) {
                cx.clock.wake_now();
            }
        }
    }

    pub(crate) fn on_section(&mut self, run_state: &RunState, link: LinkId, report: SectionReport) {
        self.shared.hosts.note_section(self.shared.clock.now(), run_state, link, report);
    }

    pub(crate) fn on_verdicts(&mut self, it: VerdictRequest) -> VerdictAnswer {
        self.shared_checks.answer(self.shared.clock.now(), it)
    }

    /// Records that the job of a host that waits to join was started after this entry.
    pub(crate) fn on_new_job(&mut self, host: Incarnation, began_after: LogId) {
        self.admission.on_new_job(host, began_after);
    }

    /// A connection has closed: the link itself, or that of one host behind a relay's link.
    pub(crate) fn on_closed(
        &mut self,
        run_state: &RunState,
        link: LinkId,
        only: Option<Incarnation>,
    ) {
        self.admission.on_closed(&mut self.shared.context(run_state), link, only);
        if only.is_none() {
            self.shared.hosts.forget_section(link);
        }
    }

    /// The host of this name has closed a connection to this coordinator.
    pub(crate) fn on_hung_up(&mut self, run_state: &RunState, name: &str) {
        admission::on_hung_up(&mut self.shared.context(run_state), name);
    }

    pub(crate) fn on_majority_leaving(&mut self, run_state: &RunState) {
        self.job.suspension.on_majority_leaving(&mut self.shared.context(run_state));
    }

    pub(crate) fn on_command(
        &mut self,
        run_state: &RunState,
        id: CommandId,
        issued: IssuedCommand,
    ) {
        let cx = &mut self.shared.context(run_state);
        let is_full = self.commands.len() >= COMMANDS_WAITING_MAX;
        let busy =
            || Refusal::unavailable("too many commands are waiting", "try again in a moment");
        if let Some(answer) = run_state.settled_answer(&issued).or(is_full.then(|| Err(busy()))) {
            return cx.act(Action::Answer(id, answer));
        }
        let done = Action::Answer(id, Ok(()));
        let entry = match issued.command.clone() {
            Command::Save => {
                cx.storage.on_save_command(cx.hosts.view(cx.now, run_state));
                return cx.act(done);
            }
            // If the log lists nothing in the store, this only declares the store new.
            Command::ForgetStore if run_state.catalog().in_tier(Tier::Store).next().is_some() => {
                cx.storage.checkpoints.may_forget_store().map(|()| Entry::ForgetStore)
            }
            Command::ForgetStore => Ok(Entry::ForgetStore),
            Command::StoreDamaged(step) => match run_state.catalog().get(step) {
                Some(it) if it.in_store => {
                    Ok(Entry::Catalog(cx.storage.checkpoints.on_damage_reported(step)))
                }
                _ => return cx.act(done),
            },
            Command::Hold { after } => Ok(run_state.hold_entry(after, false)),
            Command::HoldLater(after) => {
                run_state.check_later_hold(after).map(|()| run_state.hold_entry(Some(after), false))
            }
            Command::Stop => Ok(run_state.hold_entry(None, true)),
            Command::StopNow => Ok(run_state.hold_entry(Some(run_state.committed()), true)),
            Command::Preempt => Ok(run_state.preempt_entry()),
            Command::ScriptFailed(error) => {
                self.verification.note_error(run_state, &error);
                match self.job.on_script_error(cx.view(), error) {
                    Some(entry) => Ok(entry),
                    None => return cx.act(done),
                }
            }
            Command::ScriptEvaluated { block } => {
                self.job.on_evaluated(&block);
                return cx.act(done);
            }
            Command::Epilogue { end, news } => match self.job.on_epilogue(cx.view(), end, news) {
                Some(entry) => Ok(entry),
                None => return cx.act(done),
            },
            Command::HostsStarting => {
                self.recovery.note_starting_hosts(cx.now, run_state);
                return cx.act(done);
            }
            Command::HostsSignalled { machine, hosts } => {
                let assignments = run_state.assignments();
                let named = hosts.iter().filter_map(|it| assignments.named(it));
                for host in named.filter(|&it| assignments.is_on_machine(it, &machine)) {
                    cx.hosts.note_died_signalled(host);
                }
                cx.clock.wake_now();
                return cx.act(done);
            }
            Command::Resume => Ok(Entry::Resume),
            Command::NewJob => Ok(Entry::NewJob),
            Command::Plan(PlanChange::Rewind { to }) => {
                let rewind = PendingRewind { id, to, seen: issued.seen };
                match self.recovery.on_rewind(cx, rewind).transpose() {
                    Some(entry) => entry,
                    None => return cx.clock.wake_now(),
                }
            }
            Command::Plan(change @ PlanChange::NewSettings) => {
                match check_new_settings(cx.view()) {
                    // The client repeats the command, and a logged refusal would answer every copy.
                    Err(why) if why.kind == RefusalKind::NotLeader => {
                        return cx.act(Action::Answer(id, Err(why)));
                    }
                    checked => checked.map(|()| Entry::Plan(change)),
                }
            }
            Command::Plan(change) => {
                if let PlanChange::Pin(step) = change {
                    cx.with_cluster(|it, cluster| it.read_back(cluster, step));
                }
                run_state.check_plan_change(change).map(|()| Entry::Plan(change))
            }
            Command::Drain { host } => run_state
                .host_named(&host)
                .and_then(|host| check_drain(cx, host).map(|()| Entry::Drain(host))),
            Command::Cordon { name, change } => {
                if !self.health_checks.is_news(cx.now, run_state.cordons(), &name, &change) {
                    return cx.act(done);
                }
                run_state.check_cordon(&name, &change).map(|()| Entry::Cordon(name, change))
            }
            Command::ForceOut { host } => run_state.host_named(&host).map(Entry::ForceOut),
        };
        self.commands.push_back((id, Entry::Command { issued, decision: entry.map(Box::new) }));
        cx.clock.wake_now();
    }
}
