//! The client of the admin protocol.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::seq::SliceRandom;
use spareline_coordinator_core::run_state::Catalog;
use spareline_net::{Connection, DialError, Network, Purpose};
use spareline_protocol::{
    Command, IssuedCommand, LogId, PlanChange, Refusal, RefusalKind, RunProgress, Step,
    VerdictAnswer, VerdictRequest,
};
use spareline_store::Store;
use tokio::{
    sync::{Mutex, mpsc},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::messages::{Addressee, AdminRequest, Reply, Span};
use crate::status::{CoordinatorStatus, Detail, Status};

const TIMEOUT: Duration = Duration::from_secs(5);
/// How long to wait for the leader's answer once a follower has answered.
const LEADER_GRACE: Duration = Duration::from_secs(1);
/// A leader that takes longer than this has probably been replaced.
const ATTEMPT: Duration = Duration::from_secs(3);
const STORE_LOOK_MAX: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(50);
const NEWS_SPREAD: f64 = 0.02;
/// Each time that a command is overtaken, another has got through, so this bounds only contention.
const OVERTAKEN_MAX: u32 = 100;

/// Why a request to the coordinators failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The coordinators refused the request. Asking again will not help.
    #[error("the coordinators refused")]
    Refused(#[source] Refusal),
    /// No coordinator answered in time, or none leads. That may change.
    #[error("{0}\n\nhint: check that a majority of the coordinators run, at these addresses")]
    Unavailable(String),
}

/// Talks to a run's coordinators. It asks them all at once, so a dead one costs no time.
#[derive(Clone)]
pub struct Client {
    endpoints: Vec<Arc<Endpoint>>,
    /// By name, the coordinators that the run lists at other addresses than those given.
    moved: Arc<parking_lot::Mutex<BTreeMap<String, Arc<Endpoint>>>>,
    timeout: Duration,
    run: Addressee,
    /// The ID of the run that most of the coordinators have last been found to have.
    agreed: Arc<Mutex<Option<String>>>,
}

/// The address of one coordinator, and the connection to it if one is open.
struct Endpoint {
    address: String,
    network: Network,
    purpose: Purpose,
    connection: Mutex<Option<Connection>>,
    /// The coordinator that has answered the latest request.
    reaches: parking_lot::Mutex<Option<String>>,
}

impl Client {
    /// A client for the coordinators at these addresses. It connects on first use.
    pub fn new(addresses: Vec<String>, network: Network) -> Self {
        Self::for_purpose(addresses, network, Purpose::Admin)
    }

    /// A client with a host's credentials. It may only ask for the status, report errors and share
    /// verdicts.
    pub fn for_launcher(addresses: Vec<String>, network: Network) -> Self {
        Self::for_purpose(addresses, network, Purpose::Launcher)
    }

    fn for_purpose(addresses: Vec<String>, network: Network, purpose: Purpose) -> Self {
        let endpoint = |address| Endpoint::new(address, network.clone(), purpose);
        Self {
            endpoints: addresses.into_iter().map(endpoint).collect(),
            moved: Arc::default(),
            timeout: TIMEOUT,
            run: Addressee::default(),
            agreed: Arc::default(),
        }
    }

    /// Sets how long each call may take.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Makes the coordinators of any other run refuse this client's requests.
    #[must_use]
    pub fn only_for(self, run: Addressee) -> Self {
        Self { run, ..self }
    }

    /// The leader's status. Without a leader, this returns the newest status that any coordinator
    /// has, in which [`Status::current`] is false.
    pub async fn status(&self, detail: Detail) -> Result<Status, Error> {
        let (_, status) = self.best_status(detail, Instant::now() + self.timeout).await?;
        self.complete(status, detail).await
    }

    /// The leader's status, for a caller that must not act on an old one.
    pub async fn current_status(&self, detail: Detail) -> Result<Status, Error> {
        match self.ask_leader(AdminRequest::Status(detail)).await? {
            Reply::Status(status) if status.current => {
                self.complete(Arc::unwrap_or_clone(status), detail).await
            }
            Reply::Status(status) => Err(Error::Unavailable(status.summary.clone())),
            _ => Err(unexpected()),
        }
    }

    /// Asks for the hosts that did not fit into one answer.
    async fn complete(&self, mut status: Status, detail: Detail) -> Result<Status, Error> {
        while let Some(rest) = status.rest().filter(|_| detail == Detail::Hosts) {
            let (_, rest) = self.best_status(rest, Instant::now() + self.timeout).await?;
            if status.current && !rest.current || !status.add_rest(&rest) {
                return Err(Error::Unavailable(rest.summary));
            }
        }
        Ok(status)
    }

    /// Waits until the run has ended since this status, or its end has got further, but for `limit` at
    /// most. Thousands may hear that at once, so each then rests for a random small part of `limit`.
    pub async fn await_end_news(&self, since: &Status, limit: Duration) {
        let (request, mut endpoints) =
            (AdminRequest::EndNews { after: since.index }, self.all_endpoints());
        endpoints.shuffle(&mut rand::rng());
        let news = async {
            for endpoint in endpoints {
                if endpoint.round_trip(&mut None, &self.run, &request).await.is_ok() {
                    return sleep(limit.mul_f64(rand::random::<f64>() * NEWS_SPREAD)).await;
                }
            }
            std::future::pending().await
        };
        let _ = timeout(limit, news).await;
    }

    /// Every step that had committed when this was called.
    pub async fn log(&self) -> Result<Vec<Span>, Error> {
        match self.ask_leader(AdminRequest::Log).await? {
            Reply::Log(spans) => Ok(spans),
            _ => Err(unexpected()),
        }
    }

    /// The log of the coordinator that knows the most. Unlike [`Self::log`] this needs no
    /// majority: every step in it has committed, but the latest may be missing.
    pub async fn known_log(&self) -> Result<Vec<Span>, Error> {
        let deadline = Instant::now() + self.timeout;
        let (best, _) = self.best_status(Detail::Summary, deadline).await?;
        match timeout_at(deadline, best.ask(&self.run, &AdminRequest::KnownLog)).await {
            Ok(Ok(Reply::Log(spans))) => Ok(spans),
            Ok(Ok(_)) => Err(unexpected()),
            Ok(Err(error)) => Err(error),
            Err(_) => Err(sum_up(Vec::new())),
        }
    }

    /// The checkpoints that the leader's log lists.
    pub async fn catalog(&self) -> Result<Catalog, Error> {
        match self.ask_leader(AdminRequest::Catalog).await? {
            Reply::Catalog(catalog) => Ok(catalog),
            _ => Err(unexpected()),
        }
    }

    /// How far the run had come at the checkpoint of this step. `None` if it has no such checkpoint.
    pub async fn progress(&self, step: Step) -> Result<Option<RunProgress>, Error> {
        match self.ask_leader(AdminRequest::Progress(step)).await? {
            Reply::Progress(progress) => Ok(progress),
            _ => Err(unexpected()),
        }
    }

    /// `None` if no leader answers. This asks only once, because the caller can do without an answer.
    pub async fn verdicts(&self, request: VerdictRequest) -> Option<VerdictAnswer> {
        let mut replies = self.ask_all(&self.endpoints, &AdminRequest::Verdicts(request));
        loop {
            if let (_, Ok(Reply::Verdicts(answer))) = replies.recv().await? {
                return Some(answer);
            }
        }
    }

    /// Returns once the command is in the log. It takes effect at most once, and never after a
    /// command that was given once this call had ended and that it could undo.
    pub async fn command(&self, command: Command) -> Result<(), Error> {
        // A launcher's report is about a process from before the command that has overtaken it.
        let is_report = matches!(command, Command::ScriptFailed(_));
        let mut tries_left = if is_report { 1 } else { OVERTAKEN_MAX };
        loop {
            tries_left -= 1;
            match self.issue(&command, None).await {
                Err(Error::Refused(it)) if it.kind == RefusalKind::Overtaken && tries_left > 0 => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Like [`Self::command`], for a command that counts as given at this place in the log. It is
    /// refused if it has been overtaken since, and takes effect once however often this is called.
    /// Returns its own place, as of which a command that follows from it can be given.
    pub async fn command_as_of(&self, command: Command, seen: LogId) -> Result<LogId, Error> {
        self.issue(&command, Some(seen)).await
    }

    /// Sends copies of the command, all with the same place in the log, until one is answered.
    ///
    /// The leader answers a rewind only when hosts have read its target, which may take minutes. So
    /// that command is repeated for as long as there is a leader.
    async fn issue(&self, command: &Command, seen: Option<LogId>) -> Result<LogId, Error> {
        let is_rewind = matches!(command, Command::Plan(PlanChange::Rewind { .. }));
        let mut first = None;
        loop {
            let request = |status: &Status| {
                let seen = seen.unwrap_or(LogId { term: status.term, index: status.index });
                let place = || (status.run_id.clone(), seen);
                let (id, seen) = first.get_or_insert_with(place).clone();
                let issued = IssuedCommand { command: command.clone(), seen };
                (Addressee { id, ..self.run.clone() }, AdminRequest::Command(issued))
            };
            match self.ask_leader_for(request).await {
                Err(Error::Unavailable(_))
                    if is_rewind
                        && self.status(Detail::Summary).await.is_ok_and(|it| it.current) => {}
                // Another request for the same rewind has taken this one's place at the leader.
                Err(Error::Refused(it)) if is_rewind && it.kind == RefusalKind::Superseded => {
                    sleep(RETRY).await;
                }
                Err(Error::Unavailable(why)) if first.is_some() => {
                    let doubt = "the command was sent, and may or may not take effect";
                    return Err(Error::Unavailable(format!("{doubt}: {why}")));
                }
                Ok(Reply::Logged(log_id)) => return Ok(log_id),
                outcome => return outcome.and(Err(unexpected())),
            }
        }
    }

    /// Lets gated coordinators serve with the logs that they have. Returns their addresses.
    pub async fn accept_loss(&self) -> Result<Vec<String>, Error> {
        let mut replies = self.ask_all(&self.endpoints, &AdminRequest::AcceptLoss(None));
        let deadline = Instant::now() + self.timeout;
        let (mut told, mut errors) = (Vec::new(), Vec::new());
        while let Ok(Some((nth, reply))) = timeout_at(deadline, replies.recv()).await {
            match reply {
                Ok(_) => told.push(self.endpoints[nth].address.clone()),
                Err(error) => errors.push(error),
            }
        }
        if told.is_empty() { Err(sum_up(errors)) } else { Ok(told) }
    }

    /// Like [`Self::status`], but never from a minority, which may belong to another run.
    pub async fn agreed_status(&self, detail: Detail) -> Result<Status, Error> {
        Ok(self.find_status(detail, Instant::now() + self.timeout, true).await?.1)
    }

    async fn best_status(
        &self,
        detail: Detail,
        until: Instant,
    ) -> Result<(Arc<Endpoint>, Status), Error> {
        self.find_status(detail, until, false).await
    }

    /// Asks again if the answers name a new address, because the leader may be there.
    async fn find_status(
        &self,
        detail: Detail,
        deadline: Instant,
        needs_majority: bool,
    ) -> Result<(Arc<Endpoint>, Status), Error> {
        let found = self.ask_for_status(detail, deadline, needs_majority).await?;
        let is_ours = found.1.run_id.is_some() && found.1.run_id == *self.agreed.lock().await;
        if is_ours && self.learn_addresses(&found.1) && !found.1.current {
            return Ok(self
                .ask_for_status(detail, deadline, needs_majority)
                .await
                .unwrap_or(found));
        }
        Ok(found)
    }

    /// Returns whether any address is new.
    fn learn_addresses(&self, status: &Status) -> bool {
        let (mut moved, mut is_new) = (self.moved.lock(), false);
        for CoordinatorStatus { name, address, .. } in &status.coordinators {
            if self.endpoints.iter().any(|it| it.address == *address) {
                moved.remove(name);
            } else if moved.get(name).is_none_or(|it| it.address != *address) {
                let Endpoint { network, purpose, .. } = &*self.endpoints[0];
                moved.insert(
                    name.clone(),
                    Endpoint::new(address.clone(), network.clone(), *purpose),
                );
                is_new = true;
            }
        }
        is_new
    }

    /// The user and the run may know one coordinator by different addresses. It is asked only once.
    fn all_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let is_reached =
            |name| self.endpoints.iter().any(|it| it.reaches.lock().as_ref() == Some(name));
        let moved = self.moved.lock();
        let unreached = moved.iter().filter(|(name, _)| !is_reached(name)).map(|(_, it)| it);
        self.endpoints.iter().chain(unreached).cloned().collect()
    }

    /// Another run's coordinator may have a dead one's address. So a leader is believed only if most
    /// addresses answer for its run, as they must if it leads them.
    async fn ask_for_status(
        &self,
        detail: Detail,
        deadline: Instant,
        needs_majority: bool,
    ) -> Result<(Arc<Endpoint>, Status), Error> {
        let endpoints = self.all_endpoints();
        let mut replies = self.ask_all(&endpoints, &AdminRequest::Status(detail));
        let known = self.run.id.clone().or(self.agreed.lock().await.clone());
        let count = |all: &[(usize, Arc<Status>)], one: &Status| {
            all.iter().filter(|(_, it)| it.run_id == one.run_id).count()
        };
        let is_ours = |all: &[_], one: &Status| {
            known.is_some() && one.run_id == known || 2 * count(all, one) > self.endpoints.len()
        };
        let (mut all, mut errors, mut until) = (Vec::new(), Vec::new(), deadline);
        while let Ok(Some((nth, reply))) = timeout_at(until, replies.recv()).await {
            match reply {
                Ok(Reply::Status(status)) => all.push((nth, status)),
                Ok(_) => errors.push(unexpected()),
                Err(error) => errors.push(error),
            }
            if let Some(at) = all.iter().position(|(_, it)| it.current && is_ours(&all, it)) {
                let (nth, status) = all.swap_remove(at);
                self.agreed.lock().await.clone_from(&status.run_id);
                return Ok((endpoints[nth].clone(), Arc::unwrap_or_clone(status)));
            } else if all.iter().any(|(_, it)| it.current) {
                until = deadline;
            } else if !all.is_empty() {
                until = until.min(Instant::now() + LEADER_GRACE);
            }
        }
        // What a minority knows is better than nothing, unless it claims to lead or is contradicted.
        let runs = BTreeSet::from_iter(all.iter().filter_map(|(_, it)| it.run_id.as_ref()));
        let is_uncontested = |it: &Status| !needs_majority && !it.current && runs.len() <= 1;
        let usable = all.iter().filter(|(_, it)| is_ours(&all, it) || is_uncontested(it));
        if let Some((nth, status)) = usable.max_by_key(|(_, status)| status.index) {
            if is_ours(&all, status) {
                self.agreed.lock().await.clone_from(&status.run_id);
            }
            return Ok((endpoints[*nth].clone(), Status::clone(status)));
        }
        errors.extend(all.iter().map(|(nth, _)| {
            let address = &endpoints[*nth].address;
            Error::Unavailable(format!(
                "{address}: most of the given coordinators are down, or another run is there"
            ))
        }));
        // A minority that refuses may be strangers at dead coordinators' addresses.
        let refusals = errors.iter().filter(|it| matches!(it, Error::Refused(_))).count();
        if 2 * refusals <= self.endpoints.len() {
            errors = errors
                .into_iter()
                .map(|it| match it {
                    Error::Refused(why) => Error::Unavailable(why.cause),
                    other => other,
                })
                .collect();
        }
        Err(sum_up(errors))
    }

    async fn ask_leader(&self, request: AdminRequest) -> Result<Reply, Error> {
        self.ask_leader_for(|_| (self.run.clone(), request.clone())).await
    }

    /// Finds the leader, and sends it the request that is made from its status.
    async fn ask_leader_for(
        &self,
        mut request: impl FnMut(&Status) -> (Addressee, AdminRequest),
    ) -> Result<Reply, Error> {
        let (deadline, mut earlier) = (Instant::now() + self.timeout, None);
        loop {
            let why = match self.best_status(Detail::Summary, deadline).await {
                Ok((leader, status)) if status.current => {
                    let until = deadline.min(Instant::now() + ATTEMPT);
                    let (run, request) = request(&status);
                    match timeout_at(until, leader.ask(&run, &request)).await {
                        Ok(Ok(Reply::NotLeader)) => "the leader has just changed".into(),
                        Ok(Err(Error::Unavailable(why))) => why,
                        Ok(outcome) => return outcome,
                        Err(_) => format!("the leader, {}, did not answer", status.coordinator),
                    }
                }
                Ok((_, status)) => status.summary,
                Err(Error::Unavailable(why)) => why,
                Err(refused) => return Err(refused),
            };
            // A try that the deadline has cut short lacks answers that may only have been slow.
            let why = earlier.filter(|_| Instant::now() >= deadline).unwrap_or(why);
            sleep(RETRY).await;
            if Instant::now() + RETRY >= deadline {
                return Err(Error::Unavailable(why));
            }
            earlier = Some(why);
        }
    }

    /// The replies of all coordinators, and an error for each that does not answer in time.
    pub(super) async fn ask_each(&self, request: &AdminRequest) -> Vec<Result<Reply, Error>> {
        let mut all: Vec<_> =
            self.endpoints.iter().map(|endpoint| Err(endpoint.silence())).collect();
        let mut replies = self.ask_all(&self.endpoints, request);
        while let Some((nth, reply)) = replies.recv().await {
            all[nth] = reply;
        }
        all
    }

    pub(super) async fn ask_one(&self, nth: usize, request: &AdminRequest) -> Result<Reply, Error> {
        let endpoint = &self.endpoints[nth];
        timeout(self.timeout, endpoint.ask(&self.run, request))
            .await
            .unwrap_or_else(|_| Err(endpoint.silence()))
    }

    fn ask_all(
        &self,
        endpoints: &[Arc<Endpoint>],
        request: &AdminRequest,
    ) -> mpsc::Receiver<(usize, Result<Reply, Error>)> {
        let (sender, replies) = mpsc::channel(endpoints.len().max(1));
        for (nth, endpoint) in endpoints.iter().cloned().enumerate() {
            let (sender, request, limit) = (sender.clone(), request.clone(), self.timeout);
            let run = self.run.clone();
            // A request that has been sent is awaited even if the caller has gone, so that its
            // connection can be used again.
            tokio::spawn(async move {
                let asking = async {
                    let mut connection = tokio::select! {
                        connection = endpoint.connection.lock() => connection,
                        () = sender.closed() => return,
                    };
                    let mut reply = endpoint.exchange(&mut connection, &run, &request).await;
                    while let Ok(Reply::Ticket(ticket)) = reply {
                        let request = AdminRequest::AcceptLoss(Some(ticket));
                        reply = endpoint.exchange(&mut connection, &run, &request).await;
                    }
                    *endpoint.reaches.lock() = connection.as_ref().map(|it| it.peer_name.clone());
                    let _ = sender.try_send((nth, reply));
                };
                if timeout(limit, asking).await.is_err() {
                    endpoint.reaches.lock().take();
                }
            });
        }
        replies
    }
}

impl Endpoint {
    fn new(address: String, network: Network, purpose: Purpose) -> Arc<Self> {
        Arc::new(Self { address, network, purpose, connection: None.into(), reaches: None.into() })
    }

    fn silence(&self) -> Error {
        Error::Unavailable(format!("{}: no answer", self.address))
    }

    async fn ask(&self, run: &Addressee, request: &AdminRequest) -> Result<Reply, Error> {
        self.exchange(&mut *self.connection.lock().await, run, request).await
    }

    /// Sends a request and reads its reply. The sender's store is looked at only if the coordinator
    /// does not know it by its location.
    async fn exchange(
        &self,
        kept: &mut Option<Connection>,
        run: &Addressee,
        request: &AdminRequest,
    ) -> Result<Reply, Error> {
        let reply = self.round_trip(kept, run, request).await;
        if matches!(&reply, Err(Error::Refused(why)) if why.kind == RefusalKind::OtherRun)
            && let Some(Ok(store)) = run.store.as_deref().map(Store::open)
            && let Ok(Ok(stored_runs)) = timeout(STORE_LOOK_MAX, store.runs()).await
        {
            return self.round_trip(kept, &Addressee { stored_runs, ..run.clone() }, request).await;
        }
        reply
    }

    /// The connection is kept only after a complete exchange, so a late reply is never taken for
    /// that of another request.
    async fn round_trip(
        &self,
        kept: &mut Option<Connection>,
        run: &Addressee,
        request: &AdminRequest,
    ) -> Result<Reply, Error> {
        let unavailable = |why: String| Error::Unavailable(format!("{}: {why}", self.address));
        loop {
            let was_kept = kept.is_some();
            let mut connection = match kept.take() {
                Some(connection) => connection,
                None => match self.network.dial(&self.address, self.purpose).await {
                    Ok(connection) => connection,
                    Err(error @ (DialError::Unreachable(_) | DialError::Busy(_))) => {
                        break Err(unavailable(error.to_string()));
                    }
                    Err(DialError::Refused(why) | DialError::Incompatible(why)) => {
                        break Err(Error::Refused(why));
                    }
                },
            };
            let round_trip = async {
                connection.writer.send(&(run, request)).await?;
                connection.reader.recv().await
            };
            match round_trip.await {
                Ok(Reply::Refused(refusal)) => break Err(Error::Refused(refusal)),
                Ok(reply) => {
                    *kept = Some(connection);
                    break Ok(reply);
                }
                // The coordinator may have restarted since the last request, so a new connection is
                // tried.
                Err(_) if was_kept => {}
                Err(error) => break Err(unavailable(error.to_string())),
            }
        }
    }
}

fn sum_up(errors: Vec<Error>) -> Error {
    let mut words = String::from("no coordinator answered");
    for error in errors {
        match error {
            Error::Refused(_) => return error,
            Error::Unavailable(why) => words += &format!("\n  {why}"),
        }
    }
    Error::Unavailable(words)
}

pub(super) fn unexpected() -> Error {
    let hint = "run the same release of Spareline on every machine";
    Error::Refused(Refusal::new("a coordinator sent a reply of the wrong type", hint))
}
