//! Turns Raft's pending work into outputs, in an order that is safe to carry out one by one.

use raft::{Ready, eraftpb};

use super::{GateState, Replica};
use crate::{
    HardState, LogEntry, Message, Output, ReplicaId, Snapshot, Write,
    gate::block_of,
    message::{Body, Rpc, Ticket},
    summary::LogSummary,
};

impl Replica {
    /// Emits all of Raft's pending work, so that the image is up to date afterwards. Raft is told
    /// at once that a write is durable, which is true by the time that any later output is carried
    /// out.
    pub(super) fn settle(&mut self) {
        if !self.is_leading() && self.leading.take().is_some() {
            self.outputs.push(Output::Following);
        }
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            // Only a leader has messages that may leave before the sync. Sending them first lets
            // its sync overlap with those of its followers.
            self.send_rpcs(ready.take_messages());
            self.emit_committed(ready.take_committed_entries());
            if ready.must_sync() {
                self.save(&ready);
            }
            self.send_rpcs(ready.take_persisted_messages());
            let mut rest = self.node.advance(ready);
            self.send_rpcs(rest.take_messages());
            self.emit_committed(rest.take_committed_entries());
            self.node.advance_apply();
        }
        if self.provenance != self.image().state.provenance {
            self.persist(Write { state: self.hard_state(), ..Write::default() });
        }
        let applied = self.log_id_at(self.node.raft.raft_log.applied);
        if self.leading.is_none() && self.is_active_leader() && applied.term == self.term() {
            self.leading = Some(self.term());
            self.outputs.push(Output::Leading { term: self.term() });
        }
    }

    fn save(&mut self, ready: &Ready) {
        let snapshot = Some(ready.snapshot()).filter(|snapshot| !snapshot.is_empty());
        let snapshot = snapshot.map(Snapshot::from_raft);
        let entries: Vec<_> = ready.entries().iter().map(LogEntry::from_raft).collect();
        let truncate_from = match &snapshot {
            Some(snapshot) => Some(snapshot.log_id.index + 1),
            None => entries.first().map(|entry| entry.log_id.index),
        };
        let last = self.image().last();
        let drops_entries = match &snapshot {
            Some(snapshot) => !LogSummary::of_snapshot(snapshot).holds(last),
            None => truncate_from.is_some_and(|from| from <= last.index),
        };
        // Raft overwrites only entries that were never committed, unless too many disks have gone
        // back. The disk cannot tell, since its commit index lags. But a leader can lack a commit
        // only after the gate has begun a new block of terms, so a copy is kept in that case.
        let set_aside = drops_entries && block_of(last.term) < block_of(self.term());
        let install =
            snapshot.clone().map(|Snapshot { log_id, data, .. }| Output::Snapshot { log_id, data });
        let truncate_from = truncate_from.filter(|from| *from <= self.image().last().index);
        self.persist(Write {
            set_aside,
            state: self.hard_state(),
            snapshot,
            truncate_from,
            entries,
        });
        self.outputs.extend(install);
    }

    pub(super) fn persist(&mut self, write: Write) {
        self.node.mut_store().image.apply(&write);
        self.outputs.push(Output::Persist(write));
    }

    pub(super) fn hard_state(&self) -> HardState {
        let raft = &self.node.raft;
        let vote = ReplicaId::from_raft(raft.vote);
        HardState {
            term: raft.term,
            vote,
            commit: raft.raft_log.committed,
            provenance: self.provenance,
        }
    }

    fn emit_committed(&mut self, entries: Vec<eraftpb::Entry>) {
        for entry in entries.iter().filter(|entry| !entry.data.is_empty()) {
            let LogEntry { log_id, data } = LogEntry::from_raft(entry);
            self.outputs.push(Output::Committed { log_id, data });
        }
    }

    fn send_rpcs(&mut self, messages: Vec<eraftpb::Message>) {
        for message in messages {
            let Some(to) = ReplicaId::from_raft(message.to) else { continue };
            let rpc = Rpc::from_raft(&message, self.image());
            match (&rpc, self.peers.get_mut(&to)) {
                (Rpc::InstallSnapshot(_), Some(peer)) => peer.snapshot_sent_at = self.clock.now,
                // The log has changed since the campaign began, so the summary would not match the
                // request.
                (Rpc::RequestVote { log, .. }, _)
                    if (log.last().term, log.last().index) != (message.log_term, message.index) =>
                {
                    continue;
                }
                _ => {}
            }
            self.send(to, Body::Raft { term: message.term, rpc });
        }
    }

    pub(super) fn send(&mut self, to: ReplicaId, body: Body) {
        self.send_to_incarnation(to, self.peers[&to].ticket, body);
    }

    pub(super) fn send_to_incarnation(&mut self, to: ReplicaId, echo: Option<Ticket>, body: Body) {
        let message = Message {
            ticket: self.peers[&to].issue(self.incarnation),
            echo,
            run: self.run(),
            term: self.term(),
            waived_before: self.provenance.waived_before,
            trusted: matches!(self.gate, GateState::Trusted),
            stall: self.clock.stall,
            body,
        };
        self.outputs.push(Output::Send { to, message });
    }
}
