//! The checks that a message must pass before Raft sees it.

use raft::{StateRole, eraftpb::MessageType};
use spareline_protocol::{LogId, Now};

use super::{GateState, Replica};
use crate::{
    Message, ReplicaId,
    message::{Body, Rpc},
    peer::Sender,
    summary::LogSummary,
};

impl Replica {
    /// Handles a message from another replica. A stale or malformed message is dropped.
    pub fn receive(&mut self, now: Now, from: ReplicaId, message: Message) {
        self.clock.advance(now);
        let is_of_another_run = self.run().zip(message.run).is_some_and(|(ours, its)| ours != its);
        if matches!(self.gate, GateState::Superseded)
            || is_of_another_run
            || !message.is_well_formed()
            || !self.recognize(from, &message)
        {
            return;
        }
        // Every message spreads its sender's term, so that a gated replica learns the highest.
        if message.term > self.term() {
            self.step_down(message.term);
        }
        if message.run == self.run() {
            self.provenance.waived_before =
                self.provenance.waived_before.max(message.waived_before);
        }
        match message.body {
            Body::Challenge | Body::Superseded => {}
            Body::Ask { query_round, commits } => {
                commits.into_iter().for_each(|evidence| self.note_evidence(evidence));
                self.settle();
                self.send(from, Body::GateReport(self.report(query_round)));
            }
            Body::GateReport(report) => {
                report.commits.iter().for_each(|evidence| self.note_evidence(evidence.clone()));
                if let Some(peer) = self.peers.get_mut(&from) {
                    peer.report = Some((self.clock.now, report));
                }
            }
            Body::Raft { term, rpc } => self.on_rpc(from, term, rpc),
        }
    }

    /// Whether the message is from the sender's current incarnation to ours.
    fn recognize(&mut self, from: ReplicaId, message: &Message) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        if message.body == Body::Superseded {
            if message.echo.is_some_and(|echo| echo.incarnation == self.incarnation) {
                self.gate = GateState::Superseded;
                self.step_down(self.term());
            }
            return false;
        }
        match peer.identify(self.incarnation, message.ticket, message.echo) {
            Sender::Retired => {
                self.send_to_incarnation(from, Some(message.ticket), Body::Superseded)
            }
            Sender::Unproven => {
                self.send_to_incarnation(from, Some(message.ticket), Body::Challenge)
            }
            sender @ (Sender::Known | Sender::Restarted) => {
                peer.heard_at = Some(self.clock.now);
                peer.trusted = message.trusted;
                peer.stall = message.stall;
                if sender == Sender::Restarted {
                    self.forget_progress(from);
                    self.begin_query_round();
                }
                return true;
            }
        }
        false
    }

    /// Forgets what a restarted peer has acknowledged. Raft would otherwise go on counting entries
    /// that the peer may have lost.
    fn forget_progress(&mut self, id: ReplicaId) {
        let raft = &mut self.node.raft;
        raft.msgs.retain(|message| message.to != id.to_raft());
        let next_idx = raft.raft_log.last_index() + 1;
        if let Some(progress) = raft.mut_prs().get_mut(id.to_raft()) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_idx;
        }
    }

    fn on_rpc(&mut self, from: ReplicaId, term: u64, rpc: Rpc) {
        // Log summaries are made from the image, which lags behind Raft within a batch of messages.
        if self.node.snap().is_some() || matches!(rpc, Rpc::RequestVote { .. } | Rpc::TimeoutNow) {
            self.settle();
        }
        if matches!(self.gate, GateState::Closed { .. }) || !self.admits(term, &rpc) {
            return;
        }
        if term >= self.term() && self.is_from_another_branch(&rpc) {
            self.forked_in = Some(term);
            self.step_down(term);
            return;
        }
        if let Rpc::RequestVote { pre_vote: true, log } = &rpc {
            self.yield_to_rival(from, log);
        }
        let compared_to = rpc.log_ids().last();
        let queued = self.node.raft.msgs.len();
        let mut message = rpc.into_raft(self.config.replicas);
        (message.from, message.to, message.term) = (from.to_raft(), self.config.me.to_raft(), term);
        self.step(message);

        // Raft acknowledges its whole committed log without comparing it, because it assumes that
        // every leader has it. We acknowledge only as far as this message was compared.
        for answer in &mut self.node.raft.msgs[queued..] {
            if let (MessageType::MsgAppendResponse, Some(log_id)) = (answer.msg_type, compared_to) {
                answer.index = answer.index.min(log_id.index);
            }
        }
    }

    fn admits(&self, term: u64, rpc: &Rpc) -> bool {
        let followable = self.forked_in != Some(term);
        match rpc {
            Rpc::Append { .. } | Rpc::InstallSnapshot(_) => followable,
            Rpc::Heartbeat { commit } => followable && *commit <= self.last().index,
            Rpc::Appended { index } | Rpc::Rejected { index, .. } => *index <= self.last().index,
            Rpc::RequestVote { log, .. } => self.may_vote_for(log),
            Rpc::TimeoutNow => followable && self.gate == GateState::Trusted && !self.is_vetoed(),
            Rpc::HeartbeatResponse | Rpc::Vote { .. } => true,
        }
    }

    fn may_vote_for(&self, log: &LogSummary) -> bool {
        let is_below_floor =
            matches!(self.gate, GateState::CatchingUp { floor } if log.last() < floor);
        !is_below_floor && self.known_commits().iter().all(|evidence| log.holds(evidence.log_id))
    }

    /// Gives up our pre-vote for a better rival. Two replicas that time out together would
    /// otherwise both win the pre-vote, and then split the real vote.
    fn yield_to_rival(&mut self, rival: ReplicaId, log: &LogSummary) {
        if self.node.raft.state == StateRole::PreCandidate
            && (log.last(), rival) > (self.last(), self.config.me)
        {
            self.step_down(self.term());
        }
    }

    /// Whether the message shows that its sender's log lacks an entry that was committed here.
    fn is_from_another_branch(&self, rpc: &Rpc) -> bool {
        let commit = self.commit();
        let contradicts = |theirs: LogId| match theirs.index > commit.index {
            true => theirs.term < commit.term,
            false => !self.holds(theirs),
        };
        match rpc {
            Rpc::InstallSnapshot(snapshot) if snapshot.log_id.index > commit.index => {
                !LogSummary::of_snapshot(snapshot).holds(commit)
            }
            _ => rpc.log_ids().any(contradicts),
        }
    }
}
