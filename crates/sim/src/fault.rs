//! What can go wrong. Most faults act just by being in force: the rest of the world asks.

use std::time::Duration;

use spareline_core::{coordinator, host};
use spareline_protocol::{Command, Mark, RunId};

use crate::{
    Node, World,
    dice::{ms, secs},
    host::{Errand, KeeperWork},
    world::{Happening, Local},
};

/// What a node finds when it is started again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Empty,
    /// As it was at the last backup.
    Old,
    /// Its last writes are gone, and nothing on it shows that. Damage that a checksum finds makes
    /// a disk as good as [`Self::Empty`].
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The node is started again when the fault ends.
    Crash {
        node: Node,
        disk: Disk,
        loses_power: bool,
    },
    Pause(Node),
    /// The host runs with the folder of another run, in which it had got as far as this entry.
    Stray(Node, Mark),
    /// Nothing gets from one side to the other. If the cut `severs`, connections across it time
    /// out; else they only stall.
    Cut {
        from: Vec<Node>,
        to: Vec<Node>,
        is_one_way: bool,
        severs: bool,
    },
    /// Each frame to or from the node takes up to this much longer.
    Lag(Node, Duration),
    /// Some of the node's connections are reset.
    Reset(Node),
    /// Raft's messages are lost, repeated and reordered.
    RaftNoise,
    /// The node's clock jumps ahead, and runs at this rate while the fault lasts.
    Clock {
        node: Node,
        ahead: Duration,
        percent: u32,
    },
    /// No gradient gets done. A trainer that `is_deaf` does nothing at all, not even give up.
    Hang {
        node: Node,
        is_deaf: bool,
    },
    /// Tasks and writes take this many times as long.
    Slow(Node, u32),
    /// The trainer gives up on half of its tasks and snapshots.
    Flaky(Node),
    Flip(Node),
    Nan(Node),
    /// A shard on the node's disk goes bad.
    Rot(Node),
    DiskFull(Node),
    /// A shard in the store goes missing.
    StoreRot,
    /// The store refuses every request.
    StoreDown,
    /// The store is not mounted, so it looks empty.
    StoreAbsent,
    /// Everything in the store is deleted. The run goes on saving once an operator confirms that.
    StoreEmptied,
    Drain(Node),
    /// SIGTERM.
    Terminate(Node),
    /// An operator holds the run, and resumes it when the fault ends.
    Hold,
    Stop,
}

impl Fault {
    /// The nodes without which it would do no harm.
    pub(crate) fn targets(&self) -> Vec<Node> {
        match self {
            Self::Cut { from, to, .. } if from.len() < to.len() => from.clone(),
            Self::Cut { to, .. } => to.clone(),
            _ => self.victims(),
        }
    }

    /// The nodes that it may keep from playing their part.
    pub(crate) fn victims(&self) -> Vec<Node> {
        match *self {
            Self::Cut { ref from, ref to, .. } => [from.as_slice(), to].concat(),
            Self::Crash { node, .. }
            | Self::Pause(node)
            | Self::Stray(node, _)
            | Self::Lag(node, _)
            | Self::Reset(node)
            | Self::Clock { node, .. }
            | Self::Hang { node, .. }
            | Self::Slow(node, _)
            | Self::Flaky(node)
            | Self::Flip(node)
            | Self::Nan(node)
            | Self::Rot(node)
            | Self::DiskFull(node)
            | Self::Drain(node)
            | Self::Terminate(node) => vec![node],
            Self::RaftNoise
            | Self::StoreRot
            | Self::StoreDown
            | Self::StoreAbsent
            | Self::StoreEmptied
            | Self::Hold
            | Self::Stop => vec![],
        }
    }
}

impl World {
    pub fn inflict(&mut self, fault: Fault, lasting: Duration) {
        self.judge.counts.faults += 1;
        let number = self.judge.counts.faults;
        self.trace_event(|world| {
            format!("FAULT {number}: {} for {lasting:?}", world.describe(&fault))
        });
        self.faults.push((number, fault.clone()));
        self.agenda.add(self.now + lasting, Happening::Undo(number));
        self.judge_fault(&fault);
        match fault {
            Fault::Crash { node, disk, loses_power } => {
                self.kill(node, loses_power);
                if self.is_host(node) {
                    self.hosts[node.0].swap_disk(disk);
                    self.note_lost_checkpoints();
                } else {
                    self.coordinator_mut(node).swap_disk(disk);
                    self.judge_budget();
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
                trainer.slice.flip(self.dice.any());
                trainer.was_flipped = true;
            }
            Fault::Rot(node) => self.rot(node),
            Fault::StoreRot if !self.store.shards.is_empty() => {
                let shard = self.dice.pick(&Vec::from_iter(self.store.shards.iter().copied()));
                self.store.shards.remove(&shard);
                self.judge.store.durable.take_if(|step| *step == shard.id.step);
            }
            Fault::StoreEmptied => {
                let record = &mut self.judge.store;
                record.deleted.extend(std::mem::take(&mut self.store).manifests);
                (record.manifests, record.durable) = Default::default();
                self.note_lost_checkpoints();
            }
            Fault::Drain(node) => self.command(Command::Drain { host: self.name(node).into() }),
            Fault::Terminate(node) => self.terminate(node),
            Fault::Hold => self.command(Command::Hold { after: None }),
            Fault::Stop => self.command(Command::Stop),
            _ => {}
        }
    }

    pub(crate) fn undo(&mut self, number: u64) {
        let Some(place) = self.faults.iter().position(|(other, _)| *other == number) else {
            return;
        };
        let (_, fault) = self.faults.remove(place);
        self.trace_event(|world| format!("UNDO {number}: {}", world.describe(&fault)));
        self.judge_fault(&fault);
        match fault {
            Fault::Crash { node, .. } => self.start(node),
            Fault::Pause(node) => self.review_pause(node),
            Fault::Stray(node, _) => self.restart(node),
            Fault::Cut { .. } => self.review_paths(),
            Fault::Clock { node, .. } if self.is_up(node) => {
                self.set_clock(node, Duration::ZERO, 100)
            }
            Fault::DiskFull(node) => self.keep_after(Duration::ZERO, node, KeeperWork::TakeStock),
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

    /// Takes the copies that a disk can be set back to.
    pub fn back_up(&mut self) {
        self.trace_event(|_| "every disk is backed up".into());
        self.hosts.iter_mut().for_each(|host| host.back_up());
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.back_up());
    }

    fn restart(&mut self, node: Node) {
        self.kill(node, false);
        self.start(node);
    }

    fn rot(&mut self, node: Node) {
        let keeper = &mut self.hosts[node.0].disk.keeper;
        if !keeper.shards.is_empty() {
            keeper.rotten.insert(self.dice.pick(&Vec::from_iter(keeper.shards.keys().copied())));
            let found_after = self.dice.between(secs(1), secs(30));
            self.keep_after(found_after, node, KeeperWork::Scrub);
        }
    }

    fn terminate(&mut self, node: Node) {
        if self.is_host(node) {
            let leave = Errand::Event(Box::new(host::Event::Leave));
            self.after(Duration::ZERO, node, Local::Host(leave));
        } else {
            let hand_over = Box::new(coordinator::Event::HandOver);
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
        self.has(|fault| matches!(fault, Fault::Crash { node: crashed, .. } if *crashed == node))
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

    /// Whether a question would get there, and an answer come back.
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
        self.has(|fault| {
            matches!(*fault, Fault::Hang { node: hung, is_deaf } if hung == node && (is_deaf || is_computing))
        })
    }

    pub(crate) fn is_raft_noisy(&self) -> bool {
        self.has(|fault| *fault == Fault::RaftNoise)
    }

    pub(crate) fn gives_up(&mut self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::Flaky(node)) && self.dice.chance(0.5)
    }

    pub(crate) fn gives_nans(&self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::Nan(node))
    }

    pub(crate) fn is_disk_full(&self, node: Node) -> bool {
        self.has(|fault| *fault == Fault::DiskFull(node))
    }

    /// What a stray host finds in its folder.
    pub(crate) fn foreign_folder(&self, node: Node) -> Option<(RunId, Mark)> {
        self.faults.iter().find_map(|(number, fault)| match *fault {
            Fault::Stray(stray, mark) if stray == node => Some((RunId(*number), mark)),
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
