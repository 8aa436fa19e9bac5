//! Each host's condition.

use spareline_coordinator_core::{
    leader::{Presence, View},
    run_state::{HostRecord, Phase, Role, RunState},
};
use spareline_protocol::HostId;

use super::{Condition, Detail, Eviction, HostCounts, HostStatus, Resync, Status};

/// A step is overdue when it takes this much longer than three usual ones.
const OVERDUE_S: f64 = 5.0;
const EVICTIONS_IN_SUMMARY: usize = 5;
/// These take about 15 ms to list and to encode.
const HOSTS_PER_ANSWER_MAX: usize = 16_384;
const HOSTS_ON_PAGE_MAX: usize = 4096;
const RESYNCS_LISTED_MAX: usize = 4096;

/// Fills in the hosts, their counts, the resyncs and the evictions. Without a leader's `view`, only
/// the log is used.
pub fn count_hosts(status: &mut Status, run_state: &RunState, view: Option<View>, detail: Detail) {
    let assignments = run_state.assignments();
    let mut host_counts =
        HostCounts { vacant_slots: run_state.spec().slot_count() as u32, ..HostCounts::default() };
    // The participants need no visit, and they are nearly all.
    let mut others = Vec::from_iter(assignments.unassigned().map(|(host, _)| host));
    for group in run_state.spec().group_ids() {
        let members = assignments.members(group).iter().flatten();
        if run_state.participants().contains(group) {
            host_counts.training += members.count() as u32;
        } else {
            others.extend(members);
        }
    }
    host_counts.vacant_slots -= host_counts.training;
    for host in others {
        let record = assignments.host(host);
        let condition = condition(run_state, view, host, record);
        *host_counts.count_of(condition) += 1;
        host_counts.vacant_slots -=
            u32::from(record.slot().is_some() && condition != Condition::Down);
        if let (
            Condition::Resyncing,
            Some(view),
            Role::Assigned { slot, .. } | Role::Replacement(slot),
        ) = (condition, view, record.role)
            && status.resyncs.len() < RESYNCS_LISTED_MAX
        {
            let report = &view.session(host).report;
            let recovery_source = report
                .recovery_source
                .and_then(|recovery_source| assignments.by_incarnation(recovery_source));
            status.resyncs.push(Resync {
                host: record.name.clone(),
                slot,
                progress: f32::from(report.received_permille.min(1000)) / 1000.0,
                recovery_source: recovery_source
                    .map(|recovery_source| assignments.host(recovery_source).name.clone()),
            });
        }
    }
    let machines = std::cell::LazyCell::new(|| assignments.machine_names());
    for host in listed(run_state, detail) {
        let record = assignments.host(host);
        status.hosts.push(HostStatus {
            name: record.name.clone(),
            machine: machines[record.machine.index()].1.to_owned(),
            domain: assignments.domain_name(record.domain).to_owned(),
            slot: record.slot(),
            condition: condition(run_state, view, host, record),
            is_draining: record.draining,
            is_cordoned: record.cordon.is_some(),
            fault: record.blamed.map(|cause| record.evidence.explain(cause)),
            address: Some(record.peer.address),
            incarnation: Some(record.peer.incarnation.to_string()),
            step: view.and_then(|view| view.holding(host)).map(|holding| holding.step),
        });
    }
    let is_ready = |&group: &_| {
        run_state.participants().contains(group)
            || view.is_some_and(|view| view.is_group_ready(group))
    };
    host_counts.ready_groups = run_state.spec().group_ids().filter(is_ready).count() as u32;
    status.host_counts = host_counts;

    let count = if detail == Detail::Hosts { usize::MAX } else { EVICTIONS_IN_SUMMARY };
    let faults = run_state.faults().iter().skip(run_state.faults().len().saturating_sub(count));
    for record in faults {
        let note = run_state.annals().note(record.number);
        let frames = note.and_then(|it| it.frames.as_ref()).filter(|it| !it.is_empty());
        status.evictions.push(Eviction {
            number: record.number,
            after_step: record.after,
            t: note.map(|it| it.unix_s),
            slot: record.slot,
            host: assignments.host(record.fault.host).name.clone(),
            reason: record.fault.reason()
                + &frames.map(|it| format!("; at {it}")).unwrap_or_default(),
        });
    }
}

fn listed(run_state: &RunState, detail: Detail) -> Vec<HostId> {
    let assignments = run_state.assignments();
    let count = assignments.hosts().len();
    let from = |first| (first..count as u32).take(HOSTS_PER_ANSWER_MAX).map(HostId).collect();
    match detail {
        Detail::Hosts => from(0),
        Detail::HostsAfter(first) => from(first),
        Detail::Overview(_) if count <= HOSTS_ON_PAGE_MAX => from(0),
        Detail::Overview(Some(group)) => {
            run_state.spec().members(group).filter_map(|slot| assignments.holder(slot)).collect()
        }
        Detail::Overview(None) | Detail::Summary | Detail::Profile(_) | Detail::Arrivals(_) => {
            Vec::new()
        }
    }
}

fn condition(
    run_state: &RunState,
    view: Option<View>,
    host: HostId,
    record: &HostRecord,
) -> Condition {
    let is_gone = match view {
        Some(view) => matches!(view.presence(host), Presence::Silent | Presence::Closed),
        None => record.blamed.is_some(),
    };
    let lacks_state = view.is_some_and(|view| view.assigned_holding(host).is_none());
    match record.role {
        Role::Assigned { slot, .. } if run_state.participants().contains(slot.group) => {
            Condition::Training
        }
        Role::Dismissed => Condition::Left,
        _ if is_gone => Condition::Down,
        _ if view.is_some_and(|view| view.is_hung(host)) => Condition::Hung,
        Role::Spare if record.cordon.is_some() => Condition::Cordoned,
        Role::Assigned { .. } if lacks_state && run_state.is_loading() => Condition::Loading,
        Role::Assigned { .. } | Role::Replacement(_) if lacks_state => Condition::Resyncing,
        _ if view.is_some_and(|view| view.is_quarantined(host)) => Condition::Quarantined,
        Role::Assigned { .. } | Role::Replacement(_) => Condition::Standby,
        Role::Spare => Condition::Spare,
    }
}

/// A warning that names who holds up the step in flight, if it is overdue.
pub fn overdue_step(status: &Status, view: View) -> Option<String> {
    let (run_state, waited_s) = (view.run_state, status.since_commit_s?);
    if run_state.phase() != Phase::Training || !status.is_overdue(OVERDUE_S) {
        return None;
    }
    let mut late = run_state.assignments().hosts().filter_map(|(host, record)| {
        let slot = record.slot().filter(|slot| run_state.participants().contains(slot.group))?;
        let computed = view.session(host).report.computed;
        computed.is_none_or(|step| step <= run_state.position()).then_some((slot, record))
    });
    let awaited = match (late.next(), late.count()) {
        (None, _) if view.is_paced() => "a worker that is copying the state to catch up".into(),
        (None, _) => "the exchange of gradients".into(),
        (Some((slot, host)), 0) => format!("{slot} on {}", host.name),
        (Some((slot, host)), more) => format!("{slot} on {} and {more} more", host.name),
    };
    Some(format!("no step has committed for {waited_s:.0} s; waiting for {awaited}"))
}

#[cfg(test)]
mod tests {
    use spareline_coordinator_core::run_state::Cause;
    use spareline_protocol::RunSpec;

    use super::*;
    use crate::rig::Rig;

    #[test]
    fn the_answers_about_a_large_run_are_short_and_add_up_to_its_hosts_and_their_counts() {
        let spec = RunSpec {
            groups: 70,
            min_groups: 9,
            hosts_per_group: 512,
            hosts_per_domain: 64,
            ..RunSpec::default()
        };
        let mut rig = Rig::new(spec, 5.0);
        rig.fail("g17r42", Cause::Closed, 1.0);
        let answer = |detail| {
            let mut status = Status::default();
            count_hosts(&mut status, &rig.run_state, None, detail);
            assert!(status.hosts.len() <= 16_384);
            status
        };
        let mut status = answer(Detail::Hosts);
        while let Some(rest) = status.rest() {
            assert!(status.add_rest(&answer(rest)));
        }
        let names = rig.run_state.assignments().hosts().map(|(_, it)| &it.name);
        assert!(names.eq(status.hosts.iter().map(|it| &it.name)));
        for (condition, count) in status.host_counts.by_condition() {
            assert_eq!(
                status.hosts.iter().filter(|it| it.condition == condition).count(),
                count as usize
            );
        }
        assert_eq!((status.host_counts.down, status.host_counts.vacant_slots), (1, 1));
    }
}
