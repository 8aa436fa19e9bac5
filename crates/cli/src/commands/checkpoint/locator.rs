//! Finding checkpoints, in a live run or in a store, and getting at their shards.

use std::{collections::BTreeMap, net::SocketAddr, pin::pin, time::Duration};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use spareline_coordinator::status::{Condition, Detail};
use spareline_net::Network;
use spareline_protocol::{HostId, Manifest, Origin, Refusal, RunId, RunProgress, Shard, Step};
use spareline_store::{RateLimit, Store, StoreError, fetch_remote};
use tokio::{sync::OnceCell, time::timeout};

use crate::options;

const LISTINGS_MAX: usize = 10;
pub const STORE_SLOW_AFTER: Duration = Duration::from_secs(10);

/// Where to look.
#[derive(clap::Args)]
pub struct Location {
    #[command(flatten)]
    pub(super) cluster: options::Cluster,
    /// Read this folder or bucket alone, without asking a run
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// The run in the store, by name or by id, if it has several
    #[arg(long, value_name = "RUN")]
    run: Option<String>,
}

/// The complete checkpoints that were found.
#[derive(Default)]
pub struct Locator {
    /// By run, oldest first.
    pub checkpoints: Vec<Found>,
    /// The manifests and records that are there, but cannot be read.
    pub unreadable: Vec<Unreadable>,
    store_location: Option<String>,
    store: OnceCell<Result<Store, String>>,
    /// Set for a live run.
    pub network: Option<Network>,
}

pub struct Unreadable {
    run: RunId,
    /// The run's name, if anything of the run can be read.
    run_name: Option<String>,
    /// The step of a manifest, or `None` for the record that shows which weights the run has left.
    pub step: Option<Step>,
    pub why: String,
    /// Whether the store gave an error and no wrong bytes, so that a later try may succeed.
    may_pass: bool,
}

pub struct Found {
    pub run: RunId,
    pub run_name: String,
    pub origin: Option<Origin>,
    pub step: Step,
    /// How many updates the model has had. Only the store knows.
    pub updates: Option<u64>,
    /// The same count, with the place in the data. See [`Location::progress`] for a live run.
    progress: Option<RunProgress>,
    pub ranks: u32,
    pub on_disks: bool,
    pub in_store: bool,
    /// For the disks and the store, whether lost commits may have removed it from there.
    pub is_unseen: [bool; 2],
    /// Whether it is pinned. Only a live run knows.
    pub is_pinned: Option<bool>,
    /// Whether a rewind has abandoned this step.
    pub is_abandoned: bool,
    /// Whether the run has gone on from other weights, after a replay or `accept-loss`.
    pub is_diverged: bool,
    /// Whether `accept-loss` is the reason. Its step number then belongs to another step.
    pub is_lost: bool,
    /// Whether a host has failed to read a shard from the store. Only a live run knows.
    pub has_failed_read: Option<bool>,
    pub shards: Vec<(Shard, Vec<Holder>)>,
}

pub struct Holder {
    pub name: String,
    /// `None` while it is down.
    pub address: Option<SocketAddr>,
}

impl Found {
    pub fn size_bytes(&self) -> u64 {
        self.shards.iter().map(|(shard, _)| shard.size_bytes).sum()
    }
}

impl Location {
    pub fn of_run(cluster: options::Cluster) -> Self {
        Self { cluster, store: None, run: None }
    }

    pub async fn search(&self) -> anyhow::Result<Locator> {
        let mut locator = match &self.store {
            Some(location) => Locator::of_store(location, self.run.as_deref()).await?,
            None if self.cluster.config.is_none() && self.cluster.coordinators.is_empty() => {
                let hint =
                    "pass --store URL, or --config FILE or --coordinators A,B,C for a live run";
                bail!(Refusal::new("there is nowhere to look for checkpoints", hint))
            }
            None => self.search_run().await?,
        };
        locator.keep_run(self.run.as_deref());
        Ok(locator)
    }

    /// How far the run had come at a checkpoint that [`Self::search`] has found.
    pub async fn progress(
        &self,
        locator: &Locator,
        found: &Found,
    ) -> anyhow::Result<Option<RunProgress>> {
        Ok(match locator.network {
            Some(_) => self.cluster.client()?.progress(found.step).await?,
            None => found.progress.clone(),
        })
    }

    async fn search_run(&self) -> anyhow::Result<Locator> {
        let file = self.cluster.resolve()?;
        let location = file.run.as_ref().and_then(|spec| spec.store.as_deref());
        match (Locator::of_run(&self.cluster).await, location) {
            (Ok((locator, logged)), location) => {
                Ok(Locator { store_location: location.map(Into::into).or(logged), ..locator })
            }
            (Err(error), Some(location)) if error.downcast_ref::<Refusal>().is_none() => {
                eprintln!("the run does not answer: reading only its store, {location}");
                let mut locator = Locator::of_store(location, self.run.as_deref()).await?;
                // The coordinators may have been given another name than the file's.
                let name = file.run.as_ref().map(|spec| spec.name.as_str());
                let begun = || self.cluster.addressee(&file).id.filter(|_| self.run.is_none());
                locator.keep_run(file.run_id.clone().or_else(begun).as_deref().or(name));
                Ok(locator)
            }
            (Err(error), _) => Err(error),
        }
    }
}

impl Locator {
    /// If a run's id has been `chosen`, no other run is read. Otherwise it passes over the runs of
    /// users who may not write to the store.
    pub async fn of_store(location: &str, chosen: Option<&str>) -> anyhow::Result<Self> {
        let store = Store::open_unless_silent(location).await?;
        let listed = store.unless_silent(Self::list(&store, chosen)).await;
        let locator = listed.with_context(|| format!("cannot read the store {location}"))?;
        Ok(Self { store: Ok(store).into(), ..locator })
    }

    async fn list(store: &Store, chosen: Option<&str>) -> anyhow::Result<Self> {
        let (runs, mut locator) = (store.runs().await?, Self::default());
        let by_id = runs.iter().copied().find(|it| chosen == Some(it.to_string().as_str()));
        for run in by_id.map_or(runs, |it| vec![it]) {
            if by_id.is_none() && store.is_foreign(run).await? {
                eprintln!(
                    "passing over the run {run}: its owner may not write to this store, and is not in \
                     SPARELINE_STORE_USERS"
                );
                continue;
            }
            let mut errors = Vec::new();
            let record = store.record(run).await.unwrap_or_else(|error| {
                errors.push((None, error));
                None
            });
            for (step, manifest) in manifests(store, run).await? {
                match manifest {
                    Ok(manifest) => locator.checkpoints.push(Found {
                        is_abandoned: record
                            .as_ref()
                            .is_some_and(|it| it.rewinds.is_abandoned(step)),
                        is_diverged: record.as_ref().is_some_and(|it| it.is_diverged(&manifest)),
                        is_lost: record.as_ref().is_some_and(|it| it.is_lost(&manifest)),
                        updates: manifest.count_updates(record.as_ref()),
                        progress: manifest.count_updates(record.as_ref()).map(|updates| {
                            RunProgress {
                                updates,
                                seed: manifest.seed,
                                data: manifest.data_position(),
                            }
                        }),
                        run,
                        run_name: manifest.run_name,
                        origin: manifest.origin,
                        step,
                        ranks: manifest.ranks,
                        on_disks: false,
                        in_store: true,
                        is_unseen: [false; 2],
                        is_pinned: None,
                        has_failed_read: None,
                        shards: manifest.shards.into_iter().map(|shard| (shard, vec![])).collect(),
                    }),
                    Err(error) => errors.push((Some(step), error)),
                }
            }
            let sibling = locator.checkpoints.last().filter(|found| found.run == run);
            let run_name = record.map(|it| it.run_name).or(sibling.map(|it| it.run_name.clone()));
            locator.unreadable.extend(errors.into_iter().map(|(step, error)| Unreadable {
                run,
                run_name: run_name.clone(),
                step,
                why: error.to_string(),
                may_pass: matches!(error, StoreError::Unavailable(_)),
            }));
        }
        Ok(locator)
    }

    /// The store, or why it cannot be opened. A live run's is opened only now, because its mount may
    /// be absent or hang, and the hosts' disks may be enough.
    pub async fn store(&self) -> Result<&Store, &String> {
        let open = async || {
            let location = self.store_location.as_ref().ok_or("the run has no store")?;
            let mut opening = pin!(Store::open_unless_silent(location));
            let opened = match timeout(STORE_SLOW_AFTER, &mut opening).await {
                Ok(opened) => opened,
                Err(_) => {
                    eprintln!("waiting for the store, which does not answer");
                    opening.await
                }
            };
            opened.map_err(|why| why.cause)
        };
        self.store.get_or_init(open).await.as_ref()
    }

    /// What a live run has, and the location of its store.
    async fn of_run(cluster: &options::Cluster) -> anyhow::Result<(Self, Option<String>)> {
        let client = cluster.client()?;
        let (catalog, status) = (client.catalog().await?, client.status(Detail::Hosts).await?);
        let run = status.run_id.as_deref().and_then(|id| u64::from_str_radix(id, 16).ok());
        let holder = |host: &HostId| match status.hosts.get(host.index()) {
            Some(host) => Holder {
                name: host.name.clone(),
                address: host
                    .address
                    .filter(|_| !matches!(host.condition, Condition::Down | Condition::Left)),
            },
            None => Holder { name: host.to_string(), address: None },
        };
        let checkpoints = catalog.iter().map(|checkpoint| Found {
            run: RunId(run.unwrap_or_default()),
            run_name: status.run.clone(),
            origin: None,
            step: checkpoint.step,
            updates: None,
            progress: None,
            ranks: status.hosts_per_group,
            on_disks: checkpoint.on_disks,
            in_store: checkpoint.in_store,
            is_unseen: checkpoint.is_unseen(),
            is_pinned: Some(checkpoint.is_pinned),
            is_abandoned: checkpoint.is_abandoned,
            is_diverged: checkpoint.is_diverged,
            is_lost: false,
            has_failed_read: Some(checkpoint.in_store && checkpoint.is_incomplete_in_store),
            shards: (checkpoint.shards.iter())
                .map(|placed| {
                    let holders = placed.holders.iter().filter(|_| checkpoint.on_disks);
                    (placed.shard, holders.map(holder).collect())
                })
                .collect(),
        });
        let network = Some(cluster.network()?);
        let locator = Self { checkpoints: checkpoints.collect(), network, ..Self::default() };
        Ok((locator, status.checkpoints.store_location))
    }

    pub fn keep_run(&mut self, run: Option<&str>) {
        if let Some(run) = run {
            self.checkpoints.retain(|found| found.run_name == run || found.run.to_string() == run);
            let is_id = self.checkpoints.iter().any(|found| found.run.to_string() == run);
            self.unreadable.retain(|it| {
                it.run.to_string() == run
                    || !is_id && it.run_name.as_ref().is_none_or(|it| it == run)
            });
        }
    }

    /// Whether it is known which of this run's checkpoints are abandoned or diverged.
    pub fn knows_labels_of(&self, run: RunId) -> bool {
        !self.unreadable.iter().any(|it| it.run == run && it.step.is_none())
    }

    /// The checkpoint of this step, or the newest that is neither abandoned nor diverged. It fails if
    /// there are several runs to choose from.
    pub fn pick(&self, step: Option<u64>, run_flag: &str) -> Result<&Found, Refusal> {
        for Unreadable { why, .. } in &self.unreadable {
            eprintln!("warning: {why}");
        }
        let runs = self.checkpoints.chunk_by(|a, b| a.run == b.run);
        let runs: Vec<_> = runs.map(|of| format!("{} ({})", of[0].run, of[0].run_name)).collect();
        if runs.len() > 1 {
            let cause = format!("the store has checkpoints of several runs: {}", runs.join(", "));
            return Err(Refusal::new(cause, format!("choose one with {run_flag} ID")));
        }
        if step.is_none() && self.checkpoints.iter().any(|it| !self.knows_labels_of(it.run)) {
            return Err(Refusal::new(
                "without its run.json, the store does not show which checkpoints the run has left behind",
                "name the checkpoint's step, or start the coordinators, which write that file again",
            ));
        }
        let is_current = |found: &Found| !found.is_abandoned && !found.is_diverged;
        let mut newest_first = self.checkpoints.iter().rev();
        let found =
            newest_first.find(|found| step.map_or(is_current(found), |step| found.step.0 == step));
        let may_be_meant = |it: &&Unreadable| match (step, found) {
            (Some(step), _) => found.is_none() && it.step == Some(Step(step)),
            (None, Some(found)) => it.step.is_some_and(|at| it.run != found.run || at > found.step),
            (None, None) => it.step.is_some(),
        };
        if let Some(Unreadable { why, may_pass, .. }) = self.unreadable.iter().rfind(may_be_meant) {
            let refusal = if *may_pass { Refusal::unavailable } else { Refusal::new };
            return Err(refusal(
                format!("the checkpoint that is meant may be one that cannot be read: {why}"),
                "repair the store, or name the step of a checkpoint that `spareline checkpoint list` shows",
            ));
        }
        let found = found.ok_or_else(|| {
            let of_step = step.map(|step| format!(" of step {step}")).unwrap_or_default();
            Refusal::new(
                format!("there is no complete checkpoint{of_step}"),
                format!(
                    "`spareline checkpoint list`, without {run_flag}, shows each run's log steps; \
                     `checkpoint save` makes a checkpoint"
                ),
            )
        })?;
        let Found { run, step, .. } = found;
        if found.is_lost {
            return Err(Refusal::new(
                format!("the store's checkpoint of step {step} was given up by `accept-loss`"),
                format!(
                    "to use those weights all the same, copy {run}/step-{:012} to the same path in \
                     an empty store",
                    step.0
                ),
            ));
        } else if !is_current(found) {
            eprintln!("warning: the run has gone on from other weights than those of step {step}");
        }
        Ok(found)
    }

    /// The verified bytes of a shard, from a host or else from the store.
    pub async fn read(&self, found: &Found, nth: usize) -> anyhow::Result<Bytes> {
        let (shard, holders) = &found.shards[nth];
        let addresses: Vec<_> = holders.iter().filter_map(|holder| holder.address).collect();
        let from_hosts = match &self.network {
            Some(network) => fetch_remote(network, shard, &addresses).await,
            None => Err(std::io::Error::other("no host has it")),
        };
        if from_hosts.is_err()
            && found.in_store
            && let Ok(store) = self.store().await
        {
            return Ok(download(store, found.run, shard).await?);
        }
        Ok(from_hosts?)
    }
}

/// The manifests of a run, without the steps whose upload is under way or was torn.
///
/// Retention may remove a checkpoint between the listing and the read of its manifest. The store then
/// has a newer one, which must be found, or an old pin would pass for the newest.
async fn manifests(
    store: &Store,
    run: RunId,
) -> anyhow::Result<BTreeMap<Step, Result<Manifest, StoreError>>> {
    let (mut found, mut listed) = (BTreeMap::new(), store.steps(run).await?);
    let newest = listed.last().copied();
    for _ in 0..LISTINGS_MAX {
        for &step in Vec::from_iter(listed.iter().filter(|it| !found.contains_key(*it))) {
            match store.manifest(run, step).await {
                Err(StoreError::Missing(_)) if !store.is_published(run, step).await? => {}
                // The upload has ended between those two requests.
                Err(StoreError::Missing(_)) => {
                    _ = found.insert(step, store.manifest(run, step).await)
                }
                read => _ = found.insert(step, read),
            }
        }
        if found.keys().next_back().copied() >= newest {
            return Ok(found);
        }
        let before = std::mem::replace(&mut listed, store.steps(run).await?);
        if before == listed {
            return Ok(found);
        }
        ensure!(listed.last() >= before.last(), "checkpoints have vanished while it was read");
    }
    bail!("its checkpoints are replaced faster than they can be read")
}

pub async fn download(store: &Store, run: RunId, shard: &Shard) -> Result<Bytes, StoreError> {
    store.unless_silent(store.download(run, shard, &RateLimit::unlimited())).await
}

pub fn describe(shard: &Shard) -> String {
    let (chunk, rank) = (shard.id.chunk, shard.id.rank);
    format!("step {}, {rank}, chunk {} of {}", shard.id.step, chunk.index + 1, chunk.of)
}
