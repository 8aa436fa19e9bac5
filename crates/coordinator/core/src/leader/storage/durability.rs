//! Which steps are durable: a restore reaches their very bits even after the loss of one more machine,
//! domain or rank with its disks.
//!
//! That takes a checkpoint and the sum of each later step. [`Spread::is_met_by`] judges the live copies
//! of both. A shard that loses a copy gets another. A sum does not, and a new checkpoint covers it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, Now, Step, SumSpan};

use super::{
    second_copies::STEPS_BETWEEN_SAVES,
    sum_holders::{SumHolders, by_stripe, stripe_of},
};
use crate::{
    leader::{Presence, View},
    run_state::{RunState, Site, Spread},
};

/// A search visits every stripe, so it is not made at every poll.
const SEARCH_GAP: Duration = Duration::from_secs(1);
const SEARCH_GAP_PER_HOST: Duration = Duration::from_micros(100);

/// What live hosts have of a step's sum, judged by its worst stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Copies {
    Missing,
    TooClose,
    Apart,
}

#[derive(Debug, Default)]
pub(crate) struct Durability {
    /// The checkpoints that were neither in the store nor on disks far enough apart, at the last search.
    pub fragile_checkpoints: Vec<Step>,
    /// The latest step of which no live host has some stripe, at the last search.
    lost: Option<Step>,
    /// The latest step up to which a search has found the copies of every sum apart.
    was_apart_until: Step,
    save_requested_at: Option<Step>,
    next_search_at: Now,
}

impl Durability {
    /// The last step that is durable.
    pub fn step(&self, view: View, holders: &SumHolders) -> Step {
        let run_state = view.run_state;
        let mut saved = run_state.catalog().restorable().map(|it| it.step);
        let saved = saved.rfind(|it| !self.fragile_checkpoints.contains(it)).unwrap_or_default();
        let copies = copies_after(view, holders, holders.at_hand(view), saved);
        run_state.reach_of_replay(saved, |step| copies.get(&step) == Some(&Copies::Apart))
    }

    /// Whether it is time for another search. If so, the next one is due after a gap.
    pub fn take_search(&mut self, view: View) -> bool {
        let is_due = view.now >= self.next_search_at;
        if is_due {
            let hosts = view.run_state.assignments().hosts().len() as u32;
            self.next_search_at = view.now + SEARCH_GAP.max(SEARCH_GAP_PER_HOST * hosts);
        }
        is_due
    }

    /// A step that a checkpoint should include, because its sum lacks a copy that will not come.
    pub fn step_to_save(&mut self, view: View, holders: &SumHolders) -> Option<Step> {
        let (run_state, position) = (view.run_state, view.run_state.position());
        let is_unknown = |(host, _)| match view.presence(host) {
            Presence::Alive => !holders.has_reported(view, host),
            presence => presence == Presence::Awaited,
        };
        // A replay finds out by itself, and says so.
        if position < run_state.committed()
            || run_state.is_starting_up()
            || run_state.assignments().hosts().any(is_unknown)
        {
            self.lost = None;
            return None;
        }
        let copies = copies_after(view, holders, holders.expected(view), run_state.replay_start());
        let last = |wanted| copies.iter().rfind(|it| *it.1 == wanted).map(|it| *it.0);
        let last_fragile =
            |until| copies.range(..=until).rfind(|it| *it.1 != Copies::Apart).map(|it| *it.0);
        let apart = copies.iter().take_while(|it| *it.1 == Copies::Apart).map(|it| *it.0);
        self.was_apart_until = apart.fold(self.was_apart_until, Step::max);
        self.lost = last(Copies::Missing);

        // While no new sum gets all of its copies, one save would follow the other.
        let is_rested =
            self.save_requested_at.is_none_or(|at| position.0 >= at.0 + STEPS_BETWEEN_SAVES);
        let overtaken = last(Copies::Apart).and_then(last_fragile).filter(|_| is_rested);
        self.save_requested_at = overtaken.and(Some(position)).or(self.save_requested_at);
        let wanted = self.lost.max(last_fragile(self.was_apart_until)).max(overtaken);
        wanted.filter(|_| run_state.spec().checkpoint_every_steps > 0)
    }

    pub fn warning(&self, run_state: &RunState) -> Option<String> {
        let step = self.lost.filter(|&step| step > run_state.replay_start())?;
        Some(format!(
            "no live host has a part of the stored sum of step {step}; until the next checkpoint, \
             a restore needs those hosts back, or may have to redo steps"
        ))
    }
}

/// For each listed sum after the step `saved`, what these files have of it.
fn copies_after(
    view: View,
    holders: &SumHolders,
    files: Vec<(HostId, &SumSpan)>,
    saved: Step,
) -> BTreeMap<Step, Copies> {
    let run_state = view.run_state;
    let site = |host| {
        let logged = run_state.site(host);
        Site { is_gone: logged.is_gone && !view.is_alive(host), ..logged }
    };
    let sites = Vec::from_iter(run_state.assignments().hosts().map(|(host, _)| site(host)));
    let spread = Spread::of(run_state.spec().hosts_per_group, sites.iter().copied());
    let judge = |spans: &[(HostId, &SumSpan)], step, writers: u32| {
        let readable = spans.iter().filter(|it| step >= holders.readable_from(it.0));
        let held = readable.filter(|it| it.1.file(step).is_some()).map(|it| sites[it.0.index()]);
        match held.clone().count() as u32 {
            0 => Copies::Missing,
            count if count >= writers.min(2) && spread.is_met_by(held) => Copies::Apart,
            _ => Copies::TooClose,
        }
    };

    let (at_hand, mut flaws) = (by_stripe(files), BTreeSet::new());
    let sums = Vec::from_iter(run_state.stored_sums().after(saved));
    // Consecutive steps of one generation have the same stripes, and are checked together.
    for steps in sums.chunk_by(|a, b| a.0.next() == b.0 && a.1.generation == b.1.generation) {
        let ((first, sum), (last, _)) = (steps[0], steps[steps.len() - 1]);
        for file in run_state.spec().ranks().flat_map(|rank| sum.files(first, rank)) {
            let spans = at_hand.get(&stripe_of(file)).map_or(&[][..], Vec::as_slice);
            let edges = spans.iter().flat_map(|&(host, it)| {
                [it.first.step, it.last.next(), holders.readable_from(host)]
            });
            let mut from = first;
            while from <= last {
                let until = edges.clone().filter(|&it| it > from).fold(last.next(), Step::min);
                let copies = judge(spans, from, sum.participants);
                flaws.extend((copies != Copies::Apart).then_some((from, until, copies)));
                from = until;
            }
        }
    }
    let mut worst = BTreeMap::from_iter(sums.iter().map(|it| (it.0, Copies::Apart)));
    for (from, until, copies) in flaws {
        worst.range_mut(from..until).for_each(|(_, it)| *it = copies.min(*it));
    }
    worst
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{StoredLane, SumReport};

    use super::*;
    use crate::{
        leader::testing::{Cluster, NOW},
        run_state::{Entry, WrittenSum},
    };

    #[test]
    fn files_that_keep_failing_are_no_copies_until_they_can_be_read() {
        let (mut cluster, mut holders, step) = (Cluster::new(), SumHolders::default(), Step(1));
        let ranks = Vec::from_iter(cluster.run_state.spec().ranks());
        let lanes = vec![StoredLane { stripes: 1, checksum: 0 }; ranks.len()];
        let generation = cluster.run_state.generation();
        cluster.append(Entry::SumsWritten(vec![WrittenSum { step, generation, lanes }]));
        let (view, host) = (cluster.leader.view(NOW, &cluster.run_state), cluster.host("g0r0"));
        let sum = cluster.run_state.stored_sums().get(step).unwrap();
        let files = ranks.into_iter().flat_map(|rank| sum.files(step, rank));
        let spans = files.map(|first| SumSpan { first, last: step }).collect();
        let listing = SumReport::Inventory { restore: cluster.run_state.restore(), spans };
        for (report, copies) in [
            (listing, Copies::TooClose),
            (SumReport::Failing(Some(step)), Copies::Missing),
            (SumReport::Failing(None), Copies::TooClose),
        ] {
            holders.on_report(view, host, &report);
            assert_eq!(copies_after(view, &holders, holders.at_hand(view), Step(0))[&step], copies);
        }
    }
}
