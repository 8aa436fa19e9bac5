//! The same faults, for a run that answers each by restarting from its last checkpoint.
//!
//! The comparison favours such a rival. It saves at the best interval for the faults that it will
//! meet, notices a fault at once, pays nothing for borrowed spares, and restarts without the groups
//! that lack a host instead of waiting for them.

use crate::losses::Meter;
use crate::{Loss, Plan, Rival, units::DAY_S};

/// A fault that stops the run, and the groups that are whole once spares are placed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interruption {
    pub at_s: f64,
    pub whole_groups: u32,
}

pub(crate) fn meter(plan: &Plan, rival: Rival, interruptions: &[Interruption]) -> Meter {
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
    meter
}
