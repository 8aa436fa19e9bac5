//! The batches that one step makes up. `catching_up` says when a step does.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, GroupSet, RestoreId, Step};

/// A further batch of a group, in a step that has its next one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MadeUp {
    /// The name of its part of the sum: that of a group which has no batch in the step, or of none.
    pub part: GroupId,
    /// The group whose batch it is.
    pub of: GroupId,
    /// How far it comes after that group's next batch.
    pub ahead: u64,
}

/// What has been decided for the step in flight.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CatchUp {
    /// The step, and the try at it.
    pub at: (RestoreId, Step, u32),
    /// The groups whose next batches it must have, present or not. `None` if it may go without any.
    pub groups: Option<GroupSet>,
    pub made_up: Vec<MadeUp>,
    /// The depth in its shard at which a group's stream has ended. It holds until the next
    /// restore, after which the script may have more epochs.
    pub stream_length: Option<u64>,
}

/// Spreads the batches that the groups have `left` evenly over so many steps, and returns those of the
/// first. It has the next batch of each group, and further ones of those that have most left.
pub(super) fn first_share(
    left: &[u64],
    steps: u64,
    is_skipped: impl Fn(GroupId, u64) -> bool,
) -> (GroupSet, Vec<MadeUp>) {
    let all = (0..left.len() as u32).map(GroupId);
    let groups = GroupSet::from_iter(all.filter(|it| left[it.index()] > 0));
    let further = left.iter().sum::<u64>().div_ceil(steps).saturating_sub(groups.len() as u64);
    let mut taken = vec![1; left.len()];
    let batches = std::iter::from_fn(|| {
        let rest = |it: GroupId| left[it.index()] - taken[it.index()];
        let of = groups.iter().filter(|&it| rest(it) > 0).min_by_key(|&it| Reverse(rest(it)))?;
        taken[of.index()] += 1;
        Some((of, taken[of.index()] - 1))
    });
    let usable = batches.filter(|&(of, ahead)| !is_skipped(of, ahead)).take(further as usize);
    let names = (0..).map(GroupId).filter(|&it| !groups.contains(it));
    let made_up = usable.zip(names).map(|((of, ahead), part)| MadeUp { part, of, ahead }).collect();
    (groups, made_up)
}
