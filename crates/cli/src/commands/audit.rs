//! `spareline audit`.

use std::{
    error::Error as _,
    io::{self, Write},
    path::PathBuf,
};

use spareline_audit::{Pace, Run, Workload};
use spareline_protocol::Refusal;

use crate::exit::Exit;

/// Check the record of a run against the five promises.
///
/// Writes report.json and report.html into the folder, and exits 1 if the run failed. Only the
/// histories must be there: the report names the checks that had to be skipped.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder of the record, with each node's history in it as history/NAME.jsonl.
    dir: PathBuf,
    /// Print the whole report as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    description: Description,
}

const EXAMPLES: &str = "\
Examples:
  spareline audit runs/zombie
      Check a drill's record again
  spareline audit gathered --groups 8 --ranks 4 --min-groups 5 --seed 7 --parameters 1000000
      Check histories gathered from separate machines";

#[derive(clap::Args)]
#[command(next_help_heading = "The run (these override the folder's run.json)")]
struct Description {
    /// The number of groups.
    #[arg(long)]
    groups: Option<u32>,
    /// The number of hosts in each group.
    #[arg(long)]
    ranks: Option<u32>,
    /// The fewest groups that a step may have.
    #[arg(long)]
    min_groups: Option<u32>,
    /// The run's global_batch is "constant" or "balanced".
    #[arg(long)]
    constant_batch: bool,
    /// The seed of the simulated workload. Without one, hosts need only agree with each other.
    #[arg(long, requires = "parameters")]
    seed: Option<u64>,
    /// The size of the simulated model.
    #[arg(long, requires = "seed")]
    parameters: Option<u64>,
    /// How long a host computes, for the ideal step that goodput is measured against.
    #[arg(long, value_name = "MS")]
    compute_ms: Option<f64>,
    /// The fraction by which a host's compute may take longer.
    #[arg(long, requires = "compute_ms", default_value_t = 0.0)]
    jitter: f64,
    /// The cap on what one host sends; 0 for none.
    #[arg(long, requires = "compute_ms", default_value_t = 0.0, value_name = "MBIT")]
    link_mbit: f64,
    /// Some histories were lost with their machines: skip the checks that need all of them.
    #[arg(long)]
    partial: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let saved = Run::load(&args.dir).map_err(refusal)?;
    let run = args.description.over(saved).ok_or_else(|| {
        Refusal::new(
            format!("{} has no run.json to describe the run", args.dir.display()),
            "name a drill's folder, or pass --groups, --ranks and --min-groups",
        )
    })?;
    let report = spareline_audit::audit(&args.dir, &run).map_err(refusal)?;
    report.save(&args.dir).map_err(refusal)?;
    let text = if args.json { report.to_json() } else { report.to_string() };
    io::stdout().write_all(text.as_bytes())?;
    Ok(Exit::from_verdict(report.passed))
}

impl Description {
    /// `None` if neither the flags nor the saved description give the run's shape.
    fn over(self, saved: Option<Run>) -> Option<Run> {
        let Self { jitter, link_mbit, .. } = self;
        let groups = self.groups.or(saved.as_ref().map(|run| run.groups))?;
        let ranks = self.ranks.or(saved.as_ref().map(|run| run.ranks))?;
        let min_groups = self.min_groups.or(saved.as_ref().map(|run| run.min_groups))?;
        let saved = saved.unwrap_or_default();
        // The workload's integers are u32 and wrap, its seed included.
        let workload = self.seed.map(|seed| seed as u32).zip(self.parameters);
        let workload = workload.map(|(seed, parameters)| Workload { seed, parameters });
        let pace = self.compute_ms.map(|compute_ms| Pace { compute_ms, jitter, link_mbit });
        Some(Run {
            groups,
            ranks,
            min_groups,
            is_batch_constant: self.constant_batch || saved.is_batch_constant,
            workload: workload.or(saved.workload),
            pace: pace.or(saved.pace),
            partial: self.partial || saved.partial,
            ..saved
        })
    }
}

fn refusal(error: spareline_audit::Error) -> Refusal {
    let source = error.source().map(|source| format!(": {source}")).unwrap_or_default();
    Refusal::new(format!("{error}{source}"), error.hint())
}
