//! Has the odd gradients of a group that trains alone computed again: its outliers, and in a replay
//! those that differ from the log.
//!
//! The group first repeats its pass, which undoes a passing fault. If the result stays, the step
//! waits for other machines, provided that some are on their way: a group that is returning, or a
//! spare for each rank. Without those the result stands, unless its machine was caught before.

use std::time::Duration;

use spareline_protocol::{Ending, GroupId, HostId, Refusal, RefusalKind};

use super::{
    compare::GroupResult,
    opinions::{earlier, is_refuted, opinion},
    replayed::has_changed,
    results::{Batch, StepResults},
    verdict::blame,
};
use crate::{
    leader::{View, faults::response::ready_replacements},
    placement::{Health, Move, Occupancy, Occupant, Spare},
    run_state::{Cause, Entry, Fault, HostRecord, Membership, Opinion, Review, Role},
};

/// While a spare gets ready to settle a dispute, the run waits this many times `step_retry_s`.
pub const SPARE_PATIENCE: u32 = 10;
/// The time between two tries, from the second on.
const PAUSE: Duration = Duration::from_secs(1);
/// The log keeps only so many results, and a group may stand in for many others.
const BATCHES_MAX: usize = 4;

/// What the step needs before the usual review.
pub enum Next {
    Time,
    Entry(Box<Entry>),
}

pub fn review(view: View, step: &StepResults) -> Option<Next> {
    let (run_state, group) = (view.run_state, lone_group(view)?);
    step.batches.iter().try_for_each(|it| it.own().norm().map(drop))?;
    let hosts = Vec::from_iter(view.members(group));
    let is_replay = run_state.position() < run_state.committed();
    let is_odd = |it: &&Batch| match is_replay {
        true => has_changed(run_state, it, it.own()),
        false => !step.limits.is_plausible(it.own()) && !is_refuted(view, step, it, it.own()),
    };
    let is_unshared = |it: &&Batch| earlier(view, it).all(|other| other.hosts == hosts);
    let odd = step.batches.iter().filter(is_odd).take(BATCHES_MAX);
    let odd = Vec::from_iter(odd.filter(is_unshared));
    // Nothing else compares this group's passes, so its script need not have declared their noise.
    let is_alike = |a: &GroupResult, b: &GroupResult| a.is_near(b) || step.limits.agree(a, b);
    let have_repeated =
        odd.iter().all(|batch| earlier(view, batch).any(|it| is_alike(&it.result(), batch.own())));
    let is_first_try = odd.iter().any(|batch| earlier(view, batch).next().is_none());
    let waited = (PAUSE + view.longest_pass()) * run_state.reviews().back_offs;
    let is_over = !is_first_try && waited >= view.timeouts().step_retry * SPARE_PATIENCE;
    let is_known = |it: &&Batch| {
        it.own().norm().is_some_and(|it| run_state.reviews().baseline.lone.has_had_outlier(it))
    };
    let awaits_others = !odd.is_empty()
        && (is_replay || !odd.iter().all(is_known))
        && !is_over
        && (is_a_group_returning(view) || has_spares(view, group));
    let is_trusted = have_repeated && (is_replay || !run_state.assignments().is_convicted(group));
    if odd.is_empty() || is_trusted && !awaits_others || is_over && is_replay {
        return None;
    } else if is_over {
        return Some(Next::Entry(Box::new(Entry::End(Ending::Failed(refusal(view, group))))));
    }
    let is_resting = |&it: &HostId| view.now < view.session(it).finished_at + PAUSE;
    if !is_first_try && hosts.iter().any(is_resting) {
        return Some(Next::Time);
    }
    let mut membership = Membership::of(run_state);
    membership.participants.extend(view.able_standbys());
    let moves = Vec::from_iter(ready_replacements(view).flatten());
    if moves.len() == hosts_to_replace(view).len() && membership.participants.len() == 1 {
        membership.moves.extend(moves);
    }
    let review = Review::Dispute(odd.iter().map(|it| opinion(view, it, it.own())).collect());
    let generation = run_state.generation();
    Some(Next::Entry(Box::new(Entry::Review { generation, review, membership })))
}

/// The machines that have got an outlier from a batch, whose spares have got an ordinary gradient.
pub fn faults(view: View, step: &StepResults) -> Vec<Fault> {
    let mut faults = Vec::new();
    for batch in step.batches.iter().filter(|_| lone_group(view).is_some()) {
        for wrong in earlier(view, batch).filter(|it| it.by == batch.own().by) {
            if view.run_state.position() == view.run_state.committed()
                && view.members(wrong.by).all(|it| !wrong.hosts.contains(&it))
                && step.limits.is_plainly_wrong(&wrong.result(), batch.own())
            {
                faults.extend(blame(view, batch, wrong, &opinion(view, batch, batch.own())));
            }
        }
    }
    faults
}

/// The hosts of a lone group that has got an odd gradient twice. One rank's error reaches the others,
/// so all of them give way.
pub fn hosts_to_replace(view: View) -> Vec<HostId> {
    let opinions = &view.run_state.reviews().opinions;
    let Some((group, last)) = lone_group(view).zip(opinions.last()) else { return Vec::new() };
    let is_odd = |it: &Opinion| {
        let batch = Batch { part: it.part, results: vec![it.result()] };
        has_changed(view.run_state, &batch, batch.own())
            || !super::results::limits(view, &[]).0.is_plausible(batch.own())
    };
    let is_due = opinions.iter().all(|it| view.members(group).eq(it.hosts.iter().copied()))
        && opinions.iter().filter(|it| it.part == last.part && is_odd(it)).count() > 1
        && !view.run_state.is_repeating_passes();
    if is_due && has_spares(view, group) { last.hosts.clone() } else { Vec::new() }
}

fn lone_group(view: View) -> Option<GroupId> {
    let participants = view.run_state.participants();
    participants.iter().next().filter(|_| participants.len() == 1)
}

/// A host whose links or passes have failed again, in this very step, is as far away as a dead one. After an
/// earlier step's failure they may have healed. So is one that has long ignored an abort, since its process must end.
fn is_a_group_returning(view: View) -> bool {
    let step = view.run_state.position();
    // A sound pass may notice the abort only at its end.
    let abort_max = view.timeouts().late_max + view.longest_pass();
    let may_come = |host| {
        let record = view.run_state.assignments().host(host);
        let has_failed = matches!(record.blamed, Some(Cause::Unreachable | Cause::PassFailed))
            && record.failure_count > 1
            && record.recent_failure(step) == Some(step);
        let is_hung = view.activity(host).cancelled_for.is_some_and(|it| it > abort_max);
        view.is_alive(host) && !has_failed && !is_hung
    };
    view.absent_groups().any(|it| view.is_every_rank(it, may_come))
}

/// Whether spares that were never caught could get ready for all of the group's slots. Placement
/// decides that, since a slot may need a spare of its own domain, or a whole machine.
fn has_spares(view: View, group: GroupId) -> bool {
    let (spec, assignments) = (view.run_state.spec(), view.run_state.assignments());
    let is_fit = |host| {
        view.is_alive(host) && !view.is_unwanted(host) && !assignments.host(host).trust.is_convicted
    };
    let occupant = |slot| {
        let host = assignments.holder(slot)?;
        let &HostRecord { domain, machine, .. } = assignments.host(host);
        Some(Occupant { host, domain, machine, health: Health::Healthy })
    };
    let idle =
        assignments.unassigned().filter(|&(host, it)| it.role == Role::Spare && is_fit(host));
    let spares = idle.map(|(host, &HostRecord { domain, machine, placement_hint, .. })| Spare {
        host,
        domain,
        machine,
        placement_hint,
        holds: None,
        failure_count: 0,
    });
    let mut occupancy = Occupancy {
        spec,
        hosts_per_block: view.run_state.hosts_per_block(),
        assigned_slots: spec.slots().map(occupant).collect(),
        spares: spares.collect(),
        zones: Vec::new(),
        training: view.run_state.participants().clone(),
        starting_up: false,
    };
    let mut successors = assignments.replacements().clone();
    successors.retain(|_, &mut host| is_fit(host));
    spec.members(group).all(|slot| {
        if !successors.contains_key(&slot) {
            for to in occupancy.replacements(slot) {
                occupancy.spares.retain(|it| it.host != to.host);
                successors.insert(to.slot, to.host);
            }
        }
        successors.get(&slot).is_some_and(|&host| view.can_prepare_alone(&Move { host, slot }))
    })
}

fn refusal(view: View, group: GroupId) -> Refusal {
    let step = view.run_state.position().next();
    Refusal::new(
        format!(
            "at step {step}, {group} trains alone and keeps getting a gradient far outside the usual \
             range. Its machines were caught computing wrongly before, or cannot repeat their result"
        ),
        "nothing of this step was committed. Add spares or another group, and run `spareline resume`",
    )
    .of_kind(RefusalKind::BadData)
}
