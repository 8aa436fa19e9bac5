//! The name of a shard's file says all that the shard store must know about it.
//!
//! One rename therefore makes a shard and its checksum durable together, and there is no index that
//! a crash could leave inconsistent with the files.

use std::path::{Path, PathBuf};

use spareline_protocol::{Chunk, Digest, Rank, RunId, Shard, ShardId, Step};

/// The folder of a run's shards, in a host's folder.
pub fn folder_in(dir: &Path, run: RunId) -> PathBuf {
    dir.join("shards").join(run.to_string())
}

pub fn file_name(shard: &Shard) -> String {
    let Shard { id: ShardId { step, rank, chunk }, start, stop, size_bytes, digest, .. } = shard;
    let (Chunk { index, of }, checksum) = (chunk, blake3::Hash::from_bytes(shard.checksum));
    format!(
        "step-{step}.{rank}.{index}-of-{of}.{start}-{stop}.{size_bytes}.{digest}.{checksum}.safetensors"
    )
}

pub fn parse(name: &str) -> Option<Shard> {
    let parts: Vec<_> = name.split('.').collect();
    let [step, rank, chunk, range, size_bytes, digest, checksum, _] = parts[..] else {
        return None;
    };
    let ((index, of), (start, stop)) = (chunk.split_once("-of-")?, range.split_once('-')?);
    let shard = Shard {
        id: ShardId {
            step: Step(step.strip_prefix("step-")?.parse().ok()?),
            rank: Rank(rank.strip_prefix('r')?.parse().ok()?),
            chunk: Chunk { index: index.parse().ok()?, of: of.parse().ok()? },
        },
        start: start.parse().ok()?,
        stop: stop.parse().ok()?,
        size_bytes: size_bytes.parse().ok()?,
        digest: Digest(u64::from_str_radix(digest, 16).ok()?),
        checksum: blake3::Hash::from_hex(checksum).ok()?.into(),
    };
    (file_name(&shard) == name).then_some(shard)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_name_reads_back_and_a_changed_one_is_another_shard_or_none(
            (step, start, stop, size_bytes, digest) in any::<(u64, u64, u64, u64, u64)>(),
            (rank, index, of, checksum) in any::<(u32, u32, u32, [u8; 32])>(),
            (at, letter) in any::<(prop::sample::Index, char)>(),
        ) {
            let id = ShardId { step: Step(step), rank: Rank(rank), chunk: Chunk { index, of } };
            let shard = Shard { id, start, stop, size_bytes, digest: Digest(digest), checksum };
            let mut name = file_name(&shard);
            prop_assert!(name.len() + ".partial".len() <= 255);
            prop_assert_eq!(parse(&name), Some(shard));
            name.insert(at.index(name.len()), letter);
            prop_assert_ne!(parse(&name), Some(shard));
        }
    }
}
