//! Checks that checkpoints are right and have two copies, and that a restore uses the newest one.

use std::{rc::Rc, time::Duration};

use spareline_coordinator_core::run_state::{Checkpoint, PlacedShard, Role, RunState, Tier};
use spareline_protocol::{HostId, LogId, Rank, Shard, Step};

use crate::{
    model::Slice,
    record::{Expect, verdict::Rule},
    state::{fault::Fault, node::Node},
    time::{ms, secs},
    world::World,
};

/// After this long without a fault, the leader must know a node's true condition.
const CALM_MIN: Duration = secs(4);

impl World {
    pub(super) fn check_checkpoint(&mut self, log_id: LogId, step: Step, shards: Vec<Shard>) {
        self.checker.counts.checkpoints += 1;
        // An entry from an old disk may commit long after a lost branch has removed its shards.
        let log = &self.checker.log;
        let is_from_backup =
            !self.checker.lost_replays.is_empty() && !log.proposals.contains_key(&log_id);
        let ranks = self.shape.spec.ranks();
        let mut state: Vec<_> = ranks.map(|rank| Slice::garbage(&self.shape, rank)).collect();
        for shard in &shards {
            state[shard.id.rank.index()].install(&self.files[shard]);
            let copies = self.checker.copies.range((*shard, Node(0))..=(*shard, Node(usize::MAX)));
            if copies.count() < 2 && !is_from_backup {
                self.breach(Rule::Checkpoint, format!("checkpoint {step} lacks a second copy"));
            }
        }
        if self.checker.replay.state(step) != Some(&state) {
            self.breach(Rule::Checkpoint, format!("checkpoint {step} is not the replay's state"));
        }
        Rc::make_mut(&mut self.checker.checkpoints).insert(step, shards);
        self.checker.lost_checkpoints.remove(&step);
    }

    /// When a checkpoint becomes complete, the two holders that it names must be apart.
    pub(super) fn check_holders(&mut self, by: Node, log_id: LogId, shards: &[PlacedShard]) {
        let Some(run_state) =
            self.run_state_of(by).filter(|run_state| run_state.log_id() == log_id)
        else {
            return;
        };
        let is_together = |placed: &&PlacedShard| match placed.holders[..] {
            [a, b] => !are_apart(run_state, [a, b]),
            _ => false,
        };
        if let Some(PlacedShard { shard, .. }) = shards.iter().find(is_together) {
            let what = format!("both copies of {:?} are in one rank or domain", shard.id);
            self.breach(Rule::Checkpoint, what);
        }
    }

    /// A shard of the newest whole checkpoint whose copies are all in one rank or domain.
    pub fn crowded_shard(&self) -> Option<Shard> {
        let run_state = self.run_state()?;
        let holders = |shard: &Shard| -> Vec<_> {
            let hosts = run_state.assignments().hosts().filter(|(_, record)| {
                let node = self.named(&record.name);
                // The leader cannot know of damage until the host has found it.
                let shards = |node: Node| &self.hosts[node.0].disk.shard_store.shards;
                node.is_some_and(|node| shards(node).contains(shard))
            });
            hosts.map(|(host, _)| host).collect()
        };
        let whole = |it: &&Checkpoint| {
            !it.is_abandoned && it.shards.iter().all(|p| !holders(&p.shard).is_empty())
        };
        let newest = run_state.catalog().in_tier(Tier::Disks).rev().find(whole)?;
        newest.shards.iter().map(|placed| placed.shard).find(|shard| {
            let hosts = holders(shard);
            let is_paired = |&a: &_| hosts.iter().any(|&b| are_apart(run_state, [a, b]));
            hosts.len() > 1 && !hosts.iter().any(is_paired)
        })
    }

    /// Changes of slot can bring a shard's copies into one rank. Unless a fault is in the way, they
    /// must soon be apart again, as seen on the disks themselves.
    pub(super) fn check_spread(&mut self) {
        let is_quiet = self.faults.is_empty()
            && self.checker.troubled_at.is_none_or(|at| self.now > at + CALM_MIN)
            && self.host_nodes().all(|node| self.is_calm(node));
        let crowded = if is_quiet { self.crowded_shard() } else { None };
        match (crowded, self.checker.crowded) {
            (Some(shard), Some((earlier, since))) if shard == earlier => {
                if self.now > since + CALM_MIN + self.shape.checkpoint_transfer_time() {
                    let what = format!("the copies of {:?} stay in one rank or domain", shard.id);
                    self.breach(Rule::Checkpoint, what);
                }
            }
            _ => self.checker.crowded = crowded.map(|shard| (shard, self.now)),
        }
    }

    pub(crate) fn note_lost_checkpoints(&mut self) {
        let is_gone = |shard: &Shard| {
            let is_in_store =
                self.store.manifests.contains(&shard.id.step) && self.store.shards.contains(shard);
            !is_in_store && !self.hosts.iter().any(|host| host.disk.shard_store.has_sound(shard))
        };
        let newest = self.checker.checkpoints.iter().rev().take(2);
        let lost = newest.filter(|(_, shards)| shards.iter().any(is_gone));
        self.checker.lost_checkpoints.extend(lost.map(|(&step, _)| step));
    }

    pub(super) fn check_restore(&mut self, step: Step) {
        self.checker.counts.restores += 1;
        if self.checker.expect > Expect::Anything {
            self.breach(Rule::OneGroup, format!("the run is rolled back to step {step}"));
        }
        if step > Step(0) && !self.checker.checkpoints.contains_key(&step) {
            self.breach(Rule::Checkpoint, format!("step {step} is restored, but was never saved"));
        }
        // After a fault among the coordinators, the entry may have been proposed long before it
        // commits.
        let is_fresh = self.coordinator_nodes().all(|node| self.is_calm(node))
            && self.now > self.checker.elected_at + CALM_MIN
            && !self.is_raft_noisy();
        // A checkpoint may be retired once there are two newer ones, or once it is lost. An old
        // disk may bring a lost one back, but the log no longer vouches for it.
        let is_due = |nth, step| nth < 2 && !self.checker.lost_checkpoints.contains(&step);
        let is_listed = |step| {
            self.run_state().is_some_and(|run_state| run_state.catalog().get(step).is_some())
        };
        // A replay may just have written a lost checkpoint again, which the leader cannot know yet.
        let is_news = |step| {
            self.checker.lost_checkpoints.contains(&step)
                && self.checker.written_at.get(&step).is_some_and(|&at| self.now < at + ms(200))
        };
        let newer = self.checker.checkpoints.range(step.next()..).rev();
        let ancestors = self.checker.replay.ancestors();
        let newer = newer.filter(|(step, _)| ancestors.contains(step)).enumerate();
        let mut newer = newer
            .filter(|&(nth, (&step, _))| (is_due(nth, step) || is_listed(step)) && !is_news(step))
            .map(|(_, saved)| saved);
        if let Some((newer, _)) = newer.find(|(_, shards)| is_fresh && self.is_at_hand(shards)) {
            self.breach(Rule::Checkpoint, format!("step {step} is restored, with {newer} at hand"));
        }
        let shortens_replay = step > self.checker.position;
        if is_fresh
            && !shortens_replay
            && self.shape.spec.ranks().all(|rank| self.has_live_copy(rank))
        {
            self.breach(Rule::NeedlessRestore, "every slice had a live copy".into());
        }
        // One step may still commit after a loss, with votes that were cast before it.
        if self.checker.steps_since_loss > 1
            && !self.has(|fault| matches!(fault, Fault::Flaky(_)))
            && !self.shape.spec.ranks().all(|rank| self.has_any_copy(rank))
        {
            self.breach(
                Rule::NeedlessRestore,
                "the run threw away its last copy of a slice".into(),
            );
        }
        self.checker.steps_since_loss = 0;
    }

    /// Whether some process, in reach or not, is at most one update short of the run's state.
    fn has_any_copy(&self, rank: Rank) -> bool {
        self.hosts.iter().any(|host| {
            let held = host.machine.as_ref().and_then(|machine| machine.holds());
            held.is_some_and(|(at, _)| at.rank == rank && at.step.next() >= self.checker.position)
                || host.trainer.applying().is_some()
        })
    }

    fn is_calm(&self, node: Node) -> bool {
        self.is_up(node)
            && self.now > self.process(node).calm_since + CALM_MIN
            && !self.has(|fault: &Fault| fault.victims().contains(&node))
    }

    fn calm_hosts(&self) -> impl Iterator<Item = Node> {
        // A dismissed host is about to exit, and takes its state and its disk with it.
        let is_dismissed = |node: Node| {
            let assignments = self.run_state().map(RunState::assignments);
            let record = assignments.and_then(|it| Some(it.host(it.named(self.name(node))?)));
            record.is_some_and(|record| record.role == Role::Dismissed)
        };
        self.host_nodes().filter(move |&node| self.is_calm(node) && !is_dismissed(node))
    }

    fn is_at_hand(&self, shards: &[Shard]) -> bool {
        let holds = |node: Node, shard| self.hosts[node.0].disk.shard_store.has_sound(shard);
        let is_store_calm =
            self.checker.store_troubled_at.is_none_or(|at| self.now > at + secs(30))
                && !self.has(|fault| matches!(fault, Fault::StoreDown | Fault::StoreAbsent))
                && self.run_state().is_some_and(|run_state| {
                    run_state.catalog().get(shards[0].id.step).is_some_and(|saved| saved.in_store)
                });
        shards.iter().all(|shard| {
            self.calm_hosts().any(|node| holds(node, shard))
                || is_store_calm && self.store.shards.contains(shard)
        })
    }

    fn has_live_copy(&self, rank: Rank) -> bool {
        let wanted = self.checker.replay.digest(self.checker.position, rank);
        self.calm_hosts().map(|node| &self.hosts[node.0]).any(|host| {
            let held = host.machine.as_ref().and_then(|machine| machine.holds());
            held.is_some_and(|(at, _)| {
                (at.restore, at.rank, at.step)
                    == (self.checker.restore, rank, self.checker.position)
            }) && Some(host.trainer.slice.digest()) == wanted
        })
    }
}

/// Whether two hosts are in different domains and ranks, as far as the cluster has several.
pub fn are_apart(run_state: &RunState, hosts: [HostId; 2]) -> bool {
    let [a, b] = hosts.map(|host| run_state.assignments().host(host));
    let has_domains = run_state.assignments().hosts().any(|(_, other)| other.domain != a.domain);
    let is_one_rank = a.slot().zip(b.slot()).is_some_and(|(a, b)| a.rank == b.rank);
    hosts[0] != hosts[1]
        && (a.domain != b.domain || !has_domains)
        && (!is_one_rank || run_state.spec().hosts_per_group == 1)
}
