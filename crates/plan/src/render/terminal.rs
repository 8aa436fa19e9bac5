use std::fmt;

use super::{CAVEAT, extent};
use crate::{Outcome, Projection};

const LEVELS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const PLOT_COLUMNS: usize = 42;

impl fmt::Display for Projection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Projection for {}: {}\n", self.plan.name, self.setting())?;
        for (label, text) in self.headlines() {
            writeln!(f, "{label:<16}{text}")?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "\nwarning: {warning}"))?;
        for table in self.tables() {
            write!(f, "\n{:<42}", table.title)?;
            self.outcomes.iter().try_for_each(|o| write!(f, "{:>22}", o.policy.describe()))?;
            writeln!(f)?;
            for (label, figures) in table.rows {
                write!(f, "  {label:<40}")?;
                figures.iter().try_for_each(|figure| write!(f, "{figure:>22}"))?;
                writeln!(f)?;
            }
        }
        self.plot(f, "Goodput over time, in percent", 100.0, |o| &o.spareline.goodput_over_time)?;
        self.plot(f, "Idle spares over time", 1.0, |o| &o.spares_over_time)?;
        writeln!(f, "\nInputs")?;
        for [key, value, source] in self.input_rows() {
            writeln!(f, "  {key:<34}{value:<32}{source}")?;
        }
        writeln!(f, "\n{CAVEAT}")
    }
}

impl Projection {
    /// One line for each policy, all on one scale.
    fn plot(
        &self,
        f: &mut fmt::Formatter<'_>,
        title: &str,
        unit: f64,
        series: fn(&Outcome) -> &[f64],
    ) -> fmt::Result {
        let columns = |outcome| -> Vec<f64> {
            let parts = series(outcome).chunks(series(outcome).len().div_ceil(PLOT_COLUMNS));
            parts.map(|part| unit * part.iter().sum::<f64>() / part.len() as f64).collect()
        };
        let lines: Vec<_> = self.outcomes.iter().map(columns).collect();
        let (low, high) = extent(lines.iter().flatten());
        let level = |value: &f64| {
            let depth = (high - value) / (high - low).max(1e-6);
            LEVELS[((1.0 - depth) * (LEVELS.len() - 1) as f64).round() as usize]
        };
        writeln!(f, "\n{title}")?;
        for (outcome, line) in self.outcomes.iter().zip(&lines) {
            let (bars, (low, high)) = (line.iter().map(level).collect::<String>(), extent(line));
            let (low, high) = (low.abs(), high.abs());
            writeln!(f, "  {:<22}{bars}  {low:.1} to {high:.1}", outcome.policy.describe())?;
        }
        Ok(())
    }
}
