//! What a fault costs. Every figure that the planner takes from Spareline itself is here.

use serde::{Deserialize, Serialize};

use crate::{Cluster, Kind, Plan};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// How long a host that holds up the step may be silent before its group is fenced.
    pub silence_s: f64,
    /// How long it may be silent before a spare takes its slot.
    pub grace_s: f64,
    /// A host has hung once it is late by both of these: seconds, and a share of the step.
    pub hang_s: f64,
    pub hang_steps: f64,
    /// From the loss of the leader until the next one commits.
    pub failover_s: f64,
    /// The steps that a group misses on top of its resync, the one in flight included.
    pub rejoin_steps: f64,
    /// The share of a link or a disk that a resync or a restore achieves.
    pub bulk_share: f64,
    /// The most state that one host takes in, in GB/s, however fast its link.
    pub bulk_gb_s: f64,
    /// What Spareline adds to a step without faults. Unset: from drills of a similar size.
    pub step_overhead_s: Option<f64>,
}

/// The defaults, each with its source. Refresh them here when the source changes.
impl Default for Costs {
    fn default() -> Self {
        Self {
            // The leader's rules on a quiet cluster: see `journal/how-long-to-wait.md`.
            silence_s: 0.35,
            grace_s: 1.4,
            hang_s: 0.35,
            hang_steps: 0.25,
            // For a silent leader. One that hangs up is replaced within milliseconds.
            failover_s: 0.4,
            // Measured: in `scenarios/one-group.toml` a killed host's group misses one step.
            rejoin_steps: 1.0,
            // Measured: 65 to 91% for a resync, and 49 to 80% for a restore.
            bulk_share: 0.7,
            // Measured: 1.3 to 2.4 GB/s for a slice of 8 GB on loopback, without TLS.
            bulk_gb_s: 1.9,
            step_overhead_s: None,
        }
    }
}

/// Slots, and the seconds that a step took beyond the ideal one. Measured with every host on one
/// 32-core machine: `scenarios/one-group.toml`, `scenarios/steady.toml`, `scenarios/kestrel.toml`.
const STEP_OVERHEADS_S: [(usize, f64); 3] = [(32, 0.009), (384, 0.03), (3072, 0.11)];

/// The time from a blackout to the next new step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restore {
    pub total_s: f64,
    pub start_s: f64,
    pub load_s: f64,
    pub replay_s: f64,
}

/// A full restore from each tier, when the checkpoint is as old as it gets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restores {
    pub from_disks: Restore,
    pub from_store: Restore,
}

impl Plan {
    /// Interpolates between the measured sizes, and keeps to the nearest beyond them.
    pub(crate) fn step_overhead_s(&self) -> f64 {
        self.costs.step_overhead_s.unwrap_or_else(|| {
            let rises = STEP_OVERHEADS_S.array_windows().map(|&[(from, low), (to, high)]| {
                let part = self.cluster.slots().clamp(from, to) - from;
                (high - low) * part as f64 / (to - from) as f64
            });
            STEP_OVERHEADS_S[0].1 + rises.sum::<f64>()
        })
    }

    /// From one commit to the next.
    pub(crate) fn period_s(&self) -> f64 {
        self.cluster.step_s + self.step_overhead_s()
    }

    fn exchange_s(&self) -> f64 {
        let groups = f64::from(self.cluster.groups);
        let sent_gb = 2.0 * (groups - 1.0) / groups * self.cluster.slice_gb() / 3.0;
        sent_gb * 8.0 / self.cluster.link_gbit + self.step_overhead_s()
    }

    /// From a fault, with `left_s` of the step to go, until the leader has fenced the host.
    fn detection_s(&self, kind: Kind, left_s: f64) -> f64 {
        match kind {
            Kind::Crash => 0.0,
            Kind::Silence => left_s.max(self.costs.silence_s).min(self.costs.grace_s),
            Kind::Hang => {
                let late_s = self.costs.hang_s.max(self.costs.hang_steps * self.period_s());
                (left_s - self.exchange_s()).max(0.0) + late_s
            }
        }
    }

    /// From a fault until the host may be replaced.
    pub(crate) fn replacement_s(&self, kind: Kind, left_s: f64) -> f64 {
        let grace_s = if kind == Kind::Silence { self.costs.grace_s } else { 0.0 };
        self.detection_s(kind, left_s).max(grace_s)
    }

    /// What every other group loses. The exchange begins again at the fence, which costs nothing
    /// if it had not yet begun.
    pub(crate) fn stall_s(&self, kind: Kind, left_s: f64) -> f64 {
        (self.detection_s(kind, left_s) + self.exchange_s() - left_s).max(0.0)
    }

    /// How long a host takes to receive its slice.
    pub(crate) fn resync_s(&self) -> f64 {
        let link_gb_s = self.costs.bulk_share * self.cluster.link_gbit / 8.0;
        self.cluster.slice_gb() / link_gb_s.min(self.costs.bulk_gb_s)
    }

    /// A restore from the disks, when `age` of the time between two saves has passed.
    pub(crate) fn restore_from_disks(&self, age: f64) -> Restore {
        let Cluster { groups, disk_gb_s, checkpoint_every_steps, .. } = self.cluster;
        // A host reads its share once and serves it to the lane. It writes two shares a save.
        let share_s =
            self.cluster.slice_gb() / f64::from(groups) / (self.costs.bulk_share * disk_gb_s);
        let between_saves_s = (checkpoint_every_steps as f64 * self.period_s()).max(2.0 * share_s);
        self.restore(share_s + self.resync_s(), 2.0 * share_s + age * between_saves_s)
    }

    pub(crate) fn restores(&self) -> Restores {
        let from_disks = self.restore_from_disks(1.0);
        let transfer_s = self.cluster.state_gb / self.cluster.store_gb_s;
        // The store's newest checkpoint is two uploads old just before the next one completes.
        let replay_s = from_disks.replay_s + 2.0 * transfer_s;
        Restores { from_disks, from_store: self.restore(transfer_s + from_disks.load_s, replay_s) }
    }

    fn restore(&self, load_s: f64, replay_s: f64) -> Restore {
        let start_s = self.cluster.start_s + self.cluster.spare_warmup_s;
        Restore { total_s: start_s + load_s + replay_s, start_s, load_s, replay_s }
    }
}
