//! The run's hosts, and the slots that they are assigned to.

use std::{
    collections::{BTreeMap, HashMap},
    sync::OnceLock,
};

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Assignment, DomainId, Generation, GroupId, HostId, HostPhase, Identity, Incarnation, Lane,
    MachineId, Peer, PlacementHint, Rank, RestoreId, RunSpec, Slot, Step,
};

use super::{
    Cause, CordonedBy, Cordons, Evidence, Fault, Scope,
    group_marks::{GroupMarks, KnownMarks},
    machines::{Machines, Slowness},
};
use crate::placement::FAILURES_TOLERATED_MAX;

/// A host's failure count is reset after this many steps without a fault.
const FAILURES_EXPIRE_AFTER_STEPS: u64 = 2_000;

/// What the log knows about one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    /// The host's name, which stays the same when its process restarts.
    pub name: String,
    /// The host's failure domain.
    pub domain: DomainId,
    /// The host's [zone](spareline_protocol::Zones), or the empty string.
    #[serde(default)]
    pub zone: String,
    /// The machine that it runs on.
    pub machine: MachineId,
    /// How to reach the host's latest process.
    pub peer: Peer,
    /// Where the host asked to start.
    pub placement_hint: PlacementHint,
    /// Whether the host has a slot.
    pub role: Role,
    /// The cause of the host's latest fault. It is cleared when the host is assigned again or its
    /// group is readmitted.
    pub blamed: Option<Cause>,
    /// The measurements behind `blamed`.
    pub evidence: Evidence,
    /// How often the host has been blamed recently.
    pub failure_count: u32,
    last_failed_step: Step,
    /// Whether its latest fault is [put down to a batch](super::LateBatches), and costs it nothing.
    #[serde(default)]
    pub is_excused: bool,
    /// Whether an operator has asked for the host to be drained.
    pub draining: bool,
    /// Whether that drain does not wait until the run can do without the host's disk.
    pub is_forced_out: bool,
    /// Who has cordoned the host, its machine or its domain.
    #[serde(default)]
    pub cordon: Option<CordonedBy>,
    /// What checks of its gradients have shown. A restart of its process does not reset this.
    pub trust: Trust,
    /// The version of the script that its latest process runs.
    #[serde(default)]
    pub(super) script_version: u32,
    /// How often its script has raised between two steps, as in an evaluation.
    #[serde(default)]
    failed_evaluations: u32,
    /// The rank of the slot that its process last lost, and where the run then was.
    #[serde(default)]
    pub(super) left: Option<(Rank, RestoreId, Step)>,
}

/// How far a machine's arithmetic is trusted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Trust {
    /// How often it was caught with a wrong gradient, less the checks that it has passed since. A
    /// check that was put off makes it at least 1. While it is not 0, each of the host's gradients is
    /// checked before it commits.
    pub caught: u32,
    /// The first step that it may have worked on since its last check.
    pub unchecked_since: Option<Step>,
    /// Whether `caught` counts a catch, and not only a check that is owed.
    #[serde(default)]
    pub is_convicted: bool,
    /// Whether its process is new: it has missed a step or has only just come to its slot, and has
    /// neither agreed with an older one nor had a gradient in a new step since. It may lack what the
    /// script keeps outside the run's state.
    #[serde(default)]
    pub is_untried: bool,
}

/// What a host is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The host has no slot, and may be given one.
    Spare,
    /// The host holds a slot.
    Assigned {
        /// The slot that it holds.
        slot: Slot,
        /// The first generation in which it may work in that slot.
        since: Generation,
    },
    /// The host resyncs in order to take this slot over, while the current holder keeps working.
    Replacement(Slot),
    /// This process was told to exit. A new process can join under the same name.
    Dismissed,
}

impl Role {
    /// The slot that the host holds, or is preparing to take over.
    pub fn target_slot(self) -> Option<Slot> {
        match self {
            Self::Assigned { slot, .. } | Self::Replacement(slot) => Some(slot),
            Self::Spare | Self::Dismissed => None,
        }
    }
}

impl HostRecord {
    /// Whether the host's latest fault, or the number of its faults, should cost it its slot.
    pub fn is_unfit(&self) -> bool {
        match self.blamed {
            Some(
                Cause::Hung
                | Cause::Slow
                | Cause::Unreachable
                | Cause::Deaf
                | Cause::NonFinite
                | Cause::Miscomputed
                | Cause::FailedAlone
                | Cause::UpdateDiffers,
            ) => true,
            Some(
                Cause::Late
                | Cause::Stuck
                | Cause::Corrupt
                | Cause::TrainerFailed
                | Cause::FellBehind
                | Cause::PassFailed,
            ) => self.failure_count > FAILURES_TOLERATED_MAX && !self.is_excused,
            Some(Cause::Closed | Cause::Silent) | None => false,
        }
    }

    /// Whether the host's latest fault was that its passes take longer than its peers'.
    pub fn is_blamed_for_slowness(&self) -> bool {
        match (self.blamed, self.evidence) {
            (Some(Cause::Slow), Evidence::Straggler { .. } | Evidence::Delayed { .. }) => true,
            (Some(Cause::Hung), Evidence::Overdue { phase, peers_took, .. }) => {
                phase == HostPhase::Compute && peers_took.is_some()
            }
            _ => false,
        }
    }

    fn expire_failures(&mut self, step: Step) {
        if self.recent_failure(step).is_none() {
            self.failure_count = 0;
        }
    }

    /// The step after which the host last failed, unless that is forgiven or forgotten by `step`.
    pub fn recent_failure(&self, step: Step) -> Option<Step> {
        Some(self.last_failed_step)
            .filter(|&it| self.failure_count > 0 && Self::is_recent(it, step))
    }

    /// Whether a failure after the step `failed` still counts at `step`.
    pub fn is_recent(failed: Step, step: Step) -> bool {
        step.0 <= failed.0 + FAILURES_EXPIRE_AFTER_STEPS
    }

    /// The slot that the host holds. A replacement holds none yet.
    pub fn slot(&self) -> Option<Slot> {
        match self.role {
            Role::Assigned { slot, .. } => Some(slot),
            _ => None,
        }
    }
}

/// Every host that has joined, and which of them holds each slot.
///
/// The version of a group or a lane is derived from the index of the log entry that last changed
/// it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignments {
    hosts: Vec<HostRecord>,
    by_name: BTreeMap<String, HostId>,
    /// A hash map, because it is consulted for every message. No decision iterates over it.
    #[serde(serialize_with = "in_order")]
    by_incarnation: HashMap<Incarnation, HostId>,
    domains: Vec<String>,
    machines: Machines,
    #[serde(default)]
    pub(super) cordons: Cordons,
    /// The holder of each slot, by group and then by rank.
    assigned_slots: Vec<Vec<Option<HostId>>>,
    replacements: BTreeMap<Slot, HostId>,
    group_versions: Vec<u64>,
    lane_versions: Vec<u64>,
    /// Worked out when it is first needed after a change.
    #[serde(skip)]
    shortlists: OnceLock<Shortlists>,
    #[serde(skip)]
    marks: KnownMarks,
}

/// These spare a decision the search among all hosts.
#[derive(Clone, Debug, Default)]
struct Shortlists {
    unassigned: Vec<HostId>,
    drained: Vec<HostId>,
    cordoned_holders: Vec<HostId>,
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
            machines: Machines::default(),
            cordons: Cordons::default(),
            assigned_slots: vec![vec![None; ranks]; groups],
            replacements: BTreeMap::new(),
            group_versions: vec![0; groups],
            lane_versions: vec![0; ranks],
            shortlists: OnceLock::new(),
            marks: KnownMarks::default(),
        }
    }

    /// The record of a host that has joined.
    pub fn host(&self, host: HostId) -> &HostRecord {
        &self.hosts[host.index()]
    }

    /// Every host that has ever joined, including dismissed ones, in the order of their IDs.
    pub fn hosts(&self) -> impl ExactSizeIterator<Item = (HostId, &HostRecord)> {
        self.hosts.iter().enumerate().map(|(index, record)| (HostId(index as u32), record))
    }

    /// Those of [`Self::hosts`] that hold no slot.
    pub fn unassigned(&self) -> impl Iterator<Item = (HostId, &HostRecord)> {
        self.shortlists().unassigned.iter().map(|&host| (host, self.host(host)))
    }

    /// The hosts that an operator has drained, in the order of their IDs.
    pub fn drained(&self) -> &[HostId] {
        &self.shortlists().drained
    }

    /// The cordoned hosts that still hold a slot, in the order of their IDs.
    pub fn cordoned_holders(&self) -> &[HostId] {
        &self.shortlists().cordoned_holders
    }

    fn shortlists(&self) -> &Shortlists {
        self.shortlists.get_or_init(|| {
            let mut lists = Shortlists::default();
            for (host, record) in self.hosts() {
                lists.unassigned.extend(record.slot().is_none().then_some(host));
                lists.drained.extend(record.draining.then_some(host));
                lists.cordoned_holders.extend(record.cordon.and(record.slot()).map(|_| host));
            }
            lists
        })
    }

    /// The host with this name.
    pub fn named(&self, name: &str) -> Option<HostId> {
        self.by_name.get(name).copied()
    }

    /// The host whose latest process this is.
    pub fn by_incarnation(&self, incarnation: Incarnation) -> Option<HostId> {
        self.by_incarnation.get(&incarnation).copied()
    }

    /// The name that the domain's hosts gave when they joined.
    pub fn domain_name(&self, domain: DomainId) -> &str {
        &self.domains[domain.0 as usize]
    }

    /// How many machines hosts have joined from.
    pub fn machine_count(&self) -> usize {
        self.machines.count()
    }

    /// The record of the host's machine, if this host or several others of it have been too slow.
    pub fn slowness(&self, host: HostId) -> Option<Slowness> {
        self.machines.slowness(self.host(host).machine, host)
    }

    /// The host that holds the slot, or `None` if it is vacant.
    pub fn holder(&self, slot: Slot) -> Option<HostId> {
        self.assigned_slots.get(slot.group.index())?[slot.rank.index()]
    }

    /// The holders of a group's slots, by rank.
    pub fn members(&self, group: GroupId) -> &[Option<HostId>] {
        &self.assigned_slots[group.index()]
    }

    /// The hosts that hold this rank in any group.
    pub fn lane_hosts(&self, rank: Rank) -> impl Iterator<Item = HostId> + '_ {
        self.assigned_slots.iter().filter_map(move |members| members[rank.index()])
    }

    /// The hosts that are preparing to take over a slot.
    pub fn replacements(&self) -> &BTreeMap<Slot, HostId> {
        &self.replacements
    }

    /// A number that changes whenever the group must abort its work and rendezvous again.
    pub fn group_version(&self, group: GroupId) -> u64 {
        self.group_versions[group.index()]
    }

    /// A number that changes whenever a host of this rank does.
    pub fn lane_version(&self, rank: Rank) -> u64 {
        self.lane_versions[rank.index()]
    }

    /// The assignment to send to a host, or `None` if it is a spare or was dismissed.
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

    /// The list of this rank's hosts, to send to each of them.
    pub fn lane(&self, rank: Rank) -> Lane {
        let peers =
            self.assigned_slots.iter().map(|members| self.peer(members[rank.index()])).collect();
        let holders = self.assigned_slots.iter().map(|members| members[rank.index()]);
        let domains = holders.clone().map(|host| Some(self.host(host?).domain)).collect();
        let machines = holders.map(|host| Some(self.host(host?).machine)).collect();
        Lane { rank, version: self.lane_version(rank), peers, domains, machines }
    }

    pub(crate) fn marks(&self, group: GroupId) -> GroupMarks {
        let records = || self.members(group).iter().flatten().map(|&host| self.host(host));
        self.marks.get(group, self.assigned_slots.len(), || GroupMarks {
            has_untried: records().any(|it| it.trust.is_untried),
            has_tried: records().any(|it| !it.trust.is_untried),
            has_caught: records().any(|it| it.trust.caught > 0),
            failed_evaluations_max: records().map(|it| it.failed_evaluations).max(),
        })
    }

    /// For a change that may bear on [`Self::marks`].
    fn host_mut(&mut self, host: HostId) -> &mut HostRecord {
        self.host(host).slot().into_iter().for_each(|it| self.marks.forget(it.group));
        &mut self.hosts[host.index()]
    }

    fn peer(&self, host: Option<HostId>) -> Option<Peer> {
        host.map(|host| self.host(host).peer)
    }

    pub(super) fn join(&mut self, identity: Identity, script_version: u32, index: u64) -> HostId {
        let Identity { name, domain, zone, machine, peer, placement_hint, .. } = identity;
        self.shortlists.take();
        // A host mostly returns to its domain, and the hosts of a new one arrive together.
        let former = self.named(&name).map(|it| self.host(it).domain.0 as usize);
        let known = former
            .into_iter()
            .chain((0..self.domains.len()).rev())
            .find(|&it| self.domains[it] == domain);
        let domain = DomainId(known.unwrap_or_else(|| {
            self.domains.push(domain);
            self.domains.len() - 1
        }) as u32);
        let host = *self.by_name.entry(name.clone()).or_insert(HostId(self.hosts.len() as u32));
        let cordon = (self.cordons.on(Scope::Host, &name))
            .max(self.cordons.on(Scope::Machine, &machine))
            .max(self.cordons.on(Scope::Domain, self.domain_name(domain)));
        let mut record = HostRecord {
            name,
            domain,
            zone,
            machine: self.machines.join(domain, machine),
            peer,
            placement_hint,
            role: Role::Spare,
            blamed: None,
            evidence: Evidence::default(),
            failure_count: 0,
            last_failed_step: Step(0),
            is_excused: false,
            draining: false,
            is_forced_out: false,
            cordon,
            trust: Trust::default(),
            script_version,
            failed_evaluations: 0,
            left: None,
        };
        if let Some(old) = self.hosts.get_mut(host.index()) {
            self.by_incarnation.remove(&old.peer.incarnation);
            (record.failure_count, record.last_failed_step) =
                (old.failure_count, old.last_failed_step);
            record.trust = old.trust;
            // A new process has the same NIC.
            if old.blamed == Some(Cause::Unreachable) {
                (record.blamed, record.evidence) = (old.blamed, old.evidence);
            }
            if old.role != Role::Dismissed {
                (record.role, record.failed_evaluations) = (old.role, old.failed_evaluations);
            }
            *old = record;
        } else {
            self.hosts.push(record);
        }
        self.by_incarnation.insert(peer.incarnation, host);
        if self.cordons.judge_check(self.machines.count()) {
            self.follow_cordons();
        }
        if let Some(slot) = self.host(host).slot() {
            self.bump_versions(slot, index);
        }
        host
    }

    /// Changes a host's role. If the new role has a slot, that slot must already be vacant.
    pub(super) fn set_role(&mut self, host: HostId, role: Role, index: u64) {
        self.shortlists.take();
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
        self.hosts[host.index()].blamed = None;
    }

    /// Call this before the host loses its role.
    pub(super) fn note_leaving(&mut self, host: HostId, restore: RestoreId, position: Step) {
        let record = &mut self.hosts[host.index()];
        if let Some(slot) = record.role.target_slot() {
            record.left = Some((slot.rank, restore, position));
        }
    }

    fn set_holder(&mut self, slot: Slot, host: Option<HostId>, index: u64) {
        self.assigned_slots[slot.group.index()][slot.rank.index()] = host;
        self.bump_versions(slot, index);
    }

    fn bump_versions(&mut self, slot: Slot, index: u64) {
        self.marks.forget(slot.group);
        self.bump_group_version(slot.group, index);
        self.bump_lane_version(slot.rank, index);
    }

    fn bump_lane_version(&mut self, rank: Rank, index: u64) {
        // No two lanes ever have the same version, so a host that changes rank is always sent its
        // new lane.
        self.lane_versions[rank.index()] =
            index * self.lane_versions.len() as u64 + u64::from(rank.0);
    }

    /// Makes a group rendezvous again, because its hosts may have left their last collective at
    /// different points.
    pub(super) fn bump_group_version(&mut self, group: GroupId, index: u64) {
        self.group_versions[group.index()] = index;
    }

    /// Records a fault that is put down to a batch.
    pub(super) fn excuse(&mut self, Fault { host, cause, evidence }: Fault, step: Step) {
        let record = &mut self.hosts[host.index()];
        (record.blamed, record.evidence, record.is_excused) = (Some(cause), evidence, true);
        record.expire_failures(step);
    }

    pub(super) fn blame(&mut self, Fault { host, cause, evidence }: Fault, step: Step) {
        // A fault in a group that was stuck explains that, so the host that was guessed is cleared.
        let group = self.host(host).slot().map(|slot| self.members(slot.group).to_vec());
        for mate in group.into_iter().flatten().flatten().filter(|&mate| mate != host) {
            let record = &mut self.hosts[mate.index()];
            if record.blamed.take_if(|cause| *cause == Cause::Stuck).is_some() && !record.is_excused
            {
                record.failure_count = record.failure_count.saturating_sub(1);
            }
        }
        let record = self.host_mut(host);
        (record.blamed, record.evidence, record.is_excused) = (Some(cause), evidence, false);
        // A run at its quorum tries a caught host again before its quarantine is over. Only a fault
        // after that many steps doubles the quarantine.
        let quarantine = (1 << record.trust.caught.min(32)) / 2;
        let is_news = quarantine == 0 || step.0 >= record.last_failed_step.0 + quarantine;
        record.trust.caught += u32::from(cause.is_wrong_result() && is_news);
        record.trust.is_convicted |= cause.is_wrong_result();
        self.count_failure(host, step);
    }

    pub(super) fn count_failure(&mut self, host: HostId, step: Step) {
        let record = &mut self.hosts[host.index()];
        record.expire_failures(step);
        (record.failure_count, record.last_failed_step) = (record.failure_count + 1, step);
    }

    /// So many of the host's failures have turned out to be a batch's.
    pub(super) fn forgive(&mut self, host: HostId, failures: u32) {
        let record = &mut self.hosts[host.index()];
        record.failure_count = record.failure_count.saturating_sub(failures);
    }

    /// Call this after `blame`. Unlike the run's position, `committed` never goes back.
    pub(super) fn note_if_slow(&mut self, host: HostId, committed: Step) {
        if self.host(host).is_blamed_for_slowness() {
            self.machines.note_slow(self.host(host).machine, host, committed);
        }
    }

    /// The host's successor is no faster, so its slowness no longer counts against it.
    pub(super) fn clear_of_slowness(&mut self, host: HostId) {
        self.machines.clear(self.host(host).machine, host);
        self.forgive(host, 1);
    }

    /// The group has become a participant, so its hosts are no longer blamed.
    pub(super) fn note_at_work(&mut self, group: GroupId, committed: Step) {
        for host in self.assigned_slots[group.index()].iter().flatten() {
            let record = &mut self.hosts[host.index()];
            record.blamed = None;
            self.machines.note_at_work(record.machine, *host, committed);
        }
    }

    pub(super) fn note_failed_evaluation(&mut self, host: HostId) {
        self.host_mut(host).failed_evaluations += 1;
    }

    /// The group with the least of these is the main one. A machine that cannot evaluate thus hands
    /// that duty on, and a bug in the script soon shows on a second machine.
    pub fn precedence(&self, group: GroupId) -> impl Ord + use<> {
        (self.marks(group).failed_evaluations_max, group)
    }

    pub(super) fn note_unchecked(&mut self, host: HostId, step: Step) {
        self.hosts[host.index()].trust.unchecked_since.get_or_insert(step);
    }

    /// A check has found no fault with the group. It may have `confirmed` its gradient of a step.
    pub(super) fn pass_check(&mut self, group: GroupId, confirmed: Option<Step>) {
        self.marks.forget(group);
        for host in self.assigned_slots[group.index()].iter().flatten() {
            let trust = &mut self.hosts[host.index()].trust;
            trust.caught = trust.caught.saturating_sub(1);
            trust.is_convicted &= trust.caught > 0;
            trust.unchecked_since = trust.unchecked_since.max(confirmed.map(Step::next));
        }
    }

    pub(super) fn set_untried(&mut self, host: HostId, is_untried: bool) {
        self.host_mut(host).trust.is_untried = is_untried;
    }

    pub(super) fn set_group_untried(&mut self, group: GroupId, is_untried: bool) {
        let GroupMarks { has_untried, has_tried, .. } = self.marks(group);
        if !(if is_untried { has_tried } else { has_untried }) {
            return;
        }
        self.marks.forget(group);
        for host in self.assigned_slots[group.index()].iter().flatten() {
            self.hosts[host.index()].trust.is_untried = is_untried;
        }
    }

    /// Whether a host of the group has been caught, and has not passed as many checks since.
    pub fn is_on_probation(&self, group: GroupId) -> bool {
        self.marks(group).has_caught
    }

    /// Whether a host of the group was caught computing wrongly, and is still on probation.
    pub fn is_convicted(&self, group: GroupId) -> bool {
        self.members(group).iter().flatten().any(|&host| self.host(host).trust.is_convicted)
    }

    /// A step has gone on before the doubt about this group's gradient was settled.
    pub(super) fn owe_check(&mut self, group: GroupId) {
        self.marks.forget(group);
        for host in self.assigned_slots[group.index()].iter().flatten() {
            let trust = &mut self.hosts[host.index()].trust;
            trust.caught = trust.caught.max(1);
        }
    }

    /// Adds vacant groups, or removes the last ones, which must be vacant.
    pub(super) fn resize(&mut self, groups: u32, index: u64) {
        let ranks = self.lane_versions.len();
        self.marks = KnownMarks::default();
        self.assigned_slots.resize(groups as usize, vec![None; ranks]);
        self.group_versions.resize(groups as usize, index);
        (0..ranks as u32).for_each(|rank| self.bump_lane_version(Rank(rank), index));
    }

    pub(super) fn drain(&mut self, host: HostId, is_forced: bool) {
        self.shortlists.take();
        let record = &mut self.hosts[host.index()];
        record.draining = true;
        record.is_forced_out |= is_forced;
    }
}

/// Names, and the cordons on them.
impl Assignments {
    /// Each machine's domain and name, by its ID.
    pub fn machine_names(&self) -> Vec<(DomainId, &str)> {
        self.machines.names()
    }

    /// Whether the host has joined from the machine of this name.
    pub fn is_on_machine(&self, host: HostId, name: &str) -> bool {
        let record = self.host(host);
        self.machines.id_of(record.domain, name) == Some(record.machine)
    }

    /// The smallest thing that has this name. A machine often has its host's, and a domain its machine's.
    pub(super) fn scope_of(&self, name: &str) -> Option<Scope> {
        (self.named(name).map(|_| Scope::Host))
            .or_else(|| {
                self.machines.names().iter().any(|it| it.1 == name).then_some(Scope::Machine)
            })
            .or_else(|| self.domains.iter().any(|it| it == name).then_some(Scope::Domain))
    }

    /// Whether a cordoned host, its machine or its domain has this name.
    pub(super) fn has_cordoned(&self, name: &str) -> bool {
        let machines = self.machines.names();
        self.hosts.iter().filter(|it| it.cordon.is_some()).any(|it| {
            [&it.name, machines[it.machine.index()].1, self.domain_name(it.domain)].contains(&name)
        })
    }

    /// Call this after a change of the cordons.
    pub(super) fn follow_cordons(&mut self) {
        self.shortlists.take();
        let on = |scope, name: &str| self.cordons.on(scope, name);
        let machines =
            Vec::from_iter(self.machines.names().iter().map(|it| on(Scope::Machine, it.1)));
        let domains = Vec::from_iter(self.domains.iter().map(|it| on(Scope::Domain, it)));
        for it in &mut self.hosts {
            let around = machines[it.machine.index()].max(domains[it.domain.0 as usize]);
            it.cordon = on(Scope::Host, &it.name).max(around);
        }
    }
}
