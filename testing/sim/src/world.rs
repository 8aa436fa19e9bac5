//! The simulated cluster, and the loop that runs it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use spareline_coordinator_core::{
    checkpointing::ModelStore, machine::Coordinator, run_state::RunState,
};
use spareline_protocol::{HostJob, IssuedCommand, Shard, Slot, Step};

use crate::{
    event_queue::EventQueue,
    model::mix,
    record::{Checker, verdict::Breach},
    rng::SimRng,
    shape::Shape,
    state::{
        connection::Connection,
        coordinator::CoordinatorNode,
        event::{Local, SimEvent},
        fault::Fault,
        host::HostNode,
        node::Node,
        process::Process,
        trace::{Detail, Trace},
        trainer::ScriptResult,
    },
    time::{Time, ms},
};

pub struct World {
    pub(crate) shape: Shape,
    pub(crate) rng: SimRng,
    /// Draws nothing but the errors of wall clocks, so that those can be varied alone.
    pub(crate) wall_clock_dice: SimRng,
    /// Draws nothing but the copies of commands that arrive late.
    pub(crate) stray_dice: SimRng,
    /// Copies of commands that are still in the network, and must change nothing.
    pub(crate) strays: Vec<IssuedCommand>,
    pub(crate) now: Time,
    pub(crate) event_queue: EventQueue<SimEvent>,
    pub(crate) processes: Vec<Process>,
    pub(crate) hosts: Vec<HostNode>,
    pub(crate) coordinators: Vec<CoordinatorNode>,
    pub(crate) connections: Vec<Connection>,
    pub(crate) store: ModelStore,
    pub(crate) is_origin_cleared: bool,
    /// The content of every shard that was ever written.
    pub(crate) files: BTreeMap<Shard, Bytes>,
    /// The faults in force, by number.
    pub(crate) faults: Vec<(u64, Fault)>,
    pub(crate) script_results: Vec<ScriptResult>,
    pub(crate) checker: Checker,
    pub(crate) trace: Trace,
}

impl World {
    /// A cluster whose nodes are about to start, in some order.
    pub fn new(shape: Shape, seed: u64, detail: Detail) -> Self {
        let hosts = HostNode::all(&shape);
        let host_names = hosts.iter().map(|host| host.name.clone());
        let names = host_names.chain((0..shape.coordinators).map(|index| format!("c{index}")));
        let mut world = Self {
            rng: SimRng::new(seed),
            wall_clock_dice: SimRng::new(!seed),
            stray_dice: SimRng::new(mix(seed)),
            strays: Vec::new(),
            now: Time::ZERO,
            event_queue: EventQueue::new(),
            processes: names.map(Process::named).collect(),
            coordinators: (0..shape.coordinators).map(|_| CoordinatorNode::default()).collect(),
            hosts,
            connections: Vec::new(),
            store: ModelStore::default(),
            is_origin_cleared: false,
            files: BTreeMap::new(),
            faults: Vec::new(),
            script_results: Vec::new(),
            checker: Checker::new(&shape),
            trace: Trace::new(detail),
            shape,
        };
        let spread = world.rng.between(ms(10), ms(1500));
        for node in world.nodes() {
            world.event_queue.add(world.rng.up_to(spread), SimEvent::Start(node));
        }
        world
    }

    /// Runs until `is_done`, and says whether that came within `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Breach> {
        let end = self.now + limit;
        while !is_done(self) {
            let Some((at, sim_event)) = self.event_queue.next_by(end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = at;
            self.checker.counts.events += 1;
            self.checker.counts.fingerprint =
                mix(self.checker.counts.fingerprint ^ at.as_nanos() as u64);
            match sim_event {
                SimEvent::Local { node, life, local } => self.dispatch(node, life, local),
                SimEvent::Start(node) => self.start(node),
                SimEvent::Undo(number) => self.undo(number),
            }
            self.verdict()?;
        }
        Ok(true)
    }

    pub fn run_for(&mut self, time: Duration) -> Result<(), Breach> {
        self.run_until(time, |_| false).map(drop)
    }

    fn dispatch(&mut self, node: Node, life: u64, local: Local) {
        let process = &mut self.processes[node.0];
        if process.life != Some(life) {
            return;
        }
        if process.is_paused || process.is_syncing && !matches!(local, Local::Synced) {
            return process.backlog.push(local);
        }
        match local {
            Local::Alarm(set_for) => self.on_alarm(node, set_for),
            Local::Connect(id) => self.connect(id),
            Local::Receive(side) => self.receive(side),
            Local::TimeOut(side) => self.time_out(side),
            Local::Coordinator(event) => self.tell_coordinator(node, *event),
            Local::Synced => self.on_synced(node),
            Local::ReadStore => self.read_store(node),
            Local::Transmitted => self.on_transmitted(node),
            Local::Host(background_work) => self.finish_background_work(node, background_work),
            Local::Exit => self.exit(node),
        }
    }

    /// A process that ends by itself is started again, as a scheduler would.
    pub(crate) fn exit(&mut self, node: Node) {
        self.kill(node, false);
        if self.checker.restarts_exits {
            let delay = self.rng.between(ms(200), ms(3000));
            self.event_queue.add(self.now + delay, SimEvent::Start(node));
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.processes.len()).map(Node)
    }

    pub fn host_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.hosts.len()).map(Node)
    }

    pub fn coordinator_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (self.hosts.len()..self.processes.len()).map(Node)
    }

    pub(crate) fn is_host(&self, node: Node) -> bool {
        node.0 < self.hosts.len()
    }

    pub fn name(&self, node: Node) -> &str {
        &self.process(node).name
    }

    pub(crate) fn named(&self, name: &str) -> Option<Node> {
        self.processes.iter().position(|process| process.name == name).map(Node)
    }

    fn running_coordinators(&self) -> impl Iterator<Item = (Node, &Coordinator)> {
        let nodes = self.coordinator_nodes().zip(&self.coordinators);
        nodes.filter_map(|(node, coordinator)| Some((node, coordinator.machine.as_ref()?)))
    }

    /// The leader. If several coordinators believe that they lead, it is the one with the latest
    /// run state.
    pub fn leader(&self) -> Option<Node> {
        let leading = self.running_coordinators().filter(|(_, machine)| machine.leader().is_some());
        leading
            .max_by_key(|(_, machine)| machine.run_state().map(RunState::log_id))
            .map(|(node, _)| node)
    }

    /// What the leader's status says about stored sums, leaving hosts and checks.
    pub fn warnings(&self) -> Vec<String> {
        let of = |node: Node| {
            let machine = self.coordinators[node.0 - self.hosts.len()].machine.as_ref()?;
            Some(machine.leader()?.warnings(self.reading(node), machine.run_state()?))
        };
        self.leader().and_then(of).unwrap_or_default()
    }

    /// What the leader has made of the times in the votes.
    pub fn timings(&self) -> Option<&spareline_coordinator_core::leader::StepTimings> {
        let machine = self.coordinators[self.leader()?.0 - self.hosts.len()].machine.as_ref()?;
        Some(machine.leader()?.timings())
    }

    /// The step that the leader's status calls durable.
    pub fn durable_step(&self) -> Step {
        let of = |node: Node| {
            let machine = self.coordinators[node.0 - self.hosts.len()].machine.as_ref()?;
            Some(machine.leader()?.durable_step(self.reading(node), machine.run_state()?))
        };
        self.leader().and_then(of).unwrap_or_default()
    }

    /// The newest run state in a running coordinator.
    pub fn run_state(&self) -> Option<&RunState> {
        let run_states = self.running_coordinators().filter_map(|(_, machine)| machine.run_state());
        run_states.max_by_key(|run_state| run_state.log_id())
    }

    /// What the leader says about checkpoints.
    pub fn checkpoint_warnings(&self) -> Vec<String> {
        let leaders = self.running_coordinators().filter_map(|(_, machine)| machine.leader());
        leaders.flat_map(|it| it.checkpoint_manager().warnings(|host| host.to_string())).collect()
    }

    /// Whether the store has this checkpoint's manifest, whatever the log knows.
    pub fn has_manifest(&self, step: Step) -> bool {
        self.store.manifests.contains(&step)
    }

    /// Whether the leader says that no host has looked at the store for a stop.
    pub fn is_store_unchecked(&self) -> bool {
        let mut leaders = self.running_coordinators().filter_map(|(_, machine)| machine.leader());
        leaders.any(|it| it.checkpoint_manager().is_store_unchecked())
    }

    pub(crate) fn run_state_of(&self, node: Node) -> Option<&RunState> {
        self.coordinators[node.0 - self.hosts.len()].machine.as_ref()?.run_state()
    }

    pub fn holder(&self, slot: Slot) -> Option<Node> {
        let assignments = self.run_state()?.assignments();
        self.named(&assignments.host(assignments.holder(slot)?).name)
    }

    /// Sets what the host's next process says of its job.
    pub fn set_job(&mut self, node: Node, job: HostJob) {
        self.hosts[node.0].job = job;
    }

    /// Sets the last step that the hosts' scripts name from now on.
    pub fn set_last_step(&mut self, last_step: Option<Step>) {
        self.shape.last_step = last_step;
    }

    /// Lets the run halt for its script, which no simulated fault explains.
    pub fn expect_halt(&mut self) {
        self.checker.expects_halt = true;
    }
}
