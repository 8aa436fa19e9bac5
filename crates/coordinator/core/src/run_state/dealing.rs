//! Keeps the [`Deal`] up to date, in a replay and in a run whose global batch does not shrink.
//!
//! A step has one gradient, or *part*, for each of its groups. Those are fixed when it begins:
//!
//! - In a replay, they are the ones that the log lists.
//! - With a constant batch, they are all groups.
//! - In the last steps of a run that counts epochs, `catching_up` chooses them.
//! - With a balanced batch, they are the groups that are present. Each part then also has a piece of
//!   the absent groups' batches.
//!
//! A part whose group is absent, or is lost during the step, goes whole to a *stand-in*.
//!
//! **A group's passes are only ever added to.** Its ranks hear of a change at different times, and must
//! enter the same collectives. So a group restarts if one of its passes changes or is taken away.

use std::time::Duration;

use spareline_protocol::{
    DealtBatch, GlobalBatch, GroupId, GroupSet, Part, Rank, StandIn, Step, StepSize,
};

use super::{RunState, deal::Deal};

impl RunState {
    /// Whether the step in flight has a batch even of a group that leaves it. To go on without that
    /// group then saves no pass, and keeps no batch out.
    pub fn are_batches_fixed(&self) -> bool {
        self.spec.global_batch != GlobalBatch::Elastic
            || self.position < self.committed()
            || self.due_groups().is_some()
    }

    /// Whether a group's batch can be loaded only by reading through those before it.
    pub fn reads_a_stream(&self) -> bool {
        // A new version of the settings has none until a host reports them.
        let mut logged = self.plan.settings.iter().rev().filter_map(|it| it.of(Rank(0)));
        logged.next().is_some_and(|it| it.fixed_data_source.is_some())
    }

    /// See [`spareline_protocol::Round::stand_ins`].
    pub fn stand_ins(&self) -> &[StandIn] {
        if self.participants.is_empty() { &[] } else { &self.deal.stand_ins }
    }

    /// The groups whose parts of the sum this one computes, in the order in which it does.
    pub fn parts_of(&self, group: GroupId) -> impl Iterator<Item = GroupId> {
        let has_own = self.participants.contains(group)
            && !self.reviews.on_trial.contains(group)
            && (!self.are_batches_fixed() || self.deal.groups.contains(group));
        let others = self.stand_ins().iter().filter(move |it| it.by == group);
        has_own.then_some(group).into_iter().chain(others.map(|it| it.of))
    }

    /// Whether the parts of the step in flight have pieces of absent groups' batches. A pass that fails
    /// then does not show which batch is at fault.
    pub fn has_pieces(&self) -> bool {
        self.spec.global_batch == GlobalBatch::Balanced && self.shared_out().next().is_some()
    }

    /// By how much a part may outlast one that takes `pass`. It may have one micro-batch more, and that
    /// may be a whole batch.
    pub fn unevenness(&self, pass: Duration) -> Duration {
        let shared = if self.has_pieces() { self.shared_out().count() as u32 } else { 0 };
        match self.deal.groups.len() as u32 {
            parts if parts == 0 || shared.is_multiple_of(parts) => Duration::ZERO,
            parts => pass / (1 + shared / parts),
        }
    }

    /// The groups that have a part in the round in flight.
    pub(super) fn round_groups(&self) -> GroupSet {
        match self.are_batches_fixed() && !self.participants.is_empty() {
            true => self.deal.groups.clone(),
            false if self.participants.is_empty() => GroupSet::default(),
            false => self.with_made_up(self.contributors()),
        }
    }

    /// The groups whose batches the step in flight uses up.
    pub(super) fn step_batches(&self) -> GroupSet {
        match (self.steps.groups(self.position.next()), self.spec.global_batch) {
            (Some(logged), _) => logged.clone(),
            (None, GlobalBatch::Elastic) => {
                self.due_groups().cloned().unwrap_or_else(|| self.contributors())
            }
            (None, _) => self.due_groups().cloned().unwrap_or_else(|| self.dealt_ids().collect()),
        }
    }

    /// See [`spareline_protocol::Round::shared_out`].
    pub(super) fn shared_out(&self) -> impl Iterator<Item = GroupId> + use<> {
        let is_dealt = self.deal.step == (self.restore, self.position.next());
        let rest = is_dealt.then(|| self.step_batches().without(&self.deal.groups));
        Vec::from_iter(rest.unwrap_or_default().iter()).into_iter()
    }

    /// This part of the step in flight, as hosts are told it.
    pub fn next_part(&self, group: GroupId) -> Part {
        let (step, (of, batch)) = (self.position.next(), self.batch_in(group));
        let made_up = || DealtBatch { position: self.place_of(step, of, batch), groups: 0 };
        let dealt = self.plan.resizes.deal(step, of, batch).or_else(|| (of != group).then(made_up));
        Part { group, batch, dealt, pieces: Part::name_pieces(self.shared_out()) }
    }

    /// That of a committed step.
    pub(super) fn size_of(&self, step: Step) -> StepSize {
        // Earlier versions kept the count only with the passes.
        let of_passes = || self.logged_passes(step).map_or(0, |it| it.samples);
        StepSize {
            batches: self.steps.groups(step).map_or(0, GroupSet::len) as u32,
            samples: self.steps.samples(step).unwrap_or_else(of_passes),
        }
    }

    /// Call this only when all passes start over.
    pub(super) fn deal_whole_batches(&mut self) {
        if self.has_pieces() && self.position == self.committed() {
            self.deal.groups = self.step_batches();
        }
    }

    /// Follows every entry. A pause changes no part, because groups keep their gradients through it.
    pub(super) fn update_deal(&mut self) {
        if !self.are_batches_fixed() {
            let by_owners = self.made_up().iter().map(|it| StandIn { of: it.part, by: it.of });
            self.deal = Deal { stand_ins: by_owners.collect(), ..Deal::default() };
            return;
        } else if self.participants.is_empty() {
            if self.deal.step.1 > self.committed() {
                self.deal.paused_in = self.deal.step.1;
            }
            return;
        }
        let former = std::mem::take(&mut self.deal);
        let (step, retry) = ((self.restore, self.position.next()), self.reviews.retry);
        let groups = self.groups_of_deal(&former);
        // A trial saves nothing if another group must compute the part of the one on trial.
        let reviews = &mut self.reviews;
        reviews.checks.retain(|it| !(reviews.on_trial.contains(it.by) && groups.contains(it.by)));
        reviews.on_trial = reviews.on_trial.without(&groups);
        let has_begun = (former.step, former.retry) == (step, retry);
        let stands = has_begun && former.groups == groups;
        let stand_ins = if stands { former.stand_ins.clone() } else { Vec::new() };
        let mut deal = Deal { step, retry, groups, stand_ins, paused_in: former.paused_in };
        let is_allowed = |it: &StandIn| self.may_take(it.of, it.by);
        let relieved = deal.give_out(&self.contributors(), &former.stand_ins, is_allowed);
        self.deal = deal;
        // Nobody has a pass if the sum is loaded.
        if has_begun && self.loadable_sum().is_none() {
            let interrupted = if stands { &relieved } else { &self.participants };
            for group in interrupted.iter() {
                self.assignments.bump_group_version(group, self.log_id.index);
            }
        }
    }

    /// A step goes back to whole batches if a group arrives that has no part in it, or if a part has cost
    /// it a second group or its quorum. That may be the fault of a batch, which must then be found.
    /// A limit on a batch's norm always needs whole batches, since no group has that of a shared one.
    fn groups_of_deal(&self, former: &Deal) -> GroupSet {
        let step = self.position.next();
        let so_far = Some(former).filter(|it| it.step == (self.restore, step));
        let present = self.contributors();
        let holds = |it: &Deal| {
            present.without(&it.groups).is_empty()
                && it.stand_ins.iter().all(|it| present.contains(it.by))
        };
        let checks = self.spec.checks;
        let limits_norms = checks.max_grad_norm.or(checks.grad_norm_spike_factor).is_some();
        match (self.steps.parts(step), self.spec.global_batch, so_far) {
            (Some(logged), ..) => logged.clone(),
            (None, GlobalBatch::Elastic, _) => self.with_made_up(self.step_batches()),
            _ if self.due_groups().is_some() => self.with_made_up(self.step_batches()),
            _ if former.paused_in == step || limits_norms => self.step_batches(),
            (None, GlobalBatch::Balanced, None) => present.clone(),
            (None, GlobalBatch::Balanced, Some(deal)) if holds(deal) => deal.groups.clone(),
            (None, ..) => self.step_batches(),
        }
    }
}
