//! The disk of a scripted host. Every job succeeds at once, so that only the leader limits a save, an upload
//! or a download.

use spareline_protocol::*;

use crate::hashes::{digest, mix};

const STATE_BYTES: u64 = 6_000_000_000_000;

#[derive(Default)]
pub(crate) struct Disk {
    pub inventory: Inventory,
    pub sums: Vec<SumSpan>,
}

impl Disk {
    pub fn write_sum(&mut self, file: SumFile) {
        match self.sums.iter_mut().find(|it| it.first == SumFile { step: it.first.step, ..file }) {
            Some(span) => span.last = file.step,
            None => self.sums.push(SumSpan { first: file, last: file.step }),
        }
    }

    pub fn save(&mut self, id: ShardId, ranks: u32) {
        let noise = Digest(mix(1, id.chunk.index.into()));
        // The digests of a rank's shards add up to that of its state.
        let others = (1..id.chunk.of).map(|it| mix(1, it.into())).fold(0, u64::wrapping_add);
        let first = || Digest(digest(id.rank, id.step).0.wrapping_sub(others));
        let digest = if id.chunk.index == 0 { first() } else { noise };
        let size_bytes = STATE_BYTES / u64::from(ranks * id.chunk.of);
        let start = size_bytes / 15 * u64::from(id.rank.0 * id.chunk.of + id.chunk.index);
        let stop = start + size_bytes / 15;
        let shard = Shard { id, start, stop, size_bytes, digest, checksum: [7; 32] };
        self.inventory.saved.push(shard);
        self.inventory.shards.push(shard);
    }

    /// Returns whether the leader needs a new inventory.
    pub fn perform(&mut self, task: StorageTask) -> bool {
        let disk = &mut self.inventory;
        match task {
            StorageTask::Jobs { jobs, .. } if jobs.is_empty() && disk.jobs.is_empty() => {
                return false;
            }
            StorageTask::Jobs { jobs, .. } => {
                disk.jobs = jobs.iter().map(|&(id, _)| (id, Some(Outcome::Done))).collect();
                for (_, job) in jobs {
                    if let Job::Copy(Source { shard, .. }) | Job::Download { shard, .. } = job {
                        disk.shards.extend((!disk.shards.contains(&shard)).then_some(shard));
                    }
                }
            }
            StorageTask::Remove(shards) | StorageTask::SetAside(shards) => {
                disk.shards.retain(|it| !shards.contains(it));
                disk.saved.retain(|it| !shards.contains(it));
            }
            StorageTask::FreeMemory | StorageTask::SendInventory | StorageTask::SaveToMemory(_) => {
            }
        }
        true
    }
}
