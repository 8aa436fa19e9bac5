//! Links that only their two ends see as broken, and reductions that stall for no known reason.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{Activity, Blocker, HostId, HostPhase, TroubleKind};

use super::{Severity, Suspicion, busy::is_busy};
use crate::{
    leader::View,
    run_state::{Cause, Evidence, FaultRecord, LinkSign, Role},
};

/// Pairs of hosts, each pair in both orders.
type HostPairs = BTreeSet<(HostId, HostId)>;

/// Suspects as few hosts as will leave no broken link that a step or a collective needs.
pub(super) fn check(view: View, out: &mut Vec<Suspicion>) {
    let (run_state, timing) = (view.run_state, view.timing());
    // A trainer that reduces gradients itself, as over NCCL, can fail without naming a peer. It is
    // suspected if it fails again after the reduction was redone.
    // If all fail alike, the first to say so is no more at fault, so the others get time to.
    let has_long_given_up = |(_, host)| {
        has_given_up(view, host)
            && view.now >= view.session(host).troubled_at + view.heartbeat_timeout
    };
    if timing.redos > 0
        && view.now >= timing.round_began_at + view.heartbeat_timeout * 2
        && view.working_speakers().any(has_long_given_up)
    {
        let (cause, evidence) = (Cause::TrainerFailed, Evidence::GaveUp { redos: timing.redos });
        let failed_trainers = view.working_speakers().filter(|&(_, host)| has_given_up(view, host));
        out.extend(
            failed_trainers
                .map(|(_, host)| Suspicion::new(Severity::Blocking, host, cause, evidence)),
        );
    }

    let (mut needed, mut known) = broken_links(view);
    let broken_now = count_ends(known.union(&needed));
    // If the wrong end of a link was evicted, the other end turns up in a second broken link.
    let age = |after: u64| {
        timing.step.get().mul_f64(run_state.committed().0.saturating_sub(after) as f64)
    };
    let recent =
        |it: &&FaultRecord| !needed.is_empty() && age(it.after.0) < view.timeouts().link_memory;
    let mut evictions = BTreeMap::<(HostId, HostId), u32>::new();
    let mut broken_at_eviction = BTreeMap::<HostId, u32>::new();
    for record in run_state.faults().iter().rev().take_while(recent) {
        if let Evidence::BrokenLink { peer, broken_links, .. } = record.fault.evidence {
            let host = record.fault.host;
            known.extend([(host, peer), (peer, host)]);
            *evictions.entry((host, peer)).or_default() += 1;
            broken_at_eviction.entry(host).or_insert(broken_links);
        }
    }
    let counts = count_ends(known.union(&needed));
    // A link says nothing against a host if its other end has been evicted with more broken links.
    let is_explained = |link @ (host, peer): &(HostId, HostId)| {
        !needed.contains(link) && broken_at_eviction.get(peer).is_some_and(|&it| it > counts[host])
    };
    let open_links = || known.union(&needed).filter(|link| !is_explained(link));
    let unexplained = count_ends(open_links());
    // One bad port breaks the links to all hosts of its machine, however many those are.
    let machine = |peer| run_state.assignments().host(peer).machine.index();
    let far_ends = BTreeSet::from_iter(open_links().map(|&(host, peer)| (host, machine(peer))));
    let machines = count_ends(far_ends.iter());
    let blame_order = |&(host, peer): &(HostId, HostId)| {
        let mut group = view.group(host).into_iter().flat_map(|group| view.members(group));
        // Evicting a group costs little if it does not hear the leader, or has not finished its
        // gradient.
        let is_deaf = group.clone().any(|member| view.session(member).report.deaf);
        let is_unfinished = group.any(|member| !view.has_gradient(member));
        // An earlier link may have been the other end's fault, so a present one weighs more.
        let links = (machines[&host], unexplained[&host], broken_now[&host]);
        // If evicting one end has not helped, the other end is tried. It may have a better spare.
        let tried = Reverse(evictions.get(&(host, peer)).copied());
        // A host that waits has pinged its neighbours, so its count is known to be no higher.
        let may_have_more = view.activity(host).waits_for.is_none();
        (is_deaf, links, tried, is_unfinished, may_have_more)
    };
    while let Some((host, peer)) = needed.iter().copied().max_by_key(blame_order) {
        needed.retain(|&(a, b)| ![view.group(a), view.group(b)].contains(&view.group(host)));
        let peer_slot = run_state.assignments().host(peer).slot();
        let sign = Some(LinkSign {
            unanswered_for: unanswered_for(view, host, peer).max(unanswered_for(view, peer, host)),
            is_in_replay: run_state.sum_handling().is_load(),
            other_links: broken_now.values().sum::<u32>() / 2 - broken_now[&host],
        });
        let evidence = Evidence::BrokenLink { peer, peer_slot, broken_links: counts[&host], sign };
        let severity = if view.participates(host) { Severity::Blocking } else { Severity::Failed };
        out.push(Suspicion::new(severity, host, Cause::Unreachable, evidence));
    }
}

fn unanswered_for(view: View, host: HostId, peer: HostId) -> Option<Duration> {
    let process = view.run_state.assignments().host(peer).peer.incarnation;
    view.session(host).report.unanswered.iter().find(|it| it.0 == process).map(|it| it.1)
}

fn count_ends<'a, T: 'a>(links: impl Iterator<Item = &'a (HostId, T)>) -> BTreeMap<HostId, u32> {
    let mut counts = BTreeMap::new();
    links.for_each(|&(end, _)| *counts.entry(end).or_default() += 1);
    counts
}

/// Returns the broken links that hold up a reduction or a collective, and those that only pings
/// or witnesses have shown. Only hosts that the leader hears count, because a silent host is evicted for its
/// silence.
fn broken_links(view: View) -> (HostPairs, HostPairs) {
    let is_heard =
        |&host: &HostId| view.is_alive(host) && view.silent_for(host) < view.heartbeat_timeout / 2;
    let find = |&peer| view.run_state.assignments().by_incarnation(peer).filter(is_heard);
    let (mut needed, mut known) = (HostPairs::new(), HostPairs::new());
    for host in view.run_state.spec().group_ids().flat_map(|it| view.speakers(it)).filter(is_heard)
    {
        let (activity, unanswered) = (view.activity(host), &view.session(host).report.unanswered);
        for (peer, silence) in unanswered.iter().filter_map(|(it, time)| Some((find(it)?, *time))) {
            let silence = silence_of_link(view, peer, silence);
            let is_needed = activity.waits_for == Some(Blocker::Collective)
                && view.group(peer) == view.group(host)
                && silence > view.start_up_allowance().max(view.heartbeat_timeout * 2)
                && !may_come_back(view, peer, silence);
            if is_needed { &mut needed } else { &mut known }.extend([(host, peer), (peer, host)]);
        }
        if let Some(TroubleKind::GroupUnreachable { peers }) = view.trouble(host) {
            for peer in peers.iter().filter_map(find) {
                let is_witness = view.group(peer) != view.group(host);
                let links = if is_witness { &mut known } else { &mut needed };
                links.extend([(host, peer), (peer, host)]);
            }
        }
        // A complaint counts once both ends have waited long enough for their pings to show more.
        // An end that is still computing sends none, and is not waited for. A vote begins them anew.
        let is_about_to_ping = |peer| {
            let Activity { waits_for, elapsed, .. } = view.activity(peer);
            matches!(waits_for, Some(Blocker::Peers | Blocker::Leader))
                && elapsed < view.heartbeat_timeout
        };
        if let Some(TroubleKind::Unreachable { peers }) = view.trouble(host)
            && view.participates(host)
            && activity.elapsed >= view.start_up_allowance().max(view.heartbeat_timeout)
        {
            // A link that only pings have found mute may come back. A trainer's own test has ended the exchange.
            let may_recover = |peer| {
                unanswered_for(view, host, peer).is_some_and(|silence| {
                    may_come_back(view, peer, silence_of_link(view, peer, silence))
                })
            };
            for peer in peers.iter().filter_map(find) {
                // A link to a witness, or one that does not count yet, still shows which end of
                // another link is at fault.
                let is_in_lane = view.participates(peer) && view.group(peer) != view.group(host);
                let is_needed = is_in_lane && !is_about_to_ping(peer) && !may_recover(peer);
                let links = if is_needed { &mut needed } else { &mut known };
                links.extend([(host, peer), (peer, host)]);
            }
        }
    }
    (needed, known)
}

/// Whether a link that has been mute for this long is still waited for. A redo would cost as much as an
/// eviction, so the wait ends well before the first.
fn may_come_back(view: View, peer: HostId, silence: Duration) -> bool {
    let most = view.timeouts().reduce / 2 * u32::from(view.timing().redos == 0);
    silence < view.time_to_recover(peer, silence).min(most).max(view.heartbeat_timeout)
}

/// A peer that the leader did not hear either was away, which says nothing about a link.
pub(super) fn silence_of_link(view: View, peer: HostId, unanswered_for: Duration) -> Duration {
    unanswered_for.min(view.now.saturating_sub(view.session(peer).returned_at))
}

/// Whether evicting this late host would leave the run to a group that seems to reach neither it
/// nor any spare. No group could join that one, so `check` gets the time to judge those links.
pub fn would_leave_cut_off_group(view: View, late: HostId) -> bool {
    let (assignments, own) = (view.run_state.assignments(), view.group(late));
    let is_cut_off = |host| {
        let session = view.session(host);
        let is_mute = |peer| session.report.unanswered.iter().any(|&(it, _)| it == peer);
        let mut group = own.into_iter().flat_map(|it| view.members(it));
        !session.told.spares_to_ping.is_empty()
            && session.told.spares_to_ping.iter().all(|it| is_mute(it.incarnation))
            && group.any(|it| is_mute(assignments.host(it).peer.incarnation))
    };
    view.run_state.participants().len() == 2
        && view.working_speakers().any(|(group, host)| Some(group) != own && is_cut_off(host))
}

/// Names a host of a lone group that a returning host cannot reach. Only the returning end can be
/// replaced, so that one is blamed whichever is at fault.
pub fn cut_off_warning(view: View) -> Option<String> {
    let assignments = view.run_state.assignments();
    let unreached = |host| {
        let silences = view.session(host).report.unanswered.iter();
        let mute = silences.filter(|(_, silence)| *silence > view.heartbeat_timeout * 2);
        let mut peers = mute.filter_map(|(peer, _)| assignments.by_incarnation(*peer));
        Some((host, peers.find(|&it| view.participates(it) && view.is_alive(it))?))
    };
    let groups = view.absent_groups().filter(|_| view.run_state.participants().len() == 1);
    let (host, peer) = groups
        .flat_map(|it| view.speakers(it))
        .filter(|&it| view.is_alive(it))
        .find_map(unreached)?;
    let [host, peer] = [host, peer].map(|it| &assignments.host(it).name);
    Some(format!(
        "{host} cannot reach {peer}, whose group trains alone; if the hosts that replace {host} \
         cannot either, {peer} is cut off: repair its network, or run `spareline stop --wait` and, \
         once the store has the last step, start the job without {peer}"
    ))
}

/// Chooses a witness for each host that waits in a lane of two, or in an absent group of two.
///
/// A test of a dead path blocks both devices, so a witness must have nothing else to do. It is a spare
/// or, while the lane holds up the step, another rank of the host's group.
pub fn witnesses(view: View) -> Vec<(HostId, Option<HostId>)> {
    let (run_state, assignments) = (view.run_state, view.run_state.assignments());
    let spares = LazyCell::new(|| {
        let spares = assignments.hosts().filter(|(_, it)| it.role == Role::Spare).map(|it| it.0);
        let mut idle = Vec::from_iter(spares.filter(|&it| view.is_alive(it) && !is_busy(view, it)));
        idle.sort_by_key(|&it| view.failures(it));
        idle
    });
    let choose = |host| {
        let group = view.group(host).filter(|_| view.participates(host));
        let ranks = group.into_iter().flat_map(|it| view.members(it)).filter(|&it| it != host);
        let mut candidates = ranks.chain(spares.iter().copied()).peekable();
        let first = candidates.peek().copied();
        // Two GPUs of one machine may reach each other without a NIC.
        let is_apart = |&it: &_| assignments.host(it).machine != assignments.host(host).machine;
        (host, candidates.find(is_apart).or(first))
    };
    let lanes =
        (run_state.participants().len() == 2).then(|| view.working_speakers().map(|it| it.1));
    let groups = (run_state.spec().hosts_per_group == 2)
        .then(|| view.absent_groups().flat_map(|it| view.members(it)));
    let is_held_up = view.now > view.timing().round_began_at + view.heartbeat_timeout;
    let waits_for = |host| view.activity(host).waits_for;
    let in_lanes = lanes
        .into_iter()
        .flatten()
        .filter(|&it| is_held_up && waits_for(it) == Some(Blocker::Peers));
    let in_groups =
        groups.into_iter().flatten().filter(|&it| waits_for(it) == Some(Blocker::Collective));
    in_lanes.chain(in_groups).map(choose).collect()
}

pub(super) fn has_given_up(view: View, host: HostId) -> bool {
    matches!(view.trouble(host), Some(TroubleKind::Unreachable { peers }) if peers.is_empty())
}

/// Whether the round must be redone with the same groups.
pub fn is_reduction_stalled(view: View) -> bool {
    !view.is_paused()
        && !view.run_state.is_only_for_checks()
        // A silent host explains the stall, and the reports on its return take a moment.
        && view.now > view.timing().silences.latest_at + view.heartbeat_timeout
        && (is_pass_held_up(view) || is_everyone_stalled(view))
}

/// Whether a pass is overdue while its device waits for another group.
///
/// On a GPU, a pass can be queued behind a collective of the reduction. One stuck host then stops
/// every group, and none finishes to be compared with. A redo aborts those collectives and keeps the
/// passes, and the new round reduces only after them. So only the group at fault stays unfinished.
fn is_pass_held_up(view: View) -> bool {
    let (timing, limit) = (view.timing(), view.timeouts().reduce);
    view.now > timing.round_began_at + limit.max(timing.undisturbed_step.get())
        && view.working_speakers().map(|(_, host)| view.activity(host)).any(|it| {
            (it.phase, it.waits_for) == (HostPhase::Compute, Some(Blocker::Peers))
                && it.elapsed > limit
        })
}

/// Whether every participant has its gradient and none makes progress. A redo also exposes a
/// trainer that hangs in the reduction, because that one does not abort.
fn is_everyone_stalled(view: View) -> bool {
    let (timing, reduce) = (view.timing(), view.timeouts().reduce);
    // A slow link stands still in every step. A stall that has healed must not lengthen the next,
    // so the shortest counts. What is allowed beyond that delays the step, and so has a bound.
    let usual = timing.standstills.smallest();
    // A stored sum is read and not exchanged, and a disk shows no progress meanwhile.
    let allowed = match view.run_state.sum_handling().is_load() {
        true => timing.step.get() * 3,
        false => usual + reduce.min(usual * 2),
    };
    // A reduction that has failed can be redone soon. One that may just be slow gets longer.
    let limit = match view.working_speakers().any(|(_, host)| has_given_up(view, host)) {
        true => view.heartbeat_timeout * (2 << timing.redos.min(2)),
        false => (reduce + allowed) * (1 << timing.redos.min(8)),
    };
    standstill(view) > limit
}

/// For how long in this round every participant has had its gradient, and made no progress.
pub fn standstill(view: View) -> Duration {
    let still_for = |(_, host)| {
        let Activity { phase, elapsed, waits_for, .. } = view.activity(host);
        // A lone group holds back its vote on purpose while a standby catches up.
        let is_holding_back = (phase, waits_for) == (HostPhase::Idle, Some(Blocker::Peers));
        (view.has_gradient(host) && !is_holding_back && phase != HostPhase::Transfer)
            .then_some(elapsed)
    };
    let round = view.now.saturating_sub(view.timing().round_began_at);
    view.working_speakers()
        .try_fold(round, |least, it| Some(least.min(still_for(it)?)))
        .unwrap_or_default()
}

/// For how long in this round every participant has had its gradient, if one of them still exchanges.
/// A lone group's wait for a standby counts too, since that shows as much of the links.
pub fn time_in_exchange(view: View) -> Duration {
    let hosts = || view.working_speakers().map(|(_, host)| host);
    let is_exchanging = |host| {
        let Activity { phase, waits_for, .. } = view.activity(host);
        let is_holding_back = (phase, waits_for) == (HostPhase::Idle, Some(Blocker::Peers));
        phase == HostPhase::Reduce || is_holding_back && view.run_state.participants().len() == 1
    };
    if !(hosts().all(|it| view.has_gradient(it)) && hosts().any(is_exchanging)) {
        return Duration::ZERO;
    }
    let finished = hosts().map(|it| view.session(it).finished_at);
    view.now.saturating_sub(finished.fold(view.timing().round_began_at, Ord::max))
}
