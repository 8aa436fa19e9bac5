//! A connection between two nodes, and the packets on it.

use std::collections::VecDeque;

use bytes::Bytes;
use spareline_host_core::Route;
use spareline_protocol::{Down, Peer, PeerMessage, Up};

use crate::{state::node::Node, time::Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub usize);

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    pub id: ConnectionId,
    pub has_dialled: bool,
}

impl ConnectionId {
    pub fn dialler(self) -> Side {
        Side { id: self, has_dialled: true }
    }

    pub fn listener(self) -> Side {
        Side { id: self, has_dialled: false }
    }
}

impl Side {
    pub fn other(self) -> Self {
        Self { has_dialled: !self.has_dialled, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Route(Route),
    Lane { to: Peer, is_bulk: bool },
}

#[derive(Debug)]
pub enum Packet {
    Up(Up),
    Down(Down),
    Peer(Peer, PeerMessage, Bytes),
    /// Some bytes of a frame that takes long to send.
    Sending(Peer),
    Close,
}

pub struct End {
    pub node: Node,
    pub is_closed: bool,
    /// The packets on their way to this end, each with its earliest time of arrival.
    pub coming: VecDeque<(Time, Packet)>,
    /// A `Receive` is on the agenda.
    pub is_receiving: bool,
}

pub struct Connection {
    pub purpose: Purpose,
    pub is_established: bool,
    pub dial_until: Time,
    /// The listener's end, then the dialler's.
    pub ends: [End; 2],
}
