//! [`host::Roster`] in the terms of torch.distributed: hosts by rank.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use spareline_host as host;
use spareline_protocol::{self as protocol, GroupId};

use super::{allotment::Allotment, peer::Peer};

/// Who exchanges gradients in one round.
#[pyclass(frozen, get_all, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Roster {
    /// The restore, the generation and the step.
    round: (u64, u64, u64),
    /// The lane's hosts that take part. `None` unless this host is one of them.
    participants: Option<Members>,
    /// The hosts that the next generation is expected to have, if this host is one of them. They are
    /// the participants and the receivers of a transfer, or without one all hosts of the lane.
    lane: Option<Members>,
    /// For each gradient of the sum, in ascending order of group, the rank that computes it.
    workers: Vec<usize>,
    allotment: Allotment,
    /// The groups whose gradients this host computes, in that order.
    own_groups: Vec<u32>,
    /// For each group whose batch is in the sum, the host of the lane that computes it.
    computed_by: BTreeMap<u32, Peer>,
    /// False if the run uses the backend's own all-reduce.
    is_ordered: bool,
    /// The generation whose communicator the round uses.
    connected_in: u64,
    next_generation: u64,
    /// The ranks in `lane` that are to receive the state, each with its group.
    receivers: BTreeMap<usize, u32>,
    /// Whether they receive it in this round.
    is_transfer_due: bool,
    /// If there are receivers, the allotment that `lane` is expected to have.
    next_allotment: Option<Allotment>,
    /// Unless the host needs the whole sum: the start and the end of each range of bytes that it
    /// does need, in ascending order.
    stripe: Option<Vec<usize>>,
}

/// Hosts by zone and then in ascending order of group, and this host's rank among them.
type Members = (Vec<Peer>, usize);

impl Roster {
    pub fn new(roster: &host::Roster, own: protocol::Peer) -> Self {
        let host::Roster { round, lane, own_group, stripe } = roster;
        let members = |peers: Vec<protocol::Peer>| {
            let rank = peers.iter().position(|peer| peer.incarnation == own.incarnation)?;
            Some((peers.into_iter().map(Peer::from).collect(), rank))
        };
        let peer = |group: GroupId| *lane.get(group.index())?;
        let (ranks, allotment) = (host::Allotment::ranks(round), host::Allotment::of(round));
        let own_parts = round.parts().filter(|&(_, worker)| Some(worker) == *own_group);
        let is_receiver = |group| round.transfer.as_ref().is_some_and(|it| it.to.contains(group));
        let is_next = |&group: &GroupId| match round.transfer {
            Some(_) => round.participants.contains(group) || is_receiver(group),
            None => peer(group).is_some(),
        };
        let next = round.zones.sorted((0..lane.len() as u32).map(GroupId).filter(is_next));
        let next = || next.iter().copied();
        let receivers = next().enumerate().filter(|&(_, group)| is_receiver(group));
        let next_allotment = round.transfer.as_ref().map(|_| {
            let zones = Vec::from_iter(next().map(|group| round.zones.of(group)));
            let gradients = Vec::from_iter(zones.iter().copied().enumerate());
            Allotment(host::Allotment::new(&zones, &gradients))
        });
        Self {
            round: (round.restore.0, round.generation.0, round.step.0),
            participants: own_group
                .and_then(|_| members(ranks.into_iter().map(peer).collect::<Option<_>>()?)),
            lane: next().map(peer).collect::<Option<_>>().and_then(members),
            workers: allotment.workers().to_vec(),
            allotment: Allotment(allotment),
            own_groups: own_parts.map(|(part, _)| part.group.0).collect(),
            computed_by: round
                .parts()
                .filter_map(|(part, by)| Some((part.group.0, peer(by)?.into())))
                .collect(),
            is_ordered: !round.uses_backend,
            connected_in: round.connected_in.0,
            next_generation: round.next_generation.0,
            receivers: receivers.map(|(rank, group)| (rank, group.0)).collect(),
            is_transfer_due: round.transfer.as_ref().is_some_and(|it| it.is_due),
            next_allotment,
            stripe: stripe.as_ref().map(|it| it.iter().flat_map(|it| [it.start, it.end]).collect()),
        }
    }
}

#[pymethods]
impl Roster {
    #[new]
    #[pyo3(signature = (round, participants, lane, workers, own_groups, is_ordered = true, connected_in = None, stripe = None, allotment = None))]
    #[expect(clippy::too_many_arguments)]
    fn from_fields(
        round: (u64, u64, u64),
        participants: Option<Members>,
        lane: Option<Members>,
        workers: Vec<usize>,
        own_groups: Vec<u32>,
        is_ordered: bool,
        connected_in: Option<u64>,
        stripe: Option<Vec<usize>>,
        allotment: Option<Allotment>,
    ) -> PyResult<Self> {
        let hosts = participants.as_ref().map_or(0, |(peers, _)| peers.len());
        let allotment =
            allotment.map_or_else(|| Allotment::new(hosts, workers.clone(), None, None), Ok)?;
        let connected_in = connected_in.unwrap_or(round.1);
        let (next_generation, receivers) = (round.1 + 1, BTreeMap::new());
        Ok(Self {
            round,
            participants,
            lane,
            workers,
            allotment,
            own_groups,
            computed_by: BTreeMap::new(),
            is_ordered,
            connected_in,
            next_generation,
            receivers,
            is_transfer_due: false,
            next_allotment: None,
            stripe,
        })
    }
}
