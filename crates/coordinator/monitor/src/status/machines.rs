//! The machines that an operator should look at first, and where the time of a step goes.

use std::collections::BTreeMap;

use spareline_coordinator_core::{
    leader::{Observations, View},
    run_state::RunState,
};
use spareline_protocol::{HostId, HostPhase, MachineId};

use super::{PhaseTime, Status, Suspect};

const SUSPECTS_MAX: usize = 256;
/// A host that is late by less than this part of a step is not named.
const LATENESS_MIN: f64 = 0.02;
/// In the ranking, one eviction weighs as much as this part of each step.
const LATENESS_PER_EVICTION: f64 = 0.01;
/// A host that was evicted as too slow has no lateness until it works again. It weighs this much
/// more, so that the noise of healthy hosts does not hide it.
const LATENESS_OF_A_STRAGGLER: f64 = 0.1;
const PHASES: [(HostPhase, &str); 6] = [
    (HostPhase::LoadBatch, "load_batch"),
    (HostPhase::Compute, "compute"),
    (HostPhase::Reduce, "reduce"),
    (HostPhase::Snapshot, "snapshot"),
    (HostPhase::Update, "update"),
    (HostPhase::UserCode, "user_code"),
];

#[derive(Clone, Copy, Default)]
struct Figures {
    lateness: f64,
    evictions: u32,
    is_straggler: bool,
}

impl Figures {
    fn weight(self) -> f64 {
        self.lateness
            + f64::from(self.evictions) * LATENESS_PER_EVICTION
            + f64::from(self.is_straggler) * LATENESS_OF_A_STRAGGLER
    }
}

/// Fills in the suspects, the versions and the cordons. Only a leader has `observations`.
pub fn rank_machines(
    status: &mut Status,
    run_state: &RunState,
    observations: Option<&Observations>,
) {
    let assignments = run_state.assignments();
    let mut hosts = BTreeMap::<HostId, Figures>::new();
    for (&host, &count) in run_state.annals().faults_by_host() {
        let is_straggler = assignments.slowness(host).is_some_and(|it| it.retried_after.is_none());
        hosts.insert(host, Figures { lateness: 0.0, evictions: count, is_straggler });
    }
    let lateness = observations.into_iter().flat_map(Observations::lateness);
    for (host, lateness) in lateness.filter(|it| it.1 >= LATENESS_MIN) {
        hosts.entry(host).or_default().lateness = lateness;
    }
    let versions =
        BTreeMap::from_iter(observations.into_iter().flat_map(Observations::unusual_versions));
    let mut machines: BTreeMap<MachineId, (Figures, Option<HostId>)> =
        versions.keys().map(|&it| (it, Default::default())).collect();
    for (&host, own) in &hosts {
        let (all, worst) = machines.entry(assignments.host(host).machine).or_default();
        *all = Figures {
            lateness: all.lateness.max(own.lateness),
            evictions: all.evictions + own.evictions,
            is_straggler: all.is_straggler || own.is_straggler,
        };
        *worst = worst.filter(|it| hosts[it].weight() >= own.weight()).or(Some(host));
    }
    let (mut ranked, names) = (Vec::from_iter(machines), assignments.machine_names());
    ranked.sort_by(|(_, a), (_, b)| b.0.weight().total_cmp(&a.0.weight()));
    status.suspects.extend(ranked.into_iter().take(SUSPECTS_MAX).map(
        |(machine, (figures, worst))| {
            let (domain, name) = names[machine.index()];
            Suspect {
                machine: name.into(),
                domain: assignments.domain_name(domain).into(),
                worst_host: worst.map(|it| assignments.host(it).name.clone()),
                lateness: figures.lateness,
                evictions: figures.evictions,
                versions: versions.get(&machine).map(|&it| it.into()),
            }
        },
    ));
    status.versions = observations.and_then(Observations::usual_versions).map(Into::into);
    status.cordons = run_state.cordons().iter().cloned().collect();
}

/// What the hosts' latest heartbeats say about the phases that they have been through.
pub(super) fn phase_times(view: View) -> Vec<PhaseTime> {
    let groups = Vec::from_iter(view.phase_times());
    let of = |(phase, name): (_, &str)| {
        let mut times = Vec::from_iter(groups.iter().filter_map(|it| it.get(phase)));
        times.sort_unstable();
        let (slowest, median) = (times.last()?, times[(times.len() - 1) / 2]);
        Some(PhaseTime {
            phase: name.into(),
            median_s: median.as_secs_f64(),
            slowest_s: slowest.as_secs_f64(),
        })
    };
    PHASES.into_iter().filter_map(of).collect()
}
