//! Carries out what the coordinator asks for, in order.

use spareline_coordinator_core::{
    machine::{Effect, Event, LinkId},
    run_state::Change,
};
use spareline_net::Frame;
use spareline_node::{Moment, unix_seconds};
use spareline_protocol::{Command, Down, IssuedCommand, Step};
use tokio::task::yield_now;

use super::Driver;
use crate::{disk::RunLabel, inbox::CoordinatorMessage, peers::Envelope};

impl Driver {
    pub(super) async fn feed(&mut self, event: Event) {
        let mut next = Some(event);
        while let (Some(event), Ok(instance)) = (next, &mut self.instance) {
            let effects = instance.coordinator.handle(instance.now(), event);
            if let Some(leader) = instance.coordinator.leader() {
                self.recorder.note_store(leader.checkpoint_manager().store_trouble());
            }
            let last = match self.carry_out(effects).await {
                Ok(last) => last.or(self.inherited_last_step()),
                Err(error) => return self.stop_instance(&error),
            };
            let hold = last.and_then(|step| self.hold_after(step));
            next = hold.or_else(|| self.links.take_cut().map(Event::LinkClosed));
        }
    }

    fn is_time_up(&self) -> bool {
        self.hooks.switches().time_up_t.is_some_and(|t| unix_seconds() > t)
    }

    fn inherited_last_step(&mut self) -> Option<Step> {
        let coordinator = &self.instance.as_ref().ok()?.coordinator;
        let has_hold = coordinator.run_state().is_some_and(|it| it.hold().is_some());
        self.last_step.observe(coordinator.leader().is_some(), has_hold)
    }

    /// The command that ends a drill's run.
    fn hold_after(&mut self, step: Step) -> Option<Event> {
        let command = Command::Hold { after: Some(step) };
        let seen = self.instance.as_ref().ok()?.coordinator.run_state()?.log_id();
        let hold = IssuedCommand { command, seen };
        Some(Event::Command(self.admin_handler.next_command_id(), hold))
    }

    /// Returns a drill's last step, if these effects commit it.
    async fn carry_out(&mut self, effects: Vec<Effect>) -> Result<Option<Step>, redb::Error> {
        self.label_disk()?;
        let (mut has_committed, mut last) = (false, None);
        for effect in effects {
            let Ok(instance) = &self.instance else { break };
            match (effect, instance.coordinator.run_state()) {
                (Effect::Persist(write), _) => {
                    // Queued messages are sent first, so that the peers sync their disks while we
                    // sync ours.
                    yield_now().await;
                    let Ok(instance) = &mut self.instance else { break };
                    let began = std::time::Instant::now();
                    instance.disk.persist(write)?;
                    let took = began.elapsed();
                    self.recorder.durations.note_log_sync(took.as_secs_f64());
                    instance.coordinator.note_sync(took);
                }
                (Effect::Applied(applied), _) => instance.snapshots.follow(applied).await,
                (Effect::ToReplica(peer, message), _) => {
                    self.send_to_peer(peer, CoordinatorMessage::Replica(message));
                }
                (Effect::Down(link, down), _) => self.links.send(&[link], &Frame::new(&down)),
                (Effect::Each(links, notice), _) => {
                    let heads = links.iter().map(|(_, hosts)| Down::head_of_each(hosts));
                    for ((link, _), frame) in links.iter().zip(Frame::with_tail(heads, &notice)) {
                        self.links.send(&[*link], &frame);
                    }
                }
                (Effect::Broadcast(down), _) => {
                    self.links.send(&self.links.ids(), &Frame::new(&down))
                }
                (Effect::Multicast(messages), _) => self.multicast(messages, has_committed).await,
                (Effect::Changed { log_id, unix_ms, change }, Some(run_state)) => {
                    if let Change::Committed { step, .. } = change {
                        has_committed = true;
                        // The time may have run out during a write among these very effects.
                        last = self.is_time_up().then_some(step);
                        if last.is_some() {
                            self.last_step.note_late_commit(log_id, step);
                        }
                    }
                    self.log_clock.note_entry(log_id, unix_ms);
                    self.recorder.record(run_state, log_id, unix_ms, &change);
                    let (durations, t) = (&mut self.recorder.durations, unix_ms as f64 / 1000.0);
                    match instance.coordinator.leader() {
                        Some(_) => {
                            let now_t =
                                instance.coordinator.unix_ms(instance.now()) as f64 / 1000.0;
                            durations.observe(run_state, t, now_t, &change)
                        }
                        None => durations.interrupt(),
                    }
                }
                (Effect::Rejected { log_id, from, step, why }, Some(run_state)) => {
                    self.recorder.reject(
                        log_id,
                        &run_state.assignments().host(from).name,
                        step,
                        why,
                    );
                }
                (Effect::Changed { .. } | Effect::Rejected { .. }, None) => {}
                (Effect::Answer(id, outcome), _) => {
                    let run_state =
                        self.instance.as_ref().ok().and_then(|it| it.coordinator.run_state());
                    self.admin_handler.settle(id, outcome, run_state);
                }
            }
        }
        Ok(last)
    }

    async fn multicast(&mut self, messages: Vec<(Down, Vec<LinkId>)>, has_committed: bool) {
        let has_committed = has_committed && matches!(messages[..], [(Down::All(_), _), ..]);
        let mut frames = Vec::new();
        for (down, ids) in messages {
            let frame = Frame::new(&down);
            frames.extend(ids.into_iter().map(|id| (id, frame.clone())));
        }
        let told_first = (has_committed && self.hooks.is_armed(Moment::Commit))
            .then(|| if self.hooks.switches().between_steps { 0 } else { frames.len() / 2 });
        for (nth, (id, frame)) in frames.into_iter().enumerate() {
            if told_first == Some(nth) {
                self.links.flush().await;
                self.hooks.reach(Moment::Commit);
            }
            self.links.send(&[id], &frame);
        }
    }

    pub(super) fn send_to_peer(&self, peer: usize, message: CoordinatorMessage) {
        if let Ok(outbox) = &self.peer_links[peer] {
            let _ =
                outbox.send(Frame::new(&Envelope { run: self.peers.run.get().copied(), message }));
        }
    }

    /// Records on disk which run the log belongs to, as soon as its first entry has been applied.
    fn label_disk(&self) -> Result<(), redb::Error> {
        let Ok(instance) = &self.instance else { return Ok(()) };
        let unlabelled =
            instance.coordinator.run_state().filter(|_| self.peers.run.get().is_none());
        if let Some(run_state) = unlabelled {
            let (run, spec) = (run_state.run(), run_state.spec().clone());
            instance.disk.label(&RunLabel { run, spec, coordinators: self.peers.names.clone() })?;
            let _ = self.peers.run.set(run);
        }
        Ok(())
    }
}
