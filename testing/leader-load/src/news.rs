//! What a scripted host takes from a notice.

use std::sync::Arc;

use spareline_protocol::*;

/// What a host acts on, without the long lists.
#[derive(Clone)]
#[allow(missing_docs, reason = "each is named after its notice")]
pub enum News {
    Welcome(u64),
    Assigned(Option<(Slot, u64)>),
    Lane(u64),
    Relay(Option<Incarnation>),
    Advance(LogId, Arc<Round>),
    Rendezvous(u64),
    Save(ShardId),
    Load(RestoreId, Step),
    Storage(Box<StorageTask>),
}

impl News {
    /// `None` if a scripted host ignores it.
    pub fn of(notice: Notice) -> Option<Self> {
        Some(match notice {
            Notice::Welcome { session, .. } => Self::Welcome(session),
            Notice::Assignment(it) => Self::Assigned(it.map(|it| (it.slot, it.group_version))),
            Notice::Lane(lane) => Self::Lane(lane.version),
            Notice::LaneChange(change) => Self::Lane(change.to),
            Notice::Relay(peer) => Self::Relay(peer.map(|it| it.incarnation)),
            Notice::Advance { log_id, round, .. } => Self::Advance(log_id, Arc::from(round)),
            Notice::Rendezvous { group_version } => Self::Rendezvous(group_version),
            Notice::CheckpointCommand(CheckpointCommand::Save(id)) => Self::Save(id),
            Notice::CheckpointCommand(CheckpointCommand::Load { restore, sources }) => {
                let is_whole = sources.iter().all(|it| !it.holders.is_empty());
                Self::Load(restore, sources.first().filter(|_| is_whole)?.shard.id.step)
            }
            Notice::CheckpointCommand(CheckpointCommand::StorageTask(it)) => {
                Self::Storage(it.into())
            }
            _ => return None,
        })
    }
}
