//! What the leader does about the detector's suspicions.
//!
//! - **Outages.** A symptom that many hosts share is more likely the network's or the leader's.
//! - **Neighbours.** Hosts of one domain that fall silent together are evicted together.
//! - **Relays.** A host is not blamed for a silence that its relay's silence explains.
//! - **Quorum.** A host that may yet finish its work is not evicted if the run would have to pause.
//! - **Stragglers.** A slow host hands its slot over at a commit. Its group leaves only if that gains something.
//!
//! A host that fails repeatedly is quarantined once the log has its fault. [`quarantine_steps`] says
//! for how long.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupSet, NeedsGroup, Slot, Timeouts, TroubleKind};

use super::{
    detector::{Severity, Suspicion, least_silence},
    stragglers::Stragglers,
};
use crate::{
    leader::{Presence, View},
    placement::Move,
    run_state::{Cause, Entry, Evidence, Fault, Membership, RunState},
};

/// Adds to `membership` the evictions and replacements that the suspicions call for, and removes
/// from `suspicions` those that an outage explains.
pub(crate) fn respond(view: View, suspicions: &mut Vec<Suspicion>, membership: &mut Membership) {
    discount_outages(view, suspicions);
    add_silent_neighbours(view, suspicions);
    // Such a group is evicted for the silence of its relay.
    suspicions.retain(|it| it.fault.cause != Cause::Silent || !view.is_muted(it.fault.host));
    let of = |severity| suspicions.iter().filter(move |it| it.severity == severity);
    of(Severity::Failed)
        .filter(|it| !is_logged(view, it))
        .for_each(|it| evict(view, membership, it.fault));
    if !membership.faults.is_empty() {
        // Silence that stops the whole run is an outage. Nobody is blamed for it, not even the
        // hosts whose last heartbeat happened to be the oldest.
        let quiet = view.quiet_groups(view.heartbeat_timeout / 2);
        let heard = membership.participants.without(&quiet);
        if heard.len() < view.quorum()
            && membership.faults.iter().any(|it| it.cause == Cause::Silent)
        {
            membership.faults.retain(|fault| fault.cause != Cause::Silent);
            (membership.participants, membership.cut_off) = (heard, quiet);
        }
        return;
    }

    let mut blocking = Vec::from_iter(of(Severity::Blocking).map(|it| it.fault));
    blocking.sort_by_key(|fault| (view.group(fault.host), fault.host));
    blocking.dedup_by_key(|fault| fault.host);
    for group in blocking.chunk_by(|a, b| view.group(a.host) == view.group(b.host)) {
        // Groups normally return at a commit, which the blocking host may prevent for ever. So a
        // ready standby is admitted now, in order to keep the quorum.
        if membership.participants.len() == view.quorum() {
            let able_standbys =
                view.able_standbys().filter(|&group| !membership.participants.contains(group));
            let last_failure = |&it: &_| view.members(it).map(|h| view.quarantined_until(h)).max();
            membership.participants.extend(able_standbys.min_by_key(last_failure));
        }
        evict_above_quorum(view, membership, group);
    }
    // For the same reason, a replacement that is ready does not wait for the commit.
    blocking.retain(|&it| !view.has_been_tried_elsewhere(it));
    for moves in ready_replacements(view) {
        let holder = |to: &Move| view.run_state.assignments().holder(to.slot);
        let is_replaced = |fault: &&Fault| moves.iter().any(|to| holder(to) == Some(fault.host));
        if let Some(fault) = blocking.iter().find(is_replaced) {
            membership.faults.extend((!membership.faults.contains(fault)).then_some(fault));
            membership.moves.extend(moves);
        }
    }
}

/// How a faster spare could get the slot of a slow participant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Swap {
    /// There is no such spare.
    None,
    /// It prepares while the group trains, and takes over at a commit.
    Handover,
    /// The group must leave the run first.
    AfterEviction,
}

/// Logs why slow hosts hand over their slots at this commit. Takes the others' groups out of the next step,
/// if the run is faster without them or a spare cannot take over otherwise.
pub(crate) fn evict_stragglers(
    view: View,
    stragglers: &Stragglers,
    swap_for: impl Fn(Slot) -> Swap,
    membership: &mut Membership,
) {
    membership.cleared = stragglers.cleared().into();
    // A group that returns with this commit has yet to show that it can work.
    let returning = || membership.participants.without(view.run_state.participants()).len();
    let Some(returning) = stragglers.open(view).next().map(|_| returning()) else { return };
    let (kept, assignments) = (view.groups_to_keep() + returning, view.run_state.assignments());
    for verdict in stragglers.open(view) {
        let slot = assignments.host(verdict.host).slot().expect("a straggler is a participant");
        if membership.moves.iter().any(|to| to.slot == slot) {
            membership.faults.push(verdict.fault(true));
            continue;
        }
        let is_preparing = assignments.replacements().contains_key(&slot);
        let swap = if is_preparing { Swap::Handover } else { swap_for(slot) };
        // No spare can get ready for some slots while their group trains, so those may use up the slack.
        let least = match (swap, view.needs_group(verdict.host)) {
            (Swap::AfterEviction, needs) if needs != NeedsGroup::ToCompute => {
                view.quorum() + returning
            }
            _ => kept,
        };
        if membership.participants.len() > least
            && (swap == Swap::AfterEviction || Stragglers::is_better_left_out(view, verdict))
        {
            evict(view, membership, verdict.fault(swap != Swap::None));
        }
    }
}

/// Takes out the groups whose hosts have had a SIGTERM, and might be killed during the next step or
/// before their disks are emptied. Their replacements go on preparing without them.
pub(crate) fn release_before_kill(view: View, membership: &mut Membership) {
    let step = view.timing().step.get();
    // A replacement gets a whole step before the disk counts.
    let is_due = |waited: Duration| {
        let for_disk = Timeouts::SIGTERM_DISK_WAIT * u32::from(waited > step);
        waited + step * 5 / 4 + for_disk > view.timeouts().notice
    };
    for host in view.signalled().filter(|&it| view.is_leaving(it)) {
        if let Some(slot) = view.run_state.assignments().host(host).slot()
            && is_due(view.now.saturating_sub(view.session(host).staying_at))
            && membership.moves.iter().all(|to| to.slot != slot)
            && membership.participants.len() > view.quorum()
        {
            membership.participants.remove(slot.group);
        }
    }
}

/// A standby that cannot be replaced stays suspected, but its failure is logged only once. A rank
/// that has given up its rendezvous is always answered, because it waits for a new one.
fn is_logged(view: View, suspicion: &Suspicion) -> bool {
    let host = suspicion.fault.host;
    let mut group = view.group(host).into_iter().flat_map(|group| view.members(group));
    suspicion.is_lasting()
        && view.run_state.assignments().host(host).blamed.is_some_and(Cause::is_lasting)
        && !view.participates(host)
        && !group.any(|it| matches!(view.trouble(it), Some(TroubleKind::GroupUnreachable { .. })))
}

/// Drops the suspicions whose symptom is too widespread to be the fault of these hosts.
fn discount_outages(view: View, suspicions: &mut Vec<Suspicion>) {
    if suspicions.is_empty() {
        return;
    }
    let participants = view.run_state.participants().len();
    // Hosts do not send their heartbeats at the same moment, so the groups whose timeout is nearly
    // due count too.
    let nearly_silent = least_silence(view).saturating_sub(view.run_state.spec().heartbeat());
    let is_quiet = |&(_, host): &_| view.silent_for(host) > nearly_silent;
    let quiet = view.working_speakers().filter(is_quiet);
    // The silence of one machine is one fault, however many groups it has hosts in.
    let is_hiccup = view.is_widespread((participants / 8).max(1), quiet);
    let deaf = view.all_speakers().filter(|&it| view.session(it).report.deaf && view.is_alive(it));
    let is_leader_mute = deaf.count() * 2 > view.alive_hosts();
    let failed_trainers = suspicions.iter().filter(|it| it.fault.cause == Cause::TrainerFailed);
    let failed_trainers: GroupSet =
        failed_trainers.filter_map(|it| view.group(it.fault.host)).collect();
    let is_worth_waiting_for = view.patience();
    suspicions.retain(|it| match (it.fault.cause, it.severity) {
        // At the quorum, only the full heartbeat timeout counts.
        (Cause::Silent, Severity::Blocking) => !is_hiccup && participants > view.quorum(),
        (Cause::Late | Cause::Stuck | Cause::Hung, Severity::Blocking) => {
            !is_hiccup && !is_worth_waiting_for(it.fault)
        }
        // If most groups' reductions fail, some may be failing only because of the others. They are
        // excused only for the first attempts.
        (Cause::TrainerFailed, Severity::Blocking) if view.timing().redos < 3 => {
            failed_trainers.len() * 2 <= participants
        }
        (Cause::TrainerFailed, Severity::Blocking) => failed_trainers.len() < participants,
        (Cause::Deaf, _) => !is_leader_mute,
        _ => true,
    });
}

/// The hosts of a dead machine or domain reach their timeouts up to a heartbeat interval apart. If
/// each group were evicted only then, the others would redo the step's exchange several times.
fn add_silent_neighbours(view: View, suspicions: &mut Vec<Suspicion>) {
    let domain = |host| view.run_state.assignments().host(host).domain;
    let (mut domains, mut failed) = (BTreeMap::new(), GroupSet::default());
    for it in suspicions.iter().filter(|it| it.severity == Severity::Failed) {
        failed.extend(view.group(it.fault.host));
    }
    for it in suspicions.iter() {
        if let Evidence::Silent { limit, .. } = it.fault.evidence {
            domains.entry(domain(it.fault.host)).or_insert((it.severity, limit));
        }
    }
    if domains.is_empty() {
        return;
    }
    let lead = view.run_state.spec().heartbeat() * 3 / 2;
    for (_, host) in view.working_speakers().filter(|&(group, _)| !failed.contains(group)) {
        let Some(&(severity, limit)) = domains.get(&domain(host)) else { continue };
        let observed = view.silent_for(host);
        let limit = limit.saturating_sub(lead).max(lead);
        if observed > limit {
            let evidence = Evidence::Silent { observed, limit };
            suspicions.push(Suspicion::new(severity, host, Cause::Silent, evidence));
        }
    }
}

/// How long a host must be silent before it loses its slot, which is longer if most hosts are.
pub(crate) fn replacement_timeout(view: View) -> Duration {
    let assignments = view.run_state.assignments();
    let is_silent = |&it: &_| view.group(it).is_some() && view.presence(it) == Presence::Silent;
    let silent = view.absent_hosts().filter(is_silent).count();
    if silent > 0 && silent * 2 > assignments.hosts().len() - assignments.unassigned().count() {
        view.timeouts().outage
    } else {
        view.heartbeat_timeout * 2
    }
}

/// For how many steps a host is quarantined after its latest failure, in a run of so many `groups`.
pub(crate) fn quarantine_steps(cause: Cause, failures: u32, groups: u32) -> u32 {
    let free_failures = u32::from(!cause.may_persist_unseen());
    let most = match cause {
        // Each return of a host that still computes wrongly costs a check or a resync.
        _ if cause.is_wrong_result() => 4096,
        Cause::UpdateDiffers => 256,
        // Its next failure costs every group a part of a step, and its group's absence must not cost more.
        Cause::Closed | Cause::Silent => (groups / 4).min(8),
        _ => 16 >> free_failures,
    };
    let doublings = failures.checked_sub(1 + free_failures);
    doublings.map_or(0, |it| most.min(2_u32.saturating_pow(it)))
}

/// The replacements that are ready to take over participants' slots, in sets that must go together.
pub(crate) fn ready_replacements(view: View<'_>) -> impl Iterator<Item = Vec<Move>> + '_ {
    let is_ready = move |to: &Move| {
        view.run_state.participants().contains(to.slot.group)
            && view.is_ready(to.host)
            && view.can_prepare_alone(to)
    };
    let complete = view.run_state.handovers().into_iter().filter(|it| it.is_complete);
    complete.map(|it| it.moves).filter(move |moves| moves.iter().all(is_ready))
}

/// Logs a fault once for each host, and evicts the host's group or withdraws it as a replacement.
pub(crate) fn evict(view: View, membership: &mut Membership, fault: Fault) {
    if membership.faults.iter().any(|logged| logged.host == fault.host) {
        return;
    }
    let record = view.run_state.assignments().host(fault.host);
    match (record.slot(), record.role.target_slot()) {
        (Some(slot), _) => membership.participants.remove(slot.group),
        (None, target) => membership.replacements.extend(target.map(|slot| (slot, None))),
    }
    membership.faults.push(fault);
}

pub(crate) fn reconfigure(run_state: &RunState, membership: Membership) -> Entry {
    Entry::Reconfigure { generation: run_state.generation(), membership }
}

/// Evicts hosts of one group that could still do their work, unless the run would have to pause.
fn evict_above_quorum(view: View, membership: &mut Membership, faults_of_group: &[Fault]) {
    if membership.participants.len() > view.quorum() {
        faults_of_group.iter().for_each(|&fault| evict(view, membership, fault));
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{GroupId, HostPhase::Compute};

    use super::*;
    use crate::leader::testing::{Cluster, NOW, ms};

    /// A name, a staged cluster, the groups that must then be out, and the hosts that are blamed.
    type Row = (&'static str, fn(&mut Cluster), &'static [u32], &'static [&'static str]);

    fn give_up(cluster: &mut Cluster, redos: u32) {
        cluster.timing().redos = redos;
        for group in 0..5 {
            cluster
                .complains(&format!("g{group}r0"), TroubleKind::Unreachable { peers: Vec::new() });
        }
    }

    #[test]
    #[rustfmt::skip]
    fn outages_and_the_quorum_limit_evictions() {
        let rows: &[Row] = &[
            ("one quiet group", |c| c.silent("g1r1", 400), &[1], &["g1r1"]),
            ("a silent relay explains the silence of the hosts behind it",
                |c| { c.silent("g1r0", 400); c.silent("g1r1", 400); c.session("g1r1").relayed = true }, &[1], &["g1r0"]),
            ("two are a hiccup", |c| { c.silent("g1r1", 400); c.silent("g2r0", 300) }, &[], &[]),
            ("until the full timeout", |c| { c.silent("g1r1", 800); c.silent("g2r0", 800) }, &[1, 2], &["g1r1", "g2r0"]),
            ("an outage pauses at once, and blames nobody",
                |c| { c.silent("g1r1", 800); c.silent("g2r0", 400); c.silent("g3r0", 400) }, &[1, 2, 3], &[]),
            ("if most hosts are deaf, the leader is at fault",
                |c| c.leader.shared.hosts.sessions_mut().iter_mut().for_each(|it| (it.report.deaf, it.hearing_at) = (true, NOW - ms(900))), &[], &[]),
            ("if most reductions fail, nobody is blamed at first", |c| give_up(c, 1), &[], &[]),
            ("but as many as the quorum allows are after three redos", |c| give_up(c, 3), &[0, 1], &["g0r0", "g1r0"]),
            ("the first to report a failure waits for the others' reports",
                |c| { c.timing().redos = 1; c.complains("g0r0", TroubleKind::Unreachable { peers: Vec::new() }); c.session("g0r0").troubled_at = NOW }, &[], &[]),
            ("the quorum keeps a late host",
                |c| { c.evict(&[6, 7], None); c.silent("g6r0", 900); c.silent("g7r0", 900); c.doing("g1r1", Compute, 3000); }, &[6, 7], &[]),
            ("but not a dead one", |c| { c.evict(&[6, 7], None); c.session("g1r1").closed = true }, &[1, 6, 7], &["g1r1"]),
            ("the group that failed longest ago takes its place",
                |c| { c.evict(&[6, 7], None); c.session("g6r0").quarantine = (NOW, 1); c.doing("g1r1", Compute, 3000); }, &[1, 6], &["g1r1"]),
            ("a stalled standby is blamed only once",
                |c| { c.evict(&[1], Some(("g1r1", Cause::Hung))); c.doing("g1r1", Compute, 9000).cancelled_for = Some(ms(8000)) }, &[1], &[]),
            ("even if it shows two symptoms",
                |c| { c.evict(&[1], Some(("g1r1", Cause::Deaf))); c.doing("g1r1", Compute, 9000).cancelled_for = Some(ms(9000)) }, &[1], &[]),
        ];
        for (name, stage, absent, blamed) in rows {
            let mut cluster = Cluster::new();
            stage(&mut cluster);
            let view = cluster.leader.view(NOW, &cluster.run_state);
            let mut membership = Membership { participants: cluster.run_state.participants().clone(), ..Membership::default() };
            respond(view, &mut cluster.suspicions(), &mut membership);
            let out: Vec<_> = (0..8).filter(|&it| !membership.participants.contains(GroupId(it))).collect();
            let slots: Vec<_> = membership.faults.iter().map(|it| cluster.slot(it.host).to_string()).collect();
            assert!(out == *absent && slots == *blamed, "{name}: {out:?} {slots:?}");
        }
    }

    #[test]
    fn each_failure_doubles_the_quarantine() {
        for (cause, groups, steps) in [
            (Cause::Closed, 48, [0, 1, 2, 4, 8, 8]),
            (Cause::Silent, 5, [0, 1, 1, 1, 1, 1]),
            (Cause::Hung, 5, [0, 1, 2, 4, 8, 8]),
            (Cause::Slow, 5, [1, 2, 4, 8, 16, 16]),
        ] {
            assert_eq!([1, 2, 3, 4, 5, 6].map(|it| quarantine_steps(cause, it, groups)), steps);
        }
    }
}
