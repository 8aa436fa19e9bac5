//! Spares that cannot take a task yet.

use spareline_protocol::{Activity, HostId, HostPhase};

use crate::leader::{View, hosts::timing::median};

/// Whether a spare's trainer is still occupied, as with the task that cost the host its slot.
pub fn is_busy(view: View, host: HostId) -> bool {
    let Activity { phase, elapsed, .. } = view.session(host).report.activity;
    let times = view.working_speakers().filter_map(|(_, it)| view.activity(it).times.get(phase));
    phase != HostPhase::Idle && elapsed > view.heartbeat_timeout + median(times).unwrap_or_default()
}
