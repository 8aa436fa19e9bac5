//! A finding that a host is slow, and how long the leader remembers one.

use std::time::Duration;

use spareline_protocol::{HostId, StepPhase};

use crate::run_state::{Cause, Evidence, Fault};

/// Each swap that has not helped makes the next wait for this many times the delay.
pub(super) const BACK_OFF_FACTOR: u32 = 4;
/// A successor is watched for that many times the steps of the verdict, and this many more.
const WATCH_STEPS_MIN: u64 = 20;
/// A back-off ends once its delay has been away for this many steps.
pub(super) const BACK_OFF_MEMORY_STEPS: u64 = 200;

/// A host whose delays have cost more than a swap.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    /// The host.
    pub host: HostId,
    /// The phase in which it has cost most.
    pub phase: StepPhase,
    /// For how long commits have waited for its machine.
    pub cost: Duration,
    /// Whether the leader holds back, because the last swap for this delay has not helped.
    pub is_put_off: bool,
    /// How many steps it has delayed, and how many have passed meanwhile.
    pub(super) offences: u32,
    pub(super) steps: u64,
    pub(super) per_step: Duration,
    pub(super) price: Duration,
    /// By how many seconds the run would be ahead if the group had left at the verdict.
    pub(super) forgone_s: f64,
}

impl Verdict {
    /// What the log is told.
    pub(crate) fn fault(&self, has_successor: bool) -> Fault {
        let Self { host, phase, cost, offences: steps, price, .. } = *self;
        let evidence = Evidence::Delayed { phase, steps, cost, price, has_successor };
        Fault { host, cause: Cause::Slow, evidence }
    }

    /// Within how many steps the same delay would surely get a verdict again.
    pub(super) fn steps_to_watch(&self) -> u64 {
        self.steps * u64::from(BACK_OFF_FACTOR) + WATCH_STEPS_MIN
    }

    /// Whether this delay is clearly smaller or larger than an earlier one, or like it.
    pub(super) fn compare(&self, earlier: &Self) -> std::cmp::Ordering {
        let (now, then) = (self.per_step * 2, earlier.per_step);
        now.clamp(then, then * 3).cmp(&now).reverse()
    }
}
