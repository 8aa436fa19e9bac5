//! The catalog entries that have been proposed and not yet applied.

use std::time::Duration;

use spareline_protocol::{Now, Step};

use super::{CheckpointAction, ClusterView};
use crate::run_state::{CatalogEntry, PlacedShard, RecordState, Tier, are_apart};

const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// A proposed entry may commit at any time, so it is never withdrawn. It is repeated until the
/// catalog shows it. Until then, decisions must be safe whether or not it commits.
#[derive(Default)]
pub struct Proposals {
    pending: Vec<(CatalogEntry, Now)>,
}

impl Proposals {
    pub fn add(&mut self, entry: CatalogEntry) {
        if !self.has(&entry) {
            self.pending.push((entry, Now::ZERO));
        }
    }

    /// Drops the entries that the run state has applied, or will refuse.
    pub fn settle(&mut self, cluster: &ClusterView) {
        let catalog = cluster.catalog;
        self.pending.retain(|(entry, _)| match *entry {
            CatalogEntry::Complete { step, ref shards, .. } => {
                let site = |host| cluster.hosts.get(host).logged_site(catalog);
                catalog.may_list(step, shards)
                    && are_apart(shards, cluster.spec.hosts_per_group, cluster.hosts.count(), site)
            }
            CatalogEntry::Durable { step } => catalog.get(step).is_some_and(|c| !c.is_durable()),
            CatalogEntry::Incomplete { step } => {
                catalog.get(step).is_some_and(|c| c.is_durable() || c.is_unanswered)
            }
            CatalogEntry::Unanswered { step } => catalog.get(step).is_some_and(|c| c.is_durable()),
            CatalogEntry::Recorded { revision } => {
                catalog.record() != RecordState::Written && revision == catalog.record_revision()
            }
            CatalogEntry::Seen { step, tier } => catalog.get(step).is_some_and(|c| {
                c.unseen_in.contains(&tier) || tier == Tier::Store && c.is_unanswered
            }),
            CatalogEntry::Gone(ref processes) => catalog.gone() != processes,
            CatalogEntry::FragileAtEnd(ref steps) => catalog.fragile_at_end() != steps,
            CatalogEntry::Expire { step, tier } => catalog.may_expire(step, tier),
            CatalogEntry::Moved { step, ref holders } => catalog.get(step).is_some_and(|c| {
                holders.iter().any(|(id, now)| c.shard(*id).is_some_and(|was| was.holders != *now))
            }),
        });
    }

    pub fn send(&mut self, now: Now, actions: &mut Vec<CheckpointAction>) {
        for (entry, due) in self.pending.iter_mut().filter(|(_, due)| now >= *due) {
            *due = now + REPEAT_AFTER;
            actions.push(CheckpointAction::Propose(entry.clone()));
        }
    }

    fn entries(&self) -> impl Iterator<Item = &CatalogEntry> {
        self.pending.iter().map(|(entry, _)| entry)
    }

    pub fn completing(&self) -> impl Iterator<Item = Step> {
        self.entries().filter_map(|entry| match entry {
            CatalogEntry::Complete { step, .. } => Some(*step),
            _ => None,
        })
    }

    /// The shards of the checkpoints that are about to be listed.
    pub fn completing_shards(&self) -> impl Iterator<Item = &PlacedShard> {
        self.entries().flat_map(|entry| match entry {
            CatalogEntry::Complete { shards, .. } => &shards[..],
            _ => &[],
        })
    }

    pub fn is_completing(&self, step: Step) -> bool {
        self.completing().any(|completing| completing == step)
    }

    pub fn is_publishing(&self) -> bool {
        self.entries().any(|entry| matches!(entry, CatalogEntry::Durable { .. }))
    }

    /// Whether the log has yet to hear what a look at the store has shown.
    pub fn is_doubting(&self) -> bool {
        self.entries().any(|entry| {
            matches!(
                entry,
                CatalogEntry::Incomplete { .. }
                    | CatalogEntry::Unanswered { .. }
                    | CatalogEntry::Seen { tier: Tier::Store, .. }
            )
        })
    }

    pub fn has(&self, entry: &CatalogEntry) -> bool {
        self.entries().any(|pending| pending == entry)
    }

    pub fn is_recording(&self) -> bool {
        self.entries().any(|entry| matches!(entry, CatalogEntry::Recorded { .. }))
    }

    pub fn is_noting_gone(&self) -> bool {
        self.entries().any(|entry| matches!(entry, CatalogEntry::Gone(_)))
    }

    pub fn is_noting_fragile(&self) -> bool {
        self.entries().any(|entry| matches!(entry, CatalogEntry::FragileAtEnd(_)))
    }

    pub fn is_moving(&self) -> bool {
        self.entries().any(|entry| matches!(entry, CatalogEntry::Moved { .. }))
    }

    pub fn is_retiring(&self, step: Step, tier: Tier) -> bool {
        self.entries().any(|entry| *entry == CatalogEntry::Expire { step, tier })
    }

    /// Whether a pending entry could change which checkpoints a restore may use.
    pub fn is_unsettled(&self) -> bool {
        self.entries().any(|entry| {
            !matches!(
                entry,
                CatalogEntry::Moved { .. } | CatalogEntry::Gone(_) | CatalogEntry::Seen { .. }
            )
        })
    }
}
