//! The hosts of this lane that take part in one round.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

use spareline_protocol::{GroupId, Incarnation, Peer, Round};

use crate::{allotment::Allotment, view::ClusterView};

/// A participant's *index* is its position in ascending order of group, like a rank in a process
/// group. Every host of the lane numbers them alike.
#[derive(Debug)]
pub struct Participants {
    hosts: Vec<(GroupId, Peer)>,
    indices: BTreeMap<Incarnation, usize>,
    /// The index of this host.
    pub me: usize,
    partners: OnceLock<BTreeSet<usize>>,
}

impl Participants {
    /// Returns `None` unless the lane lists a host for every group of the round, and `me` is one.
    pub fn new(view: &ClusterView, me: GroupId) -> Option<Self> {
        let hosts =
            view.round.participants.iter().map(|group| Some((group, view.lane_peer(group)?)));
        let hosts: Vec<_> = hosts.collect::<Option<_>>()?;
        let indices = hosts.iter().map(|(_, peer)| peer.incarnation).zip(0..).collect();
        let me = hosts.iter().position(|&(group, _)| group == me)?;
        Some(Self { me, hosts, indices, partners: OnceLock::new() })
    }

    pub fn count(&self) -> usize {
        self.hosts.len()
    }

    pub fn peer(&self, index: usize) -> Peer {
        self.hosts[index].1
    }

    pub fn group(&self, index: usize) -> Option<GroupId> {
        self.hosts.get(index).map(|it| it.0)
    }

    pub fn index_of(&self, host: Incarnation) -> Option<usize> {
        self.indices.get(&host).copied()
    }

    pub fn index_of_group(&self, group: GroupId) -> Option<usize> {
        self.hosts.binary_search_by_key(&group, |&(group, _)| group).ok()
    }

    /// The indices of those with which this host's trainer exchanges anything in their round.
    pub fn partners(&self, round: &Round) -> &BTreeSet<usize> {
        self.partners.get_or_init(|| {
            let (ranks, allotment) = (Allotment::ranks(round), Allotment::of(round));
            let own = ranks.iter().position(|&it| Some(it) == self.group(self.me));
            match own.filter(|_| allotment.is_staged()).map(|it| allotment.partners(it)) {
                Some(partners) => {
                    partners.iter().filter_map(|&it| self.index_of_group(ranks[it])).collect()
                }
                None => self.others().collect(),
            }
        })
    }

    /// The indices of the other hosts, starting after this one and wrapping around.
    pub fn others(&self) -> impl Iterator<Item = usize> {
        (1..self.count()).map(|nth| (self.me + nth) % self.count())
    }
}
