//! Reads the store, which can show that a log is behind or that a run is not new.
//!
//! This has a thread of its own, so that a slow store or a large manifest never delays a step. It
//! writes only the folder of a new store, the marks of the log's progress, and the run's record: for
//! `spareline init`, and after a rewind, when no host may be there to do it.

use std::{collections::BTreeSet, io, sync::Arc, thread, time::Duration};

use spareline_node::Hooks;
use spareline_protocol::{LogId, Refusal, RunId, RunRecord, RunSpec, Step};
use spareline_store::{RunIndex, Store, StoreError, StoredRun};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout},
};

use crate::{
    admin::messages::{Reply, StoreRequest},
    inbox::{Inbox, Input},
    peers::Peers,
};

/// The store is read often just after a start, when it may be mounted late, and seldom later.
const READ_GAP_MIN: Duration = Duration::from_millis(500);
const READ_GAP_MAX: Duration = Duration::from_secs(30);
/// A coordinator that starts waits this long for the store before it goes on without it.
const FIRST_READ_MAX: Duration = Duration::from_secs(3);
const CHECKS_WAITING_MAX: usize = 16;

/// The driver's handle on the thread, which ends when this is dropped.
pub struct StoreWatch(mpsc::Sender<Task>);

enum Task {
    /// A request of `spareline init`.
    Check { question: StoreRequest, asker: oneshot::Sender<Reply> },
    /// Replace the run's record with this one.
    Amend(RunRecord),
    /// See [`Store::mark`].
    Mark { run: RunId, committed: (LogId, Step), checked: BTreeSet<LogId> },
}

struct Watcher {
    spec: RunSpec,
    peers: Arc<Peers>,
    hooks: Hooks,
    index: RunIndex,
    /// The open store, if it is a bucket, so that its connections are reused. A folder is opened
    /// each time, because it may have been mounted again.
    bucket: Option<Store>,
}

impl StoreWatch {
    /// Starts the thread. Returns once the first read has reached the inbox, or after
    /// `FIRST_READ_MAX`.
    pub async fn start(
        spec: RunSpec,
        peers: Arc<Peers>,
        hooks: Hooks,
        inbox: Inbox,
    ) -> io::Result<Self> {
        let (sender, checks) = mpsc::channel(CHECKS_WAITING_MAX);
        let (has_read, first_read) = oneshot::channel();
        let watcher = Watcher { spec, peers, hooks, index: RunIndex::default(), bucket: None };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let watch = move || runtime.block_on(watcher.run(checks, inbox, has_read));
        thread::Builder::new().name("store-watch".into()).spawn(watch)?;
        if timeout(FIRST_READ_MAX, first_read).await.is_err() {
            tracing::warn!(
                "the store is slow to answer; the log is checked against it when it does"
            );
        }
        Ok(Self(sender))
    }

    /// Answers [`Reply::Done`] if the request succeeds. If too many are waiting, `asker` is dropped.
    pub fn check(&self, question: StoreRequest, asker: oneshot::Sender<Reply>) {
        let _ = self.0.try_send(Task::Check { question, asker });
    }

    /// Replaces the run's record, if it can. The read that follows shows whether it has.
    pub fn amend(&self, record: RunRecord) {
        let _ = self.0.try_send(Task::Amend(record));
    }

    /// Marks an entry as committed, unless other work is waiting. The log must have been checked
    /// against `stored`.
    pub fn mark(&self, stored: &StoredRun, committed: (LogId, Step)) {
        if self.0.capacity() == CHECKS_WAITING_MAX {
            let checked = stored.log_ids.clone();
            let _ = self.0.try_send(Task::Mark { run: stored.id, committed, checked });
        }
    }
}

impl Watcher {
    async fn run(
        mut self,
        mut checks: mpsc::Receiver<Task>,
        inbox: Inbox,
        has_read: oneshot::Sender<()>,
    ) {
        let (began, mut has_read) = (Instant::now(), Some(has_read));
        loop {
            match self.read().await {
                Ok(runs) => drop(inbox.send(Input::Stored(runs)).await),
                // The checkpoint manager warns of a failing store. Here a failure only means that
                // there is no evidence.
                Err(refusal) => tracing::debug!(why = refusal.cause, "cannot read the store"),
            }
            drop(has_read.take());
            let gap = (began.elapsed() / 10).clamp(READ_GAP_MIN, READ_GAP_MAX);
            match timeout(gap, checks.recv()).await {
                Ok(Some(Task::Check { question, asker })) => {
                    let verdict = match question {
                        StoreRequest::Check { may_create, own } => {
                            self.check(may_create, own).await
                        }
                        StoreRequest::Record { run, has_begun } => {
                            self.record(run, has_begun).await
                        }
                    };
                    let _ = asker.send(verdict.map_or_else(Reply::Refused, |()| Reply::Done));
                }
                Ok(Some(Task::Amend(record))) => {
                    // The status warns for as long as the record is out of date.
                    if let Err(error) = self.amend(&record).await {
                        tracing::debug!(%error, "cannot write the run's record");
                    }
                }
                Ok(Some(Task::Mark { run, committed, checked })) => {
                    if let Ok(Some(store)) = self.open(Store::open)
                        && let Err(error) = store.mark(run, committed, &checked).await
                    {
                        tracing::debug!(%error, "cannot mark the log's progress in the store");
                    }
                }
                Ok(None) => return,
                Err(_) => {}
            }
        }
    }

    /// What the store has of this coordinator's run or, while it has no log, of every run with the
    /// same name. A store that another user may have prepared is no evidence.
    async fn read(&mut self) -> Result<Vec<StoredRun>, Refusal> {
        let Some(store) = self.open(Store::open)? else { return Ok(Vec::new()) };
        let runs = match self.peers.run.get() {
            Some(&run) => self.index.read(&store, run).await.map(Vec::from_iter),
            None => {
                self.read_all(&store).await.map(|(runs, _)| runs_of_same_name(&self.spec, runs))
            }
        };
        runs.map_err(|error| self.unreadable(&error))
    }

    /// Every run that can be read, and the error of one that cannot, if there is one.
    async fn read_all(
        &mut self,
        store: &Store,
    ) -> Result<(Vec<StoredRun>, Option<StoreError>), StoreError> {
        let (mut runs, mut failure) = (Vec::new(), None);
        for run in store.runs().await? {
            if store.is_foreign(run).await? {
                continue;
            }
            match self.index.read(store, run).await {
                Ok(run) => runs.extend(run),
                Err(error) => failure = Some(error),
            }
        }
        Ok((runs, failure))
    }

    /// Refuses with bad input if the store has the run, and as unavailable if it cannot tell.
    async fn check(&mut self, may_create: bool, own: Option<RunId>) -> Result<(), Refusal> {
        let opened = self.open(if may_create { Store::open_for_new_run } else { Store::open });
        let opened = opened.map_err(|why| Refusal::unavailable(why.cause, why.hint));
        let Some(store) = opened? else { return Ok(()) };
        let (mut runs, failure) =
            self.read_all(&store).await.map_err(|error| self.unreadable(&error))?;
        // `spareline init` is safe to repeat, and then finds its own record.
        let own = own.or(self.peers.run.get().copied());
        runs.retain(|run| run.step.is_some() || Some(run.id) != own);
        if let Some(run) = runs_of_same_name(&self.spec, runs).first() {
            return Err(already_stored(&self.spec, run));
        }
        failure.map_or(Ok(()), |error| Err(self.unreadable(&error)))
    }

    /// Writes the run's record. That the run has begun is only ever added to an existing record,
    /// because a later `spareline init` may be looking at a bare mount point.
    async fn record(&mut self, run: RunId, has_begun: bool) -> Result<(), Refusal> {
        let opened =
            self.open(Store::open).map_err(|why| Refusal::unavailable(why.cause, why.hint));
        let Some(store) = opened? else { return Ok(()) };
        let record = RunRecord { has_begun, ..RunRecord::new(run, &self.spec) };
        let write = async {
            let earlier = store.record(run).await?.map(|record| record.has_begun);
            if earlier == has_begun.then_some(false) {
                store.write_record(&record).await
            } else {
                Ok(())
            }
        };
        write.await.map_err(|error| Refusal::unavailable(
format!("cannot write the run's record to the store: {error}"),
"let a coordinator write to the store, or pass --skip-store-check to `spareline init`",
))
    }

    /// A store without a record may be a bare mount point, so nothing is written to it.
    async fn amend(&mut self, record: &RunRecord) -> Result<(), StoreError> {
        let Ok(Some(store)) = self.open(Store::open) else { return Ok(()) };
        match store.record(record.run).await {
            Ok(Some(_)) | Err(StoreError::Damaged(_)) => store.write_record(record).await,
            other => other.map(drop),
        }
    }

    fn open(&mut self, open: fn(&str) -> Result<Store, Refusal>) -> Result<Option<Store>, Refusal> {
        let Some(location) = &self.spec.store else { return Ok(None) };
        let store = self.bucket.take().map_or_else(|| open(location), Ok)?;
        self.bucket = store.is_bucket().then(|| store.clone());
        Ok(Some(store.with_hooks(self.hooks.clone())))
    }

    fn unreadable(&self, error: &StoreError) -> Refusal {
        let location = self.spec.store.as_deref().unwrap_or_default();
        Refusal::unavailable(
            format!("cannot read the store {location}: {error}"),
            "let a coordinator read the store, or pass --skip-store-check to `spareline init` if \
             you are sure that the run is new",
        )
    }
}

/// The runs with this spec's name, except those that the spec or another of these runs has as its
/// origin.
fn runs_of_same_name(spec: &RunSpec, mut runs: Vec<StoredRun>) -> Vec<StoredRun> {
    let own_origin = spec.origin.as_ref().map(|origin| origin.run);
    let successors = runs.iter().filter(|run| run.name == spec.name);
    let continued: Vec<_> = successors.filter_map(|run| run.origin).chain(own_origin).collect();
    runs.retain(|run| run.name == spec.name && !continued.contains(&run.id));
    runs
}

/// Why a run that the store has must not begin anew, and what to do instead.
pub fn already_stored(spec: &RunSpec, run: &StoredRun) -> Refusal {
    let (StoredRun { id, name, step, .. }, store) =
        (run, spec.store.as_deref().unwrap_or_default());
    let Some(step) = step else {
        return Refusal::new(
            format!("the store already has the run {name:?} ({id}), which has no checkpoint there"),
            format!(
                "to resume it, give the coordinators their folders back; to give it up, remove {store}/{id}; \
             for an unrelated run, choose another --run-name"
            ),
        );
    };
    Refusal::new(
        format!("the store already has the run {name:?} ({id}), with a checkpoint of step {step}"),
        format!(
            "to resume it, give the coordinators their folders back; if those are gone, start \
             anew with `--from-store {store} --from-run {id}`; for an unrelated run, choose \
             another --run-name"
        ),
    )
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Origin, Step};

    use super::*;

    #[test]
    fn a_run_may_keep_the_name_of_the_one_that_it_continues_but_only_once() {
        let stored = |id, name: &str, origin: Option<u64>| StoredRun {
            id: RunId(id),
            name: name.into(),
            origin: origin.map(RunId),
            step: Some(Step(5)),
            log_ids: [LogId::default()].into(),
            record: None,
        };
        let runs = [stored(1, "gpt", None), stored(2, "gpt", Some(1)), stored(3, "other", Some(2))];
        let in_the_way = |origin: Option<u64>| {
            let origin = origin.map(|id| Origin::weights("s", RunId(id), Step(5)));
            let spec = RunSpec { name: "gpt".into(), origin, ..RunSpec::default() };
            runs_of_same_name(&spec, runs.to_vec()).iter().map(|run| run.id.0).collect::<Vec<_>>()
        };
        assert_eq!(in_the_way(None), [2]);
        assert_eq!(in_the_way(Some(1)), [2]);
        assert!(in_the_way(Some(2)).is_empty());
    }
}
