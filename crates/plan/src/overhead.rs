//! The inputs for what a step without faults costs.
//!
//! That is the sum of `commit_s`, of the slowest host's `host_s`, and of five derived parts:
//!
//! | Key in `[overhead]` | How it is derived |
//! |---|---|
//! | `passes_s` | `hooks_s` and the cost of each collective, as far as the accelerator waits for Python (`host_bound_fraction`). With proxies, also the gain of the refused kernels. |
//! | `exchange_s` | `network.rs` says how long the gradient is on the links, here and in plain PyTorch. The last of the `microbatches` hides all buckets but the last, and the later stages of a few before it. `report_s` comes on top. |
//! | `device_s` | `device_gradients` times the gradient's size, and its two checksums. All at `memory_gb_s`. |
//! | `stored_sum_s` | A machine writes its share of three copies of the sum at `disk_gb_s`. By default one of them is written before the commit, and with `stored_sums = "sync"` all three. The exchange or the last backward pass hides that, but not `sync_s` or a stalled disk. With `"trailing"` a whole step hides it. |
//! | `checks_s` | The sampled checks take 0.2% of a step. |

use serde::{Deserialize, Serialize};

/// The `[overhead]` table of a plan. `inputs.rs` says where each default comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Overhead {
    /// Python, between the last gradient and the next forward pass, while the device is idle.
    pub host_s: f64,
    /// The standard deviation of that among the hosts. A step waits for the slowest of all.
    pub host_spread_s: f64,
    /// Python in the backward passes of a step.
    pub hooks_s: f64,
    /// The Python that a proxy adds to one collective inside a group.
    pub proxy_collective_s: f64,
    /// The same with native process groups.
    pub native_collective_s: f64,
    /// The time from the last vote until the last host has heard of the commit.
    pub commit_s: f64,
    /// The time from the whole sum until the gradient log has it, on disks that keep up.
    pub sync_s: f64,
    /// The size of the buckets in which the gradient travels.
    pub bucket_gb: f64,
    /// Whether a stage of the exchange waits only for the groups that send in it. In the version that
    /// `journal/the-second-table.md` measured, each stage waited for the farthest site.
    pub sparse_stages: bool,
    /// Whether the stages of different buckets use their links at the same time.
    pub overlapping_stages: bool,
    /// The collective in which a lane compares its checksums.
    pub report_s: f64,
    /// How much longer than plain PyTorch's all-reduce the gradient is on the links.
    pub slower_exchange_fraction: f64,
    /// The device memory that a step moves beyond plain PyTorch's, in gradients. The checksums of
    /// the backward passes come on top.
    pub device_gradients: f64,
    /// What the passes take beyond plain PyTorch's. It is derived unless it is set.
    pub passes_s: Option<f64>,
    /// The wait for the exchange, beyond plain PyTorch's. It is derived unless it is set.
    pub exchange_s: Option<f64>,
    /// The device's time for checks and copies. It is derived unless it is set.
    pub device_s: Option<f64>,
    /// The wait for stored sums. It is derived unless it is set.
    pub stored_sum_s: Option<f64>,
    /// The sampled checks, spread over all steps. It is derived unless it is set.
    pub checks_s: Option<f64>,
}

impl Default for Overhead {
    fn default() -> Self {
        Self {
            host_s: 0.031,
            host_spread_s: 0.003,
            hooks_s: 0.135,
            proxy_collective_s: 570e-6,
            native_collective_s: 48e-6,
            commit_s: 0.012,
            sync_s: 0.002,
            bucket_gb: 0.067,
            sparse_stages: true,
            overlapping_stages: true,
            report_s: 0.002,
            slower_exchange_fraction: 0.15,
            device_gradients: 19.0,
            passes_s: None,
            exchange_s: None,
            device_s: None,
            stored_sum_s: None,
            checks_s: None,
        }
    }
}

impl Overhead {
    /// An overhead of which only the total is known.
    pub fn of(total_s: f64) -> Self {
        Self {
            host_s: 0.0,
            host_spread_s: 0.0,
            commit_s: 0.0,
            checks_s: Some(0.0),
            passes_s: Some(0.0),
            exchange_s: Some(total_s),
            device_s: Some(0.0),
            stored_sum_s: Some(0.0),
            ..Self::default()
        }
    }
}
