//! A discrete-event simulation of one run under one spare policy.

mod coordinators;
mod fleet;
mod inject;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spareline_protocol::{GroupId, GroupSet, HostId, RunSpec};

use self::{coordinators::Coordinators, fleet::Fleet};
use crate::losses::{Meter, Series};
use crate::rollback::{Interruption, Troubles};
use crate::saves::Saves;
use crate::{Fault, Kind, Loss, Plan, Policy, units::DAY_S};

pub(crate) struct Record {
    pub meter: Meter,
    pub spares: Series,
    pub spares_min: usize,
    pub groups_at_end: usize,
    pub troubles: Troubles,
}

enum Event<'a> {
    /// Injects a fault. The seed makes its random choices the same under every policy.
    Inject(&'a Fault, u64),
    /// The same, once a save is under way.
    AwaitSave(&'a Fault, u64),
    Notice(Vec<HostId>),
    /// Slow hosts make way for spares, and are out of use until that time.
    Swap(Vec<HostId>, f64),
    RepairHosts(Vec<HostId>),
    RepairCoordinators(Vec<usize>, Kind),
    Rejoin(GroupId),
    /// A stall or a slowdown is over.
    Resume,
}

struct Run<'a> {
    plan: &'a Plan,
    fleet: Fleet<'a>,
    coordinators: Coordinators,
    saves: Saves,
    now_s: f64,
    /// The committed steps, in seconds at the usual pace.
    trained_s: f64,
    /// How far training had come when the disks were last lost.
    disks_lost_s: f64,
    /// The number of groups in the last committed step.
    logged_groups: usize,
    /// Keyed by the bits of the time, which sort as the time does, and then by the order of
    /// scheduling.
    event_queue: BTreeMap<(u64, u64), Event<'a>>,
    scheduled: u64,
    broken: GroupSet,
    /// The groups with a block outside its domain.
    borrowers: GroupSet,
    /// The groups that are whole but not yet among the participants, and when they will be.
    rejoining: BTreeMap<GroupId, f64>,
    /// The groups that are out only because a host was late once.
    late: GroupSet,
    /// Until when all groups stand still, for each reason.
    stalls: BTreeMap<Loss, f64>,
    /// For each slow host that is not evicted: until when it lengthens the step, and by how much.
    slowdowns: Vec<(f64, f64)>,
    restore_due: bool,
    record: Record,
}

pub(crate) fn simulate(plan: &Plan, policy: Policy, faults: &[Fault]) -> Record {
    let spec = RunSpec { borrow_spares: policy == Policy::Borrow, ..plan.cluster.spec() };
    let run_s = plan.days * DAY_S;
    let mut run = Run {
        plan,
        fleet: Fleet::new(&spec, &plan.cluster, policy),
        coordinators: Coordinators::new(plan.cluster.coordinators),
        saves: Saves::new(plan),
        now_s: 0.0,
        trained_s: 0.0,
        disks_lost_s: 0.0,
        logged_groups: plan.cluster.groups as usize,
        event_queue: BTreeMap::new(),
        scheduled: 0,
        broken: GroupSet::default(),
        borrowers: GroupSet::default(),
        rejoining: BTreeMap::new(),
        late: GroupSet::default(),
        stalls: BTreeMap::new(),
        slowdowns: Vec::new(),
        restore_due: false,
        record: Record {
            meter: Meter::new(run_s),
            spares: Series::new(run_s),
            spares_min: plan.cluster.spares(),
            groups_at_end: 0,
            troubles: Troubles::default(),
        },
    };
    let mut seeds = StdRng::seed_from_u64(plan.seed.rotate_left(32) ^ 1);
    for fault in faults {
        let event = if fault.awaits_save { Event::AwaitSave } else { Event::Inject };
        run.schedule(fault.at_s, event(fault, seeds.random()));
    }
    while let Some(((bits, _), event)) = run.event_queue.pop_first()
        && f64::from_bits(bits) < run_s
    {
        run.advance(f64::from_bits(bits));
        run.handle(event);
    }
    run.advance(run_s);
    run.record.meter.lose_throughout(Loss::Overhead, plan.step_parts().total_s() / plan.period_s());
    Record { groups_at_end: run.fleet.occupancy.training.len(), ..run.record }
}

impl<'a> Run<'a> {
    fn schedule(&mut self, at_s: f64, event: Event<'a>) {
        self.scheduled += 1;
        self.event_queue.insert((at_s.max(self.now_s).abs().to_bits(), self.scheduled), event);
    }

    /// Accounts for the time up to the next event, during which nothing changes.
    fn advance(&mut self, to_s: f64) {
        let (from_s, occupancy) = (self.now_s, &self.fleet.occupancy);
        let Record { meter, spares, spares_min, troubles, .. } = &mut self.record;
        if self.borrowers.iter().any(|group| !self.broken.contains(group)) {
            troubles.borrowing_s += to_s - from_s;
        }
        let (groups, training) = (occupancy.spec.groups as usize, occupancy.training.len());
        let stall = self.stalls.iter().rev().find(|&(_, &until_s)| until_s > from_s);
        if let Some((&loss, _)) = stall {
            meter.lose(loss, from_s, to_s, 1.0);
        } else if training < occupancy.spec.min_groups as usize || !self.coordinators.has_majority()
        {
            meter.lose(Loss::Paused, from_s, to_s, 1.0);
        } else {
            let (out, broken) = (groups - training, self.broken.len());
            meter.lose(Loss::NoSpare, from_s, to_s, broken as f64 / groups as f64);
            meter.lose(Loss::Rejoining, from_s, to_s, (out - broken) as f64 / groups as f64);
            self.slowdowns.retain(|&(until_s, _)| until_s > from_s);
            let slowdown_s = self.slowdowns.iter().map(|&(_, by_s)| by_s).fold(0.0, f64::max);
            let is_borrowing =
                self.borrowers.iter().any(|group| occupancy.training.contains(group));
            let link_s = if is_borrowing { self.plan.cluster.borrowed_link_s } else { 0.0 };
            let share_s = self.plan.others_share_s(training);
            // An even share only makes up for the absent groups, which are counted above.
            let uneven_s = share_s - self.plan.period_s() * out as f64 / training as f64;
            let step_s = self.plan.period_s() + slowdown_s + link_s + share_s;
            for (loss, by_s) in [
                (Loss::SlowMachines, slowdown_s),
                (Loss::BorrowedLink, link_s),
                (Loss::UnevenShares, uneven_s),
            ] {
                meter.lose(loss, from_s, to_s, by_s / step_s * training as f64 / groups as f64);
            }
            if to_s > from_s {
                self.trained_s += (to_s - from_s) * self.plan.period_s() / step_s;
                self.logged_groups = training;
            }
        }
        let idle = occupancy.spares.len() * self.plan.cluster.hosts_per_block as usize;
        spares.add(from_s, to_s, idle as f64);
        *spares_min = idle.min(*spares_min);
        self.now_s = to_s;
    }

    fn handle(&mut self, event: Event<'a>) {
        match event {
            Event::Inject(fault, seed) => self.inject(fault, seed),
            Event::AwaitSave(fault, seed) => {
                let at_s = self.now_s + self.saves.until_mid_save_s(self.trained_s);
                self.schedule(at_s, Event::Inject(fault, seed));
            }
            Event::Notice(hosts) => {
                hosts.iter().for_each(|&host| self.fleet.mark_failed(host));
                let assigned_slots =
                    hosts.iter().filter_map(|host| self.fleet.blocks[host.index()].assignment);
                self.place(assigned_slots.map(|slot| slot.group).collect());
            }
            Event::Swap(hosts, until_s) => self.swap(hosts, until_s),
            Event::RepairHosts(hosts) => self.repair_hosts(hosts),
            Event::RepairCoordinators(repaired, kind) => self.repair_coordinators(&repaired, kind),
            Event::Rejoin(group) if self.rejoining.get(&group) == Some(&self.now_s) => {
                self.rejoining.remove(&group);
                self.fleet.occupancy.training.insert(group);
                let loss = if self.late.contains(group) { Loss::Delays } else { Loss::Stalls };
                self.late.remove(group);
                self.stall(loss, self.plan.return_s());
            }
            Event::Rejoin(_) | Event::Resume => {}
        }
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
        self.record.troubles.interruptions.push(interruption);
    }

    /// Lets placement fill what it can, after a change to the `touched` groups or to the pool.
    fn place(&mut self, mut touched: BTreeSet<GroupId>) {
        for to in self.fleet.occupancy.fill() {
            touched.extend(self.fleet.apply(to).map(|vacated| vacated.group));
            touched.insert(to.slot.group);
            let block = &mut self.fleet.blocks[to.host.index()];
            if block.holds != Some(to.slot.rank) {
                self.resync(to.host);
            }
            let ready_s = &mut self.fleet.blocks[to.host.index()].ready_s;
            *ready_s = ready_s.max(self.now_s + self.plan.warmup_s());
        }
        touched.into_iter().for_each(|group| self.review(group));
        self.restore_if_due();

        // A rival starts with the groups that are whole when its restart ends. The slower one's
        // restart is taken for both, which favours the quicker.
        let whole_groups = self.whole_groups();
        if let Some(last) = self.record.troubles.interruptions.last_mut() {
            if self.now_s <= last.at_s + self.plan.rollback.restart_s {
                last.whole_groups = whole_groups;
            } else if (last.whole_groups + 1..=whole_groups).contains(&self.plan.cluster.min_groups)
            {
                self.interrupt();
            }
        }
    }

    fn resync(&mut self, host: HostId) {
        let block = &mut self.fleet.blocks[host.index()];
        block.holds = block.assignment.map(|slot| slot.rank);
        // A transfer follows the warm-up, whereas chunks can travel during it.
        let begins_in_s = self.plan.transfer_s().map_or(0.0, |_| self.plan.warmup_s());
        block.ready_s = self.now_s + begins_in_s + self.plan.resync_s();
    }

    fn review(&mut self, group: GroupId) {
        for (set, is_member) in [
            (&mut self.broken, self.fleet.is_broken(group)),
            (&mut self.borrowers, self.fleet.has_borrowed(group)),
        ] {
            if is_member {
                set.insert(group);
            } else {
                set.remove(group);
            }
        }
        match self.fleet.ready_s(group) {
            _ if self.fleet.occupancy.training.contains(group) => {}
            Some(ready_s) => {
                let at_s = ready_s.max(self.now_s) + self.plan.rejoin_s();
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
        self.restore_due |= !restoring
            && self.fleet.occupancy.training.is_empty()
            && self.fleet.lacks_a_slice(now_s);
        if self.restore_due && self.rejoining.len() >= self.plan.cluster.min_groups as usize {
            self.restore_due = false;
            self.restore();
        }
    }

    /// Loads the newest checkpoint that is left, and redoes the steps since.
    fn restore(&mut self) {
        // The batches of absent groups are spread over the others, and a step waits for the
        // busiest.
        let rounds = self.logged_groups.div_ceil(self.whole_groups().max(1) as usize) as f64;
        let since_s = |taken_s: f64| self.trained_s - taken_s;
        let restore = match self.saves.on_disks_s(self.trained_s) {
            taken_s if taken_s >= self.disks_lost_s => {
                self.saves.restore_from_disks(since_s(taken_s), rounds)
            }
            _ => self
                .saves
                .restore_from_store(since_s(self.saves.in_store_s(self.trained_s)) * rounds),
        };
        self.stall(Loss::Restores, restore.total_s);
    }
}
