//! Checks that the sums which a replay may need are stored, synced in time, and kept.

use std::{collections::BTreeMap, rc::Rc};

use spareline_coordinator_core::run_state::RunState;
use spareline_protocol::{Chunk, LogId, Step, StoredSum, StoredSumsMode, SumFile, Timeouts, Vote};

use crate::{
    record::verdict::Rule, shape::Determinism, state::node::Node, time::Time, world::World,
};

impl World {
    /// The status warns of every step without a stored sum, so the operator is told of all others.
    /// This notes them, from the step after `after` on.
    pub(super) fn note_stored_sums(&mut self, by: Node, log_id: LogId, after: Step) {
        let is_at_entry = |run_state: &&RunState| run_state.log_id() == log_id;
        let Some(run_state) = self.run_state_of(by).filter(is_at_entry) else { return };
        let steps = (after.next().0..=self.committed().0).map(Step);
        let listed = steps.filter_map(|step| Some((step, run_state.stored_sums().get(step)?)));
        let new = listed.filter(|(step, sum)| self.checker.sums.get(step) != Some(sum));
        for (step, sum) in Vec::from_iter(new.map(|(step, sum)| (step, sum.clone()))) {
            self.checker.sums.insert(step, sum);
        }
    }

    pub(super) fn note_lack_of_disk(&mut self, by: Node) {
        let stuck = self.run_state_of(by).filter(|it| it.stored_sums().lacks_disk());
        let Some(step) = stuck.map(|it| it.position().next()) else { return };
        if self.failed_sums(step).next().is_none() {
            return self
                .breach_promise(format!("step {step} lacks a disk, though none has failed"));
        }
        let ledger = Rc::make_mut(&mut self.checker.ledger);
        ledger.release_saved_sums(|step| self.checker.replay.resumes_at(step));
    }

    /// Call this once the ledger has a change, since the run may act on that before its next one.
    pub(super) fn note_lack_of_room(&mut self, by: Node) {
        if self.run_state_of(by).is_some_and(|it| it.stored_sums().lacks_disk()) {
            Rc::make_mut(&mut self.checker.ledger).release_stored_checkpoints();
        }
    }

    /// The files that a host's disk has had for longer than `sum_write`. A clock may run a little fast.
    pub(crate) fn overdue_sums(&self, node: Node) -> impl Iterator<Item = SumFile> {
        let limit = self.shape.spec.timeouts.sum_write.mul_f64(0.98);
        self.hosts[node.0]
            .unsynced_sums
            .iter()
            .filter(move |it| self.now > it.1 + limit)
            .map(|it| it.0)
    }

    /// The files that disks have in fact refused or been late with, while this step was in flight.
    fn failed_sums(&self, step: Step) -> impl Iterator<Item = SumFile> {
        let past = self.checker.failed_sums.iter().filter(move |it| it.0 == step).map(|it| it.1);
        past.chain(self.host_nodes().flat_map(|node| self.overdue_sums(node)))
    }

    /// Whether a host has yet to sync its stripe of the last committed step.
    pub fn is_sum_trailing(&self) -> bool {
        let mut unsynced = self.hosts.iter().flat_map(|host| &host.unsynced_sums);
        unsynced.any(|(file, _)| file.step == self.committed())
    }

    /// For each stripe of the step's sum that any disk has synced, on how many disks it is synced.
    pub fn synced_copies(&self, step: Step) -> Vec<usize> {
        let mut copies = BTreeMap::<_, usize>::new();
        for (file, content) in self.hosts.iter().flat_map(|it| &it.disk.sums.files) {
            if file.step == step && content.is_synced {
                *copies.entry(file).or_default() += 1;
            }
        }
        copies.into_values().collect()
    }

    fn files_of(&self, step: Step, sum: &StoredSum) -> Vec<SumFile> {
        self.shape.spec.ranks().flat_map(|rank| sum.files(step, rank)).collect()
    }

    fn has_sum_file(&self, node: Node, file: &SumFile) -> bool {
        let host = &self.hosts[node.0];
        !host.is_handed_back && host.disk.sums.files.get(file).is_some_and(|it| it.is_whole)
    }

    /// Whether the step was reported to have a stored sum, and these hosts have all of it.
    pub(super) fn have_sum(&self, hosts: &[Node], step: Step) -> bool {
        self.had_sum(hosts, step, self.now)
    }

    /// The same, without the files that a backup has brought back after `at`.
    pub(super) fn had_sum(&self, hosts: &[Node], step: Step, at: Time) -> bool {
        let had = |node: Node, file: &SumFile| {
            self.has_sum_file(node, file) && self.hosts[node.0].regained_sums.get(file) <= Some(&at)
        };
        let is_held = |file: &SumFile| hosts.iter().any(|&node| had(node, file));
        let files = self.checker.sums.get(&step).map(|sum| self.files_of(step, sum));
        self.checker.ledger.needs_sum(step) && files.is_some_and(|it| it.iter().all(is_held))
    }

    /// Once the next step has committed, sound and fast disks hold each part of a step's sum twice.
    pub(super) fn check_sum_is_stored(&mut self, by: Node, step: Step) {
        let groups = self.checker.replay.entry(step).map_or(0, |(_, groups)| groups.len());
        let is_due = self.shape.spec.stored_sums != StoredSumsMode::Off
            && self.shape.sum_sync_time * 4 < self.shape.compute_time
            && self.checker.troubled_at.is_none()
            && self.checker.ledger.expects_sum(step);
        if !is_due || groups == 0 {
            return;
        }
        let copies = |file: &SumFile| {
            self.host_nodes().filter(|&node| self.has_sum_file(node, file)).count()
        };
        // A coordinator that applies several entries at once has had no sum noted.
        let listed = self.run_state_of(by).and_then(|it| it.stored_sums().get(step));
        let files = self.checker.sums.get(&step).or(listed).map(|sum| self.files_of(step, sum));
        if !files.is_some_and(|files| files.iter().all(|file| copies(file) >= groups.min(2))) {
            self.breach(Rule::Confirmed, format!("the sum of step {step} lacks a copy"));
        }
    }

    /// Each mode's promise of what is durable once this step has committed.
    pub(super) fn check_sums_at_commit(&mut self, by: Node, step: Step) {
        let durable = match self.shape.spec.stored_sums {
            StoredSumsMode::Auto | StoredSumsMode::Sync => {
                self.check_commit_survives_power_cut(by, step);
                step
            }
            StoredSumsMode::Trailing => step.previous(),
            StoredSumsMode::Off if self.checker.synced_sums.is_empty() => return,
            StoredSumsMode::Off => return self.breach_promise("a sum is stored needlessly".into()),
        };
        self.check_sum_was_awaited(by, durable, "a step commits");
    }

    /// A step that cannot be computed again commits only once each stripe of its sum has been synced,
    /// whatever the faults. This goes by what the disks have done, and not by what the log lists.
    fn check_commit_survives_power_cut(&mut self, by: Node, step: Step) {
        let Some(run_state) = self.run_state_of(by) else { return };
        let records = run_state.records_since((self.checker.restore, step.previous()));
        let Some(record) =
            records.first().filter(|it| (it.restore, it.step) == (self.checker.restore, step))
        else {
            return;
        };
        let is_synced = |rank| {
            let file = |index, of| SumFile {
                step,
                generation: record.generation,
                rank,
                stripe: Chunk { index, of },
            };
            let has_all = |of| (0..of).all(|it| self.checker.synced_sums.contains(&file(it, of)));
            (1..=record.participants.len() as u32).any(has_all)
        };
        if !self.shape.determinism.is_exact(step) && !self.shape.spec.ranks().all(is_synced) {
            self.breach_promise(format!(
                "step {step} commits, though no disk has a part of its sum"
            ));
        }
    }

    /// A script that has applied this step has been told that it may evaluate.
    pub(crate) fn check_script_waited(&mut self, node: Node, step: Step) {
        let (Some(by), Some(run_state)) = (self.leader(), self.run_state()) else { return };
        let host = run_state.assignments().named(self.name(node));
        if host.is_some_and(|it| run_state.assignments().host(it).slot().is_some()) {
            self.check_sum_was_awaited(by, step, "a script evaluates");
        }
    }

    /// No sound disk is still at work on the first copy of a stripe of this step's sum.
    pub(super) fn check_sum_was_awaited(&mut self, by: Node, step: Step, what: &str) {
        let Some(run_state) = self.run_state_of(by) else { return };
        let is_awaited = |&(file, since): &(SumFile, Time)| {
            // A step that can be computed again waits only once, and not for the disks that take over.
            let is_replaced = |it: SumFile| it.rank == file.rank && it.generation < file.generation;
            let has_taken_over = run_state.stored_sums().failed_disks().has_rank(file.rank)
                && self.failed_sums(step).any(is_replaced);
            file.step == step
                && !(has_taken_over && self.shape.determinism == Determinism::Always)
                && !self.checker.synced_sums.contains(&file)
                && run_state.recent_record(step, file.generation).is_some()
                && self.now < since + Timeouts::FIRST_COPY_WAIT.mul_f64(0.98)
        };
        // A disk that hangs gets one wait, for the oldest of its files and for that one's other half.
        let is_writing = |&node: &Node| {
            let unsynced = &self.hosts[node.0].unsynced_sums;
            let oldest = unsynced
                .chunk_by(|a, b| (a.0.step, a.0.generation) == (b.0.step, b.0.generation))
                .next();
            oldest.is_some_and(|it| it.iter().any(is_awaited)) && self.is_calm(node)
        };
        if let Some(name) = self.host_nodes().find(is_writing).map(|node| self.name(node)) {
            self.breach_promise(format!("{what} while {name} syncs the sum of step {step}"));
        }
    }

    /// Under `"sync"`, a host syncs the sum of a step before it votes for it, unless the disk takes
    /// longer than `sum_write`.
    pub(super) fn check_sum_is_synced(&mut self, node: Node, vote: &Vote) {
        if self.shape.spec.stored_sums != StoredSumsMode::Sync {
            return;
        }
        let Some(&(file, since)) = self.hosts[node.0].unsynced_sums.first() else { return };
        let is_due = file.step.next() == vote.step
            || (file.step, file.generation) == (vote.step, vote.generation);
        // A clock may run a little fast.
        let has_waited = self.now > since + self.shape.spec.timeouts.sum_write.mul_f64(0.98);
        if is_due && !has_waited && vote.step > self.committed() && self.is_calm(node) {
            let (name, step) = (self.name(node), file.step);
            self.breach_promise(format!(
                "{name} votes before it has synced the sum of step {step}"
            ));
        }
    }

    /// The run has removed these files from a host's disk.
    pub(crate) fn check_sum_removals(&mut self, node: Node, files: Vec<SumFile>) {
        for file in files {
            let step = file.step;
            let is_listed = |sum: &StoredSum| sum.generation == file.generation;
            if self.checker.sum_copies.remove(&(file, node))
                && self.checker.sums.get(&step).is_some_and(is_listed)
                && self.checker.ledger.needs_sum(step)
            {
                self.breach_promise(format!("the run removes the stored sum of step {step}"));
            }
        }
    }

    /// A step after the newest checkpoint whose sum would be lost with this host's disk, as far as
    /// the leader could know at that time.
    pub(super) fn sum_that_only_has(&self, node: Node, at: Time) -> Option<Step> {
        let may_have = |other: Node, file: &SumFile| {
            self.checker.sum_copies.contains(&(*file, other))
                && (self.hosts[other.0].disk.sums.files.contains_key(file)
                    || !self.was_known_at(other, at))
        };
        let is_last_copy = |file: &SumFile| {
            self.has_sum_file(node, file)
                && !self.hosts[node.0].unreported_sums.contains(file)
                && !self.host_nodes().any(|other| other != node && may_have(other, file))
        };
        let fallback = self.checker.ledger.ancestors().nth(1).map_or(Step(0), |it| it.step);
        let hosts: Vec<_> = self.host_nodes().collect();
        let mut later = self.checker.replay.ancestors().into_iter().filter(|&it| it > fallback);
        later.find(|&step| {
            self.have_sum(&hosts, step)
                && self.files_of(step, &self.checker.sums[&step]).iter().any(is_last_copy)
        })
    }
}
