//! The result of a projection: the throughput that is kept and lost under each spare policy.

use std::collections::BTreeMap;

use serde::Serialize;
use spareline_protocol::Refusal;

use crate::faults::check_count;
use crate::losses::Meter;
use crate::saves::Saves;
use crate::{
    Fault, Footprint, Input, Loss, Plan, Policy, Restores, Rival, StepParts, inputs, rollback, run,
};

/// The projected goodput of a plan.
#[derive(Clone, Debug, Serialize)]
pub struct Projection {
    /// Always true, so that no reader of the JSON takes it for a measurement.
    pub projection: bool,
    /// The share of plain PyTorch's fault-free throughput that is kept, under the plan's own policy.
    pub share_of_plain: f64,
    /// The same, with every uncertain input at its worst and then at its best.
    pub share_of_plain_range: [f64; 2],
    /// The best published rival's share, with swaps of twice its `restart_s` and then of that time.
    pub rival_share_range: [f64; 2],
    /// What the plan's owner should know before relying on it.
    pub warnings: Vec<String>,
    /// What Spareline adds to a step without faults.
    pub step_overhead_s: f64,
    /// The parts of that.
    pub step_parts: StepParts,
    /// Memory, traffic and writes.
    pub footprint: Footprint,
    /// The plan's own policy.
    pub policy: Policy,
    /// The number of faults in the run, without slow machines and short delays.
    pub faults: usize,
    /// How long a host takes to receive its slice.
    pub resync_s: f64,
    /// The worst-case restore from each tier.
    pub restore: Restores,
    /// The result under each of [`Policy::ALL`].
    pub outcomes: Vec<Outcome>,
    /// Where each figure of the plan comes from.
    pub inputs: Vec<Input>,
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
    /// The throughput under checkpoint-restart with saves that block, for the same faults.
    pub rollback: Breakdown,
    /// The same with asynchronous saves and a quick restart.
    pub quick_restart: Breakdown,
    /// The same with saves to memory, and a spare that is swapped in.
    pub swap: Breakdown,
    /// The same if a swap takes twice as long.
    pub slower_swap: Breakdown,
    /// The number of groups that train when the run ends.
    pub groups_at_end: usize,
    /// The fewest idle spares at any time.
    pub spares_min: usize,
    /// The mean number of idle spares, in equal parts of the run.
    pub spares_over_time: Vec<f64>,
}

/// Fractions of plain PyTorch's fault-free throughput. The goodput and the losses add up to one.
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
    fn from(meter: Meter) -> Self {
        let goodput = meter.kept();
        Self { goodput, losses: meter.losses, goodput_over_time: meter.goodput.into_means() }
    }
}

impl Projection {
    /// Simulates the same faults under every policy, and at both ends of the inputs' ranges.
    pub fn new(plan: Plan, faults: &[Fault]) -> Result<Self, Refusal> {
        plan.validate()?;
        check_count(faults.len() as f64)?;
        let policy = if plan.cluster.borrow_spares { Policy::Borrow } else { Policy::Repack };
        let [worst, best] = inputs::extremes(&plan);
        let [borrow, repack, own_domain] = Policy::ALL.map(|policy| (&plan, policy));
        let [worst, best, outcomes @ ..] = std::thread::scope(|scope| {
            [(&worst, policy), (&best, policy), borrow, repack, own_domain]
                .map(|(plan, policy)| scope.spawn(move || outcome(plan, policy, faults)))
                .map(|run| run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        });
        let own = &outcomes[usize::from(policy == Policy::Repack)];
        let kept = own.spareline.goodput;
        Ok(Self {
            projection: true,
            share_of_plain: kept,
            // Other timings give other placements, which can outweigh a narrow range.
            share_of_plain_range: [
                worst.spareline.goodput.min(kept),
                best.spareline.goodput.max(kept),
            ],
            rival_share_range: [own.slower_swap.goodput, own.swap.goodput],
            warnings: warnings(&plan),
            step_overhead_s: plan.step_parts().total_s(),
            step_parts: plan.step_parts(),
            footprint: plan.footprint(),
            policy,
            faults: faults.iter().filter(|it| it.kind.is_fatal()).count(),
            resync_s: plan.resync_s(),
            restore: Saves::new(&plan).worst_restores(),
            outcomes: outcomes.into(),
            inputs: inputs::describe(&plan),
            plan,
        })
    }

    /// The result under one policy.
    pub fn outcome(&self, policy: Policy) -> &Outcome {
        let outcome = self.outcomes.iter().find(|outcome| outcome.policy == policy);
        outcome.expect("every policy is simulated")
    }
}

fn warnings(plan: &Plan) -> Vec<String> {
    let (writes, rated) = (plan.footprint().drive_writes_per_day, plan.cluster.rated_drive_writes);
    let wear = (writes > rated).then(|| {
        format!(
            "the gradient log and the checkpoints write each drive in full {writes:.1} times a day, \
             but it is rated for {rated}: add drives, or set stored_sums = \"off\""
        )
    });
    let sites = (plan.network.sites > 1 && plan.adds_by_zone()).then(|| {
        "between two real sites, an earlier version was slower than this model says: see \
         docs/PLANNING.md"
            .into()
    });
    wear.into_iter().chain(sites).collect()
}

fn outcome(plan: &Plan, policy: Policy, faults: &[Fault]) -> Outcome {
    let record = run::simulate(plan, policy, faults);
    let rival = |rival| rollback::meter(plan, rival, &record.troubles).into();
    Outcome {
        policy,
        spareline: record.meter.into(),
        rollback: rival(plan.rollback),
        quick_restart: rival(plan.quick_restart),
        swap: rival(plan.swap),
        slower_swap: rival(Rival { restart_s: 2.0 * plan.swap.restart_s, ..plan.swap }),
        groups_at_end: record.groups_at_end,
        spares_min: record.spares_min,
        spares_over_time: record.spares.into_means(),
    }
}
