//! The part of a host that looks after the shards on its disk.
//!
//! The shard store makes no decisions. It stores, copies, uploads and removes as the leader tells
//! it, and reports its inventory. A shard enters the inventory only after its file and its folder
//! are synced and the history records it. It is listed as damaged as soon as any read fails, but
//! only the leader's order removes its file.
//!
//! It runs as tasks on the host's runtime. Files and hashing go to the blocking pool. Jobs that
//! need the durable tier have a thread of their own.

mod disk;
mod handle;
mod jobs;
mod load;
mod name;
mod partial;
mod serve;
mod shard_writer;
pub(crate) mod stamp;
mod store_thread;
mod stream;

pub use self::{
    disk::check_local,
    handle::{Config, ShardStore, ShardStoreEvent},
    name::folder_in,
    shard_writer::ShardWriter,
};
