//! Why a host gives up its model state, and what it keeps when it does.

use spareline_protocol::{Step, TroubleKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    /// The leader has assigned the host to another rank.
    RankChanged,
    /// The run has been restored from a checkpoint.
    Restored,
    /// The host is a spare, and a step has committed without it.
    Outdated,
    /// The host has missed commits, or has more sums to apply than it may keep.
    TooFarBehind,
    /// No peer can supply the sum of a step that the host missed.
    SumUnavailable,
    /// A transfer is about to overwrite the state.
    Overwritten,
    /// The chunks or shards do not add up to the expected digest.
    BadCopy,
    /// The trainer failed in a task that changes or checks the state.
    TrainerFailed,
    /// The update needs the whole group, whose ranks do not all have the same step.
    OutOfStep,
    /// Most hosts of the lane have another digest.
    Outvoted,
    /// The state changed although no step was applied. These four differ in when that was noticed.
    CorruptAfterCompute,
    CorruptBeforeUpdate,
    CorruptWhilePaused,
    CorruptByLog(Step),
}

impl Discard {
    /// The reason as the host's history gives it.
    pub fn why(self) -> &'static str {
        match self {
            Self::RankChanged => "the host was assigned to another rank",
            Self::Restored => "the run was restored from a checkpoint",
            Self::Outdated => "the host is a spare, and a step committed without it",
            Self::TooFarBehind => "the host fell too many steps behind the run",
            Self::SumUnavailable => "no peer has the gradient sum of a step that the host missed",
            Self::Overwritten => "the whole group gets the state by a transfer",
            Self::BadCopy => "the copied state does not have the expected digest",
            Self::TrainerFailed => "the trainer failed while it changed or checked the state",
            Self::OutOfStep => "the update needs all ranks of the group at the same step",
            Self::Outvoted => "the state's digest differs from that of the other groups",
            Self::CorruptAfterCompute => {
                "the state changed between an update and the end of the next pass"
            }
            Self::CorruptBeforeUpdate => "the state changed before its update",
            Self::CorruptWhilePaused => "the state changed while the run was paused",
            Self::CorruptByLog(_) => "the state's digest differs from the one in the log",
        }
    }

    /// What the host must report, if the discard points to a fault of its own.
    pub fn trouble(self) -> Option<TroubleKind> {
        match self {
            Self::TrainerFailed => Some(TroubleKind::Failed),
            Self::CorruptAfterCompute | Self::CorruptBeforeUpdate | Self::CorruptWhilePaused => {
                Some(TroubleKind::Corrupt)
            }
            Self::CorruptByLog(step) => Some(TroubleKind::OffTheLog { step }),
            _ => None,
        }
    }

    /// If only the model state has gone bad, the committed sums are still sound. The host keeps
    /// them, because a standby may have no other peer to ask.
    pub fn keeps_sums(self) -> bool {
        matches!(self, Self::Outvoted | Self::OutOfStep) || self.trouble().is_some()
    }
}
