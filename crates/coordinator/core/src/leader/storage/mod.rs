//! What is on the hosts' disks: checkpoints, which the [`CheckpointManager`] decides about, and stored
//! sums. Nearly every part asks about those, so they come with the context.

mod by_host;
mod durability;
mod failed_disks;
mod first_copies;
mod host_lookup;
mod second_copies;
mod stored_sums;
mod stripes;
mod sum_holders;
mod sum_writes;

use std::collections::BTreeSet;

use spareline_protocol::{HostId, Now, Step, SumReport};

use self::{
    durability::Durability, failed_disks::DiskFailures, host_lookup::HostLookup,
    stored_sums::SumTracker, sum_holders::SumHolders,
};
pub(super) use self::{failed_disks::SumVerdict, sum_holders::keepers};
use super::View;
use crate::{
    checkpointing::{CheckpointAction, CheckpointManager, ClusterView},
    run_state::{Change, Entry, Phase},
};

pub(super) struct Storage {
    pub checkpoints: CheckpointManager,
    pub sums: SumTracker,
    pub sum_holders: SumHolders,
    pub disk_failures: DiskFailures,
    durability: Durability,
    /// The hosts that the open proposal dismisses. No save may count on their disks any more.
    going: BTreeSet<HostId>,
}

impl Storage {
    pub fn new(now: Now, term: u64) -> Self {
        Self {
            checkpoints: CheckpointManager::new(now, term),
            sums: SumTracker::default(),
            sum_holders: SumHolders::default(),
            disk_failures: DiskFailures::default(),
            durability: Durability::default(),
            going: BTreeSet::new(),
        }
    }

    /// Logs the sums that were written after their commits, or gives up on loading a sum.
    /// `has_arrivals` says whether hosts are still starting, as after a blackout.
    pub fn propose(&mut self, view: View, has_arrivals: bool) -> Option<Entry> {
        let late = self.sums.writes.due_for_log(view);
        if !late.is_empty() {
            return Some(Entry::SumsWritten(late));
        }
        self.sums.give_up(view, has_arrivals)
    }

    pub fn on_sums(&mut self, view: View, host: HostId, report: SumReport) {
        self.sum_holders.on_report(view, host, &report);
        self.disk_failures.on_report(view, host, &report);
        // Only a step that cannot do without its sum waits for a keeper.
        if !matches!(report, SumReport::Writing(it) if first_copies::is_first_copy(view, host, it))
        {
            self.sums.on_report(view, host, report);
        }
    }

    /// Whether the round in flight waits for a disk, although every participant has voted.
    pub fn delays_commit(&self, view: View) -> bool {
        self.sums.delays_commit(view)
            || self.disk_failures.delays_commit(view, &self.sums.writes)
            || self.is_held_by_deadline(view)
    }

    /// Whether no step may commit until an overdue save has its copies. A hold or a stop gets its last steps.
    pub fn is_held_by_deadline(&self, view: View) -> bool {
        let run_state = view.run_state;
        self.checkpoints.is_copying_past_deadline()
            && !view.is_paused()
            && run_state.position() == run_state.committed()
            && !run_state.is_finish_due()
            && !run_state.is_step_awaited()
    }

    /// Begins a save if one is due after the step that has just been announced.
    pub fn on_step(&mut self, view: View) -> Vec<CheckpointAction> {
        self.sums.writes.observe(view);
        if self.sums.wants_save(view.run_state) {
            self.checkpoints.request_save();
        }
        self.with_cluster(view, |it, cluster| it.on_step(view.now, cluster))
    }

    pub fn poll(&mut self, view: View) -> Vec<CheckpointAction> {
        self.sums.writes.observe(view);
        if self.durability.take_search(view) {
            for host in self.disk_failures.hung() {
                self.checkpoints.on_hung_disk(view.now, host);
            }
            self.count_copies(view);
            if let Some(step) = self.durability.step_to_save(view, &self.sum_holders) {
                self.checkpoints.request_save_from(step);
            }
        }
        if view.run_state.stored_sums().lacks_disk() {
            self.checkpoints.request_save_from(view.run_state.position());
        }
        self.with_cluster(view, |it, cluster| it.poll(view.now, cluster))
    }

    fn count_copies(&mut self, view: View) {
        self.durability.fragile_checkpoints =
            self.with_cluster(view, |it, cluster| it.fragile(cluster));
    }

    /// An operator's `save`. A checkpoint that exists already answers it only after a new look.
    /// It is for the last committed step, which a replay has yet to reach.
    pub fn on_save_command(&mut self, view: View) {
        self.checkpoints.request_save_from(view.run_state.committed());
        self.with_cluster(view, CheckpointManager::confirm_store);
        self.count_copies(view);
    }

    /// The newest checkpoints that lacked a copy at the last look.
    pub fn fragile_checkpoints(&self) -> &[Step] {
        &self.durability.fragile_checkpoints
    }

    /// The entry that is about to be proposed dismisses these hosts.
    pub fn note_going(&mut self, hosts: &[HostId]) {
        self.going.extend(hosts);
    }

    pub fn on_applied(&mut self) {
        self.going.clear();
    }

    pub fn on_change(&mut self, change: &Change) {
        if let Change::Restore { .. } | Change::SkippedAbandonedSteps { .. } | Change::Ended(_) =
            change
        {
            self.sums.reset_wait();
        }
    }

    /// The last step that a restore reaches even after the loss of one more machine, domain or rank.
    pub fn durable_step(&self, view: View) -> Step {
        self.durability.step(view, &self.sum_holders)
    }

    pub fn warnings(&self, view: View) -> impl Iterator<Item = String> {
        let run_state = view.run_state;
        let stuck = (run_state.stored_sums().lacks_disk() && !view.is_paused()).then(|| {
            format!(
                "step {} cannot commit until a disk takes its gradient sum; free space on the \
                 hosts' disks, or add a spare",
                run_state.position().next()
            )
        });
        let unsaved = self.is_held_by_deadline(view).then(|| {
            "checkpoints are long overdue, so no step commits until a second host has copied one; \
             check the hosts' links and disks"
                .into()
        });
        stuck
            .into_iter()
            .chain(unsaved)
            .chain(self.sums.warnings(view))
            .chain(self.durability.warning(run_state))
    }

    pub fn with_cluster<T>(
        &mut self,
        view: View,
        look: impl FnOnce(&mut CheckpointManager, &ClusterView) -> T,
    ) -> T {
        let (run_state, hosts) = (view.run_state, HostLookup::new(view, &self.going));
        let cluster = ClusterView {
            spec: run_state.spec(),
            run: run_state.run(),
            log_id: run_state.log_id(),
            parameters: view.parameters(),
            catalog: run_state.catalog(),
            restore: run_state.restore(),
            position: run_state.position(),
            committed: run_state.committed(),
            ended_at: run_state.ended_at(),
            loading: run_state.is_loading().then_some(run_state.restored_from()),
            is_at_impasse: run_state.impasse().is_some(),
            retried_restore: run_state.must_retry_replay().then_some(run_state.restored_from()),
            rewinds: run_state.steps().rewinds(),
            record: &|| run_state.record(run_state.log_id()),
            save_early: run_state.step_to_save_early(),
            groups_max: run_state.groups_max(),
            paused: view.is_paused() || run_state.stored_sums().lacks_disk(),
            lacks_disk: run_state.stored_sums().lacks_disk(),
            stopping: run_state.phase() == Phase::Stopping
                || run_state.is_suspended() && run_state.is_held(),
            step_time: view.timing().step.get(),
            hosts: &hosts,
            digests: &|step| run_state.steps().digests(step),
            step_log: &|step| run_state.steps().spans_with_batches(step),
            updates: &|step| run_state.updates_after(step),
            skips: &|step, group| run_state.batches_out_of_turn(step, group),
            undealt: &|step, reached| run_state.undealt_batches(step, &reached),
            used: &|step, reached| run_state.used_batches(step, &reached),
        };
        look(&mut self.checkpoints, &cluster)
    }
}
