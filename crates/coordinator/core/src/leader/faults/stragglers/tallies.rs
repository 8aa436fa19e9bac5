//! Tells a delay that follows one machine from noise and from long batches.
//!
//! If no machine is slow, each group is as likely as any other to be the one that a step waits for. So each
//! delayed step is evidence against the machine that bore more than its share of the delay, and for all
//! others. This is a CUSUM test. It assumes nothing about how the noise is distributed.
//!
//! A machine that stalls for seconds now and then is last in few steps, but in nearly all that are seconds
//! late. So the test runs once for each of several sizes of delay, over the steps that were at least so late.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupId, GroupSet, HostId, MachineId, StepPhase, Timeouts};

/// The sizes, as parts of a step.
const SIZES: [f64; 7] = [0.03, 0.06, 0.12, 0.25, 0.5, 1.0, 2.0];
/// A spare may well be this part of a step slower than the median machine, so that much is no debt.
const ALLOWANCE: f64 = 0.015;
/// Among equal machines, chance convicts one in at most one of so many delayed steps.
const ODDS: f64 = 1e4;
/// Batches of like length may come in a row, so no fewer steps are proof.
const OFFENCES_MIN: f64 = 5.0;
/// A step weighs as in a run of this many groups, if the run has more, or if no other machine has lately been as late.
const GROUPS_TO_WEIGH: f64 = 16.0;
/// How much of the evidence one step puts at stake.
const STAKE: f64 = 0.75;
/// A delay counts at a size for at most this many times that. One long stall must not pay for the swap of a
/// machine that is otherwise only a little late.
const SIZE_SPAN: u32 = 4;
/// A delay has ended once it has stayed away for this many times its usual gap.
const GAPS_TO_END: u64 = 4;
const MEMORY_STEPS: u64 = 1_000;

/// The hosts that one machine has in one group. They take turns at being that group's slowest rank.
pub type Crew = (GroupId, MachineId);

/// What one step has waited for.
#[derive(Debug, Default)]
pub struct Waits {
    /// The groups that had equal work.
    pub groups: GroupSet,
    /// How long steps take if no group is late.
    pub pace: Duration,
    /// By how much a batch has lately proved longer than the others, on whichever host.
    pub long_batch: Duration,
    /// Each late crew's share of the wait.
    pub costs: BTreeMap<Crew, Costs>,
}

/// Costs by host and phase.
#[derive(Clone, Debug, Default)]
pub struct Costs(BTreeMap<(HostId, StepPhase), Duration>);

impl Costs {
    pub fn add(&mut self, host: HostId, phase: StepPhase, cost: Duration) {
        *self.0.entry((host, phase)).or_default() += cost;
    }

    pub fn total(&self) -> Duration {
        self.0.values().sum()
    }

    pub fn worst(&self) -> Option<(HostId, StepPhase)> {
        self.0.iter().max_by_key(|it| it.1).map(|it| *it.0)
    }
}

/// The case against one crew, at one size of delay. It is dropped when its evidence or its debt is used up.
#[derive(Debug, Default)]
pub struct Tally {
    /// In steps that leave no doubt.
    evidence: f64,
    pub costs: Costs,
    /// The steps since the case began, and those of them that the crew has delayed.
    pub steps: u64,
    pub offences: u32,
    /// The steps since the last of those, and how many of them had then come in a row.
    quiet: u64,
    streak: u32,
    allowance: Duration,
}

impl Tally {
    /// What a swap at the start of the case would have saved.
    pub fn debt(&self) -> Duration {
        self.costs.total().saturating_sub(self.allowance)
    }

    pub fn cost_per_step(&self) -> Duration {
        self.costs.total().div_f64(self.steps as f64)
    }

    fn is_proven(&self) -> bool {
        self.evidence >= OFFENCES_MIN
            && self.quiet * u64::from(self.offences) <= GAPS_TO_END * (self.steps - self.quiet)
    }
}

/// The cases at one size.
#[derive(Debug)]
struct AtSize {
    tallies: BTreeMap<Crew, Tally>,
    /// The crew that has last been so late, and for how many more steps the run remembers another.
    latest: Option<Crew>,
    has_others_for: u64,
}

#[derive(Debug, Default)]
pub struct Tallies([AtSize; SIZES.len()]);

impl Tallies {
    pub fn record(&mut self, waits: &Waits) {
        let total: Duration = waits.costs.values().map(Costs::total).sum();
        for (size, it) in SIZES.into_iter().zip(&mut self.0) {
            let least = waits.pace.mul_f64(size).max(Timeouts::STRAGGLER_MIN);
            if total >= least {
                let most = if size == SIZES[SIZES.len() - 1] { total } else { least * SIZE_SPAN };
                it.weigh(waits, total, most);
            }
            it.has_others_for = it.has_others_for.saturating_sub(1);
            it.tallies.retain(|crew, tally| {
                if waits.groups.contains(crew.0) {
                    tally.steps += 1;
                    tally.quiet += u64::from(total < least);
                    tally.allowance += waits.pace.mul_f64(ALLOWANCE);
                }
                tally.evidence > 0.0 && !tally.debt().is_zero() && tally.quiet < MEMORY_STEPS
            });
        }
    }

    /// The cases that are beyond chance, and whose delays go on.
    pub fn proven(&self) -> impl Iterator<Item = (Crew, &Tally)> {
        let all = self.0.iter().flat_map(|it| &it.tallies);
        all.filter(|it| it.1.is_proven()).map(|(&crew, tally)| (crew, tally))
    }

    /// The groups that have made the latest steps longer by at least `size`, each with the number of those.
    pub fn streaks(&self, size: f64) -> impl Iterator<Item = (GroupId, u32)> {
        let at_size = SIZES.into_iter().zip(&self.0).find(|it| it.0 >= size).map(|it| it.1);
        let tallies = at_size.into_iter().flat_map(|it| &it.tallies);
        tallies.filter(|it| it.1.quiet == 0).map(|(crew, it)| (crew.0, it.streak))
    }

    /// Drops the cases against a host that has been dealt with, or has lost its slot.
    pub fn forget(&mut self, host: HostId, machine: MachineId) {
        for it in &mut self.0 {
            it.tallies.retain(|_, tally| tally.costs.worst().is_some_and(|it| it.0 != host));
            it.latest.take_if(|crew| crew.1 == machine);
        }
    }
}

impl Default for AtSize {
    /// The first steps that a leader sees do not show what is unusual.
    fn default() -> Self {
        Self { tallies: BTreeMap::new(), latest: None, has_others_for: OFFENCES_MIN as u64 }
    }
}

impl AtSize {
    fn weigh(&mut self, waits: &Waits, total: Duration, most: Duration) {
        let worst = waits.costs.iter().max_by_key(|it| it.1.total()).map(|it| *it.0);
        if std::mem::replace(&mut self.latest, worst).is_some_and(|it| Some(it) != worst) {
            self.has_others_for = MEMORY_STEPS;
        }
        let groups = waits.groups.len() as f64;
        // Where batches can be long, some group has several in a row now and then.
        let may_be_data = !waits.long_batch.is_zero();
        let rivals = if self.has_others_for > 0 || may_be_data {
            groups
        } else {
            groups.max(GROUPS_TO_WEIGH)
        };
        let stake = STAKE.min(GROUPS_TO_WEIGH / rivals);
        let weight_max = if may_be_data { 0.5 } else { 1.0 };
        // Where all groups are alike, the expected value of this is 1.
        let ratio = |cost: Duration| 1.0 - stake + stake * rivals * cost.div_duration_f64(total);
        let weight =
            |cost| (ratio(cost).ln() / (ODDS * groups).ln() * OFFENCES_MIN).min(weight_max);
        for (&crew, _) in waits.costs.iter().filter(|it| weight(it.1.total()) > 0.0) {
            self.tallies.entry(crew).or_default();
        }
        for (crew, tally) in self.tallies.iter_mut().filter(|it| waits.groups.contains(it.0.0)) {
            let costs = waits.costs.get(crew);
            let weight = weight(costs.map(Costs::total).unwrap_or_default());
            tally.evidence = (tally.evidence + weight).min(OFFENCES_MIN * 2.0);
            for (&(host, phase), &cost) in costs.into_iter().flat_map(|it| &it.0) {
                tally.costs.add(host, phase, cost.min(most));
            }
            if weight > 0.0 {
                tally.streak = 1 + if tally.quiet == 0 { tally.streak } else { 0 };
                (tally.offences, tally.quiet) = (tally.offences + 1, 0);
            } else {
                tally.quiet += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of so many steps of 1 s after which a case is proven and has a debt of 1 s, with its group.
    /// `late` gets the step, the group and a uniform draw, and gives the seconds of the group's delay.
    fn verdict(groups: u32, steps: u32, late: impl Fn(u32, u32, f64) -> f64) -> Option<(u32, u32)> {
        let (mut tallies, mut seed) = (Tallies::default(), 1_u64);
        let mut draw = || {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 11) as f64 / (1_u64 << 53) as f64
        };
        // The first steps are calm.
        [0; 10].into_iter().chain(1..=steps).find_map(|step| {
            let time = |group| (late(step, group, draw()) * f64::from(step > 0), group);
            let mut times = Vec::from_iter((0..groups).map(time));
            times.sort_by(|a, b| a.0.total_cmp(&b.0));
            let (groups, pace) = ((0..groups).map(GroupId).collect(), Duration::from_secs(1));
            let (mut waits, mut cost) = (Waits { groups, pace, ..Waits::default() }, 0.0);
            for nth in times.len().div_ceil(2)..times.len() {
                let (at, group) = times[nth];
                cost += (at - times[nth - 1].0) / (times.len() - nth) as f64;
                let costs = waits.costs.entry((GroupId(group), MachineId(group))).or_default();
                costs.add(HostId(group), StepPhase::Pass, Duration::from_secs_f64(cost));
            }
            tallies.record(&waits);
            tallies.proven().find(|it| it.1.debt() >= pace).map(|it| (step, it.0.0.0))
        })
    }

    /// A name, the step from which g1 is late, its delay in a step, and the steps that may pass.
    type Pattern = (&'static str, fn(u32) -> f64, u32);

    #[test]
    fn a_delay_that_follows_one_machine_is_proven_in_any_pattern() {
        let patterns: [Pattern; 6] = [
            ("5% in each step", |_| 0.05, 45),
            ("three times a step", |_| 3.0, 5),
            ("15% in three steps of ten", |step| 0.15 * f64::from(step % 10 < 3), 50),
            ("40% in every other step", |step| 0.4 * f64::from(step % 2), 10),
            ("10 s in one step of a hundred", |step| 10.0 * f64::from(step % 100 == 0), 500),
            ("a slow drift", |step| f64::from(step) / 1000.0, 80),
        ];
        for groups in [2, 3, 8, 48, 480] {
            for (name, delay, steps) in patterns {
                let late = |step, group, draw| 0.02 * draw + delay(step) * f64::from(group == 1);
                let found = verdict(groups, steps + u32::from(groups > 48) * steps / 5, late);
                assert_eq!(found.map(|it| it.1), Some(1), "{name} among {groups}");
            }
        }
    }

    #[test]
    fn a_slow_machine_is_found_among_others_that_pause_at_random() {
        for groups in [4, 8, 48] {
            let late = |_, group, draw| 0.3 * f64::from(draw < 0.01) + 0.1 * f64::from(group == 1);
            assert_eq!(verdict(groups, 30, late).map(|it| it.1), Some(1), "{groups}");
        }
        let late = |_, group, draw| 0.5 * f64::from(draw < if group == 1 { 0.3 } else { 0.01 });
        assert_eq!(verdict(48, 100, late).map(|it| it.1), Some(1));
    }

    #[test]
    fn noise_that_all_machines_share_proves_nothing() {
        let noises: [fn(f64) -> f64; 4] = [
            |draw| 0.1 * draw,
            |draw| 3.0 * draw,
            |draw| 0.6 * f64::from(draw < 0.05),
            |draw| 0.01 / (draw + 0.001),
        ];
        for groups in [2, 3, 8, 48] {
            for (nth, noise) in noises.into_iter().enumerate() {
                let found = verdict(groups, 5_000, |_, _, draw| noise(draw));
                assert_eq!(found, None, "noise {nth} among {groups}");
            }
        }
    }

    #[test]
    fn four_long_batches_in_a_row_prove_nothing() {
        let late = |step, group, _| 10.0 * f64::from(group == 1 && (10..14).contains(&step));
        assert_eq!(verdict(48, 100, late), None);
    }
}
