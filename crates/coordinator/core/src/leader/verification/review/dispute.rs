//! Settles a batch from which groups have got different gradients, when no majority says which is
//! right.
//!
//! The step is retried, and the log keeps the results. If two machines each differ from themselves
//! by more than the tolerance, no machine is to blame, and the run halts unless that passes. Otherwise a
//! spare takes one side's slot for the next try, and gives the third opinion. If that changes nothing,
//! the other side is replaced.

use spareline_protocol::{HostId, Step};

use super::{
    compare::MARGIN,
    opinions::{earlier, opinions},
    repeats::Repeats,
    results::{Batch, StepResults},
    sampling::is_new,
};
use crate::{
    leader::View,
    run_state::{Evidence, Opinion, Role},
};

/// A result that is this many times further off in every try is as wrong as one that is [`MARGIN`]
/// times further off once. Declared noise keeps sound results from ever being very close.
const LASTING_MARGIN: f64 = 3.0;
/// One try at a step logs the results of at most this many disputed batches.
pub const DISPUTES_LOGGED_MAX: usize = 2;

/// What the results of all tries say about one batch.
pub enum Ruling {
    /// No result contradicts the one that would go into the sum.
    Uncontested,
    /// The hosts of `wrong` are at fault, and those of `right` show it.
    Wrong { wrong: Box<Opinion>, right: Box<Opinion> },
    /// New processes on two hosts differ from an older one.
    NewAgainstOld,
    /// It takes another try, or another machine.
    Open,
}

/// Call this only for a batch whose own result is finite.
pub fn rule(view: View, step: &StepResults, batch: &Batch, repeats: &Repeats) -> Ruling {
    let (assignments, now) = (view.run_state.assignments(), opinions(view, batch));
    let is_convicted = |&host: &HostId| assignments.host(host).trust.is_convicted;
    let own = &now[0];
    let all = Vec::from_iter(now.iter().chain(earlier(view, batch)));
    let agree = |a: &Opinion, b: &Opinion| step.limits.agree(&a.result(), &b.result());
    let others = || all.iter().copied().filter(|it| it.hosts != own.hosts && !agree(own, it));
    if others().next().is_none() {
        return Ruling::Uncontested;
    }
    let has_repeated =
        |it: &Opinion| all.iter().filter(|other| other.hosts == it.hosts).count() > 1;
    for (&wrong, &right) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        let (suspects, error) = (wrong.hosts_against(right), wrong.error(right));
        let is_clear = |it: &Opinion| !it.hosts.iter().any(|host| suspects.contains(host));
        // Until both have repeated their passes, the difference may still be noise.
        if agree(right, wrong)
            || repeats.could_explain(&wrong.result(), &right.result())
            || !is_clear(right)
            || !has_repeated(wrong)
        {
            continue;
        }
        let rivals = right.hosts_against(wrong);
        let tries = all.iter().filter(|it| it.hosts == wrong.hosts).map(|it| it.error(right));
        let lasting = Some(tries.fold(error, f64::min)).filter(|&it| it > step.limits.tolerance);
        let close = (error / MARGIN).max(lasting.unwrap_or(0.0) / LASTING_MARGIN);
        let is_alike = |it: &&&Opinion| is_clear(it) && agree(right, it) && it.error(right) < close;
        let alike = all.iter().filter(is_alike);
        let is_second = |it: &&&Opinion| !it.hosts.iter().any(|host| rivals.contains(host));
        let seconds = Vec::from_iter(alike.clone().filter(is_second));
        if are_discredited(view, seconds.iter().copied().chain([&right]).copied(), wrong) {
            continue;
        }
        // A process counts as new in another slot, but what it computed in its old one still stands.
        if !seconds.is_empty() && is_older(wrong, alike.chain([&right]).copied()) {
            return Ruling::NewAgainstOld;
        }
        // Two caught machines that agree may also have recovered, so it takes a spare to tell.
        let is_outranked = suspects.iter().any(is_convicted)
            && !all.iter().any(|it| is_clear(it) && agree(wrong, it))
            && !right.hosts.iter().any(is_convicted)
            && has_repeated(right);
        // Two machines that took turns in one group would also agree if the script's gradient
        // depended on its group, and not only on its batch.
        if seconds.iter().any(|it| it.by != right.by) || is_outranked {
            return Ruling::Wrong { wrong: wrong.clone().into(), right: right.clone().into() };
        }
    }
    if !now[1..].iter().any(|it| agree(own, it)) {
        return Ruling::Open;
    }
    let agreeing = || all.iter().copied().filter(|it| agree(own, it));
    if repeats.are_unsettled || others().any(|it| are_discredited(view, agreeing(), it)) {
        return Ruling::Open;
    }
    // A machine that erred only once leaves a result that nobody repeats. But so does an older
    // process that has left, and new ones alone cannot show that it erred.
    let is_outvoted = |it: &Opinion| {
        is_older(it, agreeing()) && !step.limits.is_plainly_wrong(&it.result(), &own.result())
    };
    if others().any(is_outvoted) { Ruling::NewAgainstOld } else { Ruling::Uncontested }
}

/// Whether all of a majority have been caught before, and `rival` has not. They may have one fault.
pub fn are_discredited<'a>(
    view: View,
    majority: impl IntoIterator<Item = &'a Opinion>,
    rival: &Opinion,
) -> bool {
    let is_convicted = |&host: &HostId| view.run_state.assignments().host(host).trust.is_convicted;
    let was_caught = |it: &Opinion| it.hosts.iter().any(is_convicted);
    !was_caught(rival) && majority.into_iter().all(was_caught)
}

/// Whether the hosts of `old` may hold a value outside the run's state that those of `new` lack. They
/// would then be the ones that are right.
pub fn is_older<'a>(old: &Opinion, new: impl IntoIterator<Item = &'a Opinion>) -> bool {
    !old.is_new && new.into_iter().all(|it| it.is_new)
}

/// Whether only new processes are left of a dispute with an older one, which has taken its batch along
/// and has not computed this one. That is so if it leaves after a failed trial.
pub fn has_outlasted_older(view: View, step: &StepResults, batch: &Batch) -> bool {
    rivals_of_older(view, step).next().is_some()
        && earlier(view, batch).all(|it| it.is_new)
        && view.run_state.participants().iter().all(|it| is_new(view, it))
}

/// Whether the batch's own result is from a process that has differed from such an older one.
pub fn is_from_a_rival(view: View, step: &StepResults, batch: &Batch) -> bool {
    rivals_of_older(view, step).any(|it| view.members(batch.own().by).eq(it.hosts.iter().copied()))
}

/// The results of new processes for the batches that older ones have disputed and taken along.
fn rivals_of_older<'a>(view: View<'a>, step: &'a StepResults) -> impl Iterator<Item = &'a Opinion> {
    let logged = &view.run_state.reviews().opinions;
    logged.iter().filter(move |new| {
        new.is_new
            && logged.iter().any(|it| it.part == new.part && !it.is_new)
            && step.batches.iter().all(|it| it.part != new.part)
    })
}

/// Whether new processes on other hosts than these have differed from older ones, and no replacement
/// of theirs has done better since.
pub fn has_precedent(view: View, hosts: &[HostId]) -> bool {
    let run_state = view.run_state;
    let catches = run_state.faults().iter().filter_map(|it| match it.fault.evidence {
        Evidence::Recomputed { newer_in_a_row: 1.., .. } => {
            Some((it.after, it.slot?.group, it.fault.host))
        }
        _ => None,
    });
    catches.clone().any(|(after, group, _)| {
        let has_group =
            |step| run_state.steps().contributors(Step(step)).is_some_and(|it| it.contains(group));
        // One faulty rank gets the others of its group caught with it.
        let mut caught = catches.clone().filter(|it| (it.0, it.1) == (after, group));
        caught.all(|it| !hosts.contains(&it.2))
            && !(after.0 + 1..=run_state.committed().0).any(has_group)
    })
}

/// The result of a spare that has just taken over may settle the dispute.
fn awaits_an_opinion(view: View) -> bool {
    let opinions = &view.run_state.reviews().opinions;
    let has_spoken = |group| opinions.iter().any(|it| view.members(group).eq(it.hosts.clone()));
    opinions.iter().any(|it| !has_spoken(it.by))
}

/// Whether a slot may still have to change hands before the dispute is settled.
pub fn may_need_a_spare(view: View) -> bool {
    awaits_an_opinion(view) || !hosts_to_replace(view).is_empty()
}

/// The hosts whose slots spares are to take for the next try: those on one side of the dispute,
/// preferably the newer. A host that has taken over since the retries began keeps its slot.
pub fn hosts_to_replace(view: View) -> Vec<HostId> {
    let (run_state, reviews) = (view.run_state, view.run_state.reviews());
    let since = |host| match run_state.assignments().host(host).role {
        Role::Assigned { since, .. } if view.participates(host) => Some(since),
        _ => None,
    };
    let is_original = |&host: &_| since(host).is_some_and(|it| it <= reviews.failing_since);
    if awaits_an_opinion(view) {
        return Vec::new();
    }
    let sides = reviews.opinions.iter().filter_map(|own| {
        let mut same_batch = reviews.opinions.iter().filter(|it| it.part == own.part);
        let has_repeated = same_batch.clone().filter(|it| it.hosts == own.hosts).count() > 1;
        let rival = same_batch.find(|it| it.by != own.by && own.error(it) > 0.0)?;
        Some(own.hosts_against(rival)).filter(|it| has_repeated && it.iter().all(is_original))
    });
    let age = |hosts: &Vec<HostId>| hosts.iter().map(|&host| (since(host), host)).max();
    sides.max_by_key(age).unwrap_or_default()
}
