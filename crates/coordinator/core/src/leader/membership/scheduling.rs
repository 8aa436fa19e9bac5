//! Decides which hosts lose their slots, and which spares take over from them.

use std::{cell::LazyCell, collections::BTreeSet, time::Duration};

use spareline_protocol::{
    GroupSet, HostId, HostPhase, NeedsGroup, PlacementHint, Rank, Slot, Timeouts,
};

use super::{
    domains,
    leavers::{Leavers, has_quorum_of_stayers, stuck_handover},
    reliability::Reliability,
};
use crate::{
    leader::{
        Presence, View,
        faults::{
            detector::{Severity, Suspicion, is_busy},
            response::{Swap, replacement_timeout},
        },
        hosts::copies::Copies,
    },
    placement::{Health, Move, Occupancy, Occupant, Spare},
    run_state::{Cause, Handover, HostRecord, Membership, Phase, Role},
};

/// Fills the slots of the groups that are not participating, and chooses replacements for the hosts
/// of those that are.
pub(crate) struct Scheduler<'a> {
    pub view: View<'a>,
    pub suspicions: &'a [Suspicion],
    pub leavers: &'a Leavers,
    pub reliability: &'a Reliability,
    /// The holders that keep failing.
    pub unreliable: &'a [HostId],
    pub starting_up: bool,
    pub expects_returns: bool,
}

/// Which spares may replace a host that still works.
enum Successor {
    Any,
    Faster,
    MoreReliable,
}

impl Scheduler<'_> {
    /// Adds the necessary changes to `membership`. The hosts that it dismisses may still have to
    /// wait for the sake of their disks.
    pub fn schedule(&self, membership: &mut Membership) {
        let view = self.view;
        let run_state = view.run_state;
        let is_whole = run_state.participants().len() == run_state.spec().groups as usize;
        let leavers = Vec::from_iter(view.leavers());
        let has_replacements = !run_state.assignments().replacements().is_empty();
        let is_sound = self.suspicions.is_empty() && self.unreliable.is_empty();
        if is_whole && leavers.is_empty() && is_sound && !has_replacements {
            return;
        }

        // Each entry has only one kind of change, so that no change can undo another.
        let mut copies = Copies::of(view);
        if !self.review_replacements(&copies, membership) {
            if !is_whole {
                // Failed hosts are replaced before slow ones, and by any spare.
                let mut moves =
                    if self.has_open_slot() { self.occupancy().fill() } else { Vec::new() };
                if moves.is_empty() {
                    moves = self.swaps_for_speed(&copies);
                }
                if moves.is_empty() {
                    moves = self.swap_for_reliability(&copies).unwrap_or_default();
                }
                membership.moves = self.protect_last_copies(&mut copies, moves);
                // A refilled slot loses its replacement, which was chosen for the former holder's
                // domain.
                let refilled = membership.moves.iter().map(|to| to.slot);
                let has_replacement =
                    |slot: &Slot| run_state.assignments().replacements().contains_key(slot);
                membership
                    .replacements
                    .extend(refilled.filter(has_replacement).map(|slot| (slot, None)));
            }
            // No host is dismissed while the run is stopping, because the last save needs their
            // disks.
            if membership.moves.is_empty() && !self.is_stopping() {
                self.replace_or_dismiss(&leavers, &mut copies, membership);
            }
        }
    }

    pub fn place_arrivals(&self) -> Vec<Move> {
        if !self.starting_up || !self.view.run_state.assignments().replacements().is_empty() {
            return Vec::new();
        }
        // Placement at the start only fills vacant slots, so it need not know the groups that have none.
        let run_state = self.view.run_state;
        let is_full = |&group: &_| !run_state.assignments().members(group).contains(&None);
        let full: GroupSet = run_state.spec().group_ids().filter(is_full).collect();
        let health = |_, slot: Slot| (!full.contains(slot.group)).then_some(Health::Healthy);
        let occupancy = self.occupancy_with(health, |it| it.placement_hint != PlacementHint::Spare);
        let occupancy = occupancy.starting_up.then_some(Occupancy { training: full, ..occupancy });
        let moves = occupancy.map(|it| it.fill()).unwrap_or_default();
        self.protect_last_copies(&mut Copies::of(self.view), moves)
    }

    /// How a faster host could take this participant's slot.
    pub fn swap_for(&self, slot: Slot) -> Swap {
        if self.view.run_state.assignments().unassigned().all(|it| it.1.role != Role::Spare) {
            return Swap::None;
        }
        let mut occupancy = self.without_slow_spares(self.without_leaving_spares());
        let moves = occupancy.replacements(slot);
        if !moves.is_empty() && moves.iter().all(|to| self.view.can_prepare_alone(to)) {
            return Swap::Handover;
        }
        occupancy.training = self.view.run_state.spec().group_ids().collect::<GroupSet>();
        occupancy.training.remove(slot.group);
        self.give_up_on(&mut occupancy, slot);
        if occupancy.fill().is_empty() { Swap::None } else { Swap::AfterEviction }
    }

    /// The moves that replace slow hosts of absent groups with faster ones. A paused run has no time
    /// for that.
    fn swaps_for_speed(&self, copies: &Copies) -> Vec<Move> {
        let (view, assignments) = (self.view, self.view.run_state.assignments());
        let absent = view.absent_groups().flat_map(|group| view.members(group));
        let slow = absent.filter_map(|host| {
            let record = assignments.host(host);
            let may_go = |slot: &Slot| self.is_dispensable(copies, host, slot.rank);
            record.slot().filter(|_| record.is_blamed_for_slowness()).filter(may_go)
        });
        let slow: Vec<_> = slow.collect();
        if slow.is_empty() || view.is_paused() {
            return Vec::new();
        }
        let mut occupancy = self.without_slow_spares(self.occupancy());
        slow.into_iter().for_each(|slot| self.give_up_on(&mut occupancy, slot));
        occupancy.fill()
    }

    /// The moves that replace an unreliable host of an absent group.
    fn swap_for_reliability(&self, copies: &Copies) -> Option<Vec<Move>> {
        self.unreliable.iter().find_map(|&host| {
            let slot = self.view.run_state.assignments().host(host).slot()?;
            if self.is_working(slot) || !self.is_dispensable(copies, host, slot.rank) {
                return None;
            }
            let better = self.with_spares_better_than(host, self.without_leaving_spares());
            Some(self.successors(&better, slot)).filter(|moves| !moves.is_empty())
        })
    }

    /// A swap costs a resync, so the spare must have failed at most half as often.
    fn with_spares_better_than<'a>(&self, host: HostId, mut all: Occupancy<'a>) -> Occupancy<'a> {
        let most = self.reliability.failures(self.view, host) / 2;
        all.spares.retain(|spare| spare.failure_count <= most);
        self.without_slow_spares(all)
    }

    /// Has a slow host replaced, and with it the slow hosts of its machine block.
    fn give_up_on(&self, occupancy: &mut Occupancy, slot: Slot) {
        let (view, assignments) = (self.view, self.view.run_state.assignments());
        let is_slow = |&it: &Slot| {
            it == slot || assignments.holder(it).is_some_and(|it| view.is_known_slow(it))
        };
        view.run_state.machine_block(slot).filter(is_slow).for_each(|it| occupancy.fail(it));
    }

    fn without_slow_spares<'a>(&self, mut occupancy: Occupancy<'a>) -> Occupancy<'a> {
        occupancy.spares.retain(|spare| !self.view.is_known_slow(spare.host));
        occupancy
    }

    pub fn without_leaving_spares(&self) -> Occupancy<'_> {
        let mut occupancy = self.occupancy();
        occupancy.spares.retain(|spare| !self.view.is_unwanted(spare.host));
        occupancy
    }

    /// A group is out for minutes, and has all its hosts for nearly all of that time.
    fn has_open_slot(&self) -> bool {
        let (view, grace) = (self.view, replacement_timeout(self.view));
        let assignments = view.run_state.assignments();
        let mut named = view.leavers();
        named.extend(view.absent_hosts().chain(self.suspicions.iter().map(|it| it.fault.host)));
        let members = view.absent_groups().flat_map(|group| view.members(group));
        let blamed = members.filter(|&host| assignments.host(host).blamed.is_some());
        let speakers = view.absent_groups().flat_map(|group| view.speakers(group));
        let has_failed = |host| {
            assignments
                .host(host)
                .slot()
                .is_some_and(|slot| self.health(host, slot, grace) == Health::Failed)
        };
        view.absent_groups().any(|group| assignments.members(group).contains(&None))
            || speakers.chain(named).chain(blamed).any(has_failed)
    }

    fn is_working(&self, slot: Slot) -> bool {
        self.view.run_state.participants().contains(slot.group)
    }

    /// Postpones the moves that would discard the last copy of a rank's state, until another host
    /// has resynced from it. The other moves of its machine block or segment wait too, or that would
    /// span two machines or domains.
    fn protect_last_copies(&self, copies: &mut Copies, mut moves: Vec<Move>) -> Vec<Move> {
        let spec = self.view.run_state.spec();
        let size = if spec.borrow_spares { 1 } else { spec.hosts_per_domain };
        let size = size.max(self.view.run_state.hosts_per_block());
        let block = |to: &Move| (to.slot.group, to.slot.rank.0 / size);
        let wasteful = moves.iter().filter(|to| !copies.release(to.host, Some(to.slot.rank)));
        let held_back: BTreeSet<_> = wasteful.map(block).collect();
        moves.retain(|to| !held_back.contains(&block(to)));
        moves
    }

    /// Withdraws the replacements that have failed or are no longer needed, and gives the slot at
    /// once to those whose group is not participating.
    fn review_replacements(&self, copies: &Copies, membership: &mut Membership) -> bool {
        let (view, assignments) = (self.view, self.view.run_state.assignments());
        let is_lost = |to: &Move| {
            matches!(view.presence(to.host), Presence::Closed | Presence::Silent)
                || view.is_unwanted(to.host)
                || self.is_working(to.slot) && !view.can_prepare_alone(to)
        };
        let is_set = |host| {
            (view.has_copy(host) || view.awaits_transfer(host))
                && view.session(host).report.activity.phase != HostPhase::Init
        };
        // A holder that is merely slow keeps its slot if it is ready before the replacement is.
        let rival = |to: &Move| {
            assignments.holder(to.slot).filter(|&holder| {
                view.is_alive(holder)
                    && !view.is_unwanted(holder)
                    && assignments.host(holder).blamed.is_none()
                    && !view.run_state.is_scattered(to.slot.group)
            })
        };
        let may_displace = |to: &Move| {
            let holder = assignments.holder(to.slot);
            holder.is_none_or(|holder| self.is_dispensable(copies, holder, to.slot.rank))
        };
        for Handover { moves, is_complete } in view.run_state.handovers() {
            let is_idle = !self.is_working(moves[0].slot);
            let is_outrun = moves.iter().all(|to| rival(to).is_some_and(is_set));
            let is_free =
                moves.iter().any(|to| rival(to).is_none()) && moves.iter().all(may_displace);
            if !is_complete || moves.iter().any(is_lost) || is_outrun && is_idle {
                membership.replacements.extend(moves.iter().map(|to| (to.slot, None)));
            } else if is_idle && (is_free || moves.iter().all(|to| is_set(to.host))) {
                membership.moves.extend(moves);
            }
        }
        membership.replacements.len() + membership.moves.len() > 0
    }

    /// Finds a replacement for a host that is leaving, suspected or unreliable. If there is none to
    /// find, dismisses the leaving hosts that are no longer needed.
    fn replace_or_dismiss(
        &self,
        leavers: &[HostId],
        copies: &mut Copies,
        membership: &mut Membership,
    ) {
        let (view, assignments) = (self.view, self.view.run_state.assignments());
        // These hosts are slow to start, or would have been evicted if the quorum could spare them.
        let suspects = self.suspicions.iter().filter(|it| it.severity != Severity::Failed);
        let suspects = suspects.map(|it| match it.fault.cause {
            Cause::Slow => (it.fault.host, Successor::Faster),
            _ => (it.fault.host, Successor::Any),
        });
        let occupancy = LazyCell::new(|| self.without_leaving_spares());
        let faster = LazyCell::new(|| self.without_slow_spares(occupancy.clone()));
        let best_for = |host, slot, wanted| match wanted {
            Successor::Any => occupancy.replacements(slot),
            Successor::Faster => faster.replacements(slot),
            Successor::MoreReliable => {
                self.with_spares_better_than(host, occupancy.clone()).replacements(slot)
            }
        };
        let leaving = leavers.iter().map(|&host| (host, Successor::Any));
        let unreliable = self.unreliable.iter().filter(|&&host| view.participates(host));
        let unreliable = unreliable.map(|&host| (host, Successor::MoreReliable));
        for (host, wanted) in leaving.chain(suspects).chain(unreliable) {
            let slot = assignments.host(host).slot();
            if let Some(slot) = slot
                && view.needs_group(host) == NeedsGroup::ToCompute
                && !assignments.replacements().contains_key(&slot)
                && let moves = best_for(host, slot, wanted)
                && !moves.is_empty()
                && moves.iter().all(|to| !self.is_working(slot) || view.can_prepare_alone(to))
                && moves.iter().all(|to| copies.release(to.host, Some(to.slot.rank)))
            {
                membership.replacements.extend(moves.iter().map(|to| (to.slot, Some(to.host))));
                return;
            }
        }
        // A leaving host stays until the participants of its rank have the state, because its
        // successor may still have to fetch the last reduced gradient from it.
        let has_caught_up = |rank| {
            let working = view.run_state.participants().iter();
            let mut lane = working.filter_map(|group| assignments.holder(Slot { group, rank }));
            lane.all(|host| view.has_copy(host))
        };
        // No group works during a pause, but the run may need this one to go on. One host goes at a
        // time, because all would count on the same spare.
        let has_quorum = !view.is_paused() || leavers.is_empty() || has_quorum_of_stayers(view);
        let mut has_taken_spare = false;
        let mut can_do_without = |host, slot| {
            let is_replaceable =
                || !has_taken_spare && !self.successors(&occupancy, slot).is_empty();
            let is_needless = has_quorum || self.must_go(host);
            let takes_spare = !is_needless && is_replaceable();
            has_taken_spare |= takes_spare;
            is_needless || takes_spare
        };
        membership.dismissed.extend(leavers.iter().copied().filter(|&host| {
            let slot = assignments.host(host).slot();
            slot.is_none_or(|slot| !self.is_working(slot) && can_do_without(host, slot))
                && view.copy(host).is_none_or(has_caught_up)
                && copies.release(host, None)
        }));
    }

    /// Whether a leaving host is gone, or will be whatever the run needs.
    fn must_go(&self, host: HostId) -> bool {
        let view = self.view;
        view.run_state.assignments().host(host).is_forced_out
            || view.session(host).report.leaving
            || view.presence(host) == Presence::Closed && !self.expects_returns
    }

    /// The moves that would make this slot's group whole again if its holder were gone.
    fn successors(&self, occupancy: &Occupancy, slot: Slot) -> Vec<Move> {
        let mut occupancy = occupancy.clone();
        occupancy.training = self.view.run_state.spec().group_ids().collect::<GroupSet>();
        occupancy.training.remove(slot.group);
        occupancy.fail(slot);
        occupancy.fill()
    }

    /// Takes out the group of a leaving host whose successor cannot prepare while that group trains.
    /// At the quorum the run then pauses until the successor has the state from another group.
    pub fn hand_over_in_a_pause(&self, unreplaced: &GroupSet, membership: &mut Membership) {
        let (view, assignments) = (self.view, self.view.run_state.assignments());
        if membership.participants.len() < 2 || !membership.moves.is_empty() {
            return;
        }
        if let Some(slot) = stuck_handover(view) {
            return membership.participants.remove(slot.group);
        }
        let groups = unreplaced.iter().filter(|&it| membership.participants.contains(it));
        let mut slots = groups.flat_map(|it| view.run_state.spec().members(it));
        let needs_group = |it| view.needs_group(it) != NeedsGroup::ToCompute;
        let occupancy = LazyCell::new(|| self.without_leaving_spares());
        let moves = slots.find_map(|slot| {
            assignments.holder(slot).filter(|&it| view.is_leaving(it) && needs_group(it))?;
            Some(occupancy.replacements(slot)).filter(|moves| !moves.is_empty())
        });
        drop(slots);
        for Move { host, slot } in moves.into_iter().flatten() {
            membership.participants.remove(slot.group);
            membership.replacements.push((slot, Some(host)));
        }
    }

    /// Whether the lane can do without this host's state. If not, the host keeps its slot, because
    /// a new leader would not know that a silent spare has a copy. One whose trainer hangs can still
    /// say so, and serve its successor.
    fn is_dispensable(&self, copies: &Copies, host: HostId, rank: Rank) -> bool {
        let view = self.view;
        let is_hung = view.run_state.assignments().host(host).blamed == Some(Cause::Hung);
        view.run_state.is_loading()
            || copies.has_other(rank, host)
            || view.is_alive(host) && (!view.has_copy(host) || is_hung && view.is_current(host))
    }

    /// Whether a stop has only its save left to do, or the restore that must come before it.
    fn is_stopping(&self) -> bool {
        let run_state = self.view.run_state;
        run_state.phase() == Phase::Stopping
            || run_state.hold().is_some_and(|it| it.then_stop)
                && run_state.position() < run_state.committed()
    }

    /// Whether a leaving host may still get a slot. A stop may need every host for a last restore.
    /// And a run below its quorum cannot complete the save that the host itself waits for.
    fn is_kept_at_work(&self, host: HostId) -> bool {
        match self.view.run_state.phase() {
            _ if self.is_stopping() => true,
            Phase::Starting | Phase::BelowQuorum | Phase::Loading(_) => {
                self.leavers.is_waiting(self.view, host) && !self.view.is_tied_for_good(host)
            }
            _ => false,
        }
    }

    fn occupancy(&self) -> Occupancy<'_> {
        let (grace, copies) = (replacement_timeout(self.view), &Copies::of(self.view));
        let health = |host, slot: Slot| {
            Some(match self.health(host, slot, grace) {
                Health::Failed if !self.is_dispensable(copies, host, slot.rank) => Health::Suspect,
                health => health,
            })
        };
        self.occupancy_with(health, |_| true)
    }

    /// Leaves out the holders that have no `health`, and the spares that are not wanted.
    fn occupancy_with(
        &self,
        health: impl Fn(HostId, Slot) -> Option<Health>,
        is_wanted: fn(&HostRecord) -> bool,
    ) -> Occupancy<'_> {
        let (view, run_state) = (self.view, self.view.run_state);
        let (spec, assignments) = (run_state.spec(), run_state.assignments());
        let assigned = || assignments.hosts().filter(|(_, record)| record.slot().is_some());

        let occupant = |slot: Slot| {
            let host = assignments.holder(slot)?;
            let health = health(host, slot)?;
            let &HostRecord { domain, machine, .. } = assignments.host(host);
            Some(Occupant { host, domain, machine, health })
        };
        // A process that was built for one rank starts over for another, which ends its drain. So
        // the hosts that start over with its successor get their time first. A plain crash has none.
        let is_setting_up = |host| {
            view.session(host).report.restarting
                || view.is_alive(host) && view.holding(host).is_none()
        };
        let has_new_holder = LazyCell::new(|| assigned().any(|(host, _)| is_setting_up(host)));
        let is_too_soon = |host| {
            run_state.phase() == Phase::BelowQuorum
                && spec.hosts_per_group > 1
                && view.session(host).report.built.is_some()
                && view.now < view.timing().round_began_at + Timeouts::RESTART_WAIT_MAX
                && *has_new_holder
        };
        let idle = assignments.unassigned().filter(|&(host, record)| {
            record.role == Role::Spare
                && is_wanted(record)
                && !view.is_kept_out(host)
                && view.is_alive(host)
                && !view.is_quarantined(host)
                && (!view.is_leaving(host) || self.is_kept_at_work(host) && !is_too_soon(host))
                && !view.session(host).report.deaf
                && !view.ties(host).are_made()
                && !is_busy(view, host)
        });
        let rank_of = self.reliability.ranking(view);
        let spares = idle.map(|(host, record)| Spare {
            host,
            domain: record.domain,
            machine: record.machine,
            placement_hint: record.placement_hint,
            holds: view.holding(host).filter(|h| h.step == run_state.position()).map(|h| h.rank),
            failure_count: rank_of(host),
        });
        // Once segments have been repacked, following a late host's placement hint could put two
        // domains in one segment.
        let is_displaced = |(_, record): (_, &HostRecord)| {
            record.placement_hint != PlacementHint::Any
                && record.slot().map(PlacementHint::Slot) != Some(record.placement_hint)
        };
        let starting_up = self.starting_up && (spec.borrow_spares || !assigned().any(is_displaced));
        let (assigned_slots, spares) = (spec.slots().map(occupant).collect(), spares.collect());
        let training = run_state.participants().clone();
        let hosts_per_block = run_state.hosts_per_block();
        let zones = assignments.hosts().map(|(_, record)| record.zone.as_str()).collect();
        Occupancy { spec, hosts_per_block, assigned_slots, spares, zones, training, starting_up }
            .without_unreliable_spares()
    }

    /// Whether a silent host would be back no sooner than a spare. A spare is warm unless the model is
    /// built for a rank, and a host that sleeps through a second commit needs the whole state too.
    fn is_no_sooner_than_a_spare(&self, host: HostId) -> bool {
        let (view, timing) = (self.view, self.view.timing());
        view.session(host).report.built.is_none()
            && view.presence(host) != Presence::Awaited
            && !(view.is_paused() || self.expects_returns)
            && view.silent_for(host) > timing.step.get().max(timing.blocking_timeout)
    }

    fn health(&self, host: HostId, slot: Slot, grace: Duration) -> Health {
        if self.is_working(slot) {
            return Health::Healthy;
        }
        let view = self.view;
        let (session, record) = (view.session(host), view.run_state.assignments().host(host));
        let is_muted = || view.is_muted(host) || view.is_behind_former_relay(host);
        let grace = || if is_muted() { grace * 3 } else { grace };
        let is_stuck = |it: &Suspicion| it.fault.host == host && it.is_lasting();
        // A paused run needs every host, so it has no quarantine.
        let kept_out_until =
            || if view.is_paused() { session.quarantine.0 } else { view.quarantined_until(host) };
        match view.presence(host) {
            // At the end of an outage, a connection may deliver its backlog and then close although
            // its host is alive.
            Presence::Closed | Presence::Silent if self.expects_returns => Health::Suspect,
            // A spare would have to start over too, and the hosts would displace each other without
            // end. An unfit host would only bring its fault back, and one whose passes failed has
            // no rank that a spare would have to be built for.
            Presence::Closed | Presence::Silent
                if view.is_restarting(host)
                    && !record.is_unfit()
                    && !(record.blamed == Some(Cause::PassFailed)
                        && view.needs_group(host) == NeedsGroup::ToCompute)
                    && view.silent_for(host) < view.time_to_restart(host) =>
            {
                Health::Suspect
            }
            Presence::Closed if domains::is_awaited(view, host, slot) => Health::Suspect,
            Presence::Closed => Health::Failed,
            Presence::Silent if view.silent_for(host) > grace() => Health::Failed,
            _ if record.blamed == Some(Cause::Silent)
                && !is_muted()
                && self.is_no_sooner_than_a_spare(host) =>
            {
                Health::Failed
            }
            Presence::Silent | Presence::Awaited => Health::Suspect,
            // The loss of a rank would abort the collectives of an evaluation that may yet finish.
            Presence::Alive
                if session.report.activity.phase == HostPhase::UserCode
                    && view.needs_group(host) != NeedsGroup::ToCompute
                    && !self.suspicions.iter().any(is_stuck) =>
            {
                Health::Healthy
            }
            // If no spare has replaced an unfit host soon after its quarantine ends, it gets
            // another chance.
            Presence::Alive
                if record.is_unfit()
                    && !record.is_blamed_for_slowness()
                    && view.now < kept_out_until() + grace() =>
            {
                Health::Failed
            }
            // Its group need not stay out while its disk is being emptied.
            Presence::Alive
                if self.leavers.is_waiting(view, host) && !self.is_kept_at_work(host) =>
            {
                Health::Failed
            }
            Presence::Alive if self.suspicions.iter().any(is_stuck) => Health::Failed,
            Presence::Alive if view.gives_way_to_spare(host) => Health::Failed,
            Presence::Alive => Health::Healthy,
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::BuiltModel;

    use super::*;
    use crate::{
        leader::{
            LinkId, Session,
            membership::leavers::DiskUse,
            testing::{Cluster, NOW, identity, ms},
        },
        run_state::{Cause, Entry},
    };

    /// It could otherwise be a spare and a failed holder at once, and two such hosts would displace
    /// each other without end.
    #[test]
    fn a_host_whose_drain_a_restart_has_cancelled_is_healthy_at_once() {
        let mut cluster = Cluster::new();
        cluster.evict(&[7], None);
        let host = cluster.host("g7r0");
        cluster.leader.membership.leavers.waiting.insert(host, (NOW, DiskUse::Unknown));
        let scheduler = Scheduler {
            view: cluster.leader.view(NOW, &cluster.run_state),
            suspicions: &[],
            leavers: &cluster.leader.membership.leavers,
            reliability: &cluster.leader.membership.reliability,
            unreliable: &[],
            starting_up: false,
            expects_returns: false,
        };
        assert_eq!(scheduler.health(host, cluster.slot(host), ms(1000)), Health::Healthy);
    }

    fn dismissed(cluster: &Cluster) -> Vec<HostId> {
        let mut membership = Membership::of(&cluster.run_state);
        let view = cluster.leader.view(NOW, &cluster.run_state);
        cluster
            .leader
            .membership
            .scheduler(view, &[], &cluster.leader.recovery)
            .schedule(&mut membership);
        membership.dismissed
    }

    /// Nothing would start it again, so the run would stay below its quorum.
    #[test]
    fn a_pause_lets_a_drained_host_go_only_if_a_quorum_is_left_without_it() {
        for (lost, goes) in [(21..24, true), (18..24, false)] {
            let mut cluster = Cluster::new();
            let (host, name) = (cluster.host("g0r0"), "h0 stays because the quorum needs");
            cluster.append(Entry::Drain(host));
            cluster.evict(&[5, 6, 7], None);
            lost.for_each(|it| cluster.leader.shared.hosts[HostId(it)].closed = true);
            assert_eq!(dismissed(&cluster) == [host], goes);
            let warnings = cluster.leader.warnings(NOW, &cluster.run_state);
            assert_eq!(warnings.iter().any(|it| it.starts_with(name)), !goes);
            cluster.append(Entry::ForceOut(host));
            assert_eq!(dismissed(&cluster), [host]);
        }
    }

    /// It would have to start over for that slot, which cancels its drain.
    #[test]
    fn a_drained_host_leaves_the_slot_of_a_mate_that_starts_over_with_its_successor() {
        // Whether the successor is still setting up; the pause so far; whether the slot is taken.
        for (is_new, paused_s, takes) in [(true, 2, false), (true, 61, true), (false, 2, true)] {
            let mut cluster = Cluster::new();
            let (drained, mate) = (cluster.host("g7r0"), cluster.host("g7r1"));
            let (slot, successor) = (cluster.slot(drained), HostId(24));
            cluster.append(Entry::Drain(drained));
            cluster.evict(&[5, 6, 7], None);
            cluster.append(Entry::Join { hosts: vec![identity(24)], model: None });
            let moves = vec![Move { host: successor, slot }];
            let membership = Membership { moves, ..Membership::default() };
            let generation = cluster.run_state.generation();
            cluster.append(Entry::Reconfigure { generation, membership });
            let mut session = Session::awaited(NOW);
            session.link = Some(LinkId(0));
            session.report.holding = cluster.session("g0r0").report.holding.filter(|_| !is_new);
            cluster.leader.shared.hosts.sessions_mut().push(session);
            cluster.leader.shared.hosts[drained].report.built = Some(BuiltModel::default());
            cluster.leader.membership.leavers.wait(NOW, drained, DiskUse::Unknown);
            cluster.leader.shared.hosts[mate].closed = true;
            cluster.timing().round_began_at = NOW - ms(1000 * paused_s);

            let mut membership = Membership::of(&cluster.run_state);
            let view = cluster.leader.view(NOW, &cluster.run_state);
            cluster
                .leader
                .membership
                .scheduler(view, &[], &cluster.leader.recovery)
                .schedule(&mut membership);
            assert_eq!(membership.moves.iter().any(|to| to.host == drained), takes);
        }
    }

    /// All ranks start over after the probe of a set-up, and so does the one that it has named.
    #[test]
    fn a_blamed_host_that_announces_a_restart_makes_way_for_a_spare() {
        let mut cluster = Cluster::new();
        cluster.evict(&[7], Some(("g7r0", Cause::Unreachable)));
        let health = |cluster: &Cluster| {
            let host = cluster.host("g7r0");
            let scheduler = Scheduler {
                view: cluster.leader.view(NOW, &cluster.run_state),
                suspicions: &[],
                leavers: &cluster.leader.membership.leavers,
                reliability: &cluster.leader.membership.reliability,
                unreliable: &[],
                starting_up: false,
                expects_returns: false,
            };
            scheduler.health(host, cluster.slot(host), ms(1000))
        };
        cluster.session("g7r0").quarantine = (NOW + ms(1000), 1);
        assert_eq!(health(&cluster), Health::Failed);
        let session = cluster.session("g7r0");
        (session.closed, session.report.restarting) = (true, true);
        assert_eq!(health(&cluster), Health::Failed);
    }

    /// Otherwise its group would need two spares for one vacant slot, and the run would wait.
    #[test]
    fn an_unfit_host_that_no_spare_has_replaced_counts_as_healthy_once_the_run_is_paused() {
        for (evicted, expected) in [(&[7][..], Health::Failed), (&[5, 6, 7], Health::Healthy)] {
            let mut cluster = Cluster::new();
            cluster.evict(evicted, Some(("g7r0", Cause::Hung)));
            cluster.session("g7r0").quarantine = (NOW - ms(5000), 64);
            let scheduler = Scheduler {
                view: cluster.leader.view(NOW, &cluster.run_state),
                suspicions: &[],
                leavers: &cluster.leader.membership.leavers,
                reliability: &cluster.leader.membership.reliability,
                unreliable: &[],
                starting_up: false,
                expects_returns: false,
            };
            let host = cluster.host("g7r0");
            assert_eq!(scheduler.health(host, cluster.slot(host), ms(1000)), expected);
        }
    }
}
