//! What is normal in this cluster: how long steps take, and how long healthy hosts fall silent.
//!
//! Every deadline derives from these, which is why a user has no timeout to tune.

use std::{collections::VecDeque, time::Duration};

use spareline_protocol::{GroupId, Now, RunSpec};

const PATIENCE_MIN: Duration = Duration::from_millis(700);
const PATIENCE_MAX: Duration = Duration::from_secs(6);
/// A bout of noise is remembered for one to two of these.
const NOISE_WINDOW: Duration = Duration::from_secs(15);
const SAMPLES_MAX: usize = 9;

pub(super) fn median(values: impl IntoIterator<Item = Duration>) -> Option<Duration> {
    let mut values: Vec<_> = values.into_iter().collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// The median of the last few samples, which one fault does not move.
#[derive(Debug, Default)]
pub(super) struct Typical {
    samples: VecDeque<Duration>,
    value: Duration,
}

impl Typical {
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
}

#[derive(Debug)]
pub(super) struct Tempo {
    pub step: Typical,
    /// How much longer the slowest group computes than the median one.
    pub spread: Typical,
    patience: Duration,
    patience_min: Duration,
    /// By group, the longest gap between heartbeats in this window and in the one before.
    gaps: Vec<[Duration; 2]>,
    window_began: Now,
}

impl Tempo {
    pub fn new(now: Now, spec: &RunSpec, step_time: Duration) -> Self {
        let patience_min = PATIENCE_MIN.max(spec.heartbeat() * 4);
        let mut step = Typical::default();
        if !step_time.is_zero() {
            step.push(step_time);
        }
        Self {
            step,
            spread: Typical::default(),
            patience: patience_min,
            patience_min,
            gaps: vec![Default::default(); spec.groups as usize],
            window_began: now,
        }
    }

    pub fn patience(&self) -> Duration {
        self.patience
    }

    pub fn note_gap(&mut self, group: GroupId, gap: Duration) {
        // A far longer gap was an outage, and says nothing about the noise.
        if gap < self.patience * 2 {
            let longest = &mut self.gaps[group.index()][0];
            *longest = gap.max(*longest);
        }
    }

    /// Noise is what a good part of the groups suffer. One sick group must not slow the
    /// detection of the next fault.
    pub fn update(&mut self, now: Now) {
        if now > self.window_began + NOISE_WINDOW {
            self.window_began = now;
            self.gaps.iter_mut().for_each(|gaps| *gaps = [Duration::ZERO, gaps[0]]);
        }
        let noise = median(self.gaps.iter().map(|gaps| gaps[0].max(gaps[1])));
        self.patience = (noise.unwrap_or_default() * 5 / 2).clamp(self.patience_min, PATIENCE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience_after(gaps_ms: &[u64]) -> Duration {
        let spec = RunSpec { groups: gaps_ms.len() as u32, ..RunSpec::default() };
        let mut tempo = Tempo::new(Now::ZERO, &spec, Duration::ZERO);
        for (group, &gap) in spec.group_ids().zip(gaps_ms) {
            tempo.note_gap(group, Duration::from_millis(gap));
        }
        tempo.update(Now::ZERO);
        tempo.patience()
    }

    #[test]
    fn noise_everywhere_raises_patience_but_one_sick_group_does_not() {
        assert_eq!(patience_after(&[600, 600, 100, 600]), Duration::from_millis(1500));
        assert_eq!(patience_after(&[100, 1300, 100, 100]), PATIENCE_MIN);
    }
}
