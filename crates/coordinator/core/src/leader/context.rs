//! What every part of the leader works with: the time, the hosts, their disks, and the way out.

use spareline_protocol::{Down, HostId, Incarnation, Notice, Now};

use super::{
    action::Action,
    clock::Clock,
    hosts::{HostTable, LinkId, Room, View},
    storage::Storage,
};
use crate::{
    checkpointing::{CheckpointAction, CheckpointManager, ClusterView},
    run_state::{Entry, RunState},
};

/// The owner of what a [`Context`] lends.
pub(super) struct Shared {
    pub clock: Clock,
    pub hosts: HostTable,
    pub storage: Storage,
    pub actions: Vec<Action>,
}

impl Shared {
    pub fn new(now: Now, term: u64, run_state: &RunState, room: Room) -> Self {
        Self {
            clock: Clock::new(now),
            hosts: HostTable::new(now, run_state, room),
            storage: Storage::new(now, term),
            actions: Vec::new(),
        }
    }

    pub fn context<'a>(&'a mut self, run_state: &'a RunState) -> Context<'a> {
        let Self { clock, hosts, storage, actions } = self;
        Context { now: clock.now(), run_state, hosts, storage, clock, actions }
    }

    pub fn view<'a>(&'a self, run_state: &'a RunState) -> View<'a> {
        self.hosts.view(self.clock.now(), run_state)
    }
}

/// What a part gets for one event, if it needs more than a [`View`].
pub(super) struct Context<'a> {
    /// The leader's time, which leaves out its own stalls.
    pub now: Now,
    pub run_state: &'a RunState,
    pub hosts: &'a mut HostTable,
    pub storage: &'a mut Storage,
    pub clock: &'a mut Clock,
    actions: &'a mut Vec<Action>,
}

impl Context<'_> {
    pub fn view(&self) -> View<'_> {
        self.hosts.view(self.now, self.run_state)
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn tell(&mut self, host: HostId, notice: Notice) {
        if let Some(link) = self.hosts[host].link {
            self.tell_at(link, self.run_state.assignments().host(host).peer.incarnation, notice);
        }
    }

    /// Sends one notice to many hosts. It is encoded once, and goes once on each link.
    pub fn tell_each(&mut self, hosts: impl IntoIterator<Item = HostId>, notice: Notice) {
        let process = |host| self.run_state.assignments().host(host).peer.incarnation;
        let address = |host| Some((self.hosts.link(host)?, process(host)));
        let mut to = Vec::from_iter(hosts.into_iter().filter_map(address));
        to.sort_by_key(|it| it.0);
        match to[..] {
            [] => {}
            [(link, host)] => self.tell_at(link, host, notice),
            _ => {
                let on_link = |it: &[(LinkId, _)]| (it[0].0, it.iter().map(|it| it.1).collect());
                let links = to.chunk_by(|a, b| a.0 == b.0).map(on_link).collect();
                self.act(Action::Each(links, notice));
            }
        }
    }

    pub fn tell_at(&mut self, link: LinkId, incarnation: Incarnation, notice: Notice) {
        self.act(Action::Send(link, Down::To(incarnation, notice)));
    }

    pub fn with_cluster<T>(
        &mut self,
        look: impl FnOnce(&mut CheckpointManager, &ClusterView) -> T,
    ) -> T {
        self.storage.with_cluster(self.hosts.view(self.now, self.run_state), look)
    }

    /// Has the storage do some of its work, and carries out what it asks for.
    pub fn drive_storage(&mut self, work: fn(&mut Storage, View) -> Vec<CheckpointAction>) {
        for action in work(self.storage, self.hosts.view(self.now, self.run_state)) {
            match action {
                CheckpointAction::Tell(host, command) => {
                    self.tell(host, Notice::CheckpointCommand(command))
                }
                CheckpointAction::TellEach(hosts, command) => {
                    self.tell_each(hosts, Notice::CheckpointCommand(command))
                }
                CheckpointAction::Propose(entry) => {
                    self.act(Action::Propose(Box::new(Entry::Catalog(entry))))
                }
            }
        }
        let view = self.hosts.view(self.now, self.run_state);
        for (host, step) in self.storage.sums.writes.take_settled(view) {
            self.tell(host, Notice::SumSettled(step));
        }
    }
}
