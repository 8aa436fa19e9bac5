//! The vote on a state from which no step is computed, as after a run's last step.
//!
//! The votes for a step carry the digests of the state before it, so nothing would check the last
//! state. The hosts' reports stand in for those votes, and are counted in the same way. Only the
//! state that wins is logged, saved and given to the code after the script's loop.

use spareline_protocol::{Digest, GroupSet, HostId, Rank};

use crate::{
    leader::{Presence, View, hosts::votes::DigestCheck},
    run_state::Entry,
};

/// Which live hosts the vote waits for, of those that have yet to apply the last step.
#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    All,
    /// Standbys have no part in the vote for a step either.
    Participants,
    Nobody,
}

/// The outcome of the vote, or `None` while a lane has no voter or still waits for one.
pub(crate) fn tally(view: View, awaited: Awaited) -> Option<DigestCheck> {
    let lanes = view.run_state.spec().ranks().map(|rank| voters(view, rank, awaited));
    let lanes: Vec<_> = lanes.collect::<Option<_>>()?;
    Some(DigestCheck::of(view.run_state, |rank| lanes[rank.index()].clone()))
}

/// Whether every lane has a live host that has the state, or has only to apply the last step.
pub(crate) fn has_voters(view: View) -> bool {
    let assignments = view.run_state.assignments();
    let can_vote = |host| view.is_alive(host) && view.has_copy(host);
    view.run_state.spec().ranks().all(|rank| assignments.lane_hosts(rank).any(can_vote))
}

fn voters(view: View, rank: Rank, awaited: Awaited) -> Option<Vec<(HostId, Digest)>> {
    let run_state = view.run_state;
    let mut voters = Vec::new();
    let has_computed =
        |host| view.group(host).is_some_and(|it| run_state.last_participants().contains(it));
    // The detector blames a host that hangs in its update.
    let is_given_up = |host| {
        run_state.assignments().host(host).blamed.is_some()
            || match awaited {
                Awaited::All => false,
                Awaited::Participants => !has_computed(host),
                Awaited::Nobody => true,
            }
    };
    for host in run_state.assignments().lane_hosts(rank) {
        match view.presence(host) {
            // A new leader must not let the first host that it hears decide alone.
            Presence::Awaited => return None,
            Presence::Alive if !view.is_current(host) && is_given_up(host) => {}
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

/// The entry that ends the run. Its main group is the first whose hosts all have the logged state.
/// Those that computed the last step come first, because one of them has been the main one.
pub(crate) fn stop(view: View) -> Entry {
    let run_state = view.run_state;
    let digests = run_state.steps().digests(run_state.position());
    let has_result = |host| {
        let held = view.holding(host).filter(|_| view.is_alive(host) && view.is_current(host));
        held.zip(digests).is_some_and(|(held, digests)| {
            held.digest == digests[held.rank.index()] && (held.is_applied || view.has_met(host))
        })
    };
    let groups = run_state.spec().group_ids();
    let with_result: GroupSet = groups.filter(|&it| view.is_every_rank(it, has_result)).collect();
    let has_applied = |host| view.holding(host).is_some_and(|it| it.is_applied);
    let main_group = with_result.iter().min_by_key(|&group| {
        let has_missed_last_step = !run_state.last_participants().contains(group);
        let precedence = run_state.assignments().precedence(group);
        (!view.is_every_rank(group, has_applied), has_missed_last_step, precedence)
    });
    Entry::Stop { main_group, with_result }
}
