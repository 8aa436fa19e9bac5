//! The model's state, and what can happen to it.
//!
//! There is no network and no clock. A message that is late, and a replica that is paused, cut off
//! or down, are all just actions that the search takes later or never. A vote or an acknowledgement
//! counts from the moment that it is sent, and still counts after its sender has forgotten it.
//!
//! Each leader appends one entry, so a log is the set of the campaigns whose entries it holds.
//! Replicas do not refer to each other by index, so sorting them removes every symmetry.

use crate::gate::AnswerCounts;

const REPLICAS_MAX: usize = 5;
const CAMPAIGNS_MAX: usize = 4;

/// A set of small numbers, one bit each.
pub type Set = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    pub block: u8,
    pub offset: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    // On disk.
    pub term: Term,
    pub has_voted: bool,
    pub log: Set,
    pub is_incomplete: bool,

    // In memory.
    pub gate: GateState,
    /// The campaign that it runs, or has won and leads.
    pub campaign: Option<u8>,

    // What others have of it. A restart does not take these back.
    pub voted_for: Set,
    pub acknowledged: Set,
    /// The query rounds that count its answer.
    pub answered: Set,
    /// The query rounds that began before its process did.
    pub is_new_to: Set,

    /// Its disk has gone back, and it has not caught up. Only the checker knows this.
    pub is_bad: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum GateState {
    #[default]
    Trusted,
    Closed(QueryRound),
    CatchingUp {
        floor: Term,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryRound {
    /// A set with one element, which names this query round in [`Node::answered`].
    pub name: Set,
    pub is_confirming: bool,
    /// The others' answers.
    pub answer_counts: AnswerCounts,
    pub best_log: Term,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: Term,
    /// The leader's log. It is empty unless the campaign was won.
    pub log: Set,
    pub is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; REPLICAS_MAX],
    replicas: u8,
    pub campaigns: [Campaign; CAMPAIGNS_MAX],
    pub elections: u8,
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Empty,
    /// It keeps only its first entries, and no later term or vote.
    Old {
        entries: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign {
        node: usize,
    },
    Vote {
        candidate: usize,
        node: usize,
    },
    /// The node takes a leader's log, even if that leader has since been deposed or restarted.
    Append {
        campaign: u8,
        node: usize,
    },
    /// Every message tells the sender's term.
    HearTerm {
        from: usize,
        node: usize,
    },
    Restart {
        node: usize,
        disk: Disk,
    },
    Answer {
        asker: usize,
        peer: usize,
    },
    /// An answer from the beginning of the run arrives.
    StaleAnswer {
        asker: usize,
        peer: usize,
    },
    /// The node takes its next step through the gate.
    Advance {
        node: usize,
        offset: u8,
    },
}

impl State {
    /// Node 0 has won the first election, and nobody else has its entry yet.
    pub fn first(replicas: u32) -> Self {
        let term = Term { block: 0, offset: 1 };
        let follower = Node { term, has_voted: true, ..Node::default() };
        let mut nodes = [follower; REPLICAS_MAX];
        nodes[0] = Node { log: 1, campaign: Some(0), acknowledged: 1, ..follower };
        let mut campaigns = [Campaign::default(); CAMPAIGNS_MAX];
        campaigns[0] = Campaign { term, log: 1, is_committed: false };
        Self { nodes, replicas: replicas as u8, campaigns, elections: 0, restarts: 0 }
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes[..self.replicas.into()]
    }

    pub fn nodes_mut(&mut self) -> &mut [Node] {
        &mut self.nodes[..self.replicas.into()]
    }

    /// The campaigns whose entries are in `log`.
    pub fn entries(&self, log: Set) -> impl Iterator<Item = (usize, &Campaign)> {
        self.campaigns.iter().enumerate().filter(move |(number, _)| log & 1 << number != 0)
    }

    pub fn last_term(&self, log: Set) -> Term {
        self.entries(log).map(|(_, campaign)| campaign.term).max().unwrap_or_default()
    }

    /// Raft's election safety and leader completeness.
    pub fn is_safe(&self) -> bool {
        let won = || self.campaigns.iter().enumerate().filter(|(_, campaign)| campaign.log != 0);
        won().all(|(number, one)| {
            won().filter(|&(other, _)| other != number).all(|(_, other)| {
                let must_hold = one.is_committed && other.term > one.term;
                other.term != one.term && (!must_hold || other.log & one.log == one.log)
            })
        })
    }

    /// Whether nothing can go wrong without another election: no campaign is open, and no leader
    /// that could still commit has a successor.
    pub fn is_decided(&self) -> bool {
        let is_overtaken = |term| self.campaigns.iter().any(|it| it.log != 0 && it.term > term);
        let mut running = self.nodes().iter().filter_map(|node| node.campaign);
        running.all(|number| {
            let campaign = self.campaigns[usize::from(number)];
            campaign.log != 0 && (campaign.is_committed || !is_overtaken(campaign.term))
        })
    }

    /// Whether a new leader was elected after the gate moved to a fresh term. A model in which
    /// nobody ever passes the gate would be safe too.
    pub fn has_recovered(&self) -> bool {
        self.nodes().iter().all(|node| node.gate == GateState::Trusted)
            && self.campaigns.iter().any(|it| it.log != 0 && it.term.block > 0)
    }

    /// Drops what can no longer matter, and sorts the nodes, so that equal states look equal.
    pub fn canonical(mut self, restarts_max: u8) -> Self {
        let (mut running, mut leading, mut query_rounds) = (0, 0, 0);
        for node in self.nodes() {
            match node.campaign.map(|number| (1 << number, self.campaigns[usize::from(number)])) {
                Some((name, campaign)) if campaign.log == 0 => running |= name,
                Some((name, campaign)) if !campaign.is_committed => leading |= name,
                _ => {}
            }
            if let GateState::Closed(query_round) = node.gate {
                query_rounds |= query_round.name;
            }
        }
        let may_restart = self.restarts < restarts_max;
        for node in self.nodes_mut() {
            node.is_bad &= may_restart;
            node.voted_for &= running;
            node.acknowledged &= leading;
            node.answered &= query_rounds;
            node.is_new_to &= query_rounds;
        }
        for (number, campaign) in self.campaigns.iter_mut().enumerate() {
            if campaign.log == 0 && running & 1 << number == 0 {
                *campaign = Campaign::default();
            }
        }
        self.nodes_mut().sort_unstable();
        self
    }
}
