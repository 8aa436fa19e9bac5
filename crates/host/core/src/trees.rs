//! The two trees along which a lane's hosts pass on the stripes of a stored sum.
//!
//! A small sum is on a few disks. If those sent it to every host, each would need hundreds of connections
//! and carry hundreds of sums. So a stripe spreads from one reader through a binary tree:
//!
//! ```text
//!          first tree             second tree
//!              3                       2
//!          1       5               0       4
//!        0   2   4   6           6   1   3   5
//! ```
//!
//! A host that has children in one tree has none in the other, and stripes take the trees in turn. So each
//! host sends about one sum for each step, and has at most four neighbours. The numbers are the lane's ranks,
//! which are sorted by zone, so few edges cross an uplink.

use std::iter::successors;

use spareline_protocol::{GroupId, Lane, Peer, SumFile};

use crate::view::ClusterView;

/// Whom a host without the state asks for it.
///
/// After a blackout no host has the state, and each would dial its whole lane in vain. So in a pause of a large
/// run it asks only the hosts that the leader names, and its neighbours, who may have a state that the leader
/// has not heard of. A replay then finds those connections open.
pub fn state_sources(view: &ClusterView) -> [Vec<Peer>; 4] {
    if !(view.is_paused() && view.lane().peers.len() > Lane::SEARCHED_HOSTS_MAX) {
        return view.recovery_sources();
    }
    let named = view.outside_sources.iter().copied().filter(|&it| it != view.me());
    let trees = Trees::among(view, (0..view.lane().peers.len() as u32).map(GroupId));
    [named.collect(), trees.neighbours(), Vec::new(), Vec::new()]
}

#[derive(Debug, Default)]
pub struct Trees {
    /// By rank.
    pub hosts: Vec<Peer>,
    me: usize,
}

impl Trees {
    /// They are empty unless this host has a slot in one of the groups, or is to get one.
    pub fn among(view: &ClusterView, groups: impl Iterator<Item = GroupId>) -> Self {
        let own = view.slot().map(|it| it.group);
        let host = |group| if Some(group) == own { Some(view.me()) } else { view.lane_peer(group) };
        let hosts = Vec::from_iter(view.round.zones.sorted(groups).into_iter().filter_map(host));
        let me = hosts.iter().position(|&it| it == view.me());
        me.map(|me| Self { hosts, me }).unwrap_or_default()
    }

    /// The neighbour from which this host gets a stripe that `reader` reads, unless it is that reader.
    pub fn relay(&self, file: SumFile, reader: Peer) -> Option<Peer> {
        let shift = ((u64::from(file.stripe.index) + file.step.0) % 2) as usize;
        self.towards(self.hosts.iter().position(|&it| it == reader)?, shift)
    }

    /// The neighbours in either tree.
    pub fn neighbours(&self) -> Vec<Peer> {
        let next = |rank| [0, 1].map(|shift| self.towards(rank, shift));
        let mut peers = Vec::from_iter((0..self.hosts.len()).flat_map(next).flatten());
        peers.sort_by_key(|it| it.incarnation);
        peers.dedup();
        peers
    }

    /// The next host on the way to `rank`. A host's place in a tree counts from 1.
    fn towards(&self, rank: usize, shift: usize) -> Option<Peer> {
        let count = self.hosts.len();
        let place = |rank: usize| (rank + shift) % count + 1;
        let parent = |&place: &usize| parent(place, count);
        let own = place(self.me);
        let child = successors(Some(place(rank)), parent).find(|it| parent(it) == Some(own));
        let next = child.or_else(|| parent(&own)).filter(|_| rank != self.me)?;
        Some(self.hosts[(next - 1 + count - shift) % count])
    }
}

/// A place's height is its number of trailing zeros. Places beyond `count` are passed over.
fn parent(place: usize, count: usize) -> Option<usize> {
    let above = |&place: &usize| {
        let bit = 1 << place.trailing_zeros();
        (2 * bit <= count).then_some((place ^ bit) | (2 * bit))
    };
    successors(above(&place), above).find(|&it| it <= count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{peer, sum_file};

    #[test]
    fn two_stripes_reach_every_host_in_few_hops_and_only_the_reader_sends_over_two() {
        for count in (1..20).chain([48, 479, 480]) {
            let hosts = Vec::from_iter((0..count).map(peer));
            let trees =
                Vec::from_iter((0..hosts.len()).map(|me| Trees { hosts: hosts.clone(), me }));
            let relay = |of: Peer, step, reader| {
                trees[of.incarnation.0 as usize].relay(sum_file(step), reader)
            };
            for reader in [0, count / 3, count - 1].map(peer) {
                let mut sent = vec![0; hosts.len()];
                for (&host, step) in hosts.iter().flat_map(|it| [(it, 1), (it, 2)]) {
                    let way = successors(Some(host), |&it| relay(it, step, reader));
                    let way = Vec::from_iter(way.take(2 * count.ilog2() as usize + 1));
                    assert_eq!(way.last(), Some(&reader));
                    way.get(1).into_iter().for_each(|it| sent[it.incarnation.0 as usize] += 1);
                }
                sent[reader.incarnation.0 as usize] -= 2 * usize::from(count > 1);
                assert!(sent.iter().all(|&it| it <= 2), "{sent:?}");
            }
            assert!(trees.iter().step_by(7).all(|it| it.neighbours().len() <= 4));
        }
    }
}
