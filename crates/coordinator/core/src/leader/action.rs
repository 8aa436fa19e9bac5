//! What the leader asks its coordinator to do.

use spareline_protocol::{Down, HostId, Incarnation, Notice, Refusal, Step};

use super::hosts::{Announcement, LinkId};
use crate::run_state::Entry;

/// Pairs an operator's command with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommandId(pub u64);

#[derive(Debug)]
pub(crate) enum Action {
    Propose(Box<Entry>),
    Send(LinkId, Down),
    Each(Vec<(LinkId, Vec<Incarnation>)>, Notice),
    Multicast(Down, Vec<LinkId>),
    Broadcast(Down),
    /// Tell every link of the round, in the shortest form that will do there.
    Announce(Box<Announcement>),
    Rejected {
        from: HostId,
        step: Step,
        why: &'static str,
    },
    Answer(CommandId, Result<(), Refusal>),
}
