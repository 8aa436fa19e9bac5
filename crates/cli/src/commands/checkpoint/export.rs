use std::path::PathBuf;

use anyhow::Context;
use spareline_protocol::Refusal;
use spareline_store::{Contents, Export};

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
    let (run, step) = (found.run.to_string(), found.step.to_string());
    // Loaders of PyTorch models look for `format`.
    let metadata = [("format", "pt"), ("spareline.run", &run), ("spareline.step", &step)];
    let metadata = metadata.map(|(key, value)| (key.to_owned(), value.to_owned()));
    let count = export.finish(metadata.into()).with_context(|| format!("cannot write {out}"))?;
    bar.finish_and_clear();
    eprintln!("wrote step {step} of run {run} to {out} (tensors: {count})");
    Ok(Exit::Success)
}
