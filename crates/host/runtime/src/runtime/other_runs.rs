//! Keeps a host away from another run's coordinator that has taken a dead coordinator's address.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use spareline_host_core::Route;
use tokio::sync::Notify;

/// The routes at which another run answers.
pub(super) struct OtherRuns {
    /// The number of coordinators that the user has named.
    given: usize,
    routes: Mutex<BTreeSet<Route>>,
    /// Signals each such answer.
    pub found: Notify,
}

impl OtherRuns {
    pub fn new(given: usize) -> Self {
        Self { given, routes: Mutex::default(), found: Notify::new() }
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
