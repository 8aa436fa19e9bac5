//! Chooses faults. Each seed knows only a few kinds, so that those meet each other often.

use std::time::Duration;

use spareline_protocol::{GroupId, Rank, Slot};

use crate::{
    Disk, Fault, Node, World,
    dice::{Dice, ms, secs},
};

type Strike = fn(&mut World) -> Vec<Fault>;

const STRIKES: &[Strike] = &[
    |world| [world.any_host()].map(|node| world.crash(node)).into(),
    |world| world.any_hosts().into_iter().map(|node| world.crash(node)).collect(),
    |world| world.any_lane().into_iter().map(|node| world.crash(node)).collect(),
    |world| [world.any_coordinator()].map(|node| world.crash(node)).into(),
    |world| [world.any_coordinator()].map(|node| world.crash(node)).into(),
    World::blackout,
    World::lose_a_vote,
    |world| vec![Fault::Pause(world.any_host())],
    |world| world.any_hosts().into_iter().map(Fault::Pause).collect(),
    |world| vec![Fault::Pause(world.any_coordinator())],
    |world| [world.any_hosts()].map(|side| world.isolate(side)).into(),
    |world| [vec![world.any_coordinator()]].map(|side| world.isolate(side)).into(),
    World::split,
    |world| [world.any_host()].map(|node| world.cut_from_lane(node)).into(),
    World::cut_from_coordinator,
    |world| vec![Fault::Lag(world.any_node(), world.dice.between(ms(20), secs(2)))],
    |world| vec![Fault::Reset(world.any_node())],
    |_| vec![Fault::RaftNoise],
    |world| {
        let ahead = world.dice.between(ms(1), secs(600));
        vec![Fault::Clock { node: world.any_node(), ahead, percent: world.dice.within(50..=200) }]
    },
    |world| vec![Fault::Hang { node: world.any_host(), is_deaf: world.dice.chance(0.5) }],
    |world| vec![Fault::Slow(world.any_node(), world.dice.within(2..=20))],
    |world| vec![Fault::Flaky(world.any_host())],
    |world| vec![Fault::Flip(world.any_host())],
    |world| vec![Fault::Nan(world.any_host())],
    |world| world.any_hosts().into_iter().map(Fault::Rot).collect(),
    |world| world.any_hosts().into_iter().map(Fault::DiskFull).collect(),
    |world| vec![world.dice.pick(&[Fault::StoreDown, Fault::StoreRot])],
    |world| vec![Fault::Drain(world.any_host())],
    |world| vec![Fault::Terminate(world.any_node())],
    |world| world.any_hosts().into_iter().map(Fault::Terminate).collect(),
    |world| vec![world.dice.pick(&[Fault::Hold, Fault::Hold, Fault::Stop])],
];

pub struct Nemesis {
    strikes: Vec<Strike>,
    lasting_max: Duration,
}

impl Nemesis {
    pub fn draw(dice: &mut Dice, step_time: Duration) -> Self {
        let kinds = dice.pick(&[1, 2, 3, 4, 6, 12]);
        Self {
            strikes: (0..kinds).map(|_| dice.pick(STRIKES)).collect(),
            lasting_max: dice.pick(&[secs(2), secs(8), secs(40)]) + step_time * 2,
        }
    }

    pub fn strike(&self, world: &mut World) {
        let faults = world.dice.pick(&self.strikes)(world);
        let lasting = world.dice.between(self.lasting_max / 100, self.lasting_max);
        let spread = world.dice.between(ms(1), secs(3));
        for mut fault in faults {
            world.spare_majority(&mut fault);
            let lasting = lasting + world.dice.up_to(spread);
            world.inflict(fault, lasting);
        }
    }
}

impl World {
    pub(crate) fn any_slot(&mut self) -> Slot {
        let group = GroupId(self.dice.within(0..=self.shape.spec.groups - 1));
        Slot { group, rank: Rank(self.dice.within(0..=self.shape.spec.hosts_per_group - 1)) }
    }

    /// Often the one that something has just happened to, and seldom a spare.
    fn any_host(&mut self) -> Node {
        let (slot, any) = (self.any_slot(), Node(self.dice.index(self.hosts.len())));
        match self.dice.within(1..=4) {
            1 => self.judge.last_mentioned.unwrap_or(any),
            2 => any,
            _ => self.holder(slot).unwrap_or(any),
        }
    }

    fn any_lane(&mut self) -> Vec<Node> {
        let rank = self.any_slot().rank;
        self.shape.spec.lane(rank).filter_map(|slot| self.holder(slot)).collect()
    }

    pub(crate) fn crew_of(&self, group: GroupId) -> Vec<Node> {
        self.shape.spec.crew(group).filter_map(|slot| self.holder(slot)).collect()
    }

    fn any_hosts(&mut self) -> Vec<Node> {
        let (one, group) = (self.any_host(), self.any_slot().group);
        let domain = self.hosts[one.0].domain;
        match self.dice.within(1..=8) {
            1..=2 => vec![one],
            3..=4 => self.host_nodes().filter(|node| self.hosts[node.0].domain == domain).collect(),
            5 => self.crew_of(group),
            6 => self.any_lane(),
            7 => self.host_nodes().filter(|_| self.dice.chance(0.4)).collect(),
            _ => self.host_nodes().collect(),
        }
    }

    fn any_coordinator(&mut self) -> Node {
        let any = Node(self.hosts.len() + self.dice.index(self.coordinators.len()));
        self.leader().filter(|_| self.dice.chance(0.5)).unwrap_or(any)
    }

    fn any_node(&mut self) -> Node {
        if self.dice.chance(0.3) { self.any_coordinator() } else { self.any_host() }
    }

    pub(crate) fn crash(&mut self, node: Node) -> Fault {
        let disk = self.dice.pick(&[Disk::Kept, Disk::Kept, Disk::Empty, Disk::Old]);
        Fault::Crash { node, disk, loses_power: self.dice.chance(0.3) }
    }

    /// The run is promised to go on only while a majority of coordinators has sound disks.
    fn spare_majority(&self, fault: &mut Fault) {
        let unsound =
            self.coordinators.iter().filter(|coordinator| coordinator.has_amnesia).count();
        if let Fault::Crash { node, disk, .. } = fault
            && !self.is_host(*node)
            && unsound >= self.coordinators.len() / 2
        {
            *disk = Disk::Kept;
        }
    }

    fn blackout(&mut self) -> Vec<Fault> {
        let loses_power = self.dice.chance(0.7);
        let spares_hosts = self.dice.chance(0.3);
        let nodes = self.nodes().filter(|&node| !(spares_hosts && self.is_host(node)));
        nodes.map(|node| Fault::Crash { node, disk: Disk::Kept, loses_power }).collect()
    }

    /// How stock Raft loses commits: the leader dies, and the followers that have its last
    /// entries come back without them. It takes a follower that was left behind before.
    fn lose_a_vote(&mut self) -> Vec<Fault> {
        let Some(leader) = self.leader() else { return Vec::new() };
        let followers: Vec<_> = self.coordinator_nodes().filter(|&node| node != leader).collect();
        let is_left_behind = |&node: &Node| self.is_cut(leader, node);
        if followers.iter().any(is_left_behind) {
            let ahead = followers.iter().copied().filter(|node| !is_left_behind(node));
            for node in Vec::from_iter(ahead) {
                let mut fault = Fault::Crash { node, disk: Disk::Empty, loses_power: false };
                self.spare_majority(&mut fault);
                self.inflict(fault, ms(50));
            }
            return vec![Fault::Crash { node: leader, disk: Disk::Kept, loses_power: false }];
        }
        let to = followers[..followers.len() / 2].to_vec();
        vec![Fault::Cut { from: vec![leader], to, is_one_way: false, severs: false }]
    }

    fn cut(&mut self, one: Vec<Node>, other: Vec<Node>) -> Fault {
        let (from, to) = if self.dice.chance(0.5) { (one, other) } else { (other, one) };
        Fault::Cut { from, to, is_one_way: self.dice.chance(0.4), severs: self.dice.chance(0.5) }
    }

    pub(crate) fn isolate(&mut self, side: Vec<Node>) -> Fault {
        let rest = self.nodes().filter(|node| !side.contains(node)).collect();
        self.cut(side, rest)
    }

    fn split(&mut self) -> Vec<Fault> {
        let side = self.nodes().filter(|_| self.dice.chance(0.5)).collect();
        vec![self.isolate(side)]
    }

    /// Cuts a host off from some of the other hosts, but from no coordinator.
    pub(crate) fn cut_from_lane(&mut self, node: Node) -> Fault {
        let share = self.dice.pick(&[0.3, 1.0]);
        let others = self.host_nodes().filter(|&other| other != node && self.dice.chance(share));
        let others = others.collect();
        self.cut(vec![node], others)
    }

    fn cut_from_coordinator(&mut self) -> Vec<Fault> {
        let (hosts, coordinator) = (self.any_hosts(), self.any_coordinator());
        vec![self.cut(hosts, vec![coordinator])]
    }

    /// Something that befalls this group alone.
    pub(crate) fn fault_of_group(&mut self, group: GroupId) -> Vec<Fault> {
        let crew = self.crew_of(group);
        if crew.is_empty() {
            return Vec::new();
        }
        let node = self.dice.pick(&crew);
        vec![match self.dice.within(1..=13) {
            1 => return crew.into_iter().map(|node| self.crash(node)).collect(),
            2 => self.crash(node),
            3 => Fault::Pause(node),
            4 => self.isolate(vec![node]),
            5 => self.isolate(crew),
            6 => Fault::Hang { node, is_deaf: self.dice.chance(0.5) },
            7 => Fault::Slow(node, self.dice.within(2..=20)),
            8 => Fault::Flip(node),
            9 => Fault::Nan(node),
            10 => Fault::Reset(node),
            11 => Fault::Flaky(node),
            _ => self.cut_from_lane(node),
        }]
    }

    /// Something that befalls one coordinator.
    pub(crate) fn fault_of_coordinator(&mut self) -> Fault {
        let node = self.any_coordinator();
        let mut fault = match self.dice.within(1..=4) {
            1 => self.crash(node),
            2 => Fault::Pause(node),
            3 => self.isolate(vec![node]),
            _ => self.cut(self.host_nodes().collect(), vec![node]),
        };
        self.spare_majority(&mut fault);
        fault
    }
}
