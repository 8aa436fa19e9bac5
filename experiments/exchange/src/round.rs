//! One host's part in one exchange, for every design. No I/O.

use std::collections::HashMap;

use bytes::Bytes;
use spareline_net::Frame;
use spareline_protocol::{Epoch, GroupId, PeerMessage, Step};

use crate::{
    design::{Cut, Design, Plan},
    gradient::add,
};

const TREE_FAN_OUT: usize = 4;

pub struct Round {
    pub plan: Plan,
    cut: Cut,
    /// This host's place in the roster.
    me: usize,
    gradient: Bytes,
    is_started: bool,
    /// For each block, the parts that wait to be added, with their groups.
    inbox: HashMap<usize, Vec<(u32, Bytes)>>,
    sum: Vec<Bytes>,
    missing: usize,
    /// Frames to send, with the group that each is for.
    pub out: Vec<(u32, Frame)>,
}

impl Round {
    pub fn new(plan: Plan, group: u32, gradient: Bytes) -> Self {
        let cut = plan.cut();
        Self {
            me: plan.roster.binary_search(&group).expect("only the roster takes part"),
            gradient,
            is_started: false,
            inbox: HashMap::new(),
            sum: vec![Bytes::new(); cut.blocks.len()],
            missing: cut.blocks.len(),
            out: Vec::new(),
            cut,
            plan,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    pub fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for block in &self.sum {
            hasher.update(block);
        }
        hasher.finalize().to_string()
    }

    /// The host's own gradient is ready. Until then it can only receive.
    pub fn start(&mut self) {
        self.is_started = true;
        for block in 0..self.cut.blocks.len() {
            match self.plan.design {
                Design::Chain => self.pass_on(block),
                _ if self.reducer(block) == self.me => {
                    self.gather(block, self.plan.roster[self.me], self.own(block));
                }
                _ => self.send_part(block, self.own(block), self.reducer(block)),
            }
        }
    }

    pub fn receive(&mut self, message: &PeerMessage, payload: Bytes) {
        match *message {
            PeerMessage::Part { step, block, group, .. } if step.0 == self.plan.step => {
                if self.plan.design == Design::Chain {
                    self.inbox.insert(block as usize, vec![(group.0, payload)]);
                    self.pass_on(block as usize);
                } else {
                    self.gather(block as usize, group.0, payload);
                }
            }
            PeerMessage::Summed { step, block, .. } if step.0 == self.plan.step => {
                self.spread(block as usize, payload);
            }
            _ => panic!("{message:?} does not belong to step {}", self.plan.step),
        }
    }

    fn own(&self, block: usize) -> Bytes {
        self.gradient.slice(self.cut.blocks[block].clone())
    }

    fn reducer(&self, block: usize) -> usize {
        block % self.cut.reducers
    }

    /// A reducer adds a block up once it has all parts, as the product does.
    fn gather(&mut self, block: usize, group: u32, part: Bytes) {
        let parts = self.inbox.entry(block).or_default();
        parts.push((group, part));
        if parts.len() == self.plan.roster.len() {
            let mut parts = std::mem::take(parts);
            parts.sort_unstable_by_key(|&(group, _)| group);
            let mut sum = parts[0].1.to_vec();
            parts[1..].iter().for_each(|(_, part)| add(&mut sum, part));
            self.spread(block, sum.into());
        }
    }

    /// A link of the chain adds its own part to the sum of all lower groups, in place.
    fn pass_on(&mut self, block: usize) {
        if !self.is_started {
            return;
        }
        let partial = match self.inbox.remove(&block).and_then(|mut parts| parts.pop()) {
            Some((_, lower)) => {
                let mut sum = Vec::from(lower);
                add(&mut sum, &self.own(block));
                sum.into()
            }
            None if self.me == 0 => self.own(block),
            None => return,
        };
        if self.me + 1 == self.plan.roster.len() {
            self.spread(block, partial);
        } else {
            self.send_part(block, partial, self.me + 1);
        }
    }

    fn send_part(&mut self, block: usize, payload: Bytes, to: usize) {
        let message = PeerMessage::Part {
            epoch: Epoch::default(),
            step: Step(self.plan.step),
            block: block as u32,
            group: GroupId(self.plan.roster[self.me]),
        };
        self.out.push((self.plan.roster[to], Frame::with_payload(&message, payload)));
    }

    /// Keeps a block of the sum, and sends it to those who get it from this host.
    fn spread(&mut self, block: usize, sum: Bytes) {
        let heirs = self.heirs(block);
        if !heirs.is_empty() {
            let (epoch, step) = (Epoch::default(), Step(self.plan.step));
            let message = PeerMessage::Summed { epoch, step, block: block as u32 };
            let frame = Frame::with_payload(&message, sum.clone());
            self.out.extend(heirs.iter().map(|&place| (self.plan.roster[place], frame.clone())));
        }
        self.sum[block] = sum;
        self.missing -= 1;
    }

    fn heirs(&self, block: usize) -> Vec<usize> {
        if self.plan.design == Design::Chain {
            return self.me.checked_sub(1).into_iter().collect();
        }
        // Sending to everyone is a tree of one level.
        let (hosts, root) = (self.plan.roster.len(), self.reducer(block));
        let fan_out = if self.plan.design == Design::Tree { TREE_FAN_OUT } else { hosts };
        let first = (self.me + hosts - root) % hosts * fan_out + 1;
        (first..hosts.min(first + fan_out)).map(|nth| (root + nth) % hosts).collect()
    }
}
