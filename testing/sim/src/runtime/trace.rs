//! Writes the trace. Tracing never changes the course of a run.

use std::fmt::{self, Debug};

use spareline_coordinator_core::run_state::{CatalogChange, Change};
use spareline_host_core::Record;
use spareline_protocol::HostId;

use crate::{
    state::{
        fault::Fault,
        node::Node,
        trace::{Detail, Line},
    },
    world::World,
};

/// Messages are cut off after this many characters, because the rest is usually a payload.
const MESSAGE_CHARS_MAX: usize = 600;

/// A buffer that fails once it is full, so that large payloads are never formatted.
struct Clipped(String);

impl fmt::Write for Clipped {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        if self.0.len() < MESSAGE_CHARS_MAX { Ok(()) } else { Err(fmt::Error) }
    }
}

impl World {
    /// The lines since the last call.
    pub fn take_trace(&mut self) -> Vec<Line> {
        std::mem::take(&mut self.trace.lines)
    }

    /// Every change that the log has brought about since the last call, for tests to match on.
    ///
    /// # Panics
    ///
    /// If the world keeps no trace, so that a test cannot pass by finding nothing in it.
    pub fn take_changes(&mut self) -> Vec<Change> {
        assert!(self.trace.detail >= Detail::Log, "changes are kept only from `Detail::Log` up");
        std::mem::take(&mut self.trace.changes)
    }

    fn note(&mut self, detail: Detail, text: impl FnOnce(&Self) -> String) {
        if detail <= self.trace.detail {
            let line = Line { at: self.now, detail, text: text(self) };
            self.trace.lines.push(line);
        }
    }

    pub(crate) fn trace_summary(&mut self, text: impl FnOnce(&Self) -> String) {
        self.note(Detail::Summary, text);
    }

    pub(crate) fn trace_event(&mut self, text: impl FnOnce(&Self) -> String) {
        self.note(Detail::Events, text);
    }

    pub(crate) fn trace_message(&mut self, node: Node, arrow: &str, message: &dyn Debug) {
        self.note(Detail::Messages, |world| {
            let mut text = Clipped(String::new());
            let _ =
                fmt::write(&mut text, format_args!("    {} {arrow} {message:?}", world.name(node)));
            text.0
        });
    }

    /// The name that a coordinator's run state has for a host.
    pub(crate) fn host_name(&self, by: Node, host: HostId) -> String {
        let record = self
            .run_state_of(by)
            .and_then(|run_state| run_state.assignments().hosts().nth(host.index()));
        record.map_or_else(|| host.to_string(), |(_, record)| record.name.clone())
    }

    pub(crate) fn trace_change(&mut self, by: Node, change: &Change) {
        if self.trace.detail >= Detail::Log {
            self.trace.changes.push(change.clone());
        }
        self.note(Detail::Log, |world| {
            let name = |host| world.host_name(by, host);
            match *change {
                Change::Joined(host) => format!("join {}", name(host)),
                Change::Assigned { host, slot: Some(slot) } => {
                    format!("slot {} in {slot}", name(host))
                }
                Change::Assigned { host, slot: None } => format!("unassign {}", name(host)),
                Change::Replacement { host, slot } => {
                    format!("replacement {} for {slot}", name(host))
                }
                Change::Cleared(host) => format!("clear {}", name(host)),
                Change::Dismissed(host) => format!("dismiss {}", name(host)),
                // The shorter traces leave out the measurements, which any change would shift.
                Change::Fault { fault, .. } if world.trace.detail >= Detail::Events => {
                    format!("blame {}: {}", name(fault.host), fault.reason())
                }
                Change::Fault { fault, .. } => {
                    format!("blame {}: {}", name(fault.host), fault.cause)
                }
                Change::Participants { generation, ref participants, .. } => {
                    format!("generation {generation} participant set={participants:?}")
                }
                Change::Committed { step, ref groups, .. } => {
                    format!("commit step={step} groups={groups:?}")
                }
                Change::Reviewed { step, ref review } => format!("review step={step} {review:?}"),
                Change::Skipped(skipped) => format!("skip {skipped}"),
                Change::Replayed { step } => format!("replay step={step}"),
                Change::Restore { step, .. } => format!("restore step={step}"),
                Change::Catalog(CatalogChange::Complete { step, .. }) => {
                    format!("checkpoint step={step}")
                }
                Change::Catalog(CatalogChange::Durable { step }) => format!("durable step={step}"),
                _ => format!("{change:?}"),
            }
        });
    }

    pub(crate) fn trace_record(&mut self, node: Node, record: &Record) {
        let is_routine = matches!(record, Record::Applied { .. });
        self.note(if is_routine { Detail::Messages } else { Detail::Summary }, |world| {
            let name = world.name(node);
            match *record {
                Record::Applied { step, slot, .. } => {
                    format!("    {name} applies step {step} as {slot}")
                }
                Record::Resynced { step, slot, is_transfer: true, .. } => {
                    format!("{name} receives step {step} as {slot}")
                }
                Record::Resynced { step, slot, .. } => {
                    format!("{name} resyncs to step {step} as {slot}")
                }
                Record::Restored { step, slot, .. } => {
                    format!("{name} loads step {step} as {slot}")
                }
                Record::Discarded { step, why } => format!("{name} discards step {step}: {why}"),
                Record::Rejected { from, step, why } => {
                    let from = world.nodes().find(|&node| world.process(node).life == Some(from.0));
                    let from = from.map_or("a dead host", |node| world.name(node));
                    format!("{name} rejects {from} at step {step}: {why}")
                }
            }
        });
    }

    /// Traces the status that an operator would see at this moment.
    pub(crate) fn trace_status(&mut self) {
        self.trace_event(|world| {
            let machines = world.coordinators.iter().flat_map(|coordinator| &coordinator.machine);
            let gates: Vec<_> =
                machines.clone().filter_map(|machine| machine.replica().gated()).collect();
            let warnings: Vec<_> = machines
                .filter_map(|machine| {
                    Some(machine.leader()?.checkpoint_manager().warnings(|host| host.to_string()))
                })
                .collect();
            let phase = world.run_state().map(|run_state| run_state.phase());
            format!("STATUS phase={phase:?} gates={gates:?} warnings={warnings:?}")
        });
    }

    /// A fault, with names in place of numbers.
    pub fn describe(&self, fault: &Fault) -> String {
        let name = |text: String, node| text.replace(&format!("{node:?}"), self.name(node));
        fault.victims().into_iter().fold(format!("{fault:?}"), name)
    }
}
