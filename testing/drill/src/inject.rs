//! Carries out one fault whose targets are known, undoes it, and records both.

use std::{fmt, time::Duration};

use anyhow::Context;
use spareline_node::{hooks::Cut, unix_seconds};
use spareline_protocol::Slot;

use crate::{
    disk::{self, Backups, Replacement},
    layout::NodeId,
    record::FaultLine,
    scenario::{Action, Disk},
    schedule::ScheduledFault,
    stage::{ActiveFault, Stage},
};

/// Whom a fault is to strike.
pub struct FaultTargets {
    pub nodes: Vec<NodeId>,
    /// The slots that they hold.
    pub slots: Vec<Slot>,
    /// The other side of an `isolate`, unless that is everything.
    pub from: Option<Vec<NodeId>>,
}

/// A fault that has struck.
#[derive(Clone)]
pub struct InjectedFault {
    /// When it is to be undone, from the first commit.
    pub until: Option<Duration>,
    /// Its latest line in `faults.jsonl`.
    pub line: FaultLine,
    nodes: Vec<NodeId>,
    active_fault: ActiveFault,
}

impl InjectedFault {
    /// Injects the fault. It is in force on return, except for a drain, which the caller must
    /// request from the leader.
    pub fn inflict(
        id: usize,
        scheduled: &ScheduledFault,
        order: FaultTargets,
        backups: &Backups,
        now: Duration,
        stage: &mut Stage,
    ) -> anyhow::Result<Self> {
        let fault = &scheduled.fault;
        let (action, layout) = (fault.action, &stage.layout);
        let name = |&node: &NodeId| layout.name(node).to_owned();
        let from = order.from.map(|others| others.iter().map(name).collect());
        let cut = (action == Action::Isolate)
            .then(|| Cut { from: from.clone(), one_way: fault.one_way.unwrap_or(false) });
        let line = FaultLine {
            t: unix_seconds(),
            action,
            nodes: order.nodes.iter().map(name).collect(),
            undo: false,
            target: fault.target_words(),
            slots: order.slots.iter().map(Slot::to_string).collect(),
            when: fault.moment(),
            disk: (action == Action::Kill).then(|| fault.disk.unwrap_or_default()),
            from,
            one_way: fault.one_way,
        };
        let nodes =
            if action == Action::StoreDown { layout.nodes().collect() } else { order.nodes };
        let active_fault =
            ActiveFault { id, action, factor: fault.factor, cut, draw: scheduled.seed };

        if action == Action::BadBatch {
            stage.spoil_next_batches(order.slots.iter().map(|slot| slot.group).collect());
        } else {
            stage.apply_fault(&nodes, &active_fault);
        }
        stage.record.append("faults.jsonl", [&line])?;
        for &node in &nodes {
            harm_disk(node, scheduled, backups, now, stage)
                .with_context(|| format!("cannot reach the disk of {}", stage.layout.name(node)))?;
        }
        let until = fault.for_s.map(|for_s| now + Duration::from_secs_f64(for_s));
        Ok(Self { until, line, nodes, active_fault })
    }

    /// The record then lists only the nodes that no other fault of this kind still holds.
    pub fn undo(mut self, stage: &mut Stage) -> anyhow::Result<Self> {
        (self.line.t, self.line.undo) = (unix_seconds(), true);
        let freed = stage.lift_fault(&self.nodes, &self.active_fault);
        let is_freed = |node| freed.binary_search(&node).is_ok();
        self.line.nodes.retain(|name| stage.layout.named(name).is_some_and(is_freed));
        stage.record.append("faults.jsonl", [&self.line])?;
        Ok(self)
    }
}

fn harm_disk(
    node: NodeId,
    scheduled: &ScheduledFault,
    backups: &Backups,
    now: Duration,
    stage: &mut Stage,
) -> std::io::Result<()> {
    let (record, name) = (&stage.record, stage.layout.name(node));
    if scheduled.fault.action == Action::Corrupt
        && let Some(shard) = disk::newest_shard(record, name)
    {
        return disk::corrupt(record, &shard, scheduled.seed);
    }
    let replacement = match scheduled.fault.disk_age() {
        Some(age) => backups.as_of(record, name, now.saturating_sub(age))?,
        None if scheduled.fault.disk == Some(Disk::Empty) => Replacement::empty(record)?,
        None => return Ok(()),
    };
    stage.replace_disk(node, replacement);
    Ok(())
}

impl fmt::Display for InjectedFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FaultLine { action, nodes, undo, target, slots, when, disk, .. } = &self.line;
        let whom = match (&nodes[..], &slots[..]) {
            ([], _) if target.is_empty() => String::new(),
            ([node], [slot]) if !undo => format!(" {node}, which holds {slot}"),
            ([node], _) if node == target || *undo => format!(" {node}"),
            ([node], _) => format!(" {node} ({target})"),
            _ => format!(" {target} ({} nodes)", nodes.len()),
        };
        if !undo {
            write!(f, "{action}{whom}")?;
            return when.map_or(Ok(()), |moment| write!(f, ", in mid-{moment}"));
        }
        match (action, disk) {
            _ if nodes.is_empty() && !target.is_empty() => {
                write!(f, "end of {action} {target}, which another fault still holds")
            }
            (Action::Kill, Some(Disk::Empty)) => write!(f, "restart{whom}, with an empty disk"),
            (Action::Kill, Some(Disk::Old)) => write!(f, "restart{whom}, with an old disk"),
            (Action::Kill | Action::Drain, _) => write!(f, "restart{whom}"),
            (Action::Pause, _) => write!(f, "wake{whom}"),
            (Action::Isolate, _) => write!(f, "reconnect{whom}"),
            _ => write!(f, "end of {action}{whom}"),
        }
    }
}
