//! The promises about the coordinators' log.
//!
//! While at most `bad_disks_max` disks are bad at a time, no committed entry may be lost. When more
//! are, entries from before that time may be lost, but three promises remain:
//!
//! - A leader that has been shown a lost entry, by a host or by the store, commits nothing more.
//! - No coordinator erases a committed entry from its disk.
//! - The run does not begin a second time.
//!
//! After such a loss the checker rolls its record back to the last entry that survives, and every
//! other rule holds for the new branch as it did for the old one.

use spareline_consensus::Write;
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{LastSeen, LogId, Request, Up};

use crate::{
    record::{log::Proposal, verdict::Rule},
    shape::RUN,
    state::node::Node,
    world::World,
};

impl World {
    /// The coordinators whose disks have gone back, or are new, and have not caught up since.
    pub(crate) fn bad_disks(&self) -> impl Iterator<Item = Node> {
        let nodes = self.coordinator_nodes().zip(&self.coordinators);
        nodes
            .filter(|(_, it)| it.bad_disk.is_some() || !it.has_caught_up_once)
            .map(|(node, _)| node)
    }

    /// To be called when a disk has gone back, or has been written to.
    pub(crate) fn check_budget(&mut self) {
        let has_gone_back = self.coordinators.iter().any(|it| it.bad_disk.is_some());
        if has_gone_back && self.bad_disks().count() > self.shape.bad_disks_max() {
            let written = self.coordinators.iter().map(|coordinator| coordinator.highest_index);
            self.checker.log.exposed_up_to = written.max();
            self.checker.counts.runs_over_budget = 1;
        }
    }

    /// A write has reached a disk that ended at `before`.
    pub(crate) fn check_write(&mut self, node: Node, before: LogId, write: &Write) {
        let (log, disk) =
            (&mut self.checker.log, &self.coordinators[node.0 - self.hosts.len()].disk);
        log.branches.learn(disk, write.entries.len());
        let held = log.tips.iter().map(|&tip| log.branches.common(before, tip));
        if let Some(entry) = held.into_iter().find(|&it| !log.branches.holds(disk.last(), it))
            && !write.set_aside
        {
            let what = format!("{} erases committed entry {}", self.name(node), entry.index);
            self.breach(Rule::Erased, what);
        }
        self.check_budget();
    }

    /// A coordinator receives a message from a host.
    pub(crate) fn check_last_seen_entries(&mut self, node: Node, up: &Up) {
        let of_run =
            |said: &LastSeen| Vec::from_iter((said.run == Some(RUN)).then_some(said.log_id));
        // An inventory names no run, so it is proof only from a host that this leader knows.
        let leader = self.run_state_of(node).filter(|_| self.leader() == Some(node));
        let is_known =
            |from| leader.is_some_and(|it| it.assignments().by_incarnation(from).is_some());
        let shown = |(from, request): &(_, Request)| match request {
            Request::Hello(hello) => of_run(&hello.last_seen),
            Request::Inventory(inventory) if is_known(*from) => inventory.store_log_ids.clone(),
            _ => Vec::new(),
        };
        let proofs = match up {
            Up::LastSeen(last_seen) => of_run(last_seen),
            Up::Requests(requests) => requests.iter().flat_map(shown).collect(),
            _ => Vec::new(),
        };
        proofs.into_iter().for_each(|entry| self.check_proof(node, entry));
    }

    /// A coordinator is shown that `entry` was committed.
    pub(crate) fn check_proof(&mut self, node: Node, entry: LogId) {
        if let Some(life) = self.process(node).life.filter(|_| self.checker.log.was_over_budget()) {
            self.checker.log.proofs.entry(life).or_default().entry(entry).or_insert(self.now);
        }
    }

    /// A leader is about to write entries of its own.
    pub(crate) fn check_proposals(&mut self, node: Node, write: &Write) {
        let Some(life) = self.process(node).life else { return };
        let is_over_budget = self.checker.log.was_over_budget();
        let proposal = Proposal { by: node, life, at: self.now, is_over_budget };
        for entry in &write.entries {
            self.checker.log.proposals.entry(entry.log_id).or_insert(proposal);
        }
    }

    /// A coordinator has applied the entry `log_id`, which is therefore committed.
    pub(super) fn check_entry(&mut self, by: Node, log_id: LogId, change: &Change) {
        if matches!(change, Change::Began)
            && *self.checker.log.began.get_or_insert(log_id) != log_id
            && !self.checker.log.is_loss_accepted
        {
            self.breach(Rule::Veto, "the run begins a second time".into());
        }
        let log = &self.checker.log;
        if log.tips.iter().any(|&tip| log.branches.holds(tip, log_id)) {
            return;
        }
        if let Some(&current) = log.tips.last().filter(|&&tip| !log.branches.holds(log_id, tip)) {
            self.check_loss(log.branches.common(current, log_id), current, log_id);
        }
        self.checker.latest = (log_id, self.process(by).life);
        let log = &mut self.checker.log;
        log.tips.retain(|&tip| !log.branches.holds(log_id, tip));
        log.tips.push(log_id);
        log.steps_committed += u64::from(matches!(change, Change::Committed { .. }));
        let proposal = log.proposals.get(&log_id).filter(|_| !log.is_loss_accepted);
        let Some(&Proposal { life, at: proposed_at, .. }) = proposal else { return };
        let ignored = log
            .proofs
            .get(&life)
            .into_iter()
            .flatten()
            .find(|&(&proof, &at)| at < proposed_at && !log.branches.holds(log_id, proof));
        if let Some((proof, _)) = ignored {
            let what = format!("a leader goes on though it was shown lost entry {}", proof.index);
            self.breach(Rule::Veto, what);
        }
    }

    /// The log has gone on to `next`, without the committed entries from `fork` to `tip`.
    fn check_loss(&mut self, fork: LogId, tip: LogId, next: LogId) {
        let lost = format!("committed entries {} to {} are lost", fork.index + 1, tip.index);
        let steps = self.checker.switch_to_branch_of(next);
        self.trace_summary(|_| format!("{lost}, with {steps} steps"));
        if self.checker.log.exposed_up_to.is_some_and(|index| fork.index <= index) {
            self.checker.counts.losses_over_budget += 1;
        } else {
            self.breach(Rule::Commit, format!("{lost}, with {steps} steps"));
        }
    }
}
