//! What a fault does, at the moment it strikes and when it is over.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spareline_protocol::HostId;

use super::{Event, Run};
use crate::{Fault, Kind, Loss, Target};

impl Run<'_> {
    pub(super) fn inject(&mut self, fault: &Fault, seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let left_s = rng.random::<f64>() * self.plan.period_s();
        let (mut hosts, mut coordinators) = (BTreeSet::new(), Vec::new());
        for &target in &fault.targets {
            hosts.extend(self.fleet.resolve(target, rng));
            coordinators.extend(self.coordinators.resolve(target, rng));
        }
        if fault.targets.contains(&Target::AllDisks) {
            self.disks_lost_s = self.trained_s;
        }
        if fault.targets.contains(&Target::Blackout) {
            self.restore();
            self.interrupt();
        }
        if !coordinators.is_empty() {
            self.fail_coordinators(fault, coordinators);
        }
        match fault.kind {
            _ if hosts.is_empty() => {}
            Kind::Slow { factor } if self.plan.tolerates(factor) => {
                let until_s = self.now_s + fault.for_s;
                self.slowdowns.push((until_s, self.plan.slow_by_s(factor)));
                self.schedule(until_s, Event::Resume);
            }
            _ => self.fail_hosts(fault, Vec::from_iter(hosts), left_s),
        }
    }

    fn fail_coordinators(&mut self, fault: &Fault, failed: Vec<usize>) {
        // A leader whose connections close is replaced within milliseconds.
        if self.coordinators.inject(&failed) && fault.kind != Kind::Crash {
            self.stall(Loss::Stalls, self.plan.costs.failover_s);
        }
        self.schedule(self.now_s + fault.for_s, Event::RepairCoordinators(failed, fault.kind));
    }

    pub(super) fn repair_coordinators(&mut self, repaired: &[usize], kind: Kind) {
        if self.coordinators.repair(repaired) {
            let costs = &self.plan.costs;
            self.stall(
                Loss::Paused,
                if kind == Kind::Crash { costs.gate_s } else { costs.failover_s },
            );
        }
    }

    fn fail_hosts(&mut self, fault: &Fault, hosts: Vec<HostId>, left_s: f64) {
        let training = self.fleet.occupancy.training.len();
        for &host in &hosts {
            if let Some(slot) = self.fleet.inject(host) {
                self.fleet.occupancy.training.remove(slot.group);
                self.rejoining.remove(&slot.group);
            }
            if fault.kind == Kind::Crash {
                self.fleet.blocks[host.index()].holds = None;
            }
        }
        if self.fleet.occupancy.training.len() < training {
            self.stall(Loss::Stalls, self.plan.stall_s(fault.kind, left_s));
            self.interrupt();
        }
        let noticed_s = self.now_s + self.plan.replacement_s(fault.kind, left_s);
        self.schedule(noticed_s, Event::Notice(hosts.clone()));
        self.schedule(self.now_s + fault.for_s, Event::RepairHosts(hosts));
    }

    pub(super) fn repair_hosts(&mut self, hosts: Vec<HostId>) {
        let mut touched = BTreeSet::new();
        for host in hosts {
            if let Some(slot) = self.fleet.repair(host) {
                self.resync(host);
                touched.insert(slot.group);
            }
        }
        self.place(touched);
    }
}
