//! What the connected hosts say: of the log's end, and of whether they hear a leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{GroupSet, Mark, Now, Testimony};

use super::LinkId;
use crate::ledger::{Cause, Ledger};

/// A host that is still adrift says so again sooner than this.
const ADRIFT_LASTS: Duration = Duration::from_secs(1);

/// A host that has not repeated its testimony may be paused, and have heard more since it spoke.
const TESTIMONY_LASTS: Duration = Duration::from_millis(1200);
/// Longer than an election.
const HANG_UP_LASTS: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Witnesses {
    testimonies: BTreeMap<LinkId, (Now, Testimony)>,
    adrift: BTreeMap<LinkId, Now>,
    /// By name, the hosts whose connections have closed lately.
    hung_up: BTreeMap<String, Now>,
}

impl Witnesses {
    /// Returns whether the link is new.
    pub fn hear(&mut self, now: Now, link: LinkId, testimony: Testimony) -> bool {
        self.hung_up.remove(&testimony.name);
        self.testimonies.insert(link, (now, testimony)).is_none()
    }

    pub fn note_adrift(&mut self, now: Now, link: LinkId) {
        if self.testimonies.contains_key(&link) {
            self.adrift.insert(link, now);
        }
    }

    /// Returns the name of the host whose link it was.
    pub fn forget(&mut self, now: Now, link: LinkId) -> Option<String> {
        self.adrift.remove(&link);
        let (_, Testimony { name, .. }) = self.testimonies.remove(&link)?;
        self.hung_up.insert(name.clone(), now);
        Some(name)
    }

    /// The hosts that a leader which fails now may not have seen off.
    pub fn hung_up(&self) -> impl Iterator<Item = &str> {
        self.hung_up.keys().map(String::as_str)
    }

    pub fn expire(&mut self, now: Now) {
        self.hung_up.retain(|_, at| now < *at + HANG_UP_LASTS);
    }

    pub fn count(&self) -> usize {
        self.testimonies.len()
    }

    pub fn adrift_count(&mut self, now: Now) -> u32 {
        self.adrift.retain(|_, at| now < *at + ADRIFT_LASTS);
        self.adrift.len() as u32
    }

    /// Every host of a roster heard of the step before. So if fewer than a quorum of groups are
    /// missing here, some witness has seen the log as far as its last step but one.
    pub fn sum_up(&self, now: Now, ledger: Option<&Ledger>) -> spareline_consensus::Testimony {
        // A stray host of another run must not be able to keep this one from starting.
        let is_ours = |(_, said): &&(Now, Testimony)| {
            ledger.is_none_or(|ledger| said.run.is_none_or(|run| run == ledger.run()))
        };
        let ours = self.testimonies.values().filter(is_ours);
        let highest = ours.clone().map(|(_, said)| said.mark).max().unwrap_or_default();
        let Some(ledger) = ledger.filter(|ledger| !ledger.is_gathering()) else {
            return spareline_consensus::Testimony { enough: true, can_train: true, highest };
        };
        let (seating, quorum) = (ledger.seating(), ledger.spec().min_groups as usize);
        let fresh = ours.filter(|(at, _)| now < *at + TESTIMONY_LASTS);
        let named = |(_, said): &(Now, Testimony)| seating.named(&said.name);
        let slots = fresh.clone().filter_map(|witness| seating.host(named(witness)?).slot());
        let groups: GroupSet = slots.map(|slot| slot.group).collect();
        // A group without a single host has none that could have heard more. One with a host that
        // the log knows for dead needed the others in order to come back, and they would know.
        let could_have_trained = |&group: &_| {
            let mut crew = seating.crew(group).iter().flatten().peekable();
            let is_dead = |&host| seating.host(host).blamed == Some(Cause::Closed);
            crew.peek().is_some() && (groups.is_empty() || !crew.any(is_dead))
        };
        let missing = ledger.spec().group_ids().filter(|&group| !groups.contains(group));
        let enough = missing.filter(could_have_trained).count() < quorum;
        // Spares hear of every step too, and may be all that is left to train with. One that
        // remembers nothing is no witness.
        let informed = fresh.filter(|(_, said)| said.mark != Mark::default());
        let hosts: BTreeSet<_> = informed.filter_map(named).collect();
        let can_train = groups.len() >= quorum || hosts.len() >= ledger.spec().quorum_hosts();
        spareline_consensus::Testimony { enough, can_train, highest }
    }
}
