//! What a simulated script does after a step in its main group, such as an evaluation.

use std::time::Duration;

use spareline_host_core::{Event, ScriptPhase, Task, TaskProgress};
use spareline_protocol::Step;

use crate::{
    state::{
        event::{BackgroundWork, Local},
        node::Node,
        trainer::FollowUp,
    },
    time::ms,
    world::World,
};

pub(super) const POLL: Duration = ms(100);

impl World {
    pub(super) fn begin_follow_up(&mut self, node: Node, step: Step) {
        let Some(script) = self.shape.script else { return };
        let is_long = step.0.is_multiple_of(script.every) && !script.is_in_hook;
        let takes = script.follow_up_time * u32::from(is_long);
        self.check_follow_up_begins(node, step);
        if script.is_declared && !takes.is_zero() {
            self.tell_later(node, Event::AwaitSum(step.0));
        }
        self.hosts[node.0].trainer.follow_up =
            Some(FollowUp { step, left: takes, progressed_at: self.now });
        self.go_on_with_follow_up(node);
    }

    pub(super) fn go_on_with_follow_up(&mut self, node: Node) {
        let (is_hung, now) = (self.is_hung(node, true), self.now);
        let is_declared = self.shape.script.is_some_and(|it| it.is_declared);
        let trainer = &mut self.hosts[node.0].trainer;
        let Some(work) = &mut trainer.follow_up else { return };
        let (step, is_over) = (work.step, work.left.is_zero() && !is_hung);
        let delay = if is_hung { POLL } else { work.left.min(POLL) };
        if !is_hung {
            (work.left, work.progressed_at) = (work.left - delay, now);
        }
        let script = Some((ScriptPhase::UserCode, now - work.progressed_at));
        // The next task has been waiting, and the time counts from when it was given.
        let waited = now - trainer.task_began_at;
        trainer.user_code = waited * u32::from(is_declared && trainer.running.is_some());
        let progress = TaskProgress {
            script: script.filter(|_| is_declared && !is_over),
            user_code: trainer.user_code,
            ..TaskProgress::default()
        };
        if is_over {
            trainer.follow_up = None;
            if let Some(running) = &mut trainer.running {
                running.done_at = if running.is_repeated { now } else { running.done_at + waited };
                let (left, is_cancelled) = (running.done_at - now, running.is_cancelled);
                self.look_again(left, node);
                if is_cancelled {
                    self.cancel_task(node);
                }
            }
            self.note_follow_up(node, step);
            self.tell_later(node, Event::FollowedUp { step, is_urgent: step.0.is_multiple_of(2) });
        } else {
            self.after(delay, node, Local::Host(BackgroundWork::FollowUp));
        }
        self.tell_later(node, Event::Progress(progress));
    }

    /// Whether the script holds this pass back for the owner of the step before. It asks once.
    pub(super) fn awaits_owner(&mut self, node: Node, task: &Task) -> bool {
        let (Some(script), &Task::Compute { step, .. }) = (self.shape.script, task) else {
            return false;
        };
        script.has_barrier
            && step.previous().0.is_multiple_of(script.every)
            && std::mem::replace(&mut self.hosts[node.0].trainer.deferred, step) != step
    }

    pub(super) fn tell_later(&mut self, node: Node, event: Event) {
        self.after(Duration::ZERO, node, Local::Host(BackgroundWork::Event(Box::new(event))));
    }
}
