use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Context;
use spareline_protocol::Refusal;
use spareline_store::{Contents, Export, Omissions};

use super::{
    locator::{Location, describe},
    progress_bar::bytes_bar,
};
use crate::exit::Exit;

/// Join a checkpoint into one plain safetensors file
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint export model.safetensors --config run.toml
  spareline checkpoint export all.safetensors --store runs/gpt/store --optimizer")]
pub struct Args {
    /// The file to write. It must not exist yet
    #[arg(value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    location: Location,
    /// This checkpoint, not the newest
    #[arg(long, value_name = "N")]
    step: Option<u64>,
    /// Include the optimizer's state
    #[arg(long)]
    optimizer: bool,
    /// If the ranks' copies of a parameter differ, take the lowest rank's
    #[arg(long)]
    first_copy: bool,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let out = args.out.display();
    let contents = if args.optimizer { Contents::Everything } else { Contents::Model };
    let mut export = Export::begin(&args.out, contents).map_err(|error| {
        let hint = "name a new file in a folder that you may write to";
        Refusal::new(format!("cannot write {out}: {error}"), hint)
    })?;
    let locator = args.location.search().await?;
    let found = locator.pick(args.step, "--run")?;

    let bar = bytes_bar(format!("exporting step {}", found.step), found.size_bytes());
    for (nth, (shard, _)) in found.shards.iter().enumerate() {
        let bytes = locator.read(found, nth).await;
        let added = bytes.and_then(|bytes| export.add(&bytes));
        added.with_context(|| {
            let hint = "a live run keeps few checkpoints: hold it first, or try another --step";
            format!("cannot export {}\n\nhint: {hint}", describe(shard))
        })?;
        bar.inc(shard.size_bytes);
    }
    bar.finish_and_clear();
    let Omissions { parameters, others, extra_state } = export.omissions();
    if !parameters.is_empty() && !args.first_copy {
        let cause = format!("the ranks hold different copies of {}", some_of(parameters));
        let hint = "a name must mean one tensor on all ranks; if these are replicas that differ \
                    only by rounding, pass --first-copy";
        return Err(Refusal::new(cause, hint).into());
    }
    for names in [parameters, others].into_iter().filter(|names| !names.is_empty()) {
        eprintln!("the ranks differ in {}; the file has the lowest rank's", some_of(names));
    }
    if !extra_state.is_empty() {
        eprintln!("only --optimizer exports {}, which is no tensor", some_of(extra_state));
    }
    let (run, step) = (found.run.to_string(), found.step.to_string());
    // Loaders of PyTorch models look for `format`.
    let metadata = [("format", "pt"), ("spareline.run", &run), ("spareline.step", &step)];
    let metadata = metadata.map(|(key, value)| (key.to_owned(), value.to_owned()));
    let count = export.finish(metadata.into()).with_context(|| format!("cannot write {out}"))?;
    eprintln!("wrote step {step} of run {run} to {out} (tensors: {count})");
    Ok(Exit::Success)
}

fn some_of(names: &BTreeSet<String>) -> String {
    let shown: Vec<_> = names.iter().take(5).map(|name| format!("`{name}`")).collect();
    match names.len() - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
