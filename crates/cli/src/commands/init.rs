use std::{fs, io, path::Path, time::Duration};

use anyhow::Context;
use spareline_coordinator::admin::{Error, Init, Initialized};
use spareline_protocol::RunId;

use crate::{exit::Exit, options::Cluster, runtime};

/// Begin a new run on coordinators that have empty folders
///
/// Coordinators never begin a run by themselves, since an empty folder may be a volume that failed
/// to mount. This waits until all of them answer, and refuses if the store already has a run of
/// this name. It is safe to repeat: it changes nothing in a run that has begun. Never put it in a
/// script that runs at every start.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  spareline init --config run.toml")]
pub struct Args {
    /// How long to wait for the coordinators
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout_s: u64,
    /// Begin even if no coordinator can read the store to check that it lacks this run. The first
    /// host then writes the run's record, so mount the store on the hosts first
    #[arg(long)]
    skip_store_check: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let Args { timeout_s, skip_store_check, cluster } = args;
    let init = Init { timeout: Duration::from_secs(timeout_s), skip_store_check };
    let outcome = runtime::block_on(async {
        explain(cluster.client_for(Cluster::addressee_of_init)?.init(init).await)
    })?;
    let (Initialized::Now(run) | Initialized::Earlier(run)) = outcome;
    if let Some(file) = cluster.id_file()
        && (matches!(outcome, Initialized::Now(_)) || !file.exists())
        && let Err(error) = record(&file, run)
    {
        eprintln!(
            "warning: cannot write {}: {error}\n\n\
             hint: begin the run's file with run_id = \"{run}\", so that it steers no later run",
            file.display()
        );
    }
    match outcome {
        Initialized::Now(run) => eprintln!("run {run} has begun"),
        Initialized::Earlier(run) => eprintln!("run {run} had already begun; nothing was changed"),
    }
    Ok(Exit::Success)
}

fn record(file: &Path, run: RunId) -> io::Result<()> {
    spareline_node::claim_file(file)?;
    fs::write(file, format!("{run}\n"))
}

/// Puts the reason first, in place of "the coordinators refused".
pub fn explain(outcome: Result<Initialized, Error>) -> anyhow::Result<Initialized> {
    let outcome = outcome.map_err(|error| match error {
        Error::Refused(refusal) => anyhow::Error::new(refusal),
        error => error.into(),
    });
    outcome.context("cannot begin a new run")
}
