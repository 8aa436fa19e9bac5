//! What a fault costs. Every figure that the planner takes from Spareline itself is here.

use serde::{Deserialize, Serialize};

use crate::{Kind, Plan};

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
    /// How long a host waits for a peer before it complains, and a group that has just rejoined
    /// is waited for.
    pub patience_s: f64,
    /// A host that is slow by less than a hang is borne with for this many steps.
    pub slow_steps: f64,
    /// From the leader's falling silent until the next one commits.
    pub failover_s: f64,
    /// From the start of a coordinator that makes up a majority again, until the next commit.
    pub gate_s: f64,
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
            hang_s: 0.15,
            hang_steps: 0.125,
            patience_s: 0.7,
            slow_steps: 5.0,
            // Measured: `scenarios/pauses.toml`.
            failover_s: 0.4,
            gate_s: 1.4,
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

/// The leader takes no host for a straggler that stretches the step by less than this share.
const BEARABLE_STEPS: f64 = 0.25;

/// Slots, and the seconds that a step took beyond the ideal one. Measured with every host on one
/// 32-core machine: `scenarios/one-group.toml`, `scenarios/steady.toml`, `scenarios/kestrel.toml`.
const STEP_OVERHEADS_S: [(usize, f64); 3] = [(32, 0.009), (384, 0.03), (3072, 0.11)];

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

    /// How late a host may be before its group is fenced, which loses about two of its steps.
    fn allowance_s(&self) -> f64 {
        let steps = self.costs.hang_steps.max(2.0 / f64::from(self.cluster.groups));
        self.costs.hang_s.max(steps * self.period_s())
    }

    pub(crate) fn slow_by_s(&self, factor: f64) -> f64 {
        (factor - 1.0).max(0.0) * (self.period_s() - self.exchange_s()).max(0.0)
    }

    /// Whether a slow host costs the others less than its group is worth, and so stays.
    pub(crate) fn bears_with(&self, factor: f64) -> bool {
        let worth = (1.0 / f64::from(self.cluster.groups.max(2) - 1)).max(BEARABLE_STEPS);
        self.slow_by_s(factor) <= (worth * self.period_s()).min(self.allowance_s())
    }

    /// From a fault, with `left_s` of the step to go, until the leader has fenced the host for good.
    fn detection_s(&self, kind: Kind, left_s: f64) -> f64 {
        let Costs { silence_s, grace_s, patience_s, slow_steps, .. } = self.costs;
        let until_exchange_s = (left_s - self.exchange_s()).max(0.0);
        match kind {
            Kind::Crash => 0.0,
            Kind::Silence => left_s.max(silence_s).min(grace_s),
            Kind::Hang => until_exchange_s + self.allowance_s(),
            // After the first complaint, the leader waits a third as long for the other side's.
            Kind::BrokenLink => until_exchange_s + patience_s * 4.0 / 3.0,
            Kind::Slow { factor } => match self.slow_by_s(factor) {
                by_s if by_s <= self.allowance_s() => until_exchange_s + slow_steps * by_s,
                // Unlike a hung host it finishes, and so gets a second chance.
                by_s => {
                    let lenience_s = patience_s.max(self.period_s() / 2.0);
                    until_exchange_s + self.allowance_s() + by_s.min(lenience_s)
                }
            },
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
}
