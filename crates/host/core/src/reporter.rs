//! What the host has to tell the leader, and when.
//!
//! Each report replaces the previous one, so none needs an acknowledgement. A report goes out with
//! every heartbeat, and at once if the leader may be waiting for its news. If only the host's
//! progress has changed, only that is sent.

use spareline_protocol::{
    FailedLoads, Inventory, Passes, Rank, Report, Request, Step, Trouble, TroubleKind,
};

use super::view::{ClusterView, Role};

#[derive(Debug, Default)]
pub struct Reporter {
    /// Why the host cannot go on. It stands until the leader responds or the cause goes away.
    trouble: Option<Trouble>,
    last_sent: Report,
    /// Whether the leader's copy equals `last_sent`, so that a heartbeat can refer to it.
    has_leader_last_sent: bool,
    /// The shards on this host's disk, which every new leader needs to hear of.
    pub inventory: Option<Inventory>,
    /// The trainer's settings, as a request, which every new leader is sent too.
    pub settings: Option<Request>,
    /// See [`Report::failed_loads`].
    pub failed_loads: Option<FailedLoads>,
    /// See [`Report::missed_earlier`].
    pub missed_earlier: Vec<u64>,
    /// See [`Report::restarting`].
    pub is_restarting: bool,
    /// Somebody may be waiting for what the next report says of the script.
    pub has_urgent_news: bool,
    /// The step of a request to finish, which goes out with every heartbeat until it is answered.
    pub finish_asked_in: Option<Step>,
}

impl Reporter {
    pub fn trouble(&self) -> Option<&Trouble> {
        self.trouble.as_ref()
    }

    pub fn has_trouble(&self) -> bool {
        self.trouble.is_some()
    }

    /// An unreachable peer may yet answer, so that trouble alone does not stop the host's work.
    pub fn is_blocked(&self) -> bool {
        self.trouble.as_ref().is_some_and(|trouble| !is_about_links(trouble))
    }

    pub fn raise(&mut self, view: &ClusterView, kind: TroubleKind) {
        let group_version = view.group_version().unwrap_or_default();
        self.trouble = Some(Trouble { generation: view.round.generation, group_version, kind });
    }

    /// A host that keeps failing may be at fault, so it makes way for a spare.
    pub fn on_failed_load(&mut self, view: &ClusterView, rank: Rank) {
        let restore = view.round.restore;
        self.failed_loads.take_if(|it| (it.restore, it.rank) != (restore, rank));
        let failed = self.failed_loads.get_or_insert(FailedLoads { restore, rank, count: 0 });
        failed.count += u8::from(!failed.is_lasting());
        if failed.is_lasting() {
            self.raise(view, TroubleKind::Corrupt);
        }
    }

    /// Replaces what was last found about the links to the other participants.
    pub fn set_link_trouble(&mut self, view: &ClusterView, kind: Option<TroubleKind>) {
        self.trouble.take_if(|trouble| is_about_links(trouble));
        kind.into_iter().for_each(|kind| self.raise(view, kind));
    }

    /// The leader responds to a host's own trouble with a new version of its group.
    pub fn on_assigned(&mut self, view: &ClusterView) {
        self.trouble.take_if(|trouble| Some(trouble.group_version) != view.group_version());
    }

    /// The leader responds to trouble in an exchange with a new round.
    pub fn on_new_round(&mut self) {
        self.trouble.take_if(|it| is_about_links(it) || it.kind == TroubleKind::Overflow);
    }

    /// The leader does not respond to the trouble of a replacement, so a replacement just retries.
    pub fn on_heartbeat(&mut self, view: &ClusterView) {
        self.trouble.take_if(|_| matches!(view.role(), Role::Replacement(_)));
    }

    /// Makes a standby tell a new session about its state without waiting for a heartbeat.
    pub fn on_welcome(&mut self) {
        self.last_sent.holding = None;
        self.has_leader_last_sent = false;
    }

    /// Whether it is worth building a report between two heartbeats. A participant's votes show
    /// how far it is. Any other host may have just become ready to rejoin.
    pub fn may_have_news(&self, view: &ClusterView, passes: Option<&Passes>) -> bool {
        // A vote tells only of the group's own batch, and never comes after a failed pass.
        let is_ordinary = |it: &Passes| {
            let is_own = |&(of, _): &_| view.slot().is_some_and(|slot| slot.group == of);
            it.checks.is_empty()
                && !it.has_met_end()
                && !it.has_failed()
                && it.own.iter().all(is_own)
        };
        let is_awaited = passes.is_some_and(|it| !is_ordinary(it) || !view.round.checks.is_empty());
        !view.is_participant()
            || self.has_urgent_news
            || self.trouble != self.last_sent.trouble
            || is_awaited && passes != self.last_sent.passes.as_ref()
    }

    /// Whether the step in flight would wait for this host only because the leader lacks `report`.
    pub fn frees_commit(&self, view: &ClusterView, report: &Report) -> bool {
        let holds_back = |it: &Report| it.pace.is_some_and(|it| it.to_follow < view.round.step);
        holds_back(&self.last_sent) && !holds_back(report)
    }

    /// The leader corrects its copy of the report from a vote, so the next report must be whole.
    pub fn on_voted(&mut self) {
        self.has_leader_last_sent = false;
    }

    /// Returns the request that tells the leader of the report, if it is to be sent now.
    pub fn submit(&mut self, report: Report, is_heartbeat: bool) -> Option<Request> {
        self.has_urgent_news = false;
        let last = &mut self.last_sent;
        let is_news = (report.holding, report.ready_for, &report.trouble, &report.passes)
            != (last.holding, last.ready_for, &last.trouble, &last.passes)
            || report.reception != last.reception
            || report.ties != last.ties
            || report.follow_up != last.follow_up;
        if !(is_heartbeat || is_news || report.restarting != last.restarting) {
            return None;
        }
        let progress = report.activity.progress();
        last.activity.update(progress);
        if std::mem::replace(&mut self.has_leader_last_sent, true) && *last == report {
            return Some(Request::Heartbeat(progress));
        }
        last.clone_from(&report);
        Some(Request::Report(Box::new(report)))
    }
}

fn is_about_links(trouble: &Trouble) -> bool {
    matches!(trouble.kind, TroubleKind::Unreachable { .. })
}

#[cfg(test)]
mod tests {
    use spareline_protocol::Assignment;

    use super::*;
    use crate::testing::{assignment, view};

    #[test]
    fn a_trouble_stands_until_the_response_that_fits_it() {
        let (mut reporter, mut view) = (Reporter::default(), view(&[0, 1], 5));
        reporter.raise(&view, TroubleKind::Overflow);
        reporter.on_new_round();
        assert!(!reporter.has_trouble());

        reporter.raise(&view, TroubleKind::Failed);
        reporter.on_new_round();
        reporter.on_heartbeat(&view);
        reporter.on_assigned(&view);
        assert!(reporter.is_blocked());
        view.assign(Some(Assignment { group_version: 2, ..assignment() }));
        reporter.on_assigned(&view);
        assert!(!reporter.has_trouble());
    }

    #[test]
    fn between_heartbeats_only_news_is_sent() {
        let mut reporter = Reporter::default();
        let ready = Report { ready_for: Some(1), ..Report::default() };
        let sent = [false, false, true].map(|it| reporter.submit(ready.clone(), it).is_some());
        assert_eq!(sent, [true, false, true]);
    }

    #[test]
    fn a_heartbeat_is_short_only_if_the_leader_has_the_rest_of_the_report() {
        let (mut reporter, mut report) = (Reporter::default(), Report::default());
        let mut is_short = |change: fn(&mut Reporter, &mut Report)| {
            change(&mut reporter, &mut report);
            matches!(reporter.submit(report.clone(), true), Some(Request::Heartbeat(_)))
        };
        assert!(!is_short(|_, _| {}));
        assert!(is_short(|_, report| report.activity.collectives += 1));
        assert!(!is_short(|_, report| report.activity.group_version += 1));
        assert!(!is_short(|_, report| report.leaving = true));
        assert!(!is_short(|reporter, _| reporter.on_voted()));
        assert!(!is_short(|reporter, _| reporter.on_welcome()));
        assert!(is_short(|_, _| {}));
    }
}
