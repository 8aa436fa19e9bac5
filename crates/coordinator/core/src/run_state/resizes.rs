//! Which batch of the data each group uses after the number of groups has changed.
//!
//! The batches of all groups are numbered by *position*, and dealt to the groups in turn. Groups
//! that sat steps out are behind, so at a resize the used positions have gaps. The unused positions
//! are then dealt to the new number of groups, in ascending order. No batch is lost or used twice.

use serde::{Deserialize, Serialize};
use spareline_protocol::{DealtBatch, GroupId, Rewind, Step};

/// Every change of the number of groups, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Resizes(Vec<Resize>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Resize {
    after: Step,
    groups: u32,
    /// The batch number that each group had reached, including groups that have been removed.
    first_batches: Vec<u64>,
    /// For each of the groups before this resize, how many batches it used since the last one.
    used: Vec<u64>,
    /// The most that any of those groups used, and the total of all.
    used_max: u64,
    used_total: u64,
    /// How many of the resizes just before this one a rollback has put it in the place of.
    #[serde(default)]
    replaces: usize,
}

impl Resizes {
    pub fn push(&mut self, after: Step, sizes: (u32, u32), first_batches: Vec<u64>) {
        self.push_on(self.0.len(), after, sizes, first_batches);
    }

    /// Deals the batches that were unused at a rollback's target to the present number of groups, if the
    /// run has been resized since. The groups have gone back to `reached`. Returns whether it has.
    pub fn roll_back(
        &mut self,
        rollback: Rewind,
        (initial, now): (u32, u32),
        reached: Vec<u64>,
    ) -> bool {
        let kept = self.0.partition_point(|resize| resize.after <= rollback.to);
        let is_resized = kept < self.0.len();
        if is_resized {
            let then = self.0[..kept].last().map_or(initial, |it| it.groups);
            self.push_on(kept, rollback.step, (then, now), reached);
        }
        is_resized
    }

    /// Adds a resize that follows the first `kept`.
    fn push_on(
        &mut self,
        kept: usize,
        after: Step,
        (from, to): (u32, u32),
        first_batches: Vec<u64>,
    ) {
        let earlier = |group: usize| self.0[..kept].last().map_or(0, |it| it.first_batches[group]);
        let used: Vec<_> = (0..from as usize).map(|it| first_batches[it] - earlier(it)).collect();
        let (used_max, used_total) = (used.iter().copied().max().unwrap_or(0), used.iter().sum());
        let replaces = self.0.len() - kept;
        self.0.push(Resize {
            after,
            groups: to,
            first_batches,
            used,
            used_max,
            used_total,
            replaces,
        });
    }

    /// The resizes that decide the batches of this step, oldest first.
    fn before(&self, step: Step) -> Vec<&Resize> {
        let last = self.0.partition_point(|resize| resize.after < step).checked_sub(1);
        let line = std::iter::successors(last, |&at| at.checked_sub(1 + self.0[at].replaces));
        let mut resizes = Vec::from_iter(line.map(|at| &self.0[at]));
        resizes.reverse();
        resizes
    }

    /// The step that the last resize before this step follows, and the batch that each group had reached.
    pub fn latest(&self, step: Step) -> Option<(Step, &[u64])> {
        self.before(step).pop().map(|it| (it.after, &it.first_batches[..]))
    }

    /// For each resize before this step, how many batches each group had used since the one before.
    pub fn history(&self, step: Step) -> Vec<Vec<u64>> {
        self.before(step).iter().map(|resize| resize.used.clone()).collect()
    }

    /// Among how many groups the batches are dealt now, if the run has been resized.
    pub fn groups(&self) -> Option<u32> {
        self.0.last().map(|resize| resize.groups)
    }

    /// The step after which the unused batches were last dealt anew.
    pub fn last_dealt_after(&self) -> Step {
        self.0.last().map_or(Step(0), |resize| resize.after)
    }

    /// Which batch of the data this is, or `None` if the step comes before any resize.
    pub fn deal(&self, step: Step, group: GroupId, batch: u64) -> Option<DealtBatch> {
        let resizes = self.before(step);
        let Resize { groups, first_batches, .. } = resizes.last()?;
        let nth = (batch - first_batches[group.index()]) * u64::from(*groups) + u64::from(group.0);
        let position = resizes.iter().rev().fold(nth, |nth, resize| resize.nth_unused(nth));
        Some(DealtBatch { position, groups: *groups })
    }

    /// For each of the first groups, a batch from which on none was dealt up to `step`, at which
    /// the groups had `reached` these batch numbers. Empty without a resize.
    pub fn undealt(&self, step: Step, reached: &[u64]) -> Vec<u64> {
        let Some(first) = self.0.first() else { return Vec::new() };
        let resizes = self.before(step);
        let mut ends = resizes.iter().map(|it| &it.first_batches[..]).chain([reached]);
        let mut undealt = ends.next().expect("`reached` is there")[..first.used.len()].to_vec();
        for ((index, resize), end) in resizes.iter().enumerate().zip(ends) {
            let groups = u64::from(resize.groups);
            let used = (0..groups).zip(end.iter().zip(&resize.first_batches));
            let last = used
                .filter_map(|(it, (end, start))| Some(end.checked_sub(start + 1)? * groups + it));
            if let Some(nth) = last.max() {
                let position = resizes[..=index].iter().rev().fold(nth, |n, it| it.nth_unused(n));
                let turn = position / undealt.len() as u64 + 1;
                undealt.iter_mut().for_each(|it| *it = turn.max(*it));
            }
        }
        undealt
    }

    /// How many batches each group used before the first resize, and after each one up to `step`.
    /// Empty without a resize before it.
    pub fn used(&self, step: Step, reached: &[u64]) -> Vec<Vec<u64>> {
        let resizes = self.before(step);
        let Some(last) = resizes.last() else { return Vec::new() };
        let ends = reached.iter().zip(&last.first_batches).take(last.groups as usize);
        let since = ends.map(|(end, start)| end.saturating_sub(*start)).collect();
        self.history(step).into_iter().chain([since]).collect()
    }
}

impl Resize {
    /// The `nth` of the positions that were dealt before this resize, and not used.
    fn nth_unused(&self, nth: u64) -> u64 {
        let groups = self.used.len() as u64;
        if nth + self.used_total >= self.used_max * groups {
            return nth + self.used_total;
        }
        // A turn has one position for each group. Find the last that begins at or before `nth`.
        let unused_before =
            |turn: u64| self.used.iter().map(|&it| turn.saturating_sub(it)).sum::<u64>();
        let (mut turn, mut end) = (0, self.used_max);
        while end - turn > 1 {
            let middle = turn.midpoint(end);
            *(if unused_before(middle) <= nth { &mut turn } else { &mut end }) = middle;
        }
        let mut behind = (0..).zip(&self.used).filter(|&(_, &used)| used <= turn);
        let (group, _) = behind.nth((nth - unused_before(turn)) as usize).expect("the turn has it");
        turn * groups + group
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn no_batch_is_undealt_that_a_group_of_another_size_has_used() {
        let mut resizes = Resizes::default();
        assert_eq!(resizes.undealt(Step(9), &[9, 9, 9, 7]), []);
        resizes.push(Step(9), (4, 2), vec![9, 9, 9, 7]);
        assert_eq!(resizes.undealt(Step(8), &[8, 8, 8, 7]), [8, 8, 8, 7]);
        // The 22 batches are the two that group 3 had left, and five whole turns.
        assert_eq!(resizes.undealt(Step(20), &[20, 20, 9, 7]), [14; 4]);
        resizes.push(Step(20), (2, 5), vec![20, 20, 9, 7, 0]);
        assert_eq!(resizes.undealt(Step(21), &[21, 21, 10, 8, 1]), [16; 4]);
        assert!(resizes.used(Step(9), &[9, 9, 9, 7, 0]).is_empty());
        let used = resizes.used(Step(21), &[21, 21, 10, 8, 0]);
        assert_eq!(used, [vec![9, 9, 9, 7], vec![11, 11], vec![1, 1, 1, 1, 0]]);
    }

    proptest! {
        /// Each stage has a number of groups, and how many batches each of them uses.
        #[test]
        fn no_batch_is_lost_or_used_twice(
            mut stages in prop::collection::vec(prop::collection::vec(0..9u64, 1..6), 1..5),
        ) {
            // With one group at the end, everything that was left out must come up in order.
            stages.push(vec![300]);
            let (mut resizes, mut batches) = (Resizes::default(), vec![0; 6]);
            let mut seen = BTreeSet::new();
            for (nth, stage) in (0..).zip(&stages) {
                for (group, &count) in (0..).map(GroupId).zip(stage) {
                    for batch in batches[group.index()]..batches[group.index()] + count {
                        let plain = batch * stage.len() as u64 + u64::from(group.0);
                        let dealt = resizes.deal(Step(nth + 1), group, batch);
                        prop_assert!(seen.insert(dealt.map_or(plain, |it| it.position)));
                    }
                    batches[group.index()] += count;
                }
                if let Some(next) = stages.get(nth as usize + 1) {
                    let sizes = (stage.len() as u32, next.len() as u32);
                    resizes.push(Step(nth + 1), sizes, batches.clone());
                }
            }
            prop_assert!((0..300).all(|position| seen.contains(&position)));
        }
    }
}
