//! A coordinator that does not serve yet: beginning a run, checking the log against the store, and
//! telling operators what it waits for.

use std::time::Duration;

use spareline_consensus::{CommitEvidence, Gated, InitError, Replica};
use spareline_coordinator_core::machine::Event;
use spareline_protocol::{Refusal, RunId};
use spareline_store::StoredRun;
use tokio::{sync::oneshot, time::Instant};

use super::Driver;
use crate::{
    admin::messages::{DiskContents, Reply, StoreRequest},
    first_origin,
    status::{Detail, Status},
};

/// Waits that are shorter than this are normal, and are not logged.
const WAIT_CHECK_GAP: Duration = Duration::from_secs(1);

impl Driver {
    fn replica(&self) -> Result<&Replica, Refusal> {
        self.instance.as_ref().map(|instance| instance.coordinator.replica()).map_err(|failure| {
            let cause = format!("{} {}", self.peers.names[self.peers.me], failure.why);
            Refusal::unavailable(cause, "free some space on its disk")
        })
    }

    pub(super) fn disk_contents(&self) -> Result<DiskContents, Refusal> {
        let replica = self.replica()?;
        Ok(DiskContents {
            coordinator: self.peers.names[self.peers.me].clone(),
            coordinators: self.peers.names.clone(),
            run: replica.run(),
            has_entries: replica.status().last.index > 0,
            host_of_a_run: self.startup.host_of_a_run.clone(),
            origin: self.spec.origin.as_ref().map(|origin| (origin.run, origin.step, origin.takes)),
        })
    }

    pub(super) fn check_store(&self, question: StoreRequest, asker: oneshot::Sender<Reply>) {
        if let Some(store) = &self.startup.store {
            store.check(question, asker);
        }
    }

    /// Returns once the run's id is on this coordinator's disk.
    pub(super) async fn init(&mut self, run: RunId) -> Result<(), Refusal> {
        let replica = self.replica()?;
        replica.may_init(run).map_err(|error| {
            let absent = match &error {
                InitError::Waiting { absent } => &absent[..],
                InitError::OtherRun(_) => &[],
            };
            let names =
                absent.iter().map(|it| format!("; missing: {}", self.peers.names[it.0 as usize]));
            let cause = format!("{error}{}", names.collect::<String>());
            Refusal::unavailable(cause, "run `spareline init` again")
        })?;
        if replica.run().is_none() {
            first_origin::write(&self.dir, &self.spec).map_err(|error| {
                let cause = format!("cannot write to {}: {error}", self.dir.display());
                Refusal::unavailable(cause, "free some space on its disk")
            })?;
            tracing::info!(%run, "an operator begins a new run");
        }
        self.feed(Event::Init(run)).await;
        self.replica().map(drop)
    }

    /// Passes the commits that the store knows of to the replica, which does not lead if its log
    /// lacks one.
    pub(super) async fn feed_stored(&mut self) {
        for StoredRun { id: run, log_ids, .. } in self.startup.stored.clone() {
            for log_id in log_ids {
                self.feed(Event::CommitEvidence(CommitEvidence {
                    run,
                    log_id,
                    source: "the store".into(),
                }))
                .await;
            }
        }
    }

    /// Logs each new reason for which this coordinator waits for an operator.
    pub(super) fn log_wait(&mut self) {
        let checked_at = self.startup.wait_checked_at.get_or_insert_with(Instant::now);
        if checked_at.elapsed() < WAIT_CHECK_GAP {
            return;
        }
        *checked_at = Instant::now();
        match self.replica().ok().and_then(Replica::gated) {
            None => self.startup.wait_logged.clear(),
            Some(Gated::Asking | Gated::CatchingUp { .. }) => {}
            Some(_) => {
                let Ok(Status { summary, hint, .. }) = self.status(Detail::Summary, false) else {
                    return;
                };
                if summary != self.startup.wait_logged {
                    tracing::warn!(hint, "{summary}");
                    self.startup.wait_logged = summary;
                }
            }
        }
    }
}
