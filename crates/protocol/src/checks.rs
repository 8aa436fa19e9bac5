//! How a run tells a bad batch from a bad machine: what hosts report of each pass, and the settings.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Refusal, Step};

/// The table `[run.checks]`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheckPolicy {
    /// The largest share of any 1,000 steps' batches that may be skipped. The run halts beyond it.
    pub skip_budget: f64,
    /// A batch is recomputed if its gradient's norm is this many times larger or smaller than any
    /// recent one. 0 turns that off.
    pub outlier_factor: f64,
    /// The share of the run's time that is spent on recomputing sampled steps. 0 turns that off.
    pub sample_share: f64,
    /// Two gradients of one batch agree if they differ by at most this share of their norm. It is all
    /// the noise that a run may have. The default [depends on the kernels](Self::tolerance_for).
    pub tolerance: Option<f64>,
    /// A step is skipped if its loss is above this.
    pub max_loss: Option<f64>,
    /// A step is skipped if its loss is more than this many times the recent mean.
    pub loss_spike_factor: Option<f64>,
    /// A step is skipped if the gradient of one of its batches has a norm above this.
    pub max_grad_norm: Option<f64>,
    /// A step is skipped if the largest such norm is more than this many times the recent mean.
    pub grad_norm_spike_factor: Option<f64>,
}

impl Default for CheckPolicy {
    fn default() -> Self {
        Self {
            skip_budget: 0.01,
            outlier_factor: 10.0,
            sample_share: 0.002,
            tolerance: None,
            max_loss: None,
            loss_spike_factor: None,
            max_grad_norm: None,
            grad_norm_spike_factor: None,
        }
    }
}

/// [`CheckPolicy::validate`] refuses NaN, so every policy in use equals itself.
impl Eq for CheckPolicy {}

impl CheckPolicy {
    /// The tolerance in force. Noise moves the norm of a healthy mixture of experts by up to 1%.
    pub fn tolerance_for(&self, may_be_noisy: bool) -> f64 {
        self.tolerance.unwrap_or(if may_be_noisy { 0.05 } else { 0.01 })
    }

    pub(crate) fn validate(&self) -> Result<(), Refusal> {
        type Range = (fn(f64) -> bool, &'static str);
        let share: Range = (|it| (0.0..=1.0).contains(&it), "a share from 0 to 1");
        let factor: Range = (|it| it > 1.0, "a factor above 1");
        let outlier: Range = (|it| it == 0.0 || it >= 2.0, "a factor of 2 or more, or 0 for off");
        let keys: [(_, _, Range); _] = [
            ("skip_budget", Some(self.skip_budget), share),
            ("outlier_factor", Some(self.outlier_factor), outlier),
            ("sample_share", Some(self.sample_share), share),
            ("tolerance", self.tolerance, (|it| it >= 0.0, "a share of 0 or more")),
            ("max_loss", self.max_loss, (|_| true, "a finite number")),
            ("loss_spike_factor", self.loss_spike_factor, factor),
            ("max_grad_norm", self.max_grad_norm, (|it| it > 0.0, "a number above 0")),
            ("grad_norm_spike_factor", self.grad_norm_spike_factor, factor),
        ];
        for (key, value, (is_valid, wanted)) in keys {
            if let Some(value) = value.filter(|&it| !(it.is_finite() && is_valid(it))) {
                return Err(Refusal::new(
                    format!("checks.{key} is {value}"),
                    format!("choose {wanted}"),
                ));
            }
        }
        Ok(())
    }
}

/// An order to compute a batch of the current step once more, only to compare the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// The group whose batch it is.
    pub of: GroupId,
    /// The group that computes it.
    pub by: GroupId,
}

/// Two numbers by which one rank's gradient is compared with another machine's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The sum of the squares of all elements.
    pub norm_squared: f64,
    /// The sum of all elements, each with a fixed pseudo-random sign. It shows errors that hardly change
    /// the norm, such as wrong signs or another batch.
    pub sum: f64,
    /// A hash of all bits, or 0 if the trainer has none. Machines are not compared by it, because
    /// kernels are noisy. It shows whether a replay has computed the very same gradient.
    #[serde(default)]
    pub hash: u64,
    /// The same for all else that the pass hands in: the loss, the statistics, the modes and the buffers.
    #[serde(default)]
    pub extras_hash: u64,
    /// The loss and the norm of the buffers, by which machines are compared too. Only a single rank has
    /// them, and only if its trainer has seen them repeat.
    #[serde(default)]
    pub extras: Option<[f32; 2]>,
    /// False if the trainer knows that its kernels give the same result whenever a pass is repeated.
    #[serde(default)]
    pub may_be_noisy: bool,
    /// Whether a repeated pass may get another `extras_hash` although its gradient is the same.
    #[serde(default)]
    pub extras_may_differ: bool,
    /// What this rank adds to [`StepSize::samples`](crate::StepSize::samples).
    #[serde(default)]
    pub samples: u64,
    /// What the script divides this batch's loss by, or 0 if the trainer does not say. The loss that
    /// it reports is not divided yet.
    #[serde(default)]
    pub divisor: f32,
    /// What this rank adds to the run's count of tokens.
    #[serde(default)]
    pub tokens: u64,
}

impl Summary {
    /// False if the gradient holds a NaN or an infinity, or is so large that its norm overflows.
    pub fn is_finite(&self) -> bool {
        self.norm_squared.is_finite() && self.sum.is_finite()
    }
}

impl std::iter::Sum for Summary {
    fn sum<I: Iterator<Item = Self>>(pieces: I) -> Self {
        pieces.fold(Self::default(), |all, piece| Self {
            norm_squared: all.norm_squared + piece.norm_squared,
            sum: all.sum + piece.sum,
            hash: all.hash.wrapping_add(piece.hash),
            extras_hash: all.extras_hash.wrapping_add(piece.extras_hash),
            extras: None,
            may_be_noisy: all.may_be_noisy || piece.may_be_noisy,
            extras_may_differ: all.extras_may_differ || piece.extras_may_differ,
            samples: all.samples.saturating_add(piece.samples),
            divisor: all.divisor.max(piece.divisor),
            tokens: all.tokens.saturating_add(piece.tokens),
        })
    }
}

/// What came of one rank's forward and backward pass on one batch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PassOutcome {
    /// The gradient is finite.
    Finite(Summary),
    /// The gradient holds a NaN or an infinity.
    NotFinite,
    /// The data loader or the step raised an exception, or the loader timed out.
    Raised,
}

impl PassOutcome {
    /// The gradient's summary, unless the pass has failed.
    pub fn summary(self) -> Option<Summary> {
        if let Self::Finite(summary) = self { Some(summary) } else { None }
    }
}

impl From<Summary> for PassOutcome {
    fn from(summary: Summary) -> Self {
        if summary.is_finite() { Self::Finite(summary) } else { Self::NotFinite }
    }
}

/// Identifies a host's passes in one step. It names no generation, because a gradient stays valid
/// when a round is aborted, as long as the step and the hosts of the group stay the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassId {
    /// The step that is being computed.
    pub step: Step,
    /// See [`Round::retry`](crate::Round::retry).
    pub retry: u32,
    /// The version of the host's group. A restore changes it too.
    pub group_version: u64,
}

/// The outcomes of a host's passes in one step, each named by the group whose batch it was.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Passes {
    /// The step, and the try at it, that the outcomes belong to.
    pub id: PassId,
    /// The passes whose gradients go into the sum.
    pub own: Vec<(GroupId, PassOutcome)>,
    /// The passes that a [`Check`] asked for.
    pub checks: Vec<(GroupId, PassOutcome)>,
    /// The groups whose batches have failed to load, from a stream or along with others.
    pub awaiting_data: Vec<GroupId>,
    /// The parts for which a stream had ended, so that their passes had other batches. A job with more
    /// epochs would get other gradients.
    pub past_end: Vec<GroupId>,
    /// The parts that had the last batch of a stream.
    pub at_end: Vec<GroupId>,
    /// The loss of each pass that has one, by the group whose batch it was. NaN counts as infinite.
    pub losses: Vec<(GroupId, f32)>,
}

impl Passes {
    /// Whether some part was at the end of a stream, or past it.
    pub fn has_met_end(&self) -> bool {
        !(self.past_end.is_empty() && self.at_end.is_empty())
    }

    /// The outcome of the pass on this group's batch that goes into the sum.
    pub fn own_outcome(&self, of: GroupId) -> Option<PassOutcome> {
        self.own.iter().find(|(group, _)| *group == of).map(|&(_, outcome)| outcome)
    }

    /// The outcome of the check of this group's batch.
    pub fn check_outcome(&self, of: GroupId) -> Option<PassOutcome> {
        self.checks.iter().find(|(group, _)| *group == of).map(|&(_, outcome)| outcome)
    }

    /// Whether a gradient that the sum needs from this host is missing for good.
    pub fn has_failed(&self) -> bool {
        self.own.iter().any(|(_, outcome)| outcome.summary().is_none())
    }
}
