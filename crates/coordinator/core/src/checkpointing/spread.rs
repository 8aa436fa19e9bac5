//! Chooses the hosts that keep the two copies of a shard.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use itertools::Itertools;
use spareline_protocol::{HostId, Now, outermost_zone};

use super::{ClusterView, HostView, inventories::Inventories, pace::SHARDS_MAX};
use crate::run_state::{Site, Spread};

/// A host may come back in another zone. To find one takes a look at all, so that is done only this often.
const ZONES_KEPT_FOR: Duration = Duration::from_secs(1);

/// The log's [`Spread`], made stricter by what only the leader knows: that a host is back, and
/// which rank a spare is likely to get.
#[derive(Clone, Copy)]
pub struct Separation(Spread);

fn site_of(cluster: &ClusterView, view: HostView) -> Site {
    let logged = view.logged_site(cluster.catalog);
    Site { rank: view.rank(), is_gone: logged.is_gone && !view.alive, ..logged }
}

impl Separation {
    pub fn of(cluster: &ClusterView) -> Self {
        let sites = cluster.hosts().map(|(_, view)| site_of(cluster, view));
        Self(Spread::of(cluster.spec.hosts_per_group, sites))
    }

    fn is_between(self, cluster: &ClusterView, one: HostId, other: HostId) -> bool {
        let (Some(a), Some(b)) = (cluster.host(one), cluster.host(other)) else {
            return false;
        };
        one != other && self.0.is_between(site_of(cluster, a), site_of(cluster, b))
    }

    /// Two of `holders` that are far enough apart, if there are any.
    pub fn pair(self, cluster: &ClusterView, holders: &[HostId]) -> Option<Vec<HostId>> {
        #[cfg(feature = "sabotage")]
        if crate::sabotage::Safeguard::SecondCopy.is_removed() {
            return holders.first().map(|&only| vec![only]);
        }
        let mut pairs = holders.iter().flat_map(|&a| holders.iter().map(move |&b| [a, b]));
        pairs.find(|&[a, b]| a != b && self.is_between(cluster, a, b)).map(Vec::from)
    }

    /// For a shard of which no host can take a second copy: a host that can, together with a third.
    /// That is so if every host of the other machines has the rank of the first copy.
    pub fn first_of_another_pair(
        self,
        cluster: &ClusterView,
        inventories: &Inventories,
        holders: &[HostId],
    ) -> Option<HostId> {
        let is_able = |host: &HostId| {
            inventories.has_reported(*host)
                && inventories.can_write(*host)
                && !holders.contains(host)
        };
        let able = || cluster.living().map(|(host, _)| host).filter(is_able);
        let holder = site_of(cluster, cluster.host(*holders.first()?)?);
        let is_elsewhere = |&host: &HostId| {
            let site = site_of(cluster, cluster.hosts.get(host));
            cluster.hosts.get(host).slot.is_some()
                && self.0.is_between(holder, Site { rank: None, ..site })
        };
        let first = able().find(is_elsewhere)?;
        able().any(|other| self.is_between(cluster, first, other)).then_some(first)
    }
}

/// Chooses hosts for second copies in turn, so that every disk gets about as many.
#[derive(Default)]
pub struct RoundRobin {
    queue: VecDeque<HostId>,
    /// The same hosts by zone. It is empty unless the run has several zones, and all in one site.
    pods: BTreeMap<String, VecDeque<HostId>>,
    zones_checked_at: Now,
    /// When a search of all hosts last found none in another site. One such search a poll is enough.
    lacked_site_at: Option<Now>,
}

impl RoundRobin {
    /// A large run has fewer shards than hosts. The hosts of a machine then queue far apart, so that
    /// one checkpoint's copies are not all written to a few disks.
    fn add_new_hosts(&mut self, cluster: &ClusterView) {
        if self.queue.len() == cluster.hosts.count() {
            return;
        }
        let laps = (cluster.hosts.count() / SHARDS_MAX).max(1);
        let (mut by_lap, mut hosts_seen) = (vec![Vec::new(); laps], Vec::new());
        for host in cluster.host_ids().skip(self.queue.len()) {
            let machine = cluster.hosts.get(host).machine.index();
            hosts_seen.resize(hosts_seen.len().max(machine + 1), 0);
            by_lap[(machine + hosts_seen[machine]) % laps].push(host);
            hosts_seen[machine] += 1;
        }
        self.queue.extend(by_lap.into_iter().flatten());
        self.find_pods(cluster);
    }

    fn follow_moves(&mut self, now: Now, cluster: &ClusterView) {
        if now >= self.zones_checked_at + ZONES_KEPT_FOR {
            self.zones_checked_at = now;
            let has_moved = |zone: &str, &host: &HostId| cluster.hosts.zone(host) != zone;
            if self.pods.iter().any(|(zone, hosts)| hosts.iter().any(|it| has_moved(zone, it))) {
                self.find_pods(cluster);
            }
        }
    }

    fn find_pods(&mut self, cluster: &ClusterView) {
        self.pods.clear();
        let zones = || cluster.host_ids().map(|it| cluster.hosts.zone(it));
        if zones().map(outermost_zone).all_equal() && !zones().all_equal() {
            let pods = self.queue.iter().copied().into_group_map_by(|&it| cluster.hosts.zone(it));
            self.pods.extend(pods.into_iter().map(|(zone, hosts)| (zone.into(), hosts.into())));
        }
    }

    /// The host that has waited longest among those far enough from one of `holders`, if any.
    ///
    /// A host in another site goes first, so that the checkpoint outlives the loss of one. Within a single
    /// site one of the holder's own pod does, so that the copy crosses no uplink.
    /// A spare comes after the assigned hosts, since it may yet take the rank of the other copy.
    /// Quarantined hosts come after those, then hosts that are leaving, and last those whose disk hangs.
    pub fn next(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        inventories: &Inventories,
        separation: Separation,
        holders: &[HostId],
    ) -> Option<HostId> {
        self.add_new_hosts(cluster);
        self.follow_moves(now, cluster);
        let fits = |host: HostId| {
            cluster.is_alive(host)
                && (holders.is_empty()
                    || holders.iter().any(|&it| separation.is_between(cluster, it, host)))
                && !holders.contains(&host)
                && inventories.has_reported(host)
                && inventories.can_write(host)
        };
        let is_assigned = |host| cluster.host(host).is_some_and(|view| view.slot.is_some());
        let zone = |host| outermost_zone(cluster.hosts.zone(host));
        let seeks_site = self.lacked_site_at != Some(now) && self.pods.is_empty();
        let shares_zone = |host| {
            seeks_site
                && !zone(host).is_empty()
                && !holders.is_empty()
                && holders.iter().all(|&it| zone(it) == zone(host))
        };
        let drawbacks = |host| {
            fits(host).then(|| {
                [
                    inventories.seems_hung(now, host),
                    cluster.is_leaving(host),
                    inventories.is_quarantined(now, host),
                    !is_assigned(host),
                    shares_zone(host),
                ]
            })
        };
        // Live, assigned hosts that were skipped for their rank or domain keep their turn. The others go to the back, or
        // every call would have to skip them again.
        let keeps_turn = |host| cluster.is_alive(host) && is_assigned(host) && !shares_zone(host);
        let pod = holders.first().and_then(|&it| self.pods.get_mut(cluster.hosts.zone(it)));
        let flawless = |host| drawbacks(host).filter(|it| !it.contains(&true));
        if let Some(near) = pod.and_then(|it| take_turn(it, flawless, keeps_turn)) {
            return Some(near);
        }
        let chosen = take_turn(&mut self.queue, drawbacks, keeps_turn);
        if chosen.is_some_and(shares_zone) {
            self.lacked_site_at = Some(now);
        }
        chosen
    }
}

/// What speaks against a host, from the gravest down.
type Drawbacks = [bool; 5];

/// Sends the first host with the least drawbacks to the back of the queue, and returns it.
fn take_turn(
    queue: &mut VecDeque<HostId>,
    drawbacks: impl Fn(HostId) -> Option<Drawbacks>,
    keeps_turn: impl Fn(HostId) -> bool,
) -> Option<HostId> {
    let (mut best, mut passed) = (None, Vec::new());
    while best.is_none_or(|(least, _)| least != Drawbacks::default())
        && let Some(host) = queue.pop_front()
    {
        let found = drawbacks(host).filter(|&it| best.is_none_or(|(least, _)| it < least));
        best = found.map(|it| (it, host)).or(best);
        passed.push(host);
    }
    let chosen = best.map(|(_, host)| host);
    for host in passed.into_iter().rev() {
        if Some(host) != chosen && keeps_turn(host) {
            queue.push_front(host);
        } else {
            queue.push_back(host);
        }
    }
    chosen
}
