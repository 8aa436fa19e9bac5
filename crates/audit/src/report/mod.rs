//! The findings of an audit: as JSON, as text for a terminal, and as a page.

mod charts;
mod html;
mod text;

use std::{fs, path::Path};

use serde::Serialize;

use crate::{
    Error, Expectation, Figures, Promise, Run, Verdict,
    checks::{self, Evidence},
    incidents::{self, Eviction, FaultKind, Incident},
    log::Log,
    record::Record,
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
    timeline: Timeline,
}

impl Report {
    pub(crate) fn new(run: &Run, record: &Record) -> Report {
        let log = Log::new(record);
        let timeline = Timeline::new(run, &log);
        let incidents = incidents::incidents(run, record, &log, &timeline);
        let evidence =
            Evidence { run, record, log: &log, timeline: &timeline, incidents: &incidents };
        let promises = checks::judge(&evidence);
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

    /// Writes `report.json` and `report.html` into `dir`.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        for (name, text) in [("report.json", self.to_json()), ("report.html", self.to_html())] {
            let path = dir.join(name);
            fs::write(&path, text).map_err(|source| Error::Write { path, source })?;
        }
        Ok(())
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data") + "\n"
    }

    /// A page that needs no other file, no script and no network.
    pub fn to_html(&self) -> String {
        html::Page(self).to_string()
    }

    fn title(&self) -> &str {
        if self.run.name.is_empty() { "the run" } else { &self.run.name }
    }
}

fn failures(run: &Run, record: &Record, log: &Log) -> Vec<String> {
    let mut failures = run.failures.clone();
    // Every promise holds of a run that did nothing.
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

/// A duration with about three significant digits.
fn seconds(seconds: f64) -> String {
    match seconds.abs() {
        ..0.9995 => format!("{:.0} ms", seconds * 1e3),
        ..9.995 => format!("{seconds:.2} s"),
        ..99.95 => format!("{seconds:.1} s"),
        _ => format!("{seconds:.0} s"),
    }
}

/// A figure that may not apply.
fn or_dash<T>(figure: Option<T>, show: impl FnOnce(T) -> String) -> String {
    figure.map_or_else(|| "–".to_owned(), show)
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

fn median_and_worst(spread: Option<crate::Spread>) -> String {
    or_dash(spread, |spread| format!("{} / {}", seconds(spread.median), seconds(spread.worst)))
}

impl Verdict {
    fn word(self) -> &'static str {
        match self {
            Verdict::Held => "held",
            Verdict::Broken => "broken",
            Verdict::Unchecked => "unchecked",
        }
    }
}

impl Expectation {
    fn sentence(&self) -> String {
        let Expectation { name, relation, expected, actual, .. } = self;
        format!("{name} is {}, expected {relation} {expected}", (actual * 1e4).round() / 1e4)
    }
}

impl Eviction {
    fn sentence(&self) -> String {
        let Eviction { at_s, step, group, diagnosis } = self;
        let why = diagnosis.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        format!(
            "g{group} was evicted at {at_s:.1} s, before step {step}, with no recorded fault{why}"
        )
    }
}
