//! What checkpoints cost training: runs with a save every ten steps, and runs with none.
//!
//! Two runs that do the same can differ by more than saves cost, so the runs alternate, each is
//! shown, and the steps beside a save are also compared with the other steps of their own run.
//!
//! The snapshot is taken while the next step computes. Training is blocked from that step's
//! commit until the last host has finished its snapshot, if that is later.

use anyhow::{Result, ensure};
use spareline_protocol::RunSpec;

use crate::{
    cluster::{Cluster, Site},
    figures::{mean, median, row},
    history::{self, check_agreement},
    resync::STATE_BYTES_PER_PARAMETER,
    usage::{self, Usage},
};

const STEPS_PER_SAVE: u64 = 10;

/// Time training with a save every ten steps, and without
#[derive(clap::Args)]
pub struct Args {
    /// The state of each host
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    slice_mib: u64,
    /// Groups of one host each. The fewer there are, the more each has to save
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(2..))]
    groups: u32,
    /// The compute time of a step, without the exchange and the update
    #[arg(long, value_name = "MS", default_value_t = 700)]
    compute_ms: u64,
    /// The number of saves in each run
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    saves: u64,
    /// Pairs of runs, one with saves and one without
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pairs: u32,
    /// Also upload each checkpoint to a store on the same disk
    #[arg(long)]
    store: bool,
    /// Each host runs this, such as `python examples/gpt.py`, instead of the simulated worker
    #[arg(last = true, conflicts_with_all = ["slice_mib", "compute_ms"])]
    script: Vec<String>,
}

/// Of all runs of one kind.
#[derive(Default)]
struct Timings {
    /// Whole cycles, each beginning with the step after a saved one.
    steps_s: Vec<f64>,
    /// The steps that began when no save was under way.
    calm_steps_s: Vec<f64>,
    /// From the end of each snapshot until the next commit. If it is negative, the update waited.
    slacks_s: Vec<f64>,
    /// From the commit of a step until its checkpoint is complete.
    saves_s: Vec<f64>,
    peak_rss_mb: f64,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let (mut without, mut with) = (Timings::default(), Timings::default());
    // Each pair begins with the kind of run that the last one ended with, so that a steady drift
    // cancels out.
    for nth in 0..2 * args.pairs {
        match nth % 4 {
            0 | 3 => train(site, &args, 0, &mut without).await?,
            _ => train(site, &args, STEPS_PER_SAVE, &mut with).await?,
        }
    }
    report(args.saves, &without, &with);
    Ok(())
}

fn report(saves: u64, without: &Timings, with: &Timings) {
    let in_ms = |steps_s: &[f64]| format!("{:.0}", mean(steps_s) * 1e3);
    let each_run = |timings: &Timings| {
        let runs = timings.steps_s.chunks((saves * STEPS_PER_SAVE) as usize);
        runs.map(in_ms).collect::<Vec<_>>().join(" ")
    };
    row("a step without saves, by run, in ms", each_run(without));
    row("a step with saves, by run, in ms", each_run(with));
    let nth_ms = |nth| {
        let steps = with.steps_s.iter().skip(nth).step_by(STEPS_PER_SAVE as usize);
        in_ms(&steps.copied().collect::<Vec<_>>())
    };
    let cycle: Vec<_> = (0..STEPS_PER_SAVE as usize).map(nth_ms).collect();
    row("  each step after a save", cycle.join(" "));
    row("a checkpoint is complete after", format!("{:.2} s", median(&with.saves_s)));

    let peaks = format!("{:.0} MB, {:.0} without saves", with.peak_rss_mb, without.peak_rss_mb);
    row("a host's peak memory", peaks);

    let least_ms = with.slacks_s.iter().copied().fold(f64::INFINITY, f64::min) * 1e3;
    let leeway = format!("{:.0} ms, at least {least_ms:.0}", median(&with.slacks_s) * 1e3);
    row("a snapshot ends before the next commit by", leeway);
    let blocked = format!("{:.1} ms, in {} saves", (-least_ms).max(0.0), with.slacks_s.len());
    row("a save blocks training for at most", blocked);

    let cost = |calm_s| format!("{:.2}%", (1.0 - mean(calm_s) / mean(&with.steps_s)) * 100.0);
    row("saves cost, against the steps between them", cost(&with.calm_steps_s));
    row("saves cost of the goodput", cost(&without.steps_s));
}

async fn train(site: &Site, args: &Args, every_steps: u64, timings: &mut Timings) -> Result<()> {
    let spec = RunSpec {
        groups: args.groups,
        min_groups: args.groups,
        parameters: args
            .script
            .is_empty()
            .then_some((args.slice_mib << 20) / STATE_BYTES_PER_PARAMETER),
        checkpoint_every_steps: every_steps,
        store: args.store.then(|| "store".into()),
        ..RunSpec::default()
    };
    let mut cluster = Cluster::start(site, spec, true)?;
    let names: Vec<_> = (0..args.groups).map(|nth| format!("h{nth}")).collect();
    names.iter().try_for_each(|name| match &args.script[..] {
        [] => cluster.start_host(name, args.compute_ms),
        script => cluster.start_script(name, script),
    })?;
    let last = (args.saves + 1) * STEPS_PER_SAVE;
    for step in 1..=last {
        cluster.await_line("c0", "committed", |line| line.step == step).await?;
    }
    for name in &names {
        timings.peak_rss_mb = timings.peak_rss_mb.max(Usage::of(cluster.pid(name))?.peak_rss_mb);
    }

    let histories: Vec<_> = names.iter().map(|name| cluster.history(name)).collect();
    let snapshots: Vec<_> = histories.iter().map(|it| history::times(it, "snapshot")).collect();
    check_agreement(histories)?;
    let log = cluster.history("c0");
    let (commits, saves) = (history::times(&log, "committed"), history::times(&log, "checkpoint"));
    let saved = saves.len() as u64;
    ensure!(every_steps == 0 || saved >= args.saves, "only {saved} saves were completed");
    for before in STEPS_PER_SAVE..last {
        let step_s = commits[&(before + 1)] - commits[&before];
        timings.steps_s.push(step_s);
        // The step in which a checkpoint completes is followed by the removal of an older one.
        if saves.range(..=before).all(|(_, &complete_t)| complete_t < commits[&(before - 1)]) {
            timings.calm_steps_s.push(step_s);
        }
    }
    for (step, complete_t) in saves.range(..last) {
        let ended_t = snapshots.iter().filter_map(|it| it.get(step)).copied().fold(0.0, f64::max);
        ensure!(ended_t > 0.0, "no host noted its snapshot of step {step}");
        timings.slacks_s.push(commits[&(step + 1)] - ended_t);
        timings.saves_s.push(complete_t - commits[step]);
    }
    Ok(())
}
