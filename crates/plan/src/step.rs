//! What a step without faults costs under Spareline: time, memory and writes to the drives.

use serde::Serialize;
use spareline_protocol::StoredSumsMode;

use crate::{Plan, units::DAY_S};

/// The share of a pass that is its backward pass.
const BACKWARD_FRACTION: f64 = 2.0 / 3.0;
/// Two hosts of the lane store each stripe of a sum, and so does one outside it.
const SUM_COPIES: f64 = 3.0;
/// A commit needs one copy, of which each of the two hosts writes a different half first.
const COPIES_BEFORE_COMMIT: f64 = 1.0;
/// The check for edits reads the gradient after the last backward pass, and again in `run.step`.
const CHECKSUMS: f64 = 2.0;
const SHARD_COPIES: f64 = 2.0;
/// What a host keeps free for the communicators that a fault needs.
const HEADROOM_GB: f64 = 1.6;

/// What Spareline adds to a step. The parts are those of [`crate::Overhead`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[expect(missing_docs)]
pub struct StepParts {
    pub exchange_s: f64,
    pub host_s: f64,
    pub device_s: f64,
    pub stored_sum_s: f64,
    pub commit_s: f64,
    pub checks_s: f64,
}

/// What a run asks of its hardware.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Footprint {
    /// One accelerator's part of the state, which can be sharded only inside its group.
    pub state_gb: f64,
    /// What Spareline adds to each accelerator's memory: the staged sum, and headroom.
    pub extra_device_gb: f64,
    /// What one host sends to other groups in a step.
    pub sent_gb: f64,
    /// The stored sums and checkpoints that one machine writes in a day.
    pub written_tb_per_day: f64,
    /// The same, in units of the machine's disks.
    pub drive_writes_per_day: f64,
}

impl StepParts {
    /// The sum of the parts.
    pub fn total_s(&self) -> f64 {
        let Self { exchange_s, host_s, device_s, stored_sum_s, commit_s, checks_s } = self;
        exchange_s + host_s + device_s + stored_sum_s + commit_s + checks_s
    }
}

impl Plan {
    /// What Spareline adds to a step without faults.
    pub fn step_parts(&self) -> StepParts {
        let Self { cluster, overhead, .. } = self;
        // A gradient is final only in the last micro-batch, so no earlier one can hide its way.
        let hidden_s = BACKWARD_FRACTION * cluster.step_s / f64::from(cluster.microbatches);
        let exposed = |seconds: f64| (seconds - hidden_s).max(0.0);
        let plain_s = self.all_reduce_s();
        let slower_s =
            exposed(plain_s * (1.0 + overhead.slower_exchange_fraction)) - exposed(plain_s);
        let moved_gb = (overhead.device_gradients + CHECKSUMS) * cluster.gradient_gb();
        let write_s = self.sums_per_machine_gb() / cluster.disk_gb_s;
        let stored_sum_s = match cluster.stored_sums {
            StoredSumsMode::Sync => exposed(write_s),
            StoredSumsMode::Auto => {
                exposed(write_s * COPIES_BEFORE_COMMIT / SUM_COPIES).max(write_s - cluster.step_s)
            }
            StoredSumsMode::Trailing | StoredSumsMode::Off => (write_s - cluster.step_s).max(0.0),
        };
        StepParts {
            exchange_s: overhead.exchange_s.unwrap_or(overhead.report_s + slower_s),
            host_s: overhead.host_s,
            device_s: overhead.device_s.unwrap_or(moved_gb / cluster.memory_gb_s),
            stored_sum_s: overhead.stored_sum_s.unwrap_or(stored_sum_s),
            commit_s: overhead.commit_s,
            checks_s: overhead.checks_s,
        }
    }

    pub(crate) fn footprint(&self) -> Footprint {
        let cluster = &self.cluster;
        let saved_gb = match cluster.checkpoint_every_steps {
            0 => 0.0,
            steps => SHARD_COPIES * self.state_per_machine_gb() / steps as f64,
        };
        let written_tb = (self.sums_per_machine_gb() + saved_gb) / 1e3 * DAY_S / self.period_s();
        Footprint {
            state_gb: cluster.slice_gb(),
            extra_device_gb: cluster.gradient_gb() + HEADROOM_GB,
            sent_gb: self.sent_gb(),
            written_tb_per_day: written_tb,
            drive_writes_per_day: written_tb * 1e3 / cluster.disk_gb,
        }
    }

    /// How long plain PyTorch's gradient is on the links.
    pub(crate) fn all_reduce_s(&self) -> f64 {
        self.sent_gb() * 8.0 / self.cluster.link_gbit
    }

    fn sent_gb(&self) -> f64 {
        let groups = f64::from(self.cluster.groups);
        2.0 * (groups - 1.0) / groups * self.cluster.gradient_gb()
    }

    fn sums_per_machine_gb(&self) -> f64 {
        let cluster = &self.cluster;
        match cluster.stored_sums {
            StoredSumsMode::Off => 0.0,
            _ => {
                SUM_COPIES * self.state_per_machine_gb() * cluster.gradient_gb()
                    / cluster.slice_gb()
            }
        }
    }

    /// A machine's share of one copy of the state, if all machines that train share it evenly.
    fn state_per_machine_gb(&self) -> f64 {
        let cluster = &self.cluster;
        cluster.slice_gb() * f64::from(cluster.hosts_per_machine) / f64::from(cluster.groups)
    }
}
