//! What follows from the run state for a single host.

use spareline_protocol::{
    GroupId, Hello, HostId, PassId, PlacementHint, Rank, Refusal, RefusalKind, Slot, check_zone,
    is_valid_name,
};

use super::{Role, RunState};

const NEIGHBOURS_MAX: usize = 64;

impl RunState {
    /// Refuses a process that can never be part of this run.
    pub fn check_hello(&self, hello: &Hello) -> Result<(), Refusal> {
        let (spec, identity) = (self.spec(), &hello.identity);
        if let Some(name) =
            [&identity.name, &identity.domain].into_iter().find(|n| !is_valid_name(n))
        {
            let cause = format!("{name:?} cannot be the name of a host or a domain");
            return Err(Refusal::new(cause, "use letters, digits, `-`, `_` and `.`"));
        }
        check_zone(&identity.zone)?;
        if let Some(name) = identity.run_name.as_ref().filter(|&name| *name != spec.name) {
            let cause =
                format!("this host is for run `{name}`, but the coordinators run `{}`", spec.name);
            return Err(Refusal::new(
                cause,
                "check the coordinators' addresses and the run's name",
            )
            .of_kind(RefusalKind::OtherRun));
        }
        if let Some(run) = hello.last_seen.run.filter(|&run| run != self.run()) {
            let cause =
                format!("this host's folder is from run {run}, but this is run {}", self.run());
            let hint = "give the host an empty folder, or the coordinators the folders of that run";
            return Err(Refusal::new(cause, hint).of_kind(RefusalKind::OtherRun));
        }
        match (spec.parameters, hello.model.as_ref().filter(|model| !model.is_pending())) {
            (Some(wanted), Some(model)) if model.parameters != wanted => Err(Refusal::new(
                format!("this host has {} parameters, but the run has {wanted}", model.parameters),
                "start every host with the same model",
            )),
            _ => Ok(()),
        }
    }

    /// The host that an operator has named.
    pub fn host_named(&self, name: &str) -> Result<HostId, Refusal> {
        self.assignments.named(name).ok_or_else(|| {
            Refusal::new(
                format!("this run has no host `{name}`"),
                "`spareline status` lists the hosts",
            )
        })
    }

    /// The version of the group in which the host holds or is taking over a slot.
    pub fn group_version_of(&self, host: HostId) -> Option<u64> {
        Some(self.assignments.group_version(self.assignments.host(host).role.target_slot()?.group))
    }

    /// What the host's passes of the step in flight must be named in order to count.
    pub fn pass_id(&self, host: HostId) -> Option<PassId> {
        let group_version =
            self.assignments.group_version(self.assignments.host(host).slot()?.group);
        Some(PassId { step: self.position.next(), retry: self.reviews().retry, group_version })
    }

    /// The host's relay: the first of the ranks that share one or, while that slot is vacant, the one
    /// of them that joined first. Hosts can thus close their connections to the coordinators as soon
    /// as they arrive, in whatever order that is.
    pub fn relay_of(&self, host: HostId) -> Option<HostId> {
        let (spec, record) = (self.spec(), self.assignments.host(host));
        let (group, rank) = match record.role {
            Role::Assigned { slot, .. } => (slot.group, slot.rank.0),
            // This spare is about to get a slot, and would then have to change its relay.
            Role::Spare
                if self.is_starting_up() && record.placement_hint != PlacementHint::Spare =>
            {
                return None;
            }
            // A spare's relay is not chosen by domain, so that a relay's death does not cut off the
            // spare that should replace it.
            Role::Spare => self.seat_of_spare(host),
            Role::Replacement(_) | Role::Dismissed => return None,
        };
        let size = spec.ranks_per_relay() as usize;
        let ranks = self.assignments.members(group).chunks(size).nth(rank as usize / size)?;
        ranks[0].or_else(|| ranks.iter().flatten().copied().min()).filter(|&relay| relay != host)
    }

    /// The slot whose relay a spare uses. While its own is vacant at the start of a run, that is the slot
    /// of a host that has joined just before it. Spares would otherwise keep later hosts from connecting.
    fn seat_of_spare(&self, host: HostId) -> (GroupId, u32) {
        let spec = self.spec();
        let rank = Rank(host.0 / spec.groups % spec.hosts_per_group);
        let own = Slot { group: GroupId(host.0 % spec.groups), rank };
        let is_early = self.is_starting_up() && self.assignments.holder(own).is_none();
        let mut earlier = (0..host.0).rev().take(if is_early { NEIGHBOURS_MAX } else { 0 });
        let seat = earlier.find_map(|it| self.assignments.host(HostId(it)).slot()).unwrap_or(own);
        (seat.group, seat.rank.0)
    }
}
