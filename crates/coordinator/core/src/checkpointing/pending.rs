//! The state of the saves, the upload and the choice of a restore that are in progress.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{
    CheckpointCommand, Digest, HostId, Incarnation, Now, Shard, ShardId, Step,
};

pub struct Save {
    pub step: Step,
    pub pieces: Vec<PendingShard>,
    pub began: Now,
    pub half_took: Option<Duration>,
    pub digests: Option<Vec<Digest>>,
    /// It no longer holds up the next save, but may still finish first.
    pub late: bool,
}

pub struct PendingShard {
    pub id: ShardId,
    pub writer: HostId,
    pub incarnation: Incarnation,
    pub shard: Option<Shard>,
    /// What has gone wrong with the writer's disk since, if only between two looks.
    pub disk_error: Option<&'static str>,
}

impl Save {
    pub fn on_disk_error(&mut self, host: HostId, what: &'static str) {
        let own = self.pieces.iter_mut().filter(|piece| piece.writer == host);
        own.for_each(|piece| piece.disk_error = Some(what));
    }

    /// The order that a host may have missed while it had no session.
    pub fn command_for(&self, host: HostId) -> Option<CheckpointCommand> {
        let piece = self.pieces.iter().find(|piece| piece.writer == host && piece.shard.is_none());
        piece.map(|piece| CheckpointCommand::Save(piece.id))
    }
}

pub struct Upload {
    pub step: Step,
    pub sent: BTreeSet<ShardId>,
}

/// A choice that is being made.
pub struct RestoreChoice {
    pub began: Now,
    pub last_asked: Now,
    /// Checkpoints whose holders have been told to read them back.
    pub verified: BTreeSet<Step>,
    /// The step that has been chosen, or that the choice is waiting to be sure of.
    pub expected: Option<Step>,
    pub store_wait: Option<StoreWait>,
}

/// A restore is waiting for a store that is absent or failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreWait {
    /// The checkpoint that it needs.
    pub step: Step,
    /// What it will restore if it gives up.
    pub fallback: Step,
    /// `None`: it does not give up by itself.
    pub time_left: Option<Duration>,
}
