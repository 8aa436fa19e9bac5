//! When a coordinator that has had a SIGTERM may go.
//!
//! A scheduler that ends a job signals coordinators and hosts alike, and the hosts can save only
//! while a majority of the coordinators serves. So a coordinator asks the others, and goes as soon as
//! a majority has answered that it stays. Of several that are signalled together, the last one asks
//! when the others know that they will go, so no order of signals loses the majority.
//!
//! One that is needed serves until the hosts have gone, or seem to have had no signal. That may
//! still come, so the leader first holds the run and saves it.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::Instant;

use crate::inbox::Plans;

/// The first question waits this long too. Signals that were sent together have arrived by then, and
/// cost no change of leader.
const QUESTION_GAP: Duration = Duration::from_millis(100);
/// By then the others have answered, and hosts that were signalled too have begun their stop.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// For this long after a coordinator's signal, the hosts' signals end the run with a clean stop.
const HOSTS_SIGNAL_WAIT: Duration = Duration::from_secs(8);
/// A launcher asks how the run has ended once its hosts have heard of that.
const LAUNCHER_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Departure {
    signalled_at: Instant,
    /// When the leader was last saving the run for the coordinators' sake.
    saving_at: Instant,
    /// When the signal came, or the leader was last seeing hosts off.
    needed_at: Instant,
    pub ask_at: Instant,
    /// The peers whose latest answer is that they stay.
    stayers: BTreeSet<usize>,
}

impl Departure {
    pub fn new(now: Instant) -> Self {
        let (ask_at, stayers) = (now + QUESTION_GAP, BTreeSet::new());
        Self { signalled_at: now, saving_at: now, needed_at: now, ask_at, stayers }
    }

    /// Whether it would have gone by now, if a majority stayed.
    pub fn is_needed(&self, now: Instant) -> bool {
        now > self.signalled_at + ANSWER_WAIT
    }

    /// Returns whether the coordinators are to be asked now.
    pub fn ask(&mut self, now: Instant) -> bool {
        let is_due = now >= self.ask_at;
        if is_due {
            self.ask_at = now + QUESTION_GAP;
        }
        is_due
    }

    pub fn hear(&mut self, now: Instant, coordinator: usize, plans: Plans) {
        if plans.stays {
            self.stayers.insert(coordinator);
        } else {
            self.stayers.remove(&coordinator);
        }
        if plans.is_seeing_hosts_off {
            self.needed_at = now;
        }
        if plans.is_saving {
            self.saving_at = now;
        }
    }

    /// A pass that holds Python's lock delays its host's answer to a signal, so a `step` is added.
    pub fn may_go(
        &self,
        now: Instant,
        majority: usize,
        had_hosts_at: Option<Instant>,
        step: Duration,
    ) -> bool {
        self.stayers.len() >= majority
            || had_hosts_at.is_none_or(|at| now > at + LAUNCHER_WAIT)
            || now > self.needed_at + HOSTS_SIGNAL_WAIT + step
                && now > self.saving_at + LAUNCHER_WAIT
    }
}
