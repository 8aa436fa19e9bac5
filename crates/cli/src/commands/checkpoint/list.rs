use std::io::{self, Write};

use indicatif::HumanBytes;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::locator::{Found, Location, Locator, STORE_SLOW_AFTER};
use crate::exit::Exit;

/// Show the complete checkpoints, oldest first
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint list --config run.toml
  spareline checkpoint list --store s3://bucket/runs --json")]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let mut locator = args.location.search().await?;
    leave_out_unseen(&mut locator).await;
    locator.unreadable.iter().for_each(|it| eprintln!("error: {}", it.why));
    let exit = Exit::from_verdict(locator.unreadable.is_empty());
    let mut out = io::stdout().lock();
    if args.json {
        let all = locator.checkpoints.iter().map(|it| to_json(it, locator.knows_labels_of(it.run)));
        writeln!(out, "{:#}", all.collect::<Value>())?;
        return Ok(exit);
    }
    if locator.checkpoints.is_empty() {
        eprintln!("there is no complete checkpoint yet");
    } else if locator.network.is_none() {
        eprintln!("only a live run knows which checkpoints are pinned");
    }
    for of_run in locator.checkpoints.chunk_by(|a, b| a.run == b.run) {
        let Found { run, run_name, origin, .. } = &of_run[0];
        let origin = origin.as_ref().map(|o| format!(", from step {} of run {}", o.step, o.run));
        writeln!(out, "run {run} ({run_name}){}", origin.unwrap_or_default())?;
        writeln!(out, "{:>10}  {:>12}  {:>6}  kept in", "step", "size", "shards")?;
        for found in of_run {
            let (step, size) = (found.step.0, HumanBytes(found.size_bytes()).to_string());
            let (shards, tiers) = (found.shards.len(), tiers(found).join(", "));
            let pinned = if found.is_pinned == Some(true) { " (pinned)" } else { "" };
            let label = match found {
                Found { is_lost: true, .. } => " (given up when a loss was accepted)",
                Found { is_diverged: true, .. } => " (from before a replay diverged)",
                Found { is_abandoned: true, .. } => " (abandoned by a rewind)",
                Found { has_failed_read: Some(true), .. } => " (a read from the store has failed)",
                _ => "",
            };
            writeln!(out, "{step:>10}  {size:>12}  {shards:>6}  {tiers}{pinned}{label}")?;
        }
    }
    Ok(exit)
}

/// After `accept-loss`, the log's word counts only once somebody has seen the files.
async fn leave_out_unseen(locator: &mut Locator) {
    let mut answers = true;
    for nth in 0..locator.checkpoints.len() {
        let Found { run, step, is_unseen: [on_disks, in_store], .. } = locator.checkpoints[nth];
        locator.checkpoints[nth].on_disks &= !on_disks;
        if in_store {
            let look = async || locator.store().await.ok()?.is_published(run, step).await.ok();
            let answer = if answers { timeout(STORE_SLOW_AFTER, look()).await.ok() } else { None };
            answers = answer.is_some();
            locator.checkpoints[nth].in_store = answer.flatten().unwrap_or(false);
        }
    }
    for Found { step, .. } in locator.checkpoints.extract_if(.., |it| tiers(it).is_empty()) {
        eprintln!(
            "step {step} has not been found since a loss was accepted; it is listed again if hosts find it"
        );
    }
}

fn tiers(found: &Found) -> Vec<&'static str> {
    found.on_disks.then_some("disks").into_iter().chain(found.in_store.then_some("store")).collect()
}

/// What is not known is `null`.
fn to_json(found: &Found, has_labels: bool) -> Value {
    let origin = found.origin.as_ref();
    json!({
        "run": found.run.to_string(),
        "run_name": found.run_name,
        "origin": origin.map(|o| json!({"store": o.store, "run": o.run.to_string(), "step": o.step})),
        "step": found.step,
        "updates": found.updates,
        "ranks": found.ranks,
        "size_bytes": found.size_bytes(),
        "shards": found.shards.len(),
        "tiers": tiers(found),
        "pinned": found.is_pinned,
        "abandoned": has_labels.then_some(found.is_abandoned),
        "diverged": has_labels.then_some(found.is_diverged),
        "failed_read": found.has_failed_read,
    })
}
