//! Tells each host its slot, its relay and its lane whenever they change.

use std::collections::BTreeMap;

use spareline_protocol::{GroupId, HostId, Notice, Now, Peer, PlacementHint, Rank, Slot};

use super::{Leader, copies::Copies};
use crate::run_state::{Role, RunState};

/// Sending every host its lane costs the square of the number of groups. Doing that in one wake
/// would block the leader of a large run for long enough to be deposed.
const LANE_PEERS_PER_WAKE_MAX: usize = 250_000;

impl Leader {
    /// During a replay, keeps the participants told of where their lanes' stored sums are.
    pub(super) fn tell_sum_sources(&mut self, run_state: &RunState) {
        if run_state.position() == run_state.committed() {
            return;
        }
        let mut notices = BTreeMap::new();
        for slot in run_state.participants().iter().flat_map(|it| run_state.spec().members(it)) {
            let Some(host) = run_state.assignments().holder(slot) else { continue };
            let version = Some((slot.rank, self.sums.version(slot.rank)));
            if std::mem::replace(&mut self.sessions[host].told_sum_sources, version) != version {
                let notice =
                    notices.entry(slot.rank).or_insert_with(|| self.sums.sources(slot.rank));
                self.tell(run_state, host, notice.clone());
            }
        }
    }

    /// Sends a host whatever has changed since it was last told.
    pub(super) fn notify_changes(&mut self, run_state: &RunState, host: HostId) {
        let assignments = run_state.assignments();
        let role = assignments.host(host).role;
        // A dismissed host is not told that it has lost its slot, because it must first apply the
        // last step. It is sent the ending instead.
        if self.sessions[host].link.is_none() || role == Role::Dismissed {
            return;
        }
        let slot = role.target_slot();
        let assignment = Some((role, slot.map_or(0, |slot| assignments.group_version(slot.group))));
        if std::mem::replace(&mut self.sessions[host].told_assignment, assignment) != assignment {
            self.tell(run_state, host, Notice::Assignment(assignments.assignment(host)));
        }
        if run_state.spec().uses_relays() {
            let relay = relay_of(run_state, host);
            let told = Some(relay.map(|relay| relay.incarnation));
            if std::mem::replace(&mut self.sessions[host].told_relay, told) != told {
                self.tell(run_state, host, Notice::Relay(relay));
            }
        }
        // Lanes are not sent while the run is loading and paused, because they change with every
        // host that arrives and are not needed yet.
        if slot.is_none() {
            self.sessions[host].told_lane = 0;
        } else if !run_state.is_loading() || run_state.phase().is_working() {
            self.tell_lane(run_state, host);
        }
    }

    /// Sends one batch of the lanes that were held back, and returns whether all have been sent.
    pub(super) fn tell_lanes(&mut self, run_state: &RunState) -> bool {
        let batch = LANE_PEERS_PER_WAKE_MAX.div_ceil(run_state.spec().groups as usize);
        let told =
            run_state.assignments().hosts().filter(|&(host, _)| self.tell_lane(run_state, host));
        told.take(batch).count() < batch
    }

    /// Sends a host its lane if that has changed, and returns whether it had.
    fn tell_lane(&mut self, run_state: &RunState, host: HostId) -> bool {
        let (assignments, session) = (run_state.assignments(), &mut self.sessions[host]);
        let target_slot =
            assignments.host(host).role.target_slot().filter(|_| session.link.is_some());
        let Some(Slot { rank, .. }) = target_slot else { return false };
        let version = assignments.lane_version(rank);
        let is_news = std::mem::replace(&mut session.told_lane, version) != version;
        if is_news {
            self.tell(run_state, host, Notice::Lane(assignments.lane(rank)));
        }
        is_news
    }

    /// Tells the hosts of a lane which unassigned hosts have its state, if no assigned host does.
    /// They would otherwise ask only each other. This is repeated with every heartbeat for as long
    /// as it is true.
    pub(super) fn name_unassigned_sources(&mut self, now: Now, run_state: &RunState) {
        if run_state.participants().len() == run_state.spec().groups as usize
            || run_state.is_loading()
        {
            return;
        }
        let (assignments, copies) =
            (run_state.assignments(), Copies::of(self.sessions.view(now, run_state)));
        let unassigned_sources = |rank| {
            copies.unassigned_sources(rank).map(|host| assignments.host(host).peer).collect()
        };
        let lanes: Vec<(Rank, Vec<_>)> =
            run_state.spec().ranks().map(|rank| (rank, unassigned_sources(rank))).collect();
        for (rank, unassigned_sources) in
            lanes.into_iter().filter(|(_, unassigned_sources)| !unassigned_sources.is_empty())
        {
            for host in assignments.lane_hosts(rank) {
                self.tell(run_state, host, Notice::UnassignedSources(unassigned_sources.clone()));
            }
        }
    }
}

/// The host's relay: rank 0 of its group or, while that slot is vacant, the member that joined
/// first. Hosts can thus close their connections to the coordinators as soon as they arrive, in
/// whatever order that is.
fn relay_of(run_state: &RunState, host: HostId) -> Option<Peer> {
    let (assignments, record) = (run_state.assignments(), run_state.assignments().host(host));
    let group = match record.role {
        Role::Assigned { slot, .. } => slot.group,
        // This spare is about to get a slot, and would then have to change its relay.
        Role::Spare
            if run_state.is_starting_up() && record.placement_hint != PlacementHint::Spare =>
        {
            return None;
        }
        // A spare's relay is not chosen by domain, so that a relay's death does not cut off the
        // spare that should replace it.
        Role::Spare => GroupId(host.0 % run_state.spec().groups),
        Role::Replacement(_) | Role::Dismissed => return None,
    };
    let members = assignments.members(group);
    let relay = members[0].or_else(|| members.iter().flatten().copied().min())?;
    (relay != host).then(|| assignments.host(relay).peer)
}
