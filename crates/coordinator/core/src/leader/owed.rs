//! Sees to it that some group finishes [what follows a step](spareline_protocol::Owed).
//!
//! An owner computes the next step only after that work, so the next commit settles the debt, and a
//! step without a fault needs no entry here. The journal's `what-follows-a-step-is-owed.md` has the
//! reasons.

use spareline_protocol::{FollowUp, GroupId, HostId, HostPhase};

use super::View;
use crate::run_state::{Cause, Debt, Entry, Evidence, Settlement};

/// The work itself may be what ends its processes, and must not take every group in turn.
const HANDOVERS_MAX: u32 = 2;

/// The entry that settles the debt, if one is due. It must be tried before the next commit.
pub(super) fn decide(view: View) -> Option<Entry> {
    let debt = view.run_state.debt()?;
    let is_awaited = || view.run_state.participants().iter().any(|it| is_waiting(view, it));
    // The next job, or the next leader, could not ask the owner.
    if !(debt.is_lost || view.is_paused() || is_awaited()) {
        return None;
    }
    let has_finished =
        |host| view.session(host).report.follow_up.is_some_and(|it| it.finished == debt.step);
    let how = if is_every_process(view, debt, has_finished) {
        Settlement::Finished
    } else if debt.is_lost {
        after_loss(view, debt)?
    } else {
        return None;
    };
    Some(Entry::Debt { step: debt.step, how })
}

/// Whether all ranks of the group hold back their next pass until the owner has finished.
pub(super) fn is_waiting(view: View, group: GroupId) -> bool {
    view.is_every_rank(group, |host| awaits_owner(view, host))
}

pub(super) fn awaits_owner(view: View, host: HostId) -> bool {
    let follow_up = view.session(host).report.follow_up;
    follow_up.is_some_and(|it| it.awaits == Some(view.run_state.position()))
}

/// Whether the host's group has been given a step whose owner was lost, and has not finished it.
pub(super) fn is_repeating(view: View, host: HostId) -> bool {
    let is_heir = |it: &Debt| it.handovers > 0 && Some(it.owner) == view.group(host);
    view.run_state.debt().is_some_and(is_heir)
}

/// Whether another group does this host's work: the latest step's, or its part of an evaluation.
pub(super) fn is_handed_to_other(view: View, host: HostId) -> bool {
    view.run_state.debt().is_some_and(|it| it.handovers > 0 && Some(it.owner) != view.group(host))
        || view
            .group(host)
            .and_then(|it| view.members(it).next())
            .is_some_and(|it| is_evaluating(view, it))
}

/// Whether a rank 0 is in a shared evaluation. Its script gets the step only after that.
fn is_evaluating(view: View, host: HostId) -> bool {
    let step = view.session(host).report.follow_up.and_then(|it| it.evaluates);
    view.holding(host).is_some_and(|it| step == Some(it.step))
}

fn after_loss(view: View, debt: &Debt) -> Option<Settlement> {
    let run_state = view.run_state;
    let to =
        run_state.contributors().iter().min_by_key(|&it| run_state.assignments().precedence(it))?;
    // All ranks must take their tasks in one order, so none may be about to begin a pass.
    let is_at_rest =
        is_waiting(view, to) || view.has_gradients(to) && !run_state.is_only_for_checks();
    let follow_up = view.members(to).find_map(|it| view.session(it).report.follow_up);
    let follow_up = follow_up.filter(|_| is_at_rest)?;
    Some(if is_left_to_owner(view, debt, follow_up) {
        Settlement::LeftToOwner
    } else if debt.handovers == HANDOVERS_MAX {
        Settlement::GivenUp
    } else {
        Settlement::HandedOver(to)
    })
}

/// Whether the owner is only late, in work that may well make the next one late too.
fn is_left_to_owner(view: View, debt: &Debt, next: FollowUp) -> bool {
    let assignments = view.run_state.assignments();
    let hosts = debt.processes.iter().filter_map(|&it| assignments.by_incarnation(it));
    let late = hosts.map(|it| assignments.host(it)).find(|it| it.blamed == Some(Cause::Late));
    let Some(late) = late.filter(|_| is_every_process(view, debt, |it| view.is_alive(it))) else {
        return false;
    };
    if !is_every_process(view, debt, |it| !is_evaluating(view, it)) {
        return false;
    }
    // Undeclared code is late at once. But an eviction aborts its collectives, if it has any.
    let is_undeclared = debt.processes.len() == 1
        && matches!(late.evidence, Evidence::Overdue { phase: HostPhase::Compute, .. });
    let needs_next_owner = view.run_state.participants().len() <= view.quorum();
    debt.handovers > 0 || !next.takes_from_late_owner && (is_undeclared || needs_next_owner)
}

fn is_every_process(view: View, debt: &Debt, test: impl Fn(HostId) -> bool) -> bool {
    let assignments = view.run_state.assignments();
    debt.processes.iter().all(|&it| assignments.by_incarnation(it).is_some_and(&test))
}
