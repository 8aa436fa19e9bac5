//! Watches what replicas commit, and plays the hosts that act on it.

use std::collections::BTreeMap;

use spareline_protocol::LogId;

use crate::ReplicaId;

/// The state machine: every entry applied so far, each with the number that was proposed.
pub type History = Vec<(LogId, u64)>;

pub struct Checker {
    /// Whether the hosts tell the replicas what they have acted on.
    pub hosts_veto: bool,
    /// Whether commits that no host heard of must survive too.
    pub strict: bool,
    pub acted: History,
    pub breach: Option<String>,
    committed: History,
    leaders: BTreeMap<u64, ReplicaId>,
}

impl Checker {
    pub fn new() -> Self {
        Self {
            hosts_veto: false,
            strict: true,
            acted: History::new(),
            breach: None,
            committed: History::new(),
            leaders: BTreeMap::new(),
        }
    }

    pub fn last_acted_on(&self) -> LogId {
        self.acted.last().map_or(LogId::default(), |(log_id, _)| *log_id)
    }

    pub fn elections(&self) -> usize {
        self.leaders.len()
    }

    /// A replica's state machine has changed from position `from` on.
    pub fn applied(&mut self, by: ReplicaId, history: &History, from: usize) {
        for (position, entry) in history.iter().enumerate().skip(from) {
            match self.committed.get(position) {
                None => self.committed.push(*entry),
                Some(first) if self.strict && first != entry => {
                    self.fail(format!("{by} committed {entry:?} in the place of {first:?}"));
                }
                Some(_) => {}
            }
        }
    }

    pub fn leading(&mut self, by: ReplicaId, term: u64, history: &History) {
        if self.leaders.insert(term, by).is_some() && self.strict {
            self.fail(format!("term {term} was led twice"));
        }
        if self.strict && term > self.last_acted_on().term && !history.starts_with(&self.acted) {
            self.fail(format!("{by} leads term {term} without {:?}", self.last_acted_on()));
        }
    }

    /// The hosts hear a leader. They ignore one that is behind what they know.
    pub fn announce(&mut self, by: ReplicaId, history: &History) {
        if history.last().is_none_or(|last| last.0 <= self.last_acted_on()) {
            return;
        }
        match history.strip_prefix(self.acted.as_slice()) {
            Some(news) => self.acted.extend_from_slice(news),
            None => self.fail(format!("{by} went on without {:?}", self.last_acted_on())),
        }
    }

    /// An operator has accepted a loss, and restarted the hosts.
    pub fn forgive(&mut self) {
        self.strict = false;
        self.acted.clear();
    }

    fn fail(&mut self, breach: String) {
        self.breach.get_or_insert(breach);
    }
}
