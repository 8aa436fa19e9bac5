//! The shard store and the store, against real files, real sockets and a real S3 server.

mod buckets;
mod durable;
mod export;
mod kills;
mod odd_objects;
mod shard_store;

use bytes::Bytes;
use spareline_protocol::{
    Chunk, Digest, LogId, Manifest, Rank, RunId, RunRecord, RunSpec, Shard, ShardId, Snapshot, Step,
};

const RUN: RunId = RunId(0xabc);

/// The only shard of a step, with bytes that depend on the step.
fn shard(step: u64, size_bytes: usize) -> (Shard, Snapshot) {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new().update(&step.to_le_bytes()).finalize_xof().fill(&mut bytes);
    let id = ShardId { step: Step(step), rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
    let (start, stop, digest, checksum) = (0, 100, Digest(step), blake3::hash(&bytes).into());
    (
        Shard { id, start, stop, size_bytes: size_bytes as u64, digest, checksum },
        Snapshot { bytes: Bytes::from(bytes), start, stop, digest },
    )
}

fn manifest(shard: Shard) -> Manifest {
    Manifest {
        run: RUN,
        run_name: "test".into(),
        origin: None,
        log_id: LogId { term: 1, index: shard.id.step.0 + 5 },
        step: shard.id.step,
        updates: Some(shard.id.step.0),
        saved_in_term: 1,
        seed: 7,
        groups: 1,
        ranks: 1,
        parameters: 100,
        shards: vec![shard],
        step_log: Vec::new(),
        skipped_batches: Vec::new(),
        undealt_batches: Vec::new(),
        used_batches: Vec::new(),
    }
}

fn record() -> RunRecord {
    RunRecord::new(RUN, &RunSpec::default())
}
