//! Starts, kills and wakes the processes of coordinators and hosts.

use std::time::Duration;

use spareline_protocol::Now;

use crate::{
    record::verdict::Rule,
    state::{
        event::{Local, SimEvent},
        node::Node,
        process::{Clock, Process},
    },
    time::Time,
    world::World,
};

/// No thread is woken sooner than this.
const WAKE_DELAY: Duration = Duration::from_micros(20);
/// A state machine that asks for an immediate wake this often in a row would spin in a real
/// runtime.
const SPINS_MAX: u32 = 100;

impl World {
    pub(crate) fn process(&self, node: Node) -> &Process {
        &self.processes[node.0]
    }

    pub(crate) fn reading(&self, node: Node) -> Now {
        self.process(node).clock.read(self.now)
    }

    pub(crate) fn is_up(&self, node: Node) -> bool {
        self.process(node).life.is_some()
    }

    /// Schedules an event for the node's current process. It is dropped if that process dies first.
    pub(crate) fn after(&mut self, delay: Duration, node: Node, local: Local) {
        if let Some(life) = self.process(node).life {
            self.event_queue.add(self.now + delay, SimEvent::Local { node, life, local });
        }
    }

    pub(crate) fn start(&mut self, node: Node) {
        if self.is_up(node) || self.is_kept_down(node) {
            return;
        }
        let process = &mut self.processes[node.0];
        *process = Process {
            name: std::mem::take(&mut process.name),
            life: Some(self.rng.any()),
            clock: Clock::new(self.now, Now::ZERO, self.rng.within(99..=101)),
            calm_since: self.now,
            ..Process::default()
        };
        self.trace_event(|world| format!("{} starts", world.name(node)));
        self.review_pause(node);
        if self.is_host(node) { self.start_host(node) } else { self.start_coordinator(node) }
    }

    /// Ends the process. If the machine loses power, its connections are not closed, and peers time
    /// out.
    pub(crate) fn kill(&mut self, node: Node, loses_power: bool) {
        if !self.is_up(node) {
            return;
        }
        self.drop_connections(node, loses_power);
        let process = &mut self.processes[node.0];
        (process.life, process.is_off) = (None, loses_power);
        if self.is_host(node) {
            self.checker.steps_since_loss = 0;
            self.hosts[node.0].shut_down(loses_power);
        } else {
            self.checker.orders.lose_all_to(node, self.now);
            self.coordinator_mut(node).shut_down();
            if !loses_power {
                self.hang_up(node);
            }
        }
    }

    /// Asks to be woken when the node's clock shows `wake_at`.
    pub(crate) fn set_alarm(&mut self, node: Node, wake_at: Now) {
        let process = &mut self.processes[node.0];
        let at = process.clock.time_of(wake_at).max(self.now) + WAKE_DELAY;
        if process.alarm.is_none_or(|alarm| at < alarm) {
            process.alarm = Some(at);
            self.after(at - self.now, node, Local::Alarm(at));
        }
    }

    pub(crate) fn on_alarm(&mut self, node: Node, set_for: Time) {
        if self.processes[node.0].alarm.take_if(|alarm| *alarm == set_for).is_none() {
            return;
        }
        let wake_at =
            if self.is_host(node) { self.wake_host(node) } else { self.wake_coordinator(node) };
        let is_due = wake_at.is_some_and(|at| at <= self.reading(node));
        let process = &mut self.processes[node.0];
        process.spins = if is_due { process.spins + 1 } else { 0 };
        if process.spins > SPINS_MAX {
            self.breach(Rule::Bounds, format!("{} never goes to sleep", self.name(node)));
        }
    }

    pub(crate) fn set_clock(&mut self, node: Node, ahead: Duration, percent: u32) {
        self.processes[node.0].clock = Clock::new(self.now, self.reading(node) + ahead, percent);
        self.set_alarm(node, Now::ZERO);
    }

    /// Delivers the events that arrived while the process was paused or syncing, in random order.
    /// Those of the stored sums come from one thread, and so keep theirs.
    pub(crate) fn catch_up(&mut self, node: Node) {
        for (nth, local) in (0..).zip(std::mem::take(&mut self.processes[node.0].backlog)) {
            let delay = match local.is_of_sum_thread() {
                true => Duration::from_nanos(nth),
                false => self.rng.up_to(WAKE_DELAY),
            };
            self.after(delay, node, local);
        }
    }
}
