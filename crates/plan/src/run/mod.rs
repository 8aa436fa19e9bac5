//! One run under one spare policy, played from event to event.

mod fleet;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spareline_protocol::{GroupId, GroupSet, HostId, RunSpec};

use self::fleet::Fleet;
use crate::losses::{Meter, Series};
use crate::rollback::Interruption;
use crate::{DAY_S, Fault, Kind, Loss, Plan, Policy, Target};

pub(crate) struct Record {
    pub meter: Meter,
    pub spares: Series,
    pub spares_min: usize,
    pub groups_at_end: usize,
    pub interruptions: Vec<Interruption>,
}

enum Event<'a> {
    /// With the seed of its draws, so that it strikes alike under every policy.
    Strike(&'a Fault, u64),
    Notice(Vec<HostId>),
    Repair(Vec<HostId>),
    Rejoin(GroupId),
    /// A stall is over.
    Resume,
}

struct Run<'a> {
    plan: &'a Plan,
    fleet: Fleet<'a>,
    now_s: f64,
    /// By the bits of the time, which sort as the time does, then in the order of scheduling.
    agenda: BTreeMap<(u64, u64), Event<'a>>,
    scheduled: u64,
    broken: GroupSet,
    /// The groups that are whole but not yet in the roster, and when they will be.
    rejoining: BTreeMap<GroupId, f64>,
    /// Until when all groups stand still, for each reason.
    stalls: BTreeMap<Loss, f64>,
    restore_due: bool,
    record: Record,
}

pub(crate) fn play(plan: &Plan, policy: Policy, faults: &[Fault]) -> Record {
    let spec = RunSpec { borrow_spares: policy == Policy::Borrow, ..plan.cluster.spec() };
    let run_s = plan.days * DAY_S;
    let mut run = Run {
        plan,
        fleet: Fleet::new(&spec, &plan.cluster, policy),
        now_s: 0.0,
        agenda: BTreeMap::new(),
        scheduled: 0,
        broken: GroupSet::default(),
        rejoining: BTreeMap::new(),
        stalls: BTreeMap::new(),
        restore_due: false,
        record: Record {
            meter: Meter::new(run_s),
            spares: Series::new(run_s),
            spares_min: plan.cluster.spares(),
            groups_at_end: 0,
            interruptions: Vec::new(),
        },
    };
    let mut seeds = StdRng::seed_from_u64(plan.seed.rotate_left(32) ^ 1);
    for fault in faults {
        run.schedule(fault.at_s, Event::Strike(fault, seeds.random()));
    }
    while let Some(((bits, _), event)) = run.agenda.pop_first()
        && f64::from_bits(bits) < run_s
    {
        run.advance(f64::from_bits(bits));
        run.handle(event);
    }
    run.advance(run_s);
    Record { groups_at_end: run.fleet.floor.training.len(), ..run.record }
}

impl<'a> Run<'a> {
    fn schedule(&mut self, at_s: f64, event: Event<'a>) {
        self.scheduled += 1;
        self.agenda.insert((at_s.max(self.now_s).abs().to_bits(), self.scheduled), event);
    }

    /// Books the time up to the next event, during which nothing changes.
    fn advance(&mut self, to_s: f64) {
        let (from_s, floor) = (self.now_s, &self.fleet.floor);
        let Record { meter, spares, spares_min, .. } = &mut self.record;
        let (groups, training) = (floor.spec.groups as usize, floor.training.len());
        let stall = self.stalls.iter().rev().find(|&(_, &until_s)| until_s > from_s);
        if let Some((&loss, _)) = stall {
            meter.lose(loss, from_s, to_s, 1.0);
        } else if training < floor.spec.min_groups as usize {
            meter.lose(Loss::Paused, from_s, to_s, 1.0);
        } else {
            let (out, broken) = (groups - training, self.broken.len());
            meter.lose(Loss::NoSpare, from_s, to_s, broken as f64 / groups as f64);
            meter.lose(Loss::Rejoining, from_s, to_s, (out - broken) as f64 / groups as f64);
        }
        spares.add(from_s, to_s, floor.spares.len() as f64);
        *spares_min = floor.spares.len().min(*spares_min);
        self.now_s = to_s;
    }

    fn handle(&mut self, event: Event<'a>) {
        match event {
            Event::Strike(fault, seed) => self.strike(fault, &mut StdRng::seed_from_u64(seed)),
            Event::Notice(hosts) => {
                hosts.iter().for_each(|&host| self.fleet.condemn(host));
                let seats = hosts.iter().filter_map(|host| self.fleet.machines[host.index()].seat);
                self.place(seats.map(|slot| slot.group).collect());
            }
            Event::Repair(hosts) => {
                let mut touched = BTreeSet::new();
                for host in hosts {
                    if let Some(slot) = self.fleet.repair(host) {
                        self.resync(host);
                        touched.insert(slot.group);
                    }
                }
                self.place(touched);
            }
            Event::Rejoin(group) if self.rejoining.get(&group) == Some(&self.now_s) => {
                self.rejoining.remove(&group);
                self.fleet.floor.training.insert(group);
            }
            Event::Rejoin(_) | Event::Resume => {}
        }
    }

    fn strike(&mut self, fault: &Fault, dice: &mut StdRng) {
        let plan = self.plan;
        let left_s = dice.random::<f64>() * plan.period_s();
        let mut hosts = BTreeSet::new();
        for &target in &fault.targets {
            match target {
                Target::Leader => self.stall(Loss::Stalls, plan.costs.failover_s),
                Target::Coordinators => {
                    self.stall(Loss::Paused, fault.for_s + plan.costs.failover_s);
                }
                Target::Blackout => {
                    self.stall(Loss::Restores, plan.restore_from_disks(dice.random()).total_s);
                    self.interrupt();
                }
                _ => hosts.extend(self.fleet.resolve(target, dice)),
            }
        }

        let training = self.fleet.floor.training.len();
        for &host in &hosts {
            if let Some(slot) = self.fleet.strike(host) {
                self.fleet.floor.training.remove(slot.group);
                self.rejoining.remove(&slot.group);
            }
            if fault.kind == Kind::Crash {
                self.fleet.machines[host.index()].holds = None;
            }
        }
        if self.fleet.floor.training.len() < training {
            self.stall(Loss::Stalls, plan.stall_s(fault.kind, left_s));
            self.interrupt();
        }
        let hosts = Vec::from_iter(hosts);
        let noticed_s = self.now_s + plan.replacement_s(fault.kind, left_s);
        self.schedule(noticed_s, Event::Notice(hosts.clone()));
        self.schedule(self.now_s + fault.for_s, Event::Repair(hosts));
    }

    fn stall(&mut self, loss: Loss, for_s: f64) {
        let until_s = self.stalls.entry(loss).or_default();
        *until_s = until_s.max(self.now_s + for_s);
        self.schedule(self.now_s + for_s, Event::Resume);
    }

    fn whole_groups(&self) -> u32 {
        self.plan.cluster.groups - self.broken.len() as u32
    }

    fn interrupt(&mut self) {
        let interruption = Interruption { at_s: self.now_s, whole_groups: self.whole_groups() };
        self.record.interruptions.push(interruption);
    }

    /// Lets placement fill what it can, after a change to the `touched` groups or to the pool.
    fn place(&mut self, mut touched: BTreeSet<GroupId>) {
        for to in self.fleet.floor.fill() {
            touched.extend(self.fleet.apply(to).map(|vacated| vacated.group));
            touched.insert(to.slot.group);
            let machine = &mut self.fleet.machines[to.host.index()];
            if machine.holds != Some(to.slot.rank) {
                self.resync(to.host);
            }
            let ready_s = &mut self.fleet.machines[to.host.index()].ready_s;
            *ready_s = ready_s.max(self.now_s + self.plan.cluster.spare_warmup_s);
        }
        touched.into_iter().for_each(|group| self.review(group));
        self.restore_if_due();

        // A run that rolls back starts with the groups that are whole when its restart ends.
        let whole_groups = self.whole_groups();
        if let Some(last) = self.record.interruptions.last_mut() {
            if self.now_s <= last.at_s + self.plan.rollback.restart_s {
                last.whole_groups = whole_groups;
            } else if (last.whole_groups + 1..=whole_groups).contains(&self.plan.cluster.min_groups)
            {
                self.interrupt();
            }
        }
    }

    fn resync(&mut self, host: HostId) {
        let machine = &mut self.fleet.machines[host.index()];
        machine.holds = machine.seat.map(|slot| slot.rank);
        machine.ready_s = self.now_s + self.plan.resync_s();
    }

    fn review(&mut self, group: GroupId) {
        if self.fleet.is_broken(group) {
            self.broken.insert(group);
        } else {
            self.broken.remove(group);
        }
        match self.fleet.ready_s(group) {
            _ if self.fleet.floor.training.contains(group) => {}
            Some(ready_s) => {
                let at_s =
                    ready_s.max(self.now_s) + self.plan.costs.rejoin_steps * self.plan.period_s();
                self.rejoining.insert(group, at_s);
                self.schedule(at_s, Event::Rejoin(group));
            }
            None => _ = self.rejoining.remove(&group),
        }
    }

    /// A restore is due once a lane has lost its state, and begins once there is a quorum.
    fn restore_if_due(&mut self) {
        let now_s = self.now_s;
        let restoring = self.stalls.get(&Loss::Restores).is_some_and(|&until_s| until_s > now_s);
        self.restore_due |=
            !restoring && self.fleet.floor.training.is_empty() && self.fleet.lacks_a_slice(now_s);
        if self.restore_due && self.rejoining.len() >= self.plan.cluster.min_groups as usize {
            self.restore_due = false;
            self.stall(Loss::Restores, self.plan.restore_from_disks(0.5).total_s);
        }
    }
}
