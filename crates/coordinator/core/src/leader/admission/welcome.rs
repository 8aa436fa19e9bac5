//! Answers hellos. A new leader gets one from every host, so those that come together share their notices.

use std::collections::BTreeMap;

use spareline_protocol::{Down, Hello, HostId, Notice, Rank, RestoreId, Step};

use crate::{
    leader::{Action, LinkId, context::Context, notify},
    run_state::RunState,
};

/// The sessions that have begun in the present event, each with the last step that its host has heard of.
/// A new process has no state, and so no use for earlier steps.
#[derive(Default)]
pub(super) struct Welcomes(BTreeMap<HostId, Option<(RestoreId, Step)>>);

impl Welcomes {
    pub fn open(&mut self, cx: &mut Context, host: HostId, link: LinkId, hello: Hello) {
        if hello.session >= cx.hosts[host].number {
            self.0.insert(host, hello.model.is_none().then_some(hello.heard));
            cx.hosts.open_session(cx.now, cx.run_state, host, link, hello);
            cx.storage.checkpoints.on_welcome(host);
        }
    }

    /// A host ignores whatever it is told before this.
    pub fn send(&mut self, cx: &mut Context, in_rush: bool) {
        if self.0.is_empty() {
            return;
        }
        let (run_state, opened) = (cx.run_state, std::mem::take(&mut self.0));
        let (mut by_link, mut by_step) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (&host, &heard) in &opened {
            let Some(link) = cx.hosts[host].link else { continue };
            let process = run_state.assignments().host(host).peer.incarnation;
            by_link.entry((link, heard.is_none())).or_default().push((
                process,
                cx.hosts[host].number,
                host,
            ));
            by_step.entry(heard).or_default().push(host);
        }
        for ((link, is_new_process), sessions) in by_link {
            let (process, session, host) = sessions[0];
            let notice = welcome(run_state, session, host, is_new_process);
            match sessions.len() {
                1 => cx.tell_at(link, process, notice),
                _ => cx.act(Action::Send(link, Down::Welcomes(sessions, notice))),
            }
        }
        notify::tell_changes(cx, opened.keys().copied(), in_rush);
        for (heard, hosts) in by_step {
            let records = heard.map(|it| run_state.records_since(it)).unwrap_or_default();
            let (log_id, round) = (run_state.log_id(), run_state.round().into());
            cx.tell_each(hosts, Notice::Advance { log_id, records, first_rank: Rank(0), round });
        }
        for host in opened.into_keys() {
            notify::discard_if_outvoted(cx, host);
            notify::tell_if_dismissed(cx, host);
        }
    }
}

fn welcome(run_state: &RunState, session: u64, host: HostId, is_new_process: bool) -> Notice {
    let (run, spec, log_id) =
        (run_state.run(), Box::new(run_state.spec().clone()), run_state.log_id());
    let settings = match run_state.settings_versions() {
        _ if !is_new_process => Vec::new(),
        [only] => vec![only.outline()],
        versions => versions.to_vec(),
    };
    Notice::Welcome {
        session,
        host,
        run,
        spec,
        settings,
        log_id,
        has_distinct_seeds: run_state.has_distinct_seeds(),
        start_step: (run_state.committed().0 > 0).then(|| run_state.start_step()),
        first_batch_size: run_state.model().and_then(|it| it.first_batch_size()),
    }
}
