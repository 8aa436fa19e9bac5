//! Ending a pause: with the groups that are ready, or by falling back to a checkpoint.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use spareline_protocol::{Digest, GroupSet, HostId, Now, Rank};

use super::{Presence, View, ballot::majority};
use crate::ledger::{Cause, Fault, Ledger};

/// How long hosts may be cut off before their state is given up. A restore costs minutes.
pub(super) const OUTAGE_GRACE: Duration = Duration::from_secs(15);
/// A host whose connection was merely reset is back within this.
const RECONNECT_GRACE: Duration = Duration::from_millis(700);
/// Hosts that start together rarely arrive further apart.
const GATHERING_QUIET_MIN: Duration = Duration::from_secs(3);
/// Those that are slow to start, as when they import PyTorch, also arrive further apart.
const GATHERING_QUIET_MAX: Duration = Duration::from_secs(20);
/// After a blackout, hosts that have not called this long after the last one did are taken for dead.
const BLACKOUT_QUIET: Duration = Duration::from_secs(1);
/// A replay is twice as slow if one group misses it, so it pays to wait a little.
const LOADING_QUIET: Duration = Duration::from_secs(1);
/// TCP backs off during an outage, so hosts come back from one up to this far apart.
const RETURN_QUIET: Duration = Duration::from_secs(3);
/// A host that keeps coming and going must not put off the repair for good.
const RETURN_WAVE_MAX: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Recovery {
    /// When a host last joined, or the number of ready groups last grew.
    arrival_at: Now,
    /// How long the first host took to come.
    start_up: Option<Duration>,
    ready_count: usize,
    lost_since: Option<Now>,
    /// From the first of a wave of hosts that came back to a paused run, until no more are expected.
    wave: Option<Range<Now>>,
}

impl Recovery {
    pub fn new(now: Now, ledger: &Ledger) -> Self {
        // The first hosts to come back from an outage may well have brought on this election.
        let is_paused = ledger.roster().is_empty() && !ledger.is_gathering();
        let wave = is_paused.then(|| now..now + RETURN_QUIET);
        Self { arrival_at: now, start_up: None, ready_count: 0, lost_since: None, wave }
    }

    /// A silent host has spoken again, while the run is paused.
    pub fn note_return(&mut self, now: Now) {
        let wave = self.wave.take().filter(|wave| now < wave.end + RETURN_QUIET);
        let start = wave.map_or(now, |wave| wave.start);
        self.wave = Some(start..(now + RETURN_QUIET).min(start + RETURN_WAVE_MAX));
    }

    /// Whether an outage is ending. The hosts that are still silent then are about to speak.
    pub fn expects_returns(&self, now: Now) -> bool {
        self.wave.as_ref().is_some_and(|wave| wave.contains(&now))
    }

    pub fn note_arrival(&mut self, now: Now) {
        self.start_up.get_or_insert(now.saturating_sub(self.arrival_at));
        self.arrival_at = now;
    }

    fn gathering_quiet(&self) -> Duration {
        (self.start_up.unwrap_or_default() * 3).clamp(GATHERING_QUIET_MIN, GATHERING_QUIET_MAX)
    }

    /// Whether a run that is being started should wait for more hosts before it improvises.
    pub fn is_gathering(&self, view: View) -> bool {
        view.ledger.is_gathering() && (self.has_arrivals(view.now) || !view.has_hands_for_quorum())
    }

    pub fn has_arrivals(&self, now: Now) -> bool {
        now < self.arrival_at + self.gathering_quiet()
    }

    /// The groups that a paused run can go on with, once it is no use waiting for more.
    pub fn roster(&mut self, view: View) -> Option<GroupSet> {
        let spec = view.ledger.spec();
        let ready: GroupSet =
            spec.group_ids().filter(|&group| view.is_group_ready(group)).collect();
        if ready.len() > std::mem::replace(&mut self.ready_count, ready.len()) {
            self.arrival_at = view.now;
        }
        let quiet = match (view.ledger.is_gathering(), view.ledger.is_loading()) {
            _ if ready.len() == spec.groups as usize => Duration::ZERO,
            (true, _) => self.gathering_quiet(),
            (_, true) => LOADING_QUIET,
            _ => spec.heartbeat(),
        };
        (ready.len() >= view.quorum() && view.now >= self.arrival_at + quiet).then_some(ready)
    }

    /// Whether a slice has been without a live copy for long enough to be sure.
    pub fn needs_restore(&mut self, view: View) -> bool {
        let is_open = view.ledger.roster().is_empty() && !view.ledger.is_loading();
        let is_quiet = view.now > self.arrival_at + BLACKOUT_QUIET;
        if !is_open || lost_lane(view).is_none() && !(is_quiet && is_blackout(view)) {
            self.lost_since = None;
            return false;
        }
        let is_away = |(host, _)| !view.is_alive(host);
        if self.expects_returns(view.now) && view.ledger.seating().hosts().any(is_away) {
            return false;
        }
        // A copy may have moved since the last reports, and keepers are checking their disks.
        view.now > *self.lost_since.get_or_insert(view.now) + view.ledger.spec().heartbeat() * 3
    }
}

/// Whether a quorum's worth of seats have lost their state, and no host has shown this leader any.
/// Those that it has not heard from are then hardly just cut off.
fn is_blackout(view: View) -> bool {
    let (spec, seating) = (view.ledger.spec(), view.ledger.seating());
    let emptied =
        spec.slots().filter(|&slot| seating.holder(slot).is_none_or(|host| view.is_alive(host)));
    emptied.count() >= spec.quorum_hosts()
        && seating.hosts().all(|(host, _)| view.holding(host).is_none())
}

/// A rank of which no host has the run's state, or can be hoped to come back with it.
pub(super) fn lost_lane(view: View) -> Option<Rank> {
    let seating = view.ledger.seating();
    let may_have_copy = |host: HostId| {
        let silent_for = view.session(host).silent_for(view.now);
        let has_copy = view.copy(host).is_some();
        match view.presence(host) {
            Presence::Alive => has_copy && !hangs_short_of_state(view, host),
            Presence::Closed => silent_for < RECONNECT_GRACE && has_copy,
            Presence::Awaited | Presence::Silent => {
                let is_unknown = view.session(host).told_seat.is_none()
                    && seating.host(host).blamed != Some(Cause::Closed);
                silent_for < OUTAGE_GRACE && (has_copy || is_unknown)
            }
        }
    };
    let hopes = seating.hosts().filter(|&(host, _)| may_have_copy(host));
    let hopes: BTreeSet<_> = hopes
        .filter_map(|(host, record)| record.role.place().map(|slot| slot.rank).or(view.copy(host)))
        .collect();
    view.ledger.spec().ranks().find(|rank| !hopes.contains(rank))
}

/// The hosts of a lone group that hang in an update, which nobody else can then make. Until they
/// are fenced, the run does not count as paused. The first update may be compiling, so it is spared.
pub(super) fn hung_alone(view: View) -> Vec<Fault> {
    if view.ledger.roster().len() != 1 || view.ledger.step_time().is_zero() {
        return Vec::new();
    }
    let hangs = |host| view.has_copy(host) && hangs_short_of_state(view, host);
    let hung = view.workers().filter(|&(_, host)| hangs(host) && lost_lane(view).is_some());
    hung.map(|(_, host)| Fault { host, cause: Cause::Hung }).collect()
}

/// Whether the host has the last sum, but has not applied it for as long as an outage is waited out.
fn hangs_short_of_state(view: View, host: HostId) -> bool {
    let grace = OUTAGE_GRACE + view.ledger.step_time() * 3;
    view.holding(host).is_some_and(|held| held.step < view.ledger.position())
        && view.session(host).report.update_due_for > grace
}

/// By rank, the digests of a held run's state, once its hosts have caught up and agree.
pub(super) fn settled_digests(view: View) -> Option<Vec<Digest>> {
    let lane_digest = |rank| {
        let lane = view.ledger.seating().lane_hosts(rank);
        let holders: Vec<_> = lane.filter(|&h| view.is_alive(h) && view.has_copy(h)).collect();
        let digests = holders.iter().filter_map(|&host| view.holding(host));
        let is_settled = holders.iter().all(|&host| view.is_current(host));
        majority(digests.map(|holding| holding.digest)).filter(|_| is_settled)
    };
    view.ledger.spec().ranks().map(lane_digest).collect()
}
