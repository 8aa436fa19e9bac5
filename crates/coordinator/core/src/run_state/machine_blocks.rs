//! How many consecutive ranks share a machine, and what follows from that for the log.

use itertools::Itertools;
use num_integer::gcd;
use spareline_protocol::{GroupId, HostId, Identity, Slot};

use super::{Handover, HostRecord, RunState, machines::MachineBlocks};
use crate::placement::Move;

impl RunState {
    /// Whether the group spans zones, or ranks of it that should share a domain do not.
    pub fn is_scattered(&self, group: GroupId) -> bool {
        let record = |host: &Option<HostId>| host.map(|it| self.assignments.host(it));
        let members = self.assignments.members(group);
        let mut segments = members.chunks(self.spec.hosts_per_domain as usize);
        !members.iter().filter_map(record).map(|it| &it.zone).all_equal()
            || segments.any(|it| !it.iter().filter_map(record).map(|it| it.domain).all_equal())
    }

    /// The holders of this many consecutive slots, a *machine block*, are always on one machine.
    pub fn hosts_per_block(&self) -> u32 {
        self.machine_blocks.size
    }

    /// The slots of the machine block that this slot is in.
    pub fn machine_block(&self, slot: Slot) -> impl Iterator<Item = Slot> + Clone + use<> {
        let size = self.hosts_per_block() as usize;
        self.spec.members(slot.group).skip(slot.rank.index() / size * size).take(size)
    }

    /// The replacements: each alone if it is on its block's machine, and else by machine block.
    pub fn handovers(&self) -> Vec<Handover> {
        let replacements = self.assignments.replacements().iter();
        let moves: Vec<_> = replacements.map(|(&slot, &host)| Move { host, slot }).collect();
        let size = self.hosts_per_block();
        let block = |to: &Move| (to.slot.group, to.slot.rank.0 / size);
        let mut handovers = Vec::new();
        for moves in moves.chunk_by(|a, b| block(a) == block(b)) {
            let machine = |host| self.assignments.host(host).machine;
            let is_there = |host: HostId| machine(host) == machine(moves[0].host);
            let are_together = moves.iter().all(|to| is_there(to.host));
            let slots = self.machine_block(moves[0].slot);
            if are_together && slots.filter_map(|it| self.assignments.holder(it)).all(is_there) {
                let alone = |&to| Handover { moves: vec![to], is_complete: true };
                handovers.extend(moves.iter().map(alone));
            } else {
                let is_complete = are_together && moves.len() == size as usize;
                handovers.push(Handover { moves: moves.to_vec(), is_complete });
            }
        }
        handovers
    }

    /// Only the machines that a run begins with count, so that a repaired machine with one
    /// accelerator less cannot dissolve the blocks.
    pub(super) fn note_launch(&mut self, identity: &Identity) {
        if self.starting_up {
            let blocks = &mut self.machine_blocks;
            blocks.launched = gcd(blocks.launched, identity.machine_hosts);
        }
    }

    /// Takes the size from the configuration or from the launchers. While hosts have slots, it can
    /// only shrink to a divisor, which leaves each block on one machine.
    pub(super) fn size_machine_blocks(&mut self) {
        let (spec, MachineBlocks { size, launched }) = (&self.spec, self.machine_blocks);
        let mut wanted = spec.hosts_per_block.unwrap_or(gcd(launched.max(1), spec.hosts_per_group));
        if self.assignments.hosts().any(|(_, record)| record.role.target_slot().is_some()) {
            wanted = gcd(wanted, size);
        }
        if !wanted.is_multiple_of(spec.hosts_per_domain) {
            wanted = gcd(wanted, spec.hosts_per_domain);
        }
        self.machine_blocks.size = wanted;
    }

    /// Whether a host that has started again may keep its slot in the place where it is now.
    pub(super) fn is_in_place(&self, before: &HostRecord, now: &HostRecord) -> bool {
        let is_domain_bound = !self.spec.borrow_spares && self.spec.hosts_per_domain > 1;
        (self.hosts_per_block() == 1 || now.machine == before.machine)
            && (!is_domain_bound || now.domain == before.domain)
    }
}
