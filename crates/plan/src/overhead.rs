//! The inputs for what a step without faults costs.
//!
//! That is the sum of `host_s`, `commit_s` and `checks_s`, and of three derived parts:
//!
//! | Key in `[overhead]` | How it is derived |
//! |---|---|
//! | `exchange_s` | The gradient is on links of `link_gbit` for `slower_exchange_fraction` longer than in plain PyTorch. What the last of the `microbatches` does not hide counts, and so does `report_s`. |
//! | `device_s` | `device_gradients` times the gradient's size, and its two checksums. All at `memory_gb_s`. |
//! | `stored_sum_s` | A machine writes its share of three copies of the sum at `disk_gb_s`. By default one of them is written before the commit, and with `stored_sums = "sync"` all three. Only the last micro-batch's backward pass hides that. With `"trailing"` a whole step does. |

use serde::{Deserialize, Serialize};

/// The `[overhead]` table of a plan. `inputs.rs` says where each default comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Overhead {
    /// Python, between the last gradient and the next forward pass, while the device is idle.
    pub host_s: f64,
    /// The time from the last vote until the last host has heard of the commit.
    pub commit_s: f64,
    /// The sampled checks, spread over all steps.
    pub checks_s: f64,
    /// The collective in which a lane compares its checksums.
    pub report_s: f64,
    /// How much longer than plain PyTorch's all-reduce the gradient is on the links.
    pub slower_exchange_fraction: f64,
    /// The device memory that a step moves beyond plain PyTorch's, in gradients. The checksums of
    /// the backward passes come on top.
    pub device_gradients: f64,
    /// The wait for the exchange, beyond plain PyTorch's. It is derived unless it is set.
    pub exchange_s: Option<f64>,
    /// The device's time for checks and copies. It is derived unless it is set.
    pub device_s: Option<f64>,
    /// The wait for stored sums. It is derived unless it is set.
    pub stored_sum_s: Option<f64>,
}

impl Default for Overhead {
    fn default() -> Self {
        Self {
            host_s: 0.026,
            commit_s: 0.012,
            checks_s: 0.01,
            report_s: 0.002,
            slower_exchange_fraction: 0.15,
            device_gradients: 24.4,
            exchange_s: None,
            device_s: None,
            stored_sum_s: None,
        }
    }
}

impl Overhead {
    /// An overhead of which only the total is known.
    pub fn of(total_s: f64) -> Self {
        Self {
            host_s: 0.0,
            commit_s: 0.0,
            checks_s: 0.0,
            exchange_s: Some(total_s),
            device_s: Some(0.0),
            stored_sum_s: Some(0.0),
            ..Self::default()
        }
    }
}
