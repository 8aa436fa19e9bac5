//! What each host's delays add up to.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{HostId, StepPhase};

use super::delays::Delay;

/// The weight of the latest step in a host's lateness.
const WEIGHT: f64 = 0.05;
/// A host whose lateness is less than this part of a step is forgotten.
const LATENESS_MIN: f64 = 0.001;
const PRUNE_EVERY_STEPS: u64 = 64;

/// An account for each host that some group has lately waited for.
#[derive(Default)]
pub struct Ledger {
    /// How many steps have been recorded.
    steps: u64,
    accounts: BTreeMap<HostId, Account>,
}

/// What one host has cost since it began to stand out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    /// By [`StepPhase`], the sum of its [`Delay::cost`].
    pub costs: [Duration; StepPhase::ALL.len()],
    /// The sum of its [`Delay::alone`].
    pub alone: Duration,
    /// By what part of a step it has lately come after the median group. Noise cancels out in this.
    pub lateness: f64,
    /// The step that `lateness` is of.
    as_of: u64,
}

impl Account {
    /// What is left of the lateness at `step`, if the host has not been late since.
    fn lateness_at(&self, step: u64) -> f64 {
        self.lateness * fading(step - self.as_of)
    }
}

impl Ledger {
    /// The accounts, as of the latest step.
    pub fn accounts(&self) -> impl Iterator<Item = (HostId, Account)> {
        let all_weights = 1.0 - fading(self.steps);
        self.accounts.iter().map(move |(&host, it)| {
            (host, Account { lateness: it.lateness_at(self.steps) / all_weights, ..*it })
        })
    }

    pub(super) fn record(&mut self, delays: &[Delay], usual_step: Duration) {
        if usual_step.is_zero() {
            return;
        }
        self.steps += 1;
        // An evaluation falls to whichever group is first, and all wait for one that is coming back.
        let is_of_machine = |it: &&Delay| {
            it.cost.is_zero() || !matches!(it.phase, StepPhase::Script | StepPhase::Standby)
        };
        for delay in delays.iter().filter(is_of_machine) {
            let account = self.accounts.entry(delay.host).or_default();
            // One long batch must not outweigh a machine that is slow in every step.
            let late = (delay.late_s / usual_step.as_secs_f64()).clamp(-1.0, 1.0);
            (account.lateness, account.as_of) =
                (account.lateness_at(self.steps) + WEIGHT * late, self.steps);
            account.costs[delay.phase as usize] += delay.cost;
            account.alone += delay.alone;
        }
        if self.steps.is_multiple_of(PRUNE_EVERY_STEPS) {
            self.accounts.retain(|_, it| it.lateness_at(self.steps).abs() >= LATENESS_MIN);
        }
    }
}

fn fading(steps: u64) -> f64 {
    (1.0 - WEIGHT).powi(i32::try_from(steps).unwrap_or(i32::MAX))
}
