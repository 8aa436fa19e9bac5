use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use clap::builder::PossibleValue;
use spareline_drill::Scenario;
use spareline_plan::{Fault, Overhead, Plan, Projection, Trace};
use spareline_protocol::Refusal;

use crate::exit::Exit;

/// Project the share of plain PyTorch's throughput that a long run keeps
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline plan                          The reference cluster: 27,648 accelerators for six weeks
  spareline plan --preset experts --html plan.html
  spareline plan --set cluster.disk_gb_s=2 --set network.zones=false
  spareline plan --print-plan > ours.toml && $EDITOR ours.toml && spareline plan ours.toml
  spareline plan --trace faults.json --trace-servers 400 --faults-per-day 40
  spareline plan --scenario scenarios/repack.toml")]
pub struct Args {
    /// A cluster, its faults and their costs. Omitted keys have the values of the file's preset
    #[arg(value_name = "PLAN.toml")]
    file: Option<PathBuf>,
    /// Project one of these runs, in place of a file
    #[arg(long, conflicts_with = "file", default_value = "kestrel", value_parser = [
        PossibleValue::new("kestrel").help("48 groups of 512, steps of 5 s, 6 TB, 40 faults a day"),
        PossibleValue::new("short-steps").help("64 groups of 2,048, steps of 2 s, 42 TB, 200 faults a day"),
        PossibleValue::new("many-groups").help("480 groups of 512, 400 faults a day"),
        PossibleValue::new("experts").help("A mixture of experts with a trillion parameters, on 8,192 GPUs"),
    ])]
    preset: String,
    /// Change one key of the plan, such as cluster.step_s=2
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Project a drill's scenario, to compare with what the drill measures
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "file", "preset", "set", "scale", "days", "faults_per_day", "repair_hours",
        "spares_per_domain", "trace",
    ])]
    scenario: Option<PathBuf>,
    /// Multiply the groups, and the faults with them
    #[arg(long, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..))]
    scale: Option<u32>,
    /// The length of the run
    #[arg(long)]
    days: Option<f64>,
    /// Faults of hosts and machines, before --scale. With --trace, the default is the trace's own rate
    #[arg(long, value_name = "N")]
    faults_per_day: Option<f64>,
    /// The mean time to repair a host or a domain
    #[arg(long, value_name = "HOURS")]
    repair_hours: Option<f64>,
    /// Idle hosts in each failure domain
    #[arg(long, value_name = "N")]
    spares_per_domain: Option<u32>,
    /// What a step without faults takes beyond plain PyTorch's, if you have measured it
    #[arg(long, value_name = "MS")]
    step_overhead_ms: Option<f64>,
    /// Fixes every random draw
    #[arg(long)]
    seed: Option<u64>,
    /// Take the hosts' faults and repairs from a JSON array of {node_id, event_time, event_type}
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// How many servers the trace covers, with those that never failed
    #[arg(long, value_name = "N", default_value_t = 400, requires = "trace")]
    trace_servers: u32,
    /// Also write a page with plots, to a file that does not exist yet
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print the plan with every key, and project nothing
    #[arg(long, conflicts_with_all = ["json", "html"])]
    print_plan: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (mut plan, faults) = args.load_sources()?;
    if let Some(ms) = args.step_overhead_ms {
        plan.overhead = Overhead::of(ms / 1000.0);
        plan.measured.push("overhead".into());
    }
    let mut out = io::stdout().lock();
    if args.print_plan {
        write!(out, "{}", plan.to_toml())?;
        return Ok(Exit::Success);
    }
    let projection = Projection::new(plan, &faults)?;
    if let Some(path) = &args.html {
        write_new(path, &projection.to_html())?;
    }
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&projection)?)?;
    } else {
        write!(out, "{projection}")?;
    }
    Ok(Exit::Success)
}

impl Args {
    fn load_sources(&self) -> anyhow::Result<(Plan, Vec<Fault>)> {
        if let Some(path) = &self.scenario {
            let mut scenario = Scenario::read(path)?;
            scenario.seed = self.seed.unwrap_or(scenario.seed);
            return Ok(scenario.to_plan());
        }
        let mut plan = match &self.file {
            Some(path) => Plan::parse(&read(path)?)
                .with_context(|| format!("{} is not a valid plan", path.display()))?,
            None => Plan::parse(&format!("preset = {:?}", self.preset))?,
        };
        self.set.iter().try_for_each(|assignment| plan.set(assignment))?;
        plan.validate()?;
        let trace = self.trace.as_deref().map(|path| {
            Trace::parse(read(path)?.as_bytes(), self.trace_servers as usize)
                .with_context(|| format!("{} is not a valid trace", path.display()))
        });
        let trace = trace.transpose()?;

        let Plan { seed, days, cluster, faults, .. } = &mut plan;
        *seed = self.seed.unwrap_or(*seed);
        *days = self.days.unwrap_or(*days);
        cluster.spares_per_domain = self.spares_per_domain.unwrap_or(cluster.spares_per_domain);
        faults.repair_hours = self.repair_hours.unwrap_or(faults.repair_hours);
        let traced = trace.as_ref().map(|trace| trace.faults_per_day(cluster.machines()));
        faults.hosts_per_day = self.faults_per_day.or(traced).unwrap_or(faults.hosts_per_day);
        if let Some(times) = self.scale {
            plan.scale(times);
        }
        let faults = trace.map_or_else(|| plan.draw_faults(), |trace| trace.draw_faults(&plan))?;
        Ok((plan, faults))
    }
}

fn read(path: &Path) -> Result<String, Refusal> {
    fs::read_to_string(path).map_err(|error| {
        Refusal::new(format!("cannot read {}: {error}", path.display()), "check the path")
    })
}

fn write_new(path: &Path, text: &str) -> Result<(), Refusal> {
    let written = fs::File::create_new(path).and_then(|mut file| file.write_all(text.as_bytes()));
    written.map_err(|error| {
        let cause = format!("cannot create {}: {error}", path.display());
        Refusal::new(cause, "give --html a new file in a folder that exists")
    })
}
