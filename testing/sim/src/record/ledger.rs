//! The checkpoints that an operator was told of, and which of them the run still owes.
//!
//! The rules here are those of `docs/CHECKPOINTS.md`. They never look at the run's catalog, so a
//! run that forgets a checkpoint or a pin still owes it.

use std::collections::BTreeMap;

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{RunSpec, Shard, Step};

use crate::time::Time;

/// How many checkpoints the disks keep if the run has a store.
const KEPT_ON_DISKS: usize = 2;

/// What the run has promised about one checkpoint in one tier. Faults do not change that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// The checkpoint was never reported to be in the tier.
    None,
    Kept,
    /// Enough newer checkpoints have been reported, so the run may remove this one.
    Replaced,
    /// The run has begun to remove it.
    Removed,
}

impl Promise {
    fn may_have_files(self) -> bool {
        matches!(self, Self::Kept | Self::Replaced)
    }
}

/// A checkpoint that was reported as complete.
#[derive(Clone, Debug)]
pub struct Confirmed {
    pub step: Step,
    pub shards: Vec<Shard>,
    pub on_disks: Promise,
    pub in_store: Promise,
    /// When it was last reported as complete or as durable.
    pub reported_at: Time,
    pub is_pinned: bool,
    /// The run was rewound to it, and has no later checkpoint yet.
    pub is_rewind_target: bool,
    /// A rewind has left its step behind.
    pub is_abandoned: bool,
    /// A stop has listed it with one copy of some shard, and neither a host nor the store has a
    /// second yet. It is owed, but it is not complete: it replaces nothing and is not restored.
    pub is_lone: bool,
}

impl Confirmed {
    /// Whether the run's present weights descend from it, so that a restore may use it.
    pub fn is_ancestor(&self) -> bool {
        !self.is_abandoned
    }

    pub fn is_owed(&self) -> bool {
        self.on_disks == Promise::Kept || self.in_store == Promise::Kept || self.is_held()
    }

    /// Whether the run owes it, and has only the hosts' disks to keep it on.
    pub fn needs_disks(&self) -> bool {
        self.is_owed() && !self.in_store.may_have_files()
    }

    /// Retention may have given up one tier just before the pin or the rewind. So those keep the
    /// checkpoint in some tier, and not in a certain one.
    fn is_held(&self) -> bool {
        self.is_pinned || self.is_rewind_target
    }

    fn may_have_files(&self) -> bool {
        self.on_disks.may_have_files() || self.in_store.may_have_files()
    }

    fn promise(&self, tier: Tier) -> Promise {
        if tier == Tier::Disks { self.on_disks } else { self.in_store }
    }

    fn promise_mut(&mut self, tier: Tier) -> &mut Promise {
        if tier == Tier::Disks { &mut self.on_disks } else { &mut self.in_store }
    }
}

#[derive(Clone, Default)]
pub struct Ledger {
    confirmed: BTreeMap<Step, Confirmed>,
    /// The steps up to this one are covered by two checkpoints, so their sums may go.
    sums_released: Step,
}

impl Ledger {
    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Confirmed> {
        self.confirmed.values()
    }

    /// The complete checkpoints that the run's present weights descend from, newest first.
    pub fn ancestors(&self) -> impl Iterator<Item = &Confirmed> {
        self.iter().rev().filter(|it| it.is_ancestor() && !it.is_lone)
    }

    pub fn get(&self, step: Step) -> Option<&Confirmed> {
        self.confirmed.get(&step)
    }

    pub fn needs_sum(&self, step: Step) -> bool {
        step > self.sums_released
    }

    /// Whether the run must store this step's sum. It stops 10,000 steps after a checkpoint.
    pub fn expects_sum(&self, step: Step) -> bool {
        self.needs_sum(step) && step.0 <= self.sums_released.0 + 10_000
    }

    /// Releases the sums that a replay from the second newest checkpoint does not need.
    /// `resumes_at` gives the last step that has a checkpoint's state.
    pub fn release_sums(&mut self, resumes_at: impl Fn(Step) -> Step) {
        let second_newest = self.ancestors().nth(1).map_or(Step(0), |it| it.step);
        self.sums_released = self.sums_released.max(resumes_at(second_newest));
    }

    /// A run that finds no disk for its next sum may free those that its newest checkpoint covers.
    pub fn release_saved_sums(&mut self, resumes_at: impl Fn(Step) -> Step) {
        let newest = self.ancestors().next().map_or(Step(0), |it| it.step);
        self.sums_released = self.sums_released.max(resumes_at(newest));
    }

    /// A checkpoint is complete. It takes the place of an earlier one of its step.
    pub fn confirm(&mut self, spec: &RunSpec, mut new: Confirmed, may_be_pinned: bool) {
        let interval = |step: Step| step.0.checked_div(spec.pin_checkpoint_every_steps);
        let reached = self.iter().filter(|it| !it.is_abandoned).map(|it| it.step).max();
        new.is_pinned = may_be_pinned
            && new.is_ancestor()
            && interval(new.step) > interval(reached.unwrap_or_default());
        if new.is_ancestor() && !new.is_lone {
            self.confirmed.range_mut(..new.step).for_each(|(_, it)| it.is_rewind_target = false);
        }
        if let Some(former) = self.get(new.step) {
            new.is_pinned |= former.is_pinned;
            new.is_rewind_target = former.is_rewind_target;
            if former.shards == new.shards && former.in_store.may_have_files() {
                (new.in_store, new.is_lone) = (Promise::Replaced, false);
            }
        }
        self.confirmed.insert(new.step, new);
        self.release(spec);
    }

    pub fn confirm_durable(&mut self, spec: &RunSpec, step: Step, now: Time) {
        let Some(it) = self.confirmed.get_mut(&step) else { return };
        (it.in_store, it.reported_at) = (Promise::Kept, now);
        if std::mem::take(&mut it.is_lone) && it.is_ancestor() {
            self.confirmed.range_mut(..step).for_each(|(_, it)| it.is_rewind_target = false);
        }
        self.release(spec);
    }

    /// Returns false if the run has already removed the checkpoint, or never had it.
    pub fn pin(&mut self, step: Step) -> bool {
        let Some(checkpoint) = self.confirmed.get_mut(&step) else { return false };
        checkpoint.is_pinned = true;
        checkpoint.may_have_files()
    }

    pub fn unpin(&mut self, spec: &RunSpec, step: Step) {
        self.confirmed.entry(step).and_modify(|it| it.is_pinned = false);
        self.release(spec);
    }

    /// The run has gone back to `to`, and now descends from these steps, which are sorted.
    pub fn rewind(&mut self, spec: &RunSpec, to: Step, ancestors: &[Step]) {
        for checkpoint in self.confirmed.values_mut() {
            checkpoint.is_abandoned = ancestors.binary_search(&checkpoint.step).is_err();
            checkpoint.is_rewind_target = checkpoint.step == to;
        }
        self.release(spec);
    }

    /// The same for a rollback, which pins the newest checkpoint that it abandons.
    pub fn roll_back(&mut self, spec: &RunSpec, ancestors: &[Step], pinned: Option<Step>) {
        for checkpoint in self.confirmed.values_mut() {
            checkpoint.is_abandoned = ancestors.binary_search(&checkpoint.step).is_err();
            checkpoint.is_pinned |= Some(checkpoint.step) == pinned && checkpoint.is_owed();
        }
        self.release(spec);
    }

    /// An operator has given up whatever only the store had.
    pub fn forget_store(&mut self) {
        for checkpoint in self.confirmed.values_mut().filter(|it| it.in_store.may_have_files()) {
            checkpoint.in_store = Promise::Replaced;
            if checkpoint.on_disks != Promise::Kept {
                (checkpoint.is_pinned, checkpoint.is_rewind_target) = (false, false);
            }
        }
    }

    /// The run has removed a sound file. The error says which promise that breaks.
    pub fn remove(&mut self, tier: Tier, shard: &Shard) -> Result<(), String> {
        let step = shard.id.step;
        let Some(checkpoint) = self.confirmed.get_mut(&step).filter(|it| it.shards.contains(shard))
        else {
            return Ok(());
        };
        let before = checkpoint.promise(tier);
        if before != Promise::None {
            *checkpoint.promise_mut(tier) = Promise::Removed;
        }
        if before == Promise::Kept || checkpoint.is_held() && !checkpoint.may_have_files() {
            let kind = if checkpoint.is_pinned { "pinned" } else { "confirmed" };
            let place = if tier == Tier::Disks { "a disk" } else { "the store" };
            return Err(format!(
                "the run removes a shard of {kind} checkpoint {step} from {place}"
            ));
        }
        Ok(())
    }

    /// A run that finds no disk for its next sum may also take the checkpoints that the store has off
    /// the disks, except for the newest.
    pub fn release_stored_checkpoints(&mut self) {
        let newest = self.ancestors().find(|it| it.on_disks != Promise::None).map(|it| it.step);
        for it in self.confirmed.values_mut().filter(|it| Some(it.step) < newest) {
            if it.on_disks == Promise::Kept && it.in_store.may_have_files() {
                it.on_disks = Promise::Replaced;
            }
        }
    }

    /// Releases what newer checkpoints have replaced. Nothing that is released is owed again.
    fn release(&mut self, spec: &RunSpec) {
        let keep_last = spec.keep_last_checkpoints as usize;
        let on_disks = if spec.store.is_some() { KEPT_ON_DISKS } else { keep_last };
        for (tier, kept) in [(Tier::Disks, on_disks), (Tier::Store, keep_last)] {
            let mut newer = 0;
            for checkpoint in self.confirmed.values_mut().rev() {
                let is_pinned_here = checkpoint.is_pinned
                    && (tier == Tier::Store || !checkpoint.in_store.may_have_files());
                if checkpoint.promise(tier) == Promise::Kept && newer >= kept && !is_pinned_here {
                    *checkpoint.promise_mut(tier) = Promise::Replaced;
                }
                let replaces = checkpoint.is_ancestor() && !checkpoint.is_lone;
                newer += usize::from(replaces && checkpoint.promise(tier) != Promise::None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Digest, Rank, ShardId};

    use super::*;

    fn shard(step: u64) -> Shard {
        let id = ShardId { step: Step(step), rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
        Shard { id, start: 0, stop: 1, size_bytes: 4, digest: Digest(step), checksum: [0; 32] }
    }

    fn spec() -> RunSpec {
        RunSpec { keep_last_checkpoints: 2, store: Some("store".into()), ..RunSpec::default() }
    }

    fn save(ledger: &mut Ledger, steps: &[u64]) {
        for &step in steps {
            let new = Confirmed {
                step: Step(step),
                shards: vec![shard(step)],
                on_disks: Promise::Kept,
                in_store: Promise::None,
                reported_at: Time::ZERO,
                is_pinned: false,
                is_rewind_target: false,
                is_abandoned: false,
                is_lone: false,
            };
            ledger.confirm(&spec(), new, true);
        }
    }

    #[test]
    fn only_a_checkpoint_with_two_newer_ones_may_be_removed() {
        let mut ledger = Ledger::default();
        save(&mut ledger, &[1, 2, 3]);
        assert!(ledger.remove(Tier::Disks, &shard(1)).is_ok());
        assert!(ledger.remove(Tier::Disks, &shard(2)).is_err());
        ledger.release_sums(|step| step);
        assert!(!ledger.needs_sum(Step(2)) && ledger.needs_sum(Step(3)));
    }

    #[test]
    fn a_pinned_checkpoint_leaves_the_disks_only_for_the_store() {
        let mut ledger = Ledger::default();
        save(&mut ledger, &[1]);
        assert!(ledger.pin(Step(1)));
        save(&mut ledger, &[2, 3]);
        assert!(ledger.clone().remove(Tier::Disks, &shard(1)).is_err());
        (1..=3).for_each(|step| ledger.confirm_durable(&spec(), Step(step), Time::ZERO));
        assert!(ledger.remove(Tier::Disks, &shard(1)).is_ok());
        assert!(ledger.remove(Tier::Store, &shard(1)).is_err());
    }

    #[test]
    fn a_pin_counts_even_if_newer_checkpoints_came_first() {
        let mut ledger = Ledger::default();
        save(&mut ledger, &[1, 2, 3]);
        assert!(ledger.pin(Step(1)));
        assert!(ledger.remove(Tier::Disks, &shard(1)).is_err());
    }

    #[test]
    fn an_abandoned_checkpoint_is_owed_but_replaces_none() {
        let mut ledger = Ledger::default();
        save(&mut ledger, &[1, 5]);
        ledger.roll_back(&spec(), &[0, 1, 2, 7].map(Step), None);
        save(&mut ledger, &[8]);
        assert!(ledger.iter().all(Confirmed::is_owed));
    }
}
