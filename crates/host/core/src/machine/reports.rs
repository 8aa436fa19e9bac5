//! Last, the host tells the leader where it stands.

use spareline_protocol::{
    Activity, Blocker, Hello, Holding, HostJob, HostPhase, LastSeen, Now, Report, Request,
};

use super::Host;
use crate::{activity::Waiting, control::NewSession, step::Stage};

impl Host {
    pub(super) fn talk_to_leader(&mut self, now: Now, is_heartbeat: bool) {
        if let Some(session) = self.control.maintain_session(now, &mut self.out) {
            let hello = Box::new(self.hello(now, session));
            self.control.send(Request::Hello(hello), &mut self.out);
        }
        self.send_report(now, is_heartbeat);
        self.control.send_votes(now, &self.view.round, &mut self.out);
        self.control.flush_if_due(now, &mut self.out);
    }

    pub(super) fn send_report(&mut self, now: Now, is_heartbeat: bool) {
        if self.control.is_open()
            && (is_heartbeat || self.reporter.may_have_news(&self.view, self.step.passes()))
        {
            let report = self.report(now);
            let is_due = is_heartbeat || self.reporter.frees_commit(&self.view, &report);
            if let Some(request) = self.reporter.submit(report, is_due) {
                self.control.send(request, &mut self.out);
            }
        }
    }

    pub(super) fn last_seen(&self) -> LastSeen {
        let name = self.config.identity.name.clone();
        LastSeen { name, run: self.view.run(), log_id: self.view.log_id, term: self.control.term() }
    }

    fn hello(&self, now: Now, session: NewSession) -> Hello {
        Hello {
            identity: self.config.identity.clone(),
            last_seen: self.last_seen(),
            model: self.view.spec().is_none().then(|| self.config.model.clone()),
            session: session.id,
            relayed: session.is_relayed,
            heard: (self.view.round.restore, self.view.last_committed()),
            lane_version: self.view.lane().version,
            assigned: self.view.held_slot(),
            report: self.report(now),
            leaving_for: self.lifecycle.leaving_for(now),
            start_up: self.config.start_up,
            job: self.view.spec().is_none().then(|| HostJob {
                age: self.config.job.age + now,
                script: self.config.job.script.clone(),
            }),
        }
    }

    pub(super) fn report(&self, now: Now) -> Report {
        let holding = self.slice.verified().zip(self.slice.rank()).map(|(state, rank)| {
            let reach = self.step.vote().map_or(self.slice.sums.reach(state.step), |it| it.reach());
            Holding {
                rank,
                step: state.step,
                digest: state.digest,
                reach,
                is_applied: state.is_applied,
            }
        });
        let (received_permille, source) = self.slice.fetch_progress();
        Report {
            restore: self.view.round.restore,
            holding,
            ready_for: self.rendezvous.ready_for(now),
            computed: self.step.computed(),
            passes: self.step.passes().cloned(),
            activity: self.current_activity(now),
            received_permille,
            recovery_source: source,
            pace: self.slice.pace(&self.view),
            reception: self.reception(),
            unanswered: self.pings.unanswered(now, self.control.heartbeat_timeout() / 3),
            deaf: self.control.leader_silent_for(now) > self.control.heartbeat_timeout(),
            trouble: self.reporter.trouble().cloned(),
            failed_loads: self.reporter.failed_loads,
            unsaved: self.snapshots.failed_save(),
            leaving: self.lifecycle.wants_to_leave(),
            restarting: self.reporter.is_restarting,
            ties: self.mates.ties(),
            built: self.slice.layout().and_then(|layout| layout.built),
            follow_up: self.follow_ups.report(&self.view).map(|it| self.hooks.complete(it)),
            start_step: self.slice.layout().map(|layout| layout.start_step),
            missed_earlier: match self.view.last_committed().0 {
                0 => self.reporter.missed_earlier.clone(),
                _ => Vec::new(),
            },
        }
    }

    pub(super) fn current_activity(&self, now: Now) -> Activity {
        let group_version = self.view.group_version().unwrap_or_default();
        let activity = self.activity.report(now, self.trainer.in_flight(), group_version);
        let excused = self.activity.time_after_turn(self.view.timeouts().late_max);
        Activity { elapsed: activity.elapsed.saturating_sub(excused), ..activity }
    }

    /// What the host is waiting for, given that the trainer is idle.
    pub(super) fn waiting(&self) -> Waiting {
        let is_behind = self.slice.verified().is_none_or(|it| it.step < self.view.last_committed());
        match self.step.stage() {
            _ if self.awaits_late_rank() => (HostPhase::Resync, Some(Blocker::Peers)),
            _ if self.slice.has_update_ready() => (HostPhase::Snapshot, None),
            _ if self.slice.is_empty() && self.puts_off_resync() => (HostPhase::Idle, None),
            _ if is_behind && !self.view.is_spare() => (HostPhase::Resync, Some(Blocker::Peers)),
            Some(Stage::Reducing) => (HostPhase::Reduce, Some(Blocker::Peers)),
            // The vote is delayed for a standby that lags, or for the disk.
            Some(Stage::Reduced) => (HostPhase::Idle, Some(Blocker::Peers)),
            Some(Stage::Voted) => (HostPhase::Idle, Some(Blocker::Leader)),
            Some(Stage::Computing)
                if self.step.awaits_review(&self.view)
                    || self.follow_ups.is_waiting(&self.view) =>
            {
                (HostPhase::Idle, Some(Blocker::Leader))
            }
            Some(Stage::Computing) | None => (HostPhase::Idle, None),
        }
    }

    pub(super) fn is_stuck(&self, now: Now) -> bool {
        self.trainer.is_stuck(now, self.view.round.step, self.control.heartbeat_timeout())
    }
}
