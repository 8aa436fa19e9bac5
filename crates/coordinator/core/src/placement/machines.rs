//! Keeps each `hosts_per_block` consecutive ranks, a *machine block*, on one machine.
//!
//! A machine block with an open slot is repaired with the spares of its own machine if there are
//! enough. Everything else is the same problem one level up. Each machine block counts as a single
//! slot, and each *unit*, which is that many hosts of one machine, as a single host. The other
//! modules solve that, so domains, repacking and start-up need no rules of their own here.
//!
//! ```text
//! hosts   g0  [a0 a1] [b0 --]    spares c0 c1    =>    g0  [a0 a1] [c0 c1]    spare b0
//! units   g0  [  A  ] [failed]   spares   C      =>    g0  [  A  ] [  C  ]
//! ```

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{GroupId, HostId, MachineId, PlacementHint, Rank, RunSpec, Slot};

use super::{FAILURES_TOLERATED_MAX, Health, Move, Occupancy, Occupant, Spare};

/// The units of an occupancy. Those that hold slots are numbered first, and the free ones after.
pub(super) struct Units<'a> {
    hosts: &'a Occupancy<'a>,
    size: usize,
    /// The run's shape, counted in machine blocks.
    spec: RunSpec,
    /// The spares that would fill open slots on their own machines.
    repairs: BTreeMap<Slot, HostId>,
    free: Vec<Vec<Spare>>,
}

type ByMachine = BTreeMap<MachineId, Vec<Spare>>;

impl<'a> Units<'a> {
    /// The units as they are, with only the spares as free hosts.
    pub fn of_spares(hosts: &'a Occupancy<'a>) -> Self {
        let mut units = Self::new(hosts);
        units.form_free_units(units.spares_by_machine());
        units
    }

    /// The units after every possible repair. The healthy hosts of a machine block that cannot be
    /// repaired count as free, so each machine yields as many units as its hosts allow.
    pub fn repaired(hosts: &'a Occupancy<'a>) -> Self {
        let mut units = Self::new(hosts);
        let (mut free, mut stranded) = (units.spares_by_machine(), Vec::new());
        for broken in hosts.broken_groups() {
            for block in units.spec.members(broken.group) {
                if !units.repair(block, &mut free) && !broken.unsettled {
                    stranded.extend(units.slots(block).filter_map(|slot| hosts.as_spare(slot)));
                }
            }
        }
        stranded.into_iter().for_each(|host| free.entry(host.machine).or_default().push(host));
        units.form_free_units(free);
        units
    }

    fn new(hosts: &'a Occupancy<'a>) -> Self {
        let size = hosts.hosts_per_block;
        let spec = RunSpec {
            hosts_per_group: hosts.spec.hosts_per_group / size,
            hosts_per_domain: hosts.spec.hosts_per_domain.div_ceil(size),
            ..hosts.spec.clone()
        };
        Self { hosts, size: size as usize, spec, repairs: BTreeMap::new(), free: Vec::new() }
    }

    fn spares_by_machine(&self) -> ByMachine {
        let mut machines = ByMachine::new();
        for &spare in &self.hosts.spares {
            machines.entry(spare.machine).or_default().push(spare);
        }
        machines
    }

    /// Reserves a spare of the block's machine for each open slot. Returns whether it is then whole.
    fn repair(&mut self, block: Slot, free: &mut ByMachine) -> bool {
        let hosts = self.hosts;
        let open: Vec<_> = self.slots(block).filter(|&slot| hosts.is_open(slot)).collect();
        let staying = self.slots(block).find(|&slot| !hosts.is_open(slot));
        let Some(spares) = staying.and_then(|it| free.get_mut(&hosts.occupant(it)?.machine)) else {
            return open.is_empty();
        };
        let mut left = spares.clone();
        let mut take = |&slot: &Slot| {
            let spare = hosts.neighbour_for(slot, &left)?;
            left.retain(|it| it.host != spare);
            Some((slot, spare))
        };
        let Some(repairs) = open.iter().map(&mut take).collect::<Option<Vec<_>>>() else {
            return false;
        };
        self.repairs.extend(repairs);
        *spares = left;
        true
    }

    /// Hosts that hold the state of one block, or that asked for one, end up in the same unit.
    fn form_free_units(&mut self, free: ByMachine) {
        for mut spares in free.into_values() {
            let wish = |it: &Spare| match self.hint(it) {
                PlacementHint::Slot(block) => (0, Some(block)),
                PlacementHint::Any => (1, None),
                PlacementHint::Spare => (2, None),
            };
            spares.sort_by_key(|it| {
                let is_unreliable = it.failure_count >= FAILURES_TOLERATED_MAX;
                (wish(it), is_unreliable, it.holds, it.failure_count, it.host)
            });
            let alike = spares.chunk_by(|a, b| wish(a) == wish(b));
            let units: Vec<_> = alike.flat_map(|it| it.chunks_exact(self.size)).collect();
            self.free.extend(units.into_iter().map(Vec::from));
        }
    }

    fn hint(&self, spare: &Spare) -> PlacementHint {
        match spare.placement_hint {
            _ if !self.hosts.starting_up => PlacementHint::Any,
            PlacementHint::Slot(slot) => PlacementHint::Slot(self.block_of(slot)),
            other => other,
        }
    }

    /// The machine block that a slot is in, as a slot of [`Self::occupancy`].
    pub fn block_of(&self, slot: Slot) -> Slot {
        Slot { rank: Rank(slot.rank.0 / self.size as u32), ..slot }
    }

    fn slots(&self, block: Slot) -> impl Iterator<Item = Slot> + Clone + use<> {
        let (first, size) = (block.rank.0 * self.size as u32, self.size as u32);
        (first..first + size).map(move |rank| Slot { rank: Rank(rank), ..block })
    }

    fn is_whole(&self, block: Slot) -> bool {
        self.slots(block).all(|slot| !self.hosts.is_open(slot) || self.repairs.contains_key(&slot))
    }

    /// The occupancy in which each unit is one host.
    pub fn occupancy(&self) -> Occupancy<'_> {
        let occupant = |(number, block)| {
            let mut occupants = self.slots(block).filter_map(|slot| self.hosts.occupant(slot));
            let any = occupants.clone().next()?;
            let health = if occupants.any(|it| it.health == Health::Suspect) {
                Health::Suspect
            } else if self.is_whole(block) {
                Health::Healthy
            } else {
                Health::Failed
            };
            Some(Occupant { host: HostId(number), health, ..any })
        };
        let spare = |(number, unit): (u32, &Vec<Spare>)| {
            let mut held = unit.iter().filter_map(|it| Some(it.holds?.0 / self.size as u32));
            Spare {
                host: HostId(number),
                placement_hint: self.hint(&unit[0]),
                holds: held.next().filter(|&first| held.all(|it| it == first)).map(Rank),
                failure_count: unit.iter().map(|it| it.failure_count).max().unwrap_or(0),
                ..unit[0]
            }
        };
        Occupancy {
            spec: &self.spec,
            hosts_per_block: 1,
            assigned_slots: (0..).zip(self.spec.slots()).map(occupant).collect(),
            spares: (self.spec.slot_count() as u32..).zip(&self.free).map(spare).collect(),
            zones: Vec::new(),
            training: self.hosts.training.clone(),
            starting_up: self.hosts.starting_up,
        }
        .without_unreliable_spares()
    }

    /// The moves of hosts that make up these moves of units, and the repairs that then complete a
    /// group.
    pub fn moves_of_hosts(&self, moves: &[Move]) -> Vec<Move> {
        let refilled: BTreeSet<_> = moves.iter().map(|to| to.slot).collect();
        let vacated: BTreeSet<_> = moves.iter().filter_map(|to| self.place_of(to.host)).collect();
        let stays = |block| !refilled.contains(&block) && !vacated.contains(&block);
        let is_completed = |&group: &GroupId| {
            let is_filled = |it| refilled.contains(&it) || stays(it) && self.is_whole(it);
            self.hosts.starting_up || self.spec.members(group).all(is_filled)
        };
        let repaired: BTreeSet<_> = self.repairs.keys().map(|slot| slot.group).collect();
        let completed: BTreeSet<_> = repaired.into_iter().filter(is_completed).collect();
        let repairs = self.repairs.iter().map(|(&slot, &host)| Move { host, slot });
        let repairs = repairs
            .filter(|to| completed.contains(&to.slot.group) && stays(self.block_of(to.slot)));
        let is_in_place =
            |to: &Move| self.hosts.healthy(to.slot).is_some_and(|it| it.host == to.host);
        moves
            .iter()
            .flat_map(|&to| self.spread(to))
            .filter(|to| !is_in_place(to))
            .chain(repairs)
            .collect()
    }

    /// The machine block that a unit holds, unless it is free.
    fn place_of(&self, unit: HostId) -> Option<Slot> {
        let blocks = self.spec.hosts_per_group;
        let place = Slot { group: GroupId(unit.0 / blocks), rank: Rank(unit.0 % blocks) };
        self.spec.has_slot(place).then_some(place)
    }

    /// Gives each host of a unit one slot of a machine block, if possible the one whose state it has.
    fn spread(&self, Move { host: unit, slot: block }: Move) -> Vec<Move> {
        let hosts: Vec<_> = if let Some(place) = self.place_of(unit) {
            let holder = |slot| self.hosts.occupant(slot).map(|it| it.host);
            self.slots(place).map(|it| self.repairs.get(&it).copied().or(holder(it))).collect()
        } else {
            let mut left = self.free[unit.index() - self.spec.slot_count()].clone();
            let claim = |slot: Slot| {
                let fits = |it: &Spare| match it.holds {
                    Some(rank) => rank == slot.rank,
                    None => it.placement_hint == PlacementHint::Slot(slot),
                };
                left.iter().position(fits).map(|index| left.remove(index).host)
            };
            let claimed: Vec<_> = self.slots(block).map(claim).collect();
            let mut rest = left.iter().map(|it| it.host);
            claimed.into_iter().map(|host| host.or_else(|| rest.next())).collect()
        };
        let to = |(host, slot): (Option<_>, _)| Move {
            host: host.expect("only whole units move"),
            slot,
        };
        hosts.into_iter().zip(self.slots(block)).map(to).collect()
    }
}

impl Occupancy<'_> {
    /// The best of these spares for one slot on their machine. One that keeps failing is used only
    /// as part of a unit, where it ranks behind other machines.
    pub(super) fn neighbour_for<'s>(
        &self,
        slot: Slot,
        spares: impl IntoIterator<Item = &'s Spare>,
    ) -> Option<HostId> {
        let is_promised = |it: &Spare| {
            self.starting_up && matches!(it.placement_hint, PlacementHint::Slot(to) if to != slot)
        };
        let fit = spares
            .into_iter()
            .filter(|it| it.failure_count < FAILURES_TOLERATED_MAX && !is_promised(it));
        let best =
            fit.min_by_key(|it| (it.holds != Some(slot.rank), it.failure_count, it.holds, it.host));
        best.map(|it| it.host)
    }

    fn as_spare(&self, slot: Slot) -> Option<Spare> {
        let Occupant { host, domain, machine, .. } = self.healthy(slot)?;
        let (placement_hint, holds) = (PlacementHint::Any, Some(slot.rank));
        Some(Spare { host, domain, machine, placement_hint, holds, failure_count: 0 })
    }
}
