//! Keeps a host away from another run's coordinator that has taken a dead coordinator's address.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use spareline_host_core::Route;
use spareline_protocol::RunId;
use tokio::sync::Notify;

/// What the coordinators' addresses have shown of their runs.
pub(super) struct OtherRuns {
    /// The number of coordinators that the user has named.
    given: usize,
    /// The given coordinators at whose addresses another run answers.
    others: Mutex<BTreeSet<usize>>,
    /// The run behind each open connection.
    open: Mutex<Vec<Weak<RunId>>>,
    /// The run that each given coordinator has last named to a host that is in none yet.
    named: Mutex<BTreeMap<usize, RunId>>,
    /// Signals each such answer.
    pub found: Notify,
}

impl OtherRuns {
    pub fn new(given: usize) -> Self {
        let (others, open, named) = Default::default();
        Self { given, others, open, named, found: Notify::new() }
    }

    /// Whether one coordinator's word can be checked against that of others.
    pub fn has_several(&self) -> bool {
        self.given > 1
    }

    /// For a host that is in no run yet: waits until most of its coordinators have named this one.
    /// No leader can exist without them, so that costs no time.
    pub async fn until_most_have(&self, route: Route, run: RunId) {
        if let Route::Coordinator(index) = route
            && index < self.given
        {
            self.named.lock().insert(index, run);
            self.found.notify_waiters();
        }
        loop {
            let found = self.found.notified();
            if 2 * self.named.lock().values().filter(|&&it| it == run).count() > self.given {
                return;
            }
            found.await;
        }
    }

    /// The run counts as reached until the result is dropped.
    pub fn note_open(&self, run: RunId) -> Arc<RunId> {
        let (run, mut open) = (Arc::new(run), self.open.lock());
        open.retain(|it| it.strong_count() > 0);
        open.push(Arc::downgrade(&run));
        run
    }

    /// Notes who answers at a route now, and returns whether to shun it. If most given coordinators
    /// have another run and its own is nowhere, it is the host that is in the wrong place, and
    /// their leader will say so.
    pub fn shuns(&self, route: Route, theirs: Option<RunId>, ours: Option<RunId>) -> bool {
        let is_other = theirs.zip(ours).is_some_and(|(theirs, ours)| theirs != ours);
        let mut others = self.others.lock();
        if let Route::Coordinator(index) = route
            && index < self.given
        {
            _ = if is_other { others.insert(index) } else { others.remove(&index) };
        }
        if !is_other {
            return false;
        }
        self.found.notify_waiters();
        let reaches_ours = self.open.lock().iter().any(|it| it.upgrade().map(|it| *it) == ours);
        reaches_ours || 2 * others.len() <= self.given
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All coordinators have moved, and another run has got their old addresses.
    #[test]
    fn a_host_that_reaches_its_run_shuns_another_at_all_of_its_given_addresses() {
        let runs = OtherRuns::new(3);
        let shuns = |index| runs.shuns(Route::Coordinator(index), Some(RunId(2)), Some(RunId(1)));
        let own = runs.note_open(RunId(1));
        assert_eq!([0, 1, 2].map(shuns), [true; 3]);
        drop(own);
        assert!(!shuns(0));
    }
}
