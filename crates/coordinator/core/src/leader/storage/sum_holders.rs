//! Which hosts have the stored sums that a replay would need.
//!
//! Sums are copied only as they are written. When their holders leave or die, a new checkpoint makes them needless.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, Peer, Rank, Slot, Step, StoredSum, SumFile, SumReport, SumSpan};

use super::{
    by_host::ByHost,
    failed_disks::{DiskFailures, FAILURE_LASTS_AFTER},
};
use crate::leader::View;

#[derive(Debug, Default)]
pub(crate) struct SumHolders {
    /// Each host's files, and the process that has listed its disk.
    disks: ByHost<(Option<Peer>, Vec<SumSpan>)>,
    /// For a leaving host that has never reported to this leader, the last step that it can have.
    unheard_until: BTreeMap<HostId, Step>,
    /// See [`SumReport::Failing`]. It outlasts a restart, which does not mend a disk.
    failing_until: BTreeMap<HostId, Option<Step>>,
}

impl SumHolders {
    pub fn on_report(&mut self, view: View, host: HostId, report: &SumReport) {
        let (listed_by, spans) = self.disks.entry(host).get_or_insert_default();
        match *report {
            SumReport::Inventory { spans: ref listed, .. } => {
                *listed_by = Some(view.run_state.assignments().host(host).peer);
                spans.clone_from(listed);
            }
            SumReport::Written { file, .. } => {
                let before = SumFile { step: file.step.previous(), ..file };
                match spans.iter_mut().rfind(|span| span.file(before.step) == Some(before)) {
                    Some(span) => span.last = span.last.max(file.step),
                    None => {
                        spans.retain(|span| span.last > view.run_state.stored_sums().retired());
                        spans.push(SumSpan { first: file, last: file.step });
                    }
                }
            }
            SumReport::Failing(until) => drop(self.failing_until.insert(host, until)),
            SumReport::Writing(_)
            | SumReport::Keeping(_)
            | SumReport::NotWritten(..)
            | SumReport::Unreadable { .. } => {}
        }
    }

    /// The first step of which the host's files count as copies.
    pub fn readable_from(&self, host: HostId) -> Step {
        self.failing_until.get(&host).copied().flatten().unwrap_or_default().next()
    }

    /// Whether the host's present process has listed its disk.
    pub fn has_reported(&self, view: View, host: HostId) -> bool {
        let peer = view.run_state.assignments().host(host).peer;
        self.disks.get(host).is_some_and(|(listed_by, _)| *listed_by == Some(peer))
    }

    /// The latest step after the newest checkpoint of which the host has a stripe, or may have one.
    pub fn last_needed_on(&mut self, view: View, host: HostId) -> Option<Step> {
        let (run_state, saved) = (view.run_state, view.run_state.replay_start());
        if self.disks.get(host).is_none_or(|(listed_by, _)| listed_by.is_none()) {
            let until = *self.unheard_until.entry(host).or_insert(run_state.committed());
            let steps = run_state.stored_sums().after(saved).map(|(step, _)| step);
            return steps.take_while(|&step| step <= until).last();
        }
        let last_of = |span: &SumSpan| {
            let generation = span.first.generation;
            // A sum that has just committed may not be listed yet.
            let has_committed = |&step: &Step| {
                run_state.stored_sums().get(step).is_some_and(|it| it.generation == generation)
                    || run_state.recent_record(step, generation).is_some()
                    || run_state.sought_sum() == Some((step, generation))
            };
            let (first, last) = (span.first.step.max(saved.next()), span.last);
            (first.0..=last.min(run_state.committed()).0).rev().map(Step).find(has_committed)
        };
        self.disks.get(host)?.1.iter().filter_map(last_of).max()
    }

    /// Those of `leavers` that must stay, so that a replay from the second newest checkpoint keeps a
    /// copy of each stripe. All the others may go at once.
    pub fn last_holders_for_fallback(&self, view: View, leavers: Vec<HostId>) -> Vec<HostId> {
        let (run_state, saved) = (view.run_state, view.run_state.replay_start());
        let sums = run_state.stored_sums().after(run_state.fallback_replay_start());
        let mut steps_of = BTreeMap::new();
        for (step, sum) in sums.take_while(|&(step, _)| step <= saved) {
            steps_of.entry(sum.generation).or_insert((step, step)).1 = step;
        }
        if leavers.is_empty() || steps_of.is_empty() {
            return Vec::new();
        }
        let (at_hand, mut going) = (by_stripe(self.at_hand(view)), BTreeSet::new());
        let must_stay = |&host: &HostId| {
            going.insert(host);
            let is_last_copy = |span: &SumSpan| {
                let Some(&(first, last)) = steps_of.get(&span.first.generation) else {
                    return false;
                };
                let (first, last) = (first.max(span.first.step), last.min(span.last));
                let copies = at_hand.get(&stripe_of(span.first)).into_iter().flatten();
                let others = copies.filter(|(holder, _)| !going.contains(holder));
                first <= last && last_gap(others.map(|it| it.1), first, last).is_some()
            };
            let is_needed = match self.disks.get(host) {
                Some((Some(_), spans)) => spans.iter().any(is_last_copy),
                _ => self
                    .unheard_until
                    .get(&host)
                    .is_none_or(|&until| until > run_state.fallback_replay_start()),
            };
            is_needed && going.remove(&host)
        };
        leavers.into_iter().filter(must_stay).collect()
    }

    /// The files of the live hosts that the run has not dismissed. What an earlier process
    /// of a host has listed does not count, because the host may have come back with another disk.
    pub(super) fn at_hand(&self, view: View) -> Vec<(HostId, &SumSpan)> {
        self.of_hosts(view, |host| view.is_alive(host))
    }

    /// The same, with the files of the hosts that are starting over.
    pub(super) fn expected(&self, view: View) -> Vec<(HostId, &SumSpan)> {
        self.of_hosts(view, |host| view.is_alive(host) || view.is_between_processes(host))
    }

    fn of_hosts(&self, view: View, is_there: impl Fn(HostId) -> bool) -> Vec<(HostId, &SumSpan)> {
        let counts =
            |host| is_there(host) && !view.is_dismissed(host) && self.has_reported(view, host);
        let disks = self.disks.iter().filter(|&(host, _)| counts(host));
        disks.flat_map(|(host, (_, spans))| spans.iter().map(move |it| (host, it))).collect()
    }
}

/// The participants of each lane that cannot keep its sum apart by itself, with the host that should keep
/// a copy of their stripes. Such a lane is on one machine, or in one of several domains, or all of its
/// disks have failed. The keeper is as far away as the cluster allows, and has another rank if possible.
///
/// So does a participant of any other lane, if no other disk of its group works.
pub(crate) fn keepers(view: View, failures: &DiskFailures) -> BTreeMap<HostId, Option<HostId>> {
    let run_state = view.run_state;
    let (assignments, participants) = (run_state.assignments(), run_state.participants());
    let place = |host| (assignments.host(host).domain, assignments.host(host).machine);
    let rank_of = |host| assignments.host(host).role.target_slot().map(|slot| slot.rank);
    let able = LazyCell::new(|| {
        let stays = |&it: &_| view.is_alive(it) && !view.is_leaving(it) && !view.is_dismissed(it);
        let mut able = Vec::from_iter(assignments.hosts().map(|(host, _)| host).filter(stays));
        able.sort_by_key(|&host| (place(host), host));
        able
    });
    // A keeper that is out of reach reports nothing, nor does one that has space again. So until a lane
    // has found a disk, its retries go by turns to the next of the best hosts, and to the next of all.
    let lacks_disk = run_state.stored_sums().lacks_disk();
    let retry = if lacks_disk { run_state.generation().0 as usize } else { 0 };
    let (turn, is_trying_all) = (retry / 2, retry % 2 == 1);
    let (mut keepers, mut best_by_domain) = (keepers_in_other_groups(view), BTreeMap::new());
    for rank in run_state.spec().ranks() {
        let lane = participants.iter().filter_map(|group| assignments.holder(Slot { group, rank }));
        let Some(first) = lane.clone().next().map(place) else { continue };
        let has_failed = run_state.stored_sums().failed_disks().covers(rank, participants);
        let has_other_domain =
            || [able.first(), able.last()].into_iter().flatten().any(|&it| place(it).0 != first.0);
        let needs_keeper = has_failed
            || lane.clone().all(|host| place(host) == first)
            || lane.clone().all(|host| place(host).0 == first.0) && has_other_domain();
        if !needs_keeper {
            continue;
        }
        let best: &Vec<_> = best_by_domain.entry((first.0, has_failed)).or_insert_with(|| {
            let patience = if has_failed { Duration::ZERO } else { FAILURE_LASTS_AFTER };
            let drawbacks =
                |it| (failures.has_failed_for(view.now, it, patience), place(it).0 == first.0);
            let least = able.iter().copied().map(drawbacks).min();
            able.iter()
                .copied()
                .filter(|&it| is_trying_all || Some(drawbacks(it)) == least)
                .collect()
        });
        let fits = |&it: &HostId| has_failed || place(it) != first;
        // The lists are sorted by place, so their ends show whether a search would be in vain.
        let has_fit =
            |hosts: &&Vec<_>| [hosts.first(), hosts.last()].into_iter().flatten().any(fits);
        let pool = [best, &*able].into_iter().find(has_fit);
        let is_outside = |&it: &_| rank_of(it) != Some(rank) || !view.participates(it);
        let proven = failures.first_copies.proven_keeper(view, rank);
        let proven = proven.filter(|it| lacks_disk && able.contains(it) && is_outside(it));
        // Going half way round spreads the copies evenly.
        let keeper = |host| {
            let at = able.partition_point(|&it| (place(it), it) < (place(host), host));
            let (pool, start) = (pool?, at + able.len() / 2 + turn);
            let mut in_turn =
                (0..pool.len()).map(|nth| pool[(start + nth) % pool.len()]).filter(fits);
            let of_other_rank = in_turn.clone().find(|&it| rank_of(it) != Some(rank));
            of_other_rank.filter(|_| !lacks_disk).or_else(|| in_turn.find(is_outside))
        };
        keepers.extend(lane.map(|host| (host, proven.or_else(|| keeper(host)))));
    }
    keepers
}

/// For each participant with the only sound disk of its group, a sound one of another group and rank.
fn keepers_in_other_groups(view: View) -> BTreeMap<HostId, Option<HostId>> {
    let run_state = view.run_state;
    let (failed, participants) = (run_state.stored_sums().failed_disks(), run_state.participants());
    let sound = |group| {
        let slots = run_state.spec().ranks().map(move |rank| Slot { group, rank });
        slots.filter(|&it| !failed.contains(it))
    };
    let with_keeper = |group| {
        let own = sound(group).next().filter(|_| sound(group).nth(1).is_none())?;
        let later = participants.iter().filter(|&it| it > group);
        let mut others = later.chain(participants.iter().filter(|&it| it < group)).flat_map(sound);
        let keeper = others.find(|it| it.rank != own.rank)?;
        Some((run_state.assignments().holder(own)?, run_state.assignments().holder(keeper)))
    };
    let struck = failed.slots().map(|it| it.group).filter(|&it| participants.contains(it));
    struck.filter_map(with_keeper).collect()
}

/// The files of a step's sum that are not `at_hand`.
pub(super) fn lacking(
    sum: &StoredSum,
    step: Step,
    at_hand: impl Iterator<Item = SumFile>,
) -> impl Iterator<Item = SumFile> {
    let mut found = Vec::from_iter(sum.lanes.iter().map(|it| vec![false; it.stripes as usize]));
    for SumFile { rank, stripe, .. } in at_hand.filter(|it| it.generation == sum.generation) {
        let lane = found.get_mut(rank.index()).filter(|it| it.len() == stripe.of as usize);
        lane.and_then(|it| it.get_mut(stripe.index as usize)).into_iter().for_each(|it| *it = true);
    }
    let files = (0..found.len() as u32).flat_map(move |rank| sum.files(step, Rank(rank)));
    files.filter(move |file| !found[file.rank.index()][file.stripe.index as usize])
}

pub(super) fn by_stripe(
    spans: Vec<(HostId, &SumSpan)>,
) -> BTreeMap<SumFile, Vec<(HostId, &SumSpan)>> {
    let mut stripes = BTreeMap::<_, Vec<_>>::new();
    spans.into_iter().for_each(|it| stripes.entry(stripe_of(it.1.first)).or_default().push(it));
    stripes
}

pub(super) fn stripe_of(file: SumFile) -> SumFile {
    SumFile { step: Step(0), ..file }
}

/// The latest of the steps from `first` to `last` that none of `spans` has.
fn last_gap<'a>(
    spans: impl Iterator<Item = &'a SumSpan> + Clone,
    first: Step,
    mut last: Step,
) -> Option<Step> {
    while let Some(span) = spans.clone().find(|span| span.file(last).is_some()) {
        if span.first.step <= first {
            return None;
        }
        last = span.first.step.previous();
    }
    Some(last)
}
