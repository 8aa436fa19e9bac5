//! What the leader gathers only for operators: what machines run, and where a host hung.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use spareline_protocol::{Diagnosis, HostId, HostPhase, MachineId, Notice, one_line};

use super::{View, context::Context};
use crate::run_state::{Cause, Change, Entry, Role, RunState};

/// A new leader begins without any.
#[derive(Default)]
pub struct Observations {
    versions: BTreeMap<MachineId, Arc<str>>,
    /// How many machines have each.
    version_counts: BTreeMap<Arc<str>, usize>,
    /// By the number of the fault.
    unlogged_frames: BTreeMap<u64, String>,
}

impl Observations {
    /// The versions that most machines have.
    pub fn usual_versions(&self) -> Option<&str> {
        self.version_counts.iter().max_by_key(|it| it.1).map(|it| &**it.0)
    }

    /// The machines that have others, with those.
    pub fn unusual_versions(&self) -> impl Iterator<Item = (MachineId, &str)> {
        let usual = self.usual_versions();
        let machines = self.versions.iter().take_while(|_| self.version_counts.len() > 1);
        machines.map(|(&machine, it)| (machine, &**it)).filter(move |it| Some(it.1) != usual)
    }

    pub(super) fn on_change(cx: &mut Context, change: &Change) {
        if let Change::Fault { fault, .. } = change
            && matches!(fault.cause, Cause::Hung | Cause::Late | Cause::Stuck)
        {
            cx.tell(fault.host, Notice::ShowStacks);
        }
    }

    pub(super) fn on_diagnosis(&mut self, run_state: &RunState, host: HostId, it: Diagnosis) {
        match it {
            Diagnosis::Frames(frames) => {
                let latest = run_state.faults().iter().rfind(|it| it.fault.host == host);
                let lacks =
                    |&it: &u64| run_state.annals().note(it).is_some_and(|it| it.frames.is_none());
                let number = latest.map(|it| it.number).filter(lacks);
                self.unlogged_frames.extend(number.map(|it| (it, one_line(&frames))));
            }
            Diagnosis::Versions(text) => {
                let count = self.version_counts.entry(one_line(&text).into());
                let shared = count.key().clone();
                *count.or_default() += 1;
                let machine = run_state.assignments().host(host).machine;
                if let Some(former) = self.versions.insert(machine, shared)
                    && let Some(count @ 2..) = self.version_counts.remove(&former)
                {
                    self.version_counts.insert(former, count - 1);
                }
            }
        }
    }

    pub(super) fn propose(&mut self) -> Option<Entry> {
        let frames = std::mem::take(&mut self.unlogged_frames);
        (!frames.is_empty()).then_some(Entry::Frames(frames))
    }
}

impl View<'_> {
    /// How long the step in flight has waited for the script's own code, while that showed progress.
    pub fn evaluated(&self) -> Duration {
        self.timing().evaluated()
    }

    /// Whether the trainer of a host that was left behind is still in the work that it was given up in.
    pub fn is_hung(&self, host: HostId) -> bool {
        let (activity, record) =
            (self.session(host).report.activity, self.run_state.assignments().host(host));
        // A pass cannot be interrupted, so one that is called off may run to its end.
        let limit = self.heartbeat_timeout + self.timing().step.get() * 2;
        let is_given_up = record.role == Role::Spare || record.blamed == Some(Cause::Hung);
        let is_stuck = match activity.phase {
            HostPhase::Idle | HostPhase::Init => false,
            HostPhase::Update | HostPhase::Checksum | HostPhase::UserCode => {
                is_given_up && activity.elapsed > limit
            }
            _ => activity.cancelled_for.is_some_and(|it| it > limit),
        };
        is_stuck && !activity.is_at_work
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::Cluster;

    #[test]
    fn the_machines_that_stand_out_change_sides_in_a_rolling_upgrade() {
        let (run_state, mut it) = (Cluster::new().run_state, Observations::default());
        let hosts = [0, 9, 18].map(HostId);
        let mut tell = |host, text: &str| {
            it.on_diagnosis(&run_state, host, Diagnosis::Versions(text.into()));
            Vec::from_iter(it.unusual_versions().map(|(machine, text)| (machine, text.to_owned())))
        };
        let machine = |nth: usize| run_state.assignments().host(hosts[nth]).machine;
        assert!(hosts.into_iter().all(|host| tell(host, "old").is_empty()));
        assert_eq!(tell(hosts[0], "new"), [(machine(0), "new".into())]);
        assert_eq!(tell(hosts[1], "new"), [(machine(2), "old".into())]);
        assert_eq!(tell(hosts[2], "new"), []);
    }
}
