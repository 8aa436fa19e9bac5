//! When each fault is due. All of it follows from the seed, before the run starts.

use std::{rc::Rc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::scenario::{Fault, Scenario};

/// A generator whose output does not change with the version of `rand`.
pub type SeededRng = Xoshiro256PlusPlus;

/// One `[[fault]]`, or one draw of a `[[storm]]`.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    pub fault: Rc<Fault>,
    /// From the first commit.
    pub due: Duration,
    /// A storm's draw gives up waiting for its moment when the next draw is due.
    pub expires: Option<Duration>,
    /// Seeds its random choices, so that they do not depend on what other faults have drawn.
    pub seed: u64,
}

/// Every fault of the scenario, soonest first.
pub fn scheduled_faults(scenario: &Scenario) -> Vec<ScheduledFault> {
    let mut scheduled_faults = Vec::new();
    for (nth, fault) in scenario.faults.iter().enumerate() {
        scheduled_faults.push(ScheduledFault {
            fault: Rc::new(fault.clone()),
            due: Duration::from_secs_f64(fault.at_s.unwrap_or_default()),
            expires: None,
            seed: rng_for(scenario.seed, &format!("fault {nth}")).random(),
        });
    }
    for (nth, storm) in scenario.storms.iter().enumerate() {
        let mut rng = rng_for(scenario.seed, &format!("storm {nth}"));
        scheduled_faults.extend(draws(&Rc::new(storm.clone()), scenario.run.seconds, &mut rng));
    }
    scheduled_faults.sort_by_key(|scheduled| scheduled.due);
    scheduled_faults
}

fn draws(storm: &Rc<Fault>, run_s: Option<f64>, rng: &mut SeededRng) -> Vec<ScheduledFault> {
    let to_s = storm.to_s.unwrap_or_default().min(run_s.unwrap_or(f64::INFINITY));
    let gap_s = |rng: &mut SeededRng| storm.mean_gap_s.unwrap_or(f64::INFINITY) * exponential(rng);
    let mut draws = Vec::new();
    let mut due_s = storm.from_s.unwrap_or_default() + gap_s(rng);
    while due_s < to_s {
        let next_s = due_s + gap_s(rng);
        draws.push(ScheduledFault {
            fault: Rc::clone(storm),
            due: Duration::from_secs_f64(due_s),
            expires: (next_s < to_s).then(|| Duration::from_secs_f64(next_s)),
            seed: rng.random(),
        });
        due_s = next_s;
    }
    draws
}

/// An independent stream of random numbers for one purpose.
pub fn rng_for(seed: u64, purpose: &str) -> SeededRng {
    SeededRng::from_seed(*blake3::hash(format!("{seed} {purpose}").as_bytes()).as_bytes())
}

/// A draw from the exponential distribution with mean 1.
pub fn exponential(rng: &mut SeededRng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::with;

    #[test]
    fn a_storm_keeps_its_rate_and_its_bounds_and_follows_the_seed() {
        let storm = "[[storm]]\nfrom_s = 500\nto_s = 9000\nmean_gap_s = 1\ndo = 'store-down'";
        let mut scenario = with(storm);
        let times = |scenario: &Scenario| -> Vec<_> {
            scheduled_faults(scenario).iter().map(|scheduled| scheduled.due.as_secs_f64()).collect()
        };
        let first = times(&scenario);
        assert!((400..600).contains(&first.len()), "{} draws", first.len());
        assert!(first.iter().all(|due_s| (500.0..1000.0).contains(due_s)));
        assert_eq!(times(&scenario), first);
        scenario.seed += 1;
        assert_ne!(times(&scenario), first);
    }
}
