use std::path::PathBuf;

use spareline_drill::Scenario;

use super::drill;
use crate::exit::Exit;

/// Watch a small cluster train through a dead host, a zombie, a dead leader and a blackout
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Keep the record here, with its report.html
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

const EXAMPLES: &str = "\
It takes about half a minute. The scenario is scenarios/demo.toml.

Examples:
  spareline demo
  spareline demo --dir record";

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let report = drill::perform(Scenario::parse(SCENARIO, "demo.toml")?, args.dir.as_deref())?;
    Ok(drill::print_report(&report, ""))
}
