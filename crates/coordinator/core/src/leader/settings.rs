//! Logs the script's settings, and refuses a host whose settings differ from the logged ones.

use spareline_protocol::{HostId, Model, Notice, Rank, Refusal, Settings};

use super::Leader;
use crate::run_state::{Entry, RunState};

impl Leader {
    pub(super) fn on_settings(
        &mut self,
        run_state: &RunState,
        host: HostId,
        rank: Rank,
        settings: Settings,
    ) {
        let Some(logged) = run_state.settings(rank) else {
            if rank.0 < run_state.spec().hosts_per_group {
                self.unlogged_settings.insert(host, (rank, settings));
            }
            return;
        };
        let model = |it: &Settings| Model { parameters: 0, facts: it.values.clone() };
        if let Some(difference) = model(&settings).difference(&model(logged)) {
            let hint = "set it as it was; or, to change it from the next step on, stop the run and \
                        resume it with --new-settings";
            self.tell(run_state, host, Notice::Refused(Refusal::new(difference, hint)));
        }
    }

    /// The entry that must be in the log before a step is computed with these settings.
    pub(super) fn log_settings(&mut self, run_state: &RunState) -> Option<Entry> {
        for (host, (rank, settings)) in std::mem::take(&mut self.unlogged_settings) {
            self.on_settings(run_state, host, rank, settings);
        }
        let (_, first) = self.unlogged_settings.values().next()?;
        let alike = self.unlogged_settings.values().filter(|(_, settings)| settings == first);
        let mut ranks: Vec<_> = alike.map(|(rank, _)| *rank).collect();
        ranks.sort_unstable();
        ranks.dedup();
        Some(Entry::Settings(ranks, first.clone()))
    }
}
