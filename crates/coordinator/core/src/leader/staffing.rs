//! Which hosts to give up on, and who takes over from them.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{HostId, HostPhase, Rank, Slot, Wish};

use super::{
    Presence, View,
    copies::Copies,
    detector::{Severity, Suspicion, is_busy},
    response::replacement_timeout,
};
use crate::{
    ledger::{Cause, HostRecord, Lineup, Phase, Role},
    placement::{Floor, Health, Move, Occupant, Spare},
};

/// A host with more recent failures than this is replaced whatever their cause.
const ACCIDENTS_MAX: u32 = 2;

/// Leaves out the spares with a habit of failing, as far as enough others remain.
fn keep_the_best(spares: &mut Vec<Spare>, needed: usize) {
    let mut strikes: Vec<_> = spares.iter().map(|spare| spare.strikes).collect();
    strikes.sort_unstable();
    if let Some(&worst_needed) = strikes.get(needed - 1) {
        spares.retain(|spare| spare.strikes < ACCIDENTS_MAX || spare.strikes <= worst_needed);
    }
}

/// Decides the seats of groups outside the roster, and the understudies of those in it.
pub(super) struct Staffing<'a> {
    pub view: View<'a>,
    pub suspicions: &'a [Suspicion],
    pub gathering: bool,
    pub expects_returns: bool,
}

impl Staffing<'_> {
    /// Adds what there is to do to `lineup`, and says whether there was anything.
    pub fn plan(&self, lineup: &mut Lineup) -> bool {
        let view = self.view;
        let ledger = view.ledger;
        let is_whole = ledger.roster().len() == ledger.spec().groups as usize;
        let leavers = ledger
            .seating()
            .hosts()
            .filter(|&(host, record)| record.role != Role::Dismissed && view.is_leaving(host));
        let leavers: Vec<_> = leavers.map(|(host, _)| host).collect();
        let has_understudies = !ledger.seating().understudies().is_empty();
        if is_whole && leavers.is_empty() && self.suspicions.is_empty() && !has_understudies {
            return false;
        }

        // One kind of change an entry, so that none of them can undo another.
        let mut copies = Copies::of(view);
        if !self.review_understudies(&copies, lineup) {
            let floor = self.floor(&copies);
            if !is_whole {
                lineup.moves = self.sparing(&mut copies, floor.fill());
                // An understudy was chosen for the slot's former holder, and that one's domain.
                let refilled = lineup.moves.iter().map(|to| to.slot);
                let is_studied = |slot: &Slot| ledger.seating().understudies().contains_key(slot);
                lineup.understudies.extend(refilled.filter(is_studied).map(|slot| (slot, None)));
            }
            // A run that stops needs every disk for its last save.
            if lineup.moves.is_empty() && ledger.phase() != Phase::Stopping {
                self.see_off(&floor, &leavers, &mut copies, lineup);
            }
        }
        let Lineup { moves, understudies, dismissed, .. } = lineup;
        moves.len() + understudies.len() + dismissed.len() > 0
    }

    fn is_working(&self, slot: Slot) -> bool {
        self.view.ledger.roster().contains(slot.group)
    }

    /// Holds back the moves that would cost a lane its last copy, until a joiner has taken it.
    /// The rest of such a move's block waits too, or the block would be left with two domains.
    fn sparing(&self, copies: &mut Copies, mut moves: Vec<Move>) -> Vec<Move> {
        let spec = self.view.ledger.spec();
        let size = if spec.borrow_spares { 1 } else { spec.hosts_per_domain };
        let block = |to: &Move| (to.slot.group, to.slot.rank.0 / size);
        let wasteful = moves.iter().filter(|to| !copies.release(to.host, Some(to.slot.rank)));
        let held_back: BTreeSet<_> = wasteful.map(block).collect();
        moves.retain(|to| !held_back.contains(&block(to)));
        moves
    }

    /// Drops the understudies that have failed or are not needed after all, and promotes those
    /// whose group is out anyway.
    fn review_understudies(&self, copies: &Copies, lineup: &mut Lineup) -> bool {
        let (view, seating) = (self.view, self.view.ledger.seating());
        for (&slot, &host) in seating.understudies() {
            let is_gone = matches!(view.presence(host), Presence::Closed | Presence::Silent);
            let holder = seating.holder(slot);
            // A holder that only dawdles keeps the seat if it is the first to be set.
            let rival = holder.filter(|&holder| {
                view.is_alive(holder)
                    && !view.is_leaving(holder)
                    && seating.host(holder).blamed.is_none()
            });
            let is_set = |host| {
                view.has_copy(host) && view.session(host).report.activity.phase != HostPhase::Init
            };
            let is_outrun = rival.is_some_and(is_set);
            let is_free = rival.is_none()
                && holder.is_none_or(|holder| self.is_dispensable(copies, holder, slot.rank));
            if is_gone || view.is_leaving(host) || is_outrun && !self.is_working(slot) {
                lineup.understudies.push((slot, None));
            } else if !self.is_working(slot) && (is_set(host) || is_free) {
                lineup.moves.push(Move { host, slot });
            }
        }
        lineup.understudies.len() + lineup.moves.len() > 0
    }

    /// Finds understudies for hosts that may have to go, and lets go of those that are not needed.
    fn see_off(&self, floor: &Floor, leavers: &[HostId], copies: &mut Copies, lineup: &mut Lineup) {
        let (view, seating) = (self.view, self.view.ledger.seating());
        // These hosts are slow to start, or would have been evicted if the quorum could spare them.
        let suspects = self.suspicions.iter().filter(|it| it.severity != Severity::Failed);
        for host in leavers.iter().copied().chain(suspects.map(|it| it.fault.host)) {
            let slot = seating.host(host).slot();
            if let Some(slot) = slot
                && !seating.understudies().contains_key(&slot)
                && let Some(understudy) = floor.understudy(slot)
                && copies.release(understudy, Some(slot.rank))
            {
                lineup.understudies.push((slot, Some(understudy)));
                return;
            }
        }
        // A leaver's successor may still have to fetch the last sum from it.
        let is_fed = |rank| {
            let working = view.ledger.roster().iter();
            let mut lane = working.filter_map(|group| seating.holder(Slot { group, rank }));
            lane.all(|host| view.has_copy(host))
        };
        lineup.dismissed.extend(leavers.iter().copied().filter(|&host| {
            !seating.host(host).slot().is_some_and(|slot| self.is_working(slot))
                && view.copy(host).is_none_or(is_fed)
                && copies.release(host, None)
        }));
    }

    /// Whether the lane can do without this host. If not, it keeps its seat, since a new leader
    /// would know nothing of a silent spare's copy.
    fn is_dispensable(&self, copies: &Copies, host: HostId, rank: Rank) -> bool {
        let view = self.view;
        view.ledger.is_loading()
            || copies.has_other(rank, host)
            || (view.is_alive(host) && !view.has_copy(host))
    }

    fn floor(&self, copies: &Copies) -> Floor<'_> {
        let (view, ledger) = (self.view, self.view.ledger);
        let (spec, seating) = (ledger.spec(), ledger.seating());
        let seated = || seating.hosts().filter(|(_, record)| record.slot().is_some());
        let grace = replacement_timeout(view);

        let occupant = |slot: Slot| {
            let host = seating.holder(slot)?;
            let health = match self.health(host, slot, grace) {
                Health::Failed if !self.is_dispensable(copies, host, slot.rank) => Health::Doubtful,
                health => health,
            };
            Some(Occupant { host, domain: seating.host(host).domain, health })
        };
        let idle = seating.hosts().filter(|&(host, record)| {
            record.role == Role::Spare
                && view.is_alive(host)
                && !view.is_benched(host)
                // Nobody is seen off during a stop, which may need every hand for a last restore.
                && (!view.is_leaving(host) || ledger.phase() == Phase::Stopping)
                && !view.session(host).report.deaf
 && !is_busy(view, host)
        });
        let spares = idle.map(|(host, record)| Spare {
            host,
            domain: record.domain,
            wish: record.wish,
            holds: view.holding(host).filter(|h| h.step == ledger.position()).map(|h| h.rank),
            strikes: record.strikes,
        });
        let seats: Vec<_> = spec.slots().map(occupant).collect();
        let mut spares: Vec<_> = spares.collect();
        // Placement prefers a slot's own domain, where two bad hosts would take turns for ever.
        let open =
            seats.iter().filter(|seat| seat.is_none_or(|seated| seated.health == Health::Failed));
        if spec.borrow_spares {
            keep_the_best(&mut spares, open.count().max(1));
        }
        // Once blocks have been repacked, a latecomer's wish could put two domains in one.
        let is_displaced = |(_, record): (_, &HostRecord)| {
            record.wish != Wish::Any && record.slot().map(Wish::Slot) != Some(record.wish)
        };
        let gathering = self.gathering && (spec.borrow_spares || !seated().any(is_displaced));
        Floor { spec, seats, spares, training: ledger.roster().clone(), gathering }
    }

    fn health(&self, host: HostId, slot: Slot, grace: Duration) -> Health {
        let view = self.view;
        let (session, record) = (view.session(host), view.ledger.seating().host(host));
        let is_unfit = || match record.blamed {
            Some(
                Cause::Hung | Cause::Slow | Cause::Unreachable | Cause::Deaf | Cause::NonFinite,
            ) => true,
            Some(
                Cause::Late
                | Cause::Corrupt
                | Cause::TrainerFailed
                | Cause::FellBehind
                | Cause::BadBatch,
            ) => record.strikes > ACCIDENTS_MAX,
            Some(Cause::Closed | Cause::Silent) | None => false,
        };
        // A silent captain silences its crew, who need time to notice and call in themselves.
        let is_muted = session.relayed
            && view.crew(slot.group).next().is_some_and(|captain| !view.is_alive(captain));
        let grace = if is_muted { grace * 3 } else { grace };
        let is_stuck = |it: &Suspicion| it.fault.host == host && it.is_lasting();
        match view.presence(host) {
            _ if self.is_working(slot) => Health::Sound,
            // A connection that an outage has worn out may deliver its backlog and then close.
            Presence::Closed | Presence::Silent if self.expects_returns => Health::Doubtful,
            Presence::Closed => Health::Failed,
            Presence::Silent if session.silent_for(view.now) > grace => Health::Failed,
            Presence::Silent | Presence::Awaited => Health::Doubtful,
            // Without a spare, even an unfit host gets another chance once it is off the bench.
            Presence::Alive if is_unfit() && view.now < view.quarantined_until(host) + grace => {
                Health::Failed
            }
            Presence::Alive if self.suspicions.iter().any(is_stuck) => Health::Failed,
            Presence::Alive => Health::Sound,
        }
    }
}
