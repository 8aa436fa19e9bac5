//! Turns the state machine's records into lines of the history and of the log.

use spareline_host_core::Record;
use spareline_node::{Event, History};
use spareline_protocol::{Incarnation, LogId, Slot};

pub(super) fn write(
    history: &History,
    log_id: LogId,
    record: &Record,
    name_of: impl FnOnce(Incarnation) -> String,
) {
    let name;
    let event = match *record {
        Record::Applied { step, slot: Slot { group, rank }, digest, contributed } => {
            tracing::debug!(%step, %digest, contributed, "applied a step");
            Event::Applied { step, group, rank, digest, contributed }
        }
        Record::Resynced { step, slot, digest, bytes, is_transfer } => {
            tracing::info!(%step, %slot, bytes, "resynced");
            Event::Resynced { step, group: slot.group, rank: slot.rank, digest, bytes, is_transfer }
        }
        Record::Restored { step, slot, digest } => {
            tracing::info!(%step, %slot, "loaded the state");
            Event::Restored { step, group: slot.group, rank: slot.rank, digest }
        }
        Record::Discarded { step, why } => {
            tracing::warn!(%step, why, "dropped the state");
            Event::Discarded { step, why }
        }
        Record::Rejected { from, step, why } => {
            name = name_of(from);
            tracing::debug!(from = name, %step, why, "refused a contribution");
            Event::Rejected { from: &name, step, why }
        }
    };
    history.record_soon(log_id.index, event);
}
