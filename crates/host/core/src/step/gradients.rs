//! The gradients that this host has computed for the current step.
//!
//! They outlive an aborted round. After a fault in another group, the survivors redo only the
//! exchange.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    GroupId, GroupSet, Now, Part, PassId, PassOutcome, Passes, Step, StepPhase, StepTimes,
};

use crate::{task::Purpose, view::ClusterView};

#[derive(Debug)]
pub struct Gradients {
    /// What has come of each pass so far.
    pub passes: Passes,
    /// When the host heard that it has to compute this step.
    pub requested_at: Now,
    /// One gradient for each batch, named by the group that the batch belongs to.
    computed: Vec<(GroupId, Bytes)>,
    losses: Vec<f32>,
    /// What the vote says of those. The step's loss is the mean of the votes'.
    pub loss: Option<f32>,
    pub stop_asked_in: Option<Step>,
    /// How long the host has needed for all of its gradients.
    pub took: Option<Duration>,
    /// The part of that which came before `requested_at`, if the host was then given a further batch.
    pub took_before: Duration,
    /// The previous step's update waits for a snapshot.
    waits_for_snapshot: bool,
    /// What is known of the phases within `took`. The rest of it is the pass.
    pub times: StepTimes,
}

impl Gradients {
    pub fn new(now: Now, pass: PassId) -> Self {
        Self {
            passes: Passes { id: pass, ..Passes::default() },
            requested_at: now,
            computed: Vec::new(),
            losses: Vec::new(),
            loss: None,
            stop_asked_in: None,
            took: None,
            took_before: Duration::ZERO,
            waits_for_snapshot: false,
            times: StepTimes::default(),
        }
    }

    pub fn add(&mut self, group: GroupId, gradient: Bytes, loss: Option<f32>) {
        self.computed.push((group, gradient));
        self.losses.extend(loss);
    }

    /// Makes each part count the same in the step's loss, however many this group has computed.
    pub fn weigh_losses(&mut self, view: &ClusterView) {
        let workers = || GroupSet::from_iter(view.round.parts().map(|(_, by)| by)).len();
        let weight = match view.round.stand_ins.is_empty() {
            true => 1.0,
            false => workers() as f32 / view.round.groups.len() as f32,
        };
        self.loss = self.losses.iter().copied().reduce(|a, b| a + b).map(|sum| sum * weight);
    }

    pub fn set_waiting_for_snapshot(&mut self, now: Now, is_waiting: bool) {
        if std::mem::replace(&mut self.waits_for_snapshot, is_waiting) {
            self.times.set(StepPhase::Snapshot, now.saturating_sub(self.requested_at));
        }
    }

    /// Divides `took` among its phases. Should those overlap, the ones that excuse the machine count first.
    pub fn phases(&self) -> StepTimes {
        use StepPhase::{Checks, Collectives, HeldUp, Load, Pass, Script, Snapshot, Update};
        let mut left = self.took.unwrap_or_default();
        let share = |phase| {
            let time = if phase == Pass { left } else { left.min(self.times.get(phase)) };
            left -= time;
            (phase, time)
        };
        StepTimes::from_iter(
            [Snapshot, Script, Load, HeldUp, Collectives, Update, Checks, Pass].map(share),
        )
    }

    pub fn note_outcome(&mut self, group: GroupId, purpose: Purpose, outcome: PassOutcome) {
        match purpose {
            Purpose::Train => self.passes.own.push((group, outcome)),
            Purpose::Check | Purpose::Control(_) => self.passes.checks.push((group, outcome)),
        }
    }

    /// The next pass that the round needs from this host. The order depends on the round alone,
    /// and not on any outcome, so that all ranks of a group enter the same collectives.
    ///
    /// Other groups' parts come last, because more of those may be added while a check goes on.
    pub fn next_pass(&self, view: &ClusterView) -> Option<(Part, Purpose)> {
        let me = view.active_slot()?.group;
        let parts = own_batches(view).filter(|it| self.passes.own_outcome(it.group).is_none());
        let given_out =
            |part: &Part| view.round.stand_ins.iter().position(|it| it.of == part.group);
        let part = parts.min_by_key(given_out).map(|it| (it, Purpose::Train));
        let checks = view.round.checks.iter().filter(|(_, by)| *by == me);
        let mut checks = checks.map(|&(part, _)| {
            let control =
                view.round.control.filter(|_| own_batches(view).any(|it| it.group == part.group));
            (part, control.map_or(Purpose::Check, Purpose::Control))
        });
        let check = checks.find(|(part, _)| self.passes.check_outcome(part.group).is_none());
        part.filter(|it| it.0.group == me).or(check).or(part)
    }

    /// Whether the host has a finite gradient for each of its batches.
    pub fn is_complete(&self, view: &ClusterView) -> bool {
        own_batches(view).all(|batch| self.get(batch.group).is_some())
    }

    /// The gradients that the round needs from this host. They share their bytes with `self`.
    pub fn for_round(&self, view: &ClusterView) -> Vec<(GroupId, Bytes)> {
        own_batches(view).filter_map(|batch| self.get(batch.group).cloned()).collect()
    }

    fn get(&self, group: GroupId) -> Option<&(GroupId, Bytes)> {
        self.computed.iter().find(|(of, _)| *of == group)
    }
}

/// A participant computes its own group's batch. It may also stand in for absent groups.
fn own_batches(view: &ClusterView) -> impl Iterator<Item = Part> {
    let me = view.active_slot().map(|slot| slot.group);
    view.round.parts().filter(move |&(_, by)| Some(by) == me).map(|(batch, _)| batch)
}
