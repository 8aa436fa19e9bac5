//! The part of a host that looks after the shards on its disk.
//!
//! The shard store decides nothing. It stores, copies, uploads and removes as it is told, and reports
//! what it has. A shard enters the inventory only after its file and its folder are synced and
//! the history says so, and leaves it as soon as any reading shows damage.
//!
//! It runs as tasks on the host's runtime. Files and hashing go to the blocking pool.

mod direct;
mod disk;
mod handle;
mod jobs;
mod load;
mod name;
mod partial;
mod serve;
mod shard_writer;
mod stream;

pub use self::{
    handle::{Config, ShardStore, ShardStoreEvent},
    shard_writer::ShardWriter,
};
