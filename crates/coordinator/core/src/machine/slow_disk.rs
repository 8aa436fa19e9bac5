//! Finds out whether the leader's disk is much slower than a majority of the others.
//!
//! The leader syncs each entry before it handles anything else, so its disk delays every commit. A slow
//! follower delays nothing. So a leader that has lost enough time to its syncs asks the followers, and lets
//! one of them lead if enough of them are fast to commit without it.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

/// The median of this many syncs counts, so that one stall moves no leader.
const SAMPLES: usize = 9;
/// A faster disk is no reason for a change.
const SLOW_SYNC_MIN: Duration = Duration::from_millis(10);
/// How many times as fast a follower's disk must be.
const FASTER_BY: u32 = 4;
/// What slow syncs must have cost before the leader asks. A change of leader costs less.
const PRICE: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 12;

#[derive(Debug, Default)]
pub(super) struct SlowDisk {
    syncs: VecDeque<Duration>,
    /// The time in slow syncs, since this coordinator began to lead or last asked.
    lost: Duration,
    /// The followers that have answered the latest question.
    faster: BTreeSet<usize>,
    /// How often it has made way. The price doubles each time, in case the lead keeps coming back.
    handovers: u32,
}

impl SlowDisk {
    pub fn note_sync(&mut self, took: Duration, is_leading: bool) {
        if self.syncs.len() == SAMPLES {
            self.syncs.pop_front();
        }
        self.syncs.push_back(took);
        match self.usual().filter(|&it| is_leading && it >= SLOW_SYNC_MIN) {
            Some(usual) => self.lost += usual,
            None => (self.lost, self.faster) = Default::default(),
        }
    }

    fn usual(&self) -> Option<Duration> {
        let mut syncs = Vec::from_iter(self.syncs.iter().copied());
        (syncs.len() == SAMPLES).then(|| *syncs.select_nth_unstable(SAMPLES / 2).1)
    }

    /// This coordinator's usual sync, if it is time to ask the followers about theirs.
    pub fn take_question(&mut self) -> Option<Duration> {
        if self.lost < PRICE * (1 << self.handovers.min(DOUBLINGS_MAX)) {
            return None;
        }
        (self.lost, self.faster) = Default::default();
        self.usual()
    }

    pub fn is_faster_than(&self, leaders_sync: Duration) -> bool {
        self.usual().is_some_and(|it| it * FASTER_BY < leaders_sync)
    }

    /// Returns whether the lead should now go to this follower.
    pub fn on_answer(&mut self, follower: usize, coordinators: usize) -> bool {
        let is_still_slow = self.usual().is_some_and(|it| it >= SLOW_SYNC_MIN);
        let is_due = self.faster.insert(follower) && self.faster.len() == coordinators / 2 + 1;
        self.handovers += u32::from(is_due && is_still_slow);
        is_due && is_still_slow
    }
}
