//! Copies of this host's state, for joiners and for checkpoints.
//!
//! They are taken while the trainer computes, when the state stands still. The next update waits
//! for those under way, so each is of exactly one step.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{Digest, Incarnation, Peer, PeerMessage, ShardId, Share, StateId, Step};

use super::{Effect, Snapshot, SnapshotId};

const WAITING_MAX: usize = 256;
/// More would only lengthen the wait of the next update.
const FOR_JOINERS_MAX: usize = 4;

/// What a save may use without harm to training.
#[derive(Clone, Copy, Debug)]
pub struct Leeway {
    /// This much of the copy may wait in memory for the disk.
    pub room_bytes: usize,
    /// For this long the copy may wait for room. Then it goes on regardless.
    pub time: Duration,
}

#[derive(Debug)]
enum Use {
    Joiner { peer: Peer, at: StateId, share: Share, digest: Digest },
    Checkpoint(ShardId),
}

#[derive(Debug, Default)]
pub(super) struct Donor {
    waiting: VecDeque<(Peer, StateId, Share)>,
    saves: Vec<ShardId>,
    /// The last save that was given up. Told of it, the archivist need not wait.
    pub unsaved: Option<Step>,
    taking: BTreeMap<SnapshotId, Use>,
    next_id: u64,
    /// The shares given since the state was last checked, each with its joiner if it was for one.
    given: BTreeSet<(Option<Incarnation>, Share)>,
    /// A share was wanted a second time, as it is when the copies did not add up to the digest.
    pub is_doubted: bool,
}

impl Donor {
    pub fn is_copying(&self) -> bool {
        !self.taking.is_empty()
    }

    pub fn on_checked(&mut self) {
        self.given.clear();
        self.is_doubted = false;
    }

    pub fn on_request(&mut self, peer: Peer, at: StateId, share: Share, out: &mut Vec<Effect>) {
        if self.waiting.len() < WAITING_MAX && share.index < share.of {
            self.waiting.push_back((peer, at, share));
        } else {
            refuse(peer, share, out);
        }
    }

    pub fn on_save(&mut self, id: ShardId) {
        self.unsaved.take_if(|step| *step == id.step);
        if !self.saves.contains(&id) {
            self.saves.push(id);
        }
    }

    /// Turns everyone away: this host has no whole state.
    pub fn refuse_all(&mut self, out: &mut Vec<Effect>) {
        self.unsaved = self.saves.drain(..).map(|id| id.step).max().or(self.unsaved);
        self.waiting.drain(..).for_each(|(peer, _, share)| refuse(peer, share, out));
    }

    /// Starts the saves that are due for the state `at`.
    pub fn save(&mut self, at: StateId, leeway: Leeway, out: &mut Vec<Effect>) {
        for id in self.saves.extract_if(.., |id| id.step <= at.step).collect::<Vec<_>>() {
            if (id.step, id.rank) == (at.step, at.rank) {
                out.push(Effect::Save(self.take(id.share, Use::Checkpoint(id)), id, leeway));
            } else {
                self.unsaved = Some(id.step);
            }
        }
    }

    /// Serves the joiners that the state `at` is new enough for.
    pub fn give(&mut self, at: StateId, digest: Digest, out: &mut Vec<Effect>) {
        for _ in 0..self.waiting.len() {
            let Some((peer, wanted, share)) = self.waiting.pop_front() else { break };
            if (wanted.restore, wanted.rank) != (at.restore, at.rank) {
                refuse(peer, share, out);
            } else if wanted.step <= at.step && self.taking.len() < FOR_JOINERS_MAX {
                let id = self.take(share, Use::Joiner { peer, at, share, digest });
                out.push(Effect::Snapshot(id, share));
            } else {
                self.waiting.push_back((peer, wanted, share));
            }
        }
    }

    fn take(&mut self, share: Share, purpose: Use) -> SnapshotId {
        let joiner = match purpose {
            Use::Joiner { peer, .. } => Some(peer.incarnation),
            Use::Checkpoint(_) => None,
        };
        self.is_doubted |= !self.given.insert((joiner, share));
        self.next_id += 1;
        self.taking.insert(SnapshotId(self.next_id), purpose);
        SnapshotId(self.next_id)
    }

    pub fn on_saved(&mut self, id: SnapshotId, is_copied: bool) {
        if let (Some(Use::Checkpoint(shard)), false) = (self.taking.remove(&id), is_copied) {
            self.unsaved = Some(shard.step);
        }
    }

    pub fn on_snapshot(
        &mut self,
        id: SnapshotId,
        snapshot: Option<Snapshot>,
        out: &mut Vec<Effect>,
    ) {
        match (self.taking.remove(&id), snapshot) {
            (Some(Use::Joiner { peer, at, share, digest }), Some(snapshot)) => {
                let message = PeerMessage::State { at, share, digest };
                out.push(Effect::ToPeer { peer, message, payload: snapshot.bytes });
            }
            (Some(Use::Joiner { peer, share, .. }), None) => refuse(peer, share, out),
            (Some(Use::Checkpoint(_)) | None, _) => {}
        }
    }
}

fn refuse(peer: Peer, share: Share, out: &mut Vec<Effect>) {
    out.push(Effect::ToPeer {
        peer,
        message: PeerMessage::NoState { share },
        payload: Bytes::new(),
    });
}
