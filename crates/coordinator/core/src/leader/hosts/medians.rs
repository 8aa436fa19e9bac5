//! Medians, which one fault does not move.

use std::{collections::VecDeque, time::Duration};

const SAMPLES_MAX: usize = 9;
pub(super) const SAMPLES_TO_RELY_ON: usize = 5;

pub(crate) fn median(values: impl IntoIterator<Item = Duration>) -> Option<Duration> {
    let mut values: Vec<_> = values.into_iter().collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// The median of the last few samples, which one fault does not move.
#[derive(Debug, Default)]
pub(crate) struct MovingMedian {
    samples: VecDeque<Duration>,
    value: Duration,
}

impl MovingMedian {
    pub fn push(&mut self, sample: Duration) {
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.value = median(self.samples.iter().copied()).unwrap_or_default();
    }

    pub fn get(&self) -> Duration {
        self.value
    }

    pub fn is_empty(&self) -> bool {
        self.samples.is_empty()
    }

    /// Drops the newest samples. If none is left, the median is `otherwise` until the next one.
    pub fn forget(&mut self, newest: usize, otherwise: Duration) {
        self.samples.truncate(self.samples.len().saturating_sub(newest));
        self.value = median(self.samples.iter().copied()).unwrap_or(otherwise);
    }

    /// The smallest recent sample, or zero if there is none.
    pub fn smallest(&self) -> Duration {
        self.samples.iter().min().copied().unwrap_or_default()
    }

    /// The largest recent sample, or `None` until there are enough samples to rely on.
    pub fn largest(&self) -> Option<Duration> {
        self.samples.iter().max().copied().filter(|_| self.samples.len() >= SAMPLES_TO_RELY_ON)
    }
}
