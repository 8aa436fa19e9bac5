//! Lets a run that counts epochs train on the batches that its groups have missed.
//!
//! Epochs have a fixed number of steps, in which a group that has sat out would never reach its last
//! batches. So some steps have further parts, which [make those up](MadeUp). With a constant global
//! batch, only a resize or a skip in a stream leaves any. A run from the store also makes up what its
//! origin has missed.
//!
//! - **The run's last steps** have the batches of absent groups too, and deal the missed ones to all
//!   groups. They begin as late as two passes in each group allow. Until then a fault costs what it does
//!   in any elastic run.
//! - **Groups beyond the run's first number** get no batches, since the epochs have none for them. They
//!   compute those of absent groups, and the missed ones.
//! - **A stream** is slow to seek in, so a group that is back makes up one batch of its own in each step.
//! - **A stream's end** shows when a host finds no batch after the one that it computes. That step begins
//!   anew, with all that is missing. Only what does not fit into the hosts' memory takes further steps.

use spareline_protocol::{GlobalBatch, GroupId, GroupSet, Rank, RestoreId, Step};

use super::{
    RunState,
    catch_up::{CatchUp, MadeUp, first_share},
};

/// Each gradient of a step waits in its host's memory, and has an entry in its reports.
const WAITING_BYTES_MAX: u64 = 8 << 30;
const PASSES_MAX: u64 = 256;

impl RunState {
    /// See [`spareline_protocol::Settings::counts_epochs`].
    pub fn counts_epochs(&self) -> bool {
        self.plan.counts_epochs
    }

    /// See [`spareline_protocol::Report::missed_earlier`].
    pub fn missed_earlier(&self) -> &[u64] {
        &self.plan.missed_earlier
    }

    /// Groups that the epochs had no batches for get some once the script counts steps.
    pub(super) fn want_batches_for_all(&mut self) {
        if !self.counts_epochs() && self.has_groups_without_batches() {
            self.plan.wanted_groups.get_or_insert(self.spec.groups);
        }
    }

    fn missed_earlier_by(&self, group: GroupId) -> u64 {
        self.missed_earlier().get(group.index()).copied().unwrap_or(0)
    }

    fn most_missed_earlier(&self) -> u64 {
        self.missed_earlier().iter().copied().max().unwrap_or(0)
    }

    /// How far a batch is in its shard, counted from where the origin has left the one furthest behind.
    pub(super) fn depth(&self, (group, batch): (GroupId, u64)) -> u64 {
        batch + self.most_missed_earlier() - self.missed_earlier_by(group)
    }

    fn next_depth(&self, group: GroupId) -> u64 {
        self.depth((group, self.next_batch(group)))
    }

    fn depth_in(&self, part: GroupId) -> u64 {
        self.depth(self.batch_in(part))
    }

    /// Among how many groups the batches are dealt. These are the first ones.
    pub fn dealt_groups(&self) -> u32 {
        self.plan.resizes.groups().unwrap_or(self.spec.groups)
    }

    pub(super) fn dealt_ids(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        (0..self.dealt_groups()).map(GroupId)
    }

    fn has_groups_without_batches(&self) -> bool {
        self.dealt_groups() < self.spec.groups
    }

    /// The batches that the step in flight makes up.
    pub fn made_up(&self) -> &[MadeUp] {
        match self.position < self.committed() {
            true => self.steps.made_up(self.position.next()),
            false => self.decided().map_or(&[], |it| &it.made_up),
        }
    }

    /// The batch in this part of the step in flight: its group, and its number in that group.
    pub fn batch_in(&self, part: GroupId) -> (GroupId, u64) {
        match self.made_up().iter().find(|it| it.part == part) {
            Some(it) => (it.of, self.next_batch(it.of) + it.ahead),
            None => (part, self.next_batch(part)),
        }
    }

    /// The parts that the step in flight has, or would have if their groups were present.
    pub fn possible_parts(&self) -> GroupSet {
        self.with_made_up(self.dealt_ids().collect())
    }

    /// Whether some group has yet to get as far as this part, for which a stream has no batch. None has
    /// to get further than the shortest shard.
    pub fn is_behind_end_of_stream(&self, part: GroupId) -> bool {
        let end = self.depth_in(part).min(self.catch_up.stream_length.unwrap_or(u64::MAX));
        let is_behind = |it| self.next_depth(it) < end;
        self.catches_up() && self.reads_a_stream() && self.spec.group_ids().any(is_behind)
    }

    /// Whether the step would leave some group behind, now that this part is known to end its stream.
    pub fn is_behind_last_of_stream(&self, part: GroupId) -> bool {
        let (length, batches) = (self.depth_in(part) + 1, self.step_batches());
        let is_behind = |group| {
            let further = self.made_up().iter().filter(|it| it.of == group).count() as u64;
            self.next_depth(group) + u64::from(batches.contains(group)) + further < length
        };
        self.catches_up()
            && self.catch_up.stream_length.is_none_or(|known| length < known)
            && self.spec.group_ids().any(is_behind)
    }

    /// Call this before all passes start over.
    pub(super) fn note_last_of_stream(&mut self, parts: &GroupSet) {
        self.catch_up.stream_length = parts.iter().map(|it| self.depth_in(it) + 1).min();
    }

    /// Call this before all passes start over. A batch that is made up early can wait for its turn.
    pub(super) fn note_end_of_stream(&mut self, parts: &GroupSet) {
        let is_due = |&it: &GroupId| self.due_groups().is_some() || self.batch_in(it).0 == it;
        let lengths = parts.iter().filter(is_due).map(|it| self.depth_in(it));
        self.catch_up.stream_length = lengths.chain(self.catch_up.stream_length).min();
    }

    /// See [`CatchUp::groups`].
    pub(super) fn due_groups(&self) -> Option<&GroupSet> {
        self.decided()?.groups.as_ref()
    }

    pub(super) fn with_made_up(&self, mut parts: GroupSet) -> GroupSet {
        parts.extend(self.made_up().iter().map(|it| it.part));
        parts
    }

    /// Follows every entry. Each try at a step is decided once, when it begins.
    pub(super) fn update_catch_up(&mut self) {
        if self.ending.is_some() || self.catch_up.at.0 != self.restore {
            self.catch_up = CatchUp::default();
        }
        if self.participants.is_empty() && !self.was_due() {
            return;
        }
        if self.decided().is_none() {
            let (groups, made_up) = self.choose_batches();
            if groups.is_some() {
                // Stand-ins try those batches now, and the review of their passes decides.
                self.reviews.deferred.clear();
            }
            self.catch_up = CatchUp { at: self.this_try(), groups, made_up, ..self.catch_up };
        } else if self.catch_up.groups.is_none() {
            let present = self.contributors();
            self.catch_up.made_up.retain(|it| present.contains(it.of));
        }
    }

    /// Whether an earlier try at this step has had the batches of absent groups.
    fn was_due(&self) -> bool {
        self.catch_up.at.1 == self.position.next() && self.catch_up.groups.is_some()
    }

    fn this_try(&self) -> (RestoreId, Step, u32) {
        (self.restore, self.position.next(), self.reviews.retry)
    }

    fn decided(&self) -> Option<&CatchUp> {
        Some(&self.catch_up).filter(|it| it.at == self.this_try())
    }

    fn catches_up(&self) -> bool {
        self.counts_epochs() && self.position == self.committed()
    }

    fn is_elastic(&self) -> bool {
        self.spec.global_batch == GlobalBatch::Elastic
    }

    fn choose_batches(&self) -> (Option<GroupSet>, Vec<MadeUp>) {
        let is_fixed = self.has_groups_without_batches() && self.position == self.committed();
        let usual = (is_fixed.then(|| self.dealt_ids().collect()), Vec::new());
        if !self.catches_up() {
            return usual;
        }
        let is_skipped = |of, ahead| self.is_spent(of, self.next_batch(of) + ahead);
        let missed = self.missed_batches();
        if let Some((left, steps)) = self.last_batches(&missed) {
            let (groups, made_up) = first_share(&left, steps, is_skipped);
            return (Some(groups), made_up);
        } else if !self.is_elastic() || !self.reads_a_stream() || self.reviews.retry > 0 {
            return usual;
        }
        // If the further batch has cost a group its last step, the one before it must commit alone.
        let has_trained = |it| self.steps.groups(self.position).is_some_and(|all| all.contains(it));
        let present = self.contributors();
        let behind = present.iter().filter(|&it| missed[it.index()] > 0);
        let able = behind.filter(|&it| has_trained(it) && !is_skipped(it, 1));
        let made_up = |of: GroupId| MadeUp { part: GroupId(self.spec.groups + of.0), of, ahead: 1 };
        (None, able.map(made_up).collect())
    }

    /// How many batches each group has left, and for how many steps, once those can wait no longer.
    fn last_batches(&self, missed: &[u64]) -> Option<(Vec<u64>, u64)> {
        let steps = self.last_step().map(|it| it.0.saturating_sub(self.position.0).max(1));
        let groups = u64::from(self.dealt_groups());
        if let Some(length) = self.catch_up.stream_length {
            let left = |it| length.saturating_sub(self.next_depth(it));
            let left = Vec::from_iter(self.spec.group_ids().map(left));
            let total: u64 = left.iter().sum();
            let without_faults =
                self.most_missed_earlier() + self.steps.steps_with_batches(self.position);
            let planned = length.saturating_sub(without_faults);
            let needed =
                planned.min(total / groups).max(total.div_ceil(self.batches_in_step_max()));
            return (total > 0).then(|| (left, needed.min(steps.unwrap_or(total))));
        }
        // No fault may change the batches of a step whose global batch is constant.
        let working = if self.is_elastic() { self.participants.len() as u64 } else { groups };
        let steps = steps.filter(|_| self.is_elastic() || missed.iter().any(|&it| it > 0));
        let (steps, passes) = (steps?, 2 * working);
        let room = (steps - 1).saturating_mul(passes.saturating_sub(groups).max(1));
        let is_due = steps == 1
            || self.has_groups_without_batches()
            || self.was_due()
            || missed.iter().sum::<u64>() > room;
        is_due.then(|| (missed.iter().map(|it| it + steps).collect(), steps))
    }

    fn batches_in_step_max(&self) -> u64 {
        let bytes = self.settings(Rank(0)).map_or(1, |it| it.sum_bytes.max(1));
        (WAITING_BYTES_MAX / bytes).clamp(2, PASSES_MAX) * self.participants.len().max(1) as u64
    }

    /// For each group, by how many batches it is behind a run without faults and resizes. A resize
    /// deals out what is missing, like all other batches.
    fn missed_batches(&self) -> Vec<u64> {
        let used = || self.dealt_ids().map(|it| self.used_batches_of(it));
        let (mut resized_at, mut before) = (0, vec![0; self.spec.groups as usize]);
        let latest = self.plan.resizes.latest(self.position.next());
        if let Some((after, reached)) = latest {
            resized_at = self.steps.steps_with_batches(after);
            let used = |(it, reached)| reached - self.steps.skips_until(after, GroupId(it));
            before = (0..).zip(reached).map(used).collect();
        }
        let steps = self.steps.steps_with_batches(self.position) - resized_at;
        let to_come = self.last_step().map_or(0, |it| it.0.saturating_sub(self.position.0));
        let (at_this_size, groups) =
            (steps.saturating_add(to_come), u64::from(self.dealt_groups()));
        let in_all = resized_at.saturating_add(at_this_size);
        let dealt_anew = latest.map_or(0, |_| self.missed_earlier().iter().sum());
        let without_turn = (in_all.saturating_mul(self.spec.initial_groups().into()))
            .saturating_add(dealt_anew)
            .saturating_sub(at_this_size.saturating_mul(groups))
            .saturating_sub(before.iter().sum());
        let share = |nth: u32| match latest {
            Some(_) => without_turn.saturating_sub(nth.into()).div_ceil(groups),
            None => self.missed_earlier_by(GroupId(nth)),
        };
        let due = (0..).zip(before).map(|(nth, before)| before + steps + share(nth));
        due.zip(used()).map(|(due, used)| due.saturating_sub(used)).collect()
    }

    /// How many of the group's batches the steps so far have taken.
    pub(super) fn used_batches_of(&self, group: GroupId) -> u64 {
        let made_up = self.steps.made_up_until(self.position, group);
        self.position.0 - self.absences[group.index()] + made_up
    }
}
