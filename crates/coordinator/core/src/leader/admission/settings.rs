//! Logs the script's settings, and refuses a host whose settings differ from the logged ones or
//! do not fit the run's state.

use std::collections::BTreeMap;

use spareline_protocol::{
    HostId, Model, Notice, Rank, Refusal, RefusalKind, Settings, StreamShards,
};

use crate::{
    leader::{Presence, View, context::Context},
    run_state::{Entry, RunState},
};

#[derive(Default)]
pub(super) struct UnloggedSettings {
    /// What hosts have reported for ranks whose settings the log does not have yet.
    by_host: BTreeMap<HostId, (Rank, Settings)>,
    /// What the latest host has said.
    counts_epochs: Option<bool>,
    stream_shards: Option<Option<StreamShards>>,
}

impl UnloggedSettings {
    pub fn note(&mut self, cx: &mut Context, host: HostId, rank: Rank, settings: Settings) {
        let run_state = cx.run_state;
        let logged = run_state.settings(rank);
        let verdict = match logged {
            Some(logged) if *logged == settings => Ok(()),
            Some(logged) => check_equal(&settings, logged),
            None => check_fit(run_state, rank, &settings),
        };
        if let Err(refusal) = verdict {
            return cx.tell(host, Notice::Refused(refusal));
        }
        self.counts_epochs = Some(settings.counts_epochs);
        self.stream_shards = Some(settings.stream_shards);
        if logged.is_none_or(|it| settings.completes(it))
            && rank.0 < run_state.spec().hosts_per_group
        {
            self.by_host.insert(host, (rank, settings));
        }
    }

    /// The entry that must be in the log before a step is computed with these settings.
    pub fn log(&mut self, cx: &mut Context) -> Option<Entry> {
        for (host, (rank, settings)) in std::mem::take(&mut self.by_host) {
            self.note(cx, host, rank, settings);
        }
        let Some((_, first)) = self.by_host.values().next() else {
            let news = self.counts_epochs.take().filter(|&it| it != cx.run_state.counts_epochs());
            return news.map(Entry::CountsEpochs).or_else(|| {
                let shards = self.stream_shards.take()?;
                (shards != cx.run_state.stream_shards()).then_some(Entry::StreamShards(shards))
            });
        };
        let alike = self.by_host.values().filter(|(_, settings)| settings == first);
        let mut ranks: Vec<_> = alike.map(|(rank, _)| *rank).collect();
        ranks.sort_unstable();
        ranks.dedup();
        Some(Entry::Settings(ranks, first.clone()))
    }

    pub fn forget(&mut self, host: HostId) {
        self.by_host.remove(&host);
    }
}

/// Only the script can tell how many updates a checkpoint had that it has loaded by itself.
pub(super) fn log_start_step(view: View) -> Option<Entry> {
    if view.run_state.committed().0 > 0 {
        return None;
    }
    // No group takes part in a step before all of its ranks have reported, so one rank is enough.
    let hosts = view.run_state.spec().group_ids().filter_map(|it| view.members(it).next());
    let reported =
        hosts.filter(|&it| view.is_alive(it)).find_map(|it| view.session(it).report.start_step)?;
    (reported != view.run_state.start_step()).then_some(Entry::StartStep(reported))
}

/// Only the script can tell how the origin's batches are dealt to this run's groups.
pub(super) fn log_missed_earlier(view: View) -> Option<Entry> {
    let run_state = view.run_state;
    if run_state.spec().origin.is_none() || run_state.committed().0 > 0 {
        return None;
    }
    let hosts = view.workers().map(|(_, host)| host).filter(|&it| view.is_alive(it));
    let mut reported = hosts.map(|it| &view.session(it).report.missed_earlier);
    let missed = reported.find(|it| it.len() == run_state.spec().groups as usize)?;
    (missed != run_state.missed_earlier()).then(|| Entry::MissedEarlier(missed.clone()))
}

fn check_equal(own: &Settings, logged: &Settings) -> Result<(), Refusal> {
    let is_compared =
        |name: &str| !Settings::is_optional(name) || logged.values.iter().any(|it| it.0 == name);
    let model = |it: &Settings| {
        let name = "the bytes of the gradient, its metrics and its buffers".into();
        let values = it.values.iter().filter(|(name, _)| is_compared(name));
        let facts = values.cloned().chain([(name, it.sum_bytes.to_string())]);
        Model { parameters: 0, facts: facts.collect() }
    };
    let hint = "set it as it was; or, to change it from the next step on, stop the run and \
                resume it with --new-settings";
    model(own).difference(&model(logged)).map_or(Ok(()), |cause| Err(Refusal::new(cause, hint)))?;
    own.inventory.iter().zip(&logged.inventory).try_for_each(|(own, run)| own.check_equal(run))
}

/// Refuses new settings under which an update would fail, which would be after its commit. They
/// must fit the state of every earlier version, because a rewind may bring any of those back.
fn check_fit(run_state: &RunState, rank: Rank, own: &Settings) -> Result<(), Refusal> {
    let mut earlier = run_state.settings_versions().iter().filter_map(|version| version.of(rank));
    if let Some(own) = own.inventory.as_ref().filter(|_| run_state.committed().0 > 0) {
        earlier.clone().flat_map(|it| &it.inventory).try_for_each(|run| own.check_order(run))?;
    }
    let Some((group, entry)) = earlier.find_map(|it| own.entry_missing_from(it)) else {
        return Ok(());
    };
    Err(Refusal::new(
        format!("with this script's settings, {group} needs {entry}, which the run's state lacks"),
        "set the optimizer's flag as it was, and start the hosts again; the run has not taken \
         these settings",
    ))
}

/// Refuses new settings while hosts are at work, and puts them off while that is not known.
pub(crate) fn check_new_settings(view: View) -> Result<(), Refusal> {
    let run_state = view.run_state;
    let is_any =
        |presence| run_state.assignments().hosts().any(|(it, _)| view.presence(it) == presence);
    run_state.check_new_settings(is_any(Presence::Alive))?;
    let is_unsure = is_any(Presence::Awaited) || !run_state.participants().is_empty();
    // A client repeats a command that is refused in this way.
    run_state.check_new_settings(is_unsure).map_err(|why| why.of_kind(RefusalKind::NotLeader))
}
