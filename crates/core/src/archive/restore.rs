//! Choosing the checkpoint to fall back to.
//!
//! A wrong choice costs a second restore, and a needless wait stalls the whole run. So the choice
//! waits only for answers that could change it, and no longer than going without would cost.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{Job, Now, Outcome, ShardId, Step};

use super::{Archivist, Scene};
use crate::ledger::{CatalogEntry, Checkpoint, Placed, Tier};

const PATIENCE_MIN: Duration = Duration::from_secs(10);
/// A host that is alive is reading its shards back, which takes longer than a reconnect.
const REPORT_PATIENCE_FACTOR: u32 = 6;
/// The leader has dropped the question if it has not asked for this long.
const QUESTION_LAPSES_AFTER: Duration = Duration::from_secs(3);

/// A choice that is being made.
pub struct Inquiry {
    began: Now,
    last_asked: Now,
    /// Checkpoints whose holders have been told to read them back.
    verified: BTreeSet<Step>,
    /// The step that has been chosen, or that the choice is waiting to be sure of.
    pub expected: Option<Step>,
}

#[derive(PartialEq, Eq)]
enum Prospect {
    Usable,
    Undecided,
    Lost,
}

impl Archivist {
    /// The newest checkpoint that can be loaded, step 0 for the seed, or `None` to ask again.
    ///
    /// While a checkpoint is loading, an answer below it means that it can no longer be had.
    /// The answer may depend on jobs, so [`Self::poll`] must go on meanwhile.
    pub fn choose_restore(&mut self, now: Now, scene: &Scene) -> Option<Step> {
        self.follow(now, scene);
        // A save that completed after the choice would make it the wrong one.
        self.saves.clear();
        let inquiry =
            Inquiry { began: now, last_asked: now, verified: BTreeSet::new(), expected: None };
        self.inquiry.get_or_insert(inquiry).last_asked = now;
        if self.proposals.is_unsettled() {
            return None;
        }
        let ceiling = scene.loading.unwrap_or(Step(u64::MAX));
        for checkpoint in scene.catalog.iter().rev().filter(|c| c.step <= ceiling) {
            self.inquiry.iter_mut().for_each(|it| it.expected = Some(checkpoint.step));
            match self.prospect(now, scene, checkpoint) {
                Prospect::Usable => return Some(checkpoint.step),
                Prospect::Undecided => return None,
                Prospect::Lost => {
                    let step = checkpoint.step;
                    self.report(now, format!("checkpoint {step} could not be had for a restore"));
                }
            }
        }
        self.inquiry.iter_mut().for_each(|it| it.expected = Some(Step(0)));
        self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
        Some(Step(0))
    }

    pub(super) fn is_restoring(&self, scene: &Scene) -> bool {
        self.inquiry.is_some() || scene.loading.is_some()
    }

    pub(super) fn drop_lapsed_inquiry(&mut self, now: Now, scene: &Scene) {
        let lapsed = |inquiry: &mut Inquiry| now > inquiry.last_asked + QUESTION_LAPSES_AFTER;
        if scene.loading.is_none() {
            self.inquiry.take_if(lapsed);
        }
    }

    fn prospect(&mut self, now: Now, scene: &Scene, checkpoint: &Checkpoint) -> Prospect {
        let step = checkpoint.step;
        let missing = self.missing_for_restore(scene, checkpoint);
        if missing.is_empty() {
            return self.verify(now, scene, checkpoint);
        }
        let patience = self.patience(scene, step);
        let is_damaged = |placed: &&Placed| self.damaged_in_store.contains(&placed.shard.id);
        if checkpoint.in_store && !missing.iter().any(is_damaged) {
            // Downloads come before the choice, which so never rests on bytes that nobody has seen.
            self.download(now, scene, &missing);
            let down_for = self.store_down_since.map(|since| now.saturating_sub(since));
            if down_for.is_none_or(|down_for| down_for < patience) || self.quorate_since.is_none() {
                return Prospect::Undecided;
            }
        }
        if missing.iter().all(|placed| self.may_turn_up(now, scene, placed, patience)) {
            Prospect::Undecided
        } else {
            Prospect::Lost
        }
    }

    /// The shards that no live host has, except those of lanes that have finished loading them.
    pub(super) fn missing_for_restore<'a>(
        &self,
        scene: &Scene,
        checkpoint: &'a Checkpoint,
    ) -> Vec<&'a Placed> {
        let ranks_where = |needs_state: bool| -> BTreeSet<_> {
            let hosts = scene.living().filter(|(_, view)| view.needs_state == needs_state);
            hosts.filter_map(|(_, view)| Some(view.place()?.rank)).collect()
        };
        let is_loading = scene.loading == Some(checkpoint.step);
        let loaded =
            if is_loading { &ranks_where(false) - &ranks_where(true) } else { BTreeSet::new() };
        let needed = checkpoint.shards.iter().filter(|p| !loaded.contains(&p.shard.id.rank));
        needed.filter(|placed| !self.stock.is_held(scene, &placed.shard)).collect()
    }

    /// The time that the longer replay from the checkpoint before would take.
    fn patience(&self, scene: &Scene, step: Step) -> Duration {
        let mut older = scene.catalog.iter().rev().filter(|checkpoint| checkpoint.step < step);
        let fallback = older.find(|checkpoint| {
            (checkpoint.in_store && self.store_down_since.is_none())
                || self.is_on_live_disks(scene, checkpoint)
        });
        let steps = step.0 - fallback.map_or(0, |checkpoint| checkpoint.step.0);
        scene.step_time.saturating_mul(steps.try_into().unwrap_or(u32::MAX)).max(PATIENCE_MIN)
    }

    fn may_turn_up(&self, now: Now, scene: &Scene, placed: &Placed, patience: Duration) -> bool {
        // Waiting is free while too few hosts are left to replay anything. After a blackout, the
        // rest get as long to return as if they had only just left.
        let quorate_for = self.quorate_since.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        self.stock.silent(scene, placed).any(|host| match scene.host(host) {
            Some(view) if view.alive => {
                let welcomed = self.unreported.get(&host).map(|waiting| waiting.since);
                let since = welcomed.or(self.inquiry.as_ref().map(|inquiry| inquiry.began));
                let limit = patience.saturating_mul(REPORT_PATIENCE_FACTOR);
                since.is_none_or(|since| now.saturating_sub(since) < limit)
            }
            Some(view) => view.absent_for < patience || quorate_for < PATIENCE_MIN,
            None => false,
        })
    }

    /// Has the holders read their shards back, since damage that the scrub has not reached yet
    /// would otherwise show only halfway through loading. It also fills their page caches.
    fn verify(&mut self, now: Now, scene: &Scene, checkpoint: &Checkpoint) -> Prospect {
        let step = checkpoint.step;
        let Some(inquiry) = self.inquiry.as_mut().filter(|_| scene.loading != Some(step)) else {
            return Prospect::Usable;
        };
        if inquiry.verified.insert(step) {
            let holders = checkpoint.shards.iter();
            let holders: BTreeSet<_> =
                holders.flat_map(|placed| self.stock.holders(scene, &placed.shard)).collect();
            holders.into_iter().for_each(|host| self.jobs.assign(now, host, Job::Verify(step)));
        }
        // One host with a stuck disk must not hold up the run: a sound copy of each is enough.
        let reading = self.jobs.iter().filter(|(_, job)| **job == Job::Verify(step));
        let reading: BTreeSet<_> = reading.map(|(host, _)| host).collect();
        let in_doubt = checkpoint.shards.iter().any(|placed| {
            let holders = self.stock.holders(scene, &placed.shard);
            !holders.is_empty() && holders.iter().all(|host| reading.contains(host))
        });
        if in_doubt { Prospect::Undecided } else { Prospect::Usable }
    }

    pub(super) fn on_downloaded(&mut self, now: Now, id: ShardId, outcome: &Outcome) {
        let step = id.step;
        match outcome {
            Outcome::Done => self.store_down_since = None,
            Outcome::Damaged(why) => {
                self.store_down_since = None;
                self.damaged_in_store.insert(id);
                self.report(
                    now,
                    format!("the store's copy of checkpoint {step} is damaged: {why}"),
                );
            }
            Outcome::StoreFailed(_) | Outcome::Failed(_) => {
                self.store_down_since.get_or_insert(now);
            }
        }
    }

    /// Once no restore needs its sound shards, a damaged checkpoint stops counting as durable.
    pub(super) fn retire_damaged(&mut self, scene: &Scene) {
        if !self.is_restoring(scene) {
            self.store_down_since = None;
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
            for ShardId { step, .. } in std::mem::take(&mut self.damaged_in_store) {
                self.proposals.add(CatalogEntry::Retire { step, tier: Tier::Store });
            }
        }
    }
}
