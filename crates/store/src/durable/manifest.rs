//! The JSON form of a manifest, which users and their programs can read.
//!
//! It begins with `{"checksum":"…",`, the BLAKE3 of every byte that follows.

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Chunk, Digest, GroupId, LogId, Manifest, Origin, Rank, RunId, Shard, ShardId, Step,
};

const FORMAT: u32 = 2;
/// The length of `{"checksum":"…",` with its 64 hex digits.
const HEAD_BYTES: usize = 79;
const GROUPS_MAX: u32 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Document {
    format: u32,
    run: String,
    run_name: String,
    origin: Option<Origin>,
    log_entry: LogId,
    step: Step,
    updates: Option<u64>,
    saved_in_term: u64,
    seed: u64,
    groups: u32,
    ranks: u32,
    parameters: u64,
    shards: Vec<Entry>,
    step_log: Vec<Span>,
    #[serde(default)]
    skipped_batches: Vec<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    undealt_batches: Vec<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    used_batches: Vec<Vec<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    file: String,
    rank: Rank,
    chunk: Chunk,
    start: u64,
    stop: u64,
    size_bytes: u64,
    digest: String,
    blake3: String,
}

#[derive(Serialize, Deserialize)]
struct Span {
    first_step: Step,
    groups: Vec<GroupId>,
}

/// The name of a shard's object. It includes the checksum, so an object's contents never change.
pub fn object_name(shard: &Shard) -> String {
    let ShardId { rank, chunk: Chunk { index, of }, .. } = shard.id;
    let checksum = blake3::Hash::from_bytes(shard.checksum).to_hex();
    format!("{rank}.{index}-of-{of}.{}.safetensors", &checksum[..16])
}

pub fn encode(manifest: &Manifest) -> Vec<u8> {
    let entry = |shard: &Shard| Entry {
        file: object_name(shard),
        rank: shard.id.rank,
        chunk: shard.id.chunk,
        start: shard.start,
        stop: shard.stop,
        size_bytes: shard.size_bytes,
        digest: shard.digest.to_string(),
        blake3: blake3::Hash::from_bytes(shard.checksum).to_string(),
    };
    let spans = manifest.step_log.iter();
    let spans =
        spans.map(|(step, groups)| Span { first_step: *step, groups: groups.iter().collect() });
    let document = Document {
        format: FORMAT,
        run: manifest.run.to_string(),
        run_name: manifest.run_name.clone(),
        origin: manifest.origin.clone(),
        log_entry: manifest.log_id,
        step: manifest.step,
        updates: manifest.updates,
        saved_in_term: manifest.saved_in_term,
        seed: manifest.seed,
        groups: manifest.groups,
        ranks: manifest.ranks,
        parameters: manifest.parameters,
        shards: manifest.shards.iter().map(entry).collect(),
        step_log: spans.collect(),
        skipped_batches: manifest.skipped_batches.clone(),
        undealt_batches: manifest.undealt_batches.clone(),
        used_batches: manifest.used_batches.clone(),
    };
    with_checksum(&serde_json::to_vec(&document).expect("a manifest has only strings as keys"))
}

/// The JSON object, with the checksum of all its fields as the first one.
pub(super) fn with_checksum(object: &[u8]) -> Vec<u8> {
    let fields = &object[1..];
    [head(fields).as_bytes(), fields].concat()
}

pub(super) fn check_checksum(bytes: &[u8]) -> Result<(), String> {
    match bytes.split_at_checked(HEAD_BYTES) {
        Some((found, fields)) if found == head(fields).as_bytes() => Ok(()),
        _ => Err("its checksum is wrong".into()),
    }
}

fn head(fields: &[u8]) -> String {
    format!(r#"{{"checksum":"{}","#, blake3::hash(fields))
}

pub fn decode(bytes: &[u8]) -> Result<Manifest, String> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }
    let Versioned { format } = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
    if format != FORMAT {
        return Err(format!("it has format {format}, and this release reads format {FORMAT}"));
    }
    check_checksum(bytes)?;
    let document: Document = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
    let Document { step, groups, ranks, .. } = document;
    let shards = document.shards.iter().map(|entry| decode_shard(step, entry));
    let shards = shards.collect::<Option<Vec<_>>>().ok_or("a shard's checksum is malformed")?;
    if !is_whole(&shards, ranks) {
        return Err("its shards do not make up the whole state".into());
    }
    let mut listed = document.step_log.iter().flat_map(|span| &span.groups);
    if listed.any(|group| group.0 >= groups.min(GROUPS_MAX)) {
        return Err("its step log lists a group that the run does not have".into());
    }
    let spans = document.step_log.into_iter();
    Ok(Manifest {
        run: RunId(hex(&document.run).ok_or("its run id is malformed")?),
        run_name: document.run_name,
        origin: document.origin,
        log_id: document.log_entry,
        step,
        updates: document.updates,
        saved_in_term: document.saved_in_term,
        seed: document.seed,
        groups,
        ranks,
        parameters: document.parameters,
        shards,
        step_log: spans.map(|span| (span.first_step, span.groups.into_iter().collect())).collect(),
        skipped_batches: document.skipped_batches,
        undealt_batches: document.undealt_batches,
        used_batches: document.used_batches,
    })
}

fn decode_shard(step: Step, entry: &Entry) -> Option<Shard> {
    let Entry { rank, chunk, start, stop, size_bytes, .. } = *entry;
    let digest = Digest(hex(&entry.digest)?);
    let checksum = blake3::Hash::from_hex(&entry.blake3).ok()?.into();
    Some(Shard { id: ShardId { step, rank, chunk }, start, stop, size_bytes, digest, checksum })
}

/// Whether every chunk of every rank is there once, in order.
fn is_whole(shards: &[Shard], ranks: u32) -> bool {
    let lanes: Vec<_> = shards.chunk_by(|a, b| a.id.rank == b.id.rank).collect();
    let is_lane = |(rank, lane): (u32, &&[Shard])| {
        let of = lane.len() as u32;
        (0..).zip(*lane).all(|(index, s)| (s.id.rank.0, s.id.chunk) == (rank, Chunk { index, of }))
    };
    ranks > 0 && lanes.len() == ranks as usize && (0..).zip(&lanes).all(is_lane)
}

pub fn hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use spareline_protocol::{GroupSet, Rewind, RunRecord, RunSpec};

    use super::*;

    fn sample() -> Manifest {
        let shard = |rank, index| Shard {
            id: ShardId { step: Step(9), rank: Rank(rank), chunk: Chunk { index, of: 2 } },
            start: 10,
            stop: 20,
            size_bytes: 300,
            digest: Digest(u64::MAX),
            checksum: [7; 32],
        };
        Manifest {
            run: RunId(u64::MAX),
            run_name: "kestrel".into(),
            origin: Some(Origin::weights("s3://old", RunId(1), Step(2))),
            log_id: LogId { term: 2, index: 31 },
            step: Step(9),
            updates: Some(9),
            saved_in_term: 3,
            seed: 7,
            groups: 3,
            ranks: 2,
            parameters: 40,
            shards: vec![shard(0, 0), shard(0, 1), shard(1, 0), shard(1, 1)],
            step_log: vec![(Step(1), [GroupId(0), GroupId(2)].into_iter().collect())],
            skipped_batches: vec![0, 0, 2],
            undealt_batches: Vec::new(),
            used_batches: Vec::new(),
        }
    }

    #[test]
    fn each_group_has_come_past_the_batches_of_its_steps_and_those_that_were_skipped() {
        let mut manifest = sample();
        manifest.step_log.push((Step(4), [GroupId(0), GroupId(1)].into_iter().collect()));
        assert_eq!(manifest.next_batches(), [9, 6, 5]);
        manifest.skipped_batches.clear();
        assert_eq!(manifest.next_batches(), [9, 6, 3]);
        manifest.undealt_batches = vec![10, 10];
        assert_eq!(decode(&encode(&manifest)).unwrap().next_batches(), [10, 10]);
        manifest.used_batches = vec![vec![4, 2], vec![13]];
        assert_eq!(decode(&encode(&manifest)).unwrap(), manifest);
    }

    #[test]
    fn a_manifest_without_its_updates_needs_the_record_only_after_a_rewind() {
        let mut manifest = Manifest { updates: None, ..sample() };
        assert_eq!(manifest.count_updates(None), Some(9));

        let groups = manifest.step_log[0].1.clone();
        manifest.step_log.extend([(Step(5), GroupSet::default()), (Step(7), groups)]);
        let mut record = RunRecord::new(manifest.run, &RunSpec::default());
        record.rewinds.0.push(Rewind { step: Step(5), to: Step(3) });
        assert_eq!(manifest.count_updates(None), None);
        assert_eq!(manifest.count_updates(Some(&record)), None);
        record
            .rewinds
            .0
            .extend([(6, 2), (12, 1)].map(|it| Rewind { step: Step(it.0), to: Step(it.1) }));
        assert_eq!(manifest.count_updates(Some(&record)), Some(5));
        assert_eq!(Manifest { updates: Some(40), ..manifest }.count_updates(None), Some(40));
    }

    #[test]
    fn reads_back_only_when_every_shard_is_listed() {
        assert_eq!(decode(&encode(&sample())), Ok(sample()));
        for left_out in 0..4 {
            let mut torn = sample();
            torn.shards.remove(left_out);
            assert!(decode(&encode(&torn)).is_err());
        }
    }

    #[test]
    fn every_change_of_one_bit_is_caught() {
        let sound = encode(&sample());
        for bit in 0..sound.len() * 8 {
            let mut changed = sound.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&changed).is_err(), "bit {bit}");
        }
    }

    proptest! {
        #[test]
        fn garbage_and_mutations_do_not_panic(
            garbage: Vec<u8>,
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            prop_assert!(decode(&garbage).is_err());
            let mut bytes = encode(&sample());
            for (at, byte) in changes {
                *at.get_mut(&mut bytes) = b'0' + byte % 64;
            }
            let _ = decode(&bytes);
        }
    }
}
