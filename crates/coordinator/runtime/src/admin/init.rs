//! Beginning a run. Coordinators never do that by themselves, because empty disks may also be
//! volumes that failed to mount.
//!
//! Every coordinator must answer, none may have a log entry, and the store must lack the run. Then
//! each is given the same run id. An attempt that is interrupted leaves that id on some disks, and
//! the next attempt takes it up.

use std::time::Duration;

use spareline_protocol::{Command, ErrorClass, Refusal, RunId, Takes};
use tokio::time::{Instant, sleep};

use super::{
    client::{Client, Error},
    messages::{AdminRequest, DiskContents, Reply, StoreRequest},
};

const RETRY: Duration = Duration::from_millis(50);
/// Longer than a store's client takes to give up.
const STORE_CHECK_MAX: Duration = Duration::from_secs(60);
/// The wait is logged only after this long. Coordinators that were started together with the
/// command answer sooner.
const QUIET_WAIT: Duration = Duration::from_secs(2);

/// The options of [`Client::init`].
#[derive(Clone, Copy, Debug)]
pub struct Init {
    /// How long to wait for the coordinators.
    pub timeout: Duration,
    /// Whether to begin even if no coordinator can read the store. A coordinator that finds the run
    /// there still refuses.
    pub skip_store_check: bool,
}

/// The result of [`Client::init`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Initialized {
    /// This call has begun a run with this ID.
    Now(RunId),
    /// A coordinator has the log of this run, and nothing was changed.
    Earlier(RunId),
}

/// What the coordinators found in the store, given that none of them found the run.
enum StoreCheck {
    Passed,
    Unreadable(Error),
}

impl Init {
    /// Options with this timeout, and with the check of the store.
    pub fn within(timeout: Duration) -> Self {
        Self { timeout, skip_store_check: false }
    }
}

impl Client {
    /// Begins a new run, and returns once its id is on every coordinator's disk. Waits for
    /// coordinators that have not started yet.
    pub async fn init(&self, init: Init) -> Result<Initialized, Error> {
        let (began, mut told) = (Instant::now(), String::new());
        let fresh = RunId(rand::random());
        loop {
            let why = match self.try_init(init, fresh).await {
                Err(Error::Unavailable(why)) if began.elapsed() < init.timeout => why,
                Err(Error::Unavailable(why)) => {
                    return Err(Error::Refused(Refusal::unavailable(
                        format!("the run has not begun after {} s: {why}", init.timeout.as_secs()),
                        "start every coordinator, then run `spareline init` again",
                    )));
                }
                outcome => return outcome,
            };
            if began.elapsed() > QUIET_WAIT && why != told {
                tracing::info!("waiting to begin the run: {why}");
                told = why;
            }
            sleep(RETRY).await;
        }
    }

    async fn try_init(&self, init: Init, fresh: RunId) -> Result<Initialized, Error> {
        let (disks, absent) = self.disks().await?;
        if let Some(run) = disks.iter().find(|disk| disk.has_entries).and_then(|disk| disk.run) {
            return match self
                .ask_stores(StoreRequest::Check { may_create: false, own: Some(run) })
                .await
            {
                Ok(_) => {
                    self.ask_stores(StoreRequest::Record { run, has_begun: true }).await?;
                    Ok(Initialized::Earlier(run))
                }
                Err(Error::Refused(found)) => Err(Error::Refused(Refusal::new(
                    format!("{}, and a coordinator has the log of run {run}", found.cause),
                    "nothing was changed; `spareline status` says how the run is doing",
                ))),
                Err(error) => Err(error),
            };
        }
        if !absent.is_empty() {
            return Err(Error::Unavailable(absent.join("; ")));
        }
        check_all_are_listed(&disks)?;
        check_same_origin(&disks)?;
        // The store's folder is created only if no host knows of an earlier run. Otherwise a
        // missing folder may be a store that is not mounted.
        let host = disks.iter().find_map(|disk| disk.host_of_a_run.as_ref());
        let own = disks.iter().find_map(|disk| disk.run);
        let check = StoreRequest::Check { may_create: host.is_none() && own.is_none(), own };
        match (self.ask_stores(check).await?, host) {
            (StoreCheck::Passed, _) => {}
            (StoreCheck::Unreadable(_), _) if init.skip_store_check => {}
            (StoreCheck::Unreadable(Error::Refused(why)), Some((host, run))) => {
                return Err(Error::Refused(Refusal::unavailable(
                    format!("{}, and host {host} has taken part in run {run}", why.cause),
                    "mount the store, which may have that run; if the store is new, make its folder \
                     with `mkdir -p -m 700`, so that no other user can read it",
                )));
            }
            (StoreCheck::Unreadable(error), _) => return Err(error),
        }
        let run = own.unwrap_or(fresh);
        // The record comes before the id is on any disk. Once it is on one, the record is only
        // updated, because the store may have been unmounted since.
        let is_recorded =
            match self.ask_stores(StoreRequest::Record { run, has_begun: own.is_some() }).await? {
                StoreCheck::Passed => true,
                StoreCheck::Unreadable(_) if init.skip_store_check => false,
                StoreCheck::Unreadable(error) => return Err(error),
            };
        // Coordinators are told in the order of their names, so that the first one decides between
        // two concurrent commands.
        let mut order: Vec<_> = (0..disks.len()).collect();
        order.sort_by_key(|&nth| &disks[nth].coordinator);
        for nth in order {
            self.ask_one(nth, &AdminRequest::Init(run)).await.map_err(wait_if_unavailable)?;
        }
        if is_recorded {
            self.ask_stores(StoreRequest::Record { run, has_begun: true }).await?;
        } else {
            // A host writes the record instead, to whatever it finds at the store's location.
            self.clone().with_timeout(STORE_CHECK_MAX).command(Command::ForgetStore).await?;
        }
        Ok(Initialized::Now(run))
    }

    /// What the coordinators that answer have, and why each of the others does not answer.
    async fn disks(&self) -> Result<(Vec<DiskContents>, Vec<String>), Error> {
        let (mut disks, mut absent) = (Vec::new(), Vec::new());
        for reply in self.ask_each(&AdminRequest::Disk).await {
            match reply.map_err(wait_if_unavailable) {
                Ok(Reply::Disk(disk)) => disks.push(disk),
                Ok(_) => return Err(super::client::unexpected()),
                Err(Error::Unavailable(why)) => absent.push(why),
                Err(refused) => return Err(refused),
            }
        }
        Ok((disks, absent))
    }

    /// Passes if one coordinator could do it. Refuses if any finds the run in the store.
    async fn ask_stores(&self, question: StoreRequest) -> Result<StoreCheck, Error> {
        let client = self.clone().with_timeout(STORE_CHECK_MAX);
        let request = AdminRequest::Store(question);
        let (mut has_looked, mut failure) = (false, None);
        for reply in client.ask_each(&request).await {
            match reply {
                Ok(_) => has_looked = true,
                Err(Error::Refused(found)) if found.kind.class() != ErrorClass::Unavailable => {
                    return Err(Error::Refused(found));
                }
                Err(error) => failure = Some(error),
            }
        }
        Ok(failure.filter(|_| !has_looked).map_or(StoreCheck::Passed, StoreCheck::Unreadable))
    }
}

fn check_all_are_listed(disks: &[DiskContents]) -> Result<(), Error> {
    let mut names = disks.iter().flat_map(|disk| &disk.coordinators);
    match names.find(|&name| disks.iter().all(|disk| disk.coordinator != *name)) {
        Some(name) => Err(Error::Refused(Refusal::new(
            format!("a run begins only with every coordinator, and {name} is not listed"),
            "pass --config, or list all of them in --coordinators",
        ))),
        None => Ok(()),
    }
}

/// The first leader's origin becomes the run's, and any coordinator may be that leader.
fn check_same_origin(disks: &[DiskContents]) -> Result<(), Error> {
    let Some(pair) = disks.windows(2).find(|pair| pair[0].origin != pair[1].origin) else {
        return Ok(());
    };
    let describe = |DiskContents { coordinator, origin, .. }: &DiskContents| match origin {
        Some((run, step, Takes::Weights)) => {
            format!("{coordinator} would take only the weights of step {step} of run {run}")
        }
        Some((run, step, _)) => format!("{coordinator} would start from step {step} of run {run}"),
        None => format!("{coordinator} has no --from-store"),
    };
    Err(Error::Refused(Refusal::new(
        format!("{}, but {}", describe(&pair[0]), describe(&pair[1])),
        "start every coordinator on a new folder, with the same --from-store, --from-step and --weights-only",
    )))
}

fn wait_if_unavailable(error: Error) -> Error {
    match error {
        Error::Refused(why) if why.kind.class() == ErrorClass::Unavailable => {
            Error::Unavailable(why.cause)
        }
        error => error,
    }
}
