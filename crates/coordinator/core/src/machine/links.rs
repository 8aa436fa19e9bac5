//! The hosts' connections to this coordinator: which host has each one, and which hosts hear no
//! leader.

use std::{collections::BTreeMap, time::Duration};

use spareline_consensus::ReplicaId;
use spareline_protocol::Now;

use super::LinkId;

/// A host's report that it hears no leader counts for this long at most, whatever the host says.
const LEADERLESS_LASTS_MAX: Duration = Duration::from_secs(10);
/// How long a closed connection is remembered. This is longer than an election, so that a new
/// leader learns of it.
const HANG_UP_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct HostLinks {
    /// The host of each link, and when it was first heard there.
    names: BTreeMap<LinkId, (String, Now)>,
    /// Until when each link's report that it hears no leader counts.
    leaderless: BTreeMap<LinkId, Now>,
    /// The latest leader, and how often the leader has changed since every host last heard one.
    leader: Option<ReplicaId>,
    futile_changes: u32,
    /// By name, the hosts whose connections have closed lately.
    hung_up: BTreeMap<String, Now>,
}

impl HostLinks {
    /// Returns whether the link is new.
    pub fn hear(&mut self, now: Now, link: LinkId, name: String) -> bool {
        self.hung_up.remove(&name);
        let opened_at = self.opened_at(link).unwrap_or(now);
        self.names.insert(link, (name, opened_at)).is_none()
    }

    pub fn opened_at(&self, link: LinkId) -> Option<Now> {
        self.names.get(&link).map(|&(_, at)| at)
    }

    pub fn note_leaderless(&mut self, now: Now, link: LinkId, lasts: Duration) {
        if self.names.contains_key(&link) {
            self.leaderless.insert(link, now + lasts.min(LEADERLESS_LASTS_MAX));
        }
    }

    /// Returns the name of the host whose link it was.
    pub fn forget(&mut self, now: Now, link: LinkId) -> Option<String> {
        self.leaderless.remove(&link);
        let (name, _) = self.names.remove(&link)?;
        self.hung_up.insert(name.clone(), now);
        Some(name)
    }

    /// The hosts whose connections closed recently. The previous leader may not have evicted them
    /// yet.
    pub fn hung_up(&self) -> impl Iterator<Item = &str> {
        self.hung_up.keys().map(String::as_str)
    }

    pub fn expire(&mut self, now: Now) {
        self.hung_up.retain(|_, at| now < *at + HANG_UP_LASTS);
    }

    pub fn ids(&self) -> impl Iterator<Item = LinkId> {
        self.names.keys().copied()
    }

    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn leaderless_count(&mut self, now: Now) -> u32 {
        self.leaderless.retain(|_, until| now < *until);
        self.leaderless.len() as u32
    }

    /// To be called regularly, with the leader that this coordinator knows of.
    pub fn note_leader(&mut self, leader: Option<ReplicaId>) {
        let is_new = leader.is_some_and(|leader| self.leader.replace(leader) != Some(leader));
        self.futile_changes =
            if self.leaderless.is_empty() { 0 } else { self.futile_changes + u32::from(is_new) };
    }

    /// How many times longer than usual a leader waits before it hands over. Hosts that can send
    /// but not receive hear no leader at all, and some leader must last long enough to replace them.
    pub fn handover_backoff(&self) -> u32 {
        match self.futile_changes {
            0 | 1 => 1,
            2 => 4,
            // By default this outlasts the wait for an outage.
            _ => 16,
        }
    }
}
