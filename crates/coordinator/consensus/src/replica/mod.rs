//! One replica of the log.

mod inbound;
mod outbound;
mod rejoin;
mod state;
mod timers;
mod veto;

use std::collections::BTreeMap;

use raft::{RawNode, StateRole};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use spareline_protocol::{Incarnation, LogId, RunId};

use self::state::{GateState, QueryRound, Timers, Vetoes};
use crate::{
    CommitEvidence, Config, Declined, Gated, HardState, Image, Output, PeerStatus, Provenance,
    ReplicaId, ReplicaRole, ReplicaStatus, Snapshot, Write, clock::Clock, peer::PeerState,
    storage::ImageStorage, summary::LogSummary,
};

const APPEND_BYTES_MAX: u64 = 1 << 20;
const APPENDS_IN_FLIGHT_MAX: usize = 64;

/// A member of a Raft group of fixed size, which survives the loss or rollback of its disk.
///
/// Call [`Replica::drain`] after any other call, or after a batch of them to share one sync.
pub struct Replica {
    config: Config,
    node: RawNode<ImageStorage>,
    incarnation: Incarnation,
    peers: BTreeMap<ReplicaId, PeerState>,
    gate: GateState,
    /// Saved to disk in `settle`, together with Raft's own state.
    provenance: Provenance,
    query_round: QueryRound,
    vetoes: Vetoes,
    /// Whether an operator has let this process pass the gate with any majority. This ends with the
    /// next commit.
    is_loss_accepted: bool,
    /// The term of a leader whose log contradicts what was committed here.
    forked_in: Option<u64>,
    /// The term of the last `Output::Leading`, until `Output::Following` has been emitted.
    leading: Option<u64>,
    clock: Clock,
    timers: Timers,
    rng: Xoshiro256PlusPlus,
    outputs: Vec<Output>,
}

impl Replica {
    /// Starts a replica behind the gate. Its first outputs are the disk's snapshot and the entries
    /// that it knows to be committed.
    ///
    /// # Panics
    /// If `config.me` is not one of `config.replicas`, or `config.bad_disks_max` is out of range.
    pub fn new(config: Config, mut image: Image) -> Self {
        assert!(config.me.0 < config.replicas, "a replica is a member of its group");
        assert!(Config::bad_disks_range(config.replicas).contains(&config.bad_disks_max));
        let mut outputs = Vec::new();
        if !image.is_well_formed() {
            image = Image::default();
            outputs.push(Output::Persist(Write::set_aside(HardState::default())));
        }
        if image.snapshot.log_id.index > 0 {
            let Snapshot { log_id, data, .. } = image.snapshot.clone();
            outputs.push(Output::Snapshot { log_id, data });
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(config.seed);
        let others = (0..config.replicas).map(ReplicaId).filter(|id| *id != config.me);
        let gate = GateState::START;
        #[cfg(any(test, feature = "sabotage"))]
        let gate = if config.without_gate { GateState::Trusted } else { gate };
        let mut replica = Self {
            provenance: image.state.provenance,
            node: start_raft(&config, image),
            incarnation: Incarnation(rng.random()),
            peers: others.map(|id| (id, PeerState::default())).collect(),
            gate,
            query_round: QueryRound::default(),
            vetoes: Vetoes::new(),
            is_loss_accepted: false,
            forked_in: None,
            leading: None,
            clock: Clock::default(),
            timers: Timers::default(),
            config,
            rng,
            outputs,
        };
        if let Provenance { run: Some(run), missing: Some(log_id), .. } = replica.provenance {
            let source = "a note on this coordinator's disk".into();
            replica.note_evidence(CommitEvidence { run, log_id, source });
        }
        replica
    }

    /// Returns what the driver must now do, in order.
    #[must_use]
    pub fn drain(&mut self) -> Vec<Output> {
        self.settle();
        self.review_vetoes();
        self.try_gate();
        self.settle();
        std::mem::take(&mut self.outputs)
    }

    /// Appends an entry, and returns the log ID that it will have if it commits.
    pub fn propose(&mut self, data: Vec<u8>) -> Result<LogId, Declined> {
        if data.is_empty() {
            return Err(Declined::EmptyEntry);
        }
        if !self.is_leading() {
            return Err(Declined::NotLeading);
        }
        self.node.propose(Vec::new(), data).map_err(|_| Declined::NotLeading)?;
        Ok(self.last())
    }

    /// Replaces the log up to `index` by `data`, the state machine as of that entry. Does nothing
    /// unless the entry has been emitted and is newer than the last snapshot.
    pub fn compact(&mut self, index: u64, data: Vec<u8>) {
        self.settle();
        if index > self.image().snapshot.log_id.index && index <= self.node.raft.raft_log.applied {
            self.persist(self.compaction(index, data));
        }
    }

    /// What the disk would hold if every entry that has been emitted were replaced by a snapshot.
    /// That snapshot's data is left to the caller.
    pub fn compacted_image(&self) -> Image {
        let (mut image, applied) = (self.image().clone(), self.node.raft.raft_log.applied);
        if applied > image.snapshot.log_id.index {
            image.apply(&self.compaction(applied, Vec::new()));
        }
        image.snapshot.data.clear();
        image
    }

    fn compaction(&self, index: u64, data: Vec<u8>) -> Write {
        let log_id = self.log_id_at(index);
        let term_ends = LogSummary::of(self.image()).ends_before(log_id);
        let snapshot = Some(Snapshot { log_id, data, term_ends });
        Write { state: self.hard_state(), snapshot, ..Write::default() }
    }

    /// Transfers leadership to `to`, or to the replica with the longest log, and returns the
    /// successor. `Following` is emitted at once. If the successor fails, an ordinary election
    /// follows.
    pub fn hand_over(&mut self, to: Option<ReplicaId>) -> Result<ReplicaId, Declined> {
        if !self.is_leading() {
            return Err(Declined::NotLeading);
        }
        let fit = self.peers.iter().filter(|(id, peer)| {
            let alive = peer.heard_at.is_some_and(|at| self.clock.since(at) < self.timeout());
            alive && peer.trusted && to.is_none_or(|to| to == **id)
        });
        let best = fit.map(|(id, _)| *id).max_by_key(|id| self.matched(*id));
        let successor = best.ok_or(Declined::NoSuccessor)?;
        self.node.transfer_leader(successor.to_raft());
        self.restart_election_timer();
        Ok(successor)
    }

    /// The run that this log belongs to. An empty disk has none.
    pub fn run(&self) -> Option<RunId> {
        self.provenance.run
    }

    /// Why this replica does not take full part in Raft, or `None` if it does.
    pub fn gated(&self) -> Option<Gated> {
        match self.gate {
            GateState::Superseded => Some(Gated::Superseded),
            _ if let Some(missing) = self.missing_commit() => Some(missing),
            _ if self.is_forked() => Some(Gated::Forked),
            GateState::Closed(_) => Some(self.why_closed()),
            GateState::CatchingUp { floor } => Some(Gated::CatchingUp { to: floor }),
            GateState::Trusted => None,
        }
    }

    /// The leader of the current term, if this replica knows one.
    pub fn leader(&self) -> Option<ReplicaId> {
        ReplicaId::from_raft(self.node.raft.leader_id)
    }

    /// This replica's state, for operators.
    pub fn status(&self) -> ReplicaStatus {
        let gated = self.gated();
        let role = match self.node.raft.state {
            _ if gated.is_some() => ReplicaRole::Gated,
            StateRole::Follower => ReplicaRole::Follower,
            StateRole::PreCandidate | StateRole::Candidate => ReplicaRole::Candidate,
            StateRole::Leader => ReplicaRole::Leader,
        };
        let peers = self.peers.iter().map(|(&id, peer)| PeerStatus {
            id,
            silent_ms: peer.heard_at.map(|at| self.clock.since(at).as_millis() as u64),
            trusted: peer.trusted,
            matched: self.matched(id),
        });
        ReplicaStatus {
            me: self.config.me,
            role,
            leader: self.leader(),
            term: self.term(),
            commit: self.commit(),
            last: self.last(),
            snapshot: self.image().snapshot.log_id,
            peers: peers.collect(),
            gated,
        }
    }

    fn image(&self) -> &Image {
        &self.node.store().image
    }

    fn term(&self) -> u64 {
        self.node.raft.term
    }

    fn log_id_at(&self, index: u64) -> LogId {
        LogId { term: self.node.raft.raft_log.term(index).unwrap_or_default(), index }
    }

    fn commit(&self) -> LogId {
        self.log_id_at(self.node.raft.raft_log.committed)
    }

    fn last(&self) -> LogId {
        self.log_id_at(self.node.raft.raft_log.last_index())
    }

    fn matched(&self, id: ReplicaId) -> Option<u64> {
        let progress = self.node.raft.prs().get(id.to_raft())?;
        self.is_elected().then_some(progress.matched)
    }

    fn is_elected(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn is_active_leader(&self) -> bool {
        self.is_elected() && self.node.raft.lead_transferee.is_none()
    }

    fn is_leading(&self) -> bool {
        self.is_active_leader() && self.leading == Some(self.term())
    }

    fn is_forked(&self) -> bool {
        self.forked_in == Some(self.term())
    }
}

fn start_raft(config: &Config, image: Image) -> RawNode<ImageStorage> {
    let settings = raft::Config {
        id: config.me.to_raft(),
        applied: image.snapshot.log_id.index,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: APPEND_BYTES_MAX,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        ..raft::Config::default()
    };
    let store = ImageStorage { image, replicas: config.replicas };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&settings, store, &logger).expect("the settings are valid and the image is sound")
}
