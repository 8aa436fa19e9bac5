//! Wakes the launchers when the run's end gets further. In a large run they ask only every few minutes.

use spareline_coordinator_core::run_state::RunState;
use tokio::sync::watch;

/// The index of the last entry that has changed what launchers must do.
pub type NewsIndex = watch::Receiver<u64>;

#[derive(Default)]
pub struct EndNews {
    index: watch::Sender<u64>,
    known: (u64, usize, [bool; 6]),
}

impl EndNews {
    pub fn subscribe(&self) -> NewsIndex {
        self.index.subscribe()
    }

    /// That one more host has got through the code after its loop is no news.
    pub fn follow(&mut self, run_state: &RunState) {
        let end = run_state.run_end();
        let facts = [
            run_state.ending().is_some(),
            run_state.is_finished(),
            end.is_pending(),
            end.is_redone,
            end.failure.is_some(),
            end.error.is_some(),
        ];
        let latest = (end.id, end.broken.len(), facts);
        if std::mem::replace(&mut self.known, latest) != latest {
            self.index.send_replace(run_state.log_id().index);
        }
    }
}
