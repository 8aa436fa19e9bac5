//! The 30 s by which a failure may delay a step. Waits for hosts, checks and samples all draw on them.
//!
//! ```text
//! begun        due    on time                 waits end     passes end    30 s late
//!   |-----------|--------|------------------------|-------------|-------------|
//!    usual step     5 s                          20 s          25 s
//! ```
//!
//! What does not fit is left to a later step, in which a trial does it beside the passes. A step
//! overruns its budget only if it could not commit safely otherwise.

use std::time::Duration;

use spareline_protocol::{HostPhase, Now, Timeouts};

use super::View;

/// What the step in flight has spent, and what it may.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// How long the step has lasted.
    elapsed: Duration,
    /// How long it would take without a failure.
    usual: Duration,
    /// A sixth of the whole. A shorter `late_max_s` shortens only the waits.
    unit: Duration,
}

impl Budget {
    /// Whether the step has spent next to nothing. No later step would have more time for a check.
    pub fn is_on_time(self) -> bool {
        self.elapsed < self.usual + self.unit
    }

    /// Whether the step is in time if it commits after this much more.
    pub fn affords(self, time: Duration) -> bool {
        self.elapsed + time < self.usual + self.unit * 6
    }

    /// Whether passes of this length fit before the rest of the step, and an exchange that is redone.
    pub fn affords_passes(self, time: Duration) -> bool {
        Self { elapsed: self.elapsed.max(self.usual), ..self }.affords(time + self.unit)
    }

    /// The budget of the next step.
    pub fn unspent(self) -> Self {
        Self { elapsed: Duration::ZERO, ..self }
    }

    /// A long batch is no failure, and nor is an evaluation before it, so their time spends nothing.
    pub fn after_pass(self, pass: Duration) -> Self {
        Self { usual: self.usual.max(pass), ..self }
    }
}

impl View<'_> {
    pub(crate) fn budget(&self) -> Budget {
        Budget {
            elapsed: self.now.saturating_sub(self.timing().step_began_at),
            usual: self.timing().step.get(),
            unit: self.timeouts().late_max.max(Timeouts::default().late_max) / 4,
        }
    }

    /// Whether the step can still wait for a returning group. An earlier leader may have waited already.
    pub(crate) fn affords_wait_for_return(&self) -> bool {
        let Budget { elapsed, usual, .. } = self.budget();
        self.timing().before_office + elapsed < usual + self.timeouts().late_max
    }

    /// The longest pass that a participant has lately reported. This visits every section.
    pub(crate) fn longest_pass(&self) -> Duration {
        let pass = |(_, host)| self.activity(host).times.get(HostPhase::Compute);
        self.working_speakers().filter_map(pass).max().unwrap_or_default()
    }

    /// See [`Budget::is_on_time`].
    pub(crate) fn is_on_time(&self) -> bool {
        self.budget().after_pass(self.longest_pass()).is_on_time()
    }

    pub(crate) fn affords_another_pass(&self) -> bool {
        self.affords_more_passes(1)
    }

    pub(crate) fn affords_more_passes(&self, count: u32) -> bool {
        let pass = self.longest_pass();
        self.budget().after_pass(self.timing().evaluation + pass).affords_passes(pass * count)
    }

    /// The longest wait for a late host that leaves the time to evict it, connect again and redo the exchange.
    pub(crate) fn wait_max(&self) -> Duration {
        self.time_to_spare().min(self.timeouts().late_max)
    }

    fn time_to_spare(&self) -> Duration {
        let unit = self.budget().unit;
        let after = self.price_of_change() + self.time_to_redo() + unit / 2;
        (unit * 6).saturating_sub(after).clamp(self.timeouts().late_max / 4, unit * 5)
    }

    /// The last moment for an eviction after which the step needs so many more passes. It is no sooner than a
    /// script's logging may end, which has 10 s after an update.
    pub(crate) fn last_start_of_passes(&self, count: u32, update: Duration) -> Now {
        let (timing, least) = (self.timing(), self.budget().unit * 5 / 2);
        let left = self.time_to_spare().saturating_sub(timing.step.get() * count.saturating_sub(1));
        timing.follow_up_timed_from.max(timing.step_began_at + update) + left.max(least)
    }

    /// The same for a wait that began at this time, when the step may have been late already, also under an
    /// earlier leader.
    pub(crate) fn wait_max_from(&self, began_at: Now) -> Duration {
        let timing = self.timing();
        let due_at = timing.step_began_at + timing.evaluation + timing.step.get();
        self.wait_max().saturating_sub((began_at + timing.before_office).saturating_sub(due_at))
    }

    /// Whether a scheduler may soon kill the hosts that have the state. The time until then is for the last save.
    pub(crate) fn is_under_notice(&self) -> bool {
        self.run_state.deadline().is_some() || self.signalled().any(|it| self.participates(it))
    }

    /// The most that a late group gets beyond its peers' pass, once those have `waited` for the whole of
    /// [`Self::wait_max`]. Its own clock may show far less, since that leaves out stalls and the script's time.
    pub(crate) fn last_margin(&self, waited: Duration) -> Option<Duration> {
        (waited >= self.wait_max() && self.wait_max_from(self.now).is_zero())
            .then(|| self.budget().unit / 2)
    }

    /// How much longer a late host may be waited for, if the step has `spent` this on it already. The
    /// last round of a step gets some time in any case, or healthy hosts could not finish it.
    pub(crate) fn wait_left(&self, spent: Duration) -> Duration {
        let late_max = self.timeouts().late_max;
        late_max.saturating_sub(spent).max(late_max / 4)
    }

    /// What the step's earlier rounds have spent of that wait.
    ///
    /// A stuck host can hold up the other groups' passes until a redo frees them, and only then does
    /// its own clock start. The pass before a check counts too.
    pub(crate) fn time_before_redo(&self) -> Duration {
        let (timing, reviews) = (self.timing(), self.run_state.reviews());
        // A retry starts the step over.
        if reviews.retry > 0 || timing.redos == 0 && reviews.checks.is_empty() {
            return Duration::ZERO;
        }
        timing.round_began_at.saturating_sub(timing.step_began_at)
    }
}
