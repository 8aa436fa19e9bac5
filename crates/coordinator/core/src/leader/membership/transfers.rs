//! Decides how a group that lacks the state gets it: by a transfer, or by a resync in chunks.
//!
//! A group whose trainers have their own network meets and warms up without the state, however long
//! that takes. It then gets the state and the step's sum in one round, whose commit admits it. The
//! participants wait only for that copy, and the leader cuts it short if it takes too long. Nobody
//! is blamed for that. After a second such try the group resyncs in chunks instead.
//!
//! Chunks may in turn slow the run down: see `pacing`. Whenever they have cost twice the limit of the
//! last transfer, the group is *recalled* to another transfer, which gets that much time.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Generation, GroupId, GroupSet, HostId, HostPhase, Now, Reception};

use crate::{
    leader::{View, hosts::votes::Votes, verification::review::has_new_beside_old},
    run_state::{Entry, Phase, TransferProgress},
};

/// A transfer may keep failing, and new generations may cancel it faster than it can connect.
const ATTEMPTS_MAX: u32 = 3;
/// One copy that takes too long may have met a short dip of the network, so a group gets this many.
/// They may still be a receiver's fault. After as many such returns in a row the links are taken to be
/// too slow, and returns begin in chunks for a while.
const SLOW_COPIES_MAX: u32 = 2;
const SLOW_LINKS_MEMORY: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(crate) struct Transfers {
    attempts: BTreeMap<GroupId, Attempts>,
    /// The latest transfer that `attempts` includes.
    counted: Option<Generation>,
    /// Since when the leader has been waiting for the receivers: to connect, or after the last vote
    /// to report. It is named by the transfer's generation and by whether that is due.
    waiting_since: Option<((Generation, bool), Now)>,
    /// For how many returns in a row the copies have taken too long, and when the last was given up.
    slow_copies: (u32, Now),
}

/// The transfers to one version of a group.
#[derive(Clone, Copy, Debug, Default)]
struct Attempts {
    group_version: u64,
    /// Since the latest recall, if there was one.
    begun: u32,
    too_slow: u32,
    recalls: u32,
    recalled_at: Now,
}

impl Transfers {
    /// The entry that begins a transfer, or that cancels one which cannot succeed or takes too long.
    pub fn decide(&mut self, view: View) -> Option<Entry> {
        let Some(transfer) = view.run_state.transfer() else {
            let is_due = |&group: &GroupId| {
                !self.must_resync(view, group)
                    && view.is_every_rank(group, |host| view.can_receive(host))
                    && view.members(group).any(|host| view.holding(host).is_none())
            };
            let to: GroupSet = view.absent_groups().filter(is_due).collect();
            // The check of new processes starts a generation, which would cancel a transfer.
            return (!to.is_empty() && !has_new_beside_old(view))
                .then_some(Entry::BeginTransfer(to));
        };
        // Counted before it is in the log, the last attempt would send its receivers to a resync.
        let name = view.run_state.next_generation();
        if self.counted.replace(name) != Some(name) {
            transfer.to.iter().for_each(|group| self.attempts_mut(view, group).begun += 1);
        }
        let is_overdue = if transfer.is_due {
            // The clock of a sender stands still while it connects to a peer for the first time.
            let senders = view.workers().map(|(_, host)| view.activity(host));
            let times = senders.filter(|it| it.phase == HostPhase::Transfer).map(|it| it.elapsed);
            let shortest = times.min();
            let recalls = transfer.to.iter().map(|it| self.attempts(view, it).recalls).max();
            let has_time = view.affords_wait_for_return();
            let limit = limit(view) * (1 << recalls.filter(|_| has_time).unwrap_or(0));
            if shortest.is_some_and(|time| time > limit) {
                self.on_slow_copy(view, &transfer.to);
                return Some(Entry::CancelTransfer);
            }
            shortest.is_none() && needs_standbys(view)
        } else {
            // A stream gets its position at the next exchange. Its seek has a limit of its own.
            if receivers(view).any(|host| view.activity(host).phase == HostPhase::LoadBatch) {
                self.waiting_since = None;
            }
            let limit = view.timeouts().transfer_connect + view.timing().step.get();
            let has_waited = self.waited(view) > limit;
            has_waited && !have_all(view, Reception::Connected) || needs_standbys(view)
        };
        // A transfer that fails at once has cost little, and the cause may be a sender's death.
        if is_overdue {
            self.fall_back(view);
        }
        (is_overdue || !is_possible(view)).then_some(Entry::CancelTransfer)
    }

    /// Whether the commit is put off for the receivers' reports. All has been sent by then, but
    /// they have yet to take the digest, and so nearly always come just after the last vote.
    pub fn delays_commit(&mut self, view: View, votes: &Votes) -> bool {
        view.run_state.transfer().is_some_and(|it| it.is_due)
            && votes.have_all_transferred()
            && is_possible(view)
            && !have_all(view, Reception::Complete)
            && self.waited(view) <= limit(view)
    }

    /// What a commit with these participants for the next step says about the transfer.
    pub fn on_commit(&mut self, view: View, votes: &Votes, next: &GroupSet) -> TransferProgress {
        match view.run_state.transfer() {
            Some(transfer) if transfer.is_due => {
                if votes.have_all_transferred() && transfer.to.without(next).is_empty() {
                    self.slow_copies.0 = 0;
                    return TransferProgress::Complete;
                }
                if votes.have_all_transferred() && is_possible(view) {
                    self.fall_back(view);
                }
                TransferProgress::None
            }
            _ if is_possible(view) && have_all(view, Reception::Connected) => {
                TransferProgress::Connected
            }
            _ => TransferProgress::None,
        }
    }

    /// Whether the hosts of an absent group must not wait for a transfer.
    pub fn must_resync(&self, view: View, group: GroupId) -> bool {
        let (run_state, spec) = (view.run_state, view.run_state.spec());
        if run_state.transfer().is_some_and(|it| it.to.contains(group)) {
            return false;
        }
        let Attempts { begun, recalls, recalled_at, .. } = self.attempts(view, group);
        let is_answering = recalls > 0 && view.now < recalled_at + view.heartbeat_timeout;
        // A replay may load its sums, and a pause has no round in which to transfer.
        run_state.phase() != Phase::Training
            // A transfer gets on only with commits.
            || run_state.stored_sums().lacks_disk()
            || view.resyncs_before_meeting()
            || spec.link_mbit > 0
            || spec.resync_mbit > 0
            || begun >= ATTEMPTS_MAX
            || recalls == 0 && self.are_links_slow(view)
            || run_state.transfer().is_none() && needs_standbys(view)
            // An earlier leader may have told only some of the hosts.
            || !is_answering && view.members(group).any(|it| view.has_met(it) && !view.awaits_transfer(it))
    }

    /// Whether a group whose chunks have delayed the run for so long is to await a transfer again.
    pub fn recall(&mut self, view: View, group: GroupId, delayed_for: Duration) -> bool {
        let Attempts { begun, too_slow, recalls, .. } = self.attempts(view, group);
        let was_too_slow =
            too_slow > 0 && begun >= ATTEMPTS_MAX || recalls == 0 && self.are_links_slow(view);
        let last_limit = limit(view) * (1 << recalls);
        let is_due = was_too_slow
            && last_limit < view.timeouts().late_max
            && delayed_for >= last_limit * 2
            && view.run_state.transfer().is_none();
        if is_due {
            let it = self.attempts_mut(view, group);
            (it.begun, it.recalls, it.recalled_at) = (0, recalls + 1, view.now);
        }
        is_due
    }

    fn on_slow_copy(&mut self, view: View, receivers: &GroupSet) {
        let mut has_given_up = false;
        for group in receivers.iter() {
            let it = self.attempts_mut(view, group);
            it.too_slow += 1;
            if it.too_slow >= SLOW_COPIES_MAX || it.recalls > 0 {
                (it.begun, has_given_up) = (ATTEMPTS_MAX, has_given_up || it.recalls == 0);
            }
        }
        if has_given_up {
            self.slow_copies = (self.slow_copies.0 + 1, view.now);
        }
    }

    fn are_links_slow(&self, view: View) -> bool {
        self.slow_copies.0 >= SLOW_COPIES_MAX && view.now < self.slow_copies.1 + SLOW_LINKS_MEMORY
    }

    fn attempts(&self, view: View, group: GroupId) -> Attempts {
        let group_version = view.run_state.assignments().group_version(group);
        let known = self.attempts.get(&group).filter(|it| it.group_version == group_version);
        known.copied().unwrap_or(Attempts { group_version, ..Attempts::default() })
    }

    fn attempts_mut(&mut self, view: View, group: GroupId) -> &mut Attempts {
        let current = self.attempts(view, group);
        self.attempts.entry(group).insert_entry(current).into_mut()
    }

    /// A group whose hosts have changed meanwhile has a new version, and so gets another try.
    fn fall_back(&mut self, view: View) {
        for group in view.run_state.transfer().into_iter().flat_map(|it| it.to.iter()) {
            self.attempts.entry(group).or_default().begun = ATTEMPTS_MAX;
        }
    }

    fn waited(&mut self, view: View) -> Duration {
        let is_due = view.run_state.transfer().is_some_and(|it| it.is_due);
        let what = (view.run_state.next_generation(), is_due);
        self.waiting_since.take_if(|(former, _)| *former != what);
        view.now.saturating_sub(self.waiting_since.get_or_insert((what, view.now)).1)
    }
}

/// For how long the copy may hold up a step.
fn limit(view: View) -> Duration {
    view.timeouts().transfer.max(view.timing().step.get())
}

/// At the quorum a stuck host is evicted only once another group can take over. That group cannot
/// get the state by a transfer, which follows the exchange that is stuck.
fn needs_standbys(view: View) -> bool {
    view.run_state.participants().len() <= view.quorum() && view.is_long_overdue()
}

fn receivers(view: View<'_>) -> impl Iterator<Item = HostId> + '_ {
    let groups = view.run_state.transfer().into_iter().flat_map(|it| it.to.iter());
    groups.flat_map(move |group| view.members(group))
}

fn have_all(view: View, stage: fn(Generation) -> Reception) -> bool {
    let wanted = stage(view.run_state.next_generation());
    receivers(view).all(|host| view.session(host).report.reception == wanted)
}

/// Whether there is a transfer, and nothing is known to be wrong with a receiver.
fn is_possible(view: View) -> bool {
    let failed = Reception::Failed(view.run_state.next_generation());
    let is_fit = |host| view.can_receive(host) && view.session(host).report.reception != failed;
    let transfer = view.run_state.transfer();
    transfer.is_some_and(|it| it.to.iter().all(|group| view.is_every_rank(group, is_fit)))
}

impl View<'_> {
    /// Whether the host leaves it to the leader how it gets the state. It may be idle for long.
    pub(crate) fn awaits_transfer(&self, host: HostId) -> bool {
        let report = &self.session(host).report;
        report.reception != Reception::Unwanted
            && self.run_state.group_version_of(host) == Some(report.activity.group_version)
    }

    /// A second copy of the state must not wait for a rendezvous. Otherwise the state comes last,
    /// because a host cannot apply steps while it meets its group, and would have to fetch it twice.
    pub(crate) fn resyncs_before_meeting(&self) -> bool {
        self.run_state.participants().len() < 2
    }

    /// Whether only the state keeps the host from being admitted.
    fn can_receive(&self, host: HostId) -> bool {
        self.awaits_transfer(host)
            && self.is_alive(host)
            && self.has_met(host)
            && !(self.is_quarantined(host) || self.is_leaving(host))
            && !self.session(host).report.deaf
            && self.activity(host).cancelled_for.is_none()
    }
}
