//! The leader's part in stored sums: warning of those that were not written, and deciding in a replay
//! whether to load a sum or to compute the step again. `sum_writes` follows them to the disks.
//!
//! A replay hardly waits for a missing sum before it computes the step, since that may give the very
//! same bits. Only if it does not are absent hosts worth waiting for, which `impasse` does.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{
    Generation, HostId, Notice, Now, Rank, RestoreId, Step, StoredSum, StoredSumsMode, SumFile,
    SumHandling, SumReport, SumSource, SumSpan, Timeouts,
};

use super::{by_host::ByHost, sum_holders::lacking, sum_writes::SumWrites};
use crate::{
    leader::View,
    run_state::{Entry, RunState, WrittenSum},
};

/// After a step without a stored sum, a save waits until this many steps in a row have had one.
/// A disk that keeps failing would otherwise cause a save in every step.
const STEPS_BEFORE_SAVE: u64 = 3;
/// The least number of steps between two such saves.
const STEPS_BETWEEN_SAVES: u64 = 20;
/// How long a host's failure to write stays among the warnings.
const FAILURE_SHOWN_FOR: Duration = Duration::from_secs(60);
const FAILURES_SHOWN_MAX: usize = 8;

/// Why the stored sum of the round in flight cannot be loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Obstacle {
    /// No live host has reported this file.
    Missing(SumFile),
    /// A participant has asked every holder in vain.
    Unreadable,
}

#[derive(Debug, Default)]
pub(crate) struct SumTracker {
    pub writes: SumWrites,
    failures: BTreeMap<HostId, (Now, String)>,
    /// The latest step without a stored sum that no save has been requested for.
    unsaved_gap: Option<Step>,
    save_requested_at: Option<Step>,

    /// What each host last said is on its disk, and the restore that it knew of then.
    inventories: ByHost<(RestoreId, SumSource)>,
    /// By rank, how often its files have changed in `inventories`, and the hosts that list any.
    holders: Vec<(u64, Vec<HostId>)>,
    /// The latest round whose sum was found to be at hand.
    found_for: Option<(Step, Generation)>,
    searched_at: Now,

    /// The step that a participant last reported as unreadable, and when.
    unreadable: Option<(Step, Now)>,
    /// Since when the replay has been unable to load a sum. Consecutive steps share one wait.
    blocked_since: Option<Now>,
}

/// Logging the sums that hosts write.
impl SumTracker {
    pub fn on_report(&mut self, view: View, host: HostId, report: SumReport) {
        self.writes.on_report(view, host, &report);
        match report {
            SumReport::Written { .. } => drop(self.failures.remove(&host)),
            SumReport::Writing(_) | SumReport::Keeping(_) => {}
            SumReport::NotWritten(_, why) => drop(self.failures.insert(host, (view.now, why))),
            SumReport::Inventory { restore, spans } => {
                self.on_inventory(view, host, restore, spans)
            }
            SumReport::Failing(_) => {}
            SumReport::Unreadable { .. } if !view.participates(host) => {}
            // A sum is given up only after a whole wait in which no more of it has arrived.
            SumReport::Unreadable { has_progressed: true, .. } => self.reset_wait(),
            SumReport::Unreadable { step, .. } => self.unreadable = Some((step, view.now)),
        }
    }

    fn on_inventory(&mut self, view: View, host: HostId, restore: RestoreId, spans: Vec<SumSpan>) {
        self.holders.resize(view.run_state.spec().hosts_per_group as usize, Default::default());
        let source = SumSource { holder: view.run_state.assignments().host(host).peer, spans };
        let former = self.inventories.entry(host).take().map(|(_, source)| source);
        if former.as_ref() != Some(&source) {
            let gone = former.iter().flat_map(|it| &it.spans).map(|it| (it, false));
            for (span, is_listed) in gone.chain(source.spans.iter().map(|it| (it, true))) {
                let Some((version, hosts)) = self.holders.get_mut(span.first.rank.index()) else {
                    continue;
                };
                *version += 1;
                if is_listed { hosts.push(host) } else { hosts.retain(|&it| it != host) }
            }
        }
        *self.inventories.entry(host) = Some((restore, source));
    }

    pub fn delays_commit(&self, view: View) -> bool {
        self.writes.delays_commit(view)
    }

    pub fn unlogged(&mut self, run_state: &RunState, until: Step) -> Vec<WrittenSum> {
        self.writes.unlogged(run_state, until)
    }

    /// To be called after each step. Returns whether the run should save a checkpoint now, because
    /// a replay from the newest one would have to compute a step again.
    pub fn wants_save(&mut self, run_state: &RunState) -> bool {
        let (position, spec) = (run_state.position(), run_state.spec());
        if spec.stored_sums == StoredSumsMode::Off || spec.checkpoint_every_steps == 0 {
            return false;
        }
        // The sum of the latest step may still be on its way to the disks.
        let settled = position.previous();
        let has_trained = run_state.steps().groups(settled).is_none_or(|it| !it.is_empty());
        if has_trained && run_state.stored_sums().get(settled).is_none() {
            self.unsaved_gap = Some(settled);
        }
        let saved = run_state.replay_start();
        self.unsaved_gap
            .take_if(|gap| *gap <= saved || run_state.stored_sums().get(*gap).is_some());
        let is_rested =
            self.save_requested_at.is_none_or(|at| position.0 >= at.0 + STEPS_BETWEEN_SAVES);
        let is_due = |gap: &mut Step| settled.0 >= gap.0 + STEPS_BEFORE_SAVE && is_rested;
        let wants_save = self.unsaved_gap.take_if(is_due).is_some();
        if wants_save {
            self.save_requested_at = Some(position);
        }
        wants_save
    }
}

/// Replaying from stored sums.
impl SumTracker {
    /// Changes whenever [`Self::sources`] does.
    pub fn version(&self, rank: Rank) -> u64 {
        self.holders.get(rank.index()).map_or(0, |it| it.0)
    }

    /// Tells the hosts of a lane where the stored sums of that lane are.
    pub fn sources(&self, rank: Rank) -> Notice {
        let of_rank = |(_, source): &(_, SumSource)| {
            let spans = source.spans.iter().filter(|span| span.first.rank == rank);
            let spans: Vec<_> = spans.copied().collect();
            (!spans.is_empty()).then_some(SumSource { holder: source.holder, spans })
        };
        let mut holders = self.holders.get(rank.index()).map(|it| it.1.clone()).unwrap_or_default();
        holders.sort();
        holders.dedup();
        Notice::SumSources(
            holders
                .into_iter()
                .filter_map(|host| self.inventories.get(host))
                .filter_map(of_rank)
                .collect(),
        )
    }

    /// The replay has got further or the run has restored, so the next obstacle gets a wait of its own.
    pub fn reset_wait(&mut self) {
        (self.blocked_since, self.unreadable) = Default::default();
    }

    /// Gives up on the stored sum of the round in flight, if that is not worth waiting for.
    /// `has_arrivals` says whether hosts are still starting, as after a blackout.
    pub fn give_up(&mut self, view: View, has_arrivals: bool) -> Option<Entry> {
        // The search visits every disk, so it is repeated only in a round that does not get on.
        let round = Some((view.run_state.position().next(), view.run_state.generation()));
        let is_due = view.is_long_overdue() && view.now > self.searched_at + view.heartbeat_timeout;
        if self.found_for == round && self.unreadable.is_none() && !is_due {
            return None;
        }
        self.searched_at = view.now;
        let obstacle = self.obstacle(view);
        self.found_for = round.filter(|_| obstacle.is_none());
        let obstacle = obstacle?;
        let waited = view.now.saturating_sub(*self.blocked_since.get_or_insert(view.now));
        let step = view.run_state.position().next();
        let mut hosts = view.run_state.assignments().hosts();
        let may_pass_soon = obstacle == Obstacle::Unreadable
            || hosts
                .any(|(it, _)| (has_arrivals || view.is_alive(it)) && !self.has_reported(view, it));
        (!may_pass_soon || waited >= Timeouts::CHUNK_REPLY).then_some(Entry::Recompute(step))
    }

    /// Whether the replay cannot get the stored sum of its next step.
    pub fn holds_up_replay(&self, view: View) -> bool {
        self.obstacle(view).is_some()
    }

    fn obstacle(&self, view: View) -> Option<Obstacle> {
        let (run_state, step) = (view.run_state, view.run_state.position().next());
        let SumHandling::Load(sum) = run_state.sum_handling() else { return None };
        let is_unreadable = |(of, at)| of == step && view.now < at + view.heartbeat_timeout;
        let unreadable = self.unreadable.is_some_and(is_unreadable).then_some(Obstacle::Unreadable);
        self.missing_file(view, step, &sum).map(Obstacle::Missing).or(unreadable)
    }

    fn missing_file(&self, view: View, step: Step, sum: &StoredSum) -> Option<SumFile> {
        let disks =
            self.inventories.iter().filter(|&(host, it)| is_from_live_process(view, host, &it.1));
        let spans = disks.flat_map(|(_, (_, source))| &source.spans);
        lacking(sum, step, spans.filter_map(|it| it.file(step))).next()
    }

    /// Whether the log lists a sum of this step, and live hosts list all of its files.
    pub fn is_at_hand(&self, view: View, step: Step) -> bool {
        let sum = view.run_state.stored_sums().get(step);
        sum.is_some_and(|it| self.missing_file(view, step, it).is_none())
    }

    /// Whether the host has listed its disk since the latest restore.
    pub fn has_reported(&self, view: View, host: HostId) -> bool {
        self.inventories.get(host).is_some_and(|(restore, source)| {
            *restore == view.run_state.restore() && is_from_live_process(view, host, source)
        })
    }

    /// What an operator should know, one sentence each.
    pub fn warnings(&self, view: View) -> Vec<String> {
        let run_state = view.run_state;
        let recent = self.failures.iter().filter(|(_, (at, _))| view.now < *at + FAILURE_SHOWN_FOR);
        let failures = recent.take(FAILURES_SHOWN_MAX).map(|(&host, (_, why))| {
            format!("{} cannot store gradient sums: {why}", run_state.assignments().host(host).name)
        });
        let (count, saved) = (run_state.steps_without_stored_sum(), run_state.replay_start());
        let gap = (count > 0).then(|| {
            format!(
                "steps after step {saved} without a stored sum: {count}; until the next \
                 checkpoint, a restore may have to redo steps"
            )
        });
        let waiting = self.obstacle(view).map(|obstacle| {
            let why = match obstacle {
                Obstacle::Missing(file) => format!("no live host has a part of {}", file.rank),
                Obstacle::Unreadable => "a host cannot read it from its holders".into(),
            };
            let step = run_state.position().next();
            format!("the replay waits for the stored sum of step {step}: {why}")
        });
        let slow = self.writes.awaited_disk(view, view.now).map(|host| {
            let name = &run_state.assignments().host(host).name;
            format!("the commit waits for the slow disk of {name} to sync a step's sum")
        });
        waiting.into_iter().chain(slow).chain(gap).chain(failures).collect()
    }
}

fn is_from_live_process(view: View, host: HostId, source: &SumSource) -> bool {
    view.is_alive(host) && source.holder == view.run_state.assignments().host(host).peer
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, GroupId, StoredLane};

    use super::*;
    use crate::{
        leader::testing::{Cluster, NOW, ms},
        run_state::Membership,
    };

    /// Replays step 1 without group 7, and every host has its sum. The host in `slot` reports every
    /// 500 ms whether it has got any further. Returns the report after which the sum is given up.
    fn given_up_after(slot: &str, step: u64, has_progressed: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut cluster, mut tracker) = (Cluster::new(), SumTracker::default());
        let generation = cluster.run_state.generation();
        let lanes = vec![StoredLane { stripes: 1, checksum: 0 }; 3];
        cluster.append(Entry::SumsWritten(vec![WrittenSum { step: Step(1), generation, lanes }]));
        cluster.commit();
        cluster.append(Entry::Restore { step: Step(0) });
        let participants = (0..7).map(GroupId).collect();
        let membership = Membership { participants, ..Membership::default() };
        let next = cluster.run_state.generation();
        cluster.append(Entry::Reconfigure { generation: next, membership });

        let (run_state, stripe) = (&cluster.run_state, Chunk { index: 0, of: 1 });
        for (host, record) in run_state.assignments().hosts() {
            let first = SumFile { step: Step(1), generation, rank: record.slot()?.rank, stripe };
            let (restore, spans) = (run_state.restore(), vec![SumSpan { first, last: Step(1) }]);
            let view = cluster.leader.view(NOW, run_state);
            tracker.on_report(view, host, SumReport::Inventory { restore, spans });
        }
        (0..40).find(|&nth| {
            let (now, host) = (NOW + ms(500 * nth), cluster.host(slot));
            cluster.leader.shared.hosts.sessions_mut().iter_mut().for_each(|it| it.heard_at = now);
            let view = cluster.leader.view(now, &cluster.run_state);
            let report =
                SumReport::Unreadable { step: Step(step), has_progressed: has_progressed(nth) };
            tracker.on_report(view, host, report);
            tracker.give_up(view, false).is_some()
        })
    }

    #[test]
    fn a_sum_is_given_up_only_when_a_participant_has_got_no_more_of_it_for_a_whole_wait() {
        assert_eq!(given_up_after("g0r0", 1, |_| false), Some(6));
        assert_eq!(given_up_after("g0r0", 1, |nth| nth == 5), Some(12));
        assert_eq!(given_up_after("g0r0", 1, |nth| nth % 5 == 4), None);
        assert_eq!(given_up_after("g7r0", 1, |_| false), None, "a standby");
        assert_eq!(given_up_after("g0r0", 2, |_| false), None, "another step");
    }
}
