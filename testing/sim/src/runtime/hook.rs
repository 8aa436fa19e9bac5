//! A simulated script's `on_step`, which asks for its turn and does the main group's work.

use std::time::Duration;

use spareline_host_core::{Done, Event, ScriptPhase, StepRole, Task, TaskProgress, Turn};
use spareline_protocol::Step;

use super::script::POLL;
use crate::{
    state::{
        event::{BackgroundWork, Local},
        node::Node,
        trainer::HookCall,
    },
    world::World,
};

impl World {
    /// Returns the answer if it need not wait for a hook.
    pub(super) fn begin_hook(&mut self, node: Node, done: Done) -> Option<Done> {
        let trainer = &mut self.hosts[node.0].trainer;
        let script = self.shape.script.filter(|it| it.is_in_hook);
        let task = trainer.running.as_ref().map(|it| &it.task);
        let (
            Some(script),
            Some(&Task::Apply { step, role, whole: true, .. }),
            Done::Applied { .. },
        ) = (script, task, &done)
        else {
            return Some(done);
        };
        let is_main_group =
            matches!(role, StepRole::FirstParticipant | StepRole::Loader { is_first: true });
        // Only rank 0 waits in `run.is_main`, and every rank in `run.is_main_group`.
        let asks = trainer.slot.is_some_and(|it| it.rank.0 == 0) || step.0.is_multiple_of(2);
        trainer.hook = Some(HookCall {
            step,
            done,
            began_at: self.now,
            has_turn: (!asks).then_some(false),
            is_main_group,
            has_worked: false,
            waited: Duration::ZERO,
            user_code: Duration::ZERO,
            left: script.follow_up_time * u32::from(step.0.is_multiple_of(script.every)),
            progressed_at: self.now,
            rest: self.shape.rest_of_hook * u32::from(step.0.is_multiple_of(script.every)),
        });
        self.go_on_with_hook(node);
        None
    }

    pub(super) fn on_turn(&mut self, node: Node, step: Step, turn: Turn) {
        self.hosts[node.0].trainer.turn = Some((step, turn));
        self.check_turn(node, step, turn);
        if self.hosts[node.0].trainer.hook.as_ref().is_some_and(|it| it.has_turn.is_none()) {
            self.after(Duration::ZERO, node, Local::Host(BackgroundWork::Hook));
        }
    }

    fn turn(&self, node: Node, step: Step) -> Turn {
        self.hosts[node.0].trainer.turn.filter(|it| it.0 == step).map_or(Turn::Pass, |it| it.1)
    }

    pub(super) fn go_on_with_hook(&mut self, node: Node) {
        let Some(mut call) = self.hosts[node.0].trainer.hook.take() else { return };
        let (step, now) = (call.step, self.now);
        if call.has_turn.is_none() {
            let turn = if call.is_main_group { Turn::Take } else { self.turn(node, step) };
            (call.waited, call.progressed_at) = (now - call.began_at, now);
            if turn != Turn::Wait {
                call.has_turn = Some(turn == Turn::Take);
                self.note_answer(node, step, turn);
            }
        }
        let has_work = call.has_turn == Some(true) && !call.has_worked;
        let is_hung = has_work && self.is_hung(node, true);
        if has_work && !is_hung {
            call.left = call.left.saturating_sub(POLL.min(now - call.progressed_at));
            call.progressed_at = now;
        }
        let is_at_work = has_work && (is_hung || !call.left.is_zero());
        let is_in_rest = call.has_turn.is_some() && now < call.began_at + call.waited + call.rest;
        let is_done = call.has_turn.is_some() && !is_at_work && !is_in_rest;
        if is_done {
            (self.hosts[node.0].trainer.hooked, call.has_worked) = (step, true);
        }
        if is_done && has_work {
            self.note_hook(node, step);
        }
        let have_mates_left = self.have_mates_left_hook(node, step);
        let is_blocked = is_done && have_mates_left == Some(false);
        // A deputy's work counts as declared, like the repeat of a step.
        let is_declared =
            has_work && (!call.is_main_group || self.shape.script.is_some_and(|it| it.is_declared));
        if is_declared {
            call.user_code = now - call.began_at - call.waited;
        }
        let progress = TaskProgress {
            script: (is_declared && is_at_work)
                .then(|| (ScriptPhase::UserCode, now - call.progressed_at)),
            user_code: call.user_code,
            waits_for_turn: call.has_turn.is_none(),
            wait_for_turn: call.waited,
            is_blocked,
            ..TaskProgress::default()
        };
        self.tell_later(node, Event::Progress(progress));
        if !is_done || is_blocked {
            let delay = match call.has_turn {
                Some(_) if is_blocked => POLL / 10,
                Some(true) if is_at_work && !is_hung => call.left.min(POLL),
                _ => POLL,
            };
            self.hosts[node.0].trainer.hook = Some(call);
            return self.after(delay, node, Local::Host(BackgroundWork::Hook));
        }
        if have_mates_left.is_none() {
            (self.hosts[node.0].trainer.members, self.checker.steps_since_loss) = (None, 0);
            return self.answer_after_hook(node, Done::OutOfStep);
        }
        self.tell_later(
            node,
            Event::LeftHook { step, is_main: call.is_main_group || call.has_turn == Some(true) },
        );
        self.answer_after_hook(node, call.done);
    }

    /// The ranks of a joint update leave it together. `None` if the group has broken up before.
    fn have_mates_left_hook(&self, node: Node, step: Step) -> Option<bool> {
        if !self.shape.update_needs_group() {
            return Some(true);
        }
        let host = &self.hosts[node.0];
        let members = host.trainer.members.as_ref()?;
        let has_left = |&peer: &_| self.hosts[Self::node_of(peer).0].trainer.hooked == step;
        if members.peers.iter().all(has_left) {
            return Some(true);
        }
        let is_outdated = host.machine.as_ref()?.group()?.version != members.version;
        (!is_outdated && members.peers.iter().all(|&it| self.is_running(it))).then_some(false)
    }

    /// A group that is given a step again cannot call the hook, so it fails the job instead.
    pub(super) fn name_unfinished_hook(&mut self, node: Node, step: Step) {
        if self.shape.script.is_some_and(|it| it.is_in_hook)
            && self.hosts[node.0].trainer.slot.is_some_and(|it| it.rank.0 == 0)
            && self.turn(node, step) != Turn::Finished
        {
            self.tell_later(node, Event::LostHook(step));
        }
    }
}
