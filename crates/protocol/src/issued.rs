//! What keeps a repeated or delayed copy of a command from undoing a later command.

use serde::{Deserialize, Serialize};

use crate::{Command, CordonChange, LogId, PlanChange};

/// A command, with the place in the log at which it was given.
///
/// A network may deliver it twice, or long after its sender has gone. So it takes effect only if
/// nothing that overtakes it has been logged since `seen`. If the same command has been logged
/// since, it gets that one's answer and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedCommand {
    /// What is asked for.
    pub command: Command,
    /// The end of the log, as a leader confirmed it after the command had been given.
    pub seen: LogId,
}

/// What a command decides. Commands about different things need no order.
#[derive(PartialEq, Eq)]
enum Subject<'a> {
    /// Whether the run trains, and from which state.
    Course,
    Checkpoint(crate::Step),
    Size,
    Host(&'a str),
    Cordon(&'a str),
    Health(&'a str),
}

impl Command {
    /// Whether this command, were it to arrive after `later`, could undo it.
    pub fn is_overtaken_by(&self, later: &Self) -> bool {
        match (self, later) {
            // The checkpoint that was pinned or chosen may be only in the store.
            (Self::ForgetStore, Self::Plan(PlanChange::Pin(_) | PlanChange::Rewind { .. })) => true,
            // A script that fails halts the run even if it is to hold or stop at a later step.
            (
                Self::ScriptFailed(_),
                Self::Hold { .. } | Self::HoldLater(_) | Self::Stop | Self::StopNow | Self::Preempt,
            ) => false,
            // A new job leaves a hold as it is.
            (Self::Hold { .. } | Self::HoldLater(_), Self::NewJob)
            | (Self::NewJob, Self::Hold { .. } | Self::HoldLater(_)) => false,
            _ => self.subject().is_some() && self.subject() == later.subject(),
        }
    }

    fn subject(&self) -> Option<Subject<'_>> {
        match self {
            Self::Hold { .. }
            | Self::HoldLater(_)
            | Self::Stop
            | Self::StopNow
            | Self::Preempt
            | Self::Resume
            | Self::NewJob
            | Self::ScriptFailed(_)
            | Self::Plan(
                PlanChange::Rewind { .. } | PlanChange::NewSettings | PlanChange::RollBack,
            ) => Some(Subject::Course),
            Self::Plan(PlanChange::Pin(step) | PlanChange::Unpin(step)) => {
                Some(Subject::Checkpoint(*step))
            }
            Self::Plan(PlanChange::Resize(_)) => Some(Subject::Size),
            Self::Drain { host } | Self::ForceOut { host } => Some(Subject::Host(host)),
            Self::Cordon { name, change: CordonChange::Set(_) | CordonChange::Lift } => {
                Some(Subject::Cordon(name))
            }
            Self::Cordon { name, .. } => Some(Subject::Health(name)),
            Self::Save | Self::ForgetStore | Self::ScriptEvaluated { .. } | Self::HostsStarting => {
                None
            }
            Self::Plan(PlanChange::ConfirmSave(_)) | Self::StoreDamaged(_) => None,
            Self::HostsSignalled { .. } => None,
            // It names the end that it is about.
            Self::Epilogue { .. } => None,
        }
    }
}
