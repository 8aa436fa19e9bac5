//! Hosts outside the roster that answer every heartbeat, but get nowhere.
//!
//! Nobody waits for them, so they get ample time. What has no progress to show, such as building a
//! model or forming a process group, is judged by how long it took the rest of the lane.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{HostId, Rank, Report};

use super::{View, copies::Copies, tempo::median};
use crate::ledger::{Cause, Fault};

/// A host is given up no sooner than after this long, and a few steps.
const STALL_MIN: Duration = Duration::from_secs(6);
/// A spare with a cold compiler cache may prepare this many times as long as its lane did.
const PREPARING_FACTOR: u32 = 100;
const PREPARING_MAX: Duration = Duration::from_secs(900);
const OVERDUE_FACTOR: u32 = 3;

pub(super) struct Stalls<'a> {
    pub view: View<'a>,
    pub copies: &'a Copies<'a>,
    pub step_time: Duration,
}

impl Stalls<'_> {
    /// The followers and joiners to give up on.
    pub fn faults(&self) -> Vec<Fault> {
        let ledger = self.view.ledger;
        let stalled = ledger.seating().hosts().filter(|&(host, record)| {
            let slot = record.slot().filter(|slot| !ledger.roster().contains(slot.group));
            record.blamed != Some(Cause::Hung)
                && slot.is_some_and(|slot| self.is_stalled(host, slot.rank))
        });
        let suspects: BTreeSet<_> = stalled.map(|(host, _)| self.suspect(host)).collect();
        suspects.into_iter().map(|host| Fault { host, cause: Cause::Hung }).collect()
    }

    /// The joiners that take far longer to build their model than their lane did. It is too early
    /// to call that a hang, but it costs nothing to have another spare try meanwhile.
    pub fn dawdlers(&self) -> Vec<HostId> {
        let (view, seating) = (self.view, self.view.ledger.seating());
        let dawdles = |host, rank| {
            let idle_for = view.now.saturating_sub(view.session(host).progressed_at);
            let usual = median(self.lane_reports(rank).map(|report| report.prepared_in));
            usual.is_some_and(|usual| idle_for > view.patience + usual * OVERDUE_FACTOR)
        };
        let preparing = seating.hosts().filter(|&(host, _)| view.session(host).report.preparing);
        let seated = preparing.filter_map(|(host, record)| Some((host, record.slot()?.rank)));
        seated.filter(|&(host, rank)| dawdles(host, rank)).map(|(host, _)| host).collect()
    }

    /// In a pause even a hung host stays current. It is judged once a peer has done the same task.
    fn lags(&self, host: HostId, rank: Rank) -> bool {
        let has_peer_finished = || self.lane_reports(rank).any(|peer| peer.warm_for.is_some());
        !self.view.is_current(host)
            || is_held_up(&self.view.session(host).report) && has_peer_finished()
    }

    /// Of the lane's hosts that can tell how long a start takes.
    fn lane_reports(&self, rank: Rank) -> impl Iterator<Item = &Report> {
        let view = self.view;
        let lane = view.ledger.seating().lane_hosts(rank).filter(move |&host| view.has_copy(host));
        lane.map(move |host| &view.session(host).report).filter(|report| !is_held_up(report))
    }

    pub fn is_stalled(&self, host: HostId, rank: Rank) -> bool {
        let view = self.view;
        let idle_for = |host| view.now.saturating_sub(view.session(host).progressed_at);
        let least = STALL_MIN + self.step_time * 3;
        idle_for(host) > least
            && view.is_alive(host)
            && self.lags(host, rank)
            && self.copies.has_other(rank, host)
            && self.company(host).map(idle_for).fold(idle_for(host), Duration::min)
                > self.allowance(host, rank, least)
    }

    fn allowance(&self, host: HostId, rank: Rank, least: Duration) -> Duration {
        let (view, seating) = (self.view, self.view.ledger.seating());
        let lane = self.lane_reports(rank);
        let report = &view.session(host).report;
        if report.preparing {
            // Not the median: so large a factor would multiply whatever held up the others.
            let best = lane.map(|report| report.prepared_in).min().unwrap_or(PREPARING_MAX);
            best.saturating_mul(PREPARING_FACTOR).min(PREPARING_MAX)
        } else if report.stuck {
            least
        } else if self.is_warming(host) {
            let usual = median(lane.map(|report| report.warmed_in)).unwrap_or_default();
            least + usual.min(PREPARING_MAX) * OVERDUE_FACTOR
        } else {
            // It may have been given up before for a task that rightly takes longer.
            least * (1 << seating.host(host).strikes.min(4))
        }
    }

    fn is_warming(&self, host: HostId) -> bool {
        let seating = self.view.ledger.seating();
        let version = seating.host(host).slot().map(|slot| seating.crew_version(slot.group));
        version.is_some() && self.view.session(host).report.warming_for == version
    }

    /// The hosts that this one is waiting for in a collective, itself among them.
    fn company(&self, host: HostId) -> impl Iterator<Item = HostId> {
        let (view, seating) = (self.view, self.view.ledger.seating());
        let group = seating.host(host).slot().filter(|_| self.is_warming(host)).map(|s| s.group);
        group.into_iter().flat_map(move |group| {
            let version = Some(seating.crew_version(group));
            view.crew(group).filter(move |&mate| view.session(mate).report.warm_for != version)
        })
    }

    /// A crew that warms up in a collective stalls as one, and the first to show it may be any of
    /// them. Short of a better sign, they are tried in turn, from the one that came first.
    fn suspect(&self, stalled: HostId) -> HostId {
        let turn = |&host: &HostId| {
            let looks_well = self.view.is_alive(host) && self.is_warming(host);
            (looks_well, self.view.session(host).seated_at)
        };
        self.company(stalled).min_by_key(turn).unwrap_or(stalled)
    }
}

/// Whether the host is at a task that keeps its group from being ready.
pub(super) fn is_held_up(report: &Report) -> bool {
    report.preparing || report.warming_for.is_some() || report.stuck
}
