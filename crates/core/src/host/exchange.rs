//! One round's exchange within a lane: parts go to reducers, and summed blocks come back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{
    Epoch, GroupId, Incarnation, Lane, Now, Peer, PeerMessage, Reception, Round, Step, TroubleKind,
};

use super::{Blocks, Effect, Sum, adder::Adder, bystanders::Bystanders};

/// Another host of the roster.
#[derive(Debug)]
struct Contact {
    peer: Peer,
    heard_at: Option<Now>,
    /// When its latest part came.
    delivered_at: Option<Now>,
    /// When it was last given a sign of life.
    answered_at: Option<Now>,
    /// The first ping that it has not answered.
    pinged_at: Option<Now>,
    /// Frames to it may have been lost.
    is_owed: bool,
}

#[derive(Debug)]
pub(super) struct Exchange {
    pub epoch: Epoch,
    pub step: Step,
    blocks: Blocks,
    /// By place in the roster. This host's own entry is never used.
    contacts: Vec<Contact>,
    places: BTreeMap<Incarnation, usize>,
    me: usize,
    /// The groups in the sum, ascending, each with the place of the host that computes it.
    parts: Vec<(GroupId, usize)>,
    own: Vec<(GroupId, Bytes)>,
    pub sent_at: Option<Now>,
    /// When the latest block came from any peer.
    received_at: Now,
    /// For each block that this host reduces, the parts so far.
    inbox: BTreeMap<usize, Adder>,
    sum: Vec<Option<Bytes>>,
    missing: usize,
    pub overflowed: bool,
    /// When it was left to a trainer that has its own means, and whether that has given up.
    delegated: Option<(Now, bool)>,
    pub bystanders: Bystanders,
}

impl Exchange {
    /// `None` unless the lane lists a host for every group of the roster.
    pub fn new(round: &Round, lane: &Lane, me: GroupId, blocks: Blocks) -> Option<Self> {
        let roster: Vec<_> = round.roster.iter().collect();
        let place = |group| roster.binary_search(&group).ok();
        let contact = |group: &GroupId| {
            let peer = (*lane.peers.get(group.index())?)?;
            Some(Contact {
                peer,
                heard_at: None,
                delivered_at: None,
                answered_at: None,
                pinged_at: None,
                is_owed: false,
            })
        };
        let contacts: Vec<_> = roster.iter().map(contact).collect::<Option<_>>()?;
        Some(Self {
            epoch: round.epoch,
            step: round.step,
            blocks,
            places: contacts.iter().map(|contact| contact.peer.incarnation).zip(0..).collect(),
            contacts,
            me: place(me)?,
            parts: round.parts().filter_map(|(part, by)| Some((part.group, place(by)?))).collect(),
            own: Vec::new(),
            sent_at: None,
            received_at: Now::ZERO,
            inbox: BTreeMap::new(),
            sum: vec![None; blocks.count()],
            missing: blocks.count(),
            overflowed: false,
            delegated: None,
            bystanders: Bystanders::default(),
        })
    }

    /// The sum, once this host has played its part and holds all of it.
    pub fn sum(&self) -> Option<Sum> {
        let blocks = || self.sum.iter().flatten().cloned().collect();
        self.is_complete().then(|| Sum { blocks: blocks(), count: self.parts.len() as u32 })
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.sent_at.is_some()
    }

    /// Whether it needs the link. After a `lull` it is only waiting for a peer, and the resync
    /// that it would hold back may be the one that replaces that peer.
    pub fn is_flowing(&self, now: Now, lull: Duration) -> bool {
        self.missing > 0 && self.sent_at.is_some_and(|at| now < at.max(self.received_at) + lull)
    }

    /// The peer whose parts came last, and how long after those of everyone else. It takes two
    /// peers to tell a slow one from a slow network.
    pub fn waited(&self) -> Option<(GroupId, Duration)> {
        let delivered =
            |&(group, place): &(_, usize)| Some((self.contacts[place].delivered_at?, group));
        let mut arrivals: Vec<_> = self.parts.iter().filter_map(delivered).collect();
        arrivals.sort_unstable();
        let &[.., (others_at, _), (last_at, group)] = &arrivals[..] else { return None };
        Some((group, last_at.saturating_sub(others_at.max(self.sent_at?))))
    }

    /// Leaves the exchange to the trainer. False if that has been tried already.
    pub fn delegate(&mut self, now: Now) -> bool {
        let is_first = self.delegated.is_none();
        self.delegated.get_or_insert((now, false));
        is_first
    }

    pub fn on_given_up(&mut self) {
        self.delegated.iter_mut().for_each(|(_, has_given_up)| *has_given_up = true);
    }

    /// Takes the sum from a trainer that has made the exchange by its own means.
    pub fn adopt(&mut self, now: Now, sum: &Bytes) {
        self.sum = (0..self.blocks.count())
            .map(|block| Some(sum.slice(self.blocks.range(block))))
            .collect();
        (self.missing, self.sent_at) = (0, Some(now));
    }

    pub fn contribute(&mut self, now: Now, own: Vec<(GroupId, Bytes)>, out: &mut Vec<Effect>) {
        (self.own, self.sent_at) = (own, Some(now));
        self.send_parts(|_| true, out);
        for (block, group, payload) in self.own_blocks(|place| place == self.me).collect::<Vec<_>>()
        {
            self.on_part(self.me, block, group, payload, out);
        }
    }

    fn part_count(&self, block: usize) -> usize {
        if self.blocks.is_carried(block) { 1 } else { self.parts.len() }
    }

    /// This host's contributions to the blocks of the chosen reducers.
    fn own_blocks(
        &self,
        to: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (usize, GroupId, Bytes)> {
        let blocks = (0..self.blocks.count()).filter(move |&block| to(self.blocks.reducer(block)));
        blocks.flat_map(move |block| {
            let counts =
                move |group: &GroupId| !self.blocks.is_carried(block) || *group == self.parts[0].0;
            let own = self.own.iter().filter(move |(group, _)| counts(group));
            own.map(move |(group, gradient)| {
                (block, *group, gradient.slice(self.blocks.range(block)))
            })
        })
    }

    fn send_parts(&self, to: impl Fn(usize) -> bool, out: &mut Vec<Effect>) {
        for (block, group, payload) in self.own_blocks(|place| place != self.me && to(place)) {
            let message = PeerMessage::Part {
                epoch: self.epoch,
                step: self.step,
                block: block as u32,
                group,
            };
            let peer = self.contacts[self.blocks.reducer(block)].peer;
            out.push(Effect::ToPeer { peer, message, payload });
        }
    }

    fn send_summed(&self, block: usize, place: usize, out: &mut Vec<Effect>) {
        let message =
            PeerMessage::Summed { epoch: self.epoch, step: self.step, block: block as u32 };
        let payload = self.sum[block].clone().unwrap_or_default();
        out.push(Effect::ToPeer { peer: self.contacts[place].peer, message, payload });
    }

    /// Takes a frame of this round, and says whether its sender has any business sending it.
    pub fn receive(
        &mut self,
        now: Now,
        from: Incarnation,
        message: &PeerMessage,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool {
        let (&PeerMessage::Part { block, .. } | &PeerMessage::Summed { block, .. }) = message
        else {
            return false;
        };
        let block = block as usize;
        let fits = block < self.blocks.count() && self.blocks.range(block).len() == payload.len();
        let Some(&place) = self.places.get(&from).filter(|_| fits) else { return false };
        self.received_at = now;
        match *message {
            PeerMessage::Part { group, .. } => {
                self.contacts[place].delivered_at = Some(now);
                self.on_part(place, block, group, payload, out)
            }
            _ if self.blocks.reducer(block) == place => {
                self.missing -= usize::from(self.sum[block].replace(payload).is_none());
                true
            }
            _ => false,
        }
    }

    fn on_part(
        &mut self,
        from: usize,
        block: usize,
        group: GroupId,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool {
        let count = self.part_count(block);
        let nth = self.parts[..count].binary_search(&(group, from));
        let Some(nth) = nth.ok().filter(|_| self.blocks.reducer(block) == self.me) else {
            return false;
        };
        if self.sum[block].is_some() {
            return true;
        }
        let adder = self.inbox.entry(block).or_insert_with(|| Adder::new(count));
        adder.take(nth, payload);
        if adder.is_complete() {
            self.sum[block] = self.inbox.remove(&block).and_then(Adder::finish);
            if self.sum[block].is_none() {
                self.overflowed = true;
                return true;
            }
            self.missing -= 1;
            // Each reducer begins with another host, so that nobody is served last by all.
            let others = (1..self.contacts.len()).map(|nth| (self.me + nth) % self.contacts.len());
            others.for_each(|place| self.send_summed(block, place, out));
        }
        true
    }

    /// Notes a sign of life. A host that keeps sending gets one back now and then, because its
    /// pings would have to wait behind its own data.
    pub fn on_heard(
        &mut self,
        now: Now,
        from: Incarnation,
        patience: Duration,
        out: &mut Vec<Effect>,
    ) {
        self.bystanders.on_heard(from);
        let Some(&place) = self.places.get(&from) else { return };
        let contact = &mut self.contacts[place];
        (contact.heard_at, contact.pinged_at) = (Some(now), None);
        if now > *contact.answered_at.get_or_insert(now) + patience / 3 {
            contact.answered_at = Some(now);
            out.push(Effect::ToPeer {
                peer: contact.peer,
                message: PeerMessage::Pong,
                payload: Bytes::new(),
            });
        }
    }

    pub fn on_lost(&mut self, peer: Incarnation) {
        if let Some(&place) = self.places.get(&peer) {
            self.contacts[place].is_owed = true;
        }
    }

    pub fn excuse(&mut self) {
        self.contacts.iter_mut().for_each(|contact| contact.pinged_at = None);
    }

    /// Sends again what may have been lost, and names the awaited peers that do not answer.
    pub fn check(
        &mut self,
        now: Now,
        patience: Duration,
        out: &mut Vec<Effect>,
    ) -> Option<TroubleKind> {
        if let Some((since, has_given_up)) = self.delegated {
            // A collective cannot say which link is broken. Our pings most likely share that link.
            let is_overdue = !self.is_complete() && (has_given_up || now > since + patience);
            let others = (0..self.contacts.len()).filter(|&place| is_overdue && place != self.me);
            let named = self.probe(now, patience, others.collect(), out);
            let unnamed =
                TroubleKind::Unreachable { peers: Vec::new(), reception: Reception::Unknown };
            return named.or(has_given_up.then_some(unnamed));
        }
        let sent_at = self.sent_at?;
        for place in 0..self.contacts.len() {
            if std::mem::take(&mut self.contacts[place].is_owed) {
                self.send_parts(|reducer| reducer == place, out);
                let mine = |&block: &usize| {
                    self.blocks.reducer(block) == self.me && self.sum[block].is_some()
                };
                (0..self.blocks.count())
                    .filter(mine)
                    .for_each(|block| self.send_summed(block, place, out));
            }
        }
        if self.missing == 0 || now < sent_at + patience / 3 {
            return None;
        }
        self.probe(now, patience, self.awaited(), out)
    }

    /// Pings those of these peers that have been quiet, and names the ones that stay so.
    fn probe(
        &mut self,
        now: Now,
        patience: Duration,
        places: BTreeSet<usize>,
        out: &mut Vec<Effect>,
    ) -> Option<TroubleKind> {
        let mut peers = Vec::new();
        for place in places {
            let contact = &mut self.contacts[place];
            if contact.heard_at.is_none_or(|heard_at| now > heard_at + patience / 3) {
                out.push(Effect::ToPeer {
                    peer: contact.peer,
                    message: PeerMessage::Ping,
                    payload: Bytes::new(),
                });
                if now >= *contact.pinged_at.get_or_insert(now) + patience {
                    peers.push(contact.peer.incarnation);
                }
            }
        }
        let is_overdue = |it: &&Contact| it.pinged_at.is_some_and(|at| now >= at + patience / 3);
        let overdue = self.contacts.iter().filter(is_overdue).map(|it| it.peer.incarnation);
        let overdue: Vec<_> = overdue.collect();
        if !overdue.is_empty() {
            self.bystanders.ask(now, &overdue, out);
        }
        let reception = self.bystanders.reception(now, patience / 2);
        (!peers.is_empty()).then_some(TroubleKind::Unreachable { peers, reception })
    }

    /// The places of the hosts that still owe this one something.
    fn awaited(&self) -> BTreeSet<usize> {
        let mut places = BTreeSet::new();
        for block in (0..self.blocks.count()).filter(|&block| self.sum[block].is_none()) {
            places.insert(self.blocks.reducer(block));
            if self.blocks.reducer(block) == self.me {
                let has = |nth: usize| self.inbox.get(&block).is_some_and(|adder| adder.has(nth));
                let missing = (0..self.part_count(block)).filter(|&nth| !has(nth));
                places.extend(missing.map(|nth| self.parts[nth].1));
            }
        }
        places.remove(&self.me);
        places
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_that_only_waits_for_a_peer_frees_the_link() {
        let peer = |n| {
            let address = ([127, 0, 0, 1], 1).into();
            Some(Peer { incarnation: Incarnation(n), address, trainer_port: 0 })
        };
        let roster = [GroupId(0), GroupId(1)].into_iter().collect();
        let lane = Lane { peers: vec![peer(0), peer(1)], ..Lane::default() };
        let round = Round { roster, ..Round::default() };
        let layout = crate::host::Layout { summed_bytes: 4096, ..Default::default() };
        let blocks = Blocks::new(&layout, 2, 0);
        let mut exchange = Exchange::new(&round, &lane, GroupId(0), blocks).unwrap();
        let (ms, lull) = (Now::from_millis, Duration::from_millis(200));
        assert!(!exchange.is_flowing(ms(0), lull));

        exchange.contribute(ms(1000), Vec::new(), &mut Vec::new());
        assert!(exchange.is_flowing(ms(1100), lull));
        assert!(!exchange.is_flowing(ms(1300), lull));
    }
}
