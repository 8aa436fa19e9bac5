//! What a step needs if one of its passes has met the end of a stream.

use spareline_protocol::{GroupId, GroupSet, Passes};

use super::results::{Batch, StepResults};
use crate::{leader::View, run_state::Review};

/// Begins the step anew if some group has yet to get as far as that end.
pub(super) fn make_up(view: View, step: &StepResults) -> Option<Review> {
    let run_state = view.run_state;
    let last = parts(view, step, |it| &it.at_end);
    let last = GroupSet::from_iter(last.filter(|&it| run_state.is_behind_last_of_stream(it)));
    let past = parts(view, step, |it| &it.past_end);
    let past = GroupSet::from_iter(past.filter(|&it| run_state.is_behind_end_of_stream(it)));
    match (last.is_empty(), past.is_empty()) {
        (false, _) => Some(Review::LastOfStream(last)),
        (true, false) => Some(Review::EndOfStream(past)),
        (true, true) => None,
    }
}

/// A pass past the end has the warm-up's batch, which may be a bad one. Its step is dropped anyway.
pub(super) fn has_failed_past_end(view: View, step: &StepResults) -> bool {
    view.run_state.accepts_stop(view.run_state.position().next())
        && step.batches.iter().any(|it| it.own().norm().is_none())
        && parts(view, step, |it| &it.past_end).next().is_some()
}

/// The parts that some rank has in this list of its report.
fn parts(
    view: View,
    step: &StepResults,
    list: fn(&Passes) -> &[GroupId],
) -> impl Iterator<Item = GroupId> {
    let is_listed = move |batch: &&Batch| {
        let mut passes = view.members(batch.own().by).filter_map(|host| view.passes(host));
        passes.any(|it| list(it).contains(&batch.part.group))
    };
    let batches = if view.run_state.counts_epochs() && view.run_state.reads_a_stream() {
        &step.batches[..]
    } else {
        &[]
    };
    batches.iter().filter(is_listed).map(|it| it.part.group)
}
