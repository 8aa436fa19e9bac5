//! The end of a seed in which processes are restarted after a stop, a finish or a hold. None of
//! that is an operator's word, so no further step may commit.

use spareline_coordinator_core::run_state::Phase;
use spareline_protocol::Ending;

use crate::{
    record::{
        Expect,
        verdict::{Breach, Rule},
    },
    state::fault::{Disk, Fault},
    time::{ms, secs},
    world::World,
};

impl World {
    pub(crate) fn end_with_restarts(&mut self) -> Result<(), Breach> {
        self.run_for(secs(1))?;
        if self.checker.full_steps < 2 || self.leader().is_none() {
            return Ok(());
        }
        (self.checker.expect, self.checker.restarts_exits) = (Expect::Anything, false);
        let request = self.rng.within(1..=3);
        match request {
            1 => self.stop_while_a_host_starts()?,
            2 => self.host_nodes().for_each(|it| self.inflict(Fault::StopInScript(it), ms(0))),
            _ => self.inflict(Fault::Hold, secs(1 << 20)),
        }
        let has_come = |world: &Self| match world.run_state().map(|it| it.phase()) {
            Some(Phase::Ended(Ending::Stopped(_))) => request == 1,
            Some(Phase::Ended(Ending::Finished(_))) => request == 2,
            phase => phase == Some(Phase::Held) && request == 3,
        };
        // Other endings check that such a request is granted.
        if !self.run_until(secs(20) + self.shape.step_time() * 3, has_come)? {
            return Ok(());
        }
        // The checker hears of a commit only once its coordinator's disk has caught up.
        let last = self.run_state().map_or(self.committed(), |it| it.committed());
        self.run_for(secs(1))?;
        for node in self.coordinator_nodes() {
            if self.rng.chance(0.7) {
                let lasting = self.rng.between(ms(10), secs(2));
                self.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, lasting);
            }
        }
        self.run_for(secs(4))?;
        self.heal_all_but(|fault| *fault == Fault::Hold);
        // After a stop, a process that starts is a new job.
        if request != 1 {
            self.checker.restarts_exits = true;
            self.host_nodes().for_each(|node| self.inflict(Fault::Terminate(node), ms(0)));
            self.host_nodes().for_each(|node| self.start(node));
        }
        self.run_for(secs(10) + self.shape.step_time() * 3)?;
        if self.committed() != last || request != 3 && !has_come(self) {
            self.breach(
                Rule::Restart,
                format!("restarts have let the run go on after step {last}"),
            );
        }
        self.verdict()
    }

    /// The new process of one host reaches no coordinator until the faults are healed.
    fn stop_while_a_host_starts(&mut self) -> Result<(), Breach> {
        let (late, to) =
            (self.rng.pick(&Vec::from_iter(self.host_nodes())), self.coordinator_nodes().collect());
        let cut = Fault::Cut { from: vec![late], to, is_one_way: false, severs: false };
        self.kill(late, false);
        self.inflict(cut, secs(1 << 20));
        self.start(late);
        // Clocks run up to 2% apart, so the order of two events that are closer can be in doubt.
        self.run_for(secs(3) + self.shape.step_time())?;
        self.inflict(Fault::Stop, ms(0));
        Ok(())
    }
}
