//! Finds the groups of tied processes whose set-up stands still, as it does once a GPU has hung.
//!
//! A rank that compiles may rightly take very long. But if every rank waits, for a mate or for its own
//! GPU, none is doing that. Nothing shows whose fault it is, so all start over, and nobody is blamed. A GPU
//! that is still hung then keeps its new process from joining.

use std::collections::BTreeMap;

use spareline_protocol::{Blocker, GroupId, HostPhase, Now, Rank};

use crate::leader::{View, hosts::timing::median};

/// One wait may take this many times as long as the other groups' whole set-up, and twice that each time.
const SET_UP_FACTOR: u32 = 3;
const DOUBLINGS_MAX: u32 = 8;

#[derive(Default)]
pub(super) struct SetUps(BTreeMap<GroupId, SetUp>);

#[derive(Default)]
struct SetUp {
    /// The count of collectives at which all ranks wait, and since when.
    standstill: Option<(u32, Now)>,
    /// How often it was given up since the group last worked.
    given_up: u32,
}

impl SetUps {
    pub fn observe(&mut self, view: View) {
        self.0.retain(|&group, _| view.absent_groups().any(|it| it == group));
        for group in view.absent_groups() {
            let known = &mut self.0.entry(group).or_default().standstill;
            *known = standstill_at(view, group)
                .map(|count| known.filter(|it| it.0 == count).unwrap_or((count, view.now)));
        }
    }

    pub fn is_stuck(&self, view: View, group: GroupId) -> bool {
        let Some(&SetUp { standstill: Some((_, since)), given_up }) = self.0.get(&group) else {
            return false;
        };
        let peers = view.run_state.assignments().lane_hosts(Rank(0));
        let peers = peers.map(|it| view.activity(it)).filter(|it| it.phase != HostPhase::Init);
        median(peers.filter_map(|it| it.times.get(HostPhase::Init))).is_some_and(|took| {
            let limit = took * SET_UP_FACTOR + view.timeouts().stall;
            view.now > since + limit * (1 << given_up.min(DOUBLINGS_MAX))
        })
    }

    /// The group's processes have been told to start over.
    pub fn note_restart(&mut self, view: View, group: GroupId) {
        if self.is_stuck(view, group) {
            let set_up = self.0.entry(group).or_default();
            *set_up = SetUp { standstill: None, given_up: set_up.given_up + 1 };
        }
    }
}

/// The most collectives that a rank has ended, if some ranks are in their set-up and all of those wait.
fn standstill_at(view: View, group: GroupId) -> Option<u32> {
    let is_there = |host| view.is_alive(host) && view.ties(host).are_made();
    let ranks = || {
        let all = view.speakers(group).map(|it| view.session(it).report.activity);
        all.filter(|it| {
            matches!(it.phase, HostPhase::Init | HostPhase::UserCode | HostPhase::LoadBatch)
        })
    };
    let waits = view.speakers(group).all(|it| is_there(it) && !view.session(it).told.start_over)
        && ranks()
            .all(|it| (it.phase, it.waits_for) == (HostPhase::Init, Some(Blocker::Collective)));
    ranks().map(|it| it.collectives).max().filter(|_| waits)
}
