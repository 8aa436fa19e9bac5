//! The commands that an operator has given, and which of them have had no answer yet.

use spareline_coordinator_core::machine::CommandId;
use spareline_protocol::{Command, IssuedCommand, PlanChange, Step};

use crate::{state::node::Node, time::Time};

pub struct Order {
    pub issued: IssuedCommand,
    to: Node,
    /// The command may still take effect.
    is_open: bool,
    /// When its leader died or resigned.
    lost_at: Option<Time>,
    /// It is a rewind, and faults had destroyed its target before it was given.
    pub is_futile: bool,
}

/// In the order in which they were given. A command's ID is its index.
#[derive(Default)]
pub struct Orders(Vec<Order>);

impl Orders {
    pub fn give(&mut self, to: Node, issued: IssuedCommand, is_futile: bool) -> CommandId {
        self.0.push(Order { issued, to, is_open: true, lost_at: None, is_futile });
        CommandId(self.0.len() as u64 - 1)
    }

    pub fn close(&mut self, id: CommandId) {
        self.0[id.0 as usize].is_open = false;
    }

    pub fn lose(&mut self, id: CommandId, now: Time) {
        self.0[id.0 as usize].lost_at.get_or_insert(now);
    }

    pub fn lose_all_to(&mut self, coordinator: Node, now: Time) {
        let given = self.0.iter_mut().filter(|it| it.to == coordinator);
        given.for_each(|it| _ = it.lost_at.get_or_insert(now));
    }

    /// An entry that was proposed at this time has committed, so no earlier one still can.
    pub fn close_lost_before(&mut self, time: Time) {
        let lost = self.0.iter_mut().filter(|it| it.lost_at.is_some_and(|at| at < time));
        lost.for_each(|it| it.is_open = false);
    }

    pub fn issued(&self, id: CommandId) -> &IssuedCommand {
        &self.0[id.0 as usize].issued
    }

    /// Whether the operator has since given a command that overrides or repeats this one.
    pub fn is_given_up(&self, id: CommandId) -> bool {
        let command = &self.issued(id).command;
        self.0[id.0 as usize + 1..].iter().any(|it| command.is_overtaken_by(&it.issued.command))
    }

    pub fn open(&self) -> impl Iterator<Item = &Order> {
        self.0.iter().filter(|it| it.is_open)
    }

    pub fn has_forced_out(&self, name: &str) -> bool {
        self.0
            .iter()
            .any(|it| matches!(&it.issued.command, Command::ForceOut { host } if host == name))
    }

    pub fn is_unpinning(&self, step: Step) -> bool {
        self.open().any(|it| it.issued.command == Command::Plan(PlanChange::Unpin(step)))
    }

    pub fn is_unpinned_after(&self, id: CommandId, step: Step) -> bool {
        self.0[id.0 as usize..]
            .iter()
            .any(|it| it.issued.command == Command::Plan(PlanChange::Unpin(step)))
    }
}
