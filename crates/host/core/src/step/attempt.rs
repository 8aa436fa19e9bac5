//! This host's part in one round: the exchange of gradients, and then the vote.
//!
//! An attempt is created when the host hears of a round and is dropped when that round ends, so
//! nothing of an aborted round can leak into the next. This file is the only one that knows who
//! moves the gradient's bytes: the trainer, or an [`AllReduce`] inside the host.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Generation, GroupId, Incarnation, Now, Peer, PeerMessage, Slot, Step, TroubleKind, Vote,
};

use super::{
    host_exchange::{AllReduce, HostExchange},
    participants::Participants,
};
use crate::{
    blocks::Blocks,
    io::Effect,
    task::{Layout, Reduced, Sum},
    view::ClusterView,
};

#[derive(Debug)]
enum Exchange {
    InHost(Box<dyn AllReduce>),
    /// The trainer has its own means, such as NCCL, and finishes the exchange as a task.
    ByTrainer(Blocks, TrainerExchange),
    /// A replay loads the stored sum, and nothing is exchanged.
    Stored(Blocks, Load),
}

#[derive(Debug)]
enum TrainerExchange {
    NotStarted,
    Running {
        since: Now,
    },
    /// The collective broke. It is not tried again in this round.
    Failed {
        /// The peers that the trainer has probed in vain. Its network may not be the host's.
        unreachable: Vec<Incarnation>,
    },
    Done(Reduced),
}

#[derive(Debug)]
struct Load {
    /// Whether the host has the state that the sum is for.
    is_ready: bool,
    sum: Option<Vec<Bytes>>,
}

/// How far an attempt has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The host has not handed its gradient to the exchange yet.
    Computing,
    Reducing,
    /// The host holds the whole sum. The sum is *staged*: it is applied only if the step commits.
    Reduced,
    Voted,
}

/// A vote, and the slot that it was cast for. The host may move before the step commits.
#[derive(Clone, Copy, Debug)]
pub struct CastVote {
    pub slot: Slot,
    pub vote: Vote,
}

#[derive(Debug)]
pub struct Attempt {
    /// The generation and the step of the round.
    pub round: (Generation, Step),
    hosts: Participants,
    /// The number of groups whose gradients make up the sum.
    group_count: u32,
    exchange: Exchange,
    vote: Option<CastVote>,
}

impl Attempt {
    /// Returns `None` if the host takes no part in the current round.
    pub fn new(
        view: &ClusterView,
        layout: &Layout,
        in_host: Option<&dyn HostExchange>,
    ) -> Option<Self> {
        let (slot, round) = (view.active_slot()?, &view.round);
        let hosts = Participants::new(view, slot.group)?;
        let blocks = view.blocks(layout, slot.rank, hosts.count())?;
        let exchange = if round.sum.is_load() {
            Exchange::Stored(blocks, Load { is_ready: false, sum: None })
        } else if let Some(exchange) = in_host {
            Exchange::InHost(exchange.begin(round, &hosts, blocks))
        } else {
            Exchange::ByTrainer(blocks, TrainerExchange::NotStarted)
        };
        Some(Self {
            round: (round.generation, round.step),
            group_count: round.groups.len() as u32,
            exchange,
            hosts,
            vote: None,
        })
    }

    pub fn stage(&self) -> Stage {
        match &self.exchange {
            _ if self.vote.is_some() => Stage::Voted,
            Exchange::InHost(all_reduce) if all_reduce.is_complete() => Stage::Reduced,
            Exchange::InHost(all_reduce) if all_reduce.sent_at().is_some() => Stage::Reducing,
            Exchange::InHost(_) => Stage::Computing,
            Exchange::ByTrainer(_, TrainerExchange::NotStarted) => Stage::Computing,
            Exchange::ByTrainer(_, TrainerExchange::Done(_)) => Stage::Reduced,
            Exchange::ByTrainer(..) => Stage::Reducing,
            Exchange::Stored(_, Load { is_ready: false, .. }) => Stage::Computing,
            Exchange::Stored(_, Load { sum: None, .. }) => Stage::Reducing,
            Exchange::Stored(..) => Stage::Reduced,
        }
    }

    /// The staged sum. It shares its bytes with the exchange.
    pub fn sum(&self) -> Option<Sum> {
        let blocks = match &self.exchange {
            Exchange::InHost(all_reduce) => all_reduce.sum()?,
            // Standbys fetch a sum by blocks, whoever has added it up.
            Exchange::ByTrainer(blocks, TrainerExchange::Done(Reduced { sum, .. })) => {
                blocks.cut(sum)
            }
            Exchange::ByTrainer(..) => return None,
            Exchange::Stored(_, load) => load.sum.clone()?,
        };
        let is_partial = self.reduced().is_some_and(|it| it.is_partial);
        Some(Sum { blocks, count: self.group_count, is_partial })
    }

    /// What the trainer has measured in its own exchange, once that is complete.
    pub fn reduced(&self) -> Option<&Reduced> {
        match &self.exchange {
            Exchange::ByTrainer(_, TrainerExchange::Done(reduced)) => Some(reduced),
            Exchange::ByTrainer(..) | Exchange::InHost(_) | Exchange::Stored(..) => None,
        }
    }

    /// A block of the sum that this round computes, as soon as it is final.
    pub fn block(&self, block: usize) -> Option<Bytes> {
        match &self.exchange {
            Exchange::InHost(all_reduce) => all_reduce.block(block),
            Exchange::ByTrainer(blocks, TrainerExchange::Done(reduced)) => {
                Some(reduced.sum.slice(blocks.range(block)))
            }
            Exchange::ByTrainer(..) | Exchange::Stored(..) => None,
        }
    }

    /// The stored sum has arrived, cut as it was when the step first ran.
    pub fn on_loaded(&mut self, loaded: &[Bytes]) {
        if let Exchange::Stored(blocks, load) = &mut self.exchange {
            load.sum.get_or_insert_with(|| blocks.recut(loaded));
        }
    }

    pub fn vote(&self) -> Option<CastVote> {
        self.vote
    }

    pub fn set_vote(&mut self, vote: Option<CastVote>) {
        self.vote = vote;
    }

    pub fn has_overflowed(&self) -> bool {
        self.all_reduce().is_some_and(AllReduce::has_overflowed)
    }

    pub fn needs_link(&self, now: Now, lull: Duration) -> bool {
        match &self.exchange {
            Exchange::InHost(all_reduce) => all_reduce.needs_link(now, lull),
            // Only the last buckets are left, and every group is waiting for them.
            Exchange::ByTrainer(_, TrainerExchange::Running { since }) => now < *since + lull,
            Exchange::ByTrainer(..) | Exchange::Stored(..) => false,
        }
    }

    pub fn straggler(&self) -> Option<(GroupId, Duration)> {
        match self.reduced() {
            Some(it) => it.slow_peer.and_then(|(index, lag)| Some((self.hosts.group(index)?, lag))),
            None => self.all_reduce()?.straggler(),
        }
    }

    fn all_reduce(&self) -> Option<&dyn AllReduce> {
        if let Exchange::InHost(all_reduce) = &self.exchange { Some(&**all_reduce) } else { None }
    }

    /// Starts the all-reduce inside the host, if that is the one in use.
    pub fn send(&mut self, now: Now, gradients: Vec<(GroupId, Bytes)>, out: &mut Vec<Effect>) {
        match &mut self.exchange {
            Exchange::InHost(all_reduce) => all_reduce.start(now, &self.hosts, gradients, out),
            Exchange::Stored(_, load) => load.is_ready = true,
            Exchange::ByTrainer(..) => {}
        }
    }

    /// Returns true if the trainer must now be given the task of exchanging gradients.
    pub fn hand_to_trainer(&mut self, now: Now) -> bool {
        let Exchange::ByTrainer(_, state @ TrainerExchange::NotStarted) = &mut self.exchange else {
            return false;
        };
        *state = TrainerExchange::Running { since: now };
        true
    }

    /// The trainer has finished its exchange, and has a sum unless the collective broke. The error
    /// lists the peers that it knows to be unreachable.
    pub fn on_exchanged(&mut self, outcome: Result<Reduced, Vec<Incarnation>>) {
        if let Exchange::ByTrainer(_, state) = &mut self.exchange {
            *state = match outcome {
                Ok(reduced) => TrainerExchange::Done(reduced),
                Err(unreachable) => TrainerExchange::Failed { unreachable },
            };
        }
    }

    /// Takes a frame of this round. Returns false if its sender is not supposed to send it.
    pub fn receive(
        &mut self,
        now: Now,
        from: Incarnation,
        message: &PeerMessage,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool {
        let (Exchange::InHost(all_reduce), Some(from)) =
            (&mut self.exchange, self.hosts.index_of(from))
        else {
            return false;
        };
        all_reduce.receive(now, &self.hosts, from, message, payload, out)
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        if let (Exchange::InHost(all_reduce), Some(host)) =
            (&mut self.exchange, self.hosts.index_of(peer))
        {
            all_reduce.on_connection_lost(host);
        }
    }

    /// Resends what may have been lost, and returns the peers that the exchange has long waited for.
    pub fn check_exchange(
        &mut self,
        now: Now,
        view: &ClusterView,
        timeout: Duration,
        out: &mut Vec<Effect>,
    ) -> Vec<Peer> {
        let hosts = &self.hosts;
        let is_late = match &mut self.exchange {
            Exchange::InHost(all_reduce) if all_reduce.has_overflowed() => false,
            Exchange::InHost(all_reduce) => {
                let Some(sent_at) = all_reduce.sent_at() else { return Vec::new() };
                all_reduce.resend(hosts, out);
                !all_reduce.is_complete() && now >= sent_at + timeout / 3
            }
            Exchange::ByTrainer(_, TrainerExchange::Running { since }) => now > *since + timeout,
            Exchange::ByTrainer(_, TrainerExchange::Failed { unreachable }) => {
                unreachable.is_empty()
            }
            // The loader knows whom a stored sum waits for.
            Exchange::ByTrainer(..) | Exchange::Stored(..) => false,
        };
        if !is_late {
            return Vec::new();
        }
        // A collective cannot say which link is broken, so the host pings all of its partners. Its
        // pings most likely cross the same link.
        let awaited = self
            .all_reduce()
            .map_or_else(|| hosts.partners(&view.round).clone(), |it| it.awaited(hosts));
        awaited.into_iter().map(|it| hosts.peer(it)).collect()
    }

    /// What the leader must know, given the awaited peers that do not answer pings.
    pub fn link_trouble(&self, silent: Vec<Incarnation>) -> Option<TroubleKind> {
        let peers = match &self.exchange {
            _ if !silent.is_empty() => silent,
            Exchange::ByTrainer(_, TrainerExchange::Failed { unreachable }) => unreachable.clone(),
            _ => return None,
        };
        Some(TroubleKind::Unreachable { peers })
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::Zones;

    use super::*;
    use crate::testing::{TIMEOUT, layout, ms, peer, view};

    fn by_trainer() -> Attempt {
        Attempt::new(&view(&[0, 1], 5), &layout(), None).unwrap()
    }

    #[test]
    fn a_standby_makes_no_attempt() {
        assert!(Attempt::new(&view(&[1, 2], 5), &layout(), None).is_none());
    }

    #[test]
    fn the_sum_of_a_trainer_is_staged() {
        let mut attempt = by_trainer();
        assert_eq!(attempt.stage(), Stage::Computing);
        assert!(attempt.hand_to_trainer(ms(0)));
        assert_eq!(attempt.stage(), Stage::Reducing);
        let sum = Bytes::from_static(&[0; 4]);
        attempt.on_exchanged(Ok(Reduced { sum, ..Reduced::default() }));
        assert_eq!((attempt.stage(), attempt.sum().unwrap().count), (Stage::Reduced, 2));
    }

    #[test]
    fn the_peers_that_a_trainer_cannot_reach_are_named_although_they_answer_pings() {
        let (mut attempt, peers) = (by_trainer(), vec![peer(1).incarnation]);
        assert!(attempt.hand_to_trainer(ms(0)));
        attempt.on_exchanged(Err(peers.clone()));
        assert_eq!(attempt.check_exchange(ms(0), &view(&[0, 1], 5), TIMEOUT, &mut Vec::new()), []);
        let trouble = attempt.link_trouble(Vec::new());
        assert_eq!(trouble, Some(TroubleKind::Unreachable { peers }));
    }

    /// A ping from every host to every other one would take 36,000 connections at 192 groups.
    #[test]
    fn a_long_exchange_of_a_large_lane_pings_only_the_partners() {
        let groups = Vec::from_iter(0..192);
        let mut view = view(&groups, 5);
        view.set_lane(crate::testing::lane(&Vec::from_iter(0..192)));
        view.round.zones = Zones::in_teams(groups.iter().map(|&it| (GroupId(it), "")));
        let mut attempt = Attempt::new(&view, &layout(), None).unwrap();
        assert!(attempt.hand_to_trainer(ms(0)));
        let pinged = attempt.check_exchange(ms(2000), &view, TIMEOUT, &mut Vec::new());
        assert!((15..=30).contains(&pinged.len()) && pinged.contains(&peer(1)), "{pinged:?}");
    }

    #[test]
    fn a_broken_collective_is_reported_and_not_tried_again() {
        let mut attempt = by_trainer();
        assert!(attempt.hand_to_trainer(ms(0)));
        attempt.on_exchanged(Err(Vec::new()));
        assert!(!attempt.hand_to_trainer(ms(0)));
        assert_eq!(
            attempt.check_exchange(ms(0), &view(&[0, 1], 5), TIMEOUT, &mut Vec::new()),
            [peer(1)]
        );
        let trouble = attempt.link_trouble(Vec::new());
        assert!(
            matches!(trouble, Some(TroubleKind::Unreachable { peers, .. }) if peers.is_empty())
        );
    }
}
