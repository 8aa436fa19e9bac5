//! Where a host's time went in one step, as it says in every vote.
//!
//! A host's step begins when it hears of the previous commit, which all hosts do at nearly the same moment.
//! So the times of different hosts can be compared, although their clocks cannot.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Rank;

/// The parts of a step. Up to `Standby` they do not overlap, and add up to the time until the vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepPhase {
    /// The previous step's update waits until a checkpoint or a peer has copied the state.
    Snapshot,
    /// The optimizer applies the previous step.
    Update,
    /// Work that the script has declared, such as an evaluation.
    Script,
    /// The trainer waits for its data loader.
    Load,
    /// The forward and backward passes, with the loop's undeclared code.
    Pass,
    /// The pass waits in collectives with the other ranks of its group.
    Collectives,
    /// The pass stands behind the exchange with slower groups, on its GPU.
    HeldUp,
    /// The checksums of the gradient and the state, after the pass.
    Checks,
    /// Rounds that were aborted, batches that were recomputed for the leader, and waits for its word.
    Redo,
    /// From having the gradient to having the sum. It includes the wait for slower groups.
    Exchange,
    /// The vote waits for the gradient log.
    Disk,
    /// The vote waits for a group that is coming back.
    Standby,
    /// From the vote until the host hears of the commit. This and `Sync` are of the previous step.
    Commit,
    /// From having the sum until the host's disk has synced its part. It overlaps with `Commit`.
    Sync,
    /// What the host's latest connection to the other groups took, in whichever step.
    Connect,
}

impl StepPhase {
    /// All of them, in order.
    pub const ALL: [Self; 15] = [
        Self::Snapshot,
        Self::Update,
        Self::Script,
        Self::Load,
        Self::Pass,
        Self::Collectives,
        Self::HeldUp,
        Self::Checks,
        Self::Redo,
        Self::Exchange,
        Self::Disk,
        Self::Standby,
        Self::Commit,
        Self::Sync,
        Self::Connect,
    ];
    /// Those before the exchange in which a host waits for no other.
    pub const OWN: [Self; 6] =
        [Self::Snapshot, Self::Update, Self::Script, Self::Load, Self::Pass, Self::Checks];
    /// Those of them that another machine might get through sooner.
    pub const WORK: [Self; 4] = [Self::Update, Self::Load, Self::Pass, Self::Checks];

    /// The name in JSON and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Snapshot => "snapshot",
            Self::Update => "update",
            Self::Script => "script",
            Self::Load => "load",
            Self::Pass => "pass",
            Self::Collectives => "collectives",
            Self::HeldUp => "held_up",
            Self::Checks => "checks",
            Self::Redo => "redo",
            Self::Exchange => "exchange",
            Self::Disk => "disk",
            Self::Standby => "standby",
            Self::Commit => "commit",
            Self::Sync => "sync",
            Self::Connect => "connect",
        }
    }
}

/// The points of a step that a profile shows. Each is the end of some phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// The host has applied the previous step.
    Updated,
    /// It has its batch.
    Loaded,
    /// Its backward pass has ended.
    Computed,
    /// It has handed in its gradient.
    Checked,
    /// It has the sum.
    Exchanged,
    /// It has voted.
    Voted,
    /// Its disk has synced its part of the sum. This and the next are known only from the next vote.
    Synced,
    /// It has heard of the commit.
    Committed,
}

impl Milestone {
    /// All of them, in order.
    pub const ALL: [Self; 8] = [
        Self::Updated,
        Self::Loaded,
        Self::Computed,
        Self::Checked,
        Self::Exchanged,
        Self::Voted,
        Self::Synced,
        Self::Committed,
    ];

    /// What users are told has ended there.
    pub fn label(self) -> &'static str {
        match self {
            Self::Updated => "previous update",
            Self::Loaded => "batch loaded",
            Self::Computed => "pass",
            Self::Checked => "checks",
            Self::Exchanged => "exchange",
            Self::Voted => "vote",
            Self::Synced => "sum on disk",
            Self::Committed => "commit heard",
        }
    }
}

/// Whole microseconds, so that votes stay small. It stops at 71 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Micros(u32);

impl From<Duration> for Micros {
    fn from(time: Duration) -> Self {
        Self(u32::try_from(time.as_micros()).unwrap_or(u32::MAX))
    }
}

impl From<Micros> for Duration {
    fn from(time: Micros) -> Self {
        Self::from_micros(time.0.into())
    }
}

/// One host's time in each [`StepPhase`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTimes {
    phases: [Micros; StepPhase::ALL.len()],
    /// When the previous step had reached [`Milestone::Synced`], if it has.
    pub synced_at: Option<Micros>,
    /// How long that step took, if the host voted in it.
    pub committed_at: Option<Micros>,
}

impl StepTimes {
    /// The time in one phase.
    pub fn get(&self, phase: StepPhase) -> Duration {
        self.phases[phase as usize].into()
    }

    /// Replaces the time in one phase.
    pub fn set(&mut self, phase: StepPhase, time: Duration) {
        self.phases[phase as usize] = time.into();
    }

    /// Adds to the time in one phase.
    pub fn add(&mut self, phase: StepPhase, time: Duration) {
        self.set(phase, self.get(phase) + time);
    }

    /// The time in these phases together.
    pub fn total(&self, phases: &[StepPhase]) -> Duration {
        phases.iter().map(|&it| self.get(it)).sum()
    }

    /// The time in all phases up to the end of this one.
    pub fn until_end_of(&self, phase: StepPhase) -> Duration {
        self.total(&StepPhase::ALL[..=phase as usize])
    }

    /// The time until the host had its gradient.
    pub fn took(&self) -> Duration {
        self.until_end_of(StepPhase::Checks)
    }

    /// The part of [`Self::took`] that says nothing about the speed of the host's processors.
    pub fn excused(&self) -> Duration {
        use StepPhase::{HeldUp, Load, Script, Snapshot};
        self.total(&[Snapshot, Script, Load, HeldUp])
    }

    /// How long after the start of its step the host had come this far.
    pub fn reached(&self, milestone: Milestone) -> Option<Duration> {
        Some(self.until_end_of(match milestone {
            Milestone::Updated => StepPhase::Update,
            Milestone::Loaded => StepPhase::Load,
            Milestone::Computed => StepPhase::HeldUp,
            Milestone::Checked => StepPhase::Checks,
            Milestone::Exchanged => StepPhase::Exchange,
            Milestone::Voted => StepPhase::Standby,
            Milestone::Synced => return self.synced_at.map(Into::into),
            Milestone::Committed => return self.committed_at.map(Into::into),
        }))
    }
}

impl FromIterator<(StepPhase, Duration)> for StepTimes {
    fn from_iter<I: IntoIterator<Item = (StepPhase, Duration)>>(phases: I) -> Self {
        let mut times = Self::default();
        phases.into_iter().for_each(|(phase, time)| times.add(phase, time));
        times
    }
}

/// When the first eighth of some hosts had reached a milestone, when the second had, and so on.
pub type Octiles = [Micros; 8];

/// The times of one section's ranks. Only `work` grows with their number, by three bytes or so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SectionTimes {
    /// The rank that took longest in [`StepPhase::OWN`]. The others may have waited for it.
    pub busiest: (Rank, StepTimes),
    /// Each rank's time in [`StepPhase::WORK`]. In an uneven pipeline, a slow rank need not be the busiest.
    pub work: Vec<Micros>,
    /// The rank that voted last.
    pub last_voter: (Rank, StepTimes),
    /// The mean over the ranks. For `Sync` it is over those that have synced a part.
    pub mean: StepTimes,
    /// By [`StepPhase`], the longest time of any rank, and that rank.
    pub longest: [(Micros, Rank); StepPhase::ALL.len()],
    /// By [`Milestone`], unless no rank has reached it.
    pub reached: [Option<Octiles>; Milestone::ALL.len()],
}

impl SectionTimes {
    /// `None` if there are no ranks.
    pub fn of<'a>(ranks: impl Iterator<Item = (Rank, &'a StepTimes)> + Clone) -> Option<Self> {
        let most = |key: fn(&StepTimes) -> Duration| {
            ranks.clone().max_by_key(|it| key(it.1)).map(|(rank, times)| (rank, *times))
        };
        let mean = |phase| {
            let counted =
                ranks.clone().filter(|it| phase != StepPhase::Sync || it.1.synced_at.is_some());
            let total: Duration = counted.clone().map(|it| it.1.get(phase)).sum();
            (phase, total.checked_div(counted.count() as u32).unwrap_or_default())
        };
        let longest = |phase: StepPhase| {
            let times = ranks.clone().map(|(rank, it)| (it.phases[phase as usize], rank));
            times.max().unwrap_or((Micros(0), Rank(0)))
        };
        let octiles = |milestone| {
            let mut times = Vec::from_iter(ranks.clone().filter_map(|it| it.1.reached(milestone)));
            times.sort_unstable();
            let nth = |nth: usize| times[((nth + 1) * times.len()).div_ceil(8) - 1].into();
            (!times.is_empty()).then(|| std::array::from_fn(nth))
        };
        Some(Self {
            busiest: most(|it| it.total(&StepPhase::OWN))?,
            work: ranks.clone().map(|it| it.1.total(&StepPhase::WORK).into()).collect(),
            last_voter: most(|it| it.until_end_of(StepPhase::Standby))?,
            mean: StepPhase::ALL.into_iter().map(mean).collect(),
            longest: StepPhase::ALL.map(longest),
            reached: Milestone::ALL.map(octiles),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{StepPhase::*, *};

    fn ms(millis: u32) -> Duration {
        Duration::from_millis(millis.into())
    }

    #[test]
    fn the_busiest_rank_is_the_one_that_the_others_have_waited_for() {
        let rank = |nth| match nth {
            5 => StepTimes::from_iter([(Load, ms(300)), (Pass, ms(100))]),
            _ => StepTimes::from_iter([(Pass, ms(100 + nth)), (Collectives, ms(300))]),
        };
        let ranks = Vec::from_iter((0..16).map(rank));
        let section = SectionTimes::of((0..).map(Rank).zip(&ranks)).unwrap();
        assert_eq!((section.busiest.0, section.last_voter.0), (Rank(5), Rank(15)));
        assert_eq!(section.longest[Load as usize], (ms(300).into(), Rank(5)));
        let computed = [400, 402, 404, 407, 409, 411, 413, 415].map(|it| ms(it).into());
        assert_eq!(section.reached[Milestone::Computed as usize], Some(computed));
        assert_eq!(section.reached[Milestone::Synced as usize], None);
    }
}
