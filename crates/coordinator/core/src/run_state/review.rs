//! What the log says about doubtful batches: which are being checked, and which were skipped.

mod late_batches;

use std::fmt;

pub use late_batches::*;

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Check, Digest, Generation, GroupId, GroupSet, HostId, Part, PassOutcome, Step, Summary,
};

/// The skip budget is a share of the batches of this many steps.
pub const SKIP_WINDOW_STEPS: u64 = 1_000;
/// The range of usual norms forgets an extreme value over about this many steps.
const NORM_RANGE_STEPS: f64 = 100.0;
/// The means of the loss and of the gradient norm cover about this many steps.
const MEAN_STEPS: f64 = 16.0;
/// An end of that range moves by at most this factor in a step whose gradients are all far from it.
const SHIFT_MAX: f64 = 2.0;
/// An outlier among ordinary gradients widens it by this factor, so only outliers that recur count.
const WIDENING: f64 = 1.05;
/// A lone group's outliers are forgotten after this many steps without one.
const LONE_OUTLIER_STEPS: u32 = 1_000;
const OPINIONS_KEPT_MAX: usize = 64;

/// What the leader has decided about the gradients of the step in flight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
        /// The groups whose gradients no other group has confirmed.
        inconclusive: GroupSet,
    },
    /// Every participant computes the step again, after a back-off.
    Retry,
    /// The same, because the source of the data is away. No time limit applies to that.
    AwaitData,
    /// These groups' current batches will never be used. The step is computed with their next.
    Skip(Vec<(GroupId, SkipReason)>),
    /// These batches have failed on two groups, and the step goes on without their groups.
    Defer(Vec<DeferredSkip>),
    /// These groups failed a pass before the run paused. They start the step afresh.
    Restart(GroupSet),
    /// Groups have got different gradients from one batch, and no majority says which is right.
    /// The step is retried, and these results are kept to compare the next ones with.
    Dispute(Vec<Opinion>),
    /// These groups keep failing on these batches. In the next round each computes some other batch
    /// in that one's place, as a *control*, to show whether it can compute at all.
    Control(Vec<Check>),
    /// Like `Retry`, after a control has worked. The trouble may have ended just before that.
    LastTry,
    /// A stream has no batches for these parts, but some group is still behind. The step begins anew.
    EndOfStream(GroupSet),
    /// Every pass is made again at once, to show whether other batches work while one ends processes.
    Again,
    /// These parts have the last batches of a stream, but some group is still behind. The step begins anew.
    LastOfStream(GroupSet),
}

/// What some hosts made of a disputed batch in one try at the step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opinion {
    /// The batch.
    pub part: Part,
    /// The group that computed it.
    pub by: GroupId,
    /// That group's hosts at the time, by rank.
    pub hosts: Vec<HostId>,
    /// What each of them got.
    pub ranks: Vec<PassOutcome>,
    /// Whether one of them [is untried](super::Trust::is_untried).
    pub is_new: bool,
}

/// What a group has made of its batch of a step that has yet to commit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NextPass {
    /// The batch.
    pub part: Part,
    /// The digests of the group's states, added up. No vote may have checked them.
    pub state: Digest,
    /// The step after which its script was to end. A loss may depend on that.
    pub last_step: Option<Step>,
    /// The norm of its gradient.
    pub norm: f64,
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
    /// It failed for as long as its step was retried, in a group that could compute other batches.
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
    /// The group whose batch it was, as a script is told.
    pub group: GroupId,
    /// Its number among that group's batches.
    pub batch: u64,
    /// Why it was skipped.
    pub reason: SkipReason,
    /// The group that a resize had dealt it to, and that group's count, if those are others.
    #[serde(default)]
    pub dealt_to: Option<(GroupId, u64)>,
}

impl SkippedBatch {
    /// The group and the number under which the step log counts it.
    pub fn as_counted(&self) -> (GroupId, u64) {
        self.dealt_to.unwrap_or((self.group, self.batch))
    }
}

impl fmt::Display for SkippedBatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step, group, batch, reason, .. } = self;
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
    /// The norms since two groups last trained together.
    #[serde(default)]
    pub lone: LoneNorms,
}

/// What a group that trains alone is measured against. It may be faulty, so no other group is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoneNorms {
    usual: Option<(f64, f64)>,
    /// The smallest and the largest norm in the steps that have committed with an outlier.
    outliers: Option<(f64, f64)>,
    steps_without_outlier: u32,
}

impl LoneNorms {
    /// Whether an outlier of about this size has committed lately. Data that keeps giving such ones
    /// would otherwise cost a resync for each.
    pub fn has_had_outlier(&self, norm: f64) -> bool {
        self.outliers.is_some_and(|it| (it.0 / SHIFT_MAX..=it.1 * SHIFT_MAX).contains(&norm))
    }

    fn update(&mut self, range: (f64, f64), norms @ (low, high): (f64, f64), factor: f64) {
        // One spike would otherwise lift the lower end above the ordinary steps that follow it.
        let capped = (low.min(range.1), high);
        self.usual = Some((lower_end(range.0, capped, factor), upper_end(range.1, norms, factor)));
        self.steps_without_outlier = self.steps_without_outlier.saturating_add(1);
        if low * factor < range.0 || high > range.1 * factor {
            let (lowest, highest) = self.outliers.unwrap_or(norms);
            self.outliers = Some((lowest.min(low), highest.max(high)));
            self.steps_without_outlier = 0;
        }
        self.outliers.take_if(|_| self.steps_without_outlier > LONE_OUTLIER_STEPS);
    }
}

impl Baseline {
    /// The range that outliers are measured against.
    pub fn usual_norms(&self, is_alone: bool) -> Option<(f64, f64)> {
        self.lone.usual.filter(|_| is_alone).or(self.batch_norms)
    }

    /// The figures of a single step.
    pub fn of_step(batch_norms: Option<(f64, f64)>, loss: Option<f32>) -> Self {
        Self {
            batch_norms,
            loss: loss.map(f64::from),
            grad_norm: batch_norms.map(|it| it.1),
            lone: LoneNorms::default(),
        }
    }

    /// Takes in the same figures for a step that has committed. `factor` is `outlier_factor`.
    pub(super) fn update(&mut self, step: Self, factor: f64, is_alone: bool) {
        let factor = if factor == 0.0 { f64::INFINITY } else { factor };
        match step.batch_norms {
            // A machine that trains alone may be faulty, so it must not decide what is ordinary. It
            // can only show that the range no longer says so.
            Some(norms @ (low, high)) if is_alone => {
                self.lone.update(self.usual_norms(true).unwrap_or(norms), norms, factor);
                self.batch_norms.take_if(|it| low * factor < it.0 || high > it.1 * factor);
            }
            Some(norms) => {
                let range = self.batch_norms.unwrap_or(norms);
                self.lone = LoneNorms::default();
                self.batch_norms =
                    Some((lower_end(range.0, norms, factor), upper_end(range.1, norms, factor)));
            }
            None => {}
        }
        for (mean, new) in [(&mut self.loss, step.loss), (&mut self.grad_norm, step.grad_norm)] {
            if let Some(new) = new.filter(|it| it.is_finite()) {
                *mean = Some(towards(mean.unwrap_or(new), new, MEAN_STEPS));
            }
        }
    }
}

fn towards(old: f64, new: f64, steps: f64) -> f64 {
    old + (new - old) / steps
}

/// An outlier is not taken into the range at its size, or gross errors would pass after it.
fn upper_end(highest: f64, (low, high): (f64, f64), factor: f64) -> f64 {
    if highest > 0.0 && high > highest * factor {
        highest * if low > highest * factor { SHIFT_MAX } else { WIDENING }
    } else if high > 0.0 && high * factor < highest {
        highest / SHIFT_MAX
    } else if high > 0.0 && high < highest {
        // It falls by the 128th root of its excess. Unlike a logarithm, a square root has the same
        // bits on every coordinator.
        highest * (0..7).fold(high / highest, |ratio, _| ratio.sqrt())
    } else {
        highest.max(high)
    }
}

fn lower_end(lowest: f64, (low, high): (f64, f64), factor: f64) -> f64 {
    let risen = towards(lowest, low, NORM_RANGE_STEPS).min(low);
    if high > 0.0 && low * factor < lowest {
        lowest / if high * factor < lowest { SHIFT_MAX } else { WIDENING }
    } else if low > lowest * factor {
        risen.max(lowest * SHIFT_MAX)
    } else {
        risen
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
    /// See [`RunState::withheld`](super::RunState::withheld).
    #[serde(default)]
    pub(super) withheld: std::collections::BTreeMap<GroupId, GroupSet>,
    /// What the round in flight checks. It is empty in an ordinary round.
    pub checks: Vec<Check>,
    /// How often the passes of the step in flight have been started over, by a retry or a skip.
    pub retry: u32,
    /// How often the step in flight has been retried since a batch of it was last skipped.
    pub back_offs: u32,
    /// Whether the latest of those retries waits for the source of the data.
    #[serde(default)]
    pub awaits_data: bool,
    /// How many of those retries came before that wait.
    #[serde(default)]
    back_offs_before_outage: u32,
    /// The controls in those retries.
    #[serde(default)]
    pub controls: Controls,
    /// The generation in which the first of those retries was decided.
    pub failing_since: Generation,
    /// The batches that have missed a deadline.
    #[serde(default)]
    pub late_batches: LateBatches,
    /// The skips that wait for the next step. Their groups sit out until then.
    pub deferred: Vec<DeferredSkip>,
    /// The last step that was sampled.
    pub sampled_at: Step,
    /// By how many steps that sample was brought forward. The next one is as much later.
    pub sampled_early_by: u64,
    /// The step of the latest checks, if they could not confirm some gradient.
    pub unexplained_at: Option<Step>,
    /// How many of the skipped batches date from before the run was last resumed. They no longer
    /// count against the budget, because an operator has seen them.
    pub forgiven_skips: usize,
    /// What recent steps were like.
    pub baseline: Baseline,
    /// The totals over the whole run.
    pub counts: CheckCounts,
    /// The results so far for the disputed batches of the step in flight, oldest first.
    #[serde(default)]
    pub opinions: Vec<Opinion>,
    /// The last step that was computed and its [passes](super::VoteResult::passes), unless the script
    /// or its settings have been changed since.
    #[serde(default)]
    pub last_passes: Option<(Step, Vec<(GroupId, Summary)>)>,
    /// Whether new processes have been compared with those since the latest restore.
    #[serde(default)]
    pub has_repeated_passes: bool,
    /// The participants that have no batch in the step in flight. They are new, and compute that of an
    /// older group in order to be compared with it.
    #[serde(default)]
    pub on_trial: GroupSet,
    /// How many such comparisons in a row have begun and not ended, in any restore.
    #[serde(default)]
    pub unfinished_repeats: u32,
    /// The passes of the step after that one, as far as a pause has logged them.
    #[serde(default)]
    pub next_passes: Vec<NextPass>,
}

/// See [`Review::Control`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Controls {
    /// How many rounds of them have begun.
    pub rounds: u32,
    /// Whether the latest review began one.
    pub are_open: bool,
    /// Whether one worked in the try before this one.
    pub have_worked: bool,
}

impl Reviews {
    /// Takes in what the review says about controls, and returns the plain one that it otherwise is.
    pub(super) fn note_controls(&mut self, review: Review) -> Review {
        let controls = &mut self.controls;
        if self.back_offs == 0 {
            *controls = Controls::default();
        }
        controls.are_open = matches!(review, Review::Control(_));
        controls.rounds += u32::from(controls.are_open);
        if let Review::Retry | Review::AwaitData | Review::Dispute(_) | Review::LastTry = review {
            controls.have_worked = review == Review::LastTry;
        }
        match review {
            Review::Control(checks) => Review::Check(checks),
            Review::LastTry => Review::Retry,
            review => review,
        }
    }

    /// See [`spareline_protocol::Round::control`].
    pub(super) fn control(&self) -> Option<u32> {
        (self.back_offs > 0 && self.controls.are_open).then_some(self.controls.rounds)
    }

    /// An outage stops the clock of other trouble. It does not set it back, or a few bad batches in a
    /// row, which look like an outage now and then, would never be skipped.
    pub(super) fn await_data(&mut self, awaits_data: bool) {
        match (std::mem::replace(&mut self.awaits_data, awaits_data), awaits_data) {
            (false, true) => self.back_offs_before_outage = self.back_offs,
            (true, false) => self.back_offs = self.back_offs_before_outage,
            _ => {}
        }
    }

    /// Keeps the first and the latest two results of the same hosts for the same batch.
    pub(super) fn note_opinion(&mut self, new: Opinion) {
        let is_same = |it: &Opinion| it.part == new.part && it.hosts == new.hosts;
        let same =
            Vec::from_iter((0..self.opinions.len()).filter(|&it| is_same(&self.opinions[it])));
        if let [_, second, _] = same[..] {
            self.opinions.remove(second);
        } else if self.opinions.len() == OPINIONS_KEPT_MAX {
            self.opinions.remove(0);
        }
        self.opinions.push(new);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_outlier_is_forgotten_within_a_few_hundred_steps() {
        let mut baseline = Baseline::default();
        for norm in [1e6, 0.0].into_iter().chain([1.0; 300]) {
            baseline.update(Baseline::of_step(Some((norm, norm)), None), 10.0, false);
        }
        assert!(baseline.batch_norms.is_some_and(|(_, highest)| (1.0..5.0).contains(&highest)));
    }

    fn range_after(steps: impl IntoIterator<Item = (f64, f64)>) -> (f64, f64) {
        let mut baseline = Baseline::default();
        for norms in [(1.0, 1.0)].into_iter().chain(steps) {
            baseline.update(Baseline::of_step(Some(norms), None), 10.0, false);
        }
        baseline.batch_norms.unwrap()
    }

    #[test]
    fn outliers_widen_the_range_only_as_far_as_they_last() {
        for once in [(1.0, 1e5), (1e5, 1e5), (1e-5, 1.0), (1e-5, 1e-5), (0.0, 1.0)] {
            let (low, high) = range_after([once]);
            assert!(low >= 0.5 && high <= 2.0, "{once:?}");
        }
        let every_20th = (0..2000).map(|step| if step % 20 == 0 { (1.0, 1e5) } else { (1.0, 1.0) });
        assert!(range_after(every_20th).1 < 2.0);
        assert_eq!(range_after([(1e5, 1e5); 20]).1, 1e5);
        assert_eq!(range_after([(1e-5, 1e-5); 20]).0, 1e-5);
        assert_eq!(range_after([(1.0, 100.0); 60]).1, 100.0);
        assert!(range_after([(1e5, 1e5); 20].into_iter().chain([(1.0, 1.0); 20])).1 <= 10.0);
    }
}
