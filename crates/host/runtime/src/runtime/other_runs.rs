//! Keeps a host away from another run's coordinator that has taken a dead coordinator's address.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use spareline_host_core::Route;
use spareline_protocol::RunId;
use tokio::sync::Notify;

/// The routes at which another run answers.
pub(super) struct OtherRuns {
    /// The number of coordinators that the user has named.
    given: usize,
    routes: Mutex<BTreeSet<Route>>,
    /// The run that each given coordinator has last named to a host that is in none yet.
    named: Mutex<BTreeMap<usize, RunId>>,
    /// Signals each such answer.
    pub found: Notify,
}

impl OtherRuns {
    pub fn new(given: usize) -> Self {
        Self { given, routes: Mutex::default(), named: Mutex::default(), found: Notify::new() }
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

    /// Notes who answers at a route now, and returns whether to shun it. If most coordinators have
    /// another run, it is the host that is in the wrong place, and their leader will say so.
    pub fn shuns(&self, route: Route, is_of_other_run: bool) -> bool {
        let mut routes = self.routes.lock();
        if !is_of_other_run {
            routes.remove(&route);
            return false;
        }
        routes.insert(route);
        self.found.notify_waiters();
        2 * routes.len() <= self.given
    }
}
