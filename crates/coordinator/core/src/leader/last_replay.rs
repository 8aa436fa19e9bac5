//! How long a stop waits for a restore and a replay, without which it cannot save its last step.
//!
//! An operator's stop waits until the replay has got no further for `final_save`. A job that is
//! ending has that long in all. Neither waits if too few hosts are left to begin with.

use spareline_protocol::{Now, Step};

use super::View;

pub(super) struct LastReplay {
    /// The furthest that any try has got: its step, and the thousandths of their states that the hosts
    /// had loaded. A replay that fails again and again therefore makes no progress.
    furthest: (Step, u64),
    since: Now,
}

impl LastReplay {
    /// Whether the stop of a run that is behind its last commit goes on waiting. The clock starts when
    /// that run is first seen paused.
    pub fn is_awaited(wait: &mut Option<Self>, view: View) -> bool {
        let (run_state, is_job_ending) = (view.run_state, view.run_state.is_job_ending());
        if !view.is_paused() && wait.is_none() {
            return true;
        }
        // A launcher restarts a host that was ended because it hung, unless its job is ending.
        if view.is_paused() && !view.has_hosts_for_quorum() && (wait.is_none() || is_job_ending) {
            return false;
        }
        let loaded = run_state.assignments().hosts().map(|(host, _)| match view.holding(host) {
            Some(_) => 1000,
            None => u64::from(view.session(host).report.received_permille),
        });
        let reached = (run_state.position(), loaded.sum());
        let wait = wait.get_or_insert(Self { furthest: reached, since: view.now });
        if reached > wait.furthest && !is_job_ending {
            *wait = Self { furthest: reached, since: view.now };
        }
        // The detector bounds a step that is being replayed.
        !view.is_paused() && !is_job_ending || view.now <= wait.since + view.timeouts().final_save
    }
}
