//! The run's hosts, and which of them sits where.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Assignment, DomainId, Generation, GroupId, HostId, Identity, Incarnation, Lane, Peer,
    PlacementHint, Rank, RunSpec, Slot, Step,
};

use super::{Cause, Evidence, Fault};

/// A host that has done this many steps without a fault starts afresh.
const FAILURES_EXPIRE_AFTER_STEPS: u64 = 2_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    pub name: String,
    pub domain: DomainId,
    pub peer: Peer,
    pub placement_hint: PlacementHint,
    pub role: Role,
    /// Its latest fault, until it is assigned anew or its group is admitted again.
    pub blamed: Option<Cause>,
    /// The measurements behind `blamed`.
    pub evidence: Evidence,
    pub failure_count: u32,
    last_failed_step: Step,
    /// An operator has asked for it to leave.
    pub draining: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Spare,
    Assigned {
        slot: Slot,
        since: Generation,
    },
    Replacement(Slot),
    /// This incarnation was sent home. The name can come back with another.
    Dismissed,
}

impl Role {
    /// The slot that the host holds, or is replacement for.
    pub fn target_slot(self) -> Option<Slot> {
        match self {
            Self::Assigned { slot, .. } | Self::Replacement(slot) => Some(slot),
            Self::Spare | Self::Dismissed => None,
        }
    }
}

impl HostRecord {
    /// The slot that the host holds. A replacement holds none yet.
    pub fn slot(&self) -> Option<Slot> {
        match self.role {
            Role::Assigned { slot, .. } => Some(slot),
            _ => None,
        }
    }
}

/// Versions come from the log indices of the entries that last changed a group or a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignments {
    hosts: Vec<HostRecord>,
    by_name: BTreeMap<String, HostId>,
    /// Consulted for every message, and never iterated.
    #[serde(serialize_with = "in_order")]
    by_incarnation: HashMap<Incarnation, HostId>,
    domains: Vec<String>,
    /// By group, then by rank.
    assigned_slots: Vec<Vec<Option<HostId>>>,
    replacements: BTreeMap<Slot, HostId>,
    group_versions: Vec<u64>,
    lane_versions: Vec<u64>,
}

/// Equal run states must encode to equal bytes, and a hash map's order differs between processes.
fn in_order<S: serde::Serializer>(
    map: &HashMap<Incarnation, HostId>,
    to: S,
) -> Result<S::Ok, S::Error> {
    map.iter().collect::<BTreeMap<_, _>>().serialize(to)
}

impl Assignments {
    pub(super) fn new(spec: &RunSpec) -> Self {
        let (groups, ranks) = (spec.groups as usize, spec.hosts_per_group as usize);
        Self {
            hosts: Vec::new(),
            by_name: BTreeMap::new(),
            by_incarnation: HashMap::new(),
            domains: Vec::new(),
            assigned_slots: vec![vec![None; ranks]; groups],
            replacements: BTreeMap::new(),
            group_versions: vec![0; groups],
            lane_versions: vec![0; ranks],
        }
    }

    pub fn host(&self, host: HostId) -> &HostRecord {
        &self.hosts[host.index()]
    }

    pub fn hosts(&self) -> impl ExactSizeIterator<Item = (HostId, &HostRecord)> {
        self.hosts.iter().enumerate().map(|(index, record)| (HostId(index as u32), record))
    }

    pub fn named(&self, name: &str) -> Option<HostId> {
        self.by_name.get(name).copied()
    }

    pub fn by_incarnation(&self, incarnation: Incarnation) -> Option<HostId> {
        self.by_incarnation.get(&incarnation).copied()
    }

    pub fn domain_name(&self, domain: DomainId) -> &str {
        &self.domains[domain.0 as usize]
    }

    pub fn holder(&self, slot: Slot) -> Option<HostId> {
        self.assigned_slots[slot.group.index()][slot.rank.index()]
    }

    /// The holders of a group's slots, by rank.
    pub fn members(&self, group: GroupId) -> &[Option<HostId>] {
        &self.assigned_slots[group.index()]
    }

    pub fn lane_hosts(&self, rank: Rank) -> impl Iterator<Item = HostId> + '_ {
        self.assigned_slots.iter().filter_map(move |members| members[rank.index()])
    }

    pub fn replacements(&self) -> &BTreeMap<Slot, HostId> {
        &self.replacements
    }

    pub fn group_version(&self, group: GroupId) -> u64 {
        self.group_versions[group.index()]
    }

    pub fn lane_version(&self, rank: Rank) -> u64 {
        self.lane_versions[rank.index()]
    }

    /// A host's slot, as the host is told it.
    pub fn assignment(&self, host: HostId) -> Option<Assignment> {
        let (slot, since) = match self.host(host).role {
            Role::Assigned { slot, since } => (slot, Some(since)),
            Role::Replacement(slot) => (slot, None),
            Role::Spare | Role::Dismissed => return None,
        };
        let members: Option<_> =
            self.members(slot.group).iter().map(|&member| self.peer(member)).collect();
        let members = members.unwrap_or_default();
        Some(Assignment { slot, since, members, group_version: self.group_version(slot.group) })
    }

    pub fn lane(&self, rank: Rank) -> Lane {
        let peers =
            self.assigned_slots.iter().map(|members| self.peer(members[rank.index()])).collect();
        Lane { rank, version: self.lane_version(rank), peers }
    }

    fn peer(&self, host: Option<HostId>) -> Option<Peer> {
        host.map(|host| self.host(host).peer)
    }

    pub(super) fn join(&mut self, identity: Identity, index: u64) -> HostId {
        let Identity { name, domain, peer, placement_hint, .. } = identity;
        let known = self.domains.iter().position(|known| *known == domain);
        let domain = DomainId(known.unwrap_or_else(|| {
            self.domains.push(domain);
            self.domains.len() - 1
        }) as u32);
        let host = *self.by_name.entry(name.clone()).or_insert(HostId(self.hosts.len() as u32));
        let mut record = HostRecord {
            name,
            domain,
            peer,
            placement_hint,
            role: Role::Spare,
            blamed: None,
            evidence: Evidence::default(),
            failure_count: 0,
            last_failed_step: Step(0),
            draining: false,
        };
        if let Some(old) = self.hosts.get_mut(host.index()) {
            self.by_incarnation.remove(&old.peer.incarnation);
            (record.failure_count, record.last_failed_step) =
                (old.failure_count, old.last_failed_step);
            if old.role != Role::Dismissed {
                record.role = old.role;
            }
            *old = record;
        } else {
            self.hosts.push(record);
        }
        self.by_incarnation.insert(peer.incarnation, host);
        if let Some(slot) = self.host(host).slot() {
            self.bump_versions(slot, index);
        }
        host
    }

    /// Takes a host out of its role and gives it another. A slot must have been vacated first.
    pub(super) fn set_role(&mut self, host: HostId, role: Role, index: u64) {
        match std::mem::replace(&mut self.hosts[host.index()].role, role) {
            Role::Assigned { slot, .. } => self.set_holder(slot, None, index),
            Role::Replacement(slot) => drop(self.replacements.remove(&slot)),
            Role::Spare | Role::Dismissed => {}
        }
        match role {
            Role::Assigned { slot, .. } => self.set_holder(slot, Some(host), index),
            Role::Replacement(slot) => drop(self.replacements.insert(slot, host)),
            Role::Spare | Role::Dismissed => return,
        }
        self.clear_blame(host);
    }

    fn set_holder(&mut self, slot: Slot, host: Option<HostId>, index: u64) {
        self.assigned_slots[slot.group.index()][slot.rank.index()] = host;
        self.bump_versions(slot, index);
    }

    fn bump_versions(&mut self, slot: Slot, index: u64) {
        self.bump_group_version(slot.group, index);
        // A host that changes rank must not take its old lane for the new one.
        self.lane_versions[slot.rank.index()] =
            index * self.lane_versions.len() as u64 + u64::from(slot.rank.0);
    }

    /// Makes a group start over: its hosts may have left their last collective at different points.
    pub(super) fn bump_group_version(&mut self, group: GroupId, index: u64) {
        self.group_versions[group.index()] = index;
    }

    pub(super) fn blame(&mut self, Fault { host, cause, evidence }: Fault, step: Step) {
        let record = &mut self.hosts[host.index()];
        if step.0 > record.last_failed_step.0 + FAILURES_EXPIRE_AFTER_STEPS {
            record.failure_count = 0;
        }
        record.failure_count += 1;
        record.last_failed_step = step;
        (record.blamed, record.evidence) = (Some(cause), evidence);
    }

    pub(super) fn clear_blame(&mut self, host: HostId) {
        self.hosts[host.index()].blamed = None;
    }

    pub(super) fn drain(&mut self, host: HostId) {
        self.hosts[host.index()].draining = true;
    }
}
