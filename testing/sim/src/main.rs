//! The simulator's command.

use std::{
    io::{self, Write},
    num::NonZero,
    ops::Range,
    process::ExitCode,
};

use clap::Parser;
use spareline_sim::{Detail, campaign, has_long_steps, simulate};

/// Run simulated clusters under random faults, and check the promises.
#[derive(Parser)]
struct Args {
    /// The seeds to run, as in 0..10000.
    #[arg(long, default_value = "0..1000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Run only those of them whose passes take two seconds or more.
    #[arg(long, conflicts_with = "seed")]
    long_steps: bool,
    /// Run this one seed.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Print its faults, its log and what becomes of its hosts.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Print every message too.
    #[arg(long, requires = "seed")]
    messages: bool,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    text.split_once("..").and_then(parse).ok_or("write a range, as in 0..10000")
}

/// Returns whether every seed passed.
fn run(args: Args, out: &mut impl Write) -> io::Result<bool> {
    if let Some(seed) = args.seed {
        let detail = match (args.messages, args.trace) {
            (true, _) => Detail::Messages,
            (_, true) => Detail::Events,
            _ => Detail::Nothing,
        };
        let (verdict, trace) = simulate(seed, detail);
        trace.iter().try_for_each(|line| writeln!(out, "{line}"))?;
        match &verdict {
            Ok(counts) => writeln!(out, "{counts:?}")?,
            Err(failure) => writeln!(out, "{failure}")?,
        }
        return Ok(verdict.is_ok());
    }
    let threads = args.threads.or(std::thread::available_parallelism().ok());
    let seeds = args.seeds.filter(|&seed| !args.long_steps || has_long_steps(seed));
    let result = campaign(seeds.clone(), threads.map_or(1, NonZero::get));
    result.failures.iter().try_for_each(|failure| writeln!(out, "{failure}"))?;
    let failed = result.failures.len();
    writeln!(out, "{failed} of {} seeds failed; the rest had {:?}", seeds.count(), result.counts)?;
    if failed > 0 {
        eprintln!("hint: --seed {} --trace shows what happened", result.failures[0].seed);
    }
    Ok(failed == 0)
}

fn main() -> ExitCode {
    // Writing fails only if the reader has seen enough.
    let passed = run(Args::parse(), &mut io::BufWriter::new(io::stdout().lock())).unwrap_or(false);
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
