//! How long ago the run ended, or its deadline was logged, as far as this coordinator can tell without
//! another machine's clock.

use std::time::Duration;

use spareline_protocol::{LogId, Now};

/// A coordinator that has no record of an ending from before its start takes it to be this much
/// older than itself, so that hosts which were started together with it count as a new job.
const STARTED_TOGETHER: Duration = Duration::from_secs(2);

pub(super) struct EndingAge {
    /// See [`Config::known_ending`](super::Config::known_ending).
    remembered: Option<(LogId, Duration)>,
    pub start_delay: Duration,
    /// The run's ending, a time, and how old the ending was at that time.
    ending: Option<(LogId, Now, Duration)>,
}

impl EndingAge {
    pub fn new(remembered: Option<(LogId, Duration)>) -> Self {
        Self { remembered, start_delay: Duration::ZERO, ending: None }
    }

    /// `started_after_index` is the end of the log when this process first caught up with it.
    pub fn note(&mut self, now: Now, ended_by: Option<LogId>, started_after_index: Option<u64>) {
        if ended_by == self.ending.map(|(log_id, ..)| log_id) {
            return;
        }
        self.ending = ended_by.map(|log_id| match self.remembered {
            // The log may have gone back to an earlier ending.
            Some((known, age)) if log_id <= known => (log_id, Now::ZERO, age + self.start_delay),
            _ if started_after_index.is_none_or(|last| log_id.index <= last) => {
                (log_id, Now::ZERO, STARTED_TOGETHER + self.start_delay)
            }
            _ => (log_id, now, Duration::ZERO),
        });
    }

    /// The run's ending, and how old it is.
    pub fn at(&self, now: Now) -> Option<(LogId, Duration)> {
        let (log_id, then, age_then) = self.ending?;
        Some((log_id, now.saturating_sub(then).saturating_add(age_then)))
    }

    /// The run's ending, if it was at least this old at that time.
    pub fn if_older_than(&self, age: Duration, at: Now) -> Option<LogId> {
        let (log_id, then, age_then) = self.ending?;
        (then.saturating_add(age) <= at.saturating_add(age_then)).then_some(log_id)
    }
}
