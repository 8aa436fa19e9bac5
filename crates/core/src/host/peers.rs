//! What the other hosts of the lane say.

use std::cmp::Ordering;

use bytes::Bytes;
use spareline_protocol::{
    Digest, Epoch, Incarnation, Now, Peer, PeerMessage, Share, StateId, Step, TroubleKind,
};

use super::{
    Blocks, Effect, Host, Job, Record, State, bystanders::Bystanders, exchange::Exchange,
    sums::Sums,
};

/// Early frames come to one gradient's worth, or to a small gradient from every group.
const EARLY_BYTES_SLACK: usize = 20 << 20;
/// What an early frame is charged beside its payload.
const EARLY_FRAME_BYTES: usize = 256;

impl Host {
    pub(super) fn on_peer(&mut self, now: Now, peer: Peer, message: PeerMessage, payload: Bytes) {
        if let Some(exchange) = &mut self.exchange {
            exchange.on_heard(now, peer.incarnation, self.uplink.patience, &mut self.out);
        }
        if matches!(message, PeerMessage::Sum { .. } | PeerMessage::State { .. }) {
            self.lag.on_fed(now);
        }
        self.sort_frame(now, peer, message, payload);
    }

    pub(super) fn sort_frame(
        &mut self,
        now: Now,
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    ) {
        let from = peer.incarnation;
        match message {
            PeerMessage::Part { epoch, step, .. } | PeerMessage::Summed { epoch, step, .. } => {
                #[cfg(feature = "sabotage")]
                let epoch = crate::sabotage::epoch_of(epoch, self.round.epoch);
                match (epoch, step).cmp(&(self.round.epoch, self.round.step)) {
                    Ordering::Less => self.reject(peer, epoch, step),
                    Ordering::Equal => self.on_block(now, peer, &message, payload),
                    Ordering::Greater => self.keep_for_later(peer, message, payload),
                }
            }
            PeerMessage::Ping => {
                self.out.push(Effect::ToPeer {
                    peer,
                    message: PeerMessage::Pong,
                    payload: Bytes::new(),
                });
            }
            PeerMessage::Pong => {}
            PeerMessage::Lagging(is_lagging) => self.lag.on_word(now, from, is_lagging),
            PeerMessage::WantSum { at, .. }
                if (at.restore, at.step) >= (self.round.restore, self.round.step) =>
            {
                self.keep_for_later(peer, message, payload);
            }
            PeerMessage::WantSum { at, blocks } => {
                self.sums.serve(peer, at, &blocks, &mut self.out)
            }
            PeerMessage::Sum { at, block } => {
                // Outside the roster, even a host whose trainer hangs goes on collecting sums.
                self.progress = self.progress.wrapping_add(self.working_slot().is_some().into());
                self.sums.on_block(now, from, at, block as usize, payload)
            }
            PeerMessage::NoSum { at } => self.sums.on_refusal(from, at),
            PeerMessage::WantState { at, share } => {
                self.donor.on_request(peer, at, share, &mut self.out)
            }
            PeerMessage::State { at, share, digest } => {
                self.on_share(now, from, at, share, digest, payload)
            }
            PeerMessage::NoState { .. } => {
                if let State::Joining(resync) = &mut self.state {
                    resync.give_up_on(|donor| donor == from);
                }
            }
        }
    }

    fn on_share(
        &mut self,
        now: Now,
        from: Incarnation,
        at: StateId,
        share: Share,
        digest: Digest,
        payload: Bytes,
    ) {
        let (Some(backlog_max), true) =
            (self.layout().map(Sums::backlog_max), self.state_id(at.step) == Some(at))
        else {
            return;
        };
        let State::Joining(resync) = &mut self.state else { return };
        // A lone group waits for its joiners, so no share is late there.
        let is_awaited = self.round.roster.len() == 1;
        let age =
            if is_awaited { 0 } else { self.round.step.previous().0.saturating_sub(at.step.0) };
        resync.adapt(now, from, age, backlog_max);
        // While an update runs, the state has already left the step that `resync` still names. A
        // share of that step could never be installed, and would hold up all later ones.
        let job = self.running.as_ref().map(|running| running.job);
        if !matches!(job, Some(Job::Apply(step)) if at.step < step) {
            resync.on_share(from, at.step, share, digest, payload);
        }
    }

    fn on_block(&mut self, now: Now, peer: Peer, message: &PeerMessage, payload: Bytes) {
        let Some(exchange) = &mut self.exchange else { return };
        self.progress = self.progress.wrapping_add(1);
        if !exchange.receive(now, peer.incarnation, message, payload, &mut self.out) {
            self.reject(peer, self.round.epoch, self.round.step);
        } else if exchange.overflowed {
            self.complain(TroubleKind::Overflow);
        }
    }

    /// The rule behind the fourth promise. The frame is dropped either way; a survivor's that
    /// merely crossed the abort is not worth a line in the history.
    fn reject(&mut self, peer: Peer, epoch: Epoch, step: Step) {
        let is_survivor = self
            .round
            .roster
            .iter()
            .any(|group| self.lane.peers.get(group.index()) == Some(&Some(peer)));
        let frame = Some((peer.incarnation, epoch, step));
        if !is_survivor && std::mem::replace(&mut self.last_rejected, frame) != frame {
            let why = "its gradient is from an epoch that has ended";
            self.record(Record::Rejected { from: peer.incarnation, step, why });
        }
    }

    fn keep_for_later(&mut self, peer: Peer, message: PeerMessage, payload: Bytes) {
        let bytes = self.early_bytes + payload.len() + EARLY_FRAME_BYTES;
        if self
            .layout()
            .is_some_and(|layout| bytes <= 2 * layout.gradient_bytes() + EARLY_BYTES_SLACK)
        {
            self.early_bytes = bytes;
            self.early.push((peer, message, payload));
        }
    }

    pub(super) fn on_peer_lost(&mut self, peer: Incarnation) {
        self.exchange.iter_mut().for_each(|exchange| exchange.on_lost(peer));
        self.sums.give_up_on(|donor, _| donor == peer);
        self.lag.forget(peer);
        if let State::Joining(resync) = &mut self.state {
            resync.give_up_on(|donor| donor == peer);
        }
    }

    /// Gets ready for the parts of faster peers, which come before this host has its own.
    pub(super) fn open_exchange(&mut self) {
        if let (Some(slot), Some(layout), Some(spec)) =
            (self.working_slot(), self.layout(), &self.spec)
        {
            let blocks = Blocks::new(layout, self.round.roster.len(), spec.link_mbit)
                .staggered(slot.rank, spec.hosts_per_group);
            self.exchange = Exchange::new(&self.round, &self.lane, slot.group, blocks);
            if let Some(exchange) = &mut self.exchange {
                let crew = self.seat.as_ref().map_or(&[][..], |seat| &seat.crew);
                exchange.bystanders = Bystanders::new(slot, crew, &self.lane);
            }
        }
    }

    /// Whom to ask for sums and state, in order of preference: the roster, then the rest of the
    /// lane, then its lenders.
    pub(super) fn donors(&self) -> [Vec<Peer>; 3] {
        let me = self.config.identity.peer;
        let lane = |in_roster: bool| {
            let peers = self.lane.peers.iter().zip((0..).map(spareline_protocol::GroupId));
            let peers = peers.filter(|&(_, group)| self.round.roster.contains(group) == in_roster);
            peers.filter_map(|(peer, _)| peer.filter(|&peer| peer != me)).collect()
        };
        [lane(true), lane(false), self.lenders.iter().copied().filter(|&peer| peer != me).collect()]
    }
}
