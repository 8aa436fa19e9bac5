//! A pre-emption under faults, which must leave the last step in the store before the kill.

use std::time::Duration;

use spareline_protocol::Command;

use crate::{
    record::{
        Expect,
        verdict::{Breach, Rule},
    },
    state::{
        fault::{Disk, Fault},
        node::Node,
    },
    time::{ms, secs},
    world::World,
};

const FOR_GOOD: Duration = secs(1 << 20);

impl World {
    /// Signals every host, and kills each `notice_s` after its own signal. The faults leave a majority of
    /// the coordinators, one sound group and the store.
    pub(crate) fn end_with_preemption(&mut self) -> Result<(), Breach> {
        self.demand_full_strength()?;
        // A host that starts later would not get the signal.
        if !self.run_until(secs(30), |it| it.host_nodes().all(|node| it.is_up(node)))? {
            return Ok(());
        }
        (self.checker.expect, self.checker.restarts_exits) = (Expect::Anything, false);
        let notice = self.shape.spec.timeouts.notice;
        // The promise needs the time for a copy and an upload, in what the waits leave of the notice.
        if self.shape.checkpoint_transfer_time() * 2 > notice / 3 {
            return Ok(());
        }
        let spread = self.rng.pick(&[ms(0), ms(0), secs(1), notice / 2, notice * 2]);
        let mut plan = Vec::new();
        for node in self.host_nodes() {
            let at = secs(3) + self.rng.up_to(spread);
            plan.push((at, Fault::Terminate(node)));
            plan.push((at + notice, Fault::Crash { node, disk: Disk::Kept, loses_power: true }));
        }
        for fault in self.faults_of_preemption(spread > secs(1)) {
            plan.push((self.rng.up_to(secs(5)), fault));
        }
        plan.sort_by_key(|it| it.0);
        let (began, mut is_announced) = (self.now, spread.is_zero() && self.rng.chance(0.5));
        for (at, fault) in plan {
            self.run_for((began + at).saturating_sub(self.now))?;
            // `spareline run` tells the leader itself.
            if matches!(fault, Fault::Terminate(_)) && std::mem::take(&mut is_announced) {
                self.command(Command::Preempt);
            }
            self.inflict_within_budget(fault, FOR_GOOD);
        }
        self.checker.counts.preemptions += 1;
        let last = self.committed();
        let is_last = |&step: &_| self.checker.replay.resumes_at(step) == last;
        if !self.store.manifests.iter().any(is_last) {
            self.breach(Rule::Preemption, format!("the store lacks step {last} after the kill"));
        }
        self.verdict()
    }

    fn faults_of_preemption(&mut self, do_groups_leave_in_turn: bool) -> Vec<Fault> {
        let mut faults = Vec::new();
        if self.coordinators.len() > 2 && self.rng.chance(0.5) {
            let node = self.leader().unwrap_or(Node(self.hosts.len()));
            faults.push(self.rng.pick(&[
                Fault::Crash { node, disk: Disk::Kept, loses_power: true },
                Fault::Pause(node),
            ]));
        }
        let slot = self.any_slot();
        let Some(node) = self.holder(slot).filter(|_| self.shape.spec.groups > 1) else {
            return faults;
        };
        let fault = self.rng.pick(&[
            Fault::Crash { node, disk: Disk::Kept, loses_power: true },
            Fault::Pause(node),
            Fault::Hang { node, is_deaf: true },
            Fault::HangInCollective(node),
            Fault::Slow(node, 20),
            Fault::Flaky(node),
            Fault::DiskFull(node),
            Fault::ShardsHang(node),
            Fault::MountHangs(node),
            Fault::MountHangs(node),
            Fault::Cut {
                from: vec![node],
                to: self.nodes().filter(|&it| it != node).collect(),
                is_one_way: false,
                severs: false,
            },
        ]);
        // The group that leaves last needs a way to the store.
        let is_of_mount = matches!(fault, Fault::MountHangs(_));
        faults.extend((!(is_of_mount && do_groups_leave_in_turn)).then_some(fault));
        faults
    }
}
