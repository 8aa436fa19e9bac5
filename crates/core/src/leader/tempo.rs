//! What is normal in this cluster: how long steps take, and how long healthy hosts fall silent.
//!
//! Every deadline derives from these, which is why a user has no timeout to tune.

use std::{collections::VecDeque, time::Duration};

use spareline_protocol::{GroupId, Now, RunSpec};

const PATIENCE_MIN: Duration = Duration::from_millis(700);
/// The wait for a host that the step is waiting for too, on a cluster that has proved quiet.
const HASTE_MIN: Duration = Duration::from_millis(350);
/// The same for a host that reports on time and says that it is late. No heartbeat is in doubt.
const LEEWAY_MIN: Duration = Duration::from_millis(100);
/// It takes this long to tell a quiet cluster from a lull.
const NOISE_KNOWN_AFTER: Duration = Duration::from_secs(3);
const PATIENCE_MAX: Duration = Duration::from_secs(6);
/// A bout of noise is remembered for one to two of these.
const NOISE_WINDOW: Duration = Duration::from_secs(15);
/// Keeps beats to a small share of a core while a large run is not yet behind its captains.
const BEAT_GAP_PER_LINK: Duration = Duration::from_micros(75);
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

    /// `None` until there are enough samples to go by.
    pub fn largest(&self) -> Option<Duration> {
        self.samples.iter().max().copied().filter(|_| self.samples.len() > SAMPLES_MAX / 2)
    }
}

#[derive(Debug)]
pub(super) struct Tempo {
    pub step: Typical,
    /// How long the slowest group computes.
    pub slowest: Typical,
    /// How much longer the slowest group computes than the median one.
    pub spread: Typical,
    patience: Duration,
    haste: Duration,
    leeway: Duration,
    heartbeat: Duration,
    beat_gap: Duration,
    began: Now,
    /// By group, the longest gap between heartbeats in this window and in the one before.
    gaps: Vec<[Duration; 2]>,
    window_began: Now,
}

impl Tempo {
    pub fn new(now: Now, spec: &RunSpec, step_time: Duration) -> Self {
        let mut step = Typical::default();
        if !step_time.is_zero() {
            step.push(step_time);
        }
        let mut tempo = Self {
            step,
            slowest: Typical::default(),
            spread: Typical::default(),
            patience: PATIENCE_MIN,
            haste: PATIENCE_MIN,
            leeway: PATIENCE_MIN,
            heartbeat: spec.heartbeat(),
            beat_gap: spec.heartbeat(),
            began: now,
            gaps: vec![Default::default(); spec.groups as usize],
            window_began: now,
        };
        tempo.update(now);
        tempo
    }

    /// How long a silence must last to count.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The shorter wait for a host that holds up the step, when every moment costs everyone.
    pub fn haste(&self) -> Duration {
        self.haste
    }

    /// How late a host of this group may say that it is. Whatever has lately held up heartbeats,
    /// there or in two other groups, may hold up a trainer too.
    pub fn leeway(&self, group: GroupId) -> Duration {
        let [recent, earlier] = self.gaps[group.index()];
        self.leeway.max(self.noise(recent.max(earlier)))
    }

    /// The delay to reckon with, once heartbeats have been this far apart.
    fn noise(&self, gap: Duration) -> Duration {
        gap.saturating_sub(self.heartbeat) * 4
    }

    /// The time until the leader's next beat, on this many connections.
    pub fn pace_beats(&mut self, link_count: usize) -> Duration {
        self.beat_gap = self.heartbeat.max(BEAT_GAP_PER_LINK * link_count as u32);
        self.beat_gap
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
        let mut gaps: Vec<_> = self.gaps.iter().map(|gaps| gaps[0].max(gaps[1])).collect();
        gaps.sort_unstable();
        let (usual, second_worst) =
            (gaps[(gaps.len() - 1) / 2], gaps[gaps.len().saturating_sub(2)]);
        self.patience = (usual * 5 / 2).max(self.beat_gap * 4).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let noise = self.noise(second_worst);
        let haste = (self.heartbeat + noise).max(self.heartbeat * 3);
        (self.haste, self.leeway) = if now >= self.began + NOISE_KNOWN_AFTER {
            (haste.clamp(HASTE_MIN, self.patience), noise.max(LEEWAY_MIN))
        } else {
            (self.patience, self.patience)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(gaps_ms: &[u64]) -> (u128, u128) {
        let spec = RunSpec { groups: gaps_ms.len() as u32, ..RunSpec::default() };
        let mut tempo = Tempo::new(Now::ZERO, &spec, Duration::ZERO);
        for (group, &gap) in spec.group_ids().zip(gaps_ms) {
            tempo.note_gap(group, Duration::from_millis(gap));
        }
        tempo.update(NOISE_KNOWN_AFTER);
        (tempo.haste().as_millis(), tempo.patience().as_millis())
    }

    #[test]
    fn noise_everywhere_raises_patience_but_one_sick_group_does_not() {
        assert_eq!(after(&[600, 600, 100, 600]), (1500, 1500));
        assert_eq!(after(&[100, 200, 100, 220]), (500, 700));
        assert_eq!(after(&[100, 1300, 100, 100]), (350, 700));
    }

    #[test]
    fn one_sick_group_gets_more_leeway_for_itself_alone() {
        let mut tempo =
            Tempo::new(Now::ZERO, &RunSpec { groups: 4, ..RunSpec::default() }, Duration::ZERO);
        tempo.note_gap(GroupId(1), Duration::from_millis(200));
        tempo.update(NOISE_KNOWN_AFTER);
        assert_eq!([0, 1].map(|group| tempo.leeway(GroupId(group)).as_millis()), [100, 400]);
    }
}
