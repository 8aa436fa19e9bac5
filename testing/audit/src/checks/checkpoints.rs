//! Checks that every checkpoint that was announced as complete really was complete.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::check::{Check, Evidence, NO_FAULTS, PARTIAL};
use crate::{
    log::Seen,
    record::{Index, Kind, Record, Shard, Step},
};

pub fn whole(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("a checkpoint covers every parameter of a committed step");
    // A real model's size is not known here, but the largest checkpoint sets a lower bound.
    let largest = shards(record).map(|(_, _, shard)| shard.stop).max().unwrap_or(0);
    let parameters = run.workload.map_or(largest, |workload| workload.parameters);
    for (step, at, shards) in manifests(record) {
        let ranges: BTreeSet<_> = shards.iter().map(|shard| (shard.start, shard.stop)).collect();
        let covered =
            ranges.iter().fold(
                0,
                |covered, &(start, stop)| {
                    if start <= covered { covered.max(stop) } else { covered }
                },
            );
        if !log.had_committed(step, at.index) {
            check.breach(format!("checkpoint {step} was complete before its step committed"));
        }
        check.require(covered == parameters, || {
            format!("checkpoint {step} covers 0..{covered} without a hole, not 0..{parameters}")
        });
    }
    check
}

/// A stop that finds no host for a shard's second copy names the store in its place.
fn names_the_store(shard: &Shard) -> bool {
    shard.nodes.iter().any(|node| node == "(store)")
}

pub fn stored_twice(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("two nodes had stored each shard, for that same step");
    if run.partial {
        return check.skip(PARTIAL);
    }
    let copies = Copies::new(record);
    for (step, at, shard) in shards(record) {
        let holders = copies.of(step, at.index, shard);
        let is_uploaded = log.durable.get(&step).is_some_and(|it| !at.index.is_before(it.index));
        // Without a fault, some host could have taken the copy.
        let is_excused = record.faults.as_ref().is_none_or(|all| all.iter().any(|it| it.t <= at.t));
        let is_in_store = names_the_store(shard) && is_uploaded && is_excused;
        check.require(holders.len() + usize::from(is_in_store) >= 2, || {
            let (count, nodes) = (holders.len(), &shard.nodes);
            format!("{} names {nodes:?}, of which {count} had stored it", describe(step, shard))
        });
    }
    check
}

/// A checkpoint does not wait longer than this for a host without a slot.
const GONE_AFTER_S: f64 = 29.0;

pub fn in_two_domains(&Evidence { record, .. }: &Evidence) -> Check {
    let mut check = Check::new("a shard's copies are in different failure domains");
    let Some(nodes) = &record.nodes else { return check.skip("the record has no nodes.json") };
    let hosts = nodes.iter().filter(|node| node.role == "host");
    let domains: HashMap<_, _> =
        hosts.filter_map(|node| Some((&node.name, node.domain.as_ref()?))).collect();
    if domains.values().collect::<HashSet<_>>().len() < 2 {
        return check.skip("the cluster has one domain");
    }
    for (step, at, shard) in shards(record) {
        let used: HashSet<_> = shard.nodes.iter().filter_map(|node| domains.get(node)).collect();
        // The entry may have been proposed a moment before the host came back.
        let has_left = |node: &str| {
            let faults = record.faults.iter().flatten();
            let mut own =
                faults.filter(|it| it.hides() && it.struck(node) && it.overlaps(at.t - 5.0, at.t));
            own.any(|fault| fault.action == "drain" || fault.t + GONE_AFTER_S <= at.t)
        };
        let is_alone = || domains.iter().all(|(node, it)| used.contains(it) || has_left(node));
        check.require(used.len() >= 2 || names_the_store(shard) || is_alone(), || {
            format!("{} is on {:?}, in one domain", describe(step, shard), shard.nodes)
        });
    }
    check
}

pub fn in_two_lanes(&Evidence { run, record, .. }: &Evidence) -> Check {
    let mut check = Check::new("a shard's copies are in different ranks, where that is possible");
    let Some(faults) = &record.faults else { return check.skip(NO_FAULTS) };
    if run.ranks == 1 {
        return check.skip("the run has one rank");
    }
    let copies = Copies::new(record);
    for (step, at, shard) in shards(record) {
        let ranks = copies.of(step, at.index, shard);
        let one_lane =
            ranks.len() >= 2 && ranks.iter().all(|rank| rank.is_some() && *rank == ranks[0]);
        // Other lanes may have had full disks, and a host with a fault may have lost its slot,
        // which its history does not show.
        let excused = || {
            faults.iter().filter(|fault| fault.t <= at.t).any(|fault| {
                fault.action == "disk-full" || shard.nodes.iter().any(|node| fault.struck(node))
            })
        };
        check.require(!one_lane || excused(), || {
            format!("{} is on {:?}, in one rank", describe(step, shard), shard.nodes)
        });
    }
    check
}

fn describe(step: Step, shard: &Shard) -> String {
    format!("shard {}..{} of checkpoint {step}", shard.start, shard.stop)
}

/// Every announcement of a checkpoint, by any coordinator.
fn manifests(record: &Record) -> impl Iterator<Item = (Step, Seen, &[Shard])> {
    record.events().filter_map(|(_, event)| match &event.kind {
        Kind::Checkpoint { step, shards } => Some((*step, Seen::of(event), shards.as_slice())),
        _ => None,
    })
}

fn shards(record: &Record) -> impl Iterator<Item = (Step, Seen, &Shard)> {
    manifests(record)
        .flat_map(|(step, at, shards)| shards.iter().map(move |shard| (step, at, shard)))
}

/// What each host stored, by name, step, start and stop.
struct Copies<'a>(HashMap<(&'a str, Step, u64, u64), Vec<Stored>>);

struct Stored {
    index: Index,
    /// The holder's rank at the time. A spare has none.
    rank: Option<u32>,
}

impl<'a> Copies<'a> {
    fn new(record: &'a Record) -> Copies<'a> {
        let mut copies: HashMap<_, Vec<_>> = HashMap::new();
        for history in &record.histories {
            for (event, slot) in history.assigned() {
                if let Kind::Stored { step, start, stop } = event.kind {
                    let stored = Stored { index: event.index, rank: slot.map(|slot| slot.rank) };
                    copies
                        .entry((history.name.as_str(), step, start, stop))
                        .or_default()
                        .push(stored);
                }
            }
        }
        Copies(copies)
    }

    /// The rank of each distinct node that the shard names and that had stored it by `index`.
    fn of(&self, step: Step, index: Index, shard: &'a Shard) -> Vec<Option<u32>> {
        let nodes: BTreeSet<_> = shard.nodes.iter().map(String::as_str).collect();
        let stored = nodes.into_iter().filter_map(|node| {
            let copies = self.0.get(&(node, step, shard.start, shard.stop))?;
            copies.iter().rfind(|stored| !index.is_before(stored.index))
        });
        stored.map(|stored| stored.rank).collect()
    }
}
