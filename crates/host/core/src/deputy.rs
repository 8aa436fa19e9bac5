//! This host's part in [a step's hook](spareline_protocol::Owed), which runs once in each process.
//!
//! A host of the main group tells its lane's deputies when its script has left the hook. That message
//! is all that a step without a fault needs. If it is lost, or the main group is, the log answers:
//!
//! ```text
//! g0, the main group     g1, a deputy             the log
//! exports, and dies      asks, and waits
//!                                                 evicts g0
//!                        reports that it waits
//!                                                 makes g1 the owner
//!                        exports
//! ```

use spareline_protocol::{
    FollowUp, GroupId, Hook, HookReport, PeerMessage, Rank, RestoreId, Slot, Step, StepRecord,
};

use super::{
    io::{Effect, Turn},
    view::ClusterView,
};

#[derive(Debug, Default)]
pub struct Hooks {
    /// A trainer without a hook is never a deputy.
    has_hook: bool,
    /// The host's part in the latest commit, if it has one.
    part: Option<Part>,
    /// The latest step whose hook an owner has finished, and in which lane.
    finished: Option<(Step, Rank)>,
    /// See [`FollowUp::hooked`].
    hooked: Step,
    /// The lane in which the host has met the latest commit.
    lane: Option<Rank>,
    /// The latest commit, if the script has said that the work in its hook is lost.
    lost: Option<Step>,
    /// Whether the script waits for its turn, and has done so for longer than a heartbeat.
    is_waiting: bool,
    /// What the trainer has been told.
    told: Option<(Step, Turn)>,
}

#[derive(Debug)]
struct Part {
    at: (RestoreId, Step),
    /// The slot and the version of its group. An evicted deputy is one no longer, but an evicted
    /// owner may yet finish.
    place: Option<(Slot, u64)>,
    /// Empty for a deputy.
    deputies: Vec<GroupId>,
    /// Whether the host is in the main group, or the log has made its group the owner in time.
    has_turn: bool,
    /// See [`HookReport::Open::goes_by_log`].
    goes_by_log: bool,
    has_left: bool,
}

impl Hooks {
    pub fn on_script(&mut self, has_hook: bool) {
        self.has_hook = has_hook;
    }

    /// `voted_as` is the slot in which the host has voted for the step.
    pub fn on_commit(&mut self, view: &ClusterView, commit: &StepRecord, voted_as: Option<Slot>) {
        self.lost = None;
        self.lane = voted_as.or(view.slot()).map(|it| it.rank).or(self.lane);
        let own = view.member_of().filter(|_| self.has_hook);
        let is_main = own.is_some() && [commit.main_group, voted_as.map(|it| it.group)] == [own; 2];
        let is_deputy = commit.deputies().any(|it| Some(it) == own);
        self.part = (is_main || is_deputy).then(|| Part {
            at: (commit.restore, commit.step),
            place: view.held_slot(),
            deputies: commit.deputies().filter(|_| is_main).collect(),
            has_turn: is_main,
            goes_by_log: false,
            has_left: false,
        });
    }

    /// The script has left its hook for this step.
    pub fn on_left(
        &mut self,
        view: &ClusterView,
        step: Step,
        is_main: bool,
        out: &mut Vec<Effect>,
    ) {
        if is_main {
            self.hooked = step;
        }
        let Some(part) = self.part.as_mut().filter(|it| it.at.1 == step) else { return };
        part.has_left = true;
        let peers = part.deputies.iter().filter_map(|&it| view.lane_peer(it));
        out.extend(peers.map(|peer| Effect::message(peer, PeerMessage::HookFinished(step))));
    }

    pub fn on_lost(&mut self, step: Step) {
        self.lost = Some(step);
    }

    /// The main group's message may come before the news of the commit.
    pub fn on_finished(&mut self, view: &ClusterView, step: Step) {
        if !self.part.as_ref().is_some_and(|it| it.at.1 == step && it.goes_by_log) {
            self.finished = self.finished.max(in_lane(view, step));
        }
    }

    /// Tells the trainer of its turn. `waited` is for how long the script has been asking for it.
    ///
    /// Returns whether the leader should have a report before the next heartbeat.
    pub fn review(
        &mut self,
        view: &ClusterView,
        is_running: bool,
        waited: Option<std::time::Duration>,
        out: &mut Vec<Effect>,
    ) -> bool {
        if !self.has_hook {
            return false;
        }
        let before = self.report();
        // Each rank has its own work in the hook, so that of an earlier rank does not count.
        if self.lane.zip(view.slot()).is_some_and(|(lane, slot)| lane != slot.rank) {
            self.hooked = Step::default();
        }
        let (step, owed) = (view.last_committed(), view.round.owed);
        self.part.take_if(|it| {
            let is_moved = it.place.map(|it| it.0) != view.slot();
            let is_evicted = it.place != view.held_slot();
            it.at != (view.round.restore, step) || is_moved || is_evicted && !it.has_turn
        });
        if let (Some(part), Some(owed)) = (&mut self.part, owed) {
            let is_handed_on = owed.handovers > 0;
            part.goes_by_log |= view.is_paused() || owed.owner.is_none() || is_handed_on;
            part.has_turn |=
                is_handed_on && owed.hook == Hook::Open && owed.owner == view.member_of();
        }
        let part = self.part.as_ref();
        if part.is_some_and(|it| it.has_turn && it.has_left) {
            (self.hooked, self.finished) = (step, in_lane(view, step));
        }
        let is_finished = self.finished.is_some() && self.finished == in_lane(view, step);
        let turn = match (part, owed.map(|it| it.hook)) {
            (Some(Part { has_turn: true, has_left: false, .. }), _) => Turn::Take,
            (_, hook) if is_finished || hook == Some(Hook::Finished) => Turn::Finished,
            (Some(_), Some(Hook::Open)) if is_running => Turn::Wait,
            _ => Turn::Pass,
        };
        let is_long = |it| it > view.heartbeat() || part.is_some_and(|it| it.goes_by_log);
        self.is_waiting = turn == Turn::Wait && waited.is_some_and(is_long);
        if self.told.replace((step, turn)) != self.told {
            out.push(Effect::Turn(step, turn));
        }
        before != self.report()
    }

    /// Adds what the host knows of the hook.
    pub fn complete(&self, report: FollowUp) -> FollowUp {
        FollowUp { hooked: self.hooked, hook: self.report(), ..report }
    }

    /// A deputy says nothing in a step without a fault, so that its lead can speak for it.
    fn report(&self) -> Option<(Step, HookReport)> {
        if let Some(step) = self.lost {
            return Some((step, HookReport::Lost));
        }
        let Part { at: (_, step), place, has_turn, goes_by_log, .. } = *self.part.as_ref()?;
        let is_waiting = self.is_waiting;
        if place.is_some_and(|it| self.finished == Some((step, it.0.rank))) {
            goes_by_log.then_some((step, HookReport::Finished))
        } else {
            let is_news = is_waiting || goes_by_log && !has_turn;
            is_news.then_some((step, HookReport::Open { is_waiting, goes_by_log }))
        }
    }
}

fn in_lane(view: &ClusterView, step: Step) -> Option<(Step, Rank)> {
    view.slot().map(|it| (step, it.rank))
}
