//! Checkpoint shards, on a host's disk and in the object store.
//!
//! - The [`ShardStore`] is part of every host. The leader's checkpoint manager directs it.
//! - The [`SumStore`] is part of every host too. It keeps the reduced gradients for a replay.
//! - A [`Store`] is the durable tier: a shared folder or an S3 bucket.
//! - A trainer writes a shard with [`snapshot`].
//! - [`pieces`] reads a shard, and an [`Export`] joins shards into plain files.
//! - [`read_origin`] gives a trainer the checkpoint that its run starts from.
//!
//! `docs/CHECKPOINTS.md` lists the files. A manifest begins with the BLAKE3 of the rest of its bytes.
//! It lists the shards with their checksums, the run's shape and origin, the step log up to its
//! step, and how many batches each group had skipped.
//!
//! A shard is a plain safetensors file whose tensors have their global names. Its metadata, which
//! `piece.rs` describes, says where each belongs. Names that begin with `optimizer.` or
//! `spareline.` are not part of the model.

#![warn(missing_docs)]

mod blocking;
mod direct;
mod durable;
mod export;
mod origin;
mod piece;
mod shard_bytes;
pub mod shard_store;
pub mod snapshot;
mod sum_file;
mod sum_ring;
mod sum_scrub;
mod sum_space;
pub mod sum_store;
mod transfer;

#[cfg(fuzzing)]
pub use crate::durable::manifest;
pub use crate::{
    durable::{
        RateLimit, RunIndex, Store, StoreError, StoredRun, absolute_store, check_lasting_keys,
        check_location, is_same_store,
    },
    export::{Contents, Dtype, Export, ExportOptions, Omissions},
    origin::read_origin,
    piece::{PIECES_KEY, Piece, pieces},
    shard_store::{ShardStore, ShardStoreEvent, check_local},
    sum_file::checksum as stored_block_checksum,
    sum_store::SumStore,
    transfer::{check_remote, fetch_remote},
};
