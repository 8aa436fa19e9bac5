//! How the simulated cluster behaves: models of what the real runtimes, the network and the
//! trainers do. Each file adds methods to [`World`](crate::world::World).

mod bandwidth;
mod buffer;
mod coordinator;
mod data;
mod delays;
mod faults;
mod hook;
mod host;
mod monitor;
mod native_groups;
mod network;
mod operator;
mod process;
mod script;
mod shard_store;
mod sum_store;
mod trace;
mod trainer;
