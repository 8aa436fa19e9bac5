//! What the simulated cluster consists of. These types hold data, and know nothing of the world.

pub mod connection;
pub mod coordinator;
pub mod event;
pub mod fault;
pub mod host;
pub mod link;
pub mod node;
pub mod process;
pub mod sum_disk;
pub mod trace;
pub mod trainer;
