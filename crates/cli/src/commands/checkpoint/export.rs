use std::{
    collections::{BTreeSet, HashMap},
    path::PathBuf,
};

use anyhow::Context;
use futures_util::{StreamExt, stream};
use spareline_protocol::Refusal;
use spareline_store::{Contents, Dtype, Export, ExportOptions, Omissions};
use tokio::{sync::mpsc, task::spawn_blocking};

use super::{
    locator::{Found, Location, Locator, describe},
    progress_bar::bytes_bar,
};
use crate::exit::Exit;

/// Two more are in memory until they have been written.
const READS_MAX: u64 = 4;
const READ_BYTES_MAX: u64 = 2 << 30;

/// Join a checkpoint into plain safetensors files
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint export model.safetensors --config run.toml
  spareline checkpoint export all.safetensors --store runs/gpt/store --optimizer
  spareline checkpoint export model --store runs/gpt/store --dtype bfloat16 --max-file-gb 5")]
pub struct Args {
    /// The file to write, or with --max-file-gb the folder. It must not exist yet
    #[arg(value_name = "PATH")]
    out: PathBuf,
    #[command(flatten)]
    location: Location,
    /// This checkpoint, not the newest
    #[arg(long, value_name = "N")]
    step: Option<u64>,
    /// Include the optimizer's state, the entries of the script's `state`, and the place in the data
    #[arg(long)]
    optimizer: bool,
    /// If the ranks' copies of a parameter differ, take the lowest rank's
    #[arg(long)]
    first_copy: bool,
    /// Convert the parameters to this type
    #[arg(long, value_name = "TYPE")]
    dtype: Option<Float>,
    /// Write files of at most this size, with an index as Hugging Face has it
    #[arg(long, value_name = "GB", value_parser = parse_gigabytes)]
    max_file_gb: Option<f64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Float {
    Float32,
    Bfloat16,
    Float16,
}

fn parse_gigabytes(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|size| *size > 0.0).ok_or("it must be a positive number")
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let out = args.out.display();
    let contents = if args.optimizer { Contents::Everything } else { Contents::Model };
    let dtype = args.dtype.map(|float| match float {
        Float::Float32 => Dtype::F32,
        Float::Bfloat16 => Dtype::BF16,
        Float::Float16 => Dtype::F16,
    });
    let file_bytes_max = args.max_file_gb.map(|size| (size * 1e9) as u64);
    let options = ExportOptions { contents, dtype, file_bytes_max };
    let export = Export::begin(&args.out, options).map_err(|error| {
        let hint = "name a new file in a folder that you may write to";
        Refusal::new(format!("cannot write {out}: {error}"), hint)
    })?;
    let locator = args.location.search().await?;
    let found = locator.pick(args.step, "--run")?;
    let progress =
        if args.optimizer { args.location.progress(&locator, found).await? } else { None };

    // Dropping the export deletes what it has written.
    let export = tokio::select! {
        export = add_shards(export, &locator, found) => export?,
        _ = tokio::signal::ctrl_c() => return Ok(Exit::Interrupted),
    };
    let Omissions { parameters, others, extra_state, unsaved, converted } = export.omissions();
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
    if !unsaved.is_empty() {
        eprintln!(
            "the file lacks {} of the model's state_dict: a checkpoint has only parameters, \
             buffers and extra state",
            some_of(unsaved)
        );
    }
    if !converted.is_empty() {
        eprintln!(
            "the model's state_dict converts or copies {}, but the file has the tensors that the \
             model computes with: load them without a conversion",
            some_of(converted)
        );
    }
    let (run, step) = (found.run.to_string(), found.step.to_string());
    // Loaders of PyTorch models look for `format`.
    let metadata = [("format", "pt"), ("spareline.run", &run), ("spareline.step", &step)];
    let mut metadata = HashMap::from(metadata.map(|(key, it)| (key.to_owned(), it.to_owned())));
    if let Some(progress) = progress {
        metadata.insert("run_progress".into(), serde_json::to_string(&progress)?);
    }
    let count = export.finish(&metadata).with_context(|| format!("cannot write {out}"))?;
    eprintln!("wrote step {step} of run {run} to {out} (tensors: {count})");
    Ok(Exit::Success)
}

/// Reads several shards at once, and adds them in their order meanwhile.
async fn add_shards(
    mut export: Export,
    locator: &Locator,
    found: &Found,
) -> anyhow::Result<Export> {
    let bar = bytes_bar(format!("exporting step {}", found.step), found.size_bytes());
    let (sender, mut receiver) = mpsc::channel(1);
    let reading = async move {
        let reads = (0..found.shards.len()).map(|nth| locator.read(found, nth));
        let largest = found.shards.iter().map(|(shard, _)| shard.size_bytes).fold(1, u64::max);
        let at_once = (READ_BYTES_MAX / largest).clamp(1, READS_MAX);
        let mut reads = stream::iter(reads).buffered(at_once as usize);
        while let Some(bytes) = reads.next().await {
            sender.send(bytes).await?;
        }
        Ok(())
    };
    let writing = async {
        for (shard, _) in &found.shards {
            let cause = || format!("cannot export {}", describe(shard));
            let hint = "a live run keeps few checkpoints: hold it first, or try another --step";
            let bytes = receiver.recv().await.with_context(cause)?;
            let bytes = bytes.with_context(|| format!("{}\n\nhint: {hint}", cause()))?;
            let added = spawn_blocking(move || export.add(&bytes).map(|()| export));
            export = added.await?.with_context(cause)?;
            bar.inc(shard.size_bytes);
        }
        anyhow::Ok(export)
    };
    let ((), export) = tokio::try_join!(reading, writing)?;
    bar.finish_and_clear();
    Ok(export)
}

fn some_of(names: &BTreeSet<String>) -> String {
    let shown: Vec<_> = names.iter().take(5).map(|name| format!("`{name}`")).collect();
    match names.len() - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
