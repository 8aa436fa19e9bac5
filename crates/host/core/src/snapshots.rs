//! Copies of this host's model state, for peers that resync and for checkpoints.
//!
//! A snapshot is taken on another thread while the trainer computes, because the state does not
//! change then. The next update waits for the snapshots in progress, so each shows exactly one step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use spareline_protocol::{
    Chunk, Digest, Incarnation, Peer, PeerMessage, SaveBudget, ShardId, StateId, Step,
};

use super::{
    io::{Effect, SnapshotId},
    slice::pieces,
};

const QUEUED_MAX: usize = 256;
/// More snapshots for peers at a time would only delay the next update.
const FOR_PEERS_MAX: usize = 4;

#[derive(Debug)]
enum Purpose {
    Resync { peer: Peer, at: StateId, chunk: Chunk, digest: Digest },
    Checkpoint(ShardId),
}

#[derive(Debug, Default)]
pub struct Snapshots {
    /// Requests from peers, each for a chunk of this state or a later one.
    requests: VecDeque<(Peer, StateId, Chunk)>,
    /// The peers in that queue that have been told to wait.
    put_off: BTreeSet<Incarnation>,
    /// Shards that the leader wants saved once the state reaches their step.
    saves: Vec<ShardId>,
    in_progress: BTreeMap<SnapshotId, Purpose>,
    last_id: u64,
    /// The last step that the host could not save. It tells the leader, which then stops waiting.
    failed_save: Option<Step>,
    /// The chunks copied since the state was last verified, each with the peer that asked, if any.
    copied: BTreeSet<(Option<Incarnation>, Chunk)>,
    suspects_corruption: bool,
}

impl Snapshots {
    pub fn is_copying(&self) -> bool {
        !self.in_progress.is_empty()
    }

    pub fn failed_save(&self) -> Option<Step> {
        self.failed_save
    }

    /// Whether a chunk was requested twice since the state was last verified. That happens when
    /// the chunks did not add up to the expected digest.
    pub fn suspects_corruption(&self) -> bool {
        self.suspects_corruption
    }

    pub fn on_state_verified(&mut self) {
        self.copied.clear();
        self.suspects_corruption = false;
    }

    pub fn on_request(&mut self, peer: Peer, at: StateId, chunk: Chunk, out: &mut Vec<Effect>) {
        if self.requests.len() < QUEUED_MAX && chunk.index < chunk.of {
            self.requests.push_back((peer, at, chunk));
            self.put_off.remove(&peer.incarnation);
        } else {
            refuse(peer, chunk, out);
        }
    }

    pub fn on_save_requested(&mut self, shard: ShardId) {
        self.failed_save.take_if(|step| *step == shard.step);
        if !self.saves.contains(&shard) {
            self.saves.push(shard);
        }
    }

    /// Refuses everything that waits, because the host has no verified state.
    pub fn refuse_all(&mut self, out: &mut Vec<Effect>) {
        self.failed_save = self.saves.drain(..).map(|shard| shard.step).max().or(self.failed_save);
        self.requests.drain(..).for_each(|(peer, _, chunk)| refuse(peer, chunk, out));
    }

    /// Starts the saves of the state `at`. A save of an earlier step has been missed, and fails.
    pub fn start_saves(&mut self, at: StateId, budget: SaveBudget, out: &mut Vec<Effect>) {
        for shard in self.saves.extract_if(.., |shard| shard.step <= at.step).collect::<Vec<_>>() {
            if (shard.step, shard.rank) == (at.step, at.rank) {
                let id = self.start(shard.chunk, Purpose::Checkpoint(shard));
                out.push(Effect::Save(id, shard, budget));
            } else {
                self.failed_save = Some(shard.step);
            }
        }
    }

    /// Serves the peers for which the state `at` is new enough. The others keep waiting.
    pub fn serve_peers(&mut self, at: StateId, digest: Digest, out: &mut Vec<Effect>) {
        for _ in 0..self.requests.len() {
            let Some((peer, wanted, chunk)) = self.requests.pop_front() else { break };
            if (wanted.restore, wanted.rank) != (at.restore, at.rank) {
                refuse(peer, chunk, out);
            } else if wanted.step <= at.step && self.in_progress.len() < FOR_PEERS_MAX {
                let id = self.start(chunk, Purpose::Resync { peer, at, chunk, digest });
                out.push(Effect::Snapshot(id, chunk));
            } else {
                self.requests.push_back((peer, wanted, chunk));
            }
        }
    }

    /// Tells the waiting peers that this host has a state, so that they can tell the leader.
    pub fn put_off_peers(&mut self, out: &mut Vec<Effect>) {
        let waiting = self.requests.iter().map(|&(peer, ..)| peer);
        let told = std::mem::take(&mut self.put_off);
        for peer in waiting {
            if self.put_off.insert(peer.incarnation) && !told.contains(&peer.incarnation) {
                out.push(Effect::message(peer, PeerMessage::StateLater));
            }
        }
    }

    fn start(&mut self, chunk: Chunk, purpose: Purpose) -> SnapshotId {
        let requester = match purpose {
            Purpose::Resync { peer, .. } => Some(peer.incarnation),
            Purpose::Checkpoint(_) => None,
        };
        self.suspects_corruption |= !self.copied.insert((requester, chunk));
        self.last_id += 1;
        self.in_progress.insert(SnapshotId(self.last_id), purpose);
        SnapshotId(self.last_id)
    }

    pub fn on_copied(&mut self, id: SnapshotId, is_copied: bool, out: &mut Vec<Effect>) {
        match self.in_progress.remove(&id).filter(|_| !is_copied) {
            Some(Purpose::Checkpoint(shard)) => self.failed_save = Some(shard.step),
            Some(Purpose::Resync { peer, chunk, .. }) => refuse(peer, chunk, out),
            None => {}
        }
    }

    pub fn on_part(
        &self,
        id: SnapshotId,
        (part, bytes): (Chunk, Bytes),
        state_bytes: u64,
        link_mbit: u64,
        out: &mut Vec<Effect>,
    ) {
        if let Some(&Purpose::Resync { peer, at, chunk, digest }) = self.in_progress.get(&id) {
            let size = state_bytes.div_ceil(chunk.of.into());
            for (piece, payload) in pieces::split(part, bytes, size, link_mbit) {
                let message = PeerMessage::State { at, chunk, piece, digest };
                out.push(Effect::ToPeer { peer, message, payload });
            }
        }
    }
}

fn refuse(peer: Peer, chunk: Chunk, out: &mut Vec<Effect>) {
    out.push(Effect::message(peer, PeerMessage::NoState { chunk }));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DIGEST, at, ms, peer, shard};

    const CHUNK: Chunk = Chunk { index: 0, of: 4 };

    #[test]
    fn a_request_waits_for_its_step_and_a_repeated_one_casts_doubt_on_the_state() {
        let (mut snapshots, mut out) = (Snapshots::default(), Vec::new());
        snapshots.on_request(peer(1), at(5), CHUNK, &mut out);
        snapshots.serve_peers(at(4), DIGEST, &mut out);
        assert!(!snapshots.is_copying());
        snapshots.serve_peers(at(5), DIGEST, &mut out);
        assert!(snapshots.is_copying() && !snapshots.suspects_corruption());

        snapshots.on_request(peer(1), at(5), CHUNK, &mut out);
        snapshots.serve_peers(at(5), DIGEST, &mut out);
        assert!(snapshots.suspects_corruption());
    }

    #[test]
    fn a_save_of_a_step_that_has_passed_is_reported_as_failed() {
        let (mut snapshots, mut out) = (Snapshots::default(), Vec::new());
        snapshots.on_save_requested(shard(4, &[]).shard.id);
        snapshots.start_saves(at(5), SaveBudget { room_bytes: 0, time: ms(0) }, &mut out);
        assert_eq!((snapshots.failed_save(), out.len()), (Some(Step(4)), 0));
    }
}
