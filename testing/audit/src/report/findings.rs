//! What an audit has found.

use serde::Serialize;

use crate::{
    checks::{self, Evidence, Promise, Verdict},
    figures::{Expectation, Figures},
    incidents::{self, Eviction, FaultKind, Incident},
    log::Log,
    record::Record,
    run::Run,
    timeline::{SKEW, Timeline},
};

const MALFORMED_SHOWN_MAX: usize = 5;

/// Its `Display` is the summary for a terminal.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// No promise was broken, every expectation was met, and there are no `failures`.
    pub passed: bool,
    #[serde(flatten)]
    pub figures: Figures,
    pub promises: Vec<Promise>,
    pub expectations: Vec<Expectation>,
    /// What fails the run apart from promises and expectations.
    pub failures: Vec<String>,
    pub notes: Vec<String>,
    pub fault_kinds: Vec<FaultKind>,
    pub incidents: Vec<Incident>,
    /// Without `faults.jsonl`, this is every eviction.
    pub unexplained_evictions: Vec<Eviction>,
    pub run: Run,
    #[serde(skip)]
    pub(super) timeline: Timeline,
}

impl Report {
    pub(crate) fn new(run: &Run, record: &Record) -> Report {
        let log = Log {
            constant_groups: run.is_batch_constant.then_some(run.groups),
            ..Log::new(record)
        };
        let timeline = Timeline::new(run, &log);
        let incidents = incidents::incidents(run, record, &log, &timeline);
        let evidence =
            Evidence { run, record, log: &log, timeline: &timeline, incidents: &incidents };
        let promises = checks::check_promises(&evidence);
        let sound = promises.iter().all(|promise| promise.verdict != Verdict::Broken);
        let figures = Figures::new(&evidence, sound);
        let expectations = figures.against(&run.expect);
        let failures = failures(run, record, &log);
        Report {
            passed: sound && failures.is_empty() && expectations.iter().all(|it| it.met),
            figures,
            promises,
            expectations,
            failures,
            notes: notes(run, record, &timeline),
            fault_kinds: incidents::by_kind(&incidents),
            unexplained_evictions: incidents::unexplained(record, &timeline, &incidents),
            incidents,
            run: run.clone(),
            timeline,
        }
    }

    pub(super) fn title(&self) -> &str {
        if self.run.name.is_empty() { "the run" } else { &self.run.name }
    }
}

fn failures(run: &Run, record: &Record, log: &Log) -> Vec<String> {
    let mut failures = run.failures.clone();
    // A run that committed nothing keeps every promise trivially, and must not pass.
    if log.commits.is_empty() {
        failures.push("no step was committed".to_owned());
    }
    failures.extend(record.damage.malformed.iter().take(MALFORMED_SHOWN_MAX).cloned());
    failures
}

fn notes(run: &Run, record: &Record, timeline: &Timeline) -> Vec<String> {
    let unindexed = record.holdings().filter(|(_, index, _)| index.0.is_none()).count() as u64;
    let counts = [
        ("storm draws skipped for want of a target", run.skipped_draws),
        ("torn lines ignored", record.damage.torn_lines),
        ("events whose order could not be checked, as they have no log index", unindexed),
    ];
    let counts = counts.into_iter().filter(|(_, count)| *count > 0);
    run.notes
        .iter()
        .cloned()
        .chain(timeline.has_skew.then(|| SKEW.to_owned()))
        .chain(counts.map(|(what, count)| format!("{what}: {count}")))
        .collect()
}
