//! Links that only their two ends see as broken, and exchanges that stall for no known reason.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupSet, HostId, Now, Reception, Step, TroubleKind};

use super::{
    View,
    lateness::{FIRST_STEP_ALLOWANCE, took},
    tempo::Tempo,
    trouble::fresh_trouble,
};
use crate::ledger::{Cause, Fault};

/// A host that keeps turning up in broken links is to blame for them, even if one at a time.
const MEMORY: Duration = Duration::from_secs(60);
const STALL_MIN: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Links {
    /// When each pair of hosts was last found unable to talk.
    broken: BTreeMap<(HostId, HostId), Now>,
    first_complaint_at: Option<Now>,
    /// Redos of the step in flight. Each doubles the wait for the next.
    redos: u32,
}

impl Links {
    pub fn new_round(&mut self, is_new_step: bool) {
        self.first_complaint_at = None;
        if is_new_step {
            self.redos = 0;
        }
    }

    /// As few hosts as will leave no broken link in the roster.
    pub fn culprits(&mut self, view: View) -> Vec<Fault> {
        let mut links = complaints(view);
        if links.is_empty() {
            self.first_complaint_at = None;
            return Vec::new();
        }
        // The other end's side of the story is on its way. At first, so is the connection itself.
        let is_first_step = view.ledger.committed() == Step(0);
        let wait = if is_first_step { FIRST_STEP_ALLOWANCE } else { view.patience / 3 };
        if view.now < *self.first_complaint_at.get_or_insert(view.now) + wait {
            return Vec::new();
        }
        self.broken.retain(|_, at| view.now < *at + MEMORY);
        self.broken.extend(links.iter().map(|&link| (link, view.now)));

        let group = |host| view.ledger.seating().host(host).slot().map(|slot| slot.group);
        let is_deaf = |host| view.session(host).report.deaf;
        let crew_has = |host, sign: &dyn Fn(HostId) -> bool| {
            group(host).is_some_and(|group| view.crew(group).any(sign))
        };
        let ends = |(a, b): (HostId, HostId)| [a, b];
        let mut faults = Vec::new();
        while !links.is_empty() {
            let guilt = |&host: &HostId| {
                let now = links.iter().flat_map(|&link| ends(link));
                let lately = self.broken.keys().flat_map(|&link| ends(link));
                (
                    // A deaf captain's crew is as deaf, but does not know yet.
                    crew_has(host, &is_deaf),
                    reception(view, host) == Reception::None,
                    // It owes its gradient, broken link or not.
                    crew_has(host, &|mate| took(view, mate).is_none()),
                    now.filter(|&end| group(end) == group(host)).count(),
                    lately.filter(|&end| end == host).count(),
                    reception(view, host),
                )
            };
            let mut suspects: Vec<_> = links.iter().flat_map(|&link| ends(link)).collect();
            suspects.sort_unstable();
            suspects.dedup();
            let Some(host) = suspects.into_iter().max_by_key(guilt) else { break };
            links.retain(|&link| !ends(link).map(group).contains(&group(host)));
            faults.push(Fault { host, cause: Cause::Unreachable });
        }
        faults
    }

    /// Trainers that make their own exchange name no peers. But if the same step has been redone
    /// and again a few give up while the rest wait, those few are the cause.
    pub fn quitters(&self, view: View, opened_at: Now) -> Vec<Fault> {
        if self.redos == 0 || view.now < opened_at + view.patience * 2 {
            return Vec::new();
        }
        let quitters: Vec<_> =
            view.workers().filter(|&(_, host)| has_given_up(view, host)).collect();
        let groups: GroupSet = quitters.iter().map(|&(group, _)| group).collect();
        let is_few = groups.len() * 2 <= view.ledger.roster().len();
        let quitters = quitters.into_iter().filter(|_| is_few);
        quitters.map(|(_, host)| Fault { host, cause: Cause::TrainerFailed }).collect()
    }

    /// The last resort against a livelock: everyone has a gradient, and nothing moves. A trainer
    /// that hangs after its gradient shows only now, when it does not break off.
    pub fn wants_redo(&mut self, view: View, opened_at: Now, tempo: &Tempo) -> bool {
        let mut moved_at = opened_at;
        let mut gave_up = false;
        for (_, host) in view.workers() {
            if took(view, host).is_none() {
                return false;
            }
            moved_at = moved_at.max(view.session(host).progressed_at);
            gave_up |= has_given_up(view, host);
        }
        // Redoing an exchange that has been given up cannot interrupt a slow one.
        let exchange_time = tempo.step.get().saturating_sub(tempo.slowest.get());
        let (wait, doublings_max) =
            if gave_up { (view.patience * 2, 2) } else { (STALL_MIN + exchange_time * 3, 8) };
        let is_stalled = view.now > moved_at + wait * (1 << self.redos.min(doublings_max));
        self.redos += u32::from(is_stalled);
        is_stalled
    }
}

fn reception(view: View, host: HostId) -> Reception {
    match fresh_trouble(view, host) {
        Some(&TroubleKind::Unreachable { reception, .. }) => reception,
        _ => Reception::Unknown,
    }
}

fn has_given_up(view: View, host: HostId) -> bool {
    matches!(fresh_trouble(view, host), Some(TroubleKind::Unreachable { peers, .. }) if peers.is_empty())
}

/// The hosts in the roster whose reports arrive, but who hear nothing. If most of all hosts are
/// like that, the fault is on this side, and their complaints will bring another leader.
pub(super) fn deaf(view: View) -> Vec<Fault> {
    let is_deaf = |host| {
        let session = view.session(host);
        session.report.deaf && session.heard_at > session.hearing_at + view.patience
    };
    let deaf = view.workers().filter(|&(_, host)| is_deaf(host));
    let faults: Vec<_> = deaf.map(|(_, host)| Fault { host, cause: Cause::Deaf }).collect();
    let is_few = || {
        let alive = || view.ledger.seating().hosts().filter(|&(host, _)| view.is_alive(host));
        alive().filter(|&(host, _)| view.session(host).report.deaf).count() * 2 <= alive().count()
    };
    if !faults.is_empty() && is_few() { faults } else { Vec::new() }
}

/// The links reported broken between hosts that the leader hears well.
fn complaints(view: View) -> Vec<(HostId, HostId)> {
    let seating = view.ledger.seating();
    let is_working = |host: &HostId| {
        let slot = seating.host(*host).slot();
        slot.is_some_and(|slot| view.ledger.roster().contains(slot.group))
            && view.session(*host).silent_for(view.now) < view.patience / 2
    };
    let mut links = Vec::new();
    for (_, host) in view.workers() {
        if let Some(TroubleKind::Unreachable { peers, .. }) = fresh_trouble(view, host)
            && is_working(&host)
        {
            let peers = peers.iter().filter_map(|&peer| seating.incarnated(peer));
            links.extend(peers.filter(is_working).map(|peer| (host.min(peer), host.max(peer))));
        }
    }
    links.sort_unstable();
    links.dedup();
    links
}
