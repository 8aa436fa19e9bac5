//! Sees that all hosts run the same code. A job whose hosts have all gone may return with another.

use spareline_protocol::{HostId, Notice, Refusal, RefusalKind, Script, Timeouts};

use super::pending::{PendingJoin, PendingJoins, reject};
use crate::{
    leader::{Presence, context::Context},
    run_state::{Entry, RunState},
};

/// The entry that must be in the log before some of the waiting hosts can join, if any.
pub(super) fn log_script(cx: &mut Context, joins: &mut PendingJoins) -> Option<Entry> {
    let Context { now, run_state, .. } = *cx;
    let (view, known) = (cx.view(), run_state.script());
    let unknown = Vec::from_iter(joins.values().filter_map(|join| {
        Some((join, &join.hello.job.as_ref()?.script)).filter(|(_, it)| !known.includes(it))
    }));
    if unknown.is_empty() {
        return None;
    }
    let with = |presence| {
        let mut hosts = run_state.assignments().hosts();
        hosts.find(|&(host, _)| !view.is_dismissed(host) && view.presence(host) == presence)
    };
    let (live, awaited) = (with(Presence::Alive), with(Presence::Awaited));
    // If hosts with several versions wait, the latest to come has the one that is meant.
    let latest = joins.values().max_by_key(|join| join.since)?.hello.job.as_ref();
    let is_new = |it: &Script| it.is_changed_from(known) || it.has_other_process_groups(known);
    if let Some(job) = latest.filter(|job| live.is_none() && is_new(&job.script)) {
        let entry = || Entry::Script { script: job.script.clone(), is_of_new_job: true };
        return awaited.is_none().then(entry);
    }
    let (mut merged, mut refused) = (known.clone(), Vec::new());
    for (PendingJoin { hello, since, .. }, script) in unknown {
        let module = script.edited_module(&merged);
        if module.is_none() && !script.has_other_process_groups(&merged) {
            merged.merge(script.clone());
        // The hosts of a job that has lost power still seem alive for a while.
        } else if let Some((_, other)) = live.filter(|_| now > *since + Timeouts::DUPLICATE_NAME) {
            let refusal = match module {
                Some(module) => edited(module, &other.name),
                None => other_process_groups(&other.name),
            };
            refused.push((hello.identity.peer.incarnation, refusal));
        }
    }
    for (incarnation, refusal) in refused {
        reject(cx, joins, incarnation, Notice::Refused(refusal));
    }
    (merged != *known).then_some(Entry::Script { script: merged, is_of_new_job: false })
}

/// Refuses a process that was silent while an edited script took over, and hears no more of it.
pub(super) fn drop_if_outdated(cx: &mut Context, host: HostId) {
    let is_dismissed = cx.view().is_dismissed(host);
    if cx.run_state.has_outdated_script(host) && !is_dismissed {
        cx.tell(host, Notice::Refused(outdated()));
        cx.hosts.disconnect(cx.run_state, host, true);
    }
}

/// Whether the log has the script of this waiting host.
pub(super) fn is_logged(run_state: &RunState, join: &PendingJoin) -> bool {
    join.hello.job.as_ref().is_none_or(|job| run_state.script().includes(&job.script))
}

/// A launcher keeps starting such a host, which so returns once the file has been put back.
fn edited(module: &str, other: &str) -> Refusal {
    Refusal::unavailable(
        format!("the script's module `{module}` is not the same on this host as on {other}"),
        "put the file back as it was; or, to train on with the new code, stop the run and start \
         all hosts again; if it is meant to differ among hosts, call \
         spareline.skip_checks(\"same-script\")",
    )
}

fn other_process_groups(other: &str) -> Refusal {
    Refusal::unavailable(
        format!(
            "this host may get another kind of process groups than {other}: only one of them has \
             a launcher, or their SPARELINE_PROCESS_GROUPS differ"
        ),
        "start all hosts in the same way, or set SPARELINE_PROCESS_GROUPS for all of them, to \
         \"proxy\" or to \"native\"",
    )
}

pub(super) fn outdated() -> Refusal {
    Refusal::new(
        "the run has gone on with an edited script while this process was away",
        "start this host again",
    )
    .of_kind(RefusalKind::Replaced)
}
