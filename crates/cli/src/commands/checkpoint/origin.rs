//! Starting a new run from a checkpoint of another.

use std::{fs, io, path::Path};

use anyhow::Context;
use spareline_protocol::{Origin, Refusal, RunSpec, Step, Takes};
use spareline_store::{Store, StoreError, is_same_store};

use super::locator::Locator;
use crate::config::resolve_store;

/// The file in a coordinator's folder that records the origin. The store may gain newer
/// checkpoints, but a restart must use the same one.
const REMEMBERED: &str = "origin.json";
/// A marker file in the folder of a run or a coordinator whose origin `--from-step` has chosen.
const CHOSEN: &str = "from-step";

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "A new run from another's checkpoint")]
pub struct FromStore {
    /// Continue from the newest checkpoint in this store, with its step, schedule and data. Groups
    /// and ranks may differ
    #[arg(long, value_name = "URL")]
    pub from_store: Option<String>,
    /// The run in that store, by name or by id, if it has several
    #[arg(long, value_name = "RUN", requires = "from_store")]
    pub from_run: Option<String>,
    /// This checkpoint, not the newest
    #[arg(long, value_name = "N", requires = "from_store")]
    pub from_step: Option<u64>,
    /// Take only its weights. The step, the optimizer, the schedule and the data begin anew
    #[arg(long, requires = "from_store")]
    pub weights_only: bool,
}

impl FromStore {
    /// Sets the spec's origin: the one that the coordinator in `dir` recorded, or else the one that
    /// the flags select.
    pub async fn apply(&self, spec: &mut RunSpec, dir: &Path) -> anyhow::Result<()> {
        let Some(location) = &self.from_store else { return Ok(()) };
        let remembered = spareline_node::read_checked(&dir.join(REMEMBERED)).ok();
        spec.origin = Some(match remembered.and_then(|json| serde_json::from_slice(&json).ok()) {
            Some(origin) => {
                self.check(Some(&origin), dir).await?;
                origin
            }
            None => self.find(location).await.context("cannot use --from-store")?,
        });
        Ok(())
    }

    /// Refuses flags that ask for another origin than the folder `dir` has `recorded`. The same flags
    /// pass even after that checkpoint has been cleared away.
    pub async fn check(&self, recorded: Option<&Origin>, dir: &Path) -> Result<(), Refusal> {
        let Some(location) = &self.from_store else { return Ok(()) };
        let location = resolve_store(location, Path::new(""))?;
        let has = match recorded {
            Some(origin) if self.may_mean(&location, origin, dir).await => return Ok(()),
            Some(Origin { store, run, step, takes, .. }) => {
                let flag = match takes {
                    Takes::Everything => ", without --weights-only",
                    Takes::Weights => ", with --weights-only",
                    Takes::State => "",
                };
                format!("step {step} of run {run} in {store}{flag}")
            }
            None => "the script's own initial state".into(),
        };
        Err(Refusal::new(
            format!(
                "--from-store asks for another start, but the run in this folder starts from {has}"
            ),
            "pass a new folder as --dir to start from that checkpoint, or leave out these flags \
             to resume this run",
        ))
    }

    async fn may_mean(&self, location: &str, origin: &Origin, dir: &Path) -> bool {
        let record = match Store::open_unless_silent(location).await {
            Ok(store) => store.unless_silent(store.record(origin.run)).await.ok().flatten(),
            Err(_) => None,
        };
        let is_id = |run: &str| run.len() == 16 && u64::from_str_radix(run, 16).is_ok();
        let is_run = |run: &String| {
            *run == origin.run.to_string()
                || record.as_ref().map_or(!is_id(run), |record| record.run_name == *run)
        };
        let is_step = match self.from_step {
            Some(step) => step == origin.step.0,
            // The flags have changed, and now ask for the newest checkpoint.
            None if dir.join(CHOSEN).exists() => self
                .find(location)
                .await
                .is_ok_and(|it| (it.run, it.step) == (origin.run, origin.step)),
            None => true,
        };
        (record.is_some() || is_same_store(location, &origin.store))
            && self.from_run.as_ref().is_none_or(is_run)
            && is_step
            && origin.takes != if self.weights_only { Takes::Everything } else { Takes::Weights }
    }

    /// Notes in `dir` whether the flags, which have been accepted, name a step.
    pub fn note_choice(&self, dir: &Path) -> io::Result<()> {
        let marker = dir.join(CHOSEN);
        match (&self.from_store, self.from_step) {
            (Some(_), Some(_)) if !marker.exists() => fs::write(marker, "")?,
            (Some(_), None) if marker.exists() => fs::remove_file(marker)?,
            _ => return Ok(()),
        }
        spareline_node::durable::sync_folder(dir)
    }

    pub fn is_remembered(dir: &Path) -> bool {
        dir.join(REMEMBERED).exists()
    }

    /// Records the origin in `dir`. Call it after the coordinator has locked that folder.
    pub fn remember(origin: Option<&Origin>, dir: &Path) -> io::Result<()> {
        match origin {
            Some(origin) if !Self::is_remembered(dir) => spareline_node::write_atomically(
                &dir.join(REMEMBERED),
                &serde_json::to_vec(origin)?,
            ),
            _ => Ok(()),
        }
    }

    async fn find(&self, location: &str) -> anyhow::Result<Origin> {
        let store = resolve_store(location, Path::new(""))?;
        let mut locator = Locator::of_store(&store, self.from_run.as_deref()).await?;
        locator.keep_run(self.from_run.as_deref());
        let found = locator.pick(self.from_step, "--from-run")?;
        let mut origin = Origin::weights(store, found.run, found.step);
        if !self.weights_only {
            let updates = found.updates.ok_or_else(|| {
                Refusal::new(
                    "the run was rewound, and its run.json does not show how many updates are left",
                    "put that file back, or add --weights-only",
                )
            })?;
            (origin.takes, origin.updates) = (Takes::Everything, updates);
            origin.rewind = self.find_rewind(&origin).await?;
        }
        tracing::info!(run = %origin.run, step = %origin.step, origin.updates, "starting from a checkpoint");
        Ok(origin)
    }

    /// See [`Origin::rewind`].
    async fn find_rewind(&self, origin: &Origin) -> anyhow::Result<Option<Step>> {
        let store = Store::open_unless_silent(&origin.store).await?;
        let record = match store.unless_silent(store.record(origin.run)).await {
            Ok(Some(record)) => record,
            // The search has warned of a damaged one, and has insisted on --from-step.
            Ok(None) | Err(StoreError::Damaged(_)) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let rewind = Some(record.rewinds.resumes_at(origin.step)).filter(|&it| it != origin.step);
        if rewind.is_none_or(|it| record.position_after(it).is_some()) {
            return Ok(rewind);
        }
        let cause = format!(
            "the run went back to step {}, and its run.json does not say which batches it left out",
            origin.step
        );
        if self.from_step.is_none() {
            let hint = "start that run's coordinators, which write that file again. To train on \
                        those batches, name the step with --from-step";
            return Err(Refusal::new(cause, hint).into());
        }
        eprintln!("warning: {cause}, so this run trains on them");
        Ok(None)
    }
}
