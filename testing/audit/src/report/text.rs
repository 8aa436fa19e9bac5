//! The summary for a terminal. The verdict comes last, so that it stays on the screen.

use std::fmt::{self, Display, Formatter};

use super::{
    findings::Report,
    format::{median_and_worst, or_dash, percent, seconds},
};
use crate::checks::Verdict;

const EVICTIONS_SHOWN_MAX: usize = 5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.write_promises(f)?;
        self.write_faults(f)?;
        self.write_figures(f)?;
        self.write_remarks(f)?;
        writeln!(
            f,
            "\n{} {}: goodput {}, longest stall {}",
            self.title(),
            if self.passed { "passed" } else { "FAILED" },
            or_dash(self.figures.goodput, percent),
            seconds(self.figures.longest_stall_s),
        )
    }
}

impl Report {
    fn write_promises(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "Promises")?;
        for promise in &self.promises {
            let word =
                if promise.verdict == Verdict::Broken { "BROKEN" } else { promise.verdict.word() };
            writeln!(f, "  {word:<10}{}", promise.statement)?;
            for check in &promise.checks {
                if check.breaches > 0 {
                    writeln!(f, "{:12}failed {} times: {}", "", check.breaches, check.name)?;
                } else if let Some(why) = check.skipped {
                    writeln!(f, "{:12}skipped: {} ({why})", "", check.name)?;
                }
                for breach in &check.first_breaches {
                    writeln!(f, "{:14}{breach}", "")?;
                }
            }
        }
        Ok(())
    }

    fn write_faults(&self, f: &mut Formatter) -> fmt::Result {
        if self.fault_kinds.is_empty() {
            return Ok(());
        }
        let heading = "Faults (median / worst)";
        writeln!(
            f,
            "\n{heading:<32}{:>5}{:>19}{:>19}{:>19}",
            "count", "stall", "lost", "full strength"
        )?;
        for row in &self.fault_kinds {
            let [stall, lost, back] =
                [row.stall_s, row.lost_s, row.full_strength_s].map(median_and_worst);
            writeln!(f, "  {:<30}{:>5}{stall:>19}{lost:>19}{back:>19}", row.kind, row.count)?;
        }
        Ok(())
    }

    fn write_figures(&self, f: &mut Formatter) -> fmt::Result {
        let figures = &self.figures;
        let (gap, ideal) = (seconds(figures.median_gap_s), or_dash(figures.ideal_step_s, seconds));
        let age = figures.checkpoint_age;
        let in_store = or_dash(age.store, |age| age.to_string());
        let rows = [
            ("steps", format!("{} in {}", figures.steps, seconds(figures.duration_s))),
            ("median step", format!("{gap} (ideal {ideal})")),
            ("launch to first commit", or_dash(figures.first_commit_s, seconds)),
            ("groups at the end", format!("{} of {}", figures.groups_at_end, self.run.groups)),
            (
                "resyncs",
                format!("{} ({:.1} MB)", figures.resyncs, figures.resync_bytes as f64 / 1e6),
            ),
            ("restores", figures.restores.to_string()),
            ("skipped batches", figures.skipped.to_string()),
            (
                "worst checkpoint age",
                format!("{} steps on disks, {in_store} in the store", age.disks),
            ),
            ("stale messages refused", figures.rejected.to_string()),
            ("unexplained evictions", self.unexplained_evictions.len().to_string()),
        ];
        writeln!(f, "\nFigures")?;
        rows.iter().try_for_each(|(name, value)| writeln!(f, "  {name:<24}{value}"))
    }

    fn write_remarks(&self, f: &mut Formatter) -> fmt::Result {
        let expectations = self.expectations.iter();
        let evictions = self.unexplained_evictions.iter().take(EVICTIONS_SHOWN_MAX);
        let remarks: Vec<_> = (self.notes.iter().map(|note| ("note", note.clone())))
            .chain(evictions.map(|eviction| ("note", eviction.sentence())))
            .chain(expectations.map(|it| (if it.met { "met" } else { "MISSED" }, it.sentence())))
            .chain(self.failures.iter().map(|failure| ("FAILED", failure.clone())))
            .collect();
        if !remarks.is_empty() {
            writeln!(f)?;
        }
        remarks.iter().try_for_each(|(word, remark)| writeln!(f, "  {word:<10}{remark}"))
    }
}
