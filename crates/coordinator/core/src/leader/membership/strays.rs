//! When the hosts that a group has borrowed from other domains or zones are replaced by nearer ones.

use super::scheduling::Scheduler;
use crate::{leader::hosts::copies::Copies, placement::Move, run_state::Phase};

/// The replacements that bring one group together. They are never urgent, so they wait until the run
/// has nothing else to mend, and never pause it.
pub(super) fn homecomings(scheduler: &Scheduler) -> Vec<Move> {
    let view = scheduler.view;
    let (run_state, participants) = (view.run_state, view.run_state.participants());
    let is_calm = run_state.phase() == Phase::Training
        && run_state.hold().is_none()
        && run_state.assignments().replacements().is_empty()
        && view.absent_groups().next().is_none()
        && view.leavers().is_empty()
        && scheduler.suspicions.is_empty();
    if !is_calm || !participants.iter().any(|group| run_state.is_scattered(group)) {
        return Vec::new();
    }
    let (moves, mut copies) = (scheduler.without_leaving_spares().homecomings(), Copies::of(view));
    let has_slack = participants.len() > view.quorum();
    let is_harmless = |to: &Move| {
        (has_slack || view.can_prepare_alone(to)) && copies.release(to.host, Some(to.slot.rank))
    };
    if moves.iter().all(is_harmless) { moves } else { Vec::new() }
}
