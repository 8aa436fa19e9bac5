//! One simulated coordinator: a replica, its disk and its driver.

use std::collections::VecDeque;

use super::checker::{Checker, History};
use crate::{Config, Image, Message, Output, Replica, ReplicaId, ReplicaStatus};

#[derive(Default)]
pub struct Machine {
    pub disk: Image,
    pub sync_ms: u64,
    pub syncs: u64,
    /// The logs that it was told to keep a copy of.
    pub set_aside: Vec<Image>,
    pub process: Option<Process>,
}

pub struct Process {
    pub id: ReplicaId,
    pub replica: Replica,
    pub started_ms: u64,
    /// It is syncing, or paused.
    pub busy_until_ms: u64,
    pub inbox: VecDeque<(ReplicaId, Message)>,
    /// A crash loses these, and with them a write that was not yet synced.
    pub outputs: VecDeque<Output>,
    pub history: History,
    pub leading: bool,
    applied: u64,
    syncing: bool,
}

impl Machine {
    pub fn start(&mut self, config: Config, now_ms: u64) {
        self.process = Some(Process {
            id: config.me,
            replica: Replica::new(config, self.disk.clone()),
            started_ms: now_ms,
            busy_until_ms: 0,
            inbox: VecDeque::new(),
            outputs: VecDeque::new(),
            history: History::new(),
            leading: false,
            applied: 0,
            syncing: false,
        });
    }

    pub fn describe(&self) -> String {
        let Some(process) = &self.process else { return "down".into() };
        let ReplicaStatus { role, term, commit, last, gated, .. } = process.replica.status();
        let [commit, last] =
            [commit, last].map(|log_id| format!("{}/{}", log_id.term, log_id.index));
        let why = gated.map(|why| format!(": {why}")).unwrap_or_default();
        format!(
            "started {}, term {term}, commit {commit}, last {last}, {role:?}{why}",
            process.started_ms
        )
    }

    /// Carries out outputs until one has to wait for the disk. Returns what they send.
    pub fn carry_out(&mut self, now_ms: u64, checker: &mut Checker) -> Vec<(ReplicaId, Message)> {
        let mut sent = Vec::new();
        let Some(process) = &mut self.process else { return sent };
        while let Some(output) = process.outputs.pop_front() {
            match output {
                Output::Persist(_) if !process.syncing => {
                    process.syncing = true;
                    process.busy_until_ms = now_ms + self.sync_ms;
                    process.outputs.push_front(output);
                    break;
                }
                Output::Persist(write) => {
                    process.syncing = false;
                    self.syncs += 1;
                    self.set_aside.extend(write.set_aside.then(|| self.disk.clone()));
                    self.disk.apply(&write);
                    assert!(self.disk.is_well_formed(), "{write:?} left {:?}", self.disk);
                }
                Output::Send { to, message } => sent.push((to, message)),
                other => process.apply(other, checker),
            }
        }
        sent
    }
}

impl Process {
    fn apply(&mut self, output: Output, checker: &mut Checker) {
        match output {
            Output::Committed { log_id, data } => {
                assert!(std::mem::replace(&mut self.applied, log_id.index) < log_id.index);
                self.history.push((log_id, postcard::from_bytes(&data).unwrap_or_default()));
                checker.applied(self.id, &self.history, self.history.len() - 1);
            }
            Output::Snapshot { log_id, data } => {
                assert!(std::mem::replace(&mut self.applied, log_id.index) < log_id.index);
                self.history = postcard::from_bytes(&data).unwrap_or_default();
                checker.applied(self.id, &self.history, 0);
            }
            Output::Reset => {
                assert!(!checker.strict, "{} gave up committed entries", self.id);
                self.history.clear();
                self.applied = 0;
            }
            Output::Leading { term } => {
                assert!(!std::mem::replace(&mut self.leading, true));
                checker.leading(self.id, term, &self.history);
            }
            Output::Following => assert!(std::mem::take(&mut self.leading)),
            Output::Persist(_) | Output::Send { .. } => unreachable!("the machine does these"),
        }
    }

    pub fn compact(&mut self) {
        self.replica.compact(self.applied, postcard::to_stdvec(&self.history).unwrap());
    }
}
