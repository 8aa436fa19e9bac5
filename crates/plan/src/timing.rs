//! How long a step, the detection of a fault and a resync take, given a plan's costs.

use spareline_protocol::{GlobalBatch, Timeouts};

use crate::{Costs, Kind, Plan, ProcessGroups};

/// A host that lengthens the step by less than this fraction is never evicted as a straggler.
const TOLERATED_STEPS: f64 = 0.25;
/// A host that lengthens the step by less than this fraction is never swapped.
const UNNOTICED_STEPS: f64 = 0.03;
/// One group's failure may delay a step by this long.
const STALL_MAX_S: f64 = 30.0;

impl Plan {
    /// The time from one commit to the next.
    pub(crate) fn period_s(&self) -> f64 {
        self.cluster.step_s + self.step_parts().total_s()
    }

    fn exchange_s(&self) -> f64 {
        let parts = self.step_parts();
        self.all_reduce_s() + parts.total_s() - parts.passes_s
    }

    /// What the remaining groups lose on average if an eviction comes with so much of the step left.
    fn reconnect_s(&self, left_s: f64) -> f64 {
        let Costs { reconnect_s, reconnect_fraction, .. } = self.costs;
        let has_sent = left_s <= self.last_backward_s() + self.step_parts().total_s();
        let fraction = if has_sent { 1.0 } else { reconnect_fraction };
        fraction * reconnect_s + (1.0 - fraction) * self.overlap_s()
    }

    /// What a round loses if it exchanges only after the pass, as a lane's first does.
    fn overlap_s(&self) -> f64 {
        self.ordered_exchange_s().min(self.last_backward_s())
    }

    /// What the whole run loses if one group leaves, and is back so much later.
    fn change_s(&self, out_s: f64) -> f64 {
        let missed_s = (out_s + self.resync_s() + self.rejoin_s()) / f64::from(self.cluster.groups);
        self.costs.reconnect_s + self.return_s() + missed_s
    }

    /// How late a host may be before its group is fenced, which loses about two of its steps.
    pub(crate) fn allowance_s(&self) -> f64 {
        let steps = self.costs.hang_steps.max(2.0 / f64::from(self.cluster.groups));
        let limit_s = self.costs.hang_s.max(steps * self.period_s());
        if self.costs.weighs_evictions {
            limit_s.max(
                self.change_s(0.0).min(STALL_MAX_S - self.costs.reconnect_s - self.exchange_s()),
            )
        } else {
            limit_s
        }
    }

    pub(crate) fn slow_by_s(&self, factor: f64) -> f64 {
        (factor - 1.0).max(0.0) * (self.period_s() - self.exchange_s()).max(0.0)
    }

    /// Whether a slow host costs the others less than its group is worth, and so stays.
    pub(crate) fn tolerates(&self, factor: f64) -> bool {
        let worth = (1.0 / f64::from(self.cluster.groups.max(2) - 1)).max(TOLERATED_STEPS);
        self.slow_by_s(factor) <= (worth * self.period_s()).min(self.allowance_s())
    }

    /// For how long a slow host that is not worth evicting keeps its slot.
    pub(crate) fn borne_s(&self, factor: f64) -> f64 {
        let by_s = self.slow_by_s(factor);
        if self.costs.swaps_slow_hosts && by_s > UNNOTICED_STEPS * self.period_s() {
            let steps = (self.change_s(self.warmup_s()) / by_s).max(self.costs.slow_steps);
            steps * (self.period_s() + by_s)
        } else {
            f64::INFINITY
        }
    }

    /// The time from a fault until the leader has fenced the host, if `left_s` of the step
    /// remained.
    fn detection_s(&self, kind: Kind, left_s: f64) -> f64 {
        let Costs { silence_s, grace_s, link_timeout_s, slow_steps, .. } = self.costs;
        let until_exchange_s = (left_s - self.exchange_s()).max(0.0);
        match kind {
            Kind::Crash => 0.0,
            Kind::Silence => left_s.max(silence_s).min(grace_s),
            Kind::Hang | Kind::Delay => until_exchange_s + self.allowance_s(),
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

    /// The time that every other group loses. NCCL connects a communicator when it is first used,
    /// so the rest of the pass hides none of that.
    pub(crate) fn stall_s(&self, kind: Kind, left_s: f64) -> f64 {
        let detection_s = self.detection_s(kind, left_s);
        let redone_s =
            (detection_s + self.exchange_s()).max(left_s) + self.reconnect_s(left_s - detection_s);
        // A stand-in begins the lost group's pass once it has finished its own.
        let stand_in_s = match self.cluster.global_batch {
            GlobalBatch::Elastic => 0.0,
            _ => (detection_s + self.exchange_s()).max(left_s) + self.further_pass_s(),
        };
        redone_s.max(stand_in_s) - left_s
    }

    /// No exchange overlaps a stand-in's passes.
    fn further_pass_s(&self) -> f64 {
        self.cluster.step_s + self.all_reduce_s()
    }

    /// What a step grows by while so many groups compute the batches of all.
    pub(crate) fn others_share_s(&self, training: usize) -> f64 {
        let absent = u64::from(self.cluster.groups) - training as u64;
        let most = |pieces: u32| (absent * u64::from(pieces)).div_ceil(training as u64) as f64;
        let microbatches = self.cluster.microbatches;
        match self.cluster.global_batch {
            GlobalBatch::Elastic => 0.0,
            GlobalBatch::Constant => most(1) * self.further_pass_s(),
            GlobalBatch::Balanced => {
                most(microbatches) * self.cluster.step_s / f64::from(microbatches)
            }
        }
    }

    /// The time from when a group's processes are up and have their slots until it can compute.
    pub(crate) fn set_up_s(&self) -> f64 {
        let passes_s = self.costs.warmup_passes * self.cluster.step_s;
        self.cluster.spare_warmup_s + self.costs.rendezvous_s + passes_s
    }

    /// The time from when a spare is given a slot until its group can compute.
    pub(crate) fn warmup_s(&self) -> f64 {
        match self.cluster.process_groups {
            ProcessGroups::Proxy => self.set_up_s(),
            ProcessGroups::Native => self.cluster.start_s + self.set_up_s(),
        }
    }

    /// How long a host takes to receive its slice over its part of the machine's Ethernet.
    pub(crate) fn slice_over_tcp_s(&self) -> f64 {
        let link_gb_s =
            self.cluster.ethernet_gbit / 8.0 / f64::from(self.cluster.hosts_per_machine);
        self.cluster.slice_gb() / (self.costs.bulk_fraction * link_gb_s).min(self.costs.bulk_gb_s)
    }

    /// How long all groups wait for a transfer to a returning one, if that gets the state so.
    ///
    /// The sum travels with the slice. To connect each pair of the new communicator is taken to be
    /// half of a reconnect, even if that is for one direction only.
    pub(crate) fn transfer_s(&self) -> Option<f64> {
        let link_gb_s = self.costs.transfer_fraction * self.cluster.link_gbit / 8.0;
        let copy_s = (self.cluster.slice_gb() + self.cluster.gradient_gb()) / link_gb_s;
        let limit_s = Timeouts::default().transfer.as_secs_f64().max(self.period_s());
        let connect_s = self.costs.reconnect_s / 2.0;
        let wait_s = match self.costs.connects_beside_pass {
            true => 2.0 * ((connect_s - self.cluster.step_s).max(0.0) + self.overlap_s()),
            false => connect_s,
        };
        (copy_s <= limit_s).then_some(copy_s + wait_s)
    }

    /// The steps of a returning group's check for which all wait, and those that only it misses.
    /// A whole batch that another group must compute meanwhile leaves a trial nothing to gain.
    fn check_steps(&self) -> (f64, f64) {
        match self.cluster.global_batch {
            GlobalBatch::Constant => (self.costs.check_steps, 0.0),
            GlobalBatch::Elastic | GlobalBatch::Balanced => (0.0, self.costs.check_steps),
        }
    }

    /// How long all groups wait for a group that returns.
    pub(crate) fn return_s(&self) -> f64 {
        self.transfer_s().unwrap_or(0.0) + self.check_steps().0 * self.cluster.step_s
    }

    /// How long a group that has the state stays out.
    pub(crate) fn rejoin_s(&self) -> f64 {
        (self.costs.rejoin_steps + self.check_steps().1) * self.period_s()
    }

    /// How long a host takes to receive its slice from its peers. For a transfer that is the step
    /// in which its communicator starts, and the others' wait is counted apart.
    pub(crate) fn resync_s(&self) -> f64 {
        self.transfer_s().map_or(self.slice_over_tcp_s(), |_| self.period_s())
    }
}
