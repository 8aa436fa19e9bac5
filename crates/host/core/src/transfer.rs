//! This host's part in a state transfer over the trainers' own network, such as NCCL.
//!
//! ```text
//! participant   pass, exchange, vote │ pass, exchange, Send ──┐      vote │ update, pass
//! receiver      rendezvous, Connect  │ Receive ───────────────┴► report   │ update, pass
//!                                 commit                               commit
//! ```
//!
//! A participant's device has no other work between its exchange and its vote. So the copy has the
//! same place among the collectives of every host, and no update can change the state under it.
//! The leader sets all deadlines. Once it has cancelled the transfer, the tasks here are cancelled.

use bytes::Bytes;
use spareline_protocol::{Generation, Reception, Step, StepRecord};

use super::{
    step::roster,
    task::{Layout, Task},
    trainer::{Job, Order},
    view::ClusterView,
};

/// A transfer is named by the generation whose communicator it uses.
#[derive(Debug, Default)]
pub struct Transfers {
    /// Whether the trainer has a network of its own.
    has_network: bool,
    /// The version of the group for which the leader has said that no transfer will come.
    declined: Option<u64>,
    /// The outcome of this host's latest task as a receiver.
    outcome: Reception,
    /// The sum that came with the state, with its transfer and its step.
    staged: Option<((Generation, Step), Bytes)>,
    /// The latest transfer in which this host has finished sending, and whether that succeeded.
    sent: Option<(Generation, bool)>,
}

impl Transfers {
    pub fn new(has_network: bool) -> Self {
        Self { has_network, ..Self::default() }
    }

    pub fn on_declined(&mut self, group_version: u64) {
        self.declined = Some(group_version);
    }

    pub fn on_recalled(&mut self, group_version: u64) {
        self.declined.take_if(|version| *version == group_version);
    }

    /// A host that wants no transfer still waits until its group `has_met`. A resync before that
    /// would have to be repeated if the rendezvous took more than a few steps.
    pub fn reception(
        &self,
        view: &ClusterView,
        layout: Option<&Layout>,
        has_met: bool,
    ) -> Reception {
        let is_standby = view.member_of().is_some() && !view.is_participant();
        let is_awaited = is_standby
            && self.has_network
            && layout.is_some_and(|layout| layout.wants_transfer || !has_met)
            && !view.round.loading
            && self.declined != view.group_version();
        match self.outcome {
            _ if !is_awaited => Reception::Unwanted,
            Reception::Connected(of) | Reception::Complete(of) | Reception::Failed(of)
                if of == view.round.next_generation =>
            {
                self.outcome
            }
            _ => Reception::Waiting,
        }
    }

    /// The next task of a host whose group has met.
    pub fn receiver_task(&self, view: &ClusterView, layout: Option<&Layout>) -> Option<Order> {
        let (transfer, group) = (view.round.transfer.as_ref()?, view.member_of()?);
        let (name, roster) = (view.round.next_generation, || Box::new(roster(view, false)));
        match self.reception(view, layout, true) {
            _ if !transfer.to.contains(group) => None,
            Reception::Waiting => Some((Job::Connect(name), Task::Connect(roster()))),
            Reception::Connected(_) if transfer.is_due => {
                Some((Job::Receive(name), Task::Receive(roster())))
            }
            _ => None,
        }
    }

    /// The task of a participant whose sum is staged.
    pub fn sender_task(&self, view: &ClusterView, sum: &Bytes) -> Option<Order> {
        self.delays_vote(view).then(|| {
            let task = Task::Send { roster: Box::new(roster(view, true)), sum: sum.clone() };
            (Job::Send(view.round.next_generation), task)
        })
    }

    pub fn delays_vote(&self, view: &ClusterView) -> bool {
        view.round.transfer.as_ref().is_some_and(|transfer| transfer.is_due)
            && self.sent.is_none_or(|(of, _)| of != view.round.next_generation)
    }

    pub fn has_sent(&self, view: &ClusterView) -> bool {
        self.sent == Some((view.round.next_generation, true))
    }

    pub fn on_sent(&mut self, name: Generation, has_succeeded: bool) {
        self.sent = Some((name, has_succeeded));
    }

    pub fn on_connected(&mut self, name: Generation) {
        self.outcome = Reception::Connected(name);
    }

    pub fn on_failed(&mut self, name: Generation) {
        self.outcome = Reception::Failed(name);
    }

    pub fn on_received(&mut self, view: &ClusterView, sum: Bytes) {
        self.outcome = Reception::Complete(view.round.next_generation);
        self.staged = Some(((view.round.next_generation, view.round.step), sum));
    }

    /// The sum of this commit, if it came by a transfer that the commit has completed. Only then
    /// does a generation get the transfer's name. Otherwise a sender may have aborted, and its
    /// kernel may have delivered garbage, which no digest would show until the sum was applied.
    pub fn take_committed(&mut self, view: &ClusterView, commit: &StepRecord) -> Option<Bytes> {
        let (transfer, sum) = self.staged.take()?;
        (transfer == (view.round.generation, commit.step)).then_some(sum)
    }
}
