//! Links that only their two ends see as broken, and reductions that stall for no known reason.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{Blocker, HostId, Now, Step, TroubleKind};

use super::{Observations, Severity, Suspicion};
use crate::{
    leader::View,
    ledger::{Cause, Evidence},
};

/// Two hosts, the lower first.
type Link = (HostId, HostId);

fn link(a: HostId, b: HostId) -> Link {
    (a.min(b), a.max(b))
}

/// The links that have recently caused an eviction. If the wrong end was evicted, the other end
/// turns up in a second broken link, and is then the likelier culprit.
#[derive(Debug, Default)]
pub(in crate::leader) struct LinkHistory(BTreeMap<Link, Now>);

impl LinkHistory {
    pub fn record(&mut self, now: Now, memory: Duration, evicted: HostId, peer: HostId) {
        self.0.retain(|_, at| now < *at + memory);
        self.0.insert(link(evicted, peer), now);
    }
}

/// Suspects as few hosts as will leave no broken link that a step or a collective needs.
pub(super) fn check(seen: Observations, out: &mut Vec<Suspicion>) {
    let (view, ledger) = (seen.view, seen.view.ledger);
    out.extend(quitters(seen));
    let (mut needed, mut known) = broken_links(view);
    if needed.is_empty() {
        return;
    }
    let recent =
        seen.links.0.iter().filter(|&(_, &at)| view.now < at + view.timeouts().link_memory);
    known.extend(recent.map(|(&link, _)| link));
    let mut degrees = BTreeMap::<HostId, u32>::new();
    known.iter().flat_map(|&(a, b)| [a, b]).for_each(|end| *degrees.entry(end).or_default() += 1);

    let guilt = |&(host, _): &Link| {
        let mut group = view.group(host).into_iter().flat_map(|group| view.crew(group));
        (
            // If a relay does not hear the leader, its whole group is cut off.
            group.clone().any(|mate| view.session(mate).report.deaf),
            degrees[&host],
            // The step cannot finish with this group anyway.
            group.any(|mate| view.took(mate).is_none()),
        )
    };
    while let Some((host, peer)) =
        needed.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).max_by_key(guilt)
    {
        let group = view.group(host);
        needed.retain(|&(a, b)| view.group(a) != group && view.group(b) != group);
        let peer_slot = ledger.seating().host(peer).slot();
        let evidence = Evidence::BrokenLink { peer, peer_slot, broken_links: degrees[&host] };
        let severity = if view.participates(host) { Severity::Blocking } else { Severity::Failed };
        out.push(Suspicion::new(severity, host, Cause::Unreachable, evidence));
    }
}

/// Returns the broken links that hold up a reduction or a collective, and all broken links. Only
/// links between hosts that the leader hears count, because a silent host explains itself.
fn broken_links(view: View) -> (BTreeSet<Link>, BTreeSet<Link>) {
    let seating = view.ledger.seating();
    let is_heard = |&host: &HostId| {
        view.is_alive(host) && view.session(host).silent_for(view.now) < view.patience / 2
    };
    let find = |&peer| seating.incarnated(peer).filter(is_heard);
    // In the first step of a run, the connections may still be opening.
    let is_first_step = view.ledger.committed() == Step(0);
    let floor = if is_first_step { view.timeouts().first_step } else { Duration::ZERO };
    let (mut needed, mut known) = (BTreeSet::new(), BTreeSet::new());
    for host in view.ledger.spec().group_ids().flat_map(|g| view.crew(g)).filter(is_heard) {
        let (report, activity) = (&view.session(host).report, &view.session(host).report.activity);
        for (peer, silence) in
            report.unanswered.iter().filter_map(|(it, at)| Some((find(it)?, *at)))
        {
            known.insert(link(host, peer));
            if activity.waits_for == Some(Blocker::Collective)
                && view.group(peer) == view.group(host)
                && silence > floor.max(view.patience * 2)
            {
                needed.insert(link(host, peer));
            }
        }
        if let Some(TroubleKind::Unreachable { peers }) = view.trouble(host)
            && view.participates(host)
            && activity.elapsed >= floor
        {
            let peers = peers.iter().filter_map(find).filter(|&peer| view.participates(peer));
            needed.extend(peers.map(|peer| link(host, peer)));
        }
    }
    known.extend(&needed);
    (needed, known)
}

fn has_given_up(view: View, host: HostId) -> bool {
    matches!(view.trouble(host), Some(TroubleKind::Unreachable { peers }) if peers.is_empty())
}

/// A trainer that reduces gradients itself, as over NCCL, can fail without naming a peer. It is
/// suspected if it fails again after the reduction was redone.
fn quitters(seen: Observations<'_>) -> impl Iterator<Item = Suspicion> + '_ {
    let Observations { view, attempts, .. } = seen;
    let is_due = attempts.redos > 0 && view.now >= attempts.round_began_at + view.patience * 2;
    let hosts = view.workers().take_while(move |_| is_due).map(|(_, host)| host);
    let evidence = Evidence::GaveUp { redos: attempts.redos };
    let quitters = hosts.filter(move |&host| has_given_up(view, host));
    quitters
        .map(move |host| Suspicion::new(Severity::Blocking, host, Cause::TrainerFailed, evidence))
}

/// Whether every participant has its gradient and none makes progress. The round is then redone,
/// which also exposes a trainer that hangs in the reduction, because that one does not abort.
pub(in crate::leader) fn is_reduction_stalled(seen: Observations) -> bool {
    let (Observations { view, attempts, .. }, timing) = (seen, seen.view.timing());
    let mut stalled_for = view.now.saturating_sub(attempts.round_began_at);
    let mut gave_up = false;
    for (_, host) in view.workers() {
        if view.took(host).is_none() {
            return false;
        }
        stalled_for = stalled_for.min(view.activity(host).elapsed);
        gave_up |= has_given_up(view, host);
    }
    // A reduction that has failed can be redone soon. One that may just be slow gets longer.
    let usual = timing.step.get().saturating_sub(timing.slowest.get());
    let (wait, doublings_max) =
        if gave_up { (view.patience * 2, 2) } else { (view.timeouts().reduce + usual * 3, 8) };
    !view.is_paused() && stalled_for > wait * (1 << attempts.redos.min(doublings_max))
}
