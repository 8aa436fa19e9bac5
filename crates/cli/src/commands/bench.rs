use std::path::PathBuf;

use super::drill::{self, ScenarioArgs};
use crate::exit::Exit;

/// Run a scenario, and print what each kind of fault cost, the goodput and the longest stall
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Keep the record here
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

const EXAMPLES: &str = "\
The run is checked like any drill. One that breaks a promise has a goodput of 0.

Examples:
  spareline bench scenarios/steady.toml
  for seed in 1 2 3; do spareline bench scenarios/main.toml --seed $seed | tail -n 2; done";

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let report = drill::perform(args.scenario.read()?, args.dir.as_deref())?;
    let (goodput, stall_s) =
        (report.figures.goodput.unwrap_or(0.0), report.figures.longest_stall_s);
    Ok(drill::print_report(
        &report,
        &format!("\ngoodput {goodput:.4}\nlongest stall {stall_s:.3} s\n"),
    ))
}
