//! The machines that an operator should look at first, and where the time of a step goes.

use std::{collections::BTreeMap, time::Duration};

use spareline_coordinator_core::{
    leader::{Leader, Observations, StepTimings},
    run_state::{Evidence, RunState},
};
use spareline_protocol::{HostId, MachineId, StepPhase};

use super::{PhaseTime, Remedy, Status, Suspect};

const SUSPECTS_MAX: usize = 256;
/// A host that is late by less than this part of a step is not named.
const LATENESS_MIN: f64 = 0.02;
/// In the ranking, one eviction weighs as much as this part of each step.
const LATENESS_PER_EVICTION: f64 = 0.01;
/// A host that was evicted as too slow has no lateness until it works again. It weighs this much
/// more, so that the noise of healthy hosts does not hide it.
const LATENESS_OF_A_STRAGGLER: f64 = 0.1;

#[derive(Clone, Copy, Default)]
struct Figures {
    lateness: f64,
    /// By [`StepPhase`], what its delays have cost.
    costs: [Duration; StepPhase::ALL.len()],
    evictions: u32,
    is_straggler: bool,
    remedy: Option<Remedy>,
}

impl Figures {
    fn weight(self) -> f64 {
        self.lateness
            + f64::from(self.evictions) * LATENESS_PER_EVICTION
            + f64::from(self.is_straggler) * LATENESS_OF_A_STRAGGLER
    }
}

/// Fills in the suspects, the versions and the cordons. Only a `leader` knows the first two in full.
pub fn rank_machines(status: &mut Status, run_state: &RunState, leader: Option<&Leader>) {
    let observations = leader.map(Leader::observations);
    let assignments = run_state.assignments();
    let mut hosts = BTreeMap::<HostId, Figures>::new();
    for (&host, &count) in run_state.annals().faults_by_host() {
        let is_straggler = assignments.slowness(host).is_some_and(|it| it.retried_after.is_none());
        hosts.insert(host, Figures { evictions: count, is_straggler, ..Figures::default() });
    }
    // The ranks of a slow machine take turns at being their group's slowest, so they count together.
    let accounts =
        Vec::from_iter(leader.into_iter().flat_map(|it| it.timings().ledger().accounts()));
    let crew =
        |host| (assignments.host(host).machine, assignments.host(host).slot().map(|it| it.group));
    let mut crews = BTreeMap::<_, f64>::new();
    accounts.iter().for_each(|(host, it)| *crews.entry(crew(*host)).or_default() += it.lateness);
    crews.retain(|_, lateness| *lateness >= LATENESS_MIN);
    for (host, account) in accounts.into_iter().filter(|it| crews.contains_key(&crew(it.0))) {
        let figures = hosts.entry(host).or_default();
        (figures.lateness, figures.costs) = (account.lateness, account.costs);
    }
    for (host, phase, cost, remedy) in remedies(run_state, leader) {
        let figures = hosts.entry(host).or_default();
        (figures.costs, figures.remedy) = (Default::default(), Some(remedy));
        figures.costs[phase as usize] = cost;
    }
    let versions =
        BTreeMap::from_iter(observations.into_iter().flat_map(Observations::unusual_versions));
    let mut machines: BTreeMap<MachineId, (Figures, Option<HostId>)> =
        versions.keys().map(|&it| (it, Default::default())).collect();
    for (&host, own) in &hosts {
        let (all, worst) = machines.entry(assignments.host(host).machine).or_default();
        *all = Figures {
            lateness: all.lateness.max(crews.get(&crew(host)).copied().unwrap_or_default()),
            costs: std::array::from_fn(|nth| all.costs[nth] + own.costs[nth]),
            evictions: all.evictions + own.evictions,
            is_straggler: all.is_straggler || own.is_straggler,
            remedy: all.remedy.or(own.remedy),
        };
        *worst = worst.filter(|it| hosts[it].weight() >= own.weight()).or(Some(host));
    }
    let (mut ranked, names) = (Vec::from_iter(machines), assignments.machine_names());
    ranked.sort_by(|(_, a), (_, b)| b.0.weight().total_cmp(&a.0.weight()));
    status.suspects.extend(ranked.into_iter().take(SUSPECTS_MAX).map(
        |(machine, (figures, worst))| {
            let (domain, name) = names[machine.index()];
            let cost: Duration = figures.costs.iter().sum();
            Suspect {
                machine: name.into(),
                domain: assignments.domain_name(domain).into(),
                worst_host: worst.map(|it| assignments.host(it).name.clone()),
                lateness: figures.lateness,
                late_in: StepPhase::ALL
                    .into_iter()
                    .max_by_key(|&it| figures.costs[it as usize])
                    .filter(|_| !cost.is_zero()),
                cost_s: cost.as_secs_f64(),
                remedy: figures.remedy,
                evictions: figures.evictions,
                versions: versions.get(&machine).map(|&it| it.into()),
            }
        },
    ));
    status.versions = observations.and_then(Observations::usual_versions).map(Into::into);
    status.cordons = run_state.cordons().iter().cloned().collect();
}

/// The hosts that have cost more than a swap, with the phase and that cost. A host's latest comes last.
fn remedies(
    run_state: &RunState,
    leader: Option<&Leader>,
) -> Vec<(HostId, StepPhase, Duration, Remedy)> {
    let assignments = run_state.assignments();
    let past = run_state.faults().iter().filter_map(|it| {
        let (host, Evidence::Delayed { phase, cost, .. }) = (it.fault.host, it.fault.evidence)
        else {
            return None;
        };
        let remedy = match assignments.host(host).slot() {
            None if assignments.slowness(host)?.is_cleared() => Remedy::Cleared,
            None => Remedy::Swapped,
            Some(_) if assignments.host(host).is_blamed_for_slowness() => Remedy::LeftOut,
            Some(_) => return None,
        };
        Some((host, phase, cost, remedy))
    });
    let present = leader.into_iter().flat_map(Leader::verdicts).filter_map(|it| {
        let remedy =
            match assignments.replacements().contains_key(&assignments.host(it.host).slot()?) {
                true => Remedy::Swapping,
                false if it.is_put_off => Remedy::PutOff,
                false => Remedy::NoSpare,
            };
        Some((it.host, it.phase, it.cost, remedy))
    });
    past.chain(present).collect()
}

/// The phases of the latest step whose times are all known.
pub(super) fn phase_times(timings: &StepTimings) -> Vec<PhaseTime> {
    let step = timings.steps().iter().rfind(|it| it.is_complete());
    let of = |phase: StepPhase| {
        Some(PhaseTime {
            phase: phase.name().into(),
            mean_s: step?.mean.get(phase).as_secs_f64(),
            slowest_s: step?.longest[phase as usize].map_or(0.0, |it| it.0.as_secs_f64()),
        })
    };
    StepPhase::ALL.into_iter().filter_map(of).collect()
}
