//! `spareline profile`: where the time of the latest steps went, or that of a launch or a recovery.

mod arrivals;
mod trace;

use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, bail};
use spareline_coordinator::status::{ArrivalProfile, Detail, Profile, TimeUse, Timetable};
use spareline_protocol::{Milestone, Refusal, StepPhase};

use crate::{exit::Exit, options, runtime, table};

/// Show where the time of the latest steps, the launch or a recovery went, and who was last
///
/// Every worker always times its phases, so this needs no setting and does not slow the run. Times count
/// from the previous step's commit.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  spareline profile --config run.toml --steps 20")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    /// How many of the latest steps to show, at most 100
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100))]
    steps: u32,
    /// Show the job's launch in place of the steps
    #[arg(long, conflicts_with_all = ["steps", "recovery"])]
    launch: bool,
    /// Show the latest recovery in place of the steps, or the one that lies N back, up to 10
    #[arg(long, value_name = "N", num_args = 0..=1, default_missing_value = "1", conflicts_with = "steps")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10))]
    recovery: Option<u32>,
    /// Print JSON, with times in seconds
    #[arg(long)]
    json: bool,
    /// Also write the same to this file, as a trace that Perfetto opens
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let is_arrival = args.launch || args.recovery.is_some();
    let detail = match is_arrival {
        true => Detail::Arrivals(args.recovery.unwrap_or(0)),
        false => Detail::Profile(args.steps),
    };
    let status =
        runtime::block_on(async { Ok(args.cluster.client()?.current_status(detail).await?) })?;
    let (text, json, trace) = if is_arrival {
        let it = arrivals::choose(status.arrivals, args.recovery)?;
        (render_arrival(&it, args.launch), serde_json::to_string(&it)?, trace::of_arrival(&it))
    } else {
        let Some(it) = status.profile else {
            bail!(Refusal::new(
                "the leading coordinator has not yet seen two steps commit in a row",
                "try again once the run trains; `spareline status` shows what it is doing",
            ));
        };
        (render(&it), serde_json::to_string(&it)?, trace::of(&it.each_step))
    };
    if let Some(path) = &args.trace {
        fs::write(path, trace.to_string())
            .with_context(|| format!("cannot write the trace to {}", path.display()))?;
    }
    writeln!(io::stdout().lock(), "{}", if args.json { json } else { text })?;
    Ok(Exit::Success)
}

fn ms(seconds: f64) -> String {
    format!("{:.1}", 1000.0 * seconds)
}

fn seconds(seconds: f64) -> String {
    format!("{seconds:.2}")
}

fn render(profile: &Profile) -> String {
    let Profile { first_step, steps, workers, typical, slowest_step, slowest, .. } = profile;
    let head = format!(
        "{steps} steps from step {first_step} on {workers} workers, in ms: a typical one took {}, \
         and the slowest, step {slowest_step}, took {}",
        ms(typical.step_s),
        ms(slowest.step_s)
    );
    let parts = [
        vec![head],
        milestones(profile),
        uses(&profile.uses, ms),
        beside(profile),
        laggards(profile),
    ];
    Vec::from_iter(parts.iter().filter(|it| !it.is_empty()).map(|it| it.join("\n"))).join("\n\n")
}

fn render_arrival(it: &ArrivalProfile, is_launch: bool) -> String {
    let (what, workers, took) = (arrivals::headline(it, is_launch), it.workers, seconds(it.took_s));
    let plural = if workers == 1 { "" } else { "s" };
    let head = format!("{what}, on {workers} worker{plural}, in seconds: it took {took}");
    let tables =
        [arrivals::stages(it, seconds), uses(&it.uses, seconds), arrivals::last(it, seconds)];
    format!("{head}\n\n{}", tables.map(|it| it.join("\n")).join("\n\n"))
}

fn milestones(profile: &Profile) -> Vec<String> {
    let row = |milestone| {
        let cells = |table: &Timetable| {
            let row = table.milestones.iter().find(|it| it.milestone == milestone)?;
            Some([row.half_s, row.p90_s, row.last_s].map(ms))
        };
        let ([a, b, c], [d, e, f]) =
            (cells(&profile.typical)?, cells(&profile.slowest).unwrap_or_default());
        Some([milestone.label().into(), a, b, c, d, e, f])
    };
    let head = ["FINISHED BY", "HALF", "90%", "LAST", "SLOWEST STEP: HALF", "90%", "LAST"];
    table::lines(head, Milestone::ALL.into_iter().filter_map(row))
}

fn uses(uses: &[TimeUse], unit: fn(f64) -> String) -> Vec<String> {
    let all: f64 = uses.iter().map(|it| it.mean_s).sum();
    let rows = uses.chunk_by(|a, b| a.kind == b.kind).map(|uses| {
        let total: f64 = uses.iter().map(|it| it.mean_s).sum();
        // A row says what it stands for, however short that was.
        let longest = uses.iter().max_by(|a, b| a.mean_s.total_cmp(&b.mean_s));
        let shown = uses.iter().filter(|&it| Some(it) == longest || unit(it.mean_s) != unit(0.0));
        let parts = Vec::from_iter(shown.map(|it| format!("{} {}", it.what, unit(it.mean_s))));
        [
            uses[0].kind.clone(),
            unit(total),
            format!("{:.1}%", 100.0 * total / all),
            parts.join(", "),
        ]
    });
    table::lines(["THE MEAN WORKER", "TIME", "SHARE", "ON WHAT"], rows)
}

/// The times that overlap with the others.
fn beside(profile: &Profile) -> Vec<String> {
    let lines = profile.phases.iter().filter_map(|it| {
        let what = match it.phase {
            StepPhase::Sync => "a sync of the gradient log",
            StepPhase::Connect => "the latest connection between the groups",
            _ => return None,
        };
        let (mean, longest) = (ms(it.mean_s), ms(it.longest_s));
        Some(format!("{what} took {mean} on average, and {longest} at most, in {}", it.longest_in))
    });
    lines.collect()
}

fn laggards(profile: &Profile) -> Vec<String> {
    let rows = profile.last.iter().map(|it| {
        let each = ms(it.cost_s / it.steps as f64);
        [it.host.clone(), it.machine.clone(), it.steps.to_string(), it.phase.name().into(), each]
    });
    let head = ["LAST HOST", "MACHINE", "STEPS", "SLOW IN", "DELAY A STEP"];
    if profile.last.is_empty() { Vec::new() } else { table::lines(head, rows) }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_row_names_its_longest_part_even_if_that_rounds_to_nothing() {
        let times = json!([
            {"kind": "sending", "what": "the state from other groups", "mean_s": 0.0},
            {"kind": "waiting", "what": "other workers", "mean_s": 0.003},
            {"kind": "waiting", "what": "a slot", "mean_s": 0.001},
        ]);
        insta::assert_snapshot!(uses(&from_value::<Vec<_>>(times).unwrap(), seconds).join("\n"), @r"
        THE MEAN WORKER  TIME  SHARE   ON WHAT
        sending          0.00  0.0%    the state from other groups 0.00
        waiting          0.00  100.0%  other workers 0.00
        ");
    }

    #[test]
    fn a_profile_shows_the_tail_the_shares_and_who_was_last() {
        let table = |last_s| {
            json!({"step_s": last_s + 0.01, "milestones": [
                {"milestone": "computed", "half_s": 1.0, "p90_s": 1.02, "last_s": last_s},
            ]})
        };
        let profile = json!({
            "first_step": 7, "steps": 20, "workers": 48, "slowest_step": 9, "each_step": [],
            "typical": table(1.25), "slowest": table(1.5),
            "uses": [
                {"kind": "computing", "what": "the pass", "mean_s": 1.0},
                {"kind": "waiting", "what": "the data loader", "mean_s": 0.0},
                {"kind": "waiting", "what": "slower groups", "mean_s": 0.25},
            ],
            "phases": [{"phase": "sync", "mean_s": 0.004, "longest_s": 0.25, "longest_in": "g1r0".parse::<spareline_protocol::Slot>().unwrap()}],
            "last": [{"host": "m3-0", "machine": "m3", "phase": "pass", "steps": 19, "cost_s": 4.37}],
        });
        insta::assert_snapshot!(render(&from_value(profile).unwrap()), @r"
        20 steps from step 7 on 48 workers, in ms: a typical one took 1260.0, and the slowest, step 9, took 1510.0

        FINISHED BY  HALF    90%     LAST    SLOWEST STEP: HALF  90%     LAST
        pass         1000.0  1020.0  1250.0  1000.0              1020.0  1500.0

        THE MEAN WORKER  TIME    SHARE  ON WHAT
        computing        1000.0  80.0%  the pass 1000.0
        waiting          250.0   20.0%  slower groups 250.0

        a sync of the gradient log took 4.0 on average, and 250.0 at most, in g1r0

        LAST HOST  MACHINE  STEPS  SLOW IN  DELAY A STEP
        m3-0       m3       19     pass     230.0
        ");
    }
}
