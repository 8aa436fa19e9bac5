//! The same faults, for a run that answers each by restarting from its last checkpoint.
//!
//! A rival has Spareline's network, spares, slow machines and short delays. The comparison favours
//! it. It saves at the best interval for the faults that it will meet, notices a fault at once, and
//! restarts without the groups that lack a host instead of waiting for them. It swaps a slow machine
//! as soon as that has cost as much as a restart, and loses no work by the swap.

use crate::losses::Meter;
use crate::{Fault, Kind, Loss, Plan, Rival, units::DAY_S};

/// What a rival meets, as Spareline's simulation has recorded it.
#[derive(Default)]
pub(crate) struct Troubles {
    pub interruptions: Vec<Interruption>,
    /// The slow machines and the short delays, in the order of time.
    pub slowdowns: Vec<Fault>,
    /// For how long some block was outside its domain.
    pub borrowing_s: f64,
}

/// A fault that stops the run, and the groups that are whole once spares are placed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interruption {
    pub at_s: f64,
    pub whole_groups: u32,
}

pub(crate) fn meter(plan: &Plan, rival: Rival, troubles: &Troubles) -> Meter {
    let Troubles { interruptions, slowdowns, borrowing_s } = troubles;
    let Rival { save_s, write_s, restart_s } = rival;
    let run_s = plan.days * DAY_S;
    // Young's interval, which balances the saves against the work that a fault destroys.
    let work_s = (2.0 * save_s * run_s / interruptions.len().max(1) as f64).sqrt().max(write_s);
    let start = Interruption { at_s: 0.0, whole_groups: plan.cluster.groups };

    let mut meter = Meter::new(run_s);
    for (nth, stretch) in std::iter::once(&start).chain(interruptions).enumerate() {
        let next_fault_s = interruptions.get(nth).map(|next| next.at_s);
        let (from_s, to_s) = (stretch.at_s, next_fault_s.unwrap_or(run_s));
        if stretch.whole_groups < plan.cluster.min_groups {
            meter.lose(Loss::Paused, from_s, to_s, 1.0);
            continue;
        }
        let up_s = if nth == 0 { from_s } else { to_s.min(from_s + restart_s) };
        meter.lose(Loss::Restores, from_s, up_s, 1.0);

        let strength = f64::from(stretch.whole_groups) / f64::from(plan.cluster.groups);
        let written_s = (to_s - write_s).max(up_s);
        let saved_s = written_s - (written_s - up_s) % (work_s + save_s);
        meter.lose(Loss::NoSpare, up_s, to_s, 1.0 - strength);
        meter.lose(Loss::Saves, up_s, saved_s, strength * save_s / (work_s + save_s));
        if next_fault_s.is_some() {
            meter.lose(Loss::LostWork, saved_s, to_s, strength);
        }
    }

    let link_s = plan.cluster.borrowed_link_s;
    let delays = slowdowns.iter().filter(|it| it.kind == Kind::Delay);
    for (loss, lost_s) in [
        (Loss::BorrowedLink, borrowing_s * link_s / (plan.cluster.step_s + link_s)),
        (Loss::SlowMachines, lost_to_slow_machines_s(rival, slowdowns, run_s)),
        (Loss::Delays, delays.map(|it| it.for_s).sum()),
    ] {
        meter.lose_throughout(loss, (lost_s / run_s).min(1.0));
    }
    meter
}

fn lost_to_slow_machines_s(rival: Rival, slowdowns: &[Fault], run_s: f64) -> f64 {
    let swap_s = rival.save_s + rival.restart_s;
    let (mut lost_s, mut counted_until_s) = (0.0, 0.0_f64);
    for &Fault { at_s, kind, for_s, .. } in slowdowns {
        let Kind::Slow { factor: factor @ 1.0.. } = kind else { continue };
        let (share, for_s) = (1.0 - 1.0 / factor, for_s.min(run_s - at_s));
        let is_swapped = for_s * share > swap_s;
        let until_s = at_s + if is_swapped { swap_s / share } else { for_s };
        // Two machines that are slow at once cost no more than one.
        lost_s += (until_s - at_s.max(counted_until_s)).max(0.0) * share;
        lost_s += if is_swapped { swap_s } else { 0.0 };
        counted_until_s = counted_until_s.max(until_s);
    }
    lost_s
}
