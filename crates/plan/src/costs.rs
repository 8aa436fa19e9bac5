//! What a fault costs under Spareline. `inputs.rs` says where each default comes from.
//!
//! | Event | Everyone waits for | Its group is out for |
//! |---|---|---|
//! | A worker crashes | an exchange that no pass hides; if a bucket had left, also `reconnect_s`, which begins only after the pass | the spare's warm-up and `warmup_passes`, `rendezvous_s`, the resync and `rejoin_steps`; with native process groups, also `start_s` |
//! | It falls silent | that, and `silence_s` less what was left of the step | that, after `grace_s` |
//! | It hangs | the longest of `hang_s`, `hang_steps` and what its group's eviction would cost | that, after it is noticed |
//! | It is slow | `slow_steps` slow steps, or two hangs if it is that slow; if it is not worth evicting, slow steps until they have cost as much as a swap | that, after it is noticed |
//! | It is late once | the delay; or, if that exceeds the limit for a hang, the limit and `reconnect_s` | the delay, the resync and `rejoin_steps` |
//! | A link to a peer breaks | four thirds of `link_timeout_s` | that, after it is noticed |
//! | A group returns | the transfer at `transfer_fraction` of `link_gbit`, two exchanges that no pass hides, and twice what half of `reconnect_s` takes beyond a step; nothing if that copy would be too slow, and chunks serve | `check_steps`, for which all wait with a `"constant"` batch |
//! | The leader falls silent | `failover_s`; a crash costs nothing | |
//! | Most coordinators are down | their return, and `gate_s` if they were restarted | |
//! | A lane is lost | the processes' start, the load, and the replay from the newest checkpoint | |
//!
//! A fault of one GPU takes a whole machine block of spares. While a block is borrowed from another
//! domain, every step pays `borrowed_link_s`. A replay loads its steps from the gradient log, and
//! recomputes them if there is no log or the disks are lost.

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
    /// Whether the leader waits for a late host until that has cost as much as evicting its group.
    pub weighs_evictions: bool,
    /// Whether a slow host that is not worth evicting is swapped for a spare
    /// once its delays have cost as much as the swap.
    pub swaps_slow_hosts: bool,
    /// The time from when the leader falls silent until the next leader commits.
    pub failover_s: f64,
    /// The time from the restart of a coordinator that restores the majority until the next commit.
    pub gate_s: f64,
    /// The time in which the remaining groups abort their communicators and connect new ones.
    pub reconnect_s: f64,
    /// The fraction of the evictions after which they must do that though no bucket had left.
    pub reconnect_fraction: f64,
    /// Whether a returning group connects while the others train. If not, all wait for half of
    /// `reconnect_s`.
    pub connects_beside_pass: bool,
    /// The passes that a new process runs before it may join.
    pub warmup_passes: f64,
    /// The time in which a group with a new host connects its own communicators.
    pub rendezvous_s: f64,
    /// The steps that a group misses on top of its resync, the one in flight included.
    pub rejoin_steps: f64,
    /// The steps in which a returning group is checked.
    pub check_steps: f64,
    /// The fraction of a link's or a disk's bandwidth that a resync or a restore achieves.
    pub bulk_fraction: f64,
    /// The fraction of `link_gbit` that a state transfer achieves. With 0, groups resync in chunks.
    pub transfer_fraction: f64,
    /// The most state that one host takes in over TCP, in GB/s, however fast its link.
    pub bulk_gb_s: f64,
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
            weighs_evictions: true,
            swaps_slow_hosts: true,
            failover_s: 0.4,
            gate_s: 1.4,
            reconnect_s: 4.0,
            reconnect_fraction: 0.1,
            connects_beside_pass: true,
            warmup_passes: 1.0,
            rendezvous_s: 30.0,
            rejoin_steps: 1.0,
            check_steps: 1.0,
            bulk_fraction: 0.7,
            transfer_fraction: 0.7,
            bulk_gb_s: 1.9,
        }
    }
}
