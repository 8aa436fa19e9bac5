//! What a scripted host remembers, and what it takes from a notice.

use std::rc::Rc;

use spareline_protocol::*;

#[derive(Default)]
pub struct Host {
    pub life: u32,
    pub is_up: bool,
    /// Its own connection to the coordinators.
    pub own_link: Option<usize>,
    /// The link that its session uses.
    pub route: Option<usize>,
    pub is_arriving: bool,
    pub relay: Option<u32>,
    pub session: u64,
    pub is_open: bool,
    pub was_welcomed: bool,
    pub slot: Option<Slot>,
    pub group_version: u64,
    pub lane_version: u64,
    pub ready_for: Option<u64>,
    pub holds: Option<Step>,
    pub round: Rc<Round>,
    pub log_id: LogId,
    pub computed: Option<Step>,
    pub began: Now,
    pub voted_in: Option<Generation>,
    pub has_sent_report: bool,
    pub loaded: Option<(RestoreId, Step)>,
    pub disk: Inventory,
    pub sums: Vec<SumSpan>,
}

#[derive(Default)]
pub struct Link {
    pub is_open: bool,
    pub members: Vec<u32>,
    pub batch: Vec<(Incarnation, Request)>,
    pub section: spareline_host_core::Section,
    pub flush_is_due: bool,
    /// With the lead's slot and its group's version.
    pub ballot_box: Option<((Slot, u64), spareline_host_core::BallotBox)>,
}

/// What a host acts on, without the long lists.
pub enum News {
    Welcome(u64),
    Assigned(Option<(Slot, u64)>),
    Lane(u64),
    Relay(Option<u32>),
    Advance(LogId, Rc<Round>),
    Rendezvous(u64),
    Save(ShardId),
    Load(RestoreId, Step),
    Storage(Box<StorageTask>),
}

impl News {
    pub fn of(notice: Notice) -> Option<Self> {
        Some(match notice {
            Notice::Welcome { session, .. } => Self::Welcome(session),
            Notice::Assignment(it) => Self::Assigned(it.map(|it| (it.slot, it.group_version))),
            Notice::Lane(lane) => Self::Lane(lane.version),
            Notice::LaneChange(change) => Self::Lane(change.to),
            Notice::Relay(peer) => Self::Relay(peer.map(|it| index_of(it.incarnation))),
            Notice::Advance { log_id, round, .. } => Self::Advance(log_id, Rc::from(round)),
            Notice::Rendezvous { group_version } => Self::Rendezvous(group_version),
            Notice::CheckpointCommand(CheckpointCommand::Save(id)) => Self::Save(id),
            Notice::CheckpointCommand(CheckpointCommand::Load { restore, sources }) => {
                let is_whole = sources.iter().all(|it| !it.holders.is_empty());
                Self::Load(restore, sources.first().filter(|_| is_whole)?.shard.id.step)
            }
            Notice::CheckpointCommand(CheckpointCommand::StorageTask(it)) => {
                Self::Storage(it.into())
            }
            _ => return None,
        })
    }
}

pub fn index_of(incarnation: Incarnation) -> u32 {
    incarnation.0 as u32 & 0xf_ffff
}
