//! A scripted host, for benchmarks that need more hosts than a machine could run.
//!
//! It sends the leader what a real one sends, keeps no lists of peers, and never times out.

mod disk;
mod hashes;
mod news;
mod script;

pub use self::{
    hashes::mix,
    news::News,
    script::{Pace, Script, Timer, Turn},
};
