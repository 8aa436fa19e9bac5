//! The result of a projection: the throughput that is kept and lost under each spare policy.

use std::collections::BTreeMap;

use serde::Serialize;
use spareline_protocol::Refusal;

use crate::faults::check_count;
use crate::losses::Meter;
use crate::saves::Saves;
use crate::{Fault, Loss, Plan, Policy, Restores, rollback, run};

/// The projected goodput of a plan.
#[derive(Clone, Debug, Serialize)]
pub struct Projection {
    /// Always true, so that no reader of the JSON takes it for a measurement.
    pub projection: bool,
    /// The fraction of fault-free throughput that is kept, under the plan's own policy.
    pub goodput: f64,
    /// What Spareline adds to a step without faults. It is not part of `goodput`.
    pub step_overhead_s: f64,
    /// The goodput if that overhead counts as lost too, as it does in a drill.
    pub goodput_of_ideal: f64,
    /// The plan's own policy.
    pub policy: Policy,
    /// The number of faults in the run.
    pub faults: usize,
    /// How long a host takes to receive its slice.
    pub resync_s: f64,
    /// The worst-case restore from each tier.
    pub restore: Restores,
    /// The result under each of [`Policy::ALL`].
    pub outcomes: Vec<Outcome>,
    /// The plan that was projected.
    pub plan: Plan,
}

/// How the run fares under one policy.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The policy.
    pub policy: Policy,
    /// The throughput under Spareline.
    pub spareline: Breakdown,
    /// The throughput under checkpoint-restart, with the same faults.
    pub rollback: Breakdown,
    /// The number of groups that train when the run ends.
    pub groups_at_end: usize,
    /// The fewest idle spares at any time.
    pub spares_min: usize,
    /// The mean number of idle spares, in equal parts of the run.
    pub spares_over_time: Vec<f64>,
}

/// Fractions of fault-free throughput. The goodput and the losses add up to one.
#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    /// The fraction that is kept.
    pub goodput: f64,
    /// The fraction that is lost to each cause.
    pub losses: BTreeMap<Loss, f64>,
    /// The mean goodput, in equal parts of the run.
    pub goodput_over_time: Vec<f64>,
}

impl From<Meter> for Breakdown {
    fn from(Meter { losses, goodput, .. }: Meter) -> Self {
        let kept = (1.0 - losses.values().sum::<f64>()).max(0.0);
        Self { goodput: kept, losses, goodput_over_time: goodput.into_means() }
    }
}

impl Projection {
    /// Simulates the same faults under every policy.
    pub fn new(plan: Plan, faults: &[Fault]) -> Result<Self, Refusal> {
        plan.validate()?;
        check_count(faults.len() as f64)?;
        let outcomes = std::thread::scope(|scope| {
            let plan = &plan;
            let runs = Policy::ALL.map(|policy| scope.spawn(move || outcome(plan, policy, faults)));
            runs.map(|run| run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        });
        let own = &outcomes[usize::from(!plan.cluster.borrow_spares)];
        Ok(Self {
            projection: true,
            goodput: own.spareline.goodput,
            step_overhead_s: plan.step_overhead_s(),
            goodput_of_ideal: own.spareline.goodput * plan.cluster.step_s / plan.period_s(),
            policy: own.policy,
            faults: faults.len(),
            resync_s: plan.resync_s(),
            restore: Saves::new(&plan).worst_restores(),
            outcomes: outcomes.into(),
            plan,
        })
    }

    /// The result under one policy.
    pub fn outcome(&self, policy: Policy) -> &Outcome {
        let outcome = self.outcomes.iter().find(|outcome| outcome.policy == policy);
        outcome.expect("every policy is simulated")
    }
}

fn outcome(plan: &Plan, policy: Policy, faults: &[Fault]) -> Outcome {
    let record = run::simulate(plan, policy, faults);
    Outcome {
        policy,
        spareline: record.meter.into(),
        rollback: rollback::meter(plan, &record.interruptions).into(),
        groups_at_end: record.groups_at_end,
        spares_min: record.spares_min,
        spares_over_time: record.spares.into_means(),
    }
}
