//! Hosts whose passes keep failing, with too few other groups to tell whose fault that is.

use spareline_protocol::HostId;

use super::{Severity, Suspicion};
use crate::{
    leader::View,
    run_state::{Cause, Fault, Role},
};

/// After this many retries, a step that has failed on few groups is tried on spares.
const RETRIES_BEFORE_SPARES: u32 = 3;
/// If more groups than this fail together, the cause is surely not in their machines.
const GROUPS_FAILING_BY_CHANCE_MAX: usize = 2;

/// Has spares get ready for the hosts that the next retry is to replace.
pub(super) fn suspicions(view: View) -> impl Iterator<Item = Suspicion> {
    hosts_to_try_elsewhere(view).map(|host| Suspicion {
        fault: Fault::new(host, Cause::FailedAlone),
        severity: Severity::Slow,
    })
}

/// If the only one or two participants keep failing, all of their machines may be bad. The failing
/// ranks of one group then go to spares, whose result shows it. A host that has taken over since the
/// retries began keeps its slot.
pub fn hosts_to_try_elsewhere(view: View) -> impl Iterator<Item = HostId> {
    let (run_state, reviews) = (view.run_state, view.run_state.reviews());
    let is_due = reviews.back_offs >= RETRIES_BEFORE_SPARES
        && run_state.participants().len() <= GROUPS_FAILING_BY_CHANCE_MAX;
    let has_failed_throughout = move |&host: &_| {
        let role = run_state.assignments().host(host).role;
        matches!(role, Role::Assigned { since, .. } if since <= reviews.failing_since)
            && view.passes(host).is_some_and(|passes| passes.has_failed())
    };
    let group = run_state.participants().iter().next().filter(|_| is_due);
    group.into_iter().flat_map(move |group| view.members(group)).filter(has_failed_throughout)
}
