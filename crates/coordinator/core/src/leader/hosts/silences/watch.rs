//! Notes when each silence begins, and how it ends.

use std::time::Duration;

use super::Silences;
use crate::leader::hosts::{Presence, View};

impl Silences {
    /// Follows the participants that have been silent for longer than `least`.
    pub fn observe(&mut self, view: View, least: Duration) {
        let incarnation = |host| view.run_state.assignments().host(host).peer.incarnation;
        let slack = view.run_state.spec().heartbeat() * 2;
        for (_, host) in view.working_speakers() {
            let silent_for = view.silent_for(host);
            if silent_for > least
                && view.session(host).link.is_some()
                && !self.recent.iter().any(|it| it.hosts.contains_key(&host))
            {
                let since = view.now.saturating_sub(silent_for);
                self.begun_at(since, slack).hosts.insert(host, incarnation(host));
            }
        }
        for it in self.recent.iter_mut().filter(|it| !it.hosts.is_empty()) {
            it.length = view.now.saturating_sub(it.since);
            it.is_loss = it.length > view.timeouts().late_max
                || it.hosts.iter().any(|(&host, &process)| {
                    incarnation(host) != process || view.presence(host) == Presence::Closed
                });
            it.hosts.retain(|&host, _| !it.is_loss && view.silent_for(host) + slack >= it.length);
            it.is_awaited = it.hosts.keys().any(|&host| view.participates(host));
            if it.is_awaited {
                self.latest_at = view.now;
            }
        }
    }
}
