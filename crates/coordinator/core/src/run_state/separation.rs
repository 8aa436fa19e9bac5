//! How far apart the copies of a shard, or of a stripe of a sum, must be.

use spareline_protocol::{DomainId, HostId, MachineId, Rank};

use super::catalog::PlacedShard;

/// What a host has in common with others that may fail with it.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    /// Its failure domain.
    pub domain: DomainId,
    /// Its machine, whose hosts may share one disk.
    pub machine: MachineId,
    /// The rank that it has, or is about to have.
    pub rank: Option<Rank>,
    /// Whether it was told to exit. Its machine may have been taken away since.
    pub is_dismissed: bool,
    /// Whether it has been away for so long that checkpoints no longer wait for it.
    pub is_gone: bool,
}

/// Whether a cluster has two domains, two machines and two ranks to keep copies in. Hosts that are
/// down count until they are gone, so a short outage delays a checkpoint and does not weaken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    domains: bool,
    machines: bool,
    ranks: bool,
}

impl Spread {
    /// What these hosts allow, in a run with this many ranks.
    pub fn of(ranks: u32, sites: impl Iterator<Item = Site>) -> Self {
        let mut spread = Self { domains: false, machines: false, ranks: ranks > 1 };
        let mut sites = sites.filter(|it| !it.is_dismissed && !it.is_gone);
        let Some(first) = sites.next() else { return spread };
        for site in sites {
            spread.machines |= site.machine != first.machine;
            if site.domain != first.domain {
                return Self { domains: true, ..spread };
            }
        }
        spread
    }

    /// Whether two hosts are far enough apart. The hosts of a domain or a machine fail together, and
    /// a restore is needed exactly when all hosts of a rank have failed.
    pub fn is_between(self, a: Site, b: Site) -> bool {
        self.is_met_by([a, b].into_iter())
    }

    /// Whether copies at these sites outlive the loss of any one domain, machine or rank.
    pub fn is_met_by(self, sites: impl Iterator<Item = Site> + Clone) -> bool {
        let Some(first) = sites.clone().next() else { return false };
        !(self.domains && sites.clone().all(|it| it.domain == first.domain)
            || self.machines && sites.clone().all(|it| it.machine == first.machine)
            || self.ranks && first.rank.is_some() && sites.clone().all(|it| it.rank == first.rank))
    }
}

/// Whether each shard has two holders that are still in the run, and as far apart as the cluster
/// allows.
pub fn are_apart(
    shards: &[PlacedShard],
    ranks: u32,
    hosts: usize,
    site: impl Fn(HostId) -> Site,
) -> bool {
    let spread = Spread::of(ranks, (0..hosts as u32).map(HostId).map(&site));
    shards.iter().all(|placed| {
        let [a, b] = placed.holders[..] else { return true };
        let [a, b] = [a, b].map(&site);
        !a.is_dismissed && !b.is_dismissed && spread.is_between(a, b)
    })
}
