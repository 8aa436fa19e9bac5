//! Heartbeats, elections and retries.
//!
//! The `raft` crate draws its election timeout from the thread's generator, and reads it only in
//! its own `tick`. We never call that and keep the timers here, so a run replays from its seed.

use std::time::Duration;

use raft::{
    INVALID_ID, ProgressState, SnapshotStatus, StateRole,
    eraftpb::{self, MessageType},
};
use rand::RngExt;
use spareline_protocol::Now;

use super::{GateState, Replica};
use crate::{
    ReplicaId,
    clock::{HEARTBEAT, TICK, timeout},
    peer::PeerState,
};

const SNAPSHOT_RETRY: Duration = Duration::from_secs(3);
/// Long enough for a follower to win an election on a healthy network.
const TURN: Duration = Duration::from_millis(40);

impl Replica {
    /// Call this every [`crate::TICK`], or at [`Replica::wake_at`].
    pub fn tick(&mut self, now: Now) {
        self.clock.advance(now);
        self.timers.tick_at = now + TICK;
        self.tick_gate();
        if self.is_elected() {
            self.tick_leader();
        } else if matches!(self.gate, GateState::Trusted) && self.is_election_due() {
            self.settle();
            if self.is_vetoed() {
                return self.step_down(self.term());
            }
            self.restart_election_timer();
            self.node.campaign().expect("a voter may campaign");
        }
    }

    /// Call this when the connection to a peer has closed. If that peer is the leader, its process
    /// has most likely died, so the election starts without waiting for the timeout. If it is still
    /// alive, the pre-vote fails.
    pub fn on_hang_up(&mut self, now: Now, peer: ReplicaId) {
        self.clock.advance(now);
        if self.leader() == Some(peer) && self.peers.contains_key(&peer) {
            self.step_down(self.term());
            // All followers see the connection close at once, so they campaign in the order of
            // their IDs instead of at random times.
            let earlier =
                self.peers.keys().filter(|&&other| other != peer && other < self.config.me);
            self.timers.campaign_at =
                Some(self.clock.now + TURN / 8 + TURN * earlier.count() as u32);
        }
    }

    /// When the next [`Replica::tick`] is due.
    pub fn wake_at(&self) -> Now {
        let campaign_at =
            self.timers.campaign_at.filter(|_| matches!(self.gate, GateState::Trusted));
        campaign_at.map_or(Now::MAX, |at| self.clock.when(at)).min(self.timers.tick_at)
    }

    fn tick_leader(&mut self) {
        if self.clock.now >= self.timers.heartbeat_at {
            self.timers.heartbeat_at = self.clock.now + HEARTBEAT;
            self.node.ping();
            self.retry_snapshots();
        }
        if self.clock.since(self.timers.waiting_since) < 2 * self.timeout() {
            return;
        }
        if self.node.raft.lead_transferee.is_some() {
            self.step_down(self.term());
        } else {
            self.restart_election_timer();
            let check =
                eraftpb::Message { msg_type: MessageType::MsgCheckQuorum, ..Default::default() };
            self.node.raft.step(check).expect("a leader may count its followers");
        }
    }

    /// Raft sends nothing more to a follower until it is told what became of its snapshot.
    fn retry_snapshots(&mut self) {
        for (id, peer) in &self.peers {
            let state = self.node.raft.prs().get(id.to_raft()).map(|progress| progress.state);
            if state == Some(ProgressState::Snapshot)
                && self.clock.since(peer.snapshot_sent_at) >= SNAPSHOT_RETRY
            {
                self.node.report_snapshot(id.to_raft(), SnapshotStatus::Failure);
            }
        }
    }

    fn is_election_due(&self) -> bool {
        let timeout = self.timeout().mul_f64(1.0 + self.timers.jitter);
        self.peers.is_empty()
            || self.timers.campaign_at.is_some_and(|at| self.clock.now >= at)
            || self.clock.since(self.timers.waiting_since) >= timeout
    }

    /// The election timeout. A follower's depends on its leader's stalls, and any other replica's
    /// on those of its slowest live peer.
    pub(super) fn timeout(&self) -> Duration {
        let leader = self.leader().and_then(|leader| self.peers.get(&leader));
        if let Some(leader) = leader {
            return timeout(leader.stall);
        }
        let heard = |peer: &&PeerState| {
            peer.heard_at.is_some_and(|at| self.clock.since(at) < timeout(peer.stall) * 2)
        };
        let stalls = self.peers.values().filter(heard).map(|peer| peer.stall);
        timeout(stalls.max().unwrap_or_default())
    }

    pub(super) fn restart_election_timer(&mut self) {
        self.timers.waiting_since = self.clock.now;
        self.timers.campaign_at = None;
        self.timers.jitter = self.rng.random_range(0.0..0.7);
    }

    pub(super) fn step_down(&mut self, term: u64) {
        self.node.raft.become_follower(term, INVALID_ID);
        self.restart_election_timer();
    }

    /// Hands Raft a peer's message, translating between its count of ticks and our timers.
    pub(super) fn step(&mut self, message: eraftpb::Message) {
        // Raft ignores a pre-vote while `election_elapsed` says that the leader spoke recently, and
        // sets that count to zero whenever the election timer should restart.
        let lease = self.timeout() - HEARTBEAT;
        let raft = &mut self.node.raft;
        let content =
            raft.state == StateRole::Leader || self.clock.since(self.timers.waiting_since) < lease;
        raft.election_elapsed = if content { 1 } else { raft.election_timeout() };
        raft.step(message).expect("only proposals can fail");
        if raft.election_elapsed == 0 {
            self.restart_election_timer();
        }
    }
}
