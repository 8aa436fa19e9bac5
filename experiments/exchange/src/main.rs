//! Times ways to exchange gradients within one lane. See README.md.

mod design;
mod gradient;
mod host;
mod lane;
mod round;
mod wire;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;

use crate::{
    design::{Design, Plan},
    lane::{Expected, Lane, Sample},
};

const COLUMNS: &str = "groups,bytes,link_mbit,delay_us,design,case,reducers,block_bytes,rounds,\
                       median_ms,min_ms,max_ms,cpu_ms,connections,dialled,load";
const ROUNDS_MIN: usize = 3;
/// Quick rounds are repeated for this long.
const MEASURE_FOR: Duration = Duration::from_millis(400);
const TUNE_FOR: Duration = Duration::from_millis(100);
const LOSSES: usize = 3;

/// Times direct and chained gradient exchange, and prints CSV. Lists take commas.
#[derive(Parser)]
struct Args {
    #[arg(long, value_delimiter = ',', default_value = "8,48")]
    groups: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "4096,500000")]
    bytes: Vec<usize>,
    /// classic, product, untold, tree, chain, or a number of reducers.
    #[arg(long, value_delimiter = ',', default_value = "classic,product,tree,chain")]
    designs: Vec<Design>,
    /// Each host's cap, each way. 0: none.
    #[arg(long, value_delimiter = ',', default_value = "0,1200")]
    link_mbit: Vec<u64>,
    /// One way.
    #[arg(long, value_delimiter = ',', default_value = "0,1000")]
    delay_us: Vec<u64>,
    /// Hosts start at random times within this span.
    #[arg(long, value_delimiter = ',', default_value = "0,50")]
    jitter_ms: Vec<u64>,
    /// Afterwards, on the last link, kill three hosts and time the round after each.
    #[arg(long)]
    redo: bool,
    #[arg(long, hide = true)]
    host: Option<u32>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(group) = args.host {
        return host::run(group);
    }
    ensure!(args.groups.iter().all(|&groups| groups as usize > LOSSES), "use 4 groups or more");
    ensure!(args.bytes.iter().all(|&bytes| bytes > 0 && bytes % 4 == 0), "use whole floats");
    println!("{COLUMNS}");
    let mut expected = Expected::new();
    for &groups in &args.groups {
        for &bytes in &args.bytes {
            for &design in &args.designs {
                let plan = Plan {
                    step: 0,
                    design,
                    roster: (0..groups).collect(),
                    bytes,
                    chain_block_bytes: 256 << 10,
                    link_mbit: 0,
                    delay_us: 0,
                };
                // New hosts for each design, since idle connections still cost keepalives.
                measure(&args, &mut Lane::start(groups, &mut expected)?, plan)?;
            }
        }
    }
    Ok(())
}

fn measure(args: &Args, lane: &mut Lane, mut plan: Plan) -> Result<()> {
    let groups = plan.roster.len();
    for &link_mbit in &args.link_mbit {
        // The first round dials, and the cap may change who has to.
        (plan.link_mbit, plan.delay_us) = (link_mbit, 0);
        let first = lane.round(&mut plan, Duration::ZERO)?;
        print_row(groups, &plan, "first", vec![first]);
        for &delay_us in &args.delay_us {
            plan.delay_us = delay_us;
            if plan.design == Design::Chain {
                tune_chain(lane, &mut plan)?;
            }
            for &jitter_ms in &args.jitter_ms {
                let jitter = Duration::from_millis(jitter_ms);
                let samples = repeat(ROUNDS_MIN, MEASURE_FOR, || lane.round(&mut plan, jitter))?;
                print_row(groups, &plan, &format!("jitter{jitter_ms}"), samples);
            }
        }
    }
    if args.redo {
        // The loss that hurts most: the middle of a chain, or the first reducer.
        let place = if plan.design == Design::Chain { (groups - LOSSES) / 2 } else { 0 };
        let samples = repeat(LOSSES, Duration::ZERO, || {
            lane.lose(place, &mut plan);
            lane.round(&mut plan, Duration::ZERO)
        })?;
        print_row(groups, &plan, "redo", samples);
    }
    Ok(())
}

/// Gives the chain the best block size for this link. The rounds that choose it are not reused.
fn tune_chain(lane: &mut Lane, plan: &mut Plan) -> Result<()> {
    let mut best = (Duration::MAX, plan.bytes);
    let sizes = [1, 4, 16, 64, 256, 1024].map(|kib: usize| plan.bytes.min(kib << 10));
    let mut sizes: Vec<_> = sizes.into_iter().filter(|size| plan.bytes / size <= 1024).collect();
    sizes.dedup();
    for size in sizes {
        plan.chain_block_bytes = size;
        let samples = repeat(1, TUNE_FOR, || lane.round(plan, Duration::ZERO))?;
        best = best.min((median(&samples, |sample| sample.time), size));
        print_row(plan.roster.len(), plan, "tuning", samples);
    }
    plan.chain_block_bytes = best.1;
    Ok(())
}

fn repeat(
    count_min: usize,
    at_least: Duration,
    mut round: impl FnMut() -> Result<Sample>,
) -> Result<Vec<Sample>> {
    let (began, mut samples) = (Instant::now(), Vec::new());
    while samples.len() < count_min || began.elapsed() < at_least {
        samples.push(round()?);
    }
    Ok(samples)
}

fn median<T: Ord>(samples: &[Sample], of: impl Fn(&Sample) -> T) -> T {
    let mut values: Vec<_> = samples.iter().map(of).collect();
    values.sort();
    values.swap_remove(samples.len() / 2)
}

fn print_row(groups: usize, plan: &Plan, case: &str, mut samples: Vec<Sample>) {
    samples.sort_by_key(|sample| sample.time);
    let (Plan { bytes, link_mbit, delay_us, design, .. }, cut) = (plan, plan.cut());
    let (rounds, ms) = (samples.len(), |time: Duration| time.as_secs_f64() * 1e3);
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    println!(
        "{groups},{bytes},{link_mbit},{delay_us},{design},{case},{},{},{rounds},\
         {:.2},{:.2},{:.2},{:.1},{},{},{}",
        cut.reducers,
        cut.blocks[0].len(),
        ms(samples[rounds / 2].time),
        ms(samples[0].time),
        ms(samples[rounds - 1].time),
        ms(median(&samples, |sample| sample.cpu)),
        median(&samples, |sample| sample.connections),
        median(&samples, |sample| sample.dialled),
        load.split(' ').next().unwrap_or_default(),
    );
}
