//! The vote on a state from which no step is computed, as after a run's last step.
//!
//! The votes for a step carry the digests of the state before it, so nothing would check the last
//! state. The hosts' reports stand in for those votes, and are counted in the same way. Only the
//! state that wins is logged, saved and given to the code after the script's loop.

use spareline_protocol::{Digest, GroupId, HostId, Rank};

use super::{Presence, View, votes::DigestCheck};

/// The outcome of the vote, or `None` while a lane has no voter or still waits for one. A vote that
/// `is_overdue` no longer waits for standbys, which have no part in the vote for a step either.
pub(super) fn tally(view: View, is_overdue: bool) -> Option<DigestCheck> {
    let lanes = view.run_state.spec().ranks().map(|rank| voters(view, rank, is_overdue));
    let lanes: Vec<_> = lanes.collect::<Option<_>>()?;
    Some(DigestCheck::of(view.run_state, |rank| lanes[rank.index()].clone()))
}

/// Whether every lane has a live host that has the state, or has only to apply the last step.
pub(super) fn has_voters(view: View) -> bool {
    let assignments = view.run_state.assignments();
    let can_vote = |host| view.is_alive(host) && view.has_copy(host);
    view.run_state.spec().ranks().all(|rank| assignments.lane_hosts(rank).any(can_vote))
}

fn voters(view: View, rank: Rank, is_overdue: bool) -> Option<Vec<(HostId, Digest)>> {
    let run_state = view.run_state;
    let mut voters = Vec::new();
    let has_computed =
        |host| view.group(host).is_some_and(|it| run_state.last_participants().contains(it));
    for host in run_state.assignments().lane_hosts(rank) {
        match view.presence(host) {
            // A new leader must not let the first host that it hears decide alone.
            Presence::Awaited => return None,
            Presence::Alive if is_overdue && !view.is_current(host) && !has_computed(host) => {}
            Presence::Alive if view.has_copy(host) => {
                voters.push((host, view.holding(host).filter(|_| view.is_current(host))?.digest));
            }
            Presence::Alive | Presence::Silent | Presence::Closed => {}
        }
    }
    // A host that has copied the state would give its source a second vote.
    let has_applied = |&(host, _): &(HostId, _)| view.holding(host).is_some_and(|it| it.is_applied);
    if run_state.steps().digests(run_state.position()).is_none() && voters.iter().any(has_applied) {
        voters.retain(has_applied);
    }
    (!voters.is_empty()).then_some(voters)
}

/// The lowest group whose hosts have all applied the last step and got the logged state. The groups
/// that computed that step come first, because the lowest of them has been the main one so far.
pub(super) fn main_group(view: View) -> Option<GroupId> {
    let run_state = view.run_state;
    let digests = run_state.steps().digests(run_state.position())?;
    let has_result = |host| {
        let held = view.holding(host).filter(|_| view.is_alive(host) && view.is_current(host));
        held.is_some_and(|held| held.is_applied && held.digest == digests[held.rank.index()])
    };
    let able = run_state.spec().group_ids().filter(|&group| view.is_every_rank(group, has_result));
    able.min_by_key(|&group| !run_state.last_participants().contains(group))
}
