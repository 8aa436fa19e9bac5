//! A model of the admin client, and of a network that repeats and delays its commands.

use std::time::Duration;

use spareline_coordinator_core::machine::{CommandId, Event};
use spareline_protocol::{Command, IssuedCommand, PlanChange, Refusal, RefusalKind};

use crate::{
    state::{event::Local, node::Node},
    world::World,
};

/// The ID of every copy whose sender no longer listens.
const STRAY: CommandId = CommandId(u64::MAX);

impl World {
    /// Gives the leader a command, if there is a leader.
    pub fn command(&mut self, command: Command) {
        self.deliver(self.issue(command));
    }

    /// The command as a client would send it now, for a test to deliver later or several times.
    pub fn issue(&self, command: Command) -> IssuedCommand {
        // A leader that has been deposed does not know the end of the log, and confirms no status.
        let applied = self.run_state().map(|it| it.log_id());
        let seen = self.checker.log.tips.last().copied().max(applied).unwrap_or_default();
        IssuedCommand { command, seen }
    }

    pub fn deliver(&mut self, issued: IssuedCommand) {
        if let Some(leader) = self.leader() {
            self.trace_event(|_| format!("operator: {:?}", issued.command));
            let id = self.check_command(leader, &issued);
            self.send_command(leader, id, issued);
        }
    }

    /// Delivers a copy that the checker expects to change nothing.
    pub fn deliver_stray(&mut self, stray: IssuedCommand) {
        if let Some(leader) = self.leader() {
            self.trace_event(|_| format!("a stray copy arrives: {:?}", stray.command));
            self.send_command(leader, STRAY, stray);
        }
    }

    fn send_command(&mut self, to: Node, id: CommandId, issued: IssuedCommand) {
        self.after(Duration::ZERO, to, Local::Coordinator(Box::new(Event::Command(id, issued))));
    }

    pub(crate) fn on_answer(&mut self, id: CommandId, answer: &Result<(), Refusal>) {
        if id == STRAY {
            return;
        }
        self.check_answer(id, answer);
        let issued = self.checker.orders.issued(id).clone();
        match answer.as_ref().map_err(|it| it.kind) {
            // The operator ends a command that waits before giving one that overrides it.
            Err(RefusalKind::Overtaken) if !self.checker.orders.is_given_up(id) => {
                self.command(issued.command);
            }
            Ok(()) | Err(RefusalKind::BadInput) => self.draw_strays(issued, answer.is_ok()),
            Err(_) => {}
        }
    }

    /// Delivers some earlier strays, and may leave new ones: a copy of the command that has just been
    /// answered, and its opposite, whose sender was killed before it was given.
    fn draw_strays(&mut self, issued: IssuedCommand, is_confirmed: bool) {
        let opposite = opposite(&issued.command).filter(|_| is_confirmed);
        let late = opposite.map(|command| IssuedCommand { command, seen: issued.seen });
        // A save is not logged, and one more does no harm.
        let copy = Some(issued).filter(|it| it.command != Command::Save);
        self.strays.extend(copy.into_iter().chain(late));
        // A log that has lost its end has forgotten the commands in it.
        if self.checker.log.was_over_budget() {
            return;
        }
        for stray in Vec::from_iter(self.strays.extract_if(.., |_| self.stray_dice.chance(0.4))) {
            self.deliver_stray(stray);
        }
    }
}

fn opposite(command: &Command) -> Option<Command> {
    Some(match *command {
        Command::Hold { .. } | Command::Stop => Command::Resume,
        Command::Resume => Command::Stop,
        Command::Plan(PlanChange::Pin(step)) => Command::Plan(PlanChange::Unpin(step)),
        Command::Plan(PlanChange::Resize(groups)) => Command::Plan(PlanChange::Resize(groups ^ 1)),
        _ => return None,
    })
}
