//! The five promises, each as a list of checks.

mod checkpoints;
mod continuity;
mod fencing;
mod restores;
mod state;
mod steps;

use serde::Serialize;

use crate::{incidents::Incident, log::Log, record::Record, run::Run, timeline::Timeline};

/// One cause tends to breach a check thousands of times, and the first few tell the story.
const BREACHES_SHOWN_MAX: usize = 5;

const NO_FAULTS: &str = "the record has no faults.jsonl";
const PARTIAL: &str = "some histories are missing";

/// Everything that a check may look at.
pub(crate) struct Evidence<'a> {
    pub run: &'a Run,
    pub record: &'a Record,
    pub log: &'a Log<'a>,
    pub timeline: &'a Timeline,
    pub incidents: &'a [Incident],
}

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

#[derive(Clone, Debug, Default, Serialize)]
pub struct Check {
    pub name: &'static str,
    /// How many things it looked at. A check that saw none proves nothing.
    pub examined: u64,
    pub breaches: u64,
    pub first_breaches: Vec<String>,
    /// Why it could not be made.
    pub skipped: Option<&'static str>,
}

impl Check {
    fn new(name: &'static str) -> Check {
        Check { name, ..Check::default() }
    }

    fn skip(self, why: &'static str) -> Check {
        Check { skipped: Some(why), ..self }
    }

    fn require(&mut self, holds: bool, breach: impl FnOnce() -> String) {
        self.examined += 1;
        if !holds {
            self.breaches += 1;
            if self.first_breaches.len() < BREACHES_SHOWN_MAX {
                self.first_breaches.push(breach());
            }
        }
    }

    fn breach(&mut self, breach: String) {
        self.require(false, || breach);
    }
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

pub(crate) fn judge(evidence: &Evidence) -> Vec<Promise> {
    let (digests, final_parameters) = state::equals_the_replay(evidence);
    vec![
        Promise::new(
            "commits",
            "Each step commits once, and the parameters equal a replay of the log.",
            vec![
                steps::once(evidence),
                steps::logged(evidence),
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
