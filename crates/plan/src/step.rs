//! What a step without faults costs under Spareline: time, memory and writes to the drives.

use serde::Serialize;
use spareline_protocol::StoredSumsMode;

use crate::{Plan, ProcessGroups, units::DAY_S};

/// The share of a pass that is its backward pass.
const BACKWARD_FRACTION: f64 = 2.0 / 3.0;
/// Two hosts of the lane store each stripe of a sum, and so does one outside it.
const SUM_COPIES: f64 = 3.0;
/// A commit needs one copy, of which each of the two hosts writes a different half first.
const COPIES_BEFORE_COMMIT: f64 = 1.0;
/// The check for edits reads the gradient after the last backward pass, and again in `run.step`.
const CHECKSUMS: f64 = 2.0;
/// The default `sample_share`.
const CHECKS_FRACTION: f64 = 0.002;
/// The gradients that a host keeps in pinned CPU memory.
const PINNED_GRADIENTS: f64 = 3.0;
const SHARD_COPIES: f64 = 2.0;
/// What a host keeps free for the communicators that a fault needs.
const HEADROOM_GB: f64 = 1.6;

/// What Spareline adds to a step. The parts are those of [`crate::Overhead`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[expect(missing_docs)]
pub struct StepParts {
    pub passes_s: f64,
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
    /// What Spareline pins of each machine's CPU memory.
    pub pinned_gb: f64,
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
        let Self { passes_s, exchange_s, host_s, device_s, stored_sum_s, commit_s, checks_s } =
            self;
        passes_s + exchange_s + host_s + device_s + stored_sum_s + commit_s + checks_s
    }
}

impl Plan {
    /// What Spareline adds to a step without faults.
    pub fn step_parts(&self) -> StepParts {
        let Self { cluster, overhead, .. } = self;
        let moved_gb = (overhead.device_gradients + CHECKSUMS) * cluster.gradient_gb();
        // The slowest of n exponentially distributed times is about ln n - 0.42 deviations above
        // their mean. Such a tail fits the hosts of journal/the-second-table.md.
        let hosts = f64::from(cluster.groups) * f64::from(cluster.hosts_per_group);
        let slowest_s = overhead.host_spread_s * (hosts.ln() - 0.42).max(0.0);
        StepParts {
            passes_s: overhead.passes_s.unwrap_or_else(|| self.longer_passes_s()),
            exchange_s: overhead.exchange_s.unwrap_or_else(|| self.longer_exchange_s()),
            host_s: overhead.host_s + slowest_s,
            device_s: overhead.device_s.unwrap_or(moved_gb / cluster.memory_gb_s),
            stored_sum_s: overhead.stored_sum_s.unwrap_or_else(|| self.wait_for_disks_s()),
            commit_s: overhead.commit_s,
            checks_s: overhead.checks_s.unwrap_or(CHECKS_FRACTION * cluster.step_s),
        }
    }

    /// A gradient is final only in the last micro-batch, so no earlier one can hide its way.
    pub(crate) fn last_backward_s(&self) -> f64 {
        BACKWARD_FRACTION * self.cluster.step_s / f64::from(self.cluster.microbatches)
    }

    fn longer_passes_s(&self) -> f64 {
        let Self { cluster, overhead, .. } = self;
        let (collective_s, refused) = match cluster.process_groups {
            ProcessGroups::Proxy => (overhead.proxy_collective_s, cluster.fast_kernels_fraction),
            ProcessGroups::Native => (overhead.native_collective_s, 0.0),
        };
        let python_s = overhead.hooks_s + cluster.collectives_per_step * collective_s;
        cluster.host_bound_fraction * python_s + refused * cluster.step_s
    }

    fn longer_exchange_s(&self) -> f64 {
        let exposed = |all_s: f64, buckets: f64| {
            (all_s - self.last_backward_s()).max(all_s * buckets / self.buckets())
        };
        let plain_s = exposed(self.all_reduce_s(), 1.0) + self.round_trip_s();
        let own_s = exposed(self.ordered_exchange_s(), self.buckets_after_the_pass());
        // The report, and the vote with its answer, each go to the farthest site and back.
        let messages_s = self.overhead.report_s + 2.0 * self.round_trip_s();
        (own_s - plain_s).max(0.0) + messages_s
    }

    fn wait_for_disks_s(&self) -> f64 {
        let Self { cluster, faults, .. } = self;
        let write_s = self.sums_per_machine_gb() / cluster.disk_gb_s;
        let backlog_s = (write_s - cluster.step_s).max(0.0);
        let machines =
            (cluster.hosts() - cluster.spares()) as f64 / f64::from(cluster.hosts_per_machine);
        // By default a stall shows only if it strikes both machines that write a stripe.
        let (copies, stalling_at_once) = match cluster.stored_sums {
            StoredSumsMode::Sync => (SUM_COPIES, 1.0),
            StoredSumsMode::Auto => (COPIES_BEFORE_COMMIT, 2.0),
            StoredSumsMode::Trailing | StoredSumsMode::Off => return backlog_s,
        };
        let unstalled = 1.0 - faults.disk_stall_fraction.powf(stalling_at_once);
        let stall_s = faults.disk_stall_s * (1.0 - unstalled.powf(machines / stalling_at_once));
        let hidden_s = self.last_backward_s().max(self.ordered_exchange_s());
        (write_s * copies / SUM_COPIES - hidden_s).max(backlog_s) + self.overhead.sync_s + stall_s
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
            pinned_gb: PINNED_GRADIENTS
                * cluster.gradient_gb()
                * f64::from(cluster.hosts_per_machine),
            sent_gb: self.sent_gb(),
            written_tb_per_day: written_tb,
            drive_writes_per_day: written_tb * 1e3 / cluster.disk_gb,
        }
    }

    fn sent_gb(&self) -> f64 {
        let groups = f64::from(self.cluster.groups);
        2.0 * (groups - 1.0) / groups * self.cluster.gradient_gb()
    }

    fn sums_per_machine_gb(&self) -> f64 {
        let cluster = &self.cluster;
        match cluster.stored_sums {
            StoredSumsMode::Off => 0.0,
            _ => SUM_COPIES * self.state_per_machine_gb() * cluster.gradient_fraction,
        }
    }

    /// A machine's share of one copy of the state, if all machines that train share it evenly.
    fn state_per_machine_gb(&self) -> f64 {
        let cluster = &self.cluster;
        cluster.slice_gb() * f64::from(cluster.hosts_per_machine) / f64::from(cluster.groups)
    }
}
