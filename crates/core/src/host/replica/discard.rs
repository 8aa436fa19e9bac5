//! Why a host gives up its model state, and what it keeps when it does.

use spareline_protocol::TroubleKind;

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
    /// The chunks or shards do not add up to the expected digest.
    BadCopy,
    /// The trainer failed in a task that changes or checks the state.
    TrainerFailed,
    /// Most hosts of the lane have another digest.
    Outvoted,
    /// The state changed although no step was applied. These four differ in when that was noticed.
    CorruptAfterCompute,
    CorruptBeforeUpdate,
    CorruptWhilePaused,
    CorruptByLog,
}

impl Discard {
    /// The reason as the host's history gives it.
    pub fn why(self) -> &'static str {
        match self {
            Self::RankChanged => "it was given another rank",
            Self::Restored => "the run fell back to a checkpoint",
            Self::Outdated => "it is a spare, and the run has moved on",
            Self::TooFarBehind => "it fell too far behind",
            Self::SumUnavailable => "no peer has the steps that it missed",
            Self::BadCopy => "it was put together wrongly",
            Self::TrainerFailed => "the trainer failed while changing it",
            Self::Outvoted => "it lost the digest vote",
            Self::CorruptAfterCompute => "it changed between two updates",
            Self::CorruptBeforeUpdate => "it changed between the vote and the update",
            Self::CorruptWhilePaused => "it changed while the run was paused",
            Self::CorruptByLog => "the log has another digest for it",
        }
    }

    /// What the host must report, if the discard points to a fault of its own.
    pub fn trouble(self) -> Option<TroubleKind> {
        match self {
            Self::TrainerFailed => Some(TroubleKind::Failed),
            Self::CorruptAfterCompute
            | Self::CorruptBeforeUpdate
            | Self::CorruptWhilePaused
            | Self::CorruptByLog => Some(TroubleKind::Corrupt),
            _ => None,
        }
    }

    /// If only the model state has gone bad, the committed sums are still sound. The host keeps
    /// them, because a standby may have no other peer to ask.
    pub fn keeps_sums(self) -> bool {
        self == Self::Outvoted || self.trouble().is_some()
    }
}
