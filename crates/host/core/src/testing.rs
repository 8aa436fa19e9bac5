//! Values that the unit tests share. The host under test is `peer(0)`, and has the slot `g0r0`.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Assignment, Chunk, Digest, DomainId, Generation, GroupId, GroupSet, Incarnation, Lane,
    MachineId, Now, Peer, PeerMessage, Rank, RestoreId, Round, RunId, RunSpec, Shard, ShardId,
    Slot, Source, StateId, Step, StepRecord, SumFile, Vote,
};

use super::{io::Effect, task::Layout, view::ClusterView};

pub const SLOT: Slot = Slot { group: GroupId(0), rank: Rank(0) };
pub const DIGEST: Digest = Digest(7);
pub const TIMEOUT: Duration = Duration::from_millis(900);

pub fn ms(millis: u64) -> Now {
    Now::from_millis(millis)
}

pub fn peer(nth: u64) -> Peer {
    Peer { incarnation: Incarnation(nth), address: ([127, 0, 0, 1], 1).into(), trainer_port: 0 }
}

pub fn float(value: f32) -> Bytes {
    value.to_le_bytes().into_iter().collect()
}

pub fn at(step: u64) -> StateId {
    StateId { restore: RestoreId(0), rank: SLOT.rank, step: Step(step) }
}

pub fn groups(groups: &[u32]) -> GroupSet {
    groups.iter().copied().map(GroupId).collect()
}

pub fn lane(peers: &[u64]) -> Lane {
    let domains = peers.iter().map(|&nth| Some(DomainId(nth as u32))).collect();
    let machines = peers.iter().map(|&nth| Some(MachineId(nth as u32))).collect();
    Lane {
        peers: peers.iter().map(|&nth| Some(peer(nth))).collect(),
        domains,
        machines,
        ..Lane::default()
    }
}

/// The only stripe of the sum of a [`round`].
pub fn sum_file(step: u64) -> SumFile {
    let stripe = Chunk { index: 0, of: 1 };
    SumFile { step: Step(step), generation: Generation(1), rank: SLOT.rank, stripe }
}

pub fn assignment() -> Assignment {
    Assignment { slot: SLOT, since: Some(Generation(0)), members: vec![peer(0)], group_version: 1 }
}

/// A gradient of one float, and a state of four chunks.
pub fn layout() -> Layout {
    Layout { summed_bytes: 4, state_bytes: 4 << 20, chunks_max: 4, ..Layout::default() }
}

pub fn spec() -> RunSpec {
    RunSpec { groups: 3, hosts_per_group: 1, ..RunSpec::default() }
}

/// A round of generation 1.
pub fn round(participants: &[u32], step: u64) -> Round {
    Round {
        generation: Generation(1),
        step: Step(step),
        participants: groups(participants),
        groups: groups(participants),
        absences: vec![0; participants.len()],
        skips: vec![0; participants.len()],
        ..Round::default()
    }
}

/// The commit of a [`round`], computed from a state with [`DIGEST`].
pub fn commit(participants: &[u32], step: u64) -> StepRecord {
    StepRecord {
        size: Default::default(),
        main_group: participants.iter().min().map(|&it| GroupId(it)),
        restore: RestoreId(0),
        step: Step(step),
        generation: Generation(1),
        participants: groups(participants),
        groups: groups(participants),
        digests: vec![DIGEST],
        is_loaded: false,
        norm_squared: 0.0,
    }
}

pub fn vote(generation: u64, step: u64) -> Vote {
    Vote {
        generation: Generation(generation),
        step: Step(step),
        digest: DIGEST,
        norm_squared: 0.0,
        summary: Some(Default::default()),
        loss: None,
        times: Default::default(),
        waited: None,
        stop_asked_in: None,
        has_transferred: false,
        is_sum_partial: false,
        later_sums: 0,
    }
}

/// The only shard of a checkpoint, whose state has [`DIGEST`].
pub fn shard(step: u64, holders: &[u64]) -> Source {
    let id = ShardId { step: Step(step), rank: SLOT.rank, chunk: Chunk { index: 0, of: 1 } };
    let shard = Shard { id, start: 0, stop: 1, size_bytes: 1, digest: DIGEST, checksum: [0; 32] };
    Source { shard, holders: holders.iter().copied().map(peer).collect() }
}

/// The view of a member of a run with three groups.
pub fn view(participants: &[u32], step: u64) -> ClusterView {
    let mut view = ClusterView::new(peer(0), None);
    view.join(RunId(1), Box::new(spec()), Vec::new(), &mut Vec::new());
    view.assign(Some(assignment()));
    view.set_lane(lane(&[0, 1, 2]));
    view.round = round(participants, step);
    view
}

/// Empties `out`, and returns the messages to peers that it had.
pub fn sent(out: &mut Vec<Effect>) -> Vec<(Peer, PeerMessage)> {
    let to_peer = |effect| match effect {
        Effect::ToPeer { peer, message, .. } => Some((peer, message)),
        _ => None,
    };
    out.drain(..).filter_map(to_peer).collect()
}
