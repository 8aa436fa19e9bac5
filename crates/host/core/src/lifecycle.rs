//! Whether the host is still part of the run.

use std::time::Duration;

use spareline_protocol::{Ending, FinalState, Now};

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Running,
    /// The host takes no new work. It first applies the committed steps that it holds, so that
    /// the training script ends with the final state.
    Finishing(Ending),
    /// The runtime has been told to exit. The host sends heartbeats until it does.
    Ended,
}

#[derive(Debug, Default)]
pub struct Lifecycle {
    stage: Stage,
    asked_to_leave_at: Option<Now>,
    /// When the process is to end so that another can start, and why.
    restart: Option<(Now, String)>,
    /// The state that the leader says the run has stopped with.
    pub final_state: Option<FinalState>,
}

impl Lifecycle {
    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running)
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    pub fn wants_to_leave(&self) -> bool {
        self.asked_to_leave_at.is_some()
    }

    /// The time since the process was first asked to stop, or zero.
    pub fn leaving_for(&self, now: Now) -> Duration {
        now.saturating_sub(self.asked_to_leave_at.unwrap_or(now))
    }

    /// The process was asked to stop. It keeps working until the leader has replaced it.
    pub fn request_leave(&mut self, now: Now) {
        self.asked_to_leave_at.get_or_insert(now);
    }

    /// The process is to end at this time, whatever its trainer is doing then.
    pub fn start_over(&mut self, at: Now, reason: String) {
        self.restart.get_or_insert((at, reason));
    }

    /// The reason for a restart whose time has come.
    pub fn take_due_restart(&mut self, now: Now) -> Option<String> {
        self.restart.take_if(|(at, _)| now >= *at).map(|(_, reason)| reason)
    }

    /// No leader is there to release the host, so a host that wants to leave releases itself.
    pub fn on_leader_missing(&mut self) {
        if self.wants_to_leave() && self.is_running() {
            self.stage = Stage::Finishing(Ending::Drained);
        }
    }

    /// The leader has ended the run, or this host's part in it.
    pub fn finish(&mut self, ending: Ending) {
        if !self.has_ended() {
            self.stage = Stage::Finishing(ending);
        }
    }

    /// Whether the host is ending with an error. Its script then gets no final state, so the host
    /// does not wait for an update, which may need ranks that have already left.
    pub fn is_failing(&self) -> bool {
        matches!(self.stage, Stage::Finishing(Ending::Failed(_)))
    }

    /// Ends a host that is finishing, and returns why it ends.
    pub fn end(&mut self) -> Option<Ending> {
        let Stage::Finishing(ending) = &self.stage else { return None };
        let ending = ending.clone();
        self.stage = Stage::Ended;
        Some(ending)
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::Step;

    use super::*;

    #[test]
    fn a_host_leaves_without_a_leader_only_if_it_was_asked_to() {
        let mut lifecycle = Lifecycle::default();
        lifecycle.on_leader_missing();
        assert_eq!(lifecycle.end(), None);
        lifecycle.request_leave(Now::ZERO);
        assert!(lifecycle.is_running());
        lifecycle.on_leader_missing();
        assert_eq!(lifecycle.end(), Some(Ending::Drained));
    }

    #[test]
    fn a_host_ends_once_and_for_the_reason_that_the_leader_gave() {
        let mut lifecycle = Lifecycle::default();
        lifecycle.request_leave(Now::ZERO);
        lifecycle.finish(Ending::Stopped(Step(9)));
        lifecycle.on_leader_missing();
        assert_eq!(lifecycle.end(), Some(Ending::Stopped(Step(9))));
        lifecycle.finish(Ending::Drained);
        assert_eq!(lifecycle.end(), None);
    }
}
