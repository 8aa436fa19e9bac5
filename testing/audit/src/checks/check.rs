//! What every check reads, and what it returns.

use serde::Serialize;

use crate::{incidents::Incident, log::Log, record::Record, run::Run, timeline::Timeline};

/// One cause tends to breach a check thousands of times, and the first few are enough to find it.
const BREACHES_SHOWN_MAX: usize = 5;

pub(super) const NO_FAULTS: &str = "the record has no faults.jsonl";

pub(super) const PARTIAL: &str = "some histories are missing";

/// Everything that a check may look at.
pub(crate) struct Evidence<'a> {
    pub run: &'a Run,
    pub record: &'a Record,
    pub log: &'a Log<'a>,
    pub timeline: &'a Timeline,
    pub incidents: &'a [Incident],
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Check {
    pub name: &'static str,
    /// How many things it looked at. A check that saw none proves nothing.
    pub examined: u64,
    pub breaches: u64,
    pub first_breaches: Vec<String>,
    /// Why the check was skipped, if it was.
    pub skipped: Option<&'static str>,
}

impl Check {
    pub(super) fn new(name: &'static str) -> Check {
        Check { name, ..Check::default() }
    }

    pub(super) fn skip(self, why: &'static str) -> Check {
        Check { skipped: Some(why), ..self }
    }

    pub(super) fn require(&mut self, holds: bool, breach: impl FnOnce() -> String) {
        self.examined += 1;
        if !holds {
            self.breaches += 1;
            if self.first_breaches.len() < BREACHES_SHOWN_MAX {
                self.first_breaches.push(breach());
            }
        }
    }

    pub(super) fn breach(&mut self, breach: String) {
        self.require(false, || breach);
    }
}
