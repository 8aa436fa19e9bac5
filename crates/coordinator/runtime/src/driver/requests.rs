//! Handles the requests of operators.
//!
//! A leader that was paused or cut off may not know that it has been replaced. So, as with Raft's
//! ReadIndex, it probes its peers after the queries have arrived, and marks its answer as current
//! only if a majority is still in its term. This does not rely on any clock.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use spareline_coordinator_core::{machine::Event, run_state::RunState};
use spareline_protocol::{
    Command,
    CordonChange::{CheckFailed, CheckPassed},
    EpilogueNews::Running,
    Refusal,
};
use tokio::{sync::oneshot, time::Instant};

use super::{
    Driver,
    admin_handler::{LeadershipCheck, Query, Question},
};
use crate::{
    admin::messages::{Addressee, AdminRequest, Reply, spans},
    contain::contain,
    inbox::CoordinatorMessage,
    status::{
        Detail, Status,
        builder::{KnownCoordinator, StatusBuilder},
    },
};

const WAITING_MAX: usize = 1024;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

impl Driver {
    /// Takes one request. If too many are waiting, `asker` is dropped, which closes the client's
    /// connection and makes it try again.
    pub(super) async fn receive(
        &mut self,
        mut run: Addressee,
        request: AdminRequest,
        asker: oneshot::Sender<Reply>,
    ) {
        if self.admin_handler.waiting.len() + self.admin_handler.commands.len() >= WAITING_MAX {
            return;
        }
        let run_state = self.instance.as_ref().ok().and_then(|it| it.coordinator.run_state());
        let spec = run_state.map_or(&self.spec, RunState::spec);
        self.spec_in_file.iter().chain([&self.spec]).for_each(|it| run.forget_shared(it));
        let id = run_state.map(RunState::run).or(self.peers.run.get().copied());
        if let Err(refusal) = run.check(spec, id) {
            return drop(asker.send(Reply::Refused(refusal)));
        }
        match request {
            AdminRequest::Status(detail) => {
                self.admin_handler.waiting.push((Question::Status(detail), asker))
            }
            AdminRequest::Log => self.admin_handler.waiting.push((Question::Log, asker)),
            AdminRequest::KnownLog => {
                let run_state = self
                    .instance
                    .as_ref()
                    .ok()
                    .and_then(|instance| instance.coordinator.run_state());
                drop(asker.send(log_reply(run_state)));
            }
            AdminRequest::Catalog => self.admin_handler.waiting.push((Question::Catalog, asker)),
            AdminRequest::Progress(step) => {
                self.admin_handler.waiting.push((Question::Progress(step), asker))
            }
            AdminRequest::Command(_) if self.term_led().is_none() => {
                drop(asker.send(Reply::NotLeader))
            }
            AdminRequest::Command(issued) => {
                // Launchers repeat these, while hosts start, save the model or fail a check.
                if !matches!(
                    issued.command,
                    Command::HostsStarting
                        | Command::Epilogue { news: Running(_), .. }
                        | Command::Cordon { change: CheckFailed(_) | CheckPassed(_), .. }
                ) {
                    tracing::info!(command = ?issued.command, "an operator gave a command");
                }
                let id = self.admin_handler.next_command_id();
                self.admin_handler.commands.insert(id, (issued.clone(), asker));
                self.feed(Event::Command(id, issued)).await;
            }
            AdminRequest::Verdicts(request) => {
                let instance = self.instance.as_mut().ok();
                let answer = instance.and_then(|it| it.coordinator.share_checks(request));
                drop(asker.send(answer.map_or(Reply::NotLeader, Reply::Verdicts)));
            }
            AdminRequest::AcceptLoss(ticket) => drop(asker.send(self.accept_loss(ticket).await)),
            // The connection's own task answers this one.
            AdminRequest::EndNews { .. } => {}
            AdminRequest::Disk => {
                drop(asker.send(self.disk_contents().map_or_else(Reply::Refused, Reply::Disk)));
            }
            AdminRequest::Store(question) => self.check_store(question, asker),
            AdminRequest::Init(run) => {
                drop(
                    asker.send(self.init(run).await.map_or_else(Reply::Refused, |()| Reply::Done)),
                );
            }
        }
    }

    async fn accept_loss(&mut self, ticket: Option<u64>) -> Reply {
        let gated =
            self.instance.as_ref().ok().and_then(|instance| instance.coordinator.replica().gated());
        let Some(gated) = gated.filter(|gated| gated.can_be_overridden()) else {
            return Reply::Refused(Refusal::new(
                "there is no loss to accept: no majority waits for entries that may be lost",
                "`spareline status` says what the run is waiting for",
            ));
        };
        if let Err(ticket) = self.admin_handler.redeem(ticket, &gated) {
            return Reply::Ticket(ticket);
        }
        tracing::warn!(%gated, "an operator accepts that the log may have lost its end");
        self.feed(Event::AcceptLoss).await;
        Reply::Done
    }

    pub(super) fn echo(&self, peer: usize, probe: u64) {
        let replica =
            self.instance.as_ref().ok().map(|instance| instance.coordinator.replica().status());
        let term = replica.filter(|replica| replica.gated.is_none()).map(|replica| replica.term);
        self.send_to_peer(peer, CoordinatorMessage::Echo { probe, term });
    }

    fn term_led(&self) -> Option<u64> {
        let coordinator = &self.instance.as_ref().ok()?.coordinator;
        coordinator.leader().map(|_| coordinator.replica().status().term)
    }

    pub(super) fn serve_admin_handler(&mut self) {
        let Some(due) = self.admin_handler.wake_at() else { return };
        let (now, term) = (Instant::now(), self.term_led());
        if self.admin_handler.check.is_none() && now >= due {
            let (probe, queries) = (rand::random(), mem::take(&mut self.admin_handler.waiting));
            let (until, confirmed_by) = (now + PROBE_TIMEOUT, [self.peers.me].into());
            self.admin_handler.check =
                Some(LeadershipCheck { probe, term, until, confirmed_by, queries });
            for peer in self.peers.others().filter(|_| term.is_some()) {
                self.send_to_peer(peer, CoordinatorMessage::Probe(probe));
            }
        }
        let Some(check) = &self.admin_handler.check else { return };
        let leads = term.is_some() && term == check.term;
        let current = leads && check.confirmed_by.len() >= self.peers.majority();
        if let Some(check) =
            self.admin_handler.check.take_if(|check| current || !leads || now >= check.until)
        {
            self.answer(check.queries, current);
            self.admin_handler.rest_after(now.elapsed());
        }
    }

    fn answer(&self, queries: Vec<Query>, current: bool) {
        let instance = self.instance.as_ref().ok().filter(|_| current);
        let run_state = instance.and_then(|instance| instance.coordinator.run_state());
        let mut statuses = BTreeMap::new();
        for (question, asker) in queries {
            let _ = asker.send(match (question, run_state) {
                (Question::Status(detail), _) => {
                    let build = || self.status(detail, current).map(Arc::new);
                    let status = statuses.entry(detail).or_insert_with(build).clone();
                    status.map_or_else(Reply::Refused, Reply::Status)
                }
                (Question::Log, Some(_)) => log_reply(run_state),
                (Question::Catalog, Some(run_state)) => Reply::Catalog(run_state.catalog().clone()),
                (Question::Progress(step), Some(it)) => Reply::Progress(it.progress(step)),
                (Question::Log | Question::Catalog | Question::Progress(_), None) => {
                    Reply::NotLeader
                }
            });
        }
    }

    pub(super) fn status(&self, detail: Detail, current: bool) -> Result<Status, Refusal> {
        let peers = self.peers.names.iter().zip(self.peers.addresses()).zip(&self.peer_links);
        let peers = peers.map(|((name, address), link)| KnownCoordinator {
            name: name.clone(),
            address,
            is_connected: link.is_ok(),
        });
        let builder = StatusBuilder {
            spec: &self.spec,
            me: self.peers.me,
            peers: peers.collect(),
            coordinator: match &self.instance {
                Ok(instance) => Ok((&instance.coordinator, instance.now())),
                Err(failure) => Err(failure.why.as_str()),
            },
            current,
            earlier_run: self.startup.earlier_run(&self.spec),
            timeline: &self.recorder.timeline,
            unix_s: self.log_clock.unix_s(),
        };
        let mut status = contain("status", || builder.status(detail))?;
        status.first_term = self.first_term.unwrap_or(status.term);
        status.warnings.extend(self.refusals().map(|refusal| refusal.cause.clone()));
        let hosts = self.run_state().into_iter().flat_map(|it| it.assignments().hosts());
        status.warnings.extend(self.peers.zone_warning(hosts.map(|(_, it)| it.zone.as_str())));
        Ok(status)
    }
}

fn log_reply(run_state: Option<&RunState>) -> Reply {
    contain("list of steps", || run_state.map(spans).unwrap_or_default())
        .map_or_else(Reply::Refused, Reply::Log)
}
