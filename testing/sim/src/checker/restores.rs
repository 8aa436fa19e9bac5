//! Checks that a restore ends up on the newest checkpoint that can be had, and that a replay halts
//! or diverges only for want of something that it needs.

use std::time::Duration;

use spareline_protocol::{Rank, Reduction, Shard, Step};

use crate::{
    model::Slice,
    record::{
        Expect,
        ledger::{Confirmed, Promise},
        verdict::Rule,
    },
    state::{fault::Fault, node::Node},
    time::{Time, ms, secs},
    world::World,
};

/// After this long without a fault, the leader must know a node's true condition.
pub(super) const CALM_MIN: Duration = secs(4);
/// After this long without a fault, the leader must have tried the store again.
const STORE_CALM_MIN: Duration = secs(30);
/// The time that the leader may need to hear of a shard that a host has just written.
const NEWS_TIME_MAX: Duration = ms(200);
/// The time that a new leader may need to hear from a healthy host.
const HELLO_TIME_MAX: Duration = secs(1);

impl World {
    /// The leader decided at `decided_at` to restore this step.
    pub(super) fn check_restore(&mut self, step: Step, decided_at: Time) {
        self.checker.counts.restores += 1;
        if self.checker.expect > Expect::Anything {
            self.breach(Rule::OneGroup, format!("the run is rolled back to step {step}"));
        }
        if step > Step(0)
            && self.checker.ledger.get(step).is_none_or(|it| it.is_diverged || it.is_lone)
        {
            let what = format!("step {step} is restored, but has no checkpoint of these weights");
            self.breach(Rule::Checkpoint, what);
        }
        // A restore that goes up throws nothing away, and `check_replayed` sees where it ends up.
        let goes_back = step <= self.checker.position;
        if let Some(newer) = self.newer_at_hand(step, decided_at).filter(|_| goes_back) {
            self.breach(Rule::Checkpoint, format!("step {step} is restored, with {newer} at hand"));
        }
        let mut ranks = self.shape.spec.ranks();
        if goes_back && ranks.all(|rank| self.has_live_copy(rank, decided_at)) {
            self.breach(Rule::NeedlessRestore, "every slice had a live copy".into());
        }
        // One step may still commit after a loss, with votes that were cast before it.
        if self.checker.steps_since_loss > 1
            && !self.has(|fault| matches!(fault, Fault::Flaky(_)))
            && !self.shape.spec.ranks().all(|rank| self.has_any_copy(rank))
        {
            let what = "the run threw away its last copy of a slice".into();
            self.breach(Rule::NeedlessRestore, what);
        }
        self.checker.steps_since_loss = 0;
    }

    /// Whatever was chosen, the run must not go on replaying steps that a checkpoint has. It gets
    /// the time to verify and to fetch that checkpoint, for which it needs a leader.
    pub(super) fn check_replayed(&mut self, step: Step, decided_at: Time) {
        let transfer = self.shape.checkpoint_transfer_time();
        let allowance = CALM_MIN + transfer;
        let has_had_time = decided_at > self.checker.elected_at + HELLO_TIME_MAX + transfer;
        let newer = self.newer_at_hand(step, decided_at.saturating_sub(allowance));
        if let Some(newer) = newer.filter(|_| has_had_time) {
            self.breach(Rule::Checkpoint, format!("step {step} is replayed, with {newer} at hand"));
        }
    }

    /// A replay has halted, or has gone on from another state than the log has.
    pub(super) fn check_divergence(&mut self, what: &str) {
        if self.checker.drift.is_none() {
            return self.breach(Rule::Log, format!("{what}, though the trainer is deterministic"));
        }
        // Only what has been in reach throughout this replay counts. Hosts that come later are
        // waited for only so long, and `recover` demands that the run goes on with them.
        let began_at = self.checker.restored_at;
        let mut hosts = self.hosts_known_at(self.now.min(began_at + CALM_MIN));
        // With `accept_divergence` the operator has said not to wait for hosts that are away.
        if self.shape.spec.accept_divergence {
            let leader = self.checker.latest_proposer.and_then(|it| self.process(it).life);
            let heard_at = |it: Node| self.checker.heard_at.get(&(leader, self.process(it).life));
            hosts.retain(|&it| heard_at(it).is_some_and(|&at| at < self.checker.unpaused_at));
        }
        let has_store = self.was_store_known_at(began_at);
        let is_at_hand =
            |it: &Confirmed| it.is_owed() && self.is_at_hand(it, &hosts, has_store, began_at);
        if let Some(step) = self.exact_replay_from(&hosts, is_at_hand) {
            let what = format!("{what}, though step {step} and all later sums were at hand");
            self.breach(Rule::Confirmed, what);
        }
    }

    /// Whether the faults have left all that an exact replay needs, once they end.
    pub(crate) fn can_replay_exactly(&self) -> bool {
        let hosts: Vec<_> = self.host_nodes().collect();
        self.exact_replay_from(&hosts, |it| self.can_be_demanded(it)).is_some()
    }

    /// A step that can be loaded, and from which the sums on these hosts lead to the run's state.
    fn exact_replay_from(
        &self,
        hosts: &[Node],
        can_load: impl Fn(&Confirmed) -> bool,
    ) -> Option<Step> {
        let checkpoints = self.checker.ledger.ancestors().filter(|it| can_load(it));
        let checkpoints = checkpoints.map(|it| (it.step, self.state_of(&it.shards)));
        let seed = self.checker.replay.state(Step(0)).filter(|_| !self.is_origin_cleared);
        let mut starts = checkpoints.chain(seed.map(|state| (Step(0), state.to_vec())));
        starts.find_map(|(step, state)| self.sums_lead_on(hosts, step, state).then_some(step))
    }

    fn sums_lead_on(&self, hosts: &[Node], from: Step, mut state: Vec<Slice>) -> bool {
        let (replay, Some(drift)) = (&self.checker.replay, &self.checker.drift) else {
            return true;
        };
        let later: Vec<_> = replay.ancestors().into_iter().filter(|&step| step > from).collect();
        // Under `accept_divergence`, a step on which nothing depends may be computed again.
        let is_logged = |step| self.run_state().is_none_or(|it| it.steps().digests(step).is_some());
        let needs_all =
            !self.shape.spec.accept_divergence || self.shape.spec.reduction == Reduction::Backend;
        let is_binding = |&step: &Step| needs_all || !drift.is_open(step) || is_logged(step);
        let binding = later.iter().rposition(is_binding);
        later[..binding.map_or(0, |last| last + 1)].iter().all(|&step| {
            if !replay.is_rewind(step) {
                let stored = self.checker.sums.get(&step).filter(|_| self.have_sum(hosts, step));
                let Some(sums) = stored.and_then(|it| drift.sum(step, it.generation)) else {
                    return false;
                };
                replay.update(step, &mut state, sums);
            }
            drift.is_open(step) || replay.state(step) == Some(&state)
        })
    }

    /// The newest checkpoint after `step` that the leader could have used at that time and since.
    fn newer_at_hand(&self, step: Step, at: Time) -> Option<Step> {
        let mut newer = self.checker.ledger.ancestors().take_while(|it| it.step > step).peekable();
        newer.peek()?;
        let (hosts, has_store) = (self.hosts_known_at(at), self.was_store_known_at(at));
        // A checkpoint that the run need not have kept counts too, for as long as it is listed.
        let is_listed = |step| self.run_state().is_some_and(|it| it.catalog().get(step).is_some());
        let mut kept = newer.filter(|it| it.is_owed() || is_listed(it.step));
        kept.find(|it| self.is_at_hand(it, &hosts, has_store, at)).map(|it| it.step)
    }

    fn is_at_hand(
        &self,
        checkpoint: &Confirmed,
        hosts: &[Node],
        has_store: bool,
        at: Time,
    ) -> bool {
        let holds = |node: Node, shard: &Shard| {
            let written_at = self.checker.copies.get(&(*shard, node));
            self.has_shard(node, shard) && written_at.is_some_and(|&it| it + NEWS_TIME_MAX < at)
        };
        let is_in_store = has_store
            && checkpoint.in_store == Promise::Kept
            && self.store.manifests.contains(&checkpoint.step);
        !hosts.is_empty()
            && checkpoint.reported_at <= at
            && checkpoint.shards.iter().all(|shard| {
                let was_uploaded = self.checker.uploaded_at.get(shard).is_some_and(|&it| it <= at);
                is_in_store && was_uploaded && self.store.shards.contains(shard)
                    || hosts.iter().any(|&node| holds(node, shard))
            })
    }

    /// Whether some process, in reach or not, is at most one update short of the run's state.
    fn has_any_copy(&self, rank: Rank) -> bool {
        self.hosts.iter().any(|host| {
            let held = host.machine.as_ref().and_then(|machine| machine.holds());
            held.is_some_and(|(at, _)| at.rank == rank && at.step.next() >= self.checker.position)
                || host.trainer.applying().is_some()
        })
    }

    fn has_live_copy(&self, rank: Rank, at: Time) -> bool {
        let wanted = self.checker.replay.digest(self.checker.position, rank);
        self.hosts_known_at(at).into_iter().map(|node| &self.hosts[node.0]).any(|host| {
            let held = host.machine.as_ref().and_then(|machine| machine.holds());
            held.is_some_and(|(at, _)| {
                (at.restore, at.rank, at.step)
                    == (self.checker.restore, rank, self.checker.position)
            }) && Some(host.trainer.slice.digest()) == wanted
        })
    }

    pub(super) fn is_calm(&self, node: Node) -> bool {
        self.was_calm_at(node, self.now)
    }

    /// Whether the node has run undisturbed from well before that time until now.
    fn was_calm_at(&self, node: Node, at: Time) -> bool {
        self.is_up(node)
            && at > self.process(node).calm_since + CALM_MIN
            && !self.has(|fault: &Fault| fault.victims().contains(&node))
    }

    /// Whether the leader at that time must have known the host, and what is on its disk.
    pub(super) fn was_known_at(&self, node: Node, at: Time) -> bool {
        // A leader that has just started or been elected has no excuse: it must wait for the hosts.
        let is_undisturbed = |it: Node| {
            let is_meant =
                |fault: &Fault| fault.disturbs_coordinator() && fault.victims().contains(&it);
            let disturbed_at = self.process(it).disturbed_at;
            disturbed_at.is_none_or(|since| at > since + CALM_MIN) && !self.has(is_meant)
        };
        self.was_calm_at(node, at)
            && self.hosts[node.0].found_damage_at.is_none_or(|it| at > it + CALM_MIN)
            && self.checker.latest_proposer.is_some_and(is_undisturbed)
    }

    fn hosts_known_at(&self, at: Time) -> Vec<Node> {
        // A dismissed host is about to exit.
        let is_member = |node| !self.checker.dismissed.contains(&self.process(node).life);
        self.host_nodes().filter(|&node| self.was_known_at(node, at) && is_member(node)).collect()
    }

    fn was_store_known_at(&self, at: Time) -> bool {
        self.checker.store_troubled_at.is_none_or(|since| at > since + STORE_CALM_MIN)
            && !self.has(|fault| matches!(fault, Fault::StoreDown | Fault::StoreAbsent))
    }
}
