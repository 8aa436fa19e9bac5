//! Keeping each host told of its seat, its captain and its lane.

use spareline_protocol::{GroupId, HostId, Notice, Peer, Slot, Wish};

use super::Leader;
use crate::ledger::{Ledger, Role};

/// All lanes together grow with the square of the groups. Telling them at once would keep the
/// leader of a large run from its other duties for long enough to be deposed.
const LANE_PEERS_PER_WAKE_MAX: usize = 250_000;

impl Leader {
    /// Tells a host what has changed.
    pub(super) fn brief(&mut self, ledger: &Ledger, host: HostId) {
        let seating = ledger.seating();
        let role = seating.host(host).role;
        // A dismissed host keeps its seat until it has applied the last step and hears the ending.
        if self.sessions[host].link.is_none() || role == Role::Dismissed {
            return;
        }
        let slot = role.place();
        let seat = Some((role, slot.map_or(0, |slot| seating.crew_version(slot.group))));
        if std::mem::replace(&mut self.sessions[host].told_seat, seat) != seat {
            self.tell(ledger, host, Notice::Seat(seating.seat(host)));
        }
        if ledger.spec().uses_captains() {
            let captain = captain_of(ledger, host);
            let told = Some(captain.map(|captain| captain.incarnation));
            if std::mem::replace(&mut self.sessions[host].told_captain, told) != told {
                self.tell(ledger, host, Notice::Captain(captain));
            }
        }
        // While a run gathers, its lanes change with every arrival and are of no use yet.
        if slot.is_none() {
            self.sessions[host].told_lane = 0;
        } else if !ledger.is_loading() || ledger.phase().is_working() {
            self.tell_lane(ledger, host);
        }
    }

    /// Catches up on the lanes that were held back, and says whether that is finished.
    pub(super) fn tell_lanes(&mut self, ledger: &Ledger) -> bool {
        let batch = LANE_PEERS_PER_WAKE_MAX.div_ceil(ledger.spec().groups as usize);
        let told = ledger.seating().hosts().filter(|&(host, _)| self.tell_lane(ledger, host));
        told.take(batch).count() < batch
    }

    /// Returns whether there was anything to tell.
    fn tell_lane(&mut self, ledger: &Ledger, host: HostId) -> bool {
        let (seating, session) = (ledger.seating(), &mut self.sessions[host]);
        let place = seating.host(host).role.place().filter(|_| session.link.is_some());
        let Some(Slot { rank, .. }) = place else { return false };
        let version = seating.lane_version(rank);
        let is_news = std::mem::replace(&mut session.told_lane, version) != version;
        if is_news {
            self.tell(ledger, host, Notice::Lane(seating.lane(rank)));
        }
        is_news
    }
}

/// Rank 0, or until that has come, the first of the crew to have joined. Hosts thus leave the
/// coordinators' doors as fast as they arrive, in whatever order that is.
fn captain_of(ledger: &Ledger, host: HostId) -> Option<Peer> {
    let (seating, record) = (ledger.seating(), ledger.seating().host(host));
    let group = match record.role {
        Role::Seated { slot, .. } => slot.group,
        // It is about to be seated, and would have to move again.
        Role::Spare if ledger.is_gathering() && record.wish != Wish::Spare => return None,
        // Not by domain: a captain's death should not cut off the very spare that replaces it.
        Role::Spare => GroupId(host.0 % ledger.spec().groups),
        Role::Understudy(_) | Role::Dismissed => return None,
    };
    let crew = seating.crew(group);
    let captain = crew[0].or_else(|| crew.iter().flatten().copied().min())?;
    (captain != host).then(|| seating.host(captain).peer)
}
