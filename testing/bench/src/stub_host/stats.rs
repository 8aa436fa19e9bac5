//! What the stub hosts have seen, by the wall clock.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spareline_coordinator::admin::Span;
use spareline_host_core::{Record, Route};
use spareline_node::unix_seconds;
use spareline_protocol::{Digest, Down, Incarnation, Notice, Step};

use super::trainer::replay;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StepTimes {
    /// When the last host sent its vote.
    pub voted_t: f64,
    /// When the last host, spares included, read the commit from its socket.
    pub told_t: f64,
    pub told: u32,
    /// When the last host with its own connection to the leader read the commit.
    pub relays_told_t: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub steps: BTreeMap<Step, StepTimes>,
    /// The newest state that any stub host has.
    pub state: Option<(Step, Digest)>,
    pub welcomes: u64,
    pub welcomed_t: f64,
    /// The number of connections to coordinators and relays.
    pub connections: u64,
    pub failed_dials: u64,
    /// The CPU time of the hosts' processes.
    pub cpu_s: f64,
    /// How far the times may be off, because they were taken on other machines.
    pub clock_error_s: f64,
}

pub type SharedStats = Arc<Mutex<Stats>>;

impl StepTimes {
    pub fn latency_s(&self) -> f64 {
        self.told_t - self.voted_t
    }
}

impl Stats {
    pub(super) fn note_vote(&mut self, step: Step) {
        self.steps.entry(step).or_default().voted_t = unix_seconds();
    }

    pub(super) fn note_heard(&mut self, me: Incarnation, route: Route, down: &Down) {
        match down {
            Down::To(host, _) if *host != me => {}
            Down::Welcomes(hosts, _) if hosts.iter().all(|it| it.0 != me) => {}
            Down::Welcomes(..) | Down::To(_, Notice::Welcome { .. }) => {
                (self.welcomes, self.welcomed_t) = (self.welcomes + 1, unix_seconds());
            }
            Down::All(Notice::Advance { records, .. }) => {
                records.iter().for_each(|record| self.note_told(route, record.step));
            }
            Down::All(Notice::Committed(it)) => self.note_told(route, it.next.step.previous()),
            _ => {}
        }
    }

    fn note_told(&mut self, route: Route, step: Step) {
        let times = self.steps.entry(step).or_default();
        (times.told, times.told_t) = (times.told + 1, unix_seconds());
        if matches!(route, Route::Coordinator(_)) {
            times.relays_told_t = times.told_t;
        }
    }

    pub(super) fn note_record(&mut self, record: &Record) {
        if let &Record::Applied { step, digest, .. } = record {
            self.state = self.state.max(Some((step, digest)));
        }
    }

    /// A copy without the steps before this one.
    pub fn since(&self, step: Step) -> Self {
        let steps = self.steps.range(step..).map(|(&step, &times)| (step, times)).collect();
        Self { steps, ..*self }
    }

    /// Moves all times to a clock that is `ahead_s` ahead, give or take `error_s`.
    pub fn set_clock(&mut self, ahead_s: f64, error_s: f64) {
        for StepTimes { voted_t, told_t, relays_told_t, .. } in self.steps.values_mut() {
            [voted_t, told_t, relays_told_t].into_iter().for_each(|t| *t += ahead_s);
        }
        self.welcomed_t += ahead_s;
        self.clock_error_s = error_s;
    }

    pub fn add(&mut self, other: Self) {
        for (step, theirs) in other.steps {
            let ours = self.steps.entry(step).or_default();
            ours.voted_t = ours.voted_t.max(theirs.voted_t);
            ours.told_t = ours.told_t.max(theirs.told_t);
            ours.relays_told_t = ours.relays_told_t.max(theirs.relays_told_t);
            ours.told += theirs.told;
        }
        self.state = self.state.max(other.state);
        self.welcomes += other.welcomes;
        self.welcomed_t = self.welcomed_t.max(other.welcomed_t);
        self.connections += other.connections;
        self.failed_dials += other.failed_dials;
        self.cpu_s += other.cpu_s;
        self.clock_error_s = self.clock_error_s.max(other.clock_error_s);
    }

    /// Checks that the stub hosts' state is what a replay of the log gives.
    pub fn check(&self, log: &[Span]) -> Result<()> {
        let (step, digest) = self.state.context("no host has applied a step")?;
        ensure!(digest == replay(log, step), "the state at step {step} is not that of the log");
        Ok(())
    }
}
