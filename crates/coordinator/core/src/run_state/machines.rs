//! The machines that hosts run on, which of them have been slow, and how many ranks share one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spareline_protocol::{DomainId, HostId, MachineId, Step};

use crate::placement::Move;

/// A machine that has worked for this many steps since it was last slow starts with a clean record.
const STEPS_TO_CLEAR_RECORD: u64 = 200;

/// How often a machine has been too slow, for as long as that keeps happening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// In how many steps one of its hosts was blamed for it.
    pub count: u32,
    /// The last step that was committed before the latest of those.
    pub after: Step,
    /// The only one of its hosts that has been slow. One accelerator may be slow by itself.
    only: Option<HostId>,
    /// The step after which one of its hosts last went back to work.
    pub retried_after: Option<Step>,
}

impl Slowness {
    /// Whether the latest verdict has been taken back.
    pub fn is_cleared(self) -> bool {
        self.count == 0
    }
}

/// Every machine that a host has joined from. A name stands for one machine in each domain.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Machines {
    ids: BTreeMap<(DomainId, String), MachineId>,
    slow: BTreeMap<MachineId, Slowness>,
}

impl Machines {
    pub fn join(&mut self, domain: DomainId, name: String) -> MachineId {
        let next = MachineId(self.ids.len() as u32);
        *self.ids.entry((domain, name)).or_insert(next)
    }

    pub fn names(&self) -> Vec<(DomainId, &str)> {
        let mut names = vec![(DomainId(0), ""); self.ids.len()];
        self.ids.iter().for_each(|((domain, name), id)| names[id.index()] = (*domain, name));
        names
    }

    pub fn id_of(&self, domain: DomainId, name: &str) -> Option<MachineId> {
        self.ids.get(&(domain, name.into())).copied()
    }

    pub fn count(&self) -> usize {
        self.ids.len()
    }

    pub fn slowness(&self, machine: MachineId, host: HostId) -> Option<Slowness> {
        self.slow.get(&machine).copied().filter(|it| it.only.is_none_or(|only| only == host))
    }

    pub fn note_slow(&mut self, machine: MachineId, host: HostId, after: Step) {
        let is_cleared = |it: &Slowness| {
            it.retried_after.is_some_and(|retry| after.0 > retry.0 + STEPS_TO_CLEAR_RECORD)
        };
        let earlier = self.slow.get(&machine).filter(|it| !is_cleared(it));
        let count = earlier.map_or(1, |it| it.count + u32::from(it.after != after));
        let only = Some(host).filter(|_| earlier.is_none_or(|it| it.only == Some(host)));
        self.slow.insert(machine, Slowness { count, after, only, retried_after: None });
    }

    pub fn clear(&mut self, machine: MachineId, host: HostId) {
        if let Some(it) = self.slowness(machine, host) {
            self.slow.insert(machine, Slowness { count: 0, retried_after: Some(it.after), ..it });
        }
    }

    pub fn note_at_work(&mut self, machine: MachineId, host: HostId, after: Step) {
        if let Some(slowness) = self.slowness(machine, host) {
            self.slow.insert(machine, Slowness { retried_after: Some(after), ..slowness });
        }
    }
}

/// The size of a machine block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct MachineBlocks {
    pub size: u32,
    /// The greatest common divisor of the numbers of hosts that the machines began the run with.
    pub launched: u32,
}

impl Default for MachineBlocks {
    fn default() -> Self {
        Self { size: 1, launched: 0 }
    }
}

/// Replacements that can take over their slots only together.
#[derive(Clone, Debug)]
pub struct Handover {
    /// Each replacement, with the slot that it prepares for.
    pub moves: Vec<Move>,
    /// Whether they would leave their machine block on one machine. If not, they are of no use.
    pub is_complete: bool,
}
