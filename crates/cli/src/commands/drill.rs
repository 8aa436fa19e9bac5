use std::{
    io::{Write, stderr, stdout},
    path::{Path, PathBuf},
};

use spareline_audit::Report;
use spareline_drill::{Interrupted, Scenario};
use spareline_protocol::Refusal;

use crate::{exit::Exit, runtime};

/// Run a scenario on this machine: real processes, real faults, and a check of every promise
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Where to leave the record: histories, logs, the step log and the report
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// The scenario's file; docs/DRILLS.md describes the format
    scenario: PathBuf,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

const EXAMPLES: &str = "\
Exits with 0 if every promise and expectation held, 1 if not, and 2 on bad input.

Examples:
  spareline drill scenarios/one-group.toml --dir record
  spareline drill scenarios/cascade.toml --dir record-8 --seed 8";

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let report = perform(args.scenario.read()?, Some(&args.dir))?;
    Ok(print_report(&report, ""))
}

impl ScenarioArgs {
    pub fn read(&self) -> anyhow::Result<Scenario> {
        let mut scenario = Scenario::read(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(scenario)
    }
}

/// Runs a drill. Without `dir`, the record goes to a temporary folder that is kept only if the
/// drill fails.
pub fn perform(scenario: Scenario, dir: Option<&Path>) -> anyhow::Result<Report> {
    let program = crate::program()?;
    let drill = |dir: &Path| runtime::block_on(spareline_drill::run(scenario, dir, &program));
    let mut temporary = match dir {
        Some(dir) => return drill(dir).inspect(|_| point_to(dir)),
        None => tempfile::Builder::new().prefix("spareline-drill-").tempdir()?,
    };
    let outcome = drill(temporary.path());
    let is_wrong = match &outcome {
        Ok(report) => !report.passed,
        Err(error) => !error.is::<Interrupted>() && !error.is::<Refusal>(),
    };
    if is_wrong {
        temporary.disable_cleanup(true);
        point_to(temporary.path());
    }
    outcome
}

fn point_to(dir: &Path) {
    let _ = writeln!(stderr(), "\nThe record is in {}", dir.display());
}

/// Prints the report, and returns the verdict as the exit code even if stdout is closed.
pub fn print_report(report: &Report, last_lines: &str) -> Exit {
    let _ = write!(stdout(), "\n{report}{last_lines}");
    Exit::from_verdict(report.passed)
}
