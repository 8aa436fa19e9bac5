//! How long steps usually take, and so how much of a longer one is lost.

use std::collections::VecDeque;

use spareline_protocol::GlobalBatch;

const GAPS_MAX: usize = 31;
/// With no known cause, a step is an incident if it takes this much longer than twice the usual.
const UNEXPLAINED_STALL_S: f64 = 1.0;

#[derive(Clone, Debug, Default)]
pub(super) struct Pace {
    all: Gaps,
    at_full_strength: Gaps,
}

/// The latest times between commits.
#[derive(Clone, Debug, Default)]
struct Gaps(VecDeque<f64>);

impl Gaps {
    fn push(&mut self, gap_s: f64) {
        self.0.push_front(gap_s);
        self.0.truncate(GAPS_MAX);
    }

    fn median(&self) -> Option<f64> {
        let mut gaps_s = Vec::from(self.0.clone());
        gaps_s.sort_by(f64::total_cmp);
        gaps_s.get(gaps_s.len().saturating_sub(1) / 2).copied()
    }
}

impl Pace {
    pub fn note(&mut self, gap_s: f64, has_all_groups: bool) {
        self.all.push(gap_s);
        if has_all_groups {
            self.at_full_strength.push(gap_s);
        }
    }

    pub fn step_s(&self) -> Option<f64> {
        self.all.median()
    }

    /// What an evaluation adds to a usual step. Code that is shorter than one may follow every step.
    pub fn added_by(&self, evaluated_s: f64) -> f64 {
        if self.step_s().is_some_and(|it| evaluated_s > it) { evaluated_s } else { 0.0 }
    }

    /// How much of a step's time is lost. The jitter of an undisturbed step is not.
    pub fn stall_s(&self, took_s: f64, is_disturbed: bool) -> f64 {
        let usual_s = self.step_s().unwrap_or(took_s);
        let is_stall = is_disturbed || took_s > 2.0 * usual_s + UNEXPLAINED_STALL_S;
        if is_stall { (took_s - usual_s).max(0.0) } else { 0.0 }
    }

    /// How much of a step's work is lost because only `present` of `all` groups do it.
    pub fn absence_s(&self, work_s: f64, present: f64, all: f64, mode: GlobalBatch) -> f64 {
        let even_s = work_s * (1.0 - present / all);
        match (mode, self.at_full_strength.median()) {
            _ if present >= all => 0.0,
            // All wait for a stand-in's further pass.
            (GlobalBatch::Constant, _) => work_s * (1.0 - 1.0 / (all / present).ceil()),
            // Shares are rounded up to micro-batches, whose number only the trainers know.
            (GlobalBatch::Balanced, Some(usual_s)) => even_s.max(work_s - usual_s),
            _ => even_s,
        }
    }
}
