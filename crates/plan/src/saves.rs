//! Which checkpoint each tier has, and what it takes to go on from it.
//!
//! Times here are on the training clock, which stops whenever no step commits.

use serde::Serialize;
use spareline_protocol::StoredSumsMode;

use crate::{Cluster, Plan, units::DAY_S};

/// The time from a blackout to the next new step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restore {
    /// The sum of the three times below.
    pub total_s: f64,
    /// The time until the trainers' processes are up.
    pub start_s: f64,
    /// The time to load the checkpoint.
    pub load_s: f64,
    /// The time to redo the steps since the checkpoint.
    pub replay_s: f64,
}

/// A full restore from each tier, when the checkpoint is as old as it gets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Restores {
    /// A restore from the hosts' disks.
    pub from_disks: Restore,
    /// A restore from the object store.
    pub from_store: Restore,
}

pub(crate) struct Saves {
    /// From the beginning of one save to that of the next.
    gap_s: f64,
    /// From the beginning of a save until both copies are on the disks.
    write_s: f64,
    /// How long the whole state takes to or from the store.
    transfer_s: f64,
    start_s: f64,
    load_s: f64,
    /// What a step takes to load from the gradient log, as a fraction of its usual time.
    logged_step: Option<f64>,
}

impl Saves {
    pub fn new(plan: &Plan) -> Self {
        let Cluster { groups, disk_gb_s, hosts_per_machine, checkpoint_every_steps, .. } =
            plan.cluster;
        let disk_gb_s = disk_gb_s / f64::from(hosts_per_machine);
        // A host reads its chunk once and serves it to the lane. It writes two chunks in each save.
        let chunk_s =
            plan.cluster.slice_gb() / f64::from(groups) / (plan.costs.bulk_fraction * disk_gb_s);
        let gap_s = match checkpoint_every_steps {
            0 => plan.days * DAY_S,
            steps => steps as f64 * plan.period_s(),
        };
        let logged_step_s =
            plan.slice_over_tcp_s() * plan.cluster.gradient_fraction + plan.step_parts().total_s();
        Self {
            logged_step: (plan.cluster.stored_sums != StoredSumsMode::Off)
                .then(|| logged_step_s / plan.period_s()),
            gap_s: gap_s.max(2.0 * chunk_s),
            write_s: 2.0 * chunk_s,
            transfer_s: plan.cluster.state_gb / plan.cluster.store_gb_s,
            start_s: plan.cluster.start_s + plan.set_up_s(),
            load_s: chunk_s + plan.slice_over_tcp_s(),
        }
    }

    /// How long it is until the next save is half done.
    pub fn until_mid_save_s(&self, trained_s: f64) -> f64 {
        let next = (trained_s / self.gap_s).floor() + 1.0;
        next * self.gap_s + self.write_s / 2.0 - trained_s
    }

    /// When the newest checkpoint on the disks was taken.
    pub fn on_disks_s(&self, trained_s: f64) -> f64 {
        ((trained_s - self.write_s) / self.gap_s).floor().max(0.0) * self.gap_s
    }

    /// When the newest checkpoint in the store was taken. An upload of the newest one on the disks
    /// starts as soon as there is a new one and the last upload has ended.
    pub fn in_store_s(&self, trained_s: f64) -> f64 {
        let (first_s, turn_s) = (self.gap_s + self.write_s, self.gap_s.max(self.transfer_s));
        let turns = ((trained_s - self.transfer_s - first_s) / turn_s).floor();
        if turns < 0.0 { 0.0 } else { (1.0 + turns * (turn_s / self.gap_s)).floor() * self.gap_s }
    }

    /// Without a gradient log, each step since the checkpoint takes so many `rounds` of passes.
    pub fn restore_from_disks(&self, age_s: f64, rounds: f64) -> Restore {
        self.restore(self.load_s, age_s * self.logged_step.unwrap_or(rounds))
    }

    /// A lane's hosts begin to load only once all of its shards have been downloaded.
    pub fn restore_from_store(&self, replay_s: f64) -> Restore {
        self.restore(self.transfer_s + self.load_s, replay_s)
    }

    pub fn worst_restores(&self) -> Restores {
        let disks_age_s = self.gap_s + self.write_s;
        // Behind a slow store, a checkpoint stays the newest for as long as the next upload takes.
        let uploads = if self.transfer_s > self.gap_s { 2.0 } else { 1.0 };
        Restores {
            from_disks: self.restore_from_disks(disks_age_s, 1.0),
            from_store: self.restore_from_store(disks_age_s + uploads * self.transfer_s),
        }
    }

    fn restore(&self, load_s: f64, replay_s: f64) -> Restore {
        let start_s = self.start_s;
        Restore { total_s: start_s + load_s + replay_s, start_s, load_s, replay_s }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_skips_checkpoints_and_is_never_older_than_the_worst_case() {
        let saves = Saves {
            gap_s: 50.0,
            write_s: 3.0,
            transfer_s: 120.0,
            start_s: 0.0,
            load_s: 0.0,
            logged_step: None,
        };
        assert_eq!([52.0, 53.0, 172.0].map(|at_s| saves.on_disks_s(at_s)), [0.0, 50.0, 150.0]);
        assert_eq!([172.0, 173.0, 293.0].map(|at_s| saves.in_store_s(at_s)), [0.0, 50.0, 150.0]);
        let worst_s = saves.worst_restores().from_store.replay_s;
        assert!((0..5000).map(f64::from).all(|at_s| at_s - saves.in_store_s(at_s) <= worst_s));
    }
}
