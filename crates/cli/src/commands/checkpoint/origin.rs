//! Starting a new run from a checkpoint of another.

use std::{fs, io, path::Path};

use anyhow::Context;
use spareline_protocol::{Origin, Refusal, RunSpec};

use super::locator::Locator;

/// The file in a coordinator's folder that records the origin. The store may gain newer
/// checkpoints, but a restart must use the same one.
const REMEMBERED: &str = "origin.json";

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "A new run from another's checkpoint")]
pub struct FromStore {
    /// Take the newest checkpoint in this store as step 0. Groups and ranks may differ
    #[arg(long, value_name = "URL")]
    pub from_store: Option<String>,
    /// The run in that store, by name or by id, if it has several
    #[arg(long, value_name = "RUN", requires = "from_store")]
    pub from_run: Option<String>,
    /// This checkpoint, not the newest
    #[arg(long, value_name = "N", requires = "from_store")]
    pub from_step: Option<u64>,
}

impl FromStore {
    /// Sets the spec's origin: the one that the coordinator in `dir` recorded, or else the one that
    /// the flags select.
    pub async fn apply(&self, spec: &mut RunSpec, dir: &Path) -> anyhow::Result<()> {
        let Some(location) = &self.from_store else { return Ok(()) };
        let remembered = fs::read(dir.join(REMEMBERED)).ok();
        spec.origin = Some(match remembered.and_then(|json| serde_json::from_slice(&json).ok()) {
            Some(origin) => origin,
            None => self.find(location).await.context("cannot use --from-store")?,
        });
        Ok(())
    }

    /// Records the origin in `dir`. Call it after the coordinator has locked that folder.
    pub fn remember(origin: Option<&Origin>, dir: &Path) -> io::Result<()> {
        match origin {
            Some(origin) if !dir.join(REMEMBERED).exists() => spareline_node::write_atomically(
                &dir.join(REMEMBERED),
                &serde_json::to_vec(origin)?,
            ),
            _ => Ok(()),
        }
    }

    async fn find(&self, location: &str) -> anyhow::Result<Origin> {
        // Hosts need not share this process's working directory.
        let store = if location.contains("://") {
            location.to_owned()
        } else {
            std::path::absolute(location)?.display().to_string()
        };
        let mut locator = Locator::of_store(&store).await?;
        locator.keep_run(self.from_run.as_deref());
        // The manifest that cannot be read may be the newest.
        if let Some(why) = locator.unreadable.first().filter(|_| self.from_step.is_none()) {
            anyhow::bail!(Refusal::new(why.clone(), "name a sound checkpoint with --from-step"));
        }
        let found = locator.pick(self.from_step, "--from-run")?;
        let origin = Origin { store, run: found.run, step: found.step };
        tracing::info!(run = %origin.run, step = %origin.step, "starting from a checkpoint");
        Ok(origin)
    }
}
