//! A disk that holds no bytes. It tells the leader what a real one would, about shards and sums.

use spareline_host_core::Event;
use spareline_protocol::{
    Digest, Inventory, Job, Outcome, Shard, ShardId, StorageTask, SumDiskEvent, SumDiskTask,
};

#[derive(Default)]
pub(super) struct Disk(Inventory);

impl Disk {
    pub fn inventory(&self) -> Event {
        Event::Inventory(self.0.clone())
    }

    pub fn save(&mut self, id: ShardId, state: Digest) {
        // The digests of a rank's shards must add up to that of its state.
        let digest = if id.chunk.index == 0 { state } else { Digest::default() };
        let shard = Shard { id, start: 0, stop: 0, size_bytes: 1, digest, checksum: [7; 32] };
        self.0.saved.push(shard);
        self.keep(shard);
    }

    fn keep(&mut self, shard: Shard) {
        if let Err(at) = self.0.shards.binary_search(&shard) {
            self.0.shards.insert(at, shard);
        }
    }

    pub fn perform(&mut self, task: StorageTask) {
        match task {
            StorageTask::Jobs { jobs, .. } => {
                self.0.jobs = jobs.iter().map(|&(id, _)| (id, Some(Outcome::Done))).collect();
                for (_, job) in jobs {
                    if let Job::Copy(source) = job {
                        self.keep(source.shard);
                    }
                }
            }
            StorageTask::Remove(shards) | StorageTask::SetAside(shards) => {
                self.0.shards.retain(|shard| !shards.contains(shard));
                self.0.saved.retain(|shard| !shards.contains(shard));
            }
            StorageTask::FreeMemory | StorageTask::SendInventory | StorageTask::SaveToMemory(_) => {
            }
        }
    }
}

pub(super) fn store_sum(task: &SumDiskTask) -> Vec<Event> {
    let &SumDiskTask::Finish(file) = task else { return Vec::new() };
    vec![Event::SumDisk(SumDiskEvent::Written { file, checksum: 0 })]
}
