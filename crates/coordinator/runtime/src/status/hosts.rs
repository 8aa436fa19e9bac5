//! Each host's condition.

use spareline_coordinator_core::{
    leader::{Presence, View},
    ledger::{HostRecord, Ledger, Phase, Role},
};
use spareline_protocol::HostId;

use super::{Census, Condition, Detail, Eviction, HostStatus, Resync, Status};

/// A step is overdue when it takes this much longer than three usual ones.
const OVERDUE_S: f64 = 5.0;
const EVICTIONS_IN_SUMMARY: usize = 5;

/// Without a leader's `view`, this goes by the log alone.
pub fn take_census(status: &mut Status, ledger: &Ledger, view: Option<View>, detail: Detail) {
    let seating = ledger.seating();
    let mut census =
        Census { vacant_slots: ledger.spec().slot_count() as u32, ..Census::default() };
    for (host, record) in seating.hosts() {
        let condition = condition(ledger, view, host, record);
        *census.count_of(condition) += 1;
        census.vacant_slots -= u32::from(record.slot().is_some() && condition != Condition::Down);
        if let (
            Condition::Resyncing,
            Some(view),
            Role::Seated { slot, .. } | Role::Understudy(slot),
        ) = (condition, view, record.role)
        {
            let report = &view.session(host).report;
            let donor = report.donor.and_then(|donor| seating.incarnated(donor));
            status.resyncs.push(Resync {
                host: record.name.clone(),
                slot,
                progress: f32::from(report.gathered_permille.min(1000)) / 1000.0,
                donor: donor.map(|donor| seating.host(donor).name.clone()),
            });
        }
        if detail == Detail::Hosts {
            status.hosts.push(HostStatus {
                name: record.name.clone(),
                domain: seating.domain_name(record.domain).to_owned(),
                slot: record.slot(),
                condition,
                fault: record.blamed.map(|cause| record.evidence.explain(cause)),
                address: Some(record.peer.address),
                incarnation: Some(record.peer.incarnation.to_string()),
                step: view.and_then(|view| view.holding(host)).map(|holding| holding.step),
            });
        }
    }
    let is_ready = |&group: &_| {
        ledger.roster().contains(group) || view.is_some_and(|view| view.is_group_ready(group))
    };
    census.ready_groups = ledger.spec().group_ids().filter(is_ready).count() as u32;
    status.census = census;

    let count = if detail == Detail::Hosts { usize::MAX } else { EVICTIONS_IN_SUMMARY };
    let faults = ledger.faults().iter().skip(ledger.faults().len().saturating_sub(count));
    status.evictions.extend(faults.map(|record| Eviction {
        number: record.number,
        after_step: record.after,
        slot: record.slot,
        host: seating.host(record.fault.host).name.clone(),
        reason: record.fault.reason(),
    }));
}

fn condition(ledger: &Ledger, view: Option<View>, host: HostId, record: &HostRecord) -> Condition {
    let is_gone = match view {
        Some(view) => matches!(view.presence(host), Presence::Silent | Presence::Closed),
        None => record.blamed.is_some(),
    };
    let lacks_state = view.is_some_and(|view| view.seated_holding(host).is_none());
    match record.role {
        Role::Seated { slot, .. } if ledger.roster().contains(slot.group) => Condition::Training,
        Role::Dismissed => Condition::Left,
        _ if is_gone => Condition::Down,
        Role::Seated { .. } if lacks_state && ledger.is_loading() => Condition::Loading,
        Role::Seated { .. } | Role::Understudy(_) if lacks_state => Condition::Resyncing,
        _ if view.is_some_and(|view| view.is_benched(host)) => Condition::Benched,
        Role::Seated { .. } | Role::Understudy(_) => Condition::Following,
        Role::Spare => Condition::Spare,
    }
}

/// A warning that names who holds up the step in flight, if it is overdue.
pub fn overdue_step(status: &Status, view: View) -> Option<String> {
    let (ledger, waited_s) = (view.ledger, status.since_commit_s?);
    if ledger.phase() != Phase::Training || waited_s < 3.0 * status.step_s? + OVERDUE_S {
        return None;
    }
    let mut late = ledger.seating().hosts().filter_map(|(host, record)| {
        let slot = record.slot().filter(|slot| ledger.roster().contains(slot.group))?;
        let computed = view.session(host).report.computed;
        computed.is_none_or(|step| step <= ledger.position()).then_some((slot, record))
    });
    let awaited = match (late.next(), late.count()) {
        (None, _) => "the exchange of gradients".into(),
        (Some((slot, host)), 0) => format!("{slot} on {}", host.name),
        (Some((slot, host)), more) => format!("{slot} on {} and {more} more", host.name),
    };
    Some(format!("no step has committed for {waited_s:.0} s; waiting for {awaited}"))
}
