//! What the driver does with each effect, and what it notes of each event.

use spareline_core::host::{Done, Effect, Event, Record, Task};
use spareline_net::Frame;
use spareline_node::Moment;
use spareline_protocol::{Ending, Mark, PeerMessage, RunId, RunSpec};
use spareline_store::{Keeper, KeeperEvent, keeper};

use super::{Driver, Local, records};

impl Driver {
    /// Returns whether the state machine is to hear of the event.
    pub(super) fn observe(&mut self, event: &Event) -> bool {
        match event {
            Event::Done(done) => {
                if let Done::Prepared(layout) = done {
                    self.peers.fit(layout);
                }
                self.trainer.finished();
            }
            Event::FromPeer { peer, message: PeerMessage::State { .. }, .. } => {
                self.context.hooks.reach_resync(peer.incarnation);
            }
            // Its last messages may have been in the inbox when it was closed.
            Event::FromMember(member, _) => return self.callers.has_member(*member),
            Event::MemberClosed(member) => return self.callers.close_member(*member),
            _ => {}
        }
        true
    }

    pub(super) fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Dial { coordinators, captain } => self.routes.keep(coordinators, captain),
            Effect::Coordinators(addresses) => self.pending.extend(self.routes.learn(addresses)),
            Effect::Up(route, up) => self.pending.extend(self.routes.send(route, &up)),
            Effect::ToMembers(members, down) => {
                let frame = Frame::new(&down);
                let lost = members.into_iter().filter(|&m| !self.callers.send(m, frame.clone()));
                self.pending.extend(lost.map(Event::MemberClosed));
            }
            Effect::CloseMember(member) => drop(self.callers.close_member(member)),
            Effect::Connect(peers) => peers.into_iter().for_each(|peer| self.peers.connect(peer)),
            Effect::ToPeer { peer, message, payload } => {
                if message.is_of_round() {
                    self.context.hooks.reach(Moment::Exchange);
                }
                if !self.peers.send(peer, message, payload) {
                    self.pending.push_back(Event::PeerLost(peer.incarnation));
                }
            }
            Effect::Abandon => self.peers.abandon(),
            Effect::Exchanging(exchanging) => self.context.network.set_exchanging(exchanging),
            Effect::Task(task) => {
                if matches!(task, Task::Exchange { .. }) {
                    self.context.hooks.reach(Moment::Exchange);
                }
                self.trainer.assign(task);
            }
            Effect::Cancel => self.trainer.cancel(),
            Effect::Snapshot(id, share) => self.trainer.snapshot(id, share),
            Effect::Save(id, shard, leeway) => {
                let draft = self.keeper().draft(shard, leeway);
                self.trainer.save(id, shard.share, draft);
            }
            Effect::Fetch(source) => {
                if self.machine.is_loading() {
                    self.context.hooks.reach(Moment::Restore);
                }
                self.keeper().fetch(source);
            }
            Effect::Chore(chore) => self.keeper().chore(chore),
            Effect::Joined(run, spec) => self.join(run, &spec),
            Effect::Remember { mark, sync } => {
                self.context.keeper.get().inspect(|keeper| keeper.note_log_index(mark.index));
                self.memory.remember(mark, sync);
            }
            Effect::Record(mark, record) => self.record(mark, &record),
            // A drill ends its hosts itself, once it has read the state that the run halted with.
            Effect::End(Ending::Failed(why)) if self.context.hooks.is_on() => {
                tracing::error!(cause = why.cause, "this host has no more work");
            }
            Effect::End(ending) => self.desk.end(ending),
        }
    }

    fn join(&mut self, run: RunId, spec: &RunSpec) {
        if self.context.run.set(run).is_ok() {
            tracing::info!(name = spec.name, %run, "joined the run");
            self.context.network.set_link_mbit(spec.link_mbit);
            self.peers.set_groups(spec.groups);
            self.memory.join(run);
            self.start_keeper(run, spec);
        }
    }

    fn start_keeper(&self, run: RunId, spec: &RunSpec) {
        let config = keeper::Config {
            run,
            store: spec.store.clone(),
            dir: self.folder.path().to_owned(),
            network: self.context.network.clone(),
            history: self.history.clone(),
            hooks: self.context.hooks.clone(),
        };
        let local = self.local.clone();
        let on_event = move |event| {
            let _ = local.send(Local::Event(match event {
                KeeperEvent::Fetched(id, bytes) => Event::Fetched(id, bytes),
                KeeperEvent::Inventory(inventory) => Event::Inventory(inventory),
            }));
        };
        self.context.keeper.get_or_init(|| Keeper::start(config, on_event));
    }

    fn keeper(&self) -> &Keeper {
        self.context.keeper.get().expect("`Joined` comes before any other use of the folder")
    }

    fn record(&mut self, mark: Mark, record: &Record) {
        if matches!(record, Record::Restored { .. }) {
            self.context.hooks.reach(Moment::Restore);
        }
        records::write(&self.history, mark, record, |peer| self.callers.name_of(peer));
    }
}
