//! Converts a scenario to a plan, so that the planner's projection can be compared with the drill.

use spareline_node::Moment;
use spareline_plan::{
    Cluster, Costs, Fault, Kind, Network, Overhead, Plan, ProcessGroups, Rates, Target as Aim,
};
use spareline_protocol::DomainId;

use crate::scenario::{Action, Disk, Scenario, Target};
use crate::schedule::{ScheduledFault, scheduled_faults};

/// The link of a scenario without a cap: so fast that the host is the limit.
const LOOPBACK_GBIT: f64 = 100.0;
/// A drill's folders, and its store unless that has a cap.
const DISK_GB_S: f64 = 2.0;
/// A simulated host starts at once. This is how long the leader takes to decide on a restore.
const START_S: f64 = 1.2;
/// Slots, and the seconds that a step took beyond the ideal one. Measured with every host on one
/// 32-core machine: `scenarios/one-group.toml`, `scenarios/steady.toml`, `scenarios/kestrel.toml`.
const STEP_OVERHEADS_S: [(usize, f64); 3] = [(32, 0.009), (384, 0.03), (3072, 0.11)];

impl Scenario {
    /// The scenario's cluster, and its faults at the times at which a drill would inject them.
    ///
    /// Random targets are drawn again. Of the moments that a fault can wait for, only a checkpoint
    /// is modelled.
    pub fn to_plan(&self) -> (Plan, Vec<Fault>) {
        let (spec, base) = (self.spec(), Plan::default());
        let step_s = self.description().ideal_step_s().unwrap_or_default().max(1e-6);
        let capped = |mbit: u64, per_unit: f64| (mbit > 0).then(|| mbit as f64 / per_unit);
        let link_gbit = capped(spec.link_mbit, 1e3).unwrap_or(LOOPBACK_GBIT);
        let cluster = Cluster {
            coordinators: self.cluster.coordinators,
            groups: spec.groups,
            hosts_per_group: spec.hosts_per_group,
            hosts_per_domain: spec.hosts_per_domain,
            spares_per_domain: self.cluster.spares_per_domain,
            hosts_per_machine: spec.hosts_per_block.unwrap_or(1),
            hosts_per_block: spec.hosts_per_block.unwrap_or(1),
            min_groups: spec.min_groups,
            borrow_spares: spec.borrow_spares,
            borrowed_link_s: 0.0,
            state_gb: self.model.parameters as f64 * 12e-9,
            gradient_fraction: 1.0 / 3.0,
            step_s,
            process_groups: ProcessGroups::Proxy,
            stored_sums: spec.stored_sums,
            checkpoint_every_steps: spec.checkpoint_every_steps,
            start_s: START_S,
            spare_warmup_s: self.cluster.spare_warmup_s,
            link_gbit,
            ethernet_gbit: link_gbit,
            disk_gb_s: DISK_GB_S,
            store_gb_s: capped(spec.store_mbit, 8e3).unwrap_or(DISK_GB_S),
            ..base.cluster
        };
        // Simulated hosts keep their connections open, resync in chunks, and are not checked.
        let mut costs = Costs {
            reconnect_s: 0.0,
            reconnect_fraction: 1.0,
            rendezvous_s: 0.0,
            transfer_fraction: 0.0,
            check_steps: 0.0,
            warmup_passes: 0.0,
            ..base.costs
        };
        costs.bulk_gb_s = costs.bulk_gb_s.min(capped(spec.resync_mbit, 8e3).unwrap_or(f64::MAX));
        let seconds = self.run.seconds.or(self.run.steps.map(|steps| steps as f64 * step_s));
        let (name, days) = (self.name.clone(), seconds.unwrap_or_default() / 86_400.0);
        let overhead = Overhead::of(step_overhead_s(spec.slot_count()));
        let plan = Plan {
            name,
            seed: self.seed,
            days,
            cluster,
            network: Network { groups_per_pod: 0, ..base.network },
            overhead,
            costs,
            faults: Rates::NONE,
            ..base
        };
        (plan, scheduled_faults(self).iter().filter_map(fault).collect())
    }
}

/// Interpolates between the measured sizes, and keeps to the nearest beyond them.
fn step_overhead_s(slots: usize) -> f64 {
    let rises = STEP_OVERHEADS_S.array_windows().map(|&[(from, low), (to, high)]| {
        (high - low) * (slots.clamp(from, to) - from) as f64 / (to - from) as f64
    });
    STEP_OVERHEADS_S[0].1 + rises.sum::<f64>()
}

/// `None` for what is meant to cost no throughput.
fn fault(ScheduledFault { fault, due, .. }: &ScheduledFault) -> Option<Fault> {
    let is_among_hosts =
        !fault.from.is_empty() && !fault.from.iter().any(|side| side.can_be_coordinator());
    let kind = match fault.action {
        Action::Kill | Action::Flip | Action::Nan | Action::Miscompute => Kind::Crash,
        Action::Isolate if is_among_hosts => Kind::BrokenLink,
        Action::Pause | Action::Isolate => Kind::Silence,
        Action::Hang => Kind::Hang,
        Action::Slow => Kind::Slow { factor: fault.factor? },
        Action::BadBatch
        | Action::Corrupt
        | Action::DiskFull
        | Action::Drain
        | Action::StoreDown => return None,
    };
    // A host with a flipped bit is as good as new once it has resynced.
    let for_s = if fault.action == Action::Flip { Some(0.0) } else { fault.for_s };
    let mut targets: Vec<_> = fault.targets.iter().flat_map(|&target| aims(target)).collect();
    if fault.disk == Some(Disk::Empty) && targets.contains(&Aim::AllHosts) {
        targets.push(Aim::AllDisks);
    }
    Some(Fault {
        at_s: due.as_secs_f64(),
        kind,
        targets,
        for_s: for_s.unwrap_or(f64::INFINITY),
        awaits_save: fault.when == Some(Moment::Checkpoint),
    })
}

fn aims(target: Target) -> Vec<Aim> {
    match target {
        Target::Slot(slot) => vec![Aim::Slot(slot)],
        Target::Group(group) => vec![Aim::Group(group)],
        Target::Lane(rank) => vec![Aim::Lane(rank)],
        Target::Domain(domain) => vec![Aim::Domain(DomainId(domain))],
        Target::AnyHost | Target::ResyncSource => vec![Aim::AnySlot],
        Target::Joiner => vec![Aim::Joiner],
        Target::AnySpare => vec![Aim::AnySpare],
        Target::AnyDomain => vec![Aim::AnyDomain],
        Target::AllHosts => vec![Aim::AllHosts],
        Target::Coordinator(nth) => vec![Aim::Coordinator(nth)],
        Target::Leader => vec![Aim::Leader],
        Target::Follower => vec![Aim::Follower],
        Target::AnyCoordinator => vec![Aim::AnyCoordinator],
        Target::AllCoordinators => vec![Aim::AllCoordinators],
        Target::Everything => vec![Aim::AllHosts, Aim::AllCoordinators],
    }
}

#[cfg(test)]
mod tests {
    use spareline_plan::{Policy, Projection};

    use super::*;

    #[test]
    fn the_repack_drill_would_lose_three_groups_without_repacking() {
        let text = include_str!("../../../scenarios/repack.toml");
        let (plan, faults) = Scenario::parse(text, "repack.toml").unwrap().to_plan();
        let projection = Projection::new(plan, &faults).unwrap();
        assert_eq!(Policy::ALL.map(|policy| projection.outcome(policy).groups_at_end), [6, 5, 3]);
    }
}
