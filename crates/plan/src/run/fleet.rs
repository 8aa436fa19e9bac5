//! The blocks of hosts, and the occupancy through which the real placement sees each as one host.

use rand::RngExt;
use rand::rngs::StdRng;
use spareline_coordinator_core::placement::{Health, Move, Occupancy, Occupant, Spare};
use spareline_protocol::{
    DomainId, GroupId, HostId, MachineId, PlacementHint, Rank, RunSpec, Slot,
};

use crate::{Cluster, Policy, Target};

#[derive(Clone, Copy, Default)]
pub(super) struct Block {
    pub assignment: Option<Slot>,
    /// The number of its faults that are not yet repaired.
    pub faults: u32,
    /// The rank whose state it has, or will have at `ready_s`.
    pub holds: Option<Rank>,
    pub ready_s: f64,
}

pub(super) struct Fleet<'a> {
    /// Its spares are kept in the order of their ids.
    pub occupancy: Occupancy<'a>,
    pub blocks: Vec<Block>,
    hosts_per_block: u32,
    blocks_per_machine: u32,
    blocks_per_domain: u32,
    /// What placement is told about a working host.
    working: Health,
}

impl<'a> Fleet<'a> {
    /// A cluster in which every group trains and every spare is idle.
    pub fn new(spec: &'a RunSpec, cluster: &Cluster, policy: Policy) -> Self {
        let mut fleet = Self {
            occupancy: Occupancy {
                spec,
                hosts_per_block: 1,
                assigned_slots: vec![None; spec.slot_count()],
                spares: Vec::new(),
                zones: Vec::new(),
                training: spec.group_ids().collect(),
                starting_up: false,
            },
            blocks: vec![Block::default(); cluster.hosts() / cluster.hosts_per_block as usize],
            hosts_per_block: cluster.hosts_per_block,
            blocks_per_machine: cluster.hosts_per_machine / cluster.hosts_per_block,
            blocks_per_domain: (cluster.hosts_per_domain + cluster.spares_per_domain)
                / cluster.hosts_per_block,
            // Placement never moves a suspect host, so marking every host as suspect turns
            // repacking off.
            working: if policy == Policy::OwnDomain { Health::Suspect } else { Health::Healthy },
        };
        let mut slots = spec.slots();
        for host in fleet.hosts() {
            let active = host.0 % fleet.blocks_per_domain < spec.hosts_per_domain;
            match active.then(|| slots.next()).flatten() {
                Some(slot) => {
                    fleet.assign(host, slot);
                    fleet.blocks[host.index()].holds = Some(slot.rank);
                }
                None => fleet.pool(host),
            }
        }
        fleet
    }

    /// The hosts that a fault strikes. A target that does not exist has none.
    pub fn resolve(&self, target: Target, rng: &mut StdRng) -> Vec<HostId> {
        let spec = self.occupancy.spec;
        let host = |slot| {
            self.occupancy.assigned_slots[spec.slot_index(slot)].map(|assigned| assigned.host)
        };
        let assigned = |slots: &mut dyn Iterator<Item = Slot>| -> Vec<HostId> {
            slots.filter(|&slot| spec.has_slot(slot)).filter_map(host).collect()
        };
        let block_of = |rank: Rank| Rank(rank.0 / self.hosts_per_block);
        match target {
            Target::Machine(nth) => {
                let first = nth as usize * self.blocks_per_machine as usize;
                self.hosts().skip(first).take(self.blocks_per_machine as usize).collect()
            }
            Target::Slot(slot) => {
                assigned(&mut std::iter::once(Slot { rank: block_of(slot.rank), ..slot }))
            }
            Target::Group(group) => assigned(&mut spec.members(group)),
            Target::Lane(rank) => assigned(&mut spec.lane(block_of(rank))),
            Target::Domain(domain) => self.hosts().filter(|&h| self.domain(h) == domain).collect(),
            Target::AnySlot => {
                // As in a drill, only a working host can fail. Give up if there are hardly any.
                let draws = (0..64).map(|_| rng.random_range(0..spec.slot_count()));
                let drawn =
                    draws.filter_map(|slot| Some(self.occupancy.assigned_slots[slot]?.host));
                drawn.filter(|host| self.blocks[host.index()].faults == 0).take(1).collect()
            }
            Target::AnyMachine => match self.resolve(Target::AnySlot, rng)[..] {
                [host] => self.resolve(Target::Machine(host.0 / self.blocks_per_machine), rng),
                _ => Vec::new(),
            },
            Target::Joiner => {
                let ready_s = |host: &HostId| self.blocks[host.index()].ready_s;
                let last = assigned(&mut spec.slots()).into_iter();
                last.max_by(|a, b| ready_s(a).total_cmp(&ready_s(b))).into_iter().collect()
            }
            Target::AnySpare if !self.occupancy.spares.is_empty() => {
                vec![self.occupancy.spares[rng.random_range(0..self.occupancy.spares.len())].host]
            }
            Target::AnyDomain => {
                let member = HostId(rng.random_range(0..self.blocks.len() as u32));
                self.resolve(Target::Domain(self.domain(member)), rng)
            }
            Target::AllHosts => self.hosts().collect(),
            _ => Vec::new(),
        }
    }

    /// Returns the slot that the host had, unless it was down already.
    pub fn inject(&mut self, host: HostId) -> Option<Slot> {
        let block = &mut self.blocks[host.index()];
        block.faults += 1;
        let slot = block.assignment.filter(|_| block.faults == 1);
        self.unpool(host);
        slot.inspect(|_| self.set_health(host, Health::Suspect))
    }

    /// The leader has noticed the host's fault.
    pub fn mark_failed(&mut self, host: HostId) {
        if self.blocks[host.index()].faults > 0 {
            self.set_health(host, Health::Failed);
        }
    }

    /// Ends one fault of a host. Returns its slot if it works again and has not been replaced.
    pub fn repair(&mut self, host: HostId) -> Option<Slot> {
        let block = &mut self.blocks[host.index()];
        block.faults -= 1;
        let Block { assignment, faults: 0, .. } = *block else { return None };
        match assignment {
            Some(_) => self.set_health(host, self.working),
            None => self.pool(host),
        }
        assignment
    }

    /// Makes a move, and returns the slot that falls vacant by it.
    pub fn apply(&mut self, Move { host, slot }: Move) -> Option<Slot> {
        let spec = self.occupancy.spec;
        let vacated = self.blocks[host.index()].assignment;
        match vacated {
            Some(vacated) => self.occupancy.assigned_slots[spec.slot_index(vacated)] = None,
            None => self.unpool(host),
        }
        if let Some(former) = self.occupancy.assigned_slots[spec.slot_index(slot)] {
            let block = &mut self.blocks[former.host.index()];
            (block.assignment, block.holds) = (None, None);
            if block.faults == 0 {
                self.pool(former.host);
            }
        }
        self.assign(host, slot);
        vacated
    }

    /// Whether a group has a slot that placement would like to fill.
    pub fn is_broken(&self, group: GroupId) -> bool {
        let mut assigned_slots = self.occupancy.spec.members(group).map(|slot| self.occupant(slot));
        assigned_slots
            .any(|assignment| assignment.is_none_or(|assigned| assigned.health == Health::Failed))
    }

    /// Whether ranks of a group that would normally share a domain are in different ones.
    pub fn has_borrowed(&self, group: GroupId) -> bool {
        let spec = self.occupancy.spec;
        let domains: Vec<_> =
            spec.members(group).map(|slot| Some(self.occupant(slot)?.domain)).collect();
        domains.chunks(spec.hosts_per_domain as usize).any(|all| all.iter().any(|d| *d != all[0]))
    }

    /// When the last host of a group has its state, if all its hosts work.
    pub fn ready_s(&self, group: GroupId) -> Option<f64> {
        self.occupancy.spec.members(group).try_fold(0.0, |latest: f64, slot| {
            let block = self.blocks[self.occupant(slot)?.host.index()];
            (block.faults == 0).then_some(latest.max(block.ready_s))
        })
    }

    /// Whether no host has the state of some lane.
    pub fn lacks_a_slice(&self, now_s: f64) -> bool {
        let spec = self.occupancy.spec;
        let has_state = |slot: Slot| {
            let block = self.occupant(slot).map(|assigned| self.blocks[assigned.host.index()]);
            block.is_some_and(|host| host.holds == Some(slot.rank) && host.ready_s <= now_s)
        };
        spec.ranks().any(|rank| !spec.lane(rank).any(has_state))
    }

    fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.blocks.len() as u32).map(HostId)
    }

    fn domain(&self, host: HostId) -> DomainId {
        DomainId(host.0 / self.blocks_per_domain)
    }

    fn occupant(&self, slot: Slot) -> Option<Occupant> {
        self.occupancy.assigned_slots[self.occupancy.spec.slot_index(slot)]
    }

    fn assign(&mut self, host: HostId, slot: Slot) {
        self.blocks[host.index()].assignment = Some(slot);
        self.set_health(host, self.working);
    }

    fn set_health(&mut self, host: HostId, health: Health) {
        if let Some(slot) = self.blocks[host.index()].assignment {
            let occupant =
                Occupant { host, domain: self.domain(host), machine: MachineId(host.0), health };
            self.occupancy.assigned_slots[self.occupancy.spec.slot_index(slot)] = Some(occupant);
        }
    }

    fn pool(&mut self, host: HostId) {
        let at = self.occupancy.spares.partition_point(|spare| spare.host < host);
        let domain = self.domain(host);
        let spare = Spare {
            host,
            domain,
            machine: MachineId(host.0),
            placement_hint: PlacementHint::Any,
            holds: None,
            failure_count: 0,
        };
        self.occupancy.spares.insert(at, spare);
    }

    fn unpool(&mut self, host: HostId) {
        if let Ok(at) = self.occupancy.spares.binary_search_by_key(&host, |spare| spare.host) {
            self.occupancy.spares.remove(at);
        }
    }
}
