//! Compares new processes with the log, when no older one is left to compare them with.
//!
//! A replay that loads its sums computes nothing, so it would not show that the new processes lack a
//! value outside the run's state. Each group therefore computes its batch of the last committed step
//! once, before that step's sum is applied. One that gets the logged result is no longer new, and the
//! others are compared with it in the next step. If none does, they try again, and the run halts
//! if the difference lasts.
//!
//! After a clean stop no step is replayed, and nobody has the weights of a committed pass. So whenever
//! the run pauses, it logs what older processes have got from the next step's batches. The first passes
//! of new processes are compared with those in the same way, which costs nothing if they agree.
//!
//! Only norms are compared: another library rounds otherwise, which moves the sum of a gradient's
//! elements, but hardly its norm.

use std::time::Duration;

use spareline_protocol::{
    Check, Digest, Ending, GroupId, GroupSet, HostId, HostPhase, Refusal, RefusalKind,
};

use super::{
    compare::{GroupResult, apart, tolerance_advice},
    dispute::DISPUTES_LOGGED_MAX,
    opinions,
    repeats::BACK_OFFS_TO_LAST,
    results::{self, Batch, StepResults, checked, own_pass},
    sampling::is_new,
    verdict::is_on_probation,
};
use crate::{
    leader::View,
    run_state::{Entry, Membership, NextPass, Opinion, Review, RunState},
};

/// A pass whose data is gone may end its process, and then shows no more than one that raises.
const UNFINISHED_REPEATS_MAX: u32 = 3;
/// A stop's save waits this long for an evaluation that keeps a group from its next pass.
const EVALUATION_WAIT: Duration = Duration::from_secs(2);

/// Begins the comparison, if it is owed. The hosts must have voted for the logged weights.
pub fn compare_with_log(view: View) -> Option<Entry> {
    let (logged, participants) = (view.run_state.passes_to_repeat(), view.run_state.participants());
    let own = logged.iter().map(|&(of, _)| Check { of, by: of });
    let checks = Vec::from_iter(own.filter(|it| participants.contains(it.by)));
    let (generation, membership) = (view.run_state.generation(), Membership::of(view.run_state));
    let may_try = view.run_state.reviews().unfinished_repeats < UNFINISHED_REPEATS_MAX;
    (may_try && !checks.is_empty() && participants.iter().all(|it| is_new(view, it)))
        .then_some(Entry::Review { generation, review: Review::Check(checks), membership })
}

/// What follows from the comparison, once all of its passes are over.
pub fn judge(view: View) -> Entry {
    let passes = view.run_state.passes_to_repeat().iter();
    let passes = passes.filter(|it| view.run_state.participants().contains(it.0));
    let results = passes.filter_map(|&(of, logged)| {
        Some((checked(view, Check { of, by: of })?, logged.norm_squared.sqrt()))
    });
    Comparison::of(view, results).entry(view)
}

/// Whether the run is in the step that [its stop](RunState::hold_entry) has only for the passes.
pub fn is_in_extra_step(run_state: &RunState) -> bool {
    run_state.are_next_passes_comparable() && run_state.stops_by(run_state.position().next())
}

/// Whether a pause would no longer keep the older groups from their passes, or need not wait for more.
pub fn are_passes_under_way(view: View) -> bool {
    let has_finished = |it| own_pass(view, (view.run_state.next_part(it), it)).is_some();
    let is_late = view.now > view.timing().step_began_at + EVALUATION_WAIT;
    let is_busy = |host| {
        is_in_pass(view, host) || is_late && view.activity(host).phase == HostPhase::UserCode
    };
    older_groups(view).all(|it| view.members(it).all(is_busy))
        || older_groups(view).any(has_finished)
}

fn is_in_pass(view: View, host: HostId) -> bool {
    view.is_alive(host)
        && view.is_current(host)
        && matches!(view.activity(host).phase, HostPhase::LoadBatch | HostPhase::Compute)
}

/// Logs what the older groups of a paused run have got from their next batches.
pub fn log_next_passes(view: View) -> Option<Entry> {
    let (run_state, limits) = (view.run_state, results::limits(view, &[]).0);
    if !view.is_paused() || !run_state.are_next_passes_comparable() {
        return None;
    }
    let passes = older_groups(view).filter_map(|group| {
        let part = run_state.next_part(group);
        if run_state.reviews().next_passes.iter().any(|it| it.part == part) {
            return None;
        }
        let batch = own_pass(view, (part, group)).filter(|it| limits.is_plausible(it.own()))?;
        let (state, last_step) = (state_of(view, group)?, run_state.last_step());
        Some(NextPass { part, state, last_step, norm: comparable_norm(view, batch.own())? })
    });
    let passes = Vec::from_iter(passes);
    (!passes.is_empty()).then(|| Entry::NextPasses(run_state.position().next(), passes))
}

/// Whether an older process is still at work on a pass that the log could then have.
pub fn awaits_next_pass(view: View) -> bool {
    view.run_state.are_next_passes_comparable()
        && older_groups(view).any(|it| view.members(it).any(|host| is_in_pass(view, host)))
}

fn older_groups(view: View) -> impl Iterator<Item = GroupId> {
    let groups = view.run_state.last_participants().iter();
    groups.filter(move |&it| {
        it.0 < view.run_state.spec().groups
            && view.is_every_rank(it, |_| true)
            && !is_new(view, it)
            && !is_on_probation(view, it)
    })
}

/// See [`NextPass::state`].
fn state_of(view: View, group: GroupId) -> Option<Digest> {
    view.members(group).try_fold(Digest(0), |sum, host| {
        let held = view.holding(host).filter(|_| view.is_current(host))?;
        Some(Digest(sum.0.wrapping_add(held.digest.0)))
    })
}

/// What must come before the commit of a step that only new processes have computed, unless their
/// results are those that a pause has logged. The hosts have voted for `digests`.
pub fn compare_next_passes(view: View, step: &StepResults, digests: &[Digest]) -> Option<Entry> {
    let (run_state, logged) = (view.run_state, &view.run_state.reviews().next_passes);
    if logged.is_empty()
        || !run_state.are_next_passes_comparable()
        || !run_state.participants().iter().all(|it| is_new(view, it))
    {
        return None;
    }
    let state = Digest(digests.iter().fold(0, |sum, it| it.0.wrapping_add(sum)));
    let alike =
        logged.iter().filter(|it| (it.state, it.last_step) == (state, run_state.last_step()));
    let results = alike.filter_map(|logged| {
        let batch = step.batches.iter().find(|it| it.part == logged.part)?;
        Some((batch.own().clone(), logged.norm))
    });
    let comparison = Comparison::of(view, results);
    if comparison.differing.is_empty() {
        // Groups whose passes the log lacks are compared with those that have agreed.
        let is_partial = (1..run_state.participants().len()).contains(&comparison.tried.len());
        is_partial.then(|| comparison.entry(view))
    } else if run_state.stops_by(run_state.position().next().next()) {
        // A stop does not end in a halt. The next job is compared with the same passes.
        Some(Entry::StopAfter(run_state.committed()))
    } else {
        Some(comparison.entry(view))
    }
}

#[derive(Default)]
struct Comparison {
    /// The groups that have got the logged norms.
    tried: GroupSet,
    differing: Vec<Opinion>,
    /// How far the worst of those is from its logged norm.
    error: f64,
}

impl Comparison {
    /// Each result is that of a group's own batch, and comes with the logged norm.
    fn of(view: View, results: impl Iterator<Item = (GroupResult, f64)>) -> Self {
        let (run_state, mut comparison) = (view.run_state, Self::default());
        for (result, logged) in results {
            // The data of a committed step may be gone, so a pass that fails shows nothing.
            let Some(norm) = comparable_norm(view, &result) else { continue };
            let batch = Batch { part: run_state.next_part(result.by), results: vec![result] };
            let now = opinions::opinion(view, &batch, batch.own());
            let error = apart(norm, logged);
            if error <= run_state.spec().checks.tolerance_for(batch.own().may_be_noisy()) {
                comparison.tried.extend([now.by]);
            } else {
                comparison.differing.push(now);
                comparison.error = comparison.error.max(error);
            }
        }
        comparison
    }

    fn entry(self, view: View) -> Entry {
        let (Self { tried, mut differing, error }, run_state) = (self, view.run_state);
        let review = if differing.is_empty() || !tried.is_empty() {
            Review::Close { confirmed: GroupSet::default(), inconclusive: GroupSet::default() }
        } else if run_state.reviews().back_offs < BACK_OFFS_TO_LAST {
            differing.truncate(DISPUTES_LOGGED_MAX);
            Review::Dispute(differing)
        } else {
            return Entry::End(Ending::Failed(refusal(view, error)));
        };
        let membership = Membership { tried, ..Membership::of(run_state) };
        Entry::Review { generation: run_state.generation(), review, membership }
    }
}

/// The norm of a result, unless its pass has failed or had [no real batch](spareline_protocol::Passes).
fn comparable_norm(view: View, result: &GroupResult) -> Option<f64> {
    let mut passes = view.members(result.by).filter_map(|host| view.passes(host));
    result.norm().filter(|_| passes.all(|it| it.past_end.is_empty()))
}

fn refusal(view: View, error: f64) -> Refusal {
    let step = view.run_state.position().next();
    let older = if step > view.run_state.committed() { "had begun" } else { "committed" };
    let cause = format!(
        "the new processes got different gradients from the batches and weights of step {step} than \
         the ones that {older} it, by more than checks.tolerance"
    );
    let hint = format!(
        "they have committed nothing. Probably the script keeps a value outside the run's state or \
         depends on LOCAL_RANK, or its data, its libraries or these machines have changed. {}Put that \
         right and run `spareline resume`. If the change is meant, run `spareline resume \
         --new-settings`",
        tolerance_advice(error)
    );
    Refusal::new(cause, hint).of_kind(RefusalKind::BadData)
}
