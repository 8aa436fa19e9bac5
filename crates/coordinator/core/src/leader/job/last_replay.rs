//! How long a stop waits for a restore and a replay, without which it cannot save its last step.
//!
//! An operator's stop waits until the replay has got no further for `final_save`. A job that is
//! ending has that long in all. Neither waits if too few hosts are left to begin with, unless
//! launchers are starting more.

use std::time::Duration;

use spareline_protocol::{Now, Step};

use crate::{
    leader::{Presence, View},
    run_state::RunState,
};

/// The longest that one leader takes from a job's signals to the end of its replay: the wait for the
/// last vote, and then that for the replay. A change of leader must not add to it.
pub(crate) fn time_after_signals(run_state: &RunState) -> Duration {
    let timeouts = &run_state.spec().timeouts;
    timeouts.final_save * 2 + timeouts.outage
}

pub(crate) struct LastReplay {
    /// The furthest that any try has got: its step, and the thousandths of their states that the hosts
    /// had loaded. A replay that fails again and again therefore makes no progress.
    furthest: (Step, u64),
    pub since: Now,
}

impl LastReplay {
    /// Whether the stop of a run that is behind its last commit goes on waiting. The clock starts when
    /// that run is first seen at a standstill, or when its job is ending.
    pub fn is_awaited(wait: &mut Option<Self>, view: View, lacks_sum: bool) -> bool {
        let run_state = view.run_state;
        let hosts = || run_state.assignments().hosts().map(|(host, _)| host);
        let is_job_ending = view.is_job_ending();
        // The detector bounds a step that is being replayed.
        let is_timed = view.is_paused() || lacks_sum || is_job_ending;
        if !is_timed && wait.is_none() {
            return true;
        }
        // A launcher restarts a host that was ended because it hung, unless its job is ending.
        if view.is_paused() && !view.has_hosts_for_quorum() && (wait.is_none() || is_job_ending) {
            // A new leader has yet to hear from the hosts.
            return hosts().any(|it| view.presence(it) == Presence::Awaited);
        }
        let loaded = hosts().map(|host| match view.holding(host) {
            Some(_) => 1000,
            None => u64::from(view.session(host).report.received_permille),
        });
        let reached = (run_state.position(), loaded.sum());
        let wait = wait.get_or_insert(Self { furthest: reached, since: view.now });
        if reached > wait.furthest && !is_job_ending {
            *wait = Self { furthest: reached, since: view.now };
        }
        !is_timed || view.now <= wait.since + view.timeouts().final_save
    }
}
