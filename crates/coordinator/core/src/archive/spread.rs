//! Where the two copies of a shard may be, and whose turn it is to take one.

use std::collections::VecDeque;

use spareline_protocol::{HostId, Now};

use super::{Scene, stock::Stock};

/// How far apart this cluster can keep two copies. It goes by every host that ever joined, so
/// that an outage delays a checkpoint and does not weaken it.
#[derive(Clone, Copy)]
pub struct Distance {
    domains: bool,
    ranks: bool,
}

impl Distance {
    pub fn of(scene: &Scene) -> Self {
        Self {
            domains: scene.hosts.windows(2).any(|pair| pair[0].domain != pair[1].domain),
            ranks: scene.spec.hosts_per_group > 1,
        }
    }

    /// The hosts of a domain fail together, and a restore is needed just when those of a rank have.
    fn is_between(self, scene: &Scene, one: HostId, other: HostId) -> bool {
        let (Some(a), Some(b)) = (scene.host(one), scene.host(other)) else { return false };
        let same_rank = a.rank().is_some() && a.rank() == b.rank();
        one != other && !(self.domains && a.domain == b.domain) && !(self.ranks && same_rank)
    }

    /// Those of `holders` that make a shard safe, if any do.
    pub fn pair(self, scene: &Scene, holders: &[HostId]) -> Option<Vec<HostId>> {
        #[cfg(feature = "sabotage")]
        if crate::sabotage::Safeguard::SecondCopy.is_removed() {
            return holders.first().map(|&only| vec![only]);
        }
        let mut pairs = holders.iter().flat_map(|&a| holders.iter().map(move |&b| [a, b]));
        pairs.find(|&[a, b]| self.is_between(scene, a, b)).map(Vec::from)
    }
}

/// Hands out copies in turn, so that every disk gets about as many.
#[derive(Default)]
pub struct Rota {
    queue: VecDeque<HostId>,
}

impl Rota {
    /// The host that has waited longest among those far enough from one of `holders`.
    ///
    /// A spare comes after the seated hosts, since it may yet take the rank of the other copy.
    /// Benched hosts come last.
    pub fn next(
        &mut self,
        now: Now,
        scene: &Scene,
        stock: &Stock,
        distance: Distance,
        holders: &[HostId],
    ) -> Option<HostId> {
        self.queue.extend((self.queue.len()..scene.hosts.len()).map(|index| HostId(index as u32)));
        let fits = |host: HostId| {
            scene.is_alive(host)
                && holders.iter().any(|&holder| distance.is_between(scene, holder, host))
                && !holders.contains(&host)
                && stock.has_reported(host)
                && stock.can_write(host)
        };
        let is_seated = |host| scene.host(host).is_some_and(|view| view.slot.is_some());
        let mut best = None;
        let mut passed = Vec::new();
        while let Some(host) = self.queue.pop_front() {
            let drawbacks = (stock.is_benched(now, host), !is_seated(host));
            if fits(host) && best.is_none_or(|(least, _)| drawbacks < least) {
                best = Some((drawbacks, host));
            }
            passed.push(host);
            if best.is_some_and(|(least, _)| least == (false, false)) {
                break;
            }
        }
        let chosen = best.map(|(_, host)| host);
        // Those who were merely too near keep their turn. The others would clog the front.
        for host in passed.into_iter().rev() {
            if Some(host) != chosen && scene.is_alive(host) && is_seated(host) {
                self.queue.push_front(host);
            } else {
                self.queue.push_back(host);
            }
        }
        chosen
    }
}
