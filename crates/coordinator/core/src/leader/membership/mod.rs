//! Which host has which slot, and which groups take part in the next step.
//!
//! A rejoin begins in [`Roster::propose`], which gives a spare the slot. `rendezvous` calls its group
//! together, and `transfers` decides how that gets the state. `pacing` slows the run down if
//! the group cannot catch up otherwise. The rejoin ends in [`Roster::next_step`], which
//! adds each group that has the current state to the participants.

mod cordoned;
mod departures;
mod domains;
mod leavers;
mod pacing;
mod reliability;
mod rendezvous;
mod restarts;
mod scheduling;
mod set_ups;
mod strays;
mod transfers;

use spareline_protocol::{Digest, GroupId, GroupSet};

pub(super) use self::{
    departures::check_drain,
    rendezvous::start_rendezvous,
    restarts::{can_start_over, start_over},
};
use self::{
    leavers::Leavers, pacing::Pacing, reliability::Reliability, scheduling::Scheduler,
    transfers::Transfers,
};
use super::{
    View,
    context::Context,
    faults::{
        Faults,
        detector::Suspicion,
        response::{ready_replacements, reconfigure, release_before_kill},
    },
    recovery::Recovery,
};
use crate::run_state::{DeferredSkip, Entry, Membership, TransferProgress};

#[derive(Default)]
pub(super) struct Roster {
    transfers: Transfers,
    pacing: Pacing,
    leavers: Leavers,
    cordoned: cordoned::Cordoned,
    reliability: Reliability,
    set_ups: set_ups::SetUps,
    /// The groups with a host that wants to leave and has no replacement.
    unreplaced: GroupSet,
}

impl Roster {
    /// Gives vacant slots to spares, and prepares replacements for hosts that are to leave.
    pub fn propose(
        &mut self,
        cx: &mut Context,
        suspicions: &[Suspicion],
        recovery: &Recovery,
    ) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        let view = cx.view();
        let mut membership = Membership::of(run_state);
        let unreliable = &self.reliability.unreliable_holders(view);
        Scheduler { unreliable, ..self.scheduler(view, suspicions, recovery) }
            .schedule(&mut membership);
        let leavers = std::mem::take(&mut membership.dismissed);
        membership.dismissed = self.leavers.release_disks(cx, leavers);
        if !membership.dismissed.is_empty() {
            cx.storage.note_going(&membership.dismissed);
            return Some(reconfigure(run_state, membership));
        }
        if membership.moves.len() + membership.replacements.len() == 0 {
            let mut cordoned = std::mem::take(&mut self.cordoned);
            cordoned.propose(&self.scheduler(cx.view(), suspicions, recovery), &mut membership);
            self.cordoned = cordoned;
        }
        if membership.moves.len() + membership.replacements.len() > 0 {
            let moves = membership.moves.iter().map(|to| (to.host, to.slot));
            let replacements =
                membership.replacements.iter().filter_map(|&(slot, host)| Some((host?, slot)));
            let moves: Vec<_> = moves.chain(replacements).collect();
            let may_move = cx.with_cluster(|checkpoint_manager, cluster| {
                checkpoint_manager.may_move(now, cluster, &moves)
            });
            return may_move.then(|| reconfigure(run_state, membership));
        }
        self.unreplaced =
            unreplaced(cx.view()).filter(|&it| run_state.participants().contains(it)).collect();
        None
    }

    /// At the start of a run, gives vacant slots to new hosts without a look at those that have theirs.
    pub fn place_arrivals(&self, view: View, recovery: &Recovery) -> Option<Entry> {
        let moves = self.scheduler(view, &[], recovery).place_arrivals();
        let membership = Membership { moves, ..Membership::of(view.run_state) };
        (!membership.moves.is_empty()).then(|| reconfigure(view.run_state, membership))
    }

    /// The entry that begins or cancels a transfer of the state.
    pub fn propose_transfer(&mut self, view: View) -> Option<Entry> {
        self.transfers.decide(view)
    }

    /// Whether the commit is put off for the reports of a transfer's receivers, or for a group that lags.
    pub fn delays_commit(&mut self, view: View) -> bool {
        self.transfers.delays_commit(view, view.votes()) || self.pacing.delays_commit(view)
    }

    /// Who rejoins, leaves or is replaced at the commit that has these digests.
    pub fn next_step(
        &self,
        view: View,
        digests: &[Digest],
        faults: &Faults,
        recovery: &Recovery,
    ) -> Membership {
        let mut membership = Self::with_arrivals(view, digests);
        let swap_for = |slot| self.scheduler(view, &[], recovery).swap_for(slot);
        faults.evict_at_commit(view, swap_for, &mut membership);
        self.release_leavers(view, recovery, &mut membership);
        release_for_long_meetings(view, &mut membership);
        membership
    }

    /// The same at the retry of a step that no disk takes, whose commit may never come.
    pub fn next_try(&self, view: View, digests: &[Digest], recovery: &Recovery) -> Membership {
        let mut membership = Self::with_arrivals(view, digests);
        // Without a commit, these would only try their bad batches again.
        let deferred = view.run_state.reviews().deferred.iter();
        deferred.for_each(|it| membership.participants.remove(it.check.of));
        release_before_kill(view, &mut membership);
        self.release_leavers(view, recovery, &mut membership);
        membership
    }

    /// Adds the groups and the replacements that have the state with these digests.
    fn with_arrivals(view: View, digests: &[Digest]) -> Membership {
        let run_state = view.run_state;
        let agrees = |host| {
            view.holding(host)
                .is_some_and(|held| digests.get(held.rank.index()) == Some(&held.digest))
        };

        let mut membership = Membership::of(run_state);
        membership.participants.extend(view.absent_groups().filter(|&group| {
            // A deferred skip takes effect at the commit after the one of its own step.
            let is_due =
                |it: &DeferredSkip| it.check.of != group || it.step <= run_state.position();
            view.is_group_ready(group)
                && run_state.reviews().deferred.iter().all(is_due)
                && view.members(group).all(|host| agrees(host) && !view.is_leaving(host))
        }));
        let ready = ready_replacements(view).filter(|it| it.iter().all(|to| agrees(to.host)));
        // A replacement that came only during this round may be unable to fetch its sum.
        let ready = ready.filter(|_| !view.votes().is_sum_partial());
        membership.moves = ready.flatten().collect();
        membership
    }

    fn release_leavers(&self, view: View, recovery: &Recovery, membership: &mut Membership) {
        // If a host wants to leave and has no replacement, its group leaves the participants, as
        // long as a quorum remains. It trains on while it backs up the last copy of a rank.
        let mut still_unreplaced: GroupSet = unreplaced(view).collect();
        let backups = departures::backups(view, view.timing().step.get() * 2);
        backups
            .into_iter()
            .filter_map(|it| view.group(it))
            .for_each(|it| still_unreplaced.remove(it));
        for group in self.unreplaced.iter() {
            if still_unreplaced.contains(group) && membership.participants.len() > view.quorum() {
                membership.participants.remove(group);
            }
        }
        self.scheduler(view, &[], recovery).hand_over_in_a_pause(&self.unreplaced, membership);
        self.cordoned.at_commit(&self.scheduler(view, &[], recovery), membership);
    }

    /// What a commit with these participants for the next step says about the transfer.
    pub fn transfer_at_commit(&mut self, view: View, next: &GroupSet) -> TransferProgress {
        self.transfers.on_commit(view, view.votes(), next)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.leavers.prune(cx.view());
        self.reliability.observe(cx.view());
        self.pacing.observe(cx.view());
        cx.hosts.timing.paced = self.pacing.waited();
        restarts::restart_broken_groups(cx, &mut self.set_ups);
        rendezvous::recall_to_transfers(cx, &mut self.transfers, &self.pacing);
        rendezvous::start_resyncs(cx, &self.transfers);
        start_rendezvous(cx);
    }

    /// Forgets what is known of groups, since they may be gone.
    pub fn on_resize(&mut self) {
        (self.unreplaced, self.pacing) = Default::default();
    }

    /// Describes each return that does not advance.
    pub fn stuck_returns(&self, view: View) -> Vec<String> {
        self.pacing.warnings(view)
    }

    pub fn warnings(&self, view: View) -> Vec<String> {
        let mut warnings = self.leavers.warnings(view.run_state);
        warnings.extend(leavers::quorum_warnings(view));
        warnings.extend(leavers::lone_group_warning(view));
        warnings.extend(cordoned::warnings(view));
        warnings.extend(self.stuck_returns(view));
        warnings
    }

    fn scheduler<'a>(
        &'a self,
        view: View<'a>,
        suspicions: &'a [Suspicion],
        recovery: &Recovery,
    ) -> Scheduler<'a> {
        Scheduler {
            view,
            suspicions,
            leavers: &self.leavers,
            reliability: &self.reliability,
            unreliable: &[],
            starting_up: recovery.is_starting_up(view),
            expects_returns: recovery.expects_returns(view.now),
        }
    }
}

/// The group of each host that wants to leave, and for whose slot no replacement is preparing.
fn unreplaced(view: View) -> impl Iterator<Item = GroupId> {
    let assignments = view.run_state.assignments();
    let slots = view.leavers().into_iter().filter_map(|host| assignments.host(host).slot());
    slots.filter(|slot| !assignments.replacements().contains_key(slot)).map(|slot| slot.group)
}

/// Takes out a group that swaps a slow host, if all would wait too long for its ranks to warm up together.
/// A planned move, such as a drain, keeps its group in the step.
fn release_for_long_meetings(view: View, membership: &mut Membership) {
    let is_blamed = |&host: &_| membership.faults.iter().any(|it| it.host == host);
    let holder = |slot| view.run_state.assignments().holder(slot).filter(is_blamed);
    let holders = membership.moves.iter().filter_map(|to| holder(to.slot));
    for group in holders.filter(|&it| !view.can_meet_in_step(it)).filter_map(|it| view.group(it)) {
        if membership.participants.len() > view.quorum() {
            membership.participants.remove(group);
        }
    }
}
