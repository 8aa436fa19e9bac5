//! How long a stop waits for a restore and a replay, without which it cannot save its last step.
//!
//! An operator's stop waits until the replay has got no further for `final_save`. A job that is
//! ending has that long in all. Neither waits if too few hosts are left to begin with.

use spareline_protocol::{Now, Step};

use super::{Presence, View};

pub(super) struct LastReplay {
    /// The furthest that any try has got: its step, and the thousandths of their states that the hosts
    /// had loaded. A replay that fails again and again therefore makes no progress.
    furthest: (Step, u64),
    since: Now,
}

impl LastReplay {
    /// Whether the stop of a run that is behind its last commit goes on waiting. The clock starts when
    /// that run is first seen at a standstill, or when its job is ending.
    pub fn is_awaited(wait: &mut Option<Self>, view: View, lacks_sum: bool) -> bool {
        let run_state = view.run_state;
        let hosts = || run_state.assignments().hosts().map(|(host, _)| host);
        // A scheduler's signals may also follow an operator's stop.
        let mut live = hosts().filter(|&it| view.is_alive(it)).peekable();
        let is_job_ending = run_state.is_job_ending()
            || live.peek().is_some() && live.all(|it| view.session(it).report.leaving);
        // The detector bounds a step that is being replayed. A wait for a missing sum would end in a
        // halt, although the next job may bring that sum.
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
