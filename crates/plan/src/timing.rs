//! How long a step, the detection of a fault and a resync take, given a plan's costs.

use crate::{Costs, Kind, Plan};

/// A host that lengthens the step by less than this fraction is never evicted as a straggler.
const TOLERATED_STEPS: f64 = 0.25;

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

    /// The time from one commit to the next.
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
    pub(crate) fn tolerates(&self, factor: f64) -> bool {
        let worth = (1.0 / f64::from(self.cluster.groups.max(2) - 1)).max(TOLERATED_STEPS);
        self.slow_by_s(factor) <= (worth * self.period_s()).min(self.allowance_s())
    }

    /// The time from a fault until the leader has fenced the host, if `left_s` of the step
    /// remained.
    fn detection_s(&self, kind: Kind, left_s: f64) -> f64 {
        let Costs { silence_s, grace_s, link_timeout_s, slow_steps, .. } = self.costs;
        let until_exchange_s = (left_s - self.exchange_s()).max(0.0);
        match kind {
            Kind::Crash => 0.0,
            Kind::Silence => left_s.max(silence_s).min(grace_s),
            Kind::Hang => until_exchange_s + self.allowance_s(),
            // After the first report, the leader waits a third as long for the other side's.
            Kind::BrokenLink => until_exchange_s + link_timeout_s * 4.0 / 3.0,
            Kind::Slow { factor } => match self.slow_by_s(factor) {
                by_s if by_s <= self.allowance_s() => until_exchange_s + slow_steps * by_s,
                // Unlike a hung host it finishes, and so gets a second chance.
                by_s => {
                    let rejoin_grace_s = link_timeout_s.max(self.period_s() / 2.0);
                    until_exchange_s + self.allowance_s() + by_s.min(rejoin_grace_s)
                }
            },
        }
    }

    /// The time from a fault until the host may be replaced.
    pub(crate) fn replacement_s(&self, kind: Kind, left_s: f64) -> f64 {
        let grace_s = if kind == Kind::Silence { self.costs.grace_s } else { 0.0 };
        self.detection_s(kind, left_s).max(grace_s)
    }

    /// The time that every other group loses. The exchange restarts at the fence, which costs
    /// nothing if it had not yet begun.
    pub(crate) fn stall_s(&self, kind: Kind, left_s: f64) -> f64 {
        (self.detection_s(kind, left_s) + self.exchange_s() - left_s).max(0.0)
    }

    /// How long a host takes to receive its slice.
    pub(crate) fn resync_s(&self) -> f64 {
        let link_gb_s = self.costs.bulk_fraction * self.cluster.link_gbit / 8.0;
        self.cluster.slice_gb() / link_gb_s.min(self.costs.bulk_gb_s)
    }
}
