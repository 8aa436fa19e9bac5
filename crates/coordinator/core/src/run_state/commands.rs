//! Recognizes a repeated or delayed copy of a command.

use spareline_protocol::{Command, IssuedCommand, LogId, Refusal, RefusalKind};

use super::{
    Change, Entry, RunState,
    answered::{Answered, COMMANDS_KEPT_MAX},
};

impl RunState {
    /// The answer to a command that must change nothing, because of what has been logged since it
    /// was given. No later entry lets such a command take effect.
    pub fn settled_answer(&self, issued: &IssuedCommand) -> Option<Result<(), Refusal>> {
        #[cfg(feature = "sabotage")]
        if crate::sabotage::Safeguard::CommandOrder.is_removed() {
            return None;
        }
        let (IssuedCommand { command, seen }, commands) = (issued, &self.commands);
        if *seen < commands.forgotten {
            return Some(Err(Refusal::unavailable(
                "so many commands have followed this one that its outcome is no longer known",
                "look at `spareline status`, and give it again if it has not taken effect",
            )));
        }
        let since =
            commands.latest.range(commands.latest.partition_point(|it| it.log_id <= *seen)..);
        if let Some(same) = since.clone().find(|it| it.command == *command) {
            return Some(same.answer.clone());
        }
        let mut obeyed = since.filter(|it| it.answer.is_ok());
        // The sender of this `resume` cannot have meant an ending that it had not seen.
        let is_overtaken = obeyed.any(|it| command.is_overtaken_by(&it.command))
            || *command == Command::Resume && *seen < commands.ended;
        is_overtaken.then(|| {
            let cause = "the run was steered otherwise after this command had been given";
            let hint = "look at `spareline status`, and give it again if it is still wanted";
            Err(Refusal::new(cause, hint).of_kind(RefusalKind::Overtaken))
        })
    }

    /// The entry that has answered this command, if there is one.
    pub fn entry_of(&self, issued: &IssuedCommand) -> Option<LogId> {
        let since = self.commands.latest.iter().rev().take_while(|it| it.log_id > issued.seen);
        since.filter(|it| it.command == issued.command).last().map(|it| it.log_id)
    }

    /// Whether the latest stop that was ordered waits only for the hosts that launchers tell of.
    pub(crate) fn is_stop_hurried(&self) -> bool {
        let mut obeyed = self.commands.latest.iter().filter(|it| it.answer.is_ok());
        obeyed
            .rfind(|it| matches!(it.command, Command::Stop | Command::StopNow | Command::Preempt))
            .is_some_and(|it| it.command != Command::Stop)
    }

    pub(super) fn apply_command(
        &mut self,
        issued: IssuedCommand,
        decision: Result<Box<Entry>, Refusal>,
    ) -> Vec<Change> {
        if let Some(answer) = self.settled_answer(&issued) {
            return answer.err().map(Change::Refused).into_iter().collect();
        }
        let changes = match decision {
            Ok(entry) => self.changes_of(*entry),
            Err(refusal) => vec![Change::Refused(refusal)],
        };
        let (commands, answer) = (&mut self.commands, Change::answer(&changes));
        if commands.latest.len() == COMMANDS_KEPT_MAX {
            commands.forgotten = commands.latest.pop_front().expect("it is full").log_id;
        }
        commands.latest.push_back(Answered {
            log_id: self.log_id,
            command: issued.command,
            answer,
        });
        changes
    }
}

impl Change {
    /// The answer to the command whose entry had these consequences.
    pub(crate) fn answer(changes: &[Self]) -> Result<(), Refusal> {
        if let [Self::Refused(why)] = changes { Err(why.clone()) } else { Ok(()) }
    }
}
