//! Makes the nodes match the faults that are in force.
//!
//! Faults overlap: a host may be slowed, and then killed by two faults at once. So nothing is
//! toggled. Each node has a list of active faults, from which its process and its switches are
//! derived.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    process::ExitStatus,
    sync::Arc,
};

use anyhow::Context;
use spareline_node::{
    Moment, Switches,
    hooks::{BadBatch, Cut},
    local::Listing,
};
use spareline_protocol::{GroupId, Incarnation, Peer, Step};

use crate::{
    aim::Fitness,
    disk::{self, Replacement},
    fleet::Fleet,
    hook_server::HookServer,
    layout::{Layout, NodeId},
    record::Record,
    scenario::Action,
};

/// One fault that is in force on a node.
#[derive(Clone, Debug)]
pub struct ActiveFault {
    /// Numbers the faults in the order in which they struck.
    pub id: usize,
    pub action: Action,
    pub factor: Option<f64>,
    pub cut: Option<Cut>,
    /// Picks the bit of a flip.
    pub draw: u64,
}

pub struct Stage {
    pub layout: Arc<Layout>,
    pub record: Record,
    pub fleet: Fleet,
    pub hook_server: HookServer,
    /// The last step that the drill knows to be committed.
    pub committed: Step,
    nodes: Vec<Node>,
    bad_batches: Vec<BadBatch>,
    armed: BTreeSet<(NodeId, Moment)>,
    between_steps: bool,
    armed_from_t: BTreeMap<Moment, f64>,
    time_up_t: Option<f64>,
    to_start: VecDeque<NodeId>,
    is_published: bool,
}

#[derive(Default)]
struct Node {
    active_faults: Vec<ActiveFault>,
    /// It belongs in the run: it has been launched, and nobody but the drill has ended it.
    wanted: bool,
    /// Its current process has connected, and so will die with the drill even while it is stopped.
    greeted: bool,
    /// A drain was asked for, which a restart does not call off. So one clean exit is expected.
    leaving: bool,
    peer: Option<Peer>,
    next_disk: Option<Replacement>,
    /// A fault has at some time emptied its disk.
    was_emptied: bool,
}

impl Node {
    fn has(&self, action: Action) -> bool {
        self.active_faults.iter().any(|active_fault| active_fault.action == action)
    }

    fn should_run(&self) -> bool {
        self.wanted && !self.has(Action::Kill) && !self.has(Action::Drain)
    }

    /// A pause and a flipped bit end with the process. All else belongs to the machine.
    fn on_process_exit(&mut self) {
        self.active_faults.retain(|it| !matches!(it.action, Action::Pause | Action::Flip));
        (self.greeted, self.peer) = (false, None);
    }

    fn switches(&self) -> Switches {
        let all = || self.active_faults.iter();
        let factor =
            |action| all().filter(move |it| it.action == action).filter_map(|it| it.factor);
        Switches {
            hang: self.has(Action::Hang),
            slow: factor(Action::Slow).reduce(f64::max),
            miscompute: factor(Action::Miscompute).reduce(|a, b| a * b),
            nan: self.has(Action::Nan),
            flips: all().filter(|it| it.action == Action::Flip).map(|it| it.draw).collect(),
            disk_full: self.has(Action::DiskFull),
            store_down: self.has(Action::StoreDown),
            cuts: all().filter_map(|it| it.cut.clone()).collect(),
            ..Switches::default()
        }
    }
}

impl Stage {
    pub fn new(layout: Arc<Layout>, record: Record, fleet: Fleet, hook_server: HookServer) -> Self {
        let nodes = layout.nodes().map(|_| Node::default()).collect();
        let (armed, time_up_t, to_start) = Default::default();
        Self {
            layout,
            record,
            fleet,
            hook_server,
            committed: Step(0),
            nodes,
            bad_batches: Vec::new(),
            armed,
            between_steps: false,
            armed_from_t: BTreeMap::new(),
            time_up_t,
            to_start,
            is_published: true,
        }
    }

    pub fn launch(&mut self, nodes: impl Iterator<Item = NodeId>) {
        for node in nodes {
            self.nodes[node.0].wanted = true;
            self.settle(node);
        }
    }

    /// What a fault would do to the node as it is now.
    pub fn fitness(&self, node: NodeId, action: Action) -> Fitness {
        let state = &self.nodes[node.0];
        let is_alive = self.fleet.is_alive(node);
        if !state.wanted || !(self.layout.is_host(node) || action.can_strike_coordinators()) {
            Fitness::Immune
        } else if action == Action::Corrupt {
            let shard = disk::newest_shard(&self.record, self.layout.name(node));
            if shard.is_some() { Fitness::Fit } else { Fitness::Immune }
        } else if !is_alive && matches!(action, Action::Pause | Action::Flip | Action::Drain) {
            Fitness::Immune
        } else if !is_alive {
            Fitness::Dead
        } else if state.has(Action::Pause) || state.has(action) && action != Action::Flip {
            Fitness::AlreadyFaulty
        } else {
            Fitness::Fit
        }
    }

    pub fn apply_fault(&mut self, nodes: &[NodeId], active_fault: &ActiveFault) {
        if active_fault.action == Action::Kill {
            self.fleet.kill(nodes);
            self.is_published = false;
        }
        for &node in nodes {
            let state = &mut self.nodes[node.0];
            state.active_faults.push(active_fault.clone());
            match active_fault.action {
                Action::Kill => state.on_process_exit(),
                Action::Drain => state.leaving = true,
                _ => {}
            }
            self.settle(node);
        }
    }

    /// A bad batch belongs to no machine, so every host is told of it.
    pub fn spoil_next_batches(&mut self, groups: BTreeSet<GroupId>) {
        for group in groups {
            let id = self.bad_batches.len();
            self.bad_batches.push(BadBatch { id, group, after: self.committed });
        }
        self.layout.hosts().for_each(|node| self.settle(node));
    }

    /// Lifts a fault. Returns the nodes that are now free of every fault of its kind.
    pub fn lift_fault(&mut self, nodes: &[NodeId], active_fault: &ActiveFault) -> Vec<NodeId> {
        let mut freed = Vec::new();
        for &node in nodes {
            let state = &mut self.nodes[node.0];
            state.active_faults.retain(|it| it.id != active_fault.id);
            if !state.has(active_fault.action) {
                freed.push(node);
            }
            self.settle(node);
        }
        freed
    }

    pub fn replace_disk(&mut self, node: NodeId, replacement: Replacement) {
        self.nodes[node.0].was_emptied |= replacement.is_empty();
        self.nodes[node.0].next_disk = Some(replacement);
    }

    pub fn was_emptied(&self, node: NodeId) -> bool {
        self.nodes[node.0].was_emptied
    }

    /// From now on exactly these nodes report these moments. See [`Switches::between_steps`].
    pub fn arm(&mut self, armed: BTreeSet<(NodeId, Moment)>, between_steps: bool) {
        let before = std::mem::replace(&mut self.armed, armed);
        let mut changed: Vec<_> = before.symmetric_difference(&self.armed).map(|it| it.0).collect();
        if std::mem::replace(&mut self.between_steps, between_steps) != between_steps {
            changed.extend(self.layout.coordinators());
        }
        changed.into_iter().for_each(|node| self.settle(node));
    }

    /// Tells every host to report these moments, each from its Unix time on. Returns whether that
    /// changed anything.
    pub fn arm_ahead(&mut self, armed_from_t: BTreeMap<Moment, f64>) -> bool {
        let is_news = self.armed_from_t != armed_from_t;
        if is_news {
            self.armed_from_t = armed_from_t;
            self.layout.hosts().for_each(|node| self.settle(node));
        }
        is_news
    }

    /// Tells the coordinators that the first commit after this Unix time is the last.
    pub fn set_time_up(&mut self, t: f64) {
        self.time_up_t = Some(t);
        self.layout.coordinators().for_each(|node| self.settle(node));
    }

    pub fn is_armed(&self, node: NodeId, moment: Moment) -> bool {
        self.armed.contains(&(node, moment))
    }

    pub fn on_hello(&mut self, node: NodeId, peer: Option<Peer>) {
        let state = &mut self.nodes[node.0];
        (state.greeted, state.peer) = (self.fleet.is_alive(node), peer);
        self.settle(node);
    }

    /// Collects ended processes. Returns the nodes that ended without the drill's doing: they
    /// stay dead.
    pub fn reap(&mut self) -> Vec<(NodeId, ExitStatus)> {
        let mut lost = Vec::new();
        for (node, status) in self.fleet.reap() {
            let state = &mut self.nodes[node.0];
            match status {
                Some(status) if status.success() && state.leaving => state.leaving = false,
                Some(status) => {
                    state.wanted = false;
                    lost.push((node, status));
                }
                None => {}
            }
            state.on_process_exit();
            self.is_published = false;
            self.settle(node);
        }
        lost
    }

    fn settle(&mut self, node: NodeId) {
        let state = &self.nodes[node.0];
        let own = self.armed.range((node, Moment::Exchange)..).take_while(|it| it.0 == node);
        let armed = own.map(|&(_, moment)| moment).collect();
        let (armed_from_t, time_up_t) = (self.armed_from_t.clone(), self.time_up_t);
        let (bad_batches, between_steps) = (self.bad_batches.clone(), self.between_steps);
        self.hook_server.set(
            node,
            Switches {
                armed,
                armed_from_t,
                time_up_t,
                bad_batches,
                between_steps,
                ..state.switches()
            },
        );
        if self.fleet.is_alive(node) {
            self.fleet.set_stopped(node, state.greeted && state.has(Action::Pause));
        } else if state.should_run() && self.fleet.is_vacant(node) && !self.to_start.contains(&node)
        {
            self.to_start.push_back(node);
        }
    }

    pub fn is_starting_nodes(&self) -> bool {
        !self.to_start.is_empty()
    }

    /// Starts one node. Thousands take seconds, in which the drill must go on with its other work.
    pub fn start_next(&mut self) -> anyhow::Result<()> {
        let Some(node) = self.to_start.pop_front() else { return Ok(()) };
        let (state, name) = (&mut self.nodes[node.0], self.layout.name(node));
        if state.should_run() {
            if let Some(replacement) = state.next_disk.take() {
                (replacement.put_in_place(&self.record.data(name)))
                    .with_context(|| format!("cannot change the disk of {name}"))?;
            }
            self.fleet.start(node).with_context(|| format!("cannot start {name}"))?;
            self.is_published = false;
        }
        Ok(())
    }

    /// Brings `nodes.json` up to date. Its first version already lists every node.
    pub fn publish(&mut self) -> anyhow::Result<()> {
        let line = |node| {
            let machine = self.layout.machine(node);
            let (name, dir) = (&machine.name, self.record.data(&machine.name));
            let mut listing = match machine.domain {
                Some(domain) => Listing::host(name, dir, format!("d{domain}")),
                None => Listing::coordinator(name, dir, self.fleet.launcher.page(node)?),
            };
            (listing.pid, listing.alive) = (Some(self.fleet.pid(node)?), self.fleet.is_alive(node));
            Some(listing)
        };
        if !self.is_published
            && !self.is_starting_nodes()
            && let Some(lines) = self.layout.nodes().map(line).collect::<Option<Vec<_>>>()
        {
            self.record.replace("nodes.json", &serde_json::to_vec_pretty(&lines)?)?;
            self.is_published = true;
        }
        Ok(())
    }

    pub fn shut_down(&mut self) -> anyhow::Result<()> {
        self.fleet.kill_all();
        self.to_start.clear();
        self.is_published = false;
        self.publish()
    }

    pub fn with_incarnation(&self, incarnation: Incarnation) -> Option<NodeId> {
        let matches = |peer: Peer| peer.incarnation == incarnation;
        self.layout.hosts().find(|node| self.nodes[node.0].peer.is_some_and(matches))
    }

    /// Where to read a host's state, if it can answer; with the number of faults that it has.
    pub fn state_source(&self, node: NodeId) -> Option<(usize, Peer)> {
        let state = &self.nodes[node.0];
        let can_answer = self.fleet.is_alive(node) && !state.has(Action::Pause);
        state.peer.filter(|_| can_answer).map(|peer| (state.active_faults.len(), peer))
    }
}
