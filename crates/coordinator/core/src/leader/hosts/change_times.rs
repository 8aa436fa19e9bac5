//! How long changes of the groups have lately taken. `prices` says what follows from that.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupId, Now, StepPhase};

use super::{
    medians::{MovingMedian, median},
    votes::Votes,
};
use crate::run_state::{Change, RunState};

#[derive(Debug, Default)]
pub(crate) struct ChangeTimes {
    /// How long the hosts have needed for a new communicator.
    pub connects: MovingMedian,
    pub latest_connect: Duration,
    /// How much longer than usual the steps were in which a group or a spare got the state and came in.
    pub arrivals: MovingMedian,
    /// What the previous step has added to that, and whether the step in flight is the first after an arrival.
    arrival: (Duration, bool),
    /// The time from a new host or process until its group worked again. It includes the mates' restart.
    pub returns: MovingMedian,
    returning_since: BTreeMap<GroupId, Now>,
}

impl ChangeTimes {
    /// Each vote repeats its host's latest connect, so only a different figure is a new one.
    pub fn note_votes(&mut self, votes: &Votes) {
        let connects = votes.sections().map(|it| it.times.mean.get(StepPhase::Connect));
        let connect = median(connects).unwrap_or_default();
        if std::mem::replace(&mut self.latest_connect, connect) != connect && !connect.is_zero() {
            self.connects.push(connect);
        }
    }

    /// A step has taken this much longer than usual. It may have waited for a standby to get the state.
    pub fn note_step(&mut self, excess: Duration, has_served_standby: bool) {
        let served = (excess * has_served_standby.into(), false);
        if let (before, true) = std::mem::replace(&mut self.arrival, served) {
            self.arrivals.push(before + excess);
        }
    }

    pub fn on_change(&mut self, now: Now, run_state: &RunState, change: &Change) {
        let is_out = |group| !run_state.participants().contains(group);
        match *change {
            // A start, a pause and a restore all take their own time.
            _ if !run_state.phase().is_working() || run_state.is_loading() => {
                (self.returning_since, self.arrival) = Default::default();
            }
            Change::Assigned { slot: Some(slot), .. } if is_out(slot.group) => {
                self.returning_since.insert(slot.group, now);
            }
            Change::Assigned { slot: Some(_), .. } => self.arrival.1 = true,
            Change::Joined(host) if let Some(slot) = run_state.assignments().host(host).slot() => {
                self.returning_since.entry(slot.group).or_insert(now);
            }
            Change::Participants { ref entered, ref left, .. } => {
                for since in entered.iter().filter_map(|it| self.returning_since.remove(&it)) {
                    self.returns.push(now.saturating_sub(since));
                }
                self.arrival.1 = left.is_empty() && (self.arrival.1 || !entered.is_empty());
            }
            _ => {}
        }
    }
}
