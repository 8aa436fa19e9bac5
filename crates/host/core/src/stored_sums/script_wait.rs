//! A script's wait for the sum of the latest step, before it evaluates or exports that step's weights.

use spareline_protocol::{Request, Step, StoredSumsMode};

use crate::{io::Effect, view::ClusterView};

#[derive(Debug, Default)]
pub struct ScriptWait {
    /// The script's number for this wait, and the last step that had committed when it began.
    waiting: Option<(u64, Step)>,
}

impl ScriptWait {
    /// Returns what to ask the leader, unless there is nothing to wait for.
    pub fn on_asked(
        &mut self,
        ticket: u64,
        view: &ClusterView,
        is_in_run: bool,
        out: &mut Vec<Effect>,
    ) -> Option<Request> {
        if !is_in_run || view.spec().is_none_or(|it| it.stored_sums != StoredSumsMode::Trailing) {
            out.push(Effect::SumSettled(ticket));
            return None;
        }
        self.waiting.take_if(|it| it.0 != ticket);
        Some(Request::AwaitSum(self.waiting.get_or_insert((ticket, view.last_committed())).1))
    }

    pub fn on_settled(&mut self, step: Step, out: &mut Vec<Effect>) {
        out.extend(self.waiting.take_if(|it| it.1 == step).map(|it| Effect::SumSettled(it.0)));
    }
}
