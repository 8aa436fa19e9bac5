//! How long a replay that cannot go on exactly waits for hosts, before it rolls back.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{HostId, Now, Refusal, Step};

use crate::leader::View;

const HOSTS_NAMED_MAX: usize = 8;
const ENTRIES_PER_WAIT: u32 = 16;
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

/// Whatever may yet give what the replay lacks. Only an answer takes a source off this list: silence
/// and errors are no evidence of a loss.
pub(crate) struct Sources {
    /// They are absent, or have yet to list all that their disks have.
    pub hosts: Vec<HostId>,
    /// Whether live hosts list all of the step's sum, although it has not come.
    pub is_sum_listed: bool,
    /// Whether the store may have a newer checkpoint than the log knows it to have.
    pub has_store: bool,
}

/// The clocks of the wait. They begin anew when the run trains again, and when the hosts lose the
/// state of their replay: after a second blackout, machines need their time to boot again.
#[derive(Debug, Default)]
pub(crate) struct ImpasseWait {
    began: Option<Now>,
    /// The step that is waited for, and since when.
    step: Option<(Step, Now)>,
    /// Since when live hosts have listed all of that step's sum.
    listed_since: Option<Now>,
    retry_at: Option<Now>,
    /// Every absent host that has been waited for, and those of them that have returned.
    awaited: BTreeSet<HostId>,
    returned: BTreeSet<HostId>,
    last_return: Now,
    /// What earlier leaders have waited, unless a host has returned or listed the sum since.
    inherited: Duration,
    /// What the status says.
    pub shown: Option<Refusal>,
}

impl ImpasseWait {
    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    /// Returns since when this step has been waited for.
    pub fn observe(&mut self, view: View, step: Step, sources: &Sources) -> Now {
        let logged = view.run_state.waited_at_impasse();
        self.inherited = if self.has_begun() { self.inherited.min(logged) } else { logged };
        self.began.get_or_insert(view.now);
        if self.step.take_if(|it| it.0 != step).is_some() || !sources.is_sum_listed {
            (self.listed_since, self.retry_at) = (None, None);
        }
        // A host that has yet to find a new leader does not return when it does, nor list anything new.
        let is_settled = self.began.is_some_and(|it| view.now > it + view.timeouts().outage);
        if sources.is_sum_listed && self.listed_since.is_none() {
            self.listed_since = Some(view.now);
            if is_settled {
                self.inherited = Duration::ZERO;
            }
        }
        for &host in self.awaited.iter().filter(|&&it| view.is_alive(it)) {
            if self.returned.insert(host) {
                (self.last_return, self.inherited) = (view.now, Duration::ZERO);
            }
        }
        if self.inherited.is_zero() || is_settled {
            self.awaited.extend(sources.hosts.iter().filter(|&&it| !view.is_alive(it)));
        }
        self.step.get_or_insert((step, view.now)).1
    }

    /// Whether to ask for a listed sum again. The pauses grow, so that the status shows the wait.
    pub fn take_retry(&mut self, now: Now) -> bool {
        let Some(since) = self.listed_since else { return false };
        self.retry_at.get_or_insert(now + (now.saturating_sub(since) / 4).min(RETRY_PAUSE_MAX));
        self.retry_at.take_if(|at| now >= *at).is_some()
    }

    /// The time that has been waited, whenever the log lacks a part of it that is worth an entry.
    pub fn unlogged(&self, view: View) -> Option<Duration> {
        let since = self.began?.max(self.last_return).max(self.listed_since.unwrap_or_default());
        let waited = view.now.saturating_sub(since) + self.inherited;
        let (logged, limit) = (view.run_state.waited_at_impasse(), view.timeouts().boot_wait);
        (waited < logged || logged < limit && waited > logged + limit / ENTRIES_PER_WAIT)
            .then_some(waited)
    }

    /// When the run gives up on these sources.
    pub fn end(&self, view: View, since: Now, sources: &Sources) -> Now {
        let (timeouts, began) = (view.timeouts(), self.began.unwrap_or(since));
        let latest = began + timeouts.boot_wait * 2;
        // Live hosts must still have time to find a new leader.
        let rest =
            |wait: Duration| wait.saturating_sub(self.inherited).max(wait.min(timeouts.outage));
        let booted = match is_elsewhere(view) {
            true => began + rest(patience(view)),
            false => (began.max(self.last_return) + rest(timeouts.boot_wait)).min(latest),
        };
        // A host that returns at the last moment still gets to list its disk.
        let of_host = |&host: &HostId| match view.is_alive(host) {
            true => {
                booted.max(view.session(host).since.min(latest).max(since) + timeouts.sum_holder)
            }
            false => booted,
        };
        let unread = self.listed_since.into_iter().chain(sources.has_store.then_some(began));
        let ends =
            sources.hosts.iter().map(of_host).chain(unread.map(|it| it + rest(timeouts.boot_wait)));
        ends.max().unwrap_or_default()
    }
}

/// How long an absent host that may have a committed step is waited for.
pub(super) fn patience(view: View) -> Duration {
    let timeouts = view.timeouts();
    match is_elsewhere(view) {
        true => timeouts.sum_holder.min(timeouts.boot_wait),
        false => timeouts.boot_wait,
    }
}

/// The first few of these hosts, for the status.
pub(super) fn names(view: View, hosts: &[HostId]) -> String {
    let name = |&host: &HostId| view.run_state.assignments().host(host).name.as_str();
    let names = Vec::from_iter(hosts.iter().take(HOSTS_NAMED_MAX).map(name)).join(", ");
    match hosts.len().saturating_sub(HOSTS_NAMED_MAX) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

/// Whether the job has been started again on other machines, so that the earlier ones will not come.
fn is_elsewhere(view: View) -> bool {
    let run_state = view.run_state;
    let mut hosts = run_state.assignments().hosts().map(|(host, _)| host);
    run_state.spec().group_ids().all(|group| view.is_every_rank(group, |it| view.is_alive(it)))
        && !hosts.any(|it| run_state.is_earlier_host(it) && view.is_alive(it))
}
