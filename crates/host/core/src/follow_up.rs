//! This host's part in [what follows a step](spareline_protocol::Owed): telling the leader how far
//! the script is, holding back a pass for the owner, and giving the script a step whose owner is lost.

use spareline_protocol::{EvaluationAnswer, EvaluationId, FollowUp, Owed, Step};

use super::{
    task::Task,
    trainer::{Job, Order},
    view::ClusterView,
};

#[derive(Debug, Default)]
pub struct FollowUps {
    /// `None` for a trainer without a script.
    script: Option<FollowUp>,
    /// The latest step for whose owner the script has asked to wait.
    awaited: Option<Step>,
    /// The latest step that the script was given again, and in which handover.
    repeated: Option<(Step, u32)>,
    /// The shared evaluation that the script is in. One that hangs there cannot tell a new leader.
    evaluation: Option<EvaluationId>,
}

impl FollowUps {
    pub fn on_script(&mut self, takes_from_late_owner: bool) {
        self.script.get_or_insert_default().takes_from_late_owner = takes_from_late_owner;
    }

    /// `job` is the trainer's, which may answer a repeat before or after the script has finished it.
    pub fn on_finished(&mut self, step: Step, job: Option<Job>) {
        let repeat = match job {
            Some(Job::Repeat(step, handover)) => Some((step, handover)),
            _ => self.repeated,
        };
        let handovers = repeat.filter(|it| it.0 == step).map_or(0, |it| it.1);
        self.script.iter_mut().for_each(|it| (it.finished, it.finished_after) = (step, handovers));
    }

    pub fn await_owner_of(&mut self, step: Step) {
        self.awaited = Some(step);
    }

    pub fn on_repeated(&mut self, step: Step, handover: u32) {
        self.repeated = Some((step, handover));
    }

    pub fn on_evaluating(&mut self, id: EvaluationId) {
        self.evaluation = Some(id);
    }

    pub fn on_evaluation_answer(&mut self, id: EvaluationId, answer: &EvaluationAnswer) {
        let goes_on = matches!(answer, EvaluationAnswer::Take(_) | EvaluationAnswer::Wait);
        self.evaluation.take_if(|it| *it == id && !goes_on);
    }

    pub fn report(&self, view: &ClusterView) -> Option<FollowUp> {
        let awaits = self.awaited.filter(|_| self.is_waiting(view));
        let evaluates = self.evaluation.map(|it| it.step);
        self.script.map(|it| FollowUp { awaits, evaluates, ..it })
    }

    pub fn is_waiting(&self, view: &ClusterView) -> bool {
        self.awaited == Some(view.last_committed())
            && view.round.owed.is_some()
            && own_debt(view).is_none()
    }

    /// Whether the host must neither compute nor vote yet.
    pub fn holds_back(&self, view: &ClusterView) -> bool {
        self.is_waiting(view) || self.due_job(view).is_some()
    }

    /// The repeat that the log has given this host's group, until the trainer has made it.
    pub fn due_job(&self, view: &ClusterView) -> Option<Job> {
        let (step, handover) = (view.last_committed(), own_debt(view)?.handovers);
        (handover > 0 && self.repeated != Some((step, handover)))
            .then_some(Job::Repeat(step, handover))
    }

    pub fn next_task(&self, view: &ClusterView) -> Option<Order> {
        let task = Task::Repeat {
            step: view.last_committed(),
            unused_steps: view.round.unused_steps,
            members: view.group()?.clone(),
        };
        Some((self.due_job(view)?, task))
    }
}

/// A deputy that has taken over the hook is given the rest of the work by a later entry.
fn own_debt(view: &ClusterView) -> Option<Owed> {
    view.round
        .owed
        .filter(|it| it.owner.is_some() && it.owner == view.member_of() && !it.is_with_deputy)
}
