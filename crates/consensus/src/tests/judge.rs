//! Watches what replicas commit, and plays the hosts that act on it.

use std::collections::BTreeMap;

use spareline_protocol::Mark;

use crate::{ReplicaId, Testimony};

/// The state machine: every entry applied so far, each with the number that was proposed.
pub type History = Vec<(Mark, u64)>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hosts {
    Truthful,
    /// They answer, and remember nothing.
    Wiped,
    /// Half of them are gone, and the rest remember nothing.
    Halved,
    Dead,
}

pub struct Judge {
    pub hosts: Hosts,
    /// Whether commits that no host heard of must survive too.
    pub strict: bool,
    pub acted: History,
    pub breach: Option<String>,
    committed: History,
    leaders: BTreeMap<u64, ReplicaId>,
}

impl Judge {
    pub fn new() -> Self {
        Self {
            hosts: Hosts::Truthful,
            strict: true,
            acted: History::new(),
            breach: None,
            committed: History::new(),
            leaders: BTreeMap::new(),
        }
    }

    pub fn witnessed(&self) -> Mark {
        self.acted.last().map_or(Mark::default(), |(mark, _)| *mark)
    }

    pub fn testimony(&self) -> Testimony {
        let highest =
            if self.hosts == Hosts::Truthful { self.witnessed() } else { Mark::default() };
        let can_train = self.hosts != Hosts::Dead;
        Testimony { enough: can_train && self.hosts != Hosts::Halved, can_train, highest }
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
        if term > self.witnessed().term && !history.starts_with(&self.acted) {
            self.fail(format!("{by} leads term {term} without {:?}", self.witnessed()));
        }
    }

    /// The hosts hear a leader. They ignore one that is behind what they know.
    pub fn announce(&mut self, by: ReplicaId, history: &History) {
        if self.hosts == Hosts::Dead || history.last().is_none_or(|last| last.0 <= self.witnessed())
        {
            return;
        }
        match history.strip_prefix(self.acted.as_slice()) {
            Some(news) => self.acted.extend_from_slice(news),
            None => self.fail(format!("{by} went on without {:?}", self.witnessed())),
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
