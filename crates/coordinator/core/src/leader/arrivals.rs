//! How long the hosts took to get into training, at a launch and after each fault. It decides nothing.
//!
//! Hosts send nothing for this. The leader notes when their reports first show each stage, and when the
//! log has the others.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, GroupSet, HostId, Now, Step};

use crate::{leader::View, run_state::Change};

const RECOVERIES_MAX: usize = 10;

/// What a host reaches on its way into training. Not every way has each, nor in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Its group has been left out of the run.
    LeftOut,
    /// Its process has reached the leader.
    Connected,
    /// It has got its slot.
    Assigned,
    /// It has built its model and has run the warm-up.
    WarmedUp,
    /// It can compute with the other ranks of its group.
    Met,
    /// It has the state, from the seed, a checkpoint or its peers.
    HasState,
    /// Its group is among the participants.
    Admitted,
    /// The logged steps have been replayed.
    Replayed,
    /// A step with its group has committed.
    Committed,
}

impl Stage {
    /// In the usual order.
    pub const ALL: [Self; 9] = [
        Self::LeftOut,
        Self::Connected,
        Self::Assigned,
        Self::WarmedUp,
        Self::Met,
        Self::HasState,
        Self::Admitted,
        Self::Replayed,
        Self::Committed,
    ];
}

/// One host's way into training.
#[derive(Clone, Debug)]
pub struct HostArrival {
    /// The host.
    pub host: HostId,
    /// By [`Stage`], in milliseconds from the beginning. 0 for one that it had reached before.
    millis: [u32; Stage::ALL.len()],
}

impl HostArrival {
    /// When it reached the stage. Zero if it had done so before, or had no need to.
    pub fn at(&self, stage: Stage) -> Duration {
        Duration::from_millis(self.millis[stage as usize].into())
    }
}

/// A launch, or the return of the groups that came back in one step.
#[derive(Clone, Debug)]
pub struct Arrival {
    /// The first step that had all of these groups.
    pub step: Step,
    /// The groups.
    pub groups: GroupSet,
    /// Whether they have loaded a checkpoint, or begun from the seed.
    pub is_loaded: bool,
    /// Their hosts.
    pub hosts: Vec<HostArrival>,
    began_at: Now,
}

/// A group that no step has had since it was left out.
#[derive(Clone, Copy, Debug, Default)]
struct Absence {
    /// The latest commit before it was left out, and when that was. `None` in a launch.
    fault: Option<(Now, Now)>,
    admitted_at: Now,
    is_loading: bool,
}

/// The latest launch and recoveries that this leader has seen.
#[derive(Default)]
pub struct Arrivals {
    /// It takes in the groups that are late for the job's first step.
    pub launch: Option<Arrival>,
    /// Oldest first.
    pub recoveries: VecDeque<Arrival>,
    absent: BTreeMap<GroupId, Absence>,
    /// The participants before the entry that is being applied.
    working: GroupSet,
    /// Since when the next commit is due, once this job has had one.
    due_at: Option<Now>,
    replayed_at: Now,
    /// How many groups the run had at the launch.
    launched_groups: u32,
}

impl Arrivals {
    pub(super) fn new(participants: &GroupSet) -> Self {
        Self { working: participants.clone(), ..Self::default() }
    }

    pub(super) fn on_applied(&mut self, view: View, changes: &[Change]) {
        for change in changes {
            match change {
                &Change::Committed { step, .. } => self.commit(view, step),
                Change::Replayed { .. } => self.replayed_at = view.now,
                Change::Idle(false) => self.due_at = self.due_at.and(Some(view.now)),
                Change::Ended(_) => (self.due_at, self.absent) = (None, BTreeMap::new()),
                _ => {}
            }
        }
        let (run_state, now) = (view.run_state, view.now);
        if self.working == *run_state.participants() {
            return;
        }
        let former = std::mem::replace(&mut self.working, run_state.participants().clone());
        for group in
            former.without(&self.working).iter().filter(|it| it.0 < run_state.spec().groups)
        {
            // After a change of leader, the others train on.
            let due_at = self.due_at.or((!self.working.is_empty()).then_some(now));
            let fault = due_at.map(|it| (it, now));
            self.absent.entry(group).or_insert(Absence { fault, ..Absence::default() });
        }
        for group in self.working.without(&former).iter() {
            // One that was never seen to leave is late for the launch, or else new.
            let is_of_launch = former.is_empty() && self.due_at.is_none()
                || self.launch.as_ref().is_some_and(|it| !it.groups.contains(group))
                    && group.0 < run_state.spec().groups.min(self.launched_groups);
            let fault = (!is_of_launch).then(|| Self::first_news(view, group)).map(|it| (it, it));
            let absence = self.absent.entry(group).or_insert(Absence { fault, ..<_>::default() });
            (absence.admitted_at, absence.is_loading) = (now, run_state.is_loading());
        }
    }

    /// When the first of the group's hosts got its slot, or else reached this leader.
    fn first_news(view: View, group: GroupId) -> Now {
        let sessions = view.members(group).map(|it| view.session(it));
        sessions.map(|it| it.stages.connected_at.max(it.assigned_at)).min().unwrap_or(view.now)
    }

    fn commit(&mut self, view: View, step: Step) {
        // A resize takes effect with a commit.
        self.absent.retain(|group, _| group.0 < view.run_state.spec().groups);
        let is_first = self.due_at.replace(view.now).is_none();
        let arrived = self.absent.extract_if(.., |&group, _| self.working.contains(group));
        let (back, new): (Vec<_>, Vec<_>) = arrived.partition(|it| it.1.fault.is_some());
        if let Some(began_at) = back.iter().filter_map(|it| Some(it.1.fault?.0)).min() {
            let mut arrival = Arrival::new(began_at);
            arrival.add(view, step, &back, self.replayed_at);
            self.recoveries.push_back(arrival);
            self.recoveries.drain(..self.recoveries.len().saturating_sub(RECOVERIES_MAX));
        }
        let hosts = new.iter().flat_map(|it| view.members(it.0));
        let Some(connected_at) = hosts.map(|it| view.session(it).stages.connected_at).min() else {
            return;
        };
        let earlier = self.launch.take().filter(|_| !is_first);
        if earlier.is_none() {
            self.launched_groups = view.run_state.spec().groups;
        }
        let launch = self.launch.insert(earlier.unwrap_or_else(|| Arrival::new(connected_at)));
        launch.add(view, step, &new, self.replayed_at);
    }
}

impl Arrival {
    fn new(began_at: Now) -> Self {
        let (step, groups) = (Step(0), GroupSet::default());
        Self { step, groups, is_loaded: false, hosts: Vec::new(), began_at }
    }

    fn add(&mut self, view: View, step: Step, groups: &[(GroupId, Absence)], replayed_at: Now) {
        self.step = step;
        for &(group, absence) in groups {
            self.groups.insert(group);
            self.is_loaded |= absence.is_loading;
            self.hosts.extend(view.members(group).map(|host| {
                let session = view.session(host);
                let at = |stage| match stage {
                    Stage::LeftOut => absence.fault.map_or(Now::ZERO, |it| it.1),
                    Stage::Connected => session.stages.connected_at,
                    Stage::Assigned => session.assigned_at,
                    Stage::WarmedUp => session.stages.warmed_up_at,
                    Stage::Met => session.stages.met_at,
                    Stage::HasState => session.stages.state_at,
                    Stage::Admitted => absence.admitted_at,
                    Stage::Replayed if replayed_at >= absence.admitted_at => replayed_at,
                    Stage::Replayed => Now::ZERO,
                    Stage::Committed => view.now,
                };
                let millis = |stage| at(stage).saturating_sub(self.began_at).as_millis();
                let millis = Stage::ALL.map(|it| u32::try_from(millis(it)).unwrap_or(u32::MAX));
                HostArrival { host, millis }
            }));
        }
    }
}
