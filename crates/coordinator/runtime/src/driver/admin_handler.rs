//! The operators' questions and commands that wait for an answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_consensus::Gated;
use spareline_coordinator_core::{machine::CommandId, run_state::RunState};
use spareline_protocol::{IssuedCommand, Refusal, RefusalKind, Step};
use tokio::{sync::oneshot, time::Instant};

use crate::{admin::messages::Reply, status::Detail};

/// After answering queries, the driver waits this many times as long as that took before it answers
/// more. This bounds their cost, however many clients ask.
const REST_FACTOR: u32 = 20;
/// An answer that seems to take long may have been interrupted by a pause of the whole process.
/// Every command begins with a query, so a long rest would lock operators and launchers out.
const REST_MAX: Duration = Duration::from_secs(2);
/// A ticket has to last for one round trip. Its client has given up by this time.
const TICKET_LIFETIME: Duration = Duration::from_secs(5);

pub type Query = (Question, oneshot::Sender<Reply>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Question {
    Status(Detail),
    Log,
    Catalog,
    Progress(Step),
}

#[derive(Default)]
pub struct AdminHandler {
    pub waiting: Vec<Query>,
    pub check: Option<LeadershipCheck>,
    rest_until: Option<Instant>,
    pub commands: BTreeMap<CommandId, (IssuedCommand, oneshot::Sender<Reply>)>,
    commands_issued: u64,
    /// The ticket for `accept-loss`, with the wait that it is for and the time at which it lapses.
    ticket: Option<(u64, Gated, Instant)>,
}

pub struct LeadershipCheck {
    /// Identifies this check. It is random, so that an echo meant for an earlier process cannot
    /// count.
    pub probe: u64,
    /// The term in which this coordinator led when the check began.
    pub term: Option<u64>,
    pub until: Instant,
    pub confirmed_by: BTreeSet<usize>,
    pub queries: Vec<Query>,
}

impl AdminHandler {
    pub fn wake_at(&self) -> Option<Instant> {
        match &self.check {
            Some(check) => Some(check.until),
            None if self.waiting.is_empty() => None,
            None => Some(self.rest_until.unwrap_or_else(Instant::now)),
        }
    }

    pub fn rest_after(&mut self, answering: Duration) {
        self.rest_until = Some(Instant::now() + (REST_FACTOR * answering).min(REST_MAX));
    }

    pub fn hear(&mut self, peer: usize, probe: u64, term: Option<u64>) {
        if let Some(check) = &mut self.check
            && (check.probe, check.term) == (probe, term)
        {
            check.confirmed_by.insert(peer);
        }
    }

    /// Uses up the ticket for this wait, or returns the one that is needed. There is no log in which
    /// to order `accept-loss`, so this is what keeps a late copy from accepting a later loss.
    pub fn redeem(&mut self, shown: Option<u64>, wait: &Gated) -> Result<(), u64> {
        let now = Instant::now();
        self.ticket.take_if(|(_, its_wait, until)| its_wait != wait || now >= *until);
        if self.ticket.take_if(|(ticket, ..)| Some(*ticket) == shown).is_some() {
            return Ok(());
        }
        let fresh = || (rand::random(), wait.clone(), now + TICKET_LIFETIME);
        Err(self.ticket.get_or_insert_with(fresh).0)
    }

    pub fn next_command_id(&mut self) -> CommandId {
        self.commands_issued += 1;
        CommandId(self.commands_issued)
    }

    /// Answers a command. If its leader was deposed, the client is told to try the next leader.
    pub fn settle(
        &mut self,
        id: CommandId,
        outcome: Result<(), Refusal>,
        run_state: Option<&RunState>,
    ) {
        let Some((issued, asker)) = self.commands.remove(&id) else { return };
        let reply = match outcome {
            Ok(()) => {
                Reply::Logged(run_state.and_then(|it| it.entry_of(&issued)).unwrap_or(issued.seen))
            }
            Err(refusal) if refusal.kind == RefusalKind::NotLeader => Reply::NotLeader,
            Err(refusal) => Reply::Refused(refusal),
        };
        let _ = asker.send(reply);
    }

    pub fn forget_commands(&mut self) {
        self.commands.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_serves_once_for_one_wait_and_not_for_long() {
        let mut handler = AdminHandler::default();
        let (wait, other) =
            (Gated::TooFewLogs { absent: Vec::new() }, Gated::TooFewAnswers { absent: Vec::new() });
        let ticket = handler.redeem(None, &wait).err();
        assert!(handler.redeem(ticket, &other).is_err() && handler.redeem(ticket, &wait).is_err());
        let ticket = handler.redeem(None, &wait).err();
        handler.ticket.as_mut().unwrap().2 = Instant::now();
        assert!(handler.redeem(ticket, &wait).is_err());
        let ticket = handler.redeem(None, &wait).err();
        handler.ticket.as_mut().unwrap().2 += Duration::from_secs(3600);
        assert!(handler.redeem(ticket, &wait).is_ok() && handler.redeem(ticket, &wait).is_err());
    }

    #[test]
    fn a_pause_in_the_middle_of_an_answer_does_not_put_off_the_next_for_long() {
        let mut handler = AdminHandler::default();
        handler.rest_after(Duration::from_secs(40));
        handler.waiting.push((Question::Log, oneshot::channel().0));
        assert!(handler.wake_at().unwrap() <= Instant::now() + REST_MAX);
    }
}
