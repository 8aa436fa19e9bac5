//! What is done to the run, one phase after another.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use spareline_coordinator_core::{
    machine::{CommandId, Event},
    run_state::{RunState, Tier},
};
use spareline_leader_load::Script;
use spareline_monitor::status::{
    Detail,
    builder::{KnownCoordinator, StatusBuilder},
};
use spareline_protocol::*;

use crate::{
    driver::cpu_time,
    meter::{LIVE_BYTES, Meter, Row},
    world::{World, ms},
};

impl World {
    /// Returns whether that came about in time.
    fn until(&mut self, is_over: impl Fn(&Self, &RunState) -> bool) -> bool {
        let limit = self.meter.began + Duration::from_secs(self.args.limit);
        while self.now < limit {
            let next = self.now + ms(10);
            while self.now < next {
                self.step();
            }
            if self.args.verbose && self.now.as_secs() != (self.now - ms(10)).as_secs() {
                let slots =
                    self.hosts.iter().filter(|it| it.is_up && it.script.slot.is_some()).count();
                let (inbox, meter) = (self.leader.map(|c| self.nodes[c].inbox.len()), &self.meter);
                let state =
                    self.state().map(|it| (it.phase(), it.position(), it.participants().len()));
                let (now, elections, longest) = (self.now, meter.elections, meter.longest);
                eprintln!(
                    "{now:.0?}: {state:?}, {slots} slots, inbox {inbox:?}, {elections} elections, {longest:.0?}"
                );
            }
            if self.state().is_some_and(|it| is_over(self, it)) {
                return true;
            }
        }
        false
    }

    /// Waits for so many more commits, and then for one with all groups.
    fn steps(&mut self, count: u64) -> bool {
        let last = self.committed() + count;
        self.until(|world, state| {
            let groups = state.steps().groups(state.committed()).map_or(0, GroupSet::len);
            state.committed().0 >= last && groups == world.args.groups as usize
        })
    }

    /// Kills the last hosts of a group just before the first vote, when that costs the most.
    fn strike(&mut self, group: u32, count: u32) -> bool {
        let at = self.committed_at.unwrap_or_default() + ms(self.args.compute_ms - 50);
        self.until(|world, _| world.now > at);
        let is_hit = |slot: Slot| slot.group.0 == group && slot.rank.0 >= self.args.ranks - count;
        let all = 0..self.hosts.len() as u32;
        for h in
            Vec::from_iter(all.filter(|&h| self.hosts[h as usize].script.slot.is_some_and(is_hit)))
        {
            self.kill_host(h);
        }
        self.steps(2)
    }

    fn status(&mut self) {
        let (c, timeline) = (self.leader.expect("the run trains"), Default::default());
        let coordinator = self.nodes[c].coordinator.as_ref().expect("it runs");
        let peer =
            |_| KnownCoordinator { name: "c".into(), address: "c".into(), is_connected: true };
        let builder = StatusBuilder {
            spec: coordinator.run_state().expect("it leads").spec(),
            me: c,
            peers: (0..3).map(peer).collect(),
            coordinator: Ok((coordinator, self.now)),
            current: true,
            earlier_run: None,
            timeline: &timeline,
            unix_s: 0.0,
        };
        for (name, detail) in
            [("summary", Detail::Summary), ("one answer with hosts", Detail::Hosts)]
        {
            let began = cpu_time();
            let status = builder.status(detail);
            let took = cpu_time() - began;
            self.meter.longest = self.meter.longest.max((took, "status"));
            let bytes = serde_json::to_vec(&status).expect("it encodes").len();
            println!("status, {name}: built in {took:.1?}, {:.3} MB of JSON", bytes as f64 / 1e6);
        }
        let began = cpu_time();
        let bytes = postcard::to_stdvec(coordinator.state()).expect("it encodes").len();
        println!(
            "snapshot, on its own thread: encoded in {:.1?}, {:.1} MB",
            cpu_time() - began,
            bytes as f64 / 1e6
        );
    }

    pub fn phase(&mut self, name: &str) -> Row {
        self.is_free = self.args.free.iter().any(|it| it == name || it == "all");
        let mut outcome = String::new();
        let is_done = match name {
            "launch" => self.steps(1),
            "steps" => self.steps(self.args.steps),
            "status" => {
                self.status();
                true
            }
            "machine" => self.strike(1, self.args.domain_slots().div_ceil(8)),
            "domain" => self.strike(2, self.args.domain_slots()),
            "failover" => {
                let at = self.committed_at.unwrap_or_default() + ms(self.args.compute_ms - 50);
                self.until(|world, _| world.now > at);
                let old = self.leader.expect("the run trains");
                let (committed, before) = (self.committed(), LIVE_BYTES.load(Relaxed));
                self.nodes[old].coordinator = None;
                outcome = format!(
                    "the leader had {} MB; ",
                    (before - LIVE_BYTES.load(Relaxed)) / 1_000_000
                );
                (0..3).for_each(|c| self.give(c, Event::ReplicaHungUp(old)));
                self.until(|_, state| state.committed().0 > committed) && self.steps(1)
            }
            "save" => {
                let (state, c) =
                    (self.state().expect("the run trains"), self.leader.expect("it leads"));
                let (seen, step) = (state.log_id(), state.committed());
                let command = IssuedCommand { command: Command::Save, seen };
                self.give(c, Event::Command(CommandId(self.serial), command));
                self.until(|_, state| state.catalog().newest_in(Tier::Disks) >= Some(step))
            }
            "upload" => {
                let before = self.uploads;
                let is_done = self.until(|_, state| {
                    state.catalog().newest_in(Tier::Store) == state.catalog().newest_in(Tier::Disks)
                });
                outcome = format!("{} shards uploaded; ", self.uploads - before);
                is_done
            }
            "blackout" | "wipe" => {
                // By then the sum of the last step is on the disks.
                let at = self.committed_at.unwrap_or_default() + ms(self.args.compute_ms / 2);
                self.until(|world, _| world.now > at);
                self.meter = Meter { began: self.now, ..Meter::default() };
                let last = self.committed();
                for h in 0..self.hosts.len() as u32 {
                    self.kill_host(h);
                    if name == "wipe" {
                        self.hosts[h as usize].script = Script::new(self.args.pace());
                    }
                }
                self.unstarted = 0..self.hosts.len() as u32;
                let is_done = self.until(|_, state| state.committed().0 > last);

                outcome = format!("{} shards downloaded; ", self.downloads);
                is_done
            }
            other => panic!("there is no phase {other}"),
        };
        let groups = self.state().map_or(0, |it| it.participants().len());
        let slots = self.hosts.iter().filter(|it| it.is_up && it.script.slot.is_some()).count();
        outcome += &match is_done {
            true => "done".into(),
            false => format!(
                "NOT DONE at step {}, with {groups} groups and {slots} slots",
                self.committed()
            ),
        };
        let name = format!("{name}{}", if self.is_free { " (free)" } else { "" });
        self.meter.finish(name, self.now, &outcome, is_done)
    }
}
