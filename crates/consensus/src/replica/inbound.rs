//! What a message must pass before Raft sees it.

use raft::{StateRole, eraftpb::MessageType};
use spareline_protocol::{Mark, Now};

use super::{Replica, Standing};
use crate::{
    Message, ReplicaId,
    message::{Body, Rpc},
    outline::Outline,
    peer::Sender,
};

impl Replica {
    /// Takes a message from another replica. One that is stale or makes no sense is dropped.
    pub fn receive(&mut self, now: Now, from: ReplicaId, message: Message) {
        self.clock.advance(now);
        if matches!(self.standing, Standing::Superseded)
            || !message.is_well_formed()
            || !self.recognize(from, &message)
        {
            return;
        }
        // Every message spreads its sender's term, so that a gated replica learns the highest.
        if message.term > self.term() {
            self.stand_down(message.term);
        }
        match message.body {
            Body::Challenge | Body::Superseded => {}
            Body::Ask => {
                self.settle();
                self.send(from, Body::Report(self.report()));
            }
            Body::Report(report) => {
                if let Some(peer) = self.peers.get_mut(&from) {
                    peer.report = Some((self.clock.now, report));
                }
            }
            Body::Raft { term, rpc } => self.on_rpc(from, term, rpc),
        }
    }

    /// Whether the message is from the sender's present life to ours.
    fn recognize(&mut self, from: ReplicaId, message: &Message) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        if message.body == Body::Superseded {
            if message.echo.is_some_and(|echo| echo.life == self.life) {
                self.standing = Standing::Superseded;
                self.stand_down(self.term());
            }
            return false;
        }
        match peer.identify(self.life, message.ticket, message.echo) {
            Sender::Retired => self.send_to_life(from, Some(message.ticket), Body::Superseded),
            Sender::Unproven => self.send_to_life(from, Some(message.ticket), Body::Challenge),
            sender @ (Sender::Known | Sender::Reborn) => {
                peer.heard_at = Some(self.clock.now);
                peer.trusted = message.trusted;
                peer.stall = message.stall;
                if sender == Sender::Reborn {
                    self.forget_progress(from);
                    self.send(from, Body::Ask);
                }
                return true;
            }
        }
        false
    }

    /// Raft never takes back an acknowledgement, and would go on counting entries that are gone.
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
        // Outlines are drawn from the image, which lags behind Raft within a batch of messages.
        if self.node.snap().is_some() || matches!(rpc, Rpc::Canvass { .. } | Rpc::TakeOver) {
            self.settle();
        }
        if matches!(self.standing, Standing::Closed { .. }) || !self.admits(term, &rpc) {
            return;
        }
        if term >= self.term() && rpc.marks().any(|mark| self.contradicts_commit(mark)) {
            self.forked_in = Some(term);
            self.stand_down(term);
            return;
        }
        if let Rpc::Canvass { pre_vote: true, log } = &rpc {
            self.give_way(from, log);
        }
        let waived = matches!(rpc, Rpc::Canvass { .. }) && self.has_a_dead_end();
        let compared_to = rpc.marks().last();
        let queued = self.node.raft.msgs.len();
        let mut message = rpc.into_raft(self.config.replicas);
        (message.from, message.to, message.term) = (from.to_raft(), self.config.me.to_raft(), term);
        if waived {
            message.log_term = u64::MAX;
        }
        self.step(message);

        // Raft acknowledges its whole committed log unseen, sure that every leader has it.
        for answer in &mut self.node.raft.msgs[queued..] {
            if let (MessageType::MsgAppendResponse, Some(mark)) = (answer.msg_type, compared_to) {
                answer.index = answer.index.min(mark.index);
            }
        }
    }

    fn admits(&self, term: u64, rpc: &Rpc) -> bool {
        let followable = self.forked_in != Some(term);
        match rpc {
            Rpc::Append { .. } | Rpc::Install(_) => followable,
            Rpc::Heartbeat { commit } => followable && *commit <= self.last().index,
            Rpc::Appended { index } | Rpc::Rejected { index, .. } => *index <= self.last().index,
            Rpc::Canvass { log, .. } => self.may_vote_for(log),
            Rpc::TakeOver => followable && matches!(self.standing, Standing::Trusted),
            Rpc::Alive | Rpc::Vote { .. } => true,
        }
    }

    fn may_vote_for(&self, log: &Outline) -> bool {
        log.holds(self.commit())
            && match &self.standing {
                Standing::CatchingUp { floor, .. } => floor.is_met_by(log),
                _ => true,
            }
    }

    /// Whether our log ends in entries that can never commit. Their term may be the higher one,
    /// and Raft would then refuse our vote to the only log that can lead.
    fn has_a_dead_end(&self) -> bool {
        matches!(&self.standing, Standing::CatchingUp { floor, .. }
            if Outline::of(self.image()).contradicts(floor.committed))
    }

    /// Two replicas that time out together would both win the pre-vote, and split the real one.
    fn give_way(&mut self, rival: ReplicaId, log: &Outline) {
        if self.node.raft.state == StateRole::PreCandidate
            && (log.last(), rival) > (self.last(), self.config.me)
        {
            self.stand_down(self.term());
        }
    }

    /// Whether a log with this entry cannot also hold all that was committed here.
    fn contradicts_commit(&self, theirs: Mark) -> bool {
        let commit = self.commit();
        let compacted = theirs.index + 1 < self.node.raft.raft_log.first_index();
        if theirs.index > commit.index {
            theirs.term < commit.term
        } else if compacted {
            !Outline::of(self.image()).holds(theirs)
        } else {
            theirs != self.mark_at(theirs.index)
        }
    }
}
