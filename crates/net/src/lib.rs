//! Spareline's connections.
//!
//! Each node has one [`Network`]. A connection made through it starts with a [`Greeting`] that
//! names its [`Purpose`], and then carries checksummed [`Frame`]s. The purpose decides who may
//! open it, how large its frames may be, and its priority on a capped link.

#![warn(missing_docs)]

mod authority;
mod credentials;
mod frame;
mod gate;
mod greeting;
mod io_threads;
mod isolation;
mod listener;
mod network;
mod outbox;
mod pacer;
mod pages;
mod peer_user;
mod reader;
mod redial;
mod rendezvous;
mod role;
mod secured;
mod tcp;
mod tls;
mod writer;

pub use authority::Rotation;
pub use credentials::Credentials;
pub use frame::Frame;
pub use greeting::{Denial, Greeting, Introduction, Purpose};
pub use io_threads::IoThreads;
pub use listener::Listener;
pub use network::{Connection, DialError, Network, Security};
pub use outbox::{Backlog, Outbox, SendError};
pub use peer_user::Ends;
pub use reader::FrameReader;
pub use redial::Redial;
pub use rendezvous::{Rendezvous, ServedStore, Tunnel};
pub use role::Role;
pub use secured::Secured;
pub use writer::FrameWriter;
