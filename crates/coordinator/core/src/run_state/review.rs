//! What the log says about doubtful batches: which are being checked, and which were skipped.

use std::fmt;

use serde::{Deserialize, Serialize};
use spareline_protocol::{Check, Generation, GroupId, GroupSet, Step};

/// The skip budget is a share of the batches of this many steps.
pub const SKIP_WINDOW_STEPS: u64 = 1_000;
/// The range of usual norms forgets an extreme value over about this many steps.
const NORM_RANGE_STEPS: f64 = 100.0;
/// The means of the loss and of the gradient norm cover about this many steps.
const MEAN_STEPS: f64 = 16.0;

/// What the leader has decided about the gradients of the step in flight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Review {
    /// The next round computes these batches again, and commits nothing.
    Check(Vec<Check>),
    /// The same, for batches that nothing has made doubtful.
    Sample {
        /// Every participant computes one batch.
        checks: Vec<Check>,
        /// How many steps later this sample would have been due.
        early_by: u64,
    },
    /// The checks are over, and the step goes on. The entry's membership names any host at fault.
    /// If it names none, the groups that it leaves out are checked when they are back.
    Close {
        /// The groups whose gradients another group has confirmed.
        confirmed: GroupSet,
        /// The groups whose batches gave another gradient wherever they were computed.
        inconclusive: GroupSet,
    },
    /// Every participant computes the step again, after a back-off.
    Retry,
    /// These groups' current batches will never be used. The step is computed with their next.
    Skip(Vec<(GroupId, SkipReason)>),
    /// These batches have failed on two groups, and the step goes on without their groups.
    Defer(Vec<DeferredSkip>),
    /// These groups failed a pass before the run paused. They start the step afresh.
    Restart(GroupSet),
}

/// A batch that is skipped once the group that confirmed its failure has shown that it is sound.
/// That group shows it by taking part in the next step, so no step has to wait for a test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredSkip {
    /// The step in which the batch failed.
    pub step: Step,
    /// The group whose batch it is, and the group that failed on it too.
    pub check: Check,
    /// How it failed.
    pub reason: SkipReason,
}

/// Why a batch was skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SkipReason {
    /// Its gradient was not finite on two groups that could compute other batches.
    NotFinite,
    /// It raised an exception, or was too slow to load, on two such groups.
    Raised,
    /// The step failed for as long as it was retried, and no group could show a sound result.
    KeptFailing,
    /// The step's gradients were finite, but their sum was not.
    Overflow,
    /// The step's loss was above the limit of the run's policy.
    Loss,
    /// The step's gradient norm was above the limit of the run's policy.
    GradNorm,
}

impl fmt::Display for SkipReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NotFinite => "its gradient was not finite on two machines",
            Self::Raised => "it raised an exception or timed out on two machines",
            Self::KeptFailing => "it failed in every retry of its step",
            Self::Overflow => "the gradients of its step added up to infinity",
            Self::Loss => "the loss of its step was above the limit",
            Self::GradNorm => "the gradient norm of its step was above the limit",
        })
    }
}

/// A batch that will never be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedBatch {
    /// The step that it would have gone into.
    pub step: Step,
    /// The group whose batch it was.
    pub group: GroupId,
    /// Its number among that group's batches.
    pub batch: u64,
    /// Why it was skipped.
    pub reason: SkipReason,
}

impl fmt::Display for SkippedBatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step, group, batch, reason } = self;
        write!(f, "batch {batch} of {group} at step {step}: {reason}")
    }
}

/// What recent steps were like. Outliers and spikes are measured against this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    /// The smallest and the largest norm that one batch's gradient has had lately.
    pub batch_norms: Option<(f64, f64)>,
    /// The mean loss.
    pub loss: Option<f64>,
    /// The mean of each step's largest norm.
    pub grad_norm: Option<f64>,
}

impl Baseline {
    /// The figures of a single step.
    pub fn of_step(batch_norms: Option<(f64, f64)>, loss: Option<f32>) -> Self {
        Self { batch_norms, loss: loss.map(f64::from), grad_norm: batch_norms.map(|it| it.1) }
    }

    /// Takes in the same figures for a step that has committed.
    pub(super) fn update(&mut self, step: Self) {
        let towards = |old: f64, new: f64, steps| old + (new - old) / steps;
        if let Some((low, high)) = step.batch_norms {
            let (lowest, highest) = self.batch_norms.unwrap_or((low, high));
            // The upper end falls by the 128th root of its excess. It would otherwise take a thousand
            // steps to forget one large outlier, and gross errors would pass meanwhile. Unlike a
            // logarithm, a square root has the same bits on every coordinator.
            let fallen = match highest > high && high > 0.0 {
                true => highest * (0..7).fold(high / highest, |ratio, _| ratio.sqrt()),
                false => highest,
            };
            self.batch_norms =
                Some((towards(lowest, low, NORM_RANGE_STEPS).min(low), fallen.max(high)));
        }
        for (mean, new) in [(&mut self.loss, step.loss), (&mut self.grad_norm, step.grad_norm)] {
            if let Some(new) = new.filter(|it| it.is_finite()) {
                *mean = Some(towards(mean.unwrap_or(new), new, MEAN_STEPS));
            }
        }
    }
}

/// How much checking the run has done, for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckCounts {
    /// Batches that were computed again in order to compare the result.
    pub recomputed: u64,
    /// Checked batches for which no two machines agreed.
    pub inconclusive: u64,
    /// Times that every participant had to compute a step again after a back-off.
    pub retries: u64,
    /// Times that a host was caught computing a wrong or non-finite gradient.
    pub caught: u64,
}

/// The run state's record of checks and retries. The skipped batches are in the step log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reviews {
    /// What the round in flight checks. It is empty in an ordinary round.
    pub checks: Vec<Check>,
    /// How often the passes of the step in flight have been started over, by a retry or a skip.
    pub retry: u32,
    /// How often the step in flight has been retried since a batch of it was last skipped.
    pub back_offs: u32,
    /// The generation in which the first of those retries was decided.
    pub failing_since: Generation,
    /// The skips that wait for the next step. Their groups sit out until then.
    pub deferred: Vec<DeferredSkip>,
    /// The last step that was sampled.
    pub sampled_at: Step,
    /// By how many steps that sample was brought forward. The next one is as much later.
    pub sampled_early_by: u64,
    /// The step of the latest checks, if they found gradients that differ and no host to blame.
    pub unexplained_at: Option<Step>,
    /// How many of the skipped batches date from before the run was last resumed. They no longer
    /// count against the budget, because an operator has seen them.
    pub forgiven_skips: usize,
    /// What recent steps were like.
    pub baseline: Baseline,
    /// The totals over the whole run.
    pub counts: CheckCounts,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_outlier_is_forgotten_within_a_few_hundred_steps() {
        let mut baseline = Baseline::default();
        for norm in [1e6, 0.0].into_iter().chain([1.0; 300]) {
            baseline.update(Baseline::of_step(Some((norm, norm)), None));
        }
        assert!(baseline.batch_norms.is_some_and(|(_, highest)| (1.0..5.0).contains(&highest)));
    }
}
