//! Small objects by which a run's trainers agree on their folder.

use std::time::Duration;

use anyhow::Context;
use object_store::{Error, ObjectStoreExt, path::Path};

use super::Store;

/// Training waits for a note, and must go on while the store is down.
const WAIT_MAX: Duration = Duration::from_secs(5);

impl Store {
    /// `None` if there is no such note. It blocks, so do not call it inside an async runtime.
    pub fn read_note(&self, name: &str) -> anyhow::Result<Option<Vec<u8>>> {
        briefly(async {
            match self.client().await?.get(&path(name)).await {
                Err(Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?.into())),
            }
        })
    }

    /// It blocks, like [`Self::read_note`].
    pub fn write_note(&self, name: &str, content: Vec<u8>) -> anyhow::Result<()> {
        briefly(async {
            Ok(self.client().await?.put(&path(name), content.into()).await.map(drop)?)
        })
    }
}

fn path(name: &str) -> Path {
    Path::from(format!("trainer-notes/{name}"))
}

fn briefly<T>(request: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let answer = runtime.block_on(async { tokio::time::timeout(WAIT_MAX, request).await });
    // A lookup of the bucket's address may still hang.
    runtime.shutdown_background();
    answer.context("the store does not answer")?
}
