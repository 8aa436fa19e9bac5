//! The answer: what is kept and what is lost, under each spare policy.

use std::collections::BTreeMap;

use serde::Serialize;
use spareline_protocol::Refusal;

use crate::faults::check_count;
use crate::losses::Meter;
use crate::saves::Saves;
use crate::{Fault, Loss, Plan, Policy, Restores, rollback, run};

#[derive(Clone, Debug, Serialize)]
pub struct Projection {
    /// Always true, so that no reader of the JSON takes it for a measurement.
    pub projection: bool,
    /// The share of fault-free throughput that is kept, under the plan's own policy.
    pub goodput: f64,
    /// What Spareline adds to a step without faults. It is not part of `goodput`.
    pub step_overhead_s: f64,
    /// With that overhead counted as lost too, which is how a drill counts.
    pub goodput_of_ideal: f64,
    pub policy: Policy,
    pub faults: usize,
    pub resync_s: f64,
    pub restore: Restores,
    pub outcomes: Vec<Outcome>,
    pub plan: Plan,
}

/// How the run fares under one policy.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    pub policy: Policy,
    pub spareline: Breakdown,
    pub rollback: Breakdown,
    pub groups_at_end: usize,
    pub spares_min: usize,
    /// The mean number of idle spares, in equal parts of the run.
    pub spares_over_time: Vec<f64>,
}

/// Shares of fault-free throughput. The goodput and the losses add up to one.
#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    pub goodput: f64,
    pub losses: BTreeMap<Loss, f64>,
    pub goodput_over_time: Vec<f64>,
}

impl From<Meter> for Breakdown {
    fn from(Meter { losses, goodput, .. }: Meter) -> Self {
        let kept = (1.0 - losses.values().sum::<f64>()).max(0.0);
        Self { goodput: kept, losses, goodput_over_time: goodput.into_means() }
    }
}

impl Projection {
    /// Plays the same faults under every policy.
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

    pub fn outcome(&self, policy: Policy) -> &Outcome {
        let outcome = self.outcomes.iter().find(|outcome| outcome.policy == policy);
        outcome.expect("every policy is played")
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
