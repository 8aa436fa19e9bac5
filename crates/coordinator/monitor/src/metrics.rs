//! One coordinator's own view, for Prometheus. No label grows with the number of hosts.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    encoding::prometheus_text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use spareline_coordinator_core::run_state::Cause;
use spareline_protocol::PlanEventKind;
use strum::VariantArray;

use crate::{
    status::{CoordinatorRole, State, Status},
    timeline::{TimelineSnapshot, Totals},
};

/// The media type of what [`render`] returns.
pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Only this many of the worst machines have series of their own.
const SLOW_MACHINES_MAX: usize = 8;

struct Metrics(Registry);

/// The metrics in Prometheus's text format.
pub fn render(status: &Status, snapshot: &TimelineSnapshot) -> String {
    let run = [("run".into(), status.run.clone().into())];
    let mut metrics = Metrics(Registry::with_prefix_and_labels("spareline", run.into_iter()));
    metrics.of_coordinator(status);
    snapshot.durations.register(&mut metrics.0);
    // Only the leader exports the run's metrics, so that a sum over the coordinators counts them
    // once.
    if status.current {
        metrics.of_run(status);
        metrics.of_plan(status);
        metrics.of_hosts(status);
        metrics.of_machines(status);
        metrics.of_checks(status);
        metrics.of_totals(&snapshot.settled);
    }
    let mut text = String::new();
    encode(&mut text, &metrics.0).expect("writing to a string cannot fail");
    text
}

impl Metrics {
    fn of_coordinator(&mut self, status: &Status) {
        let ready = status.is_from_a_voter();
        self.gauge("leader", "1 if this coordinator leads, with a majority", status.current);
        self.gauge("ready", "1 if this coordinator counts towards a majority", ready);
        self.gauge("term", "The Raft term", status.term as f64);
        self.gauge("log_index", "The last log entry applied here", status.index as f64);
    }

    fn of_run(&mut self, status: &Status) {
        let states = State::VARIANTS.iter().map(|&state| (state, (state == status.state).into()));
        self.gauges("state", "1 for the state that the run is in", "state", states);
        self.gauge("committed_step", "The last committed step", status.step.0 as f64);
        let durable = status.durable_step.0 as f64;
        self.gauge("durable_step", "The last step that a restore can reach exactly", durable);
        self.gauge("generation", "The version of the participants", status.generation.0 as f64);
        self.gauge("groups", "The groups of the run", status.groups);
        self.gauge("groups_min", "Below this many groups, training pauses", status.min_groups);
        self.gauge(
            "groups_training",
            "The groups among the participants",
            status.participants.len() as f64,
        );
        self.gauge("stuck_returns", "Groups whose return does not advance", status.stuck_returns);
        self.gauge("awaits_data", "1 while the training data cannot be loaded", status.awaits_data);
        self.gauge("warnings", "The warnings in the status", status.warnings.len() as f64);
        self.counter("samples", "The samples in committed steps", status.samples as f64);
        self.counter("tokens", "The tokens in committed steps", status.tokens as f64);
        self.counter("restores", "Restores from a checkpoint", status.restores as f64);
        self.gauge(
            "evaluation_seconds",
            "How long this step has waited for an evaluation",
            status.evaluated_s,
        );
        let optional = [
            ("loss", "The loss of the last step", status.loss.map(f64::from)),
            ("step_duration_seconds", "The median time between recent commits", status.step_s),
            (
                "last_commit_age_seconds",
                "The time since the last commit or resume",
                status.since_commit_s,
            ),
        ];
        for (name, help, value) in optional {
            value.inspect(|&value| self.gauge(name, help, value));
        }

        let checkpoints = &status.checkpoints;
        let tiers = [("disks", Some(checkpoints.disks)), ("store", checkpoints.store)];
        let ages =
            tiers.into_iter().filter_map(|(name, tier)| Some((name, tier?.age_steps as f64)));
        self.gauges(
            "checkpoint_age_steps",
            "Steps since the newest complete checkpoint",
            "tier",
            ages,
        );
        let every_steps = checkpoints.every_steps as f64;
        self.gauge("checkpoint_interval_steps", "Steps between saves, or 0", every_steps);
        self.gauge(
            "unstored_steps",
            "Steps since the newest checkpoint that a restore would have to compute again",
            checkpoints.steps_without_stored_sum as f64,
        );
    }

    fn of_plan(&mut self, status: &Status) {
        let count = |is_meant: fn(&PlanEventKind) -> bool| {
            status.plan_events.iter().filter(|event| is_meant(&event.kind)).count() as f64
        };
        let rewinds = count(|kind| matches!(kind, PlanEventKind::RewoundTo(_)));
        self.counter("rewinds", "Returns to a checkpoint that an operator asked for", rewinds);
        let rollbacks = count(|kind| matches!(kind, PlanEventKind::RolledBackTo(_)));
        self.counter("rollbacks", "Replays that could not reach the last step exactly", rollbacks);
        self.counter(
            "redone_steps",
            "The steps that rollbacks took back",
            status.redone_steps as f64,
        );
        let resizes = count(|kind| matches!(kind, PlanEventKind::ResizedTo(_)));
        self.counter("resizes", "Changes of the number of groups", resizes);
        let changes = count(|kind| {
            matches!(kind, PlanEventKind::SettingsVersion(_) | PlanEventKind::MinGroups(..))
        });
        self.counter(
            "settings_changes",
            "Changes of the script's settings or of min_groups",
            changes,
        );
        self.gauge(
            "updates",
            "The updates in the model, which a rewind takes back",
            status.updates as f64,
        );
        let wanted = status.wanted_groups.unwrap_or(status.groups);
        self.gauge("groups_wanted", "The groups of the run, once a pending resize is done", wanted);
        let pinned = status.checkpoints.pinned.len() as f64;
        self.gauge("checkpoints_pinned", "The checkpoints that retention must keep", pinned);
    }

    fn of_hosts(&mut self, status: &Status) {
        let hosts =
            status.host_counts.by_condition().map(|(condition, count)| (condition, count.into()));
        self.gauges("hosts", "Hosts by condition", "condition", hosts);
        self.gauge("vacant_slots", "Slots without a live host", status.host_counts.vacant_slots);
        let count = |role| status.coordinators.iter().filter(|c| c.role == role).count();
        let coordinators = CoordinatorRole::VARIANTS.iter().map(|&it| (it, count(it) as f64));
        self.gauges("coordinators", "Coordinators by role", "role", coordinators);
    }

    fn of_machines(&mut self, status: &Status) {
        let evictions = Family::<[(&str, &str); 1], Counter>::default();
        // Prometheus would miss the first rise of a series that began at 1.
        let zeros = Cause::VARIANTS.iter().map(|&it| (it, 0));
        for (cause, count) in zeros.chain(status.evictions_by_cause.iter().copied()) {
            evictions.get_or_create(&[("cause", cause.into())]).inc_by(count);
        }
        self.0.register("evictions", "Faults that a host was blamed for", evictions);
        let lateness = status.suspects.iter().map(|it| it.lateness).fold(0.0, f64::max);
        self.gauge("lateness_ratio", "By what part of a step the latest machine trails", lateness);
        let costs = Family::<[(&str, String); 3], Gauge<f64, AtomicU64>>::default();
        let slow = status.suspects.iter().filter_map(|it| Some((it, it.late_in?, it.remedy?)));
        for (it, phase, remedy) in slow.take(SLOW_MACHINES_MAX) {
            let labels = [
                ("machine", it.machine.clone()),
                ("phase", phase.name().into()),
                ("remedy", remedy.to_string()),
            ];
            costs.get_or_create(&labels).set(it.cost_s);
        }
        self.0.register(
            "slow_machine_seconds",
            "How long commits have waited for a slow machine",
            costs,
        );
        let phases = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
        for it in &status.phases {
            for (worker, seconds) in [("mean", it.mean_s), ("slowest", it.slowest_s)] {
                phases
                    .get_or_create(&[("phase", it.phase.clone()), ("worker", worker.into())])
                    .set(seconds);
            }
        }
        self.0.register("phase_seconds", "How long each phase of a step has last taken", phases);
    }

    fn of_checks(&mut self, Status { skipped, checks, .. }: &Status) {
        let counters = [
            ("skipped_batches", "Batches that will never be used", skipped.total),
            ("recomputed_batches", "Batches computed again to check a machine", checks.recomputed),
            ("inconclusive_checks", "Checks in which no two machines agreed", checks.inconclusive),
            ("step_retries", "Retries of a step that no group could compute", checks.retries),
            ("wrong_gradients", "Times that a host was caught computing wrongly", checks.caught),
        ];
        for (name, help, count) in counters {
            self.counter(name, help, count as f64);
        }
        let used = skipped.budget_used as f64 / skipped.budget.max(1) as f64;
        self.gauge("skip_budget_ratio", "The run halts if this would pass 1", used);
    }

    fn of_totals(&mut self, totals: &Totals) {
        self.counter("batches", "The batches in committed steps", totals.batches as f64);
        self.counter("incidents", "Disturbances of training", totals.incidents as f64);
        self.counter(
            "watched_seconds",
            "Time in which the run was meant to train",
            totals.watched_s,
        );
        self.counter("lost_seconds", "Time lost to stalls and absent groups", totals.lost_s);
        let losses = Family::<[(&str, &str); 1], Counter<f64, AtomicU64>>::default();
        for (cause, seconds) in totals.lost_to.by_cause() {
            losses.get_or_create(&[("cause", cause)]).inc_by(seconds);
        }
        self.0.register("lost_to_seconds", "The lost time, by what the run waited for", losses);
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl Into<&'static str>, f64)>,
    ) {
        let family = Family::<[(&str, &str); 1], Gauge<f64, AtomicU64>>::default();
        for (labelled, value) in values {
            family.get_or_create(&[(label, labelled.into())]).set(value);
        }
        self.0.register(name, help, family);
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::RunSpec;

    use super::*;
    use crate::{rig::Rig, status::PhaseTime};

    #[test]
    fn the_manual_lists_every_metric() {
        let status = Status {
            current: true,
            loss: Some(1.0),
            step_s: Some(1.0),
            since_commit_s: Some(1.0),
            phases: vec![PhaseTime { phase: "pass".into(), mean_s: 1.0, slowest_s: 1.0 }],
            ..Status::default()
        };
        let text = render(&status, &Rig::new(RunSpec::default(), 1.0).snapshot());
        assert!(text.contains("spareline_last_commit_age_seconds"), "optional metrics count too");
        assert!(text.contains("spareline_lost_to_seconds_total{"), "so do those with labels");
        let of = |line: &str| Some(line.strip_prefix("# HELP ")?.split_once(' ')?.0.to_owned());
        let manual = include_str!("../../../../docs/METRICS.md");
        let is_listed = |name: &String| manual.contains(&format!("`{name}`"));
        let missing = Vec::from_iter(text.lines().filter_map(of).filter(|it| !is_listed(it)));
        assert!(missing.is_empty(), "docs/METRICS.md lacks {missing:?}\n{text}");
    }
}
