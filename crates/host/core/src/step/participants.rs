//! The hosts of this lane that take part in one round.

use std::collections::BTreeMap;

use spareline_protocol::{GroupId, Incarnation, Peer};

use crate::view::ClusterView;

/// A participant's *index* is its position in ascending order of group, like a rank in a process
/// group. Every host of the lane numbers them alike.
#[derive(Debug)]
pub struct Participants {
    hosts: Vec<(GroupId, Peer)>,
    indices: BTreeMap<Incarnation, usize>,
    /// The index of this host.
    pub me: usize,
}

impl Participants {
    /// Returns `None` unless the lane lists a host for every group of the round, and `me` is one.
    pub fn new(view: &ClusterView, me: GroupId) -> Option<Self> {
        let hosts =
            view.round.participants.iter().map(|group| Some((group, view.lane_peer(group)?)));
        let hosts: Vec<_> = hosts.collect::<Option<_>>()?;
        let indices = hosts.iter().map(|(_, peer)| peer.incarnation).zip(0..).collect();
        Some(Self { me: hosts.iter().position(|&(group, _)| group == me)?, hosts, indices })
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

    /// The indices of the other hosts, starting after this one and wrapping around.
    pub fn others(&self) -> impl Iterator<Item = usize> {
        (1..self.count()).map(|nth| (self.me + nth) % self.count())
    }
}
