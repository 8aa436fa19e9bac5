//! Looks at the store for a run that has no live host, and so can only repeat what its log lists.

use anyhow::bail;
use spareline_coordinator::status::{Condition, Status};
use spareline_protocol::{RunId, Step};
use spareline_store::{RateLimit, Store, StoreError};

use crate::options::Cluster;

/// The status must list the hosts.
pub fn has_no_live_host(status: &Status) -> bool {
    status.hosts.iter().all(|it| matches!(it.condition, Condition::Down | Condition::Left))
}

/// Whether it may be that no host has looked at the store between these two statuses, of which the
/// first must list the hosts. Only a leader's process knows that, so a later one cannot say.
pub fn may_be_unchecked(before: &Status, after: &Status) -> bool {
    has_no_live_host(before) || after.checkpoints.is_store_unchecked || after.term != before.term
}

/// How closely a command looks at a checkpoint in the store.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    /// It reads only the shards that have changed since their upload.
    Sizes,
    Bytes,
}

/// Fails unless this process finds all of the status's newest checkpoint in the store.
pub async fn confirm_store(cluster: &Cluster, status: &Status, depth: Depth) -> anyhow::Result<()> {
    look(store_location(cluster, status)?, status, depth).await
}

pub fn store_location(cluster: &Cluster, status: &Status) -> anyhow::Result<Option<String>> {
    let in_file = cluster.resolve()?.run.and_then(|spec| spec.store);
    Ok(in_file.or(status.checkpoints.store_location.clone()))
}

pub fn run_id(status: &Status) -> Option<RunId> {
    u64::from_str_radix(status.run_id.as_deref()?, 16).ok().map(RunId)
}

/// The same for a launcher, which finds the store where its hosts do. It does not read the whole
/// checkpoint, because every machine has a launcher.
pub async fn confirm_hosts_store(status: &Status) -> anyhow::Result<()> {
    look(status.checkpoints.store_location.clone(), status, Depth::Sizes).await
}

/// For a launcher that has lost its leader. It may only be cut off, while other machines train on.
pub async fn confirm_no_later_commit(status: &Status) -> anyhow::Result<()> {
    let (Some(location), Some(run)) = (&status.checkpoints.store_location, run_id(status)) else {
        return Ok(());
    };
    let store = Store::open_unless_silent(location).await?;
    if store.unless_silent(store.marked_step(run)).await? > Some(status.step) {
        bail!(
            "no leader answers, and the store shows that the run has trained on since it was saved \
             at step {}\n\nhint: keep the hosts' folders, and look at `spareline status`",
            status.step
        );
    }
    Ok(())
}

pub async fn check_copy(
    location: &str,
    run: RunId,
    step: Step,
    depth: Depth,
) -> Result<(), StoreError> {
    let store = Store::open_unless_silent(location).await;
    let store = store.map_err(|why| StoreError::Unavailable(why.cause))?;
    let manifest = store.unless_silent(store.manifest(run, step)).await?;
    store.unless_silent(store.confirm(&manifest)).await?;
    for shard in manifest.shards.iter().filter(|_| depth == Depth::Bytes) {
        store.unless_silent(store.scrub(run, shard, &RateLimit::unlimited())).await?;
    }
    Ok(())
}

async fn look(location: Option<String>, status: &Status, depth: Depth) -> anyhow::Result<()> {
    let step = status.checkpoints.store.and_then(|tier| tier.step);
    let (Some(location), Some(run), Some(step)) = (location, run_id(status), step) else {
        return Ok(());
    };
    match check_copy(&location, run, step, depth).await {
        Ok(()) => {}
        // A store that has been deleted cannot be told from one that is not mounted here.
        Err(StoreError::Unavailable(why)) => bail!(
            "the log lists step {step} in the store, but neither a host nor this command can look \
             at it: {why}\n\nhint: keep the hosts' folders; repeat this where the store can be \
             read, or start the hosts"
        ),
        Err(error) => bail!(
            "the log lists step {step} in the store, but this command does not find it there: \
             {error}\n\nhint: keep the hosts' folders; mount the store here, or start the hosts \
             and run `spareline checkpoint save --durable`"
        ),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_later_leader_cannot_say_that_hosts_have_looked_at_the_store() {
        let host = json!({"name": "h0", "domain": "d0", "condition": "training", "machine": "m0",
                   "is_draining": false, "is_cordoned": false});
        let before =
            Status { term: 7, hosts: vec![from_value(host).unwrap()], ..Status::default() };
        assert!(!may_be_unchecked(&before, &before));
        assert!(may_be_unchecked(&before, &Status { term: 8, ..Status::default() }));
    }
}
