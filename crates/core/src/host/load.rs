//! Loading a slice from the shards of a checkpoint.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use spareline_protocol::{Digest, Now, ShardId, Source};

use super::Effect;

/// Beyond two shards at a time, so that one is read while another is installed.
const WINDOW_BYTES: u64 = 32 << 20;
const WINDOW_SHARDS_MAX: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Load {
    fetching: BTreeSet<ShardId>,
    arrived: Vec<Bytes>,
    /// Arrived or installed.
    done: BTreeSet<ShardId>,
    retry_at: Now,
}

impl Load {
    /// Hosts of a lane begin at different shards, by `turn`, so that all holders serve at once.
    pub fn fetch(&mut self, now: Now, sources: &[Source], turn: usize, out: &mut Vec<Effect>) {
        let (early, late) = sources.split_at(turn % sources.len().max(1));
        for source in late.iter().chain(early) {
            let window = (WINDOW_BYTES / source.shard.size_bytes.max(1)) as usize;
            let busy = self.fetching.len() + self.arrived.len();
            if now < self.retry_at || busy >= window.clamp(2, WINDOW_SHARDS_MAX) {
                return;
            }
            let id = source.shard.id;
            if !source.holders.is_empty() && !self.done.contains(&id) && self.fetching.insert(id) {
                out.push(Effect::Fetch(source.clone()));
            }
        }
    }

    pub fn on_fetched(&mut self, now: Now, id: ShardId, bytes: Option<Bytes>) {
        if !self.fetching.remove(&id) {
            return;
        }
        if let Some(bytes) = bytes {
            self.done.insert(id);
            self.arrived.push(bytes);
        } else {
            self.retry_at = now + RETRY_AFTER;
        }
    }

    pub fn take_installable(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.arrived)
    }

    /// What the state's digest must be, once every shard is installed.
    pub fn expected(&self, sources: &[Source]) -> Option<Digest> {
        let shards = sources.iter().map(|source| &source.shard);
        let is_complete = !sources.is_empty()
            && self.arrived.is_empty()
            && shards.clone().all(|shard| self.done.contains(&shard.id));
        is_complete.then(|| shards.map(|shard| shard.digest).sum())
    }

    pub fn permille(&self) -> u16 {
        let of = self.done.first().map_or(1, |id| id.share.of.max(1));
        (self.done.len() * 1000 / of as usize) as u16
    }
}
