//! Sees to it that some group finishes [what follows a step](spareline_protocol::Owed).
//!
//! An owner computes the next step only after that work, so the next commit settles the debt, and a
//! step without a fault needs no entry here. The journal's `what-follows-a-step-is-owed.md` has the
//! reasons, and `deputies.md` those for the wait in the script's hook.

use std::time::Duration;

use spareline_protocol::{
    DEPUTIES, FollowUp, GroupId, Hook, HookReport, HostId, HostPhase, Incarnation, NeedsGroup, Step,
};

use super::{Presence, View, context::Context};
use crate::run_state::{Cause, Debt, Entry, Evidence, Role, Settlement, Unfinished};

/// The work itself may be what ends its processes, and must not take every group in turn.
const HANDOVERS_MAX: u32 = DEPUTIES;
/// A host needs this long to see that undeclared code is at work, and to say so.
const SIGN_OF_WORK_WAIT: Duration = Duration::from_millis(2500);
/// What a script's logging may take after a read of `run.is_main`. Hosts report that as declared code.
const LOGGING_MAX: Duration = Duration::from_secs(10);

/// Keeps off the owner's clock what is no hang: an update that the deputies are still in too, and silence
/// that must have been declared.
pub(super) fn observe(cx: &mut Context) {
    let view = cx.view();
    let Some(debt) = view.run_state.debt().filter(|it| !it.is_lost) else { return };
    let is_in = |group, phase| view.speakers(group).any(|it| view.activity(it).phase == phase);
    let is_updating = |group| is_in(group, HostPhase::Update) && !is_held_up(view, group);
    let participates = |&group: &GroupId| view.run_state.participants().contains(group);
    let from = if view.run_state.deputies().filter(participates).all(is_updating) {
        view.now
    } else if is_in(debt.owner, HostPhase::UserCode) {
        view.now.saturating_sub(LOGGING_MAX)
    } else {
        return;
    };
    cx.hosts.timing.follow_up_timed_from = cx.hosts.timing.follow_up_timed_from.max(from);
}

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
    // An entry for the step of the latest debt would settle that one.
    if view.run_state.debt().is_some_and(|it| it.step == work.step) {
        return None;
    }
    let has_left_hook =
        |owner: &Vec<_>| is_every(view, owner, |it| has_hooked(view, it, work.step));
    let is_done = has_finished(view, &Vec::from_iter(&work.owners), work.step)
        || work.is_hook && work.owners.iter().any(has_left_hook);
    // A process that trains again has left that work.
    let may_be_at_it = |host| view.is_alive(host) && !view.participates(host);
    let how = if is_done {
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
    let is_awaited = || {
        view.run_state.participants().iter().any(|it| holds_pass_back(view, it))
            || view.run_state.deputies().any(|it| waits_in_hook(view, it))
    };
    let has_lost_hook = |host| hook_report(view, host) == Some(HookReport::Lost);
    if debt.handovers > 0
        && matches!(debt.hook, Hook::Open | Hook::Released)
        && !is_hook_finished(view, debt)
        && debt.processes.iter().any(|&it| is_every(view, &[it], has_lost_hook))
    {
        return Some(Entry::Debt { step: debt.step, how: Settlement::Hook(Hook::Lost) });
    }
    // The next job, or the next leader, could not ask the owner.
    if !(debt.is_lost || debt.is_with_deputy || view.is_paused() || is_awaited()) {
        return None;
    }
    let how = if has_finished(view, &Vec::from_iter(debt.owners()), debt.step) {
        Settlement::Finished
    } else if let Some(how) = settle_hook(view, debt) {
        how
    } else if debt.is_lost {
        after_loss(view, debt)?
    } else if debt.is_with_deputy && !view.is_paused() && is_at_rest(view, debt.owner) {
        Settlement::RestToDeputy
    } else {
        return None;
    };
    Some(Entry::Debt { step: debt.step, how })
}

/// The entry that ends the deputies' wait, or tells a later owner that the hook needs no deputy.
fn settle_hook(view: View, debt: &Debt) -> Option<Settlement> {
    let run_state = view.run_state;
    if debt.hook != Hook::Finished && is_hook_finished(view, debt) {
        return Some(Settlement::Hook(Hook::Finished));
    }
    let is_able = |&it: &GroupId| view.is_paused() || run_state.participants().contains(it);
    let mut waiting = run_state.deputies().filter(is_able).filter(|&it| waits_in_hook(view, it));
    let to = waiting.find(|&it| debt.is_lost || it != debt.owner)?;
    if debt.hook != Hook::Open {
        return None;
    }
    if view.is_paused() && run_state.deadline().is_some() {
        return Some(Settlement::Hook(Hook::Released));
    }
    // A rank that could still hear from the lost owner might answer otherwise than its mates, and
    // leave them in a collective.
    let goes_by_log = |host| {
        !view.is_alive(host)
            || view.needs_group(host) != NeedsGroup::ToUpdate
            || matches!(hook_report(view, host), Some(HookReport::Open { goes_by_log: true, .. }))
    };
    let is_due =
        (debt.is_lost || has_failed_in_pause(view, debt)) && view.members(to).all(goes_by_log);
    is_due.then(|| pass_on(view, debt, to, Settlement::ToDeputy(to))).flatten()
}

fn is_hook_finished(view: View, debt: &Debt) -> bool {
    let knows = |host| {
        has_hooked(view, host, debt.step) || hook_report(view, host) == Some(HookReport::Finished)
    };
    // A rank of a joint update says so only after all its mates have left the hook.
    let speaks_for_all = |host| knows(host) && view.needs_group(host) == NeedsGroup::ToUpdate;
    // A host knows only of its own lane, and its report may be older than its slot.
    let knows_of_slot = |host| knows(host) && view.run_state.had_slot_in_latest_step(host);
    debt.owners().any(|it| is_every(view, it, knows))
        || view
            .run_state
            .deputies()
            .chain(view.run_state.latest_main_group())
            .any(|it| view.is_every_rank(it, knows_of_slot) || view.members(it).any(speaks_for_all))
}

/// A pause evicts nobody, so the log may not show that the owner has died or hangs.
fn has_failed_in_pause(view: View, debt: &Debt) -> bool {
    let may_finish = |host| {
        matches!(view.presence(host), Presence::Alive | Presence::Awaited)
            && view.run_state.assignments().host(host).blamed != Some(Cause::Hung)
    };
    view.is_paused() && !is_every(view, &debt.processes, may_finish)
}

fn has_hooked(view: View, host: HostId, step: Step) -> bool {
    view.session(host).report.follow_up.is_some_and(|it| it.hooked == step)
}

fn hook_report(view: View, host: HostId) -> Option<HookReport> {
    let (step, report) = view.session(host).report.follow_up?.hook?;
    (step == view.run_state.position()).then_some(report)
}

/// Whether the group cannot compute its gradient until the owner has got further.
pub(super) fn is_held_up(view: View, group: GroupId) -> bool {
    holds_pass_back(view, group) || waits_in_hook(view, group)
}

pub(super) fn awaits_owner(view: View, host: HostId) -> bool {
    has_deferred_pass(view, host) || is_waiting_deputy(view, host)
}

fn holds_pass_back(view: View, group: GroupId) -> bool {
    view.is_every_rank(group, |host| has_deferred_pass(view, host))
}

fn has_deferred_pass(view: View, host: HostId) -> bool {
    let follow_up = view.session(host).report.follow_up;
    follow_up.is_some_and(|it| it.awaits == Some(view.run_state.position()))
}

/// One rank is enough, since the others wait for it in their next collective.
pub(super) fn waits_in_hook(view: View, group: GroupId) -> bool {
    view.speakers(group).any(|host| is_waiting_deputy(view, host))
}

fn is_waiting_deputy(view: View, host: HostId) -> bool {
    matches!(hook_report(view, host), Some(HookReport::Open { is_waiting: true, .. }))
        && view.is_alive(host)
}

/// Whether the host's group has been given a step whose owner was lost, and has not finished it.
pub(super) fn is_repeating(view: View, host: HostId) -> bool {
    let is_heir = |it: &Debt| it.handovers > 0 && Some(it.owner) == view.group(host);
    view.run_state.debt().is_some_and(is_heir)
}

/// How many passes the step would need after this group's eviction, if that is the first owner and has not finished.
pub(super) fn passes_after_loss(view: View, group: GroupId) -> Option<u32> {
    let is_first_owner = |it: &&Debt| (it.owner, it.handovers, it.is_lost) == (group, 0, false);
    let debt = view.run_state.debt().filter(is_first_owner)?;
    let mut reports = view.speakers(group).map(|it| &view.session(it).report);
    let report = reports.find(|it| it.follow_up.is_some_and(|it| it.finished != debt.step))?;
    // The next owner drops its gradient for the repeat, and may need a pass to get to that work.
    let repeat = 2 - u32::from(report.follow_up?.takes_from_late_owner);
    let has_deputy = view.run_state.deputies().any(|it| waits_in_hook(view, it));
    Some(match (has_deputy, debt.processes.len()) {
        _ if report.activity.is_at_work => 1,
        (false, _) => repeat,
        // A deputy begins its pass only then. With a single rank it needs no repeat.
        (true, 1) => 1,
        (true, _) => 1 + repeat,
    })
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
    // Only a deputy can do the hook's work, and one that is still in its update may be about to ask.
    let may_ask = |group| {
        run_state.participants().contains(group)
            && view.members(group).any(|it| {
                matches!(hook_report(view, it), Some(HookReport::Open { .. }))
                    && !view.is_current(it)
            })
    };
    let awaits_deputy = debt.hook == Hook::Open && run_state.deputies().any(may_ask);
    let is_due = is_at_rest(view, to) && !awaits_deputy;
    is_due.then(|| pass_on(view, debt, to, Settlement::HandedOver(to))).flatten()
}

/// All ranks must take their tasks in one order, so none may be about to begin a pass when the group
/// is given a step again.
fn is_at_rest(view: View, group: GroupId) -> bool {
    holds_pass_back(view, group)
        || view.has_gradients(group) && !view.run_state.is_only_for_checks()
}

/// Returns `handover`, unless the work is better left alone.
fn pass_on(view: View, debt: &Debt, to: GroupId, handover: Settlement) -> Option<Settlement> {
    let follow_up = view.members(to).find_map(|it| view.session(it).report.follow_up)?;
    Some(if is_left_to_owner(view, debt, follow_up) {
        Settlement::LeftToOwner
    } else if debt.handovers == HANDOVERS_MAX {
        Settlement::GivenUp
    } else {
        handover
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
    // If the work is silent in the last group too, every copy of the state is inside the script. A
    // spare takes the late owner's slot, and so keeps another.
    let has_spare =
        || assignments.hosts().any(|(host, it)| it.role == Role::Spare && view.is_alive(host));
    let is_for_last_group = view.run_state.participants().len() == 1 && !has_spare();
    debt.handovers > 0 || !next.takes_from_late_owner && is_for_last_group
}

/// Whether each process of some owner has finished the work of the rank that it had there.
fn has_finished(view: View, owners: &[&Vec<Incarnation>], step: Step) -> bool {
    let vouches = |(rank, process): (usize, &Incarnation)| {
        let host = view.run_state.assignments().by_incarnation(*process);
        host.and_then(|it| view.session(it).report.follow_up).is_some_and(|report| {
            let then = owners.get(report.finished_after as usize);
            let had = then.and_then(|owner| owner.iter().position(|it| it == process));
            report.finished == step && had.is_none_or(|it| it == rank)
        })
    };
    owners.iter().any(|owner| owner.iter().enumerate().all(vouches))
}

fn is_every(view: View, processes: &[Incarnation], test: impl Fn(HostId) -> bool) -> bool {
    let assignments = view.run_state.assignments();
    processes.iter().all(|&it| assignments.by_incarnation(it).is_some_and(&test))
}
