//! What a step and a fault cost under Spareline. `inputs.rs` says where each default comes from.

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
    /// The time in which the remaining groups abort their communicators and connect new ones.
    pub reconnect_s: f64,
    /// The time in which a group with a new host connects its own communicators.
    pub rendezvous_s: f64,
    /// The steps that a group misses on top of its resync, the one in flight included.
    pub rejoin_steps: f64,
    /// The fraction of a link's or a disk's bandwidth that a resync or a restore achieves.
    pub bulk_fraction: f64,
    /// The fraction of `link_gbit` that a state transfer achieves. With 0, groups resync in chunks.
    pub transfer_fraction: f64,
    /// The most state that one host takes in over TCP, in GB/s, however fast its link.
    pub bulk_gb_s: f64,
}

/// The `[overhead]` table of a plan: what Spareline adds to a step without faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Overhead {
    /// The exchange, beyond the all-reduce that plain PyTorch needs.
    pub exchange_s: f64,
    /// Python, between the last gradient and the next forward pass, while the device is idle.
    pub host_s: f64,
    /// The device's time for digests and for packing buckets.
    pub device_s: f64,
    /// The wait until the step's sum is on disk.
    pub stored_sum_s: f64,
    /// The time from the last vote until the last host has heard of the commit.
    pub commit_s: f64,
    /// The sampled checks, spread over all steps.
    pub checks_s: f64,
}

impl Overhead {
    /// An overhead of which only the total is known.
    pub fn of(total_s: f64) -> Self {
        Self {
            exchange_s: total_s,
            host_s: 0.0,
            device_s: 0.0,
            stored_sum_s: 0.0,
            commit_s: 0.0,
            checks_s: 0.0,
        }
    }

    /// The sum of the parts.
    pub fn total_s(&self) -> f64 {
        let Self { exchange_s, host_s, device_s, stored_sum_s, commit_s, checks_s } = self;
        exchange_s + host_s + device_s + stored_sum_s + commit_s + checks_s
    }
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            silence_s: 0.35,
            grace_s: 1.4,
            hang_s: 0.15,
            hang_steps: 0.125,
            link_timeout_s: 0.7,
            slow_steps: 5.0,
            failover_s: 0.4,
            gate_s: 1.4,
            reconnect_s: 4.0,
            rendezvous_s: 30.0,
            rejoin_steps: 1.0,
            bulk_fraction: 0.7,
            transfer_fraction: 0.7,
            bulk_gb_s: 1.9,
        }
    }
}

impl Default for Overhead {
    fn default() -> Self {
        Self {
            exchange_s: 0.025,
            host_s: 0.065,
            device_s: 0.015,
            stored_sum_s: 0.03,
            commit_s: 0.07,
            checks_s: 0.01,
        }
    }
}
