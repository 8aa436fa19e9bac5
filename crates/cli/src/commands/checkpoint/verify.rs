use std::{
    cell::Cell,
    collections::BTreeSet,
    io::{self, Write},
    path::Path,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use spareline_protocol::{Command, Refusal, RunId, Shard, Step};
use spareline_store::{StoreError, check_local, check_remote};

use super::{
    locator::{Found, Holder, Location, Locator, Unreadable, describe, download},
    progress_bar::bytes_bar,
};
use crate::{exit::Exit, options::Cluster};

/// The number of shards that are checked at once. Each check may hold a whole shard in memory.
const SHARDS_AT_ONCE: usize = 4;
const SEARCHES_MAX: usize = 10;

#[derive(Clone, Copy, PartialEq)]
enum Tier {
    Disks,
    Store,
}

/// Read every copy of every shard and check it; exit 1 unless all are sound
///
/// In a live run each host reads its own copies. One that is damaged is made again.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint verify --config run.toml
  spareline checkpoint verify --store s3://bucket/runs --step 5000")]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Only this checkpoint
    #[arg(long, value_name = "N")]
    step: Option<u64>,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let mut verified = BTreeSet::new();
    for _ in 0..SEARCHES_MAX {
        if let Some(all_sound) = verify_others(&args, &mut verified).await? {
            return Ok(Exit::from_verdict(all_sound));
        }
    }
    let cause = "the run replaces its checkpoints faster than they can be read";
    Err(Refusal::unavailable(cause, "hold it first, or pin one and name it with --step").into())
}

/// Returns whether all checkpoints besides those `verified` are sound, or `None` if the newest has been
/// replaced before it could be read.
async fn verify_others(
    args: &Args,
    verified: &mut BTreeSet<(RunId, Step)>,
) -> anyhow::Result<Option<bool>> {
    let locator = args.location.search().await?;
    let mut all_sound = locator.unreadable.is_empty();
    for Unreadable { why, .. } in &locator.unreadable {
        writeln!(io::stdout(), "{why}")?;
    }
    let chosen = if args.step.is_some() || (locator.checkpoints.is_empty() && all_sound) {
        std::slice::from_ref(locator.pick(args.step, "--run")?)
    } else {
        &locator.checkpoints
    };
    let mut overtaken_runs = BTreeSet::new();
    // After a stop nobody can read the disks, which says nothing against their copies.
    let mut holders = locator.checkpoints.iter().flat_map(|it| &it.shards).flat_map(|it| &it.1);
    let has_live_holder = holders.any(|it| it.address.is_some());
    for found in chosen.iter().filter(|it| verified.insert((it.run, it.step))) {
        overtaken_runs.remove(&found.run);
        let is_store_damaged = Cell::new(false);
        let mut problems = verify(&locator, found, &is_store_damaged).await;
        if is_store_damaged.get()
            && locator.network.is_some()
            && let Err(error) = report_damage(&args.location.cluster, found.step).await
        {
            eprintln!("warning: the run has not heard of the damage in its store: {error}");
        }
        let mut tiers = (found.on_disks && has_live_holder, found.in_store);
        problems.retain(|(tier, _)| *tier == Tier::Store || has_live_holder);
        if !problems.is_empty() {
            // A live run clears old checkpoints, perhaps while one is being read.
            let later = args.location.search().await?;
            if later.network.is_some() == locator.network.is_some()
                && later.checkpoints.iter().any(|it| it.run == found.run && it.step > found.step)
                && later.unreadable.iter().all(|it| it.step != Some(found.step))
            {
                let is_it = |it: &&Found| (it.run, it.step) == (found.run, found.step);
                let it = later.checkpoints.iter().find(is_it);
                tiers.0 &= it.is_some_and(|it| it.on_disks);
                tiers.1 &= it.is_some_and(|it| it.in_store);
            }
            problems.retain(|(tier, _)| if *tier == Tier::Disks { tiers.0 } else { tiers.1 });
        }
        let problems: Vec<_> = problems.into_iter().map(|(_, problem)| problem).collect();
        let sound = |scope| format!("{} shards are sound {scope}", found.shards.len());
        let verdict = match tiers {
            _ if !problems.is_empty() => {
                all_sound = false;
                format!("bad copies: {}\n  {}", problems.len(), problems.join("\n  "))
            }
            (true, true) => sound("on the disks and in the store"),
            (true, false) => sound("on the disks"),
            (false, true) => sound("in the store"),
            (false, false) if !found.in_store && !has_live_holder => {
                all_sound &= found.is_pinned != Some(true)
                    && chosen.iter().any(|it| it.in_store && it.step > found.step);
                "not read, because only the disks have it and no host is running".into()
            }
            (false, false) => {
                all_sound &= args.step.is_none();
                overtaken_runs.insert(found.run);
                "replaced by a newer one meanwhile".into()
            }
        };
        writeln!(io::stdout(), "run {} step {}: {verdict}", found.run, found.step)?;
    }
    Ok((!all_sound || overtaken_runs.is_empty()).then_some(all_sound))
}

/// Refuses the target of a rewind unless this process can read every shard, because no host is
/// running that could. It reads the store, and the hosts' folders if those are in `hosts_dir`.
pub async fn verify_without_hosts(
    cluster: &Cluster,
    step: u64,
    hosts_dir: Option<&Path>,
) -> anyhow::Result<()> {
    let locator = Location::of_run(cluster.clone()).search().await?;
    // The leader refuses a step that it does not list.
    let Some(found) = locator.checkpoints.iter().find(|found| found.step.0 == step) else {
        return Ok(());
    };
    let checks = stream::iter(&found.shards).map(|(shard, holders)| async {
        for dir in hosts_dir.into_iter().flat_map(|dir| holders.iter().map(|it| dir.join(&it.name)))
        {
            if check_local(&dir, found.run, shard).await {
                return Ok(());
            }
        }
        let store = if found.in_store { locator.store().await.ok() } else { None };
        let problem = match store {
            Some(store) => match download(store, found.run, shard).await {
                Ok(_) => return Ok(()),
                Err(error) => error.to_string(),
            },
            None if found.in_store => "this command cannot open the store".into(),
            None => "the store does not have it".into(),
        };
        Err(format!("{}: {problem}", describe(shard)))
    });
    let Err(problem) = checks.buffered(SHARDS_AT_ONCE).try_collect::<()>().await else {
        return Ok(());
    };
    let cause = format!(
        "checkpoint {step} cannot be read without a host, so the run stays as it is: {problem}"
    );
    let hint = "repair the store, choose another checkpoint, or rewind while the hosts run; if the \
                hosts' disks have it, `spareline rewind --unverified` takes your word for that";
    Err(Refusal::new(cause, hint).into())
}

/// The run reads a copy in the store only when a command or retention counts on it.
async fn report_damage(cluster: &Cluster, step: Step) -> anyhow::Result<()> {
    cluster.client()?.command(Command::StoreDamaged(step)).await?;
    Ok(())
}

/// Each problem, with the tier that has it.
async fn verify(
    locator: &Locator,
    found: &Found,
    is_store_damaged: &Cell<bool>,
) -> Vec<(Tier, String)> {
    let bar = &bytes_bar(format!("verifying step {}", found.step), found.size_bytes());
    let checks = stream::iter(&found.shards).map(|(shard, holders)| async move {
        let problems = problems_of(locator, found, shard, holders, is_store_damaged).await;
        bar.inc(shard.size_bytes);
        problems
            .into_iter()
            .map(|(tier, problem)| (tier, format!("{}: {problem}", describe(shard))))
            .collect::<Vec<_>>()
    });
    let mut problems = checks.buffered(SHARDS_AT_ONCE).concat().await;
    bar.finish_and_clear();
    // A live run's list comes from its log, but a start from the store needs the manifest.
    if found.in_store
        && let Ok(store) = locator.store().await
        && let Err(error) = store.unless_silent(store.manifest(found.run, found.step)).await
    {
        is_store_damaged.update(|it| it || matches!(error, StoreError::Damaged(_)));
        problems.push((Tier::Store, error.to_string()));
    }
    if found.in_store
        && let Err(why) = locator.store().await
    {
        problems.push((Tier::Store, why.clone()));
    }
    problems
}

async fn problems_of(
    locator: &Locator,
    found: &Found,
    shard: &Shard,
    holders: &[Holder],
    is_store_damaged: &Cell<bool>,
) -> Vec<(Tier, String)> {
    let mut problems = Vec::new();
    for Holder { name, address } in holders {
        let Some((network, address)) = locator.network.as_ref().zip(*address) else {
            problems.push((Tier::Disks, format!("{name} is down")));
            continue;
        };
        match check_remote(network, shard, address).await {
            Ok(true) => {}
            Ok(false) => problems.push((Tier::Disks, format!("{name} has no sound copy"))),
            Err(error) => problems.push((Tier::Disks, format!("{name} does not answer: {error}"))),
        }
    }
    if found.in_store
        && let Ok(store) = locator.store().await
        && let Err(error) = download(store, found.run, shard).await
    {
        is_store_damaged.update(|it| it || matches!(error, StoreError::Damaged(_)));
        problems.push((Tier::Store, error.to_string()));
    }
    problems
}
