//! Begins and ends faults. Most are only recorded here, and the other models ask which are in
//! force.

use std::time::Duration;

use spareline_coordinator_core::machine;
use spareline_host_core as host;
use spareline_protocol::{Command, LogId, RunId};

use crate::{
    state::{
        event::{BackgroundWork, Local, ShardStoreWork, SimEvent},
        fault::Fault,
        node::Node,
        trainer::Stop,
    },
    time::{ms, secs},
    world::World,
};

impl World {
    pub fn inflict(&mut self, fault: Fault, lasting: Duration) {
        self.checker.counts.faults += 1;
        let number = self.checker.counts.faults;
        self.trace_event(|world| {
            format!("FAULT {number}: {} for {lasting:?}", world.describe(&fault))
        });
        self.faults.push((number, fault.clone()));
        self.event_queue.add(self.now + lasting, SimEvent::Undo(number));
        self.check_fault(&fault);
        match fault {
            Fault::Crash { node, disk, loses_power } => {
                self.kill(node, loses_power);
                if self.is_host(node) {
                    self.hosts[node.0].swap_disk(disk, self.now);
                } else {
                    self.coordinator_mut(node).swap_disk(disk);
                    self.check_budget();
                }
            }
            Fault::Pause(node) => self.review_pause(node),
            Fault::Stray(node, _) => self.restart(node),
            Fault::Cut { .. } => self.review_paths(),
            Fault::Reset(node) => {
                self.reset_connections(node);
                if !self.is_host(node) {
                    self.hang_up(node);
                }
            }
            Fault::Clock { node, ahead, percent } if self.is_up(node) => {
                self.set_clock(node, ahead, percent);
            }
            Fault::Flip(node) if !self.hosts[node.0].trainer.is_unchecked => {
                let trainer = &mut self.hosts[node.0].trainer;
                let which = self.rng.any();
                trainer.slice.flip(which);
                if which >> 63 == 1 {
                    trainer.unread_flip = Some(which);
                }
                trainer.was_flipped = true;
            }
            Fault::BadUpdate(node, step) => {
                self.hosts[node.0].trainer.bad_updates.insert(step);
                self.checker.bad_updates.insert(step);
            }
            // After a loss of log entries, the checker may not know which batches have committed.
            Fault::BadBatch(group, flaw) if !self.checker.log.was_over_budget() => {
                let replay = &self.checker.replay;
                if group.0 < replay.groups() {
                    self.checker
                        .flaws
                        .entry(replay.position(replay.part(group, 1)))
                        .or_insert(flaw);
                }
            }
            Fault::Rot(node) => {
                self.rot(node);
                self.rot_sum(node);
            }
            Fault::StoreRot if !self.store.shards.is_empty() => {
                let shard = self.rng.pick(&Vec::from_iter(self.store.shards.iter().copied()));
                self.store.shards.remove(&shard);
                // It is gone or has the wrong bytes.
                self.store.damaged.extend(shard.checksum[0].is_multiple_of(2).then_some(shard));
            }
            Fault::StoreEmptied => {
                let record = &mut self.checker.store;
                record.deleted.extend(std::mem::take(&mut self.store).manifests);
                record.manifests.clear();
            }
            // An operator must keep the origin until the run has a checkpoint of its own.
            Fault::OriginCleared if self.shape.spec.origin.is_some() => {
                self.is_origin_cleared |= self.checker.ledger.iter().next().is_some();
            }
            Fault::Drain(node) => self.command(Command::Drain { host: self.name(node).into() }),
            Fault::Terminate(node) => self.terminate(node),
            Fault::Hold => self.command(Command::Hold { after: None }),
            Fault::Stop => self.command(Command::Stop),
            Fault::StopInScript(node) => self.hosts[node.0].trainer.stop = Stop::Due,
            _ => {}
        }
    }

    pub(crate) fn undo(&mut self, number: u64) {
        let Some(place) = self.faults.iter().position(|(other, _)| *other == number) else {
            return;
        };
        let (_, fault) = self.faults.remove(place);
        self.trace_event(|world| format!("UNDO {number}: {}", world.describe(&fault)));
        self.check_fault(&fault);
        match fault {
            Fault::Crash { node, .. } => self.start(node),
            Fault::HangInCollective(node) if self.shape.has_native_groups => self.start(node),
            Fault::Pause(node) => self.review_pause(node),
            Fault::Stray(node, _) => self.restart(node),
            Fault::Cut { .. } => self.review_paths(),
            Fault::Clock { node, .. } if self.is_up(node) => {
                self.set_clock(node, Duration::ZERO, 100)
            }
            Fault::DiskFull(node) => {
                self.keep_after(Duration::ZERO, node, ShardStoreWork::SendInventory)
            }
            Fault::Slow(node, _) if self.is_host(node) => self.speed_up(node),
            Fault::Hold => self.command(Command::Resume),
            _ => {}
        }
    }

    /// Ends every fault.
    pub fn heal(&mut self) {
        self.heal_all_but(|_| false);
    }

    pub(crate) fn heal_all_but(&mut self, stays: impl Fn(&Fault) -> bool) {
        while let Some(&(number, _)) = self.faults.iter().find(|(_, fault)| !stays(fault)) {
            self.undo(number);
        }
    }

    /// Backs up every disk. [`Disk::Old`](crate::Disk::Old) restores the latest backup.
    pub fn back_up(&mut self) {
        self.trace_event(|_| "every disk is backed up".into());
        self.hosts.iter_mut().for_each(|host| host.back_up());
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.back_up());
    }

    pub(crate) fn restart(&mut self, node: Node) {
        self.kill(node, false);
        self.start(node);
    }

    fn rot(&mut self, node: Node) {
        let shard_store = &mut self.hosts[node.0].disk.shard_store;
        if !shard_store.shards.is_empty() {
            shard_store
                .rotten
                .insert(self.rng.pick(&Vec::from_iter(shard_store.shards.iter().copied())));
            let found_after = self.rng.between(secs(1), secs(30));
            self.keep_after(found_after, node, ShardStoreWork::Scrub);
        }
    }

    fn terminate(&mut self, node: Node) {
        if self.is_host(node) {
            if self.process(node).life.is_some_and(|it| self.checker.terminated.insert(it)) {
                self.checker.terminated_at = Some(self.now);
            }
            let leave = BackgroundWork::Event(Box::new(host::Event::Leave));
            self.after(Duration::ZERO, node, Local::Host(leave));
        } else {
            let hand_over = Box::new(machine::Event::HandOver);
            self.after(Duration::ZERO, node, Local::Coordinator(hand_over));
            self.after(ms(200), node, Local::Exit);
        }
    }

    pub(crate) fn review_pause(&mut self, node: Node) {
        self.processes[node.0].is_paused = self.has(|fault| *fault == Fault::Pause(node));
        self.catch_up(node);
    }

    pub(crate) fn has(&self, is_meant: impl Fn(&Fault) -> bool) -> bool {
        self.faults.iter().any(|(_, fault)| is_meant(fault))
    }

    pub(crate) fn is_kept_down(&self, node: Node) -> bool {
        // With native process groups, a process joins only once its GPU has finished a kernel.
        self.has(|fault| matches!(fault, Fault::Crash { node: crashed, .. } if *crashed == node))
            || self.shape.has_native_groups && self.has(|it| *it == Fault::HangInCollective(node))
    }

    fn has_cut(&self, a: Node, b: Node, must_sever: bool) -> bool {
        self.has(|fault| {
            let Fault::Cut { from, to, is_one_way, severs } = fault else { return false };
            let leads = |a, b| from.contains(&a) && to.contains(&b);
            (*severs || !must_sever) && (leads(a, b) || !is_one_way && leads(b, a))
        })
    }

    pub(crate) fn is_cut(&self, from: Node, to: Node) -> bool {
        self.has_cut(from, to, false)
    }

    pub(crate) fn is_severed(&self, one: Node, other: Node) -> bool {
        self.has_cut(one, other, true) || self.has_cut(other, one, true)
    }

    /// Whether a request would reach `to`, and its reply would get back.
    pub(crate) fn can_talk(&self, from: Node, to: Node) -> bool {
        !(self.is_cut(from, to) || self.is_cut(to, from) || self.process(to).is_paused)
    }

    pub(crate) fn lag(&self, from: Node, to: Node) -> Duration {
        let lags = self.faults.iter().filter_map(|(_, fault)| match *fault {
            Fault::Lag(node, lag) if node == from || node == to => Some(lag),
            _ => None,
        });
        lags.max().unwrap_or_default()
    }

    pub(crate) fn slowdown(&self, node: Node) -> u32 {
        let factors = self.faults.iter().filter_map(|(_, fault)| match *fault {
            Fault::Slow(slow, factor) if slow == node => Some(factor),
            _ => None,
        });
        factors.max().unwrap_or(1)
    }

    pub(crate) fn is_hung(&self, node: Node, is_computing: bool) -> bool {
        self.has(|fault| match *fault {
            Fault::Hang { node: hung, is_deaf } => hung == node && (is_deaf || is_computing),
            Fault::HangInCollective(hung) => hung == node,
            _ => false,
        })
    }

    pub(crate) fn is_path_dead(&self, a: Node, b: Node) -> bool {
        self.has(|fault| {
            let Fault::DeadPath { node, to } = fault else { return false };
            *node == a && to.contains(&b) || *node == b && to.contains(&a)
        })
    }

    pub(crate) fn is_raft_noisy(&self) -> bool {
        self.has(|fault| *fault == Fault::RaftNoise)
    }

    pub(crate) fn gives_up(&mut self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::Flaky(node)) && self.rng.chance(0.5)
    }

    pub(crate) fn gives_nans(&self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::Nan(node))
    }

    /// The factor by which the host's gradients are too large. Each fault has another, which is
    /// close to its neighbours' but outside the tolerance.
    pub(crate) fn miscomputes(&self, node: Node) -> Option<f32> {
        if self.has(|it| *it == Fault::MiscomputeAlike(node)) {
            return Some(1e7);
        }
        let (number, _) = self.faults.iter().find(|(_, it)| *it == Fault::Miscompute(node))?;
        Some(1e7 * 1.03f32.powi((number % 1024) as i32))
    }

    pub(crate) fn scale(&self, node: Node) -> f32 {
        let power = self.faults.iter().find_map(|(_, fault)| match *fault {
            Fault::Scale(of, power) if of == node => Some(power),
            _ => None,
        });
        2f32.powi(power.unwrap_or(0))
    }

    pub(crate) fn is_disk_full(&self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::DiskFull(node))
    }

    /// What a stray host finds in its folder.
    pub(crate) fn foreign_folder(&self, node: Node) -> Option<(RunId, LogId)> {
        self.faults.iter().find_map(|(number, fault)| match *fault {
            Fault::Stray(stray, log_id) if stray == node => Some((RunId(*number), log_id)),
            _ => None,
        })
    }

    pub(crate) fn is_store_absent(&self) -> bool {
        self.has(|fault| *fault == Fault::StoreAbsent)
    }

    pub(crate) fn is_store_down(&self) -> bool {
        self.has(|fault| *fault == Fault::StoreDown)
    }
}
