//! Sees to it that some group finishes [what follows a step](spareline_protocol::Owed).
//!
//! An owner computes the next step only after that work, so the next commit settles the debt, and a
//! step without a fault needs no entry here. The journal's `what-follows-a-step-is-owed.md` has the
//! reasons.

use std::time::Duration;

use spareline_protocol::{FollowUp, GroupId, HostId, HostPhase, Incarnation, Step};

use super::View;
use crate::run_state::{Cause, Debt, Entry, Evidence, Role, Settlement, Unfinished};

/// The work itself may be what ends its processes, and must not take every group in turn.
const HANDOVERS_MAX: u32 = 2;
/// A host needs this long to see that undeclared code is at work, and to say so.
const SIGN_OF_WORK_WAIT: Duration = Duration::from_millis(2500);

/// The entry that settles the debt, if one is due. It must be tried before the next commit.
pub(super) fn decide(view: View) -> Option<Entry> {
    let earlier = view.run_state.unfinished().iter().find_map(|it| settle_unfinished(view, it));
    earlier.or_else(|| settle_latest(view))
}

/// Whether the commit of the round in flight ends a replay, after which only a new owner can settle the
/// debt. To find that out in the next round would cost that round's exchange, and the owner its pass.
pub(super) fn is_handover_due(view: View) -> bool {
    let is_gone = |owner: &Vec<Incarnation>| !is_every(view, owner, |_| true);
    let has_script = |(_, host)| view.session(host).report.follow_up.is_some();
    view.run_state.debt_after_replay().is_some_and(|debt| {
        debt.is_lost
            && debt.handovers < HANDOVERS_MAX
            && debt.owners().all(is_gone)
            && view.working_speakers().all(has_script)
    })
}

fn settle_unfinished(view: View, work: &Unfinished) -> Option<Entry> {
    // A process that trains again has left that work.
    let may_be_at_it = |host| view.is_alive(host) && !view.participates(host);
    let how = if work.owners.iter().any(|it| has_finished(view, it, work.step)) {
        Settlement::Finished
    } else if work.is_lost || work.owners.iter().any(|it| is_every(view, it, may_be_at_it)) {
        return None;
    } else {
        Settlement::GivenUp
    };
    Some(Entry::Debt { step: work.step, how })
}

fn settle_latest(view: View) -> Option<Entry> {
    let debt = view.run_state.debt()?;
    let is_awaited = || view.run_state.participants().iter().any(|it| is_waiting(view, it));
    // The next job, or the next leader, could not ask the owner.
    if !(debt.is_lost || view.is_paused() || is_awaited()) {
        return None;
    }
    let how = if debt.owners().any(|it| has_finished(view, it, debt.step)) {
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

/// How long an owner that has not finished gets at least, since a hang and a slow save look alike.
pub(super) fn time_to_show_work(view: View, host: HostId) -> Duration {
    let owes = |debt: &Debt| {
        Some(debt.owner) == view.group(host)
            && debt.processes.len() == 1
            && view.session(host).report.follow_up.is_some_and(|it| it.finished != debt.step)
    };
    SIGN_OF_WORK_WAIT * view.run_state.debt().is_some_and(owes).into()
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
    let to = run_state.next_owner()?;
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
    let Some(late) = late.filter(|_| is_every(view, &debt.processes, |it| view.is_alive(it)))
    else {
        return false;
    };
    if !is_every(view, &debt.processes, |it| !is_evaluating(view, it)) {
        return false;
    }
    // Undeclared code is late at once. But an eviction aborts its collectives, if it has any.
    let is_undeclared =
        !matches!(late.evidence, Evidence::Overdue { phase: HostPhase::UserCode, .. });
    if is_undeclared && debt.handovers == 0 {
        let is_at_work = |host| view.session(host).report.activity.is_at_work;
        return debt.processes.len() == 1
            && !next.takes_from_late_owner
            && is_every(view, &debt.processes, is_at_work);
    }
    // A spare takes the late owner's slot, and the run can then do without the next one too.
    let has_spare =
        || assignments.hosts().any(|(host, it)| it.role == Role::Spare && view.is_alive(host));
    let needs_next_owner = view.run_state.participants().len() <= view.quorum() && !has_spare();
    debt.handovers > 0 || !next.takes_from_late_owner && needs_next_owner
}

fn has_finished(view: View, owner: &[Incarnation], step: Step) -> bool {
    let follow_up = |host| view.session(host).report.follow_up;
    is_every(view, owner, |host| follow_up(host).is_some_and(|it| it.finished == step))
}

fn is_every(view: View, processes: &[Incarnation], test: impl Fn(HostId) -> bool) -> bool {
    let assignments = view.run_state.assignments();
    processes.iter().all(|&it| assignments.by_incarnation(it).is_some_and(&test))
}
