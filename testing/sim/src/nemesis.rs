//! Chooses faults.
//!
//! Each seed enables a random few kinds of fault, so that those kinds meet each other often. This
//! is known as swarm testing. Over half of the seeds draw their kinds from one subsystem's list.

use std::time::Duration;

use spareline_protocol::{Command, GroupId, LogId, PlanChange, Rank, Slot, Step};

use crate::{
    rng::SimRng,
    state::{
        fault::{Disk, Fault, Flaw},
        node::Node,
    },
    time::{ms, secs},
    world::World,
};

/// One more, if they all fell to one group, could make their host a straggler.
const LONG_BATCHES_MAX: usize = 4;

/// Returns faults that are to begin together. It may inflict others itself, and run the world.
type Kind = fn(&mut World) -> Vec<Fault>;

const AGAINST_TRAINING: &[Kind] = &[
    |world| [world.any_host()].map(|node| world.crash(node)).into(),
    |world| vec![Fault::Pause(world.any_host())],
    |world| world.any_hosts().into_iter().map(Fault::Pause).collect(),
    |world| vec![Fault::Pause(world.any_coordinator())],
    |world| [world.any_hosts()].map(|side| world.isolate(side)).into(),
    |world| [vec![world.any_coordinator()]].map(|side| world.isolate(side)).into(),
    World::split,
    |world| [world.any_host()].map(|node| world.cut_from_lane(node)).into(),
    World::cut_from_coordinator,
    |world| vec![Fault::Lag(world.any_node(), world.rng.between(ms(20), secs(2)))],
    |world| vec![Fault::Reset(world.any_node())],
    |world| {
        let ahead = world.rng.between(ms(1), secs(600));
        vec![Fault::Clock { node: world.any_node(), ahead, percent: world.rng.within(50..=200) }]
    },
    |world| vec![Fault::Hang { node: world.any_host(), is_deaf: world.rng.chance(0.5) }],
    |world| vec![Fault::HangInCollective(world.any_host())],
    |world| [world.any_host()].map(|node| world.dead_path(node)).into(),
    |world| vec![Fault::Slow(world.any_node(), world.rng.within(2..=20))],
    |world| vec![Fault::Flaky(world.any_host())],
    |world| vec![Fault::Flip(world.any_host())],
    |world| vec![Fault::Drain(world.any_host())],
    |world| vec![Fault::Terminate(world.any_node())],
    |world| world.any_hosts().into_iter().map(Fault::Terminate).collect(),
    |world| vec![Fault::StopInScript(world.any_host())],
    |world| vec![world.rng.pick(&[Fault::Hold, Fault::Hold, Fault::Stop])],
];

const AGAINST_GRADIENTS: &[Kind] = &[
    |world| vec![Fault::Nan(world.any_host())],
    |world| world.any_hosts().into_iter().map(Fault::Nan).collect(),
    |world| [world.any_host()].into_iter().filter_map(|node| world.miscompute(node)).collect(),
    |world| [world.any_slot().group].map(|group| world.bad_batch(group)).into(),
    |world| [world.any_slot().group].map(|group| world.bad_batch(group)).into(),
];

const AGAINST_DATA: &[Kind] = &[World::long_batch, World::long_batch, |_| vec![Fault::DataOutage]];

const AGAINST_LEADS: &[Kind] = &[
    |world| [world.any_section().0].map(|lead| world.crash(lead)).into(),
    |world| vec![Fault::Pause(world.any_section().0)],
    // It wakes up to a section that has another lead.
    |world| {
        let (lead, _) = world.any_section();
        world.inflict(Fault::Pause(lead), secs(40));
        Vec::new()
    },
    |world| {
        let (lead, _) = world.any_section();
        vec![world.cut(vec![lead], world.coordinator_nodes().collect())]
    },
    |world| [world.any_section()].map(|(lead, members)| world.cut(vec![lead], members)).into(),
    |world| vec![Fault::Lag(world.any_section().0, world.rng.between(ms(20), secs(2)))],
];

const AGAINST_THE_LOG: &[Kind] = &[
    |world| [world.any_coordinator()].map(|node| world.crash(node)).into(),
    World::crash_many,
    World::lose_a_vote,
    World::shift_partition,
    |world| {
        let node = world.any_coordinator();
        world.restart_with_bad_disk(node);
        Vec::new()
    },
    World::cut_between_coordinators,
    World::mute_leader,
    World::replace_hosts_by_strays,
    |_| vec![Fault::RaftNoise],
];

const AGAINST_CHECKPOINTS: &[Kind] = &[
    |world| world.any_hosts().into_iter().map(|node| world.crash(node)).collect(),
    |world| world.any_lane().into_iter().map(|node| world.crash(node)).collect(),
    World::blackout,
    World::wipe_hosts,
    |world| world.any_hosts().into_iter().map(Fault::Rot).collect(),
    |world| world.any_hosts().into_iter().map(Fault::DiskFull).collect(),
    |world| vec![world.rng.pick(&[Fault::StoreDown, Fault::StoreRot, Fault::StoreEmptied])],
    |_| vec![Fault::StoreAbsent],
    |_| vec![Fault::BadRead],
    World::black_out_with_latecomers,
    World::black_out_twice,
    World::lose_sums,
];

const CHANGES_OF_PLAN: &[Kind] = &[
    World::rewind,
    World::rewind,
    World::resize,
    World::resize,
    World::pin,
    World::hand_back_machines,
    World::change_settings,
    World::lose_sums,
    |world| {
        [world.any_checkpoint()].map(|it| world.change_plan(PlanChange::ConfirmSave(it))).concat()
    },
];

pub struct Nemesis {
    kinds: Vec<Kind>,
    lasting_max: Duration,
}

impl Nemesis {
    pub fn draw(rng: &mut SimRng, step_time: Duration) -> Self {
        let all =
            [AGAINST_TRAINING, AGAINST_GRADIENTS, AGAINST_THE_LOG, AGAINST_CHECKPOINTS].concat();
        let (log, checkpoints) = (AGAINST_THE_LOG, AGAINST_CHECKPOINTS);
        let list = rng.pick(&[&all, &all, &all, log, log, checkpoints, checkpoints]);
        let count = rng.pick(&[1, 2, 3, 4, 6, 12]);
        let mut kinds: Vec<_> = (0..count).map(|_| rng.pick(list)).collect();
        // Checks and retries take several rounds, which any other fault may interrupt.
        if rng.chance(0.15) {
            kinds.extend([(); 2].map(|()| rng.pick(AGAINST_GRADIENTS)));
        }
        if rng.chance(0.3) {
            kinds.extend((0..rng.within(1..=3)).map(|_| rng.pick(CHANGES_OF_PLAN)));
        }
        Self { kinds, lasting_max: rng.pick(&[secs(2), secs(8), secs(40)]) + step_time * 2 }
    }

    pub fn add_uneven_data(&mut self) {
        self.kinds.extend(AGAINST_DATA);
    }

    pub fn add_faults_of_leads(&mut self) {
        self.kinds.extend(AGAINST_LEADS);
    }

    pub fn strike(&self, world: &mut World) {
        let faults = world.rng.pick(&self.kinds)(world);
        let lasting = world.rng.between(self.lasting_max / 100, self.lasting_max);
        let spread = world.rng.between(ms(1), secs(3));
        for fault in faults {
            let lasting = lasting + world.rng.up_to(spread);
            world.inflict_within_budget(fault, lasting);
        }
    }
}

impl World {
    pub(crate) fn any_slot(&mut self) -> Slot {
        let group = GroupId(self.rng.within(0..=self.shape.spec.groups - 1));
        Slot { group, rank: Rank(self.rng.within(0..=self.shape.spec.hosts_per_group - 1)) }
    }

    /// Picks a host. It prefers assigned hosts, and the host that the log mentioned last.
    fn any_host(&mut self) -> Node {
        let (slot, any) = (self.any_slot(), Node(self.rng.index(self.hosts.len())));
        match self.rng.within(1..=4) {
            1 => self.checker.last_mentioned.unwrap_or(any),
            2 => any,
            _ => self.holder(slot).unwrap_or(any),
        }
    }

    /// A lead, and some of the ranks behind it.
    fn any_section(&mut self) -> (Node, Vec<Node>) {
        let (group, size) = (self.any_slot().group, self.shape.spec.ranks_per_relay() as usize);
        let members = self.members_of(group);
        if members.is_empty() {
            return (self.any_host(), members);
        }
        let section = self.rng.pick(&Vec::from_iter(members.chunks(size)));
        (section[0], section[1..].iter().copied().filter(|_| self.rng.chance(0.7)).collect())
    }

    fn any_lane(&mut self) -> Vec<Node> {
        let rank = self.any_slot().rank;
        self.shape.spec.lane(rank).filter_map(|slot| self.holder(slot)).collect()
    }

    pub(crate) fn members_of(&self, group: GroupId) -> Vec<Node> {
        self.shape.spec.members(group).filter_map(|slot| self.holder(slot)).collect()
    }

    fn any_hosts(&mut self) -> Vec<Node> {
        let (one, group) = (self.any_host(), self.any_slot().group);
        let domain = self.hosts[one.0].domain;
        match self.rng.within(1..=8) {
            1 => vec![one],
            2 => self.machine_of(one),
            3..=4 => self.host_nodes().filter(|node| self.hosts[node.0].domain == domain).collect(),
            5 => self.members_of(group),
            6 => self.any_lane(),
            7 => self.host_nodes().filter(|_| self.rng.chance(0.4)).collect(),
            _ => self.host_nodes().collect(),
        }
    }

    fn any_coordinator(&mut self) -> Node {
        let any = Node(self.hosts.len() + self.rng.index(self.coordinators.len()));
        self.leader().filter(|_| self.rng.chance(0.5)).unwrap_or(any)
    }

    fn any_node(&mut self) -> Node {
        if self.rng.chance(0.3) { self.any_coordinator() } else { self.any_host() }
    }

    pub(crate) fn crash(&mut self, node: Node) -> Fault {
        let disk = if self.rng.chance(0.5) { Disk::Kept } else { self.any_bad_disk() };
        Fault::Crash { node, disk, loses_power: self.rng.chance(0.3) }
    }

    /// A wrong gradient can be caught only if the step has a second group, and an earlier step.
    fn miscompute(&self, node: Node) -> Option<Fault> {
        let can_be_caught = self.shape.spec.min_groups > 1
            && self.committed().0 > 0
            && !self.checker.has_lowered_quorum;
        (can_be_caught && !self.checker.may_exceed_budget).then_some(Fault::Miscompute(node))
    }

    fn bad_batch(&mut self, group: GroupId) -> Fault {
        Fault::BadBatch(group, self.rng.pick(&[Flaw::NotFinite, Flaw::Raises, Flaw::LossSpike]))
    }

    /// The batch stays within `late_max_s`.
    pub(crate) fn long_batch(&mut self) -> Vec<Fault> {
        let (group, most) = (self.any_slot().group, self.shape.spec.timeouts.late_max * 3 / 4);
        let extra = self.rng.between(ms(100), most.min(secs(2) + self.shape.compute_time * 8));
        if self.checker.long_batches.len() < LONG_BATCHES_MAX {
            self.lengthen(group, 1, extra);
        }
        Vec::new()
    }

    fn any_bad_disk(&mut self) -> Disk {
        self.rng.pick(&[Disk::Empty, Disk::Empty, Disk::Old, Disk::Old, Disk::Damaged])
    }

    /// Lets a crashed coordinator keep its disk if the budget has no room for another bad one.
    pub(crate) fn inflict_within_budget(&mut self, mut fault: Fault, lasting: Duration) {
        if let Fault::Crash { node, disk, .. } = &mut fault
            && !self.is_host(*node)
            && self.bad_disks().filter(|bad| bad != node).count() >= self.shape.bad_disks_max()
            && !self.checker.may_exceed_budget
        {
            *disk = Disk::Kept;
        }
        self.inflict(fault, lasting);
    }

    /// Restarts a coordinator quickly, with a bad disk if the budget allows it. Sometimes it dies
    /// again while it catches up, just after the first entries have reached that disk.
    fn restart_with_bad_disk(&mut self, node: Node) {
        let (disk, lasting) = (self.any_bad_disk(), self.rng.between(ms(10), secs(2)));
        self.inflict_within_budget(Fault::Crash { node, disk, loses_power: false }, lasting);
        if self.rng.chance(0.4) {
            let last = |world: &Self| world.coordinators[node.0 - world.hosts.len()].disk.last();
            let before = last(self);
            self.wait_until(secs(4), |world| last(world) != before);
            let lasting = self.rng.between(ms(10), secs(1));
            self.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, lasting);
        }
    }

    /// Lets the world run between two faults. The checker keeps a breach for the scenario to find.
    fn wait_until(&mut self, limit: Duration, is_done: impl FnMut(&Self) -> bool) {
        let _ = self.run_until(limit, is_done);
    }

    fn wait_for_steps(&mut self, count: u32) {
        let target = self.committed().0 + u64::from(count);
        let limit = secs(4) + self.shape.step_time() * count;
        self.wait_until(limit, |world| world.committed().0 >= target);
    }

    /// Coordinators and hosts die together, as they do when they share racks.
    fn crash_many(&mut self) -> Vec<Fault> {
        let mut nodes = if self.rng.chance(0.7) { self.any_hosts() } else { Vec::new() };
        nodes.extend(self.coordinator_nodes().filter(|_| self.rng.chance(0.6)));
        nodes.into_iter().map(|node| self.crash(node)).collect()
    }

    /// Wipes every host, so that only the store has a checkpoint. The hosts' disks may then be
    /// full, the store absent, or one read from it wrong.
    fn wipe_hosts(&mut self) -> Vec<Fault> {
        if self.shape.spec.store.is_some() && self.store.manifests.is_empty() {
            self.command(Command::Save);
            self.wait_for_steps(4);
        }
        for node in self.host_nodes() {
            let lasting = self.rng.between(ms(100), secs(2));
            self.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: false }, lasting);
        }
        if self.rng.chance(0.3) {
            self.host_nodes().for_each(|node| self.inflict(Fault::DiskFull(node), secs(40)));
        }
        if self.rng.chance(0.2) {
            self.inflict(Fault::BadRead, secs(20));
        }
        Vec::from_iter(self.rng.chance(0.3).then_some(Fault::StoreAbsent))
    }

    /// A blackout a few steps on, after which some hosts have empty disks and others come late. An operator
    /// may lose patience.
    fn lose_sums(&mut self) -> Vec<Fault> {
        let (steps, holders) = (self.rng.within(1..=6), self.any_holders());
        self.wait_for_steps(steps);
        let empty_chance = self.rng.pick(&[0.0, 0.5, 1.0]);
        for node in self.host_nodes() {
            let disk = if self.rng.chance(empty_chance) { Disk::Empty } else { Disk::Kept };
            let lasting =
                self.rng.between(ms(100), secs(if holders.contains(&node) { 60 } else { 2 }));
            self.inflict(Fault::Crash { node, disk, loses_power: true }, lasting);
        }
        self.wait_until(secs(30), |world| world.impasse().is_some());
        if self.rng.chance(0.2) {
            self.command(Command::Plan(PlanChange::RollBack));
        }
        Vec::new()
    }

    /// The hosts that have one shard of each of some checkpoints, or one part of a sum.
    fn any_holders(&mut self) -> Vec<Node> {
        let owed = self.checker.ledger.iter().rev().filter(|it| it.is_owed());
        let mut owed: Vec<_> = owed.map(|it| it.shards.clone()).collect();
        owed.truncate(self.rng.pick(&[0, 1, 1, 2, usize::MAX]));
        let shards: Vec<_> = owed.iter().map(|shards| self.rng.pick(shards)).collect();
        let files = self.hosts.iter().flat_map(|host| host.disk.sums.files.keys().next_back());
        let files: Vec<_> = files.copied().filter(|_| shards.is_empty()).collect();
        let file = (!files.is_empty()).then(|| self.rng.pick(&files));
        let is_holder = |node: &Node| {
            let disk = &self.hosts[node.0].disk;
            shards.iter().any(|shard| disk.lists(shard))
                || file.is_some_and(|file| disk.sums.files.contains_key(&file))
        };
        self.host_nodes().filter(is_holder).collect()
    }

    /// Power returns to most machines soon, but to some holders, or to the store, only after a
    /// restore has given up on them. The run's origin may be gone by then.
    fn black_out_with_latecomers(&mut self) -> Vec<Fault> {
        if self.rng.chance(0.7) {
            self.any_checkpoint();
        }
        if self.shape.spec.origin.is_some() && self.rng.chance(0.5) {
            self.inflict(Fault::OriginCleared, Duration::ZERO);
        }
        let late = if self.rng.chance(0.8) { self.any_holders() } else { self.any_hosts() };
        let (soon, later) =
            (self.rng.between(ms(100), secs(2)), self.rng.between(secs(8), secs(40)));
        for fault in self.blackout() {
            let is_late = fault.victims().iter().any(|node| late.contains(node));
            let lasting = if is_late { later } else { soon } + self.rng.up_to(soon);
            self.inflict(fault, lasting);
        }
        if self.rng.chance(0.5) {
            let lasting = self.rng.between(secs(8), secs(40));
            self.inflict(Fault::StoreAbsent, lasting);
        }
        let restores = self.checker.counts.restores;
        self.wait_until(later, |world| world.checker.counts.restores > restores);
        Vec::new()
    }

    /// Power fails again while the hosts load, and the latecomers may return with all others.
    fn black_out_twice(&mut self) -> Vec<Fault> {
        let first = self.checker.counts.faults;
        self.black_out_with_latecomers();
        let delay = self.rng.between(Duration::from_micros(10), ms(1) + self.shape.warm_time);
        self.wait_until(delay, |_| false);
        let lasting = self.rng.between(ms(100), secs(2));
        let last = self.checker.counts.faults;
        self.blackout().into_iter().for_each(|fault| self.inflict(fault, lasting));
        let store_stays_away = self.rng.chance(0.5);
        let is_over = |(number, fault): &&(u64, Fault)| {
            (first + 1..=last).contains(number)
                && !(store_stays_away && *fault == Fault::StoreAbsent)
        };
        if self.rng.chance(0.7) {
            let over: Vec<_> = self.faults.iter().filter(is_over).map(|it| it.0).collect();
            over.into_iter().for_each(|number| self.undo(number));
        }
        Vec::new()
    }

    /// Drains the holders of a checkpoint that may be pinned, or the groups that a resize removes,
    /// all at once or each when the one before has gone.
    fn hand_back_machines(&mut self) -> Vec<Fault> {
        if self.rng.chance(0.6) {
            let step = self.any_checkpoint();
            self.command(Command::Plan(PlanChange::Pin(step)));
        }
        let spec = self.shape.spec.clone();
        let leavers = if self.rng.chance(0.3) {
            let groups = self.rng.within(spec.min_groups..=spec.groups);
            let removed =
                (groups..spec.groups).flat_map(|it| self.members_of(GroupId(it))).collect();
            self.checker.changes_plan = true;
            self.command(Command::Plan(PlanChange::Resize(groups)));
            self.wait_for_steps(2);
            removed
        } else {
            self.any_holders()
        };
        let patience = (secs(4) + self.shape.step_time() * 6) * u32::from(self.rng.chance(0.5));
        for node in leavers {
            self.inflict(Fault::Drain(node), Duration::ZERO);
            if self.rng.chance(0.05) {
                self.command(Command::ForceOut { host: self.name(node).into() });
            }
            self.wait_until(patience, |world| !world.is_up(node));
        }
        if self.rng.chance(0.3) { self.blackout() } else { Vec::new() }
    }

    /// Gives the command. Before it has taken full effect, the leader or every node may then crash.
    fn change_plan(&mut self, change: PlanChange) -> Vec<Fault> {
        self.checker.changes_plan = true;
        self.command(Command::Plan(change));
        let delay = self.rng.between(Duration::from_micros(10), self.shape.step_time() * 4);
        self.wait_until(delay, |_| false);
        match self.rng.within(1..=6) {
            1 => self.blackout(),
            2 => self.leader().map(|leader| self.crash(leader)).into_iter().collect(),
            3 => self.wipe_hosts(),
            _ => Vec::new(),
        }
    }

    /// Mostly the step of a checkpoint, after the run has trained a little and saved.
    fn any_checkpoint(&mut self) -> Step {
        self.command(Command::Save);
        let steps = self.rng.within(0..=5);
        self.wait_for_steps(steps);
        let listed = self.run_state().into_iter().flat_map(|it| it.catalog().iter());
        let steps: Vec<_> = listed.map(|it| it.step).collect();
        if steps.is_empty() || self.rng.chance(0.1) {
            self.committed()
        } else {
            self.rng.pick(&steps)
        }
    }

    fn rewind(&mut self) -> Vec<Fault> {
        let to = self.any_checkpoint();
        self.change_plan(PlanChange::Rewind { to })
    }

    fn pin(&mut self) -> Vec<Fault> {
        let step = self.any_checkpoint();
        let change =
            self.rng.pick(&[PlanChange::Pin(step), PlanChange::Pin(step), PlanChange::Unpin(step)]);
        self.change_plan(change)
    }

    /// The run grows only by the groups that its spares could fill.
    fn resize(&mut self) -> Vec<Fault> {
        let spec = &self.shape.spec;
        let most = if spec.borrow_spares {
            self.usable(|_| true) as u32 / spec.hosts_per_group
        } else {
            spec.groups
        };
        let groups = self.rng.within(spec.min_groups..=most);
        self.change_plan(PlanChange::Resize(groups))
    }

    fn change_settings(&mut self) -> Vec<Fault> {
        self.inflict(Fault::Stop, Duration::ZERO);
        let limit = secs(4) + self.shape.step_time() * 3;
        self.wait_until(limit, |world| world.run_state().is_some_and(|it| it.ending().is_some()));
        self.change_plan(PlanChange::NewSettings)
    }

    pub(crate) fn stray(&mut self, node: Node) -> Fault {
        let term = self.rng.any() >> self.rng.pick(&[4, 32, 44, 60]);
        Fault::Stray(node, LogId { term: term + 1, index: self.rng.within(1..=40).into() })
    }

    /// Some hosts go down, and machines of another run turn up under a few of their names.
    fn replace_hosts_by_strays(&mut self) -> Vec<Fault> {
        let hosts =
            if self.rng.chance(0.5) { self.any_hosts() } else { self.host_nodes().collect() };
        let mut faults = Vec::new();
        for (nth, node) in hosts.into_iter().enumerate() {
            let is_stray = nth == 0 || self.rng.chance(0.2);
            faults.push(if is_stray { self.stray(node) } else { self.crash(node) });
        }
        faults
    }

    /// Splits the domains and the coordinators into two sides, for long enough that the side with
    /// the majority assigns its spares and trains on. Then one coordinator changes sides, and takes
    /// the majority with it.
    fn shift_partition(&mut self) -> Vec<Fault> {
        let domains = Vec::from_iter((0..self.shape.domains()).filter(|_| self.rng.chance(0.5)));
        let hosts = self.host_nodes().filter(|node| domains.contains(&self.hosts[node.0].domain));
        let mut side: Vec<_> = hosts.collect();
        let mut majority: Vec<_> = self.coordinator_nodes().collect();
        for _ in 0..self.coordinators.len() / 2 {
            side.push(majority.remove(self.rng.index(majority.len())));
        }
        let severs = self.rng.chance(0.5);
        let partition = |world: &Self, from: Vec<Node>| {
            let to = world.nodes().filter(|node| !from.contains(node)).collect();
            Fault::Cut { from, to, is_one_way: false, severs }
        };
        self.inflict(partition(self, side.clone()), secs(60));
        let first = self.checker.counts.faults;
        let steps = self.rng.within(1..=5);
        self.wait_for_steps(steps);
        let defector = self.rng.pick(&majority);
        side.push(defector);
        if self.rng.chance(0.8) {
            self.restart_with_bad_disk(defector);
        }
        let lasting = self.rng.between(secs(1), secs(12));
        self.inflict(partition(self, side), lasting);
        self.undo(first);
        Vec::new()
    }

    fn cut_between_coordinators(&mut self) -> Vec<Fault> {
        let (one, other) = (self.any_coordinator(), self.any_coordinator());
        Vec::from_iter((one != other).then(|| self.cut(vec![one], vec![other])))
    }

    /// The leader reaches a bare majority and no host, so it commits what hardly anyone hears of.
    fn mute_leader(&mut self) -> Vec<Fault> {
        let Some(leader) = self.leader() else { return Vec::new() };
        let followers = self.coordinator_nodes().filter(|&node| node != leader);
        let to = self.host_nodes().chain(followers.take(self.coordinators.len() / 2)).collect();
        vec![Fault::Cut { from: vec![leader], to, is_one_way: true, severs: self.rng.chance(0.5) }]
    }

    fn blackout(&mut self) -> Vec<Fault> {
        let loses_power = self.rng.chance(0.7);
        let spares_hosts = self.rng.chance(0.3);
        let nodes = self.nodes().filter(|&node| !(spares_hosts && self.is_host(node)));
        nodes.map(|node| Fault::Crash { node, disk: Disk::Kept, loses_power }).collect()
    }

    /// How stock Raft loses commits. A minority of the coordinators falls behind, and then one
    /// that is ahead comes back with a bad disk. The leader and the hosts, which know better, may
    /// be out of the way by then.
    fn lose_a_vote(&mut self) -> Vec<Fault> {
        let Some(leader) = self.leader() else { return Vec::new() };
        let mut behind: Vec<_> = self.coordinator_nodes().filter(|&node| node != leader).collect();
        let ahead = behind.split_off(behind.len() / 2);
        let from = [&ahead[ahead.len().min(1)..], &[leader]].concat();
        let lasting = self.rng.between(secs(4), secs(20));
        self.inflict(Fault::Cut { from, to: behind, is_one_way: false, severs: false }, lasting);
        let steps = self.rng.within(1..=4);
        self.wait_for_steps(steps);
        let host_faults = match self.rng.within(1..=4) {
            1 => self.replace_hosts_by_strays(),
            2 => self.any_hosts().into_iter().map(|node| self.crash(node)).collect(),
            3 => self.host_nodes().map(|node| self.crash(node)).collect(),
            _ => Vec::new(),
        };
        let lasting = self.rng.between(ms(500), secs(8));
        host_faults.into_iter().for_each(|fault| self.inflict(fault, lasting));
        ahead.into_iter().take(1).for_each(|node| self.restart_with_bad_disk(node));
        Vec::from_iter(self.rng.chance(0.6).then(|| self.crash(leader)))
    }

    fn cut(&mut self, one: Vec<Node>, other: Vec<Node>) -> Fault {
        let (from, to) = if self.rng.chance(0.5) { (one, other) } else { (other, one) };
        Fault::Cut { from, to, is_one_way: self.rng.chance(0.4), severs: self.rng.chance(0.5) }
    }

    pub(crate) fn isolate(&mut self, side: Vec<Node>) -> Fault {
        let rest = self.nodes().filter(|node| !side.contains(node)).collect();
        self.cut(side, rest)
    }

    fn split(&mut self) -> Vec<Fault> {
        let side = self.nodes().filter(|_| self.rng.chance(0.5)).collect();
        vec![self.isolate(side)]
    }

    /// Cuts a host off from some of the other hosts, but from no coordinator.
    pub(crate) fn cut_from_lane(&mut self, node: Node) -> Fault {
        let share = self.rng.pick(&[0.3, 1.0]);
        let others = self.host_nodes().filter(|&other| other != node && self.rng.chance(share));
        let others = others.collect();
        self.cut(vec![node], others)
    }

    /// The device of a host cannot reach some of the others, or any.
    fn dead_path(&mut self, node: Node) -> Fault {
        let share = self.rng.pick(&[0.3, 1.0]);
        let to = self.host_nodes().filter(|&other| other != node && self.rng.chance(share));
        Fault::DeadPath { node, to: to.collect() }
    }

    fn cut_from_coordinator(&mut self) -> Vec<Fault> {
        let (hosts, coordinator) = (self.any_hosts(), self.any_coordinator());
        vec![self.cut(hosts, vec![coordinator])]
    }

    /// Draws a fault that affects only this group.
    pub(crate) fn fault_of_group(&mut self, group: GroupId) -> Vec<Fault> {
        let members = self.members_of(group);
        if members.is_empty() {
            return Vec::new();
        }
        let node = self.rng.pick(&members);
        vec![match self.rng.within(1..=18) {
            1 => return members.into_iter().map(|node| self.crash(node)).collect(),
            2 => self.crash(node),
            3 => Fault::Pause(node),
            4 => self.isolate(vec![node]),
            5 => self.isolate(members),
            6 => Fault::Hang { node, is_deaf: self.rng.chance(0.5) },
            7 => Fault::Slow(node, self.rng.within(2..=20)),
            8 => Fault::Flip(node),
            9 => Fault::Nan(node),
            10 => Fault::Reset(node),
            11 => Fault::Flaky(node),
            12 => self.stray(node),
            13 => self.bad_batch(group),
            14 => self.miscompute(node).unwrap_or(Fault::Nan(node)),
            15 => Fault::HangInCollective(node),
            16 => self.dead_path(node),
            _ => self.cut_from_lane(node),
        }]
    }

    /// Draws a fault that affects only one coordinator.
    pub(crate) fn fault_of_coordinator(&mut self) -> Fault {
        let node = self.any_coordinator();
        match self.rng.within(1..=4) {
            1 => self.crash(node),
            2 => Fault::Pause(node),
            3 => self.isolate(vec![node]),
            _ => self.cut(self.host_nodes().collect(), vec![node]),
        }
    }
}
