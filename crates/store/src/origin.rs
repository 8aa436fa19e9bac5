//! Reading the checkpoint of another run, which is this run's step 0.

use anyhow::Context;
use bytes::Bytes;
use spareline_protocol::{DataPosition, Manifest, Origin, Shard};

use crate::{RateLimit, Store};

/// Downloads and verifies each `wanted` shard of the origin, and passes it to `each`, in order of
/// rank and chunk. Returns its manifest, and where the data goes on.
///
/// It blocks, so call it on a trainer's own thread and not inside an async runtime.
pub fn read_origin(
    origin: &Origin,
    wanted: impl Fn(&Shard) -> bool,
    mut each: impl FnMut(&Shard, Bytes) -> anyhow::Result<()>,
) -> anyhow::Result<(Manifest, DataPosition)> {
    let Origin { store, run, step, .. } = origin;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(1).build()?;
    let mut read = || {
        let store = Store::open(store)?;
        let manifest = runtime.block_on(store.manifest(*run, *step))?;
        let position = match origin.rewind {
            Some(rewind) => (runtime.block_on(store.record(*run))?)
                .and_then(|record| record.position_after(rewind).cloned())
                .with_context(|| format!("its run.json lacks the rewind of step {rewind}"))?,
            None => manifest.data_position(),
        };
        for shard in manifest.shards.iter().filter(|shard| wanted(shard)) {
            each(shard, runtime.block_on(store.download(*run, shard, &RateLimit::unlimited()))?)?;
        }
        anyhow::Ok((manifest, position))
    };
    read().with_context(|| format!("cannot start from step {step} of run {run} in {store}"))
}
