//! What checkpoints cost training: one run with a save every ten steps, and one with none.
//!
//! The copy is taken while the next step computes, and only that step's update can have to wait
//! for it. So the time from a commit until a host has applied it shows any blocking.

use anyhow::{Result, ensure};
use spareline_protocol::RunSpec;

use crate::{
    cluster::{Cluster, Site},
    figures::{mean, median, quantile, row},
    history::{self, check_agreement},
    resync::STATE_BYTES_PER_PARAMETER,
    usage,
};

const STEPS_PER_SAVE: u64 = 10;

/// Time training with a save every ten steps, and without
#[derive(clap::Args)]
pub struct Args {
    /// The state of each host
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    slice_mib: u64,
    /// Of one host each. The fewer there are, the more each has to save
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(2..))]
    groups: u32,
    /// The exchange and the update come on top
    #[arg(long, value_name = "MS", default_value_t = 700)]
    compute_ms: u64,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    saves: u64,
    /// Also upload each checkpoint to a store on the same disk
    #[arg(long)]
    store: bool,
}

#[derive(Default)]
struct Timings {
    steps_s: Vec<f64>,
    /// From a commit until the last host has applied it: for the steps that a copy overlaps, and
    /// for all others.
    updates_s: [Vec<f64>; 2],
    /// From the commit of a step until its checkpoint is complete.
    saves_s: Vec<f64>,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let without = train(site, &args, 0).await?;
    let with = train(site, &args, STEPS_PER_SAVE).await?;
    let saved = with.saves_s.len() as u64;
    ensure!(saved >= args.saves, "only {saved} of {} saves were completed", args.saves);

    let (calm, busy) = (mean(&without.steps_s), mean(&with.steps_s));
    row("a step without saves", format!("{calm:.4} s, mean of {}", without.steps_s.len()));
    row("a step with saves", format!("{busy:.4} s, mean of {}", with.steps_s.len()));
    let nth_ms = |nth| {
        let steps = with.steps_s.iter().skip(nth).step_by(STEPS_PER_SAVE as usize);
        format!("{:.0}", mean(&steps.copied().collect::<Vec<_>>()) * 1e3)
    };
    let cycle: Vec<_> = (0..STEPS_PER_SAVE as usize).map(nth_ms).collect();
    row("  each step after a save, in ms", cycle.join(" "));
    row("a checkpoint is complete after", format!("{:.2} s", median(&with.saves_s)));

    let [overlapped, others] = &with.updates_s;
    let extra_ms = |share| (quantile(overlapped, share) - median(others)) * 1e3;
    row("a commit to its update, usually", format!("{:.1} ms", median(others) * 1e3));
    let blocked =
        format!("{:.1} ms in the median, {:.1} ms at worst", extra_ms(0.5), extra_ms(1.0));
    row("a save holds up the next update by", blocked);
    row("saves cost of the goodput", format!("{:.2}%", (1.0 - calm / busy) * 100.0));
    Ok(())
}

async fn train(site: &Site, args: &Args, checkpoint_every_steps: u64) -> Result<Timings> {
    let spec = RunSpec {
        groups: args.groups,
        min_groups: args.groups,
        parameters: Some((args.slice_mib << 20) / STATE_BYTES_PER_PARAMETER),
        checkpoint_every_steps,
        store: args.store.then(|| "store".into()),
        ..RunSpec::default()
    };
    let mut cluster = Cluster::start(site, spec, true)?;
    let names: Vec<_> = (0..args.groups).map(|nth| format!("h{nth}")).collect();
    names.iter().try_for_each(|name| cluster.start_host(name, args.compute_ms))?;
    let last = (args.saves + 1) * STEPS_PER_SAVE;
    for step in 1..=last + 1 {
        cluster.await_line("c0", "committed", |line| line.step == step).await?;
    }

    let histories: Vec<_> = names.iter().map(|name| cluster.history(name)).collect();
    let applied: Vec<_> = histories.iter().map(|lines| history::times(lines, "applied")).collect();
    check_agreement(histories)?;
    let log = cluster.history("c0");
    let (commits, saves) = (history::times(&log, "committed"), history::times(&log, "checkpoint"));
    let mut timings = Timings::default();
    for step in STEPS_PER_SAVE + 1..=last {
        timings.steps_s.push(commits[&step] - commits[&(step - 1)]);
        let applied_t = applied.iter().map(|times| times[&step]).fold(0.0, f64::max);
        let is_other = !saves.contains_key(&(step - 1));
        timings.updates_s[usize::from(is_other)].push(applied_t - commits[&step]);
    }
    timings.saves_s = saves.iter().map(|(step, t)| t - commits[step]).collect();
    Ok(timings)
}
