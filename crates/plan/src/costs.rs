//! What a fault costs. Every figure that the planner takes from Spareline itself is here.

use serde::{Deserialize, Serialize};

/// The `[costs]` table of a plan: how long Spareline takes to detect and recover from faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// How long a host that holds up the step may be silent before its group is fenced.
    pub silence_s: f64,
    /// How long it may be silent before a spare takes its slot.
    pub grace_s: f64,
    /// A host counts as hung once it is late by this long and by `hang_steps`.
    pub hang_s: f64,
    /// The same limit as a fraction of the step time.
    pub hang_steps: f64,
    /// How long a host waits for a peer before it reports the link, and how long the run waits for
    /// a group that has just rejoined.
    pub link_timeout_s: f64,
    /// A slow host that stays under the limit for a hang is tolerated for this many steps.
    pub slow_steps: f64,
    /// The time from when the leader falls silent until the next leader commits.
    pub failover_s: f64,
    /// The time from the restart of a coordinator that restores the majority until the next commit.
    pub gate_s: f64,
    /// The steps that a group misses on top of its resync, the one in flight included.
    pub rejoin_steps: f64,
    /// The fraction of a link's or a disk's bandwidth that a resync or a restore achieves.
    pub bulk_fraction: f64,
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
            link_timeout_s: 0.7,
            slow_steps: 5.0,
            // Measured: `scenarios/pauses.toml`.
            failover_s: 0.4,
            gate_s: 1.4,
            // Measured: in `scenarios/one-group.toml` a killed host's group misses one step.
            rejoin_steps: 1.0,
            // Measured: 65 to 91% for a resync, and 49 to 80% for a restore.
            bulk_fraction: 0.7,
            // Measured: 1.3 to 2.4 GB/s for a slice of 8 GB on loopback, without TLS.
            bulk_gb_s: 1.9,
            step_overhead_s: None,
        }
    }
}
