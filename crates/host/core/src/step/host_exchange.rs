//! An all-reduce that runs inside the host, for a trainer that has no collectives of its own.
//!
//! Only simulated trainers need one, so the implementation is theirs: `testing/all-reduce`.

use std::{collections::BTreeSet, fmt::Debug, time::Duration};

use bytes::Bytes;
use spareline_protocol::{Generation, GroupId, Now, Peer, PeerMessage, Round, Step};

use super::participants::Participants;
use crate::{blocks::Blocks, io::Effect, task::Layout, view::ClusterView};

/// The part that lasts as long as the host.
pub trait HostExchange: Debug + Send {
    /// Opens the connections that the next rounds may need. The host calls it after every event.
    fn connect(&mut self, view: &ClusterView, layout: &Layout, out: &mut Vec<Effect>);

    fn begin(&self, round: &Round, hosts: &Participants, blocks: Blocks) -> Box<dyn AllReduce>;

    /// The host has dropped a frame of this round, because the round has ended or `peer` has no
    /// part in it.
    fn on_dropped(
        &mut self,
        view: &ClusterView,
        peer: Peer,
        round: (Generation, Step),
        out: &mut Vec<Effect>,
    );
}

/// The part that lasts for one round. A host is named by its index among the [`Participants`].
pub trait AllReduce: Debug + Send {
    /// Sends this host's gradients.
    fn start(
        &mut self,
        now: Now,
        hosts: &Participants,
        gradients: Vec<(GroupId, Bytes)>,
        out: &mut Vec<Effect>,
    );

    /// Takes a frame of this round. Returns false if `from` is not supposed to send such a frame.
    fn receive(
        &mut self,
        now: Now,
        hosts: &Participants,
        from: usize,
        message: &PeerMessage,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool;

    fn on_connection_lost(&mut self, host: usize);

    /// Sends everything again to the participants whose connection broke.
    fn resend(&mut self, hosts: &Participants, out: &mut Vec<Effect>);

    /// When this host sent its gradient, if it has.
    fn sent_at(&self) -> Option<Now>;

    /// Whether this host has sent its gradient and holds the whole sum.
    fn is_complete(&self) -> bool;

    /// Whether a block that this host reduces added up to an infinity. The sum then never completes.
    fn has_overflowed(&self) -> bool;

    /// A block of the sum, as soon as this host has it.
    fn block(&self, block: usize) -> Option<Bytes>;

    /// All blocks, once the sum is complete.
    fn sum(&self) -> Option<Vec<Bytes>>;

    /// The participants from which this host still needs something.
    fn awaited(&self, hosts: &Participants) -> BTreeSet<usize>;

    /// Whether the exchange needs the network link, so that resync traffic must yield. After a
    /// `lull` it is only waiting for a peer, and the resync may be the one that replaces that peer.
    fn needs_link(&self, now: Now, lull: Duration) -> bool;

    /// The group whose parts came last, and how long after everyone else's.
    fn straggler(&self) -> Option<(GroupId, Duration)>;
}
