//! Writes a shard of this host's own state to disk.
//!
//! ```text
//! the snapshots' thread ──► blocks that wait in memory ──► a disk thread: checksum, write, sync
//! ```
//!
//! The next update waits for the snapshot, and must never wait for a disk. So the snapshot waits
//! for the disk only within its time budget, and after that buffers as much as it needs.
//!
//! If the leader knows that the disk fails, the last snapshot of a stop stays in memory instead.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use spareline_protocol::{SaveBudget, Shard, ShardId};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::AbortHandle,
};

use super::{ShardStore, disk::Arrival, handle::WriteBuffer, partial::Partial};
use crate::{
    blocking::blocking,
    snapshot::{Label, Sink},
};

/// Blocks go to the disk's thread this many at a time.
const BATCH_BLOCKS_MAX: usize = 16;

/// A block that counts towards the write buffer's size until it is dropped.
struct Block(Vec<u8>, Arc<WriteBuffer>);

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let size_bytes = std::mem::take(&mut self.0).len();
        *self.1.waiting_bytes.lock() -= size_bytes;
        self.1.shrunk.notify_all();
    }
}

enum Item {
    Block(Block),
    End(Label),
}

/// A [`Sink`] that stores a snapshot as a shard. Any thread may use it. If it is dropped before
/// [`Self::finish`], nothing is stored.
pub struct ShardWriter {
    shard_store: ShardStore,
    id: ShardId,
    target: Target,
}

enum Target {
    Disk(DiskQueue),
    /// This needs no thread of the blocking pool, since a disk that hangs may hold them all.
    Memory(Vec<u8>),
}

struct DiskQueue {
    write_buffer: Arc<WriteBuffer>,
    /// Unbounded, because it holds one snapshot at most.
    items: UnboundedSender<Item>,
    /// The last block, which the trainer may still be reading for its digest.
    last: Option<Block>,
    writer: AbortHandle,
    room_bytes: usize,
    wait_deadline: Instant,
}

impl ShardStore {
    /// Begins a shard of this host's own state. Success and failure both show in the inventory.
    pub fn shard_writer(&self, id: ShardId, save_budget: SaveBudget) -> ShardWriter {
        let is_for_memory = self.0.state.lock().for_memory.remove(&id);
        let target = match is_for_memory {
            true => Target::Memory(Vec::new()),
            false => Target::Disk(self.disk_queue(id, save_budget)),
        };
        ShardWriter { shard_store: self.clone(), id, target }
    }

    fn disk_queue(&self, id: ShardId, save_budget: SaveBudget) -> DiskQueue {
        let (items, queue) = unbounded_channel();
        let writer = tokio::spawn(self.clone().write_own_shard(id, queue)).abort_handle();
        let mut writers = self.0.write_buffer.writers.lock();
        writers.retain(|writer| !writer.is_finished());
        writers.push(writer.clone());
        DiskQueue {
            write_buffer: self.0.write_buffer.clone(),
            items,
            last: None,
            writer,
            room_bytes: save_budget.room_bytes,
            wait_deadline: Instant::now() + save_budget.time,
        }
    }

    async fn write_own_shard(self, id: ShardId, queue: UnboundedReceiver<Item>) {
        match self.write_blocks(id, queue).await {
            // A replay saves a step again if its first save was incomplete. An equal shard from
            // that save is kept, because the leader may count on its copies.
            Ok(Some((shard, _))) if let Some(equal) = self.find_equal(&shard) => {
                self.change(|state| state.saved.insert(id, equal));
            }
            Ok(Some((shard, partial))) => {
                drop(self.persist_shard(shard, Ok(partial), Arrival::Saved).await)
            }
            Ok(None) => {}
            Err(error) => self.report_trouble(id, &error),
        }
    }

    /// Returns `None` if the writer was dropped unfinished.
    async fn write_blocks(
        &self,
        id: ShardId,
        mut queue: UnboundedReceiver<Item>,
    ) -> io::Result<Option<(Shard, Partial)>> {
        let shard_store = self.clone();
        let mut partial = blocking(move || shard_store.create_partial()).await?;
        let mut items = Vec::new();
        while queue.recv_many(&mut items, BATCH_BLOCKS_MAX).await > 0 {
            let (mut blocks, mut label) = (Vec::new(), None);
            for item in items.drain(..) {
                match item {
                    Item::Block(block) => blocks.push(block),
                    Item::End(end) => label = Some(end),
                }
            }
            partial = blocking(move || partial.append(&blocks)).await?;
            if let Some(label) = label {
                let shard = labelled(id, label, partial.size_bytes(), partial.checksum());
                return Ok(Some((shard, partial)));
            }
        }
        Ok(None)
    }
}

fn labelled(id: ShardId, label: Label, size_bytes: u64, checksum: [u8; 32]) -> Shard {
    let Label { start, stop, digest } = label;
    Shard { id, start, stop, size_bytes, digest, checksum }
}

impl ShardWriter {
    /// Ends the snapshot. A shard for the disk enters the inventory once it is durable.
    pub fn finish(self, label: Label) {
        let ShardStore(shard_store) = &self.shard_store;
        let fields = serde_json::json!({"step": self.id.step});
        shard_store.config.history.note(shard_store.log_index.load(Relaxed), "snapshot", fields);
        match self.target {
            Target::Disk(mut queue) => {
                queue.pass_on_last();
                queue.send(Item::End(label));
            }
            Target::Memory(bytes) => {
                let checksum = blake3::hash(&bytes).into();
                let shard = labelled(self.id, label, bytes.len() as u64, checksum);
                self.shard_store.change(|state| {
                    state.keep_in_memory(shard, bytes.into());
                    state.saved.insert(shard.id, shard);
                });
            }
        }
    }
}

impl DiskQueue {
    /// The send fails if the writing task has ended. Then the inventory reports the disk error, or
    /// a newer save has replaced this one.
    fn send(&self, item: Item) {
        let _ = self.items.send(item);
    }

    fn pass_on_last(&mut self) {
        if let Some(block) = self.last.take() {
            self.send(Item::Block(block));
        }
    }

    fn make_room(&self, size_bytes: usize) {
        let write_buffer = &self.write_buffer;
        let is_full = |waiting_bytes: &mut usize| *waiting_bytes + size_bytes > self.room_bytes;
        if is_full(&mut write_buffer.waiting_bytes.lock()) {
            // Abort older saves. The leader asks for a new one only if the last has failed or is
            // overdue.
            let writers = write_buffer.writers.lock();
            let own = writers.iter().position(|writer| writer.id() == self.writer.id());
            writers[..own.unwrap_or(0)].iter().for_each(AbortHandle::abort);
        }
        let mut waiting_bytes = write_buffer.waiting_bytes.lock();
        write_buffer.shrunk.wait_while_until(&mut waiting_bytes, is_full, self.wait_deadline);
        *waiting_bytes += size_bytes;
    }
}

impl Sink for ShardWriter {
    fn reserve(&mut self, size_bytes: usize) -> io::Result<()> {
        match &mut self.target {
            Target::Disk(_) => Ok(()),
            Target::Memory(bytes) => Sink::reserve(bytes, size_bytes),
        }
    }

    fn append(&mut self, block: &[u8]) -> io::Result<&[u8]> {
        match &mut self.target {
            Target::Disk(queue) => {
                queue.pass_on_last();
                queue.make_room(block.len());
                Ok(&queue.last.insert(Block(block.to_vec(), queue.write_buffer.clone())).0)
            }
            Target::Memory(bytes) => Sink::append(bytes, block),
        }
    }
}
