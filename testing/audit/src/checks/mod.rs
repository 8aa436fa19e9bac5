//! The five promises, each as a list of checks.

mod check;
mod checkpoints;
mod continuity;
mod fencing;
mod restores;
mod rollbacks;
mod state;
mod steps;

use serde::Serialize;

pub use self::check::Check;
pub(crate) use self::check::Evidence;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Held,
    Broken,
    /// The record lacks what the checks need.
    Unchecked,
}

#[derive(Clone, Debug, Serialize)]
pub struct Promise {
    pub name: &'static str,
    pub statement: &'static str,
    pub verdict: Verdict,
    pub checks: Vec<Check>,
}

impl Promise {
    fn new(name: &'static str, statement: &'static str, checks: Vec<Check>) -> Promise {
        let verdict = if checks.iter().any(|check| check.breaches > 0) {
            Verdict::Broken
        } else if checks.iter().all(|check| check.skipped.is_some()) {
            Verdict::Unchecked
        } else {
            Verdict::Held
        };
        Promise { name, statement, verdict, checks }
    }
}

pub(crate) fn check_promises(evidence: &Evidence) -> Vec<Promise> {
    let (digests, final_parameters) = state::equals_the_replay(evidence);
    vec![
        Promise::new(
            "commits",
            "Each step commits once, and the parameters equal a replay of the log.",
            vec![
                steps::once(evidence),
                steps::logged(evidence),
                steps::batches(evidence),
                state::committed_first(evidence),
                digests,
                final_parameters,
            ],
        ),
        Promise::new(
            "checkpoints",
            "Checkpoints are whole and on two nodes; restores use the newest and never mix steps.",
            vec![
                checkpoints::whole(evidence),
                checkpoints::stored_twice(evidence),
                checkpoints::in_two_domains(evidence),
                checkpoints::in_two_lanes(evidence),
                restores::complete(evidence),
                restores::newest(evidence),
                restores::unmixed(evidence),
                rollbacks::bounded(evidence),
                rollbacks::needed(evidence),
            ],
        ),
        Promise::new(
            "continuity",
            "When one group fails, training continues within 30 s with no rollback.",
            vec![continuity::one_group(evidence)],
        ),
        Promise::new(
            "fencing",
            "A fenced or returning replica contributes nothing until it has resynced.",
            vec![
                fencing::consecutive(evidence),
                fencing::were_current(evidence),
                fencing::contributions(evidence),
            ],
        ),
        Promise::new(
            "quorum",
            "Without a quorum training pauses, then resumes from the last committed step.",
            vec![steps::quorum(evidence), continuity::majority(evidence), steps::gapless(evidence)],
        ),
    ]
}
