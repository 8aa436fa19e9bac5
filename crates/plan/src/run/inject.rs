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
        let Some(&first) = hosts.first() else { return };
        if !fault.kind.is_fatal() {
            self.record.troubles.slowdowns.push(Fault { at_s: self.now_s, ..fault.clone() });
        }
        let (hosts, until_s) = (Vec::from_iter(hosts), self.now_s + fault.for_s);
        match fault.kind {
            Kind::Delay => self.delay(first, fault.for_s),
            Kind::Slow { factor } if self.plan.tolerates(factor) => {
                let ends_s = until_s.min(self.now_s + self.plan.borne_s(factor));
                self.slowdowns.push((ends_s, self.plan.slow_by_s(factor)));
                let event =
                    if ends_s < until_s { Event::Swap(hosts, until_s) } else { Event::Resume };
                self.schedule(ends_s, event);
            }
            kind => {
                if self.fail_hosts(kind, hosts, left_s, until_s) && kind.is_fatal() {
                    self.interrupt();
                }
            }
        }
    }

    /// A host that is later than the leader allows keeps its slot, but its group must rejoin.
    fn delay(&mut self, host: HostId, by_s: f64) {
        let training = &mut self.fleet.occupancy.training;
        let block = &mut self.fleet.blocks[host.index()];
        let Some(slot) = block.assignment.filter(|it| training.contains(it.group)) else { return };
        if by_s <= self.plan.allowance_s()
            || training.len() <= self.plan.cluster.min_groups as usize
        {
            return self.stall(Loss::Delays, by_s);
        }
        training.remove(slot.group);
        block.ready_s = self.now_s + by_s + self.plan.resync_s();
        self.late.insert(slot.group);
        self.stall(Loss::Delays, self.plan.stall_s(Kind::Delay, self.plan.period_s()));
        self.review(slot.group);
    }

    /// A swap is charged as a crash at the beginning of a step.
    pub(super) fn swap(&mut self, hosts: Vec<HostId>, until_s: f64) {
        self.fail_hosts(Kind::Crash, hosts, self.plan.period_s(), until_s);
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

    /// Returns whether a group that was training is lost.
    fn fail_hosts(&mut self, kind: Kind, hosts: Vec<HostId>, left_s: f64, until_s: f64) -> bool {
        let training = self.fleet.occupancy.training.len();
        for &host in &hosts {
            if let Some(slot) = self.fleet.inject(host) {
                self.fleet.occupancy.training.remove(slot.group);
                self.rejoining.remove(&slot.group);
                self.late.remove(slot.group);
            }
            if kind == Kind::Crash {
                self.fleet.blocks[host.index()].holds = None;
            }
        }
        let loses_a_group = self.fleet.occupancy.training.len() < training;
        if loses_a_group {
            self.stall(Loss::Stalls, self.plan.stall_s(kind, left_s));
        }
        let noticed_s = self.now_s + self.plan.replacement_s(kind, left_s);
        self.schedule(noticed_s, Event::Notice(hosts.clone()));
        self.schedule(until_s, Event::RepairHosts(hosts));
        loses_a_group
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
