//! Loads of a checkpoint that do not end with the digest with which it was saved.
//!
//! Each shard has passed its checksum by then, so no copy is to blame: either the machine is, or the
//! script does not put back what it has saved. A host that fails a few times reports itself as corrupt,
//! and a spare tries in its place. The run halts only if that has not helped.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{Ending, FailedLoads, HostId, Rank, Refusal};

use crate::{
    leader::{Presence, View},
    run_state::Entry,
};

const HOSTS_NAMED_MAX: usize = 4;

/// The live hosts that have failed to load the checkpoint that the run is loading.
fn failures(view: View<'_>) -> impl Iterator<Item = (HostId, FailedLoads)> {
    let is_loading = view.run_state.is_loading();
    let hosts = view.all_speakers().take_while(move |_| is_loading);
    hosts.filter_map(move |host| {
        let failed = view.session(host).report.failed_loads?;
        (failed.restore == view.run_state.restore() && view.is_alive(host))
            .then_some((host, failed))
    })
}

fn describe(view: View, hosts: &[HostId]) -> String {
    let name = |&host: &HostId| view.run_state.assignments().host(host).name.as_str();
    let names = Vec::from_iter(hosts.iter().take(HOSTS_NAMED_MAX).map(name)).join(", ");
    format!(
        "the checkpoint of step {} has another digest than it was saved with when it is loaded on {names}{}",
        view.run_state.restored_from(),
        if hosts.len() > HOSTS_NAMED_MAX { " and others" } else { "" },
    )
}

pub(crate) fn warning(view: View) -> Option<String> {
    let hosts = Vec::from_iter(failures(view).map(|(host, _)| host));
    (!hosts.is_empty()).then(|| describe(view, &hosts))
}

/// Halts the run if a rank has failed on two machines, or on two hosts of the only one, and no other
/// host has that rank or is still trying to get it.
pub(crate) fn halt(view: View) -> Option<Entry> {
    let assignments = view.run_state.assignments();
    let mut lanes = BTreeMap::<Rank, Vec<HostId>>::new();
    for (host, failed) in failures(view).filter(|(_, it)| it.is_lasting()) {
        lanes.entry(failed.rank).or_default().push(host);
    }
    let may_be_there = |host| {
        matches!(view.presence(host), Presence::Alive | Presence::Awaited)
            && !view.is_dismissed(host)
    };
    let present = || assignments.hosts().map(|(host, _)| host).filter(|&it| may_be_there(it));
    let machines = |hosts: &mut dyn Iterator<Item = HostId>| {
        BTreeSet::from_iter(hosts.map(|it| assignments.host(it).machine)).len()
    };
    let (_, failed) = lanes.into_iter().find(|(rank, failed)| {
        let may_succeed = |host| {
            let has_rank =
                assignments.host(host).role.target_slot().is_some_and(|it| it.rank == *rank);
            (has_rank || view.copy(host) == Some(*rank)) && !failed.contains(&host)
        };
        failed.len() >= 2
            && !present().any(may_succeed)
            && machines(&mut failed.iter().copied()) >= machines(&mut present()).min(2)
    })?;
    Some(Entry::End(Ending::Failed(Refusal::bad_script(
        describe(view, &failed),
        "loading a state must give exactly that state, also in a process that has trained: look at \
         the optimizer, at hooks, and at load_state_dict and set_extra_state in the script",
    ))))
}
