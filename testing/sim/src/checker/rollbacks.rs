//! Checks that a run rolls back, or halts a replay, only where the rule allows it.

use spareline_protocol::{LogId, PlanEventKind, Reduction, Shard, Step};

use crate::{
    record::{
        ledger::{Confirmed, Promise},
        verdict::Rule,
    },
    shape::Determinism,
    state::node::Node,
    time::Time,
    world::World,
};

impl World {
    /// The log's next step rolls back to `to`. The leader decided that at `decided_at`.
    pub(super) fn check_rollback(&mut self, log_id: LogId, to: Step, decided_at: Time) {
        let is_ordered = std::mem::take(&mut self.checker.rollbacks.is_ordered);
        let objection = self.objection_to_order(to, is_ordered).or_else(|| {
            let reason = self.bound_passed(to).or_else(|| self.wait_cut_short(to, decided_at));
            reason.or_else(|| self.fault_hidden(to)).filter(|_| !is_ordered)
        });
        if let Some(why) = objection.filter(|_| !self.checker.log.was_over_budget()) {
            self.breach(Rule::Rollback, format!("the run rolls back to step {to}, though {why}"));
        }
        let (last, checker) = (self.committed(), &mut self.checker);
        let (reached, kept) = (checker.replay.updates(last), checker.replay.updates(to));
        checker.counts.rollbacks += 1;
        checker.counts.ordered_rollbacks += u64::from(is_ordered);
        checker.counts.redone_steps += reached - kept;
        checker.rollbacks.reached.push(reached);
        checker.rollbacks.confirmed = checker.rollbacks.confirmed.min(to);
        checker.last_step_allowed.iter_mut().for_each(|it| it.0 += 1 + reached - kept);
        checker.stops_outdated_until = checker.stops_outdated_until.max(last);
        (checker.steps_since_loss, checker.full_steps) = (0, 0);
        checker.sums.split_off(&to.next());
        checker.replay.change_plan(log_id, last.next(), PlanEventKind::RolledBackTo(to));

        let is_newest = |it: &&Confirmed| it.is_ancestor() && it.step > to;
        let abandoned = self.checker.ledger.iter().rfind(is_newest).map(|it| it.step);
        let pinned = abandoned.filter(|&it| !self.checker.orders.is_unpinning(it));
        let ancestors = self.checker.replay.ancestors();
        self.write_ledger(|ledger, spec| ledger.roll_back(spec, &ancestors, pinned));
    }

    /// What rules out a rollback even if an operator has ordered one.
    fn objection_to_order(&self, to: Step, is_ordered: bool) -> Option<String> {
        let checker = &self.checker;
        if to != checker.position || to >= self.committed() {
            return Some(format!("its replay is at step {}", checker.position));
        }
        // An order goes back to the checkpoint if the log cannot check the state that a replay has reached.
        let is_waived = is_ordered && self.shape.determinism != Determinism::Always;
        (!self.may_differ(to.next()) && !is_waived && checker.bad_updates.is_empty())
            .then(|| "the next step can be computed exactly".into())
    }

    fn may_differ(&self, step: Step) -> bool {
        !self.shape.determinism.is_exact(step)
            || self.shape.spec.reduction == Reduction::Backend
            || self.checker.arithmetic_faults > 0
    }

    fn bound_passed(&self, to: Step) -> Option<String> {
        let (checker, ledger) = (&self.checker, &self.checker.ledger);
        let is_kept = |it: &&Confirmed| it.in_store == Promise::Kept || it.is_pinned;
        let is_rewound = |&it: &Step| it > to && checker.replay.is_operators_rewind(it);
        if let Some(it) = ledger.ancestors().take_while(|it| it.step > to).find(is_kept) {
            Some(format!("checkpoint {} is in the store, or is pinned", it.step))
        } else if checker.rollbacks.confirmed > to {
            Some(format!("step {} was confirmed", checker.rollbacks.confirmed))
        } else if let Some(step) = checker.replay.ancestors().into_iter().find(is_rewound) {
            Some(format!("step {step} is an operator's rewind"))
        } else {
            (checker.replay.updates(to) == 0 && ledger.iter().next().is_some())
                .then(|| "it has had a checkpoint".into())
        }
    }

    fn wait_cut_short(&self, to: Step, decided_at: Time) -> Option<String> {
        // A backup that is restored after the decision may bring back what no disk had then.
        let had_shard = |node: Node, shard: &Shard| {
            self.has_shard(node, shard)
                && self.hosts[node.0].regained_shards.get(shard) <= Some(&decided_at)
        };
        let can_go_on = |hosts: &[Node]| {
            let is_held = |it: &Confirmed| {
                it.on_disks == Promise::Kept
                    && it.shards.iter().all(|shard| hosts.iter().any(|&at| had_shard(at, shard)))
            };
            self.had_sum(hosts, to.next(), decided_at)
                || self.checker.ledger.ancestors().take_while(|it| it.step > to).any(is_held)
        };
        let waited =
            decided_at.saturating_sub(self.checker.rollbacks.blocked_at.unwrap_or(decided_at));
        // A clock may run a little fast.
        let is_early = waited < self.shape.spec.timeouts.sum_holder.mul_f64(0.98);
        if can_go_on(&self.hosts_known_at(self.checker.restored_at)) {
            Some("hosts that were there throughout have the next sum, or a newer checkpoint".into())
        } else {
            (is_early && can_go_on(&Vec::from_iter(self.host_nodes())))
                .then(|| format!("it has waited only {waited:?} for hosts that have what it lacks"))
        }
    }

    fn fault_hidden(&self, to: Step) -> Option<String> {
        let has_new_settings = self.checker.counts.settings_changes > 0;
        if self.is_rollback_loop() {
            Some("it keeps doing that from the same update".into())
        } else {
            // A faulty machine may happen to make up for the change.
            (self.shape.determinism == Determinism::Changed
                && !has_new_settings
                && self.checker.arithmetic_faults == 0)
                .then(|| format!("the script gives other gradients in step {}", to.next()))
        }
    }

    fn is_rollback_loop(&self) -> bool {
        let reached = self.checker.replay.updates(self.committed());
        self.checker.rollbacks.reached.iter().filter(|&&it| it == reached).count() >= 3
    }

    pub(super) fn is_change_seen(&self, cause: &str) -> bool {
        self.shape.determinism == Determinism::Changed && cause.starts_with("the new processes")
    }

    /// A replay has halted the run. Noise alone is no reason for that.
    pub(super) fn check_halted_replay(&mut self, cause: &str) {
        let is_due = self.shape.determinism == Determinism::Changed
            || self.checker.arithmetic_faults > 0
            || self.is_rollback_loop()
            // No replay can help with a step whose update itself goes wrong.
            || self.checker.bad_updates.contains(&self.checker.position)
            || self.checker.bad_updates.iter().any(|it| cause.starts_with(&format!("replaying step {it} ")));
        if !is_due {
            self.breach(Rule::Rollback, format!("the run halts ({cause}) for no reason"));
        }
    }

    /// Whether the run waits at a bound of rollbacks for something that faults have destroyed.
    pub(crate) fn needs_rollback_order(&self) -> bool {
        let (checker, hosts) = (&self.checker, Vec::from_iter(self.host_nodes()));
        let mut newer = checker.ledger.ancestors().take_while(|it| it.step > checker.position);
        self.impasse().is_some_and(|it| it.contains("would give up"))
            && !self.have_sum(&hosts, checker.position.next())
            && !newer.any(|it| self.can_be_demanded(it))
    }

    /// What the leader says of a replay that cannot go on exactly.
    pub fn impasse(&self) -> Option<String> {
        let machine = self.coordinators[self.leader()?.0 - self.hosts.len()].machine.as_ref()?;
        let why = machine.leader()?.impasse(machine.run_state()?)?;
        Some(format!("{}; {}", why.cause, why.hint))
    }
}
