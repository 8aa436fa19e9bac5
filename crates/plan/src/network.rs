//! How long a gradient is on a network with pods and sites, in plain PyTorch and under Spareline.
//!
//! The network is a tree: a host's own link, its pod's uplink, and its site's link to the other
//! sites. All rates here are for one lane, which is one rank of every group.

use spareline_protocol::GlobalBatch;

use crate::Plan;

/// Groups that share one link to the rest of the run.
#[derive(Clone, Copy)]
struct Level {
    groups: f64,
    uplink_gb_s: f64,
}

impl Level {
    /// The gradients that leave in a reduce-scatter and an all-gather among so many groups, if
    /// the level's groups have added theirs up first.
    fn gradients_sent(self, among: f64) -> f64 {
        2.0 * (1.0 - self.groups / among)
    }
}

impl Plan {
    /// How long plain PyTorch's gradient is on the links. It is taken to add up zone by zone and
    /// to keep all links busy at once, which is the best that the network allows.
    pub(crate) fn all_reduce_s(&self) -> f64 {
        self.on_busiest_link_s(|_| 1.0)
    }

    /// The same for Spareline's exchange. Each launch waits for the one before it, so the delay
    /// between sites counts once for each launch that crosses.
    pub(crate) fn ordered_exchange_s(&self) -> f64 {
        let (buckets, stages) = (self.buckets(), self.stages().count() as f64);
        let (sending_s, crossings) = if !self.adds_by_zone() {
            (self.on_busiest_link_s(|level| level.groups), 2.0 * buckets)
        } else if self.shares_launches() {
            (self.all_reduce_s(), buckets + 1.0)
        } else {
            let waiting = if self.overhead.sparse_stages { 1.0 } else { stages };
            (self.stages().sum(), 2.0 * buckets * waiting)
        };
        sending_s * (1.0 + self.overhead.slower_exchange_fraction)
            + crossings * self.round_trip_s() / 2.0
    }

    /// What is left to send when the last bucket is ready, in buckets, if the links have kept up.
    ///
    /// Those before it have yet to pass their later stages. They are taken to be of the full size,
    /// though the last few are smaller.
    pub(crate) fn buckets_after_the_pass(&self) -> f64 {
        let launches = 2.0 * self.stages().count() as f64;
        if self.shares_launches() { (launches + 1.0) / 2.0 } else { 1.0 }
    }

    /// Whether a launch carries a stage of each of several buckets, which keeps all links busy.
    fn shares_launches(&self) -> bool {
        let is_staged = self.adds_by_zone() && self.stages().count() > 1;
        self.overhead.overlapping_stages
            && is_staged
            && self.buckets() > self.stages().count() as f64
    }

    /// A constant batch is taken to have `groups_per_zone`, which serves only one level of zones.
    pub(crate) fn adds_by_zone(&self) -> bool {
        let is_constant = self.cluster.global_batch == GlobalBatch::Constant;
        self.network.zones && !(is_constant && self.stages().count() > 2)
    }

    pub(crate) fn round_trip_s(&self) -> f64 {
        if self.network.sites > 1 { self.network.site_round_trip_s } else { 0.0 }
    }

    pub(crate) fn buckets(&self) -> f64 {
        (self.cluster.gradient_gb() / self.overhead.bucket_gb).ceil()
    }

    fn on_busiest_link_s(&self, senders: fn(Level) -> f64) -> f64 {
        let all = f64::from(self.cluster.groups);
        let gradients = |it: Level| senders(it) * it.gradients_sent(all);
        let seconds = |it: Level| gradients(it) * self.cluster.gradient_gb() / it.uplink_gb_s;
        self.levels().into_iter().map(seconds).fold(0.0, f64::max)
    }

    /// The time of each stage, if it has the links to itself.
    fn stages(&self) -> impl Iterator<Item = f64> {
        let [host, pod, site] = self.levels();
        let parents = [pod.groups, site.groups, f64::from(self.cluster.groups)];
        [host, pod, site].into_iter().zip(parents).filter(|&(it, parent)| it.groups < parent).map(
            |(it, parent)| it.gradients_sent(parent) * self.cluster.gradient_gb() / it.uplink_gb_s,
        )
    }

    /// From the inside out. No uplink carries more than the links below it deliver.
    fn levels(&self) -> [Level; 3] {
        let Self { cluster, network, .. } = self;
        let host = Level { groups: 1.0, uplink_gb_s: cluster.link_gbit / 8.0 };
        let site_groups = f64::from(cluster.groups) / f64::from(network.sites);
        let pod = match f64::from(network.groups_per_pod) {
            groups if groups > 0.0 && groups < site_groups => {
                let full_gb_s = groups * host.uplink_gb_s;
                Level { groups, uplink_gb_s: full_gb_s / network.pod_oversubscription }
            }
            _ => host,
        };
        let lanes_share_gb_s = network.site_gbit / 8.0 / f64::from(cluster.hosts_per_group);
        let uplink_gb_s = lanes_share_gb_s.min(pod.uplink_gb_s * site_groups / pod.groups);
        [host, pod, Level { groups: site_groups, uplink_gb_s }]
    }
}
