//! The state that the network thread shares with the trainer's threads: the next task, its
//! cancellation, the roster and the ending.

use std::{sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex, MutexGuard};
use spareline_host_core::{GroupMembers, Roster, Task, Turn};
use spareline_protocol::{Ending, EvaluationAnswer, EvaluationId, Peer, Step};

/// What a trainer is to do next.
#[derive(Debug)]
pub enum Next {
    /// Must be answered with [`Host::finish`](crate::Host::finish), even if it is cancelled.
    Task(Task),
    /// Nothing came within the timeout.
    Idle,
    /// There will be no more tasks.
    End(Ending),
}

/// Shows that the trainer has the state that the run stopped with, as a vote has confirmed.
#[derive(Clone, Copy, Debug)]
pub struct RunResult {
    /// Whether this host's group is the one that is to save it.
    pub is_main_group: bool,
    /// How many updates it has had, if training has finished with it. `None` after a stop.
    pub finished_after: Option<u64>,
    /// Whether what follows the last step may be unfinished.
    pub is_owed: bool,
    /// Whether the run was stopped only because its job was ending.
    pub is_preempted: bool,
}

use crate::early_blocks::EarlyBlocks;

#[derive(Default)]
pub(crate) struct TaskQueue {
    shared: Mutex<Shared>,
    changed: Condvar,
    /// Separate from `changed`, because another thread waits for rosters and a task should not wake
    /// it.
    has_roster: Condvar,
    pub early_blocks: EarlyBlocks<spareline_protocol::SumFile>,
    pub blocks_for_standbys: EarlyBlocks<()>,
}

#[derive(Default)]
struct Shared {
    task: Option<Task>,
    /// Whether the latest task is cancelled, whether or not the trainer has taken it.
    cancelled: bool,
    ending: Option<Ending>,
    result: Option<RunResult>,
    group: Option<GroupMembers>,
    witness: Option<Peer>,
    roster: Option<Roster>,
    /// The latest request to finish that the leader has answered.
    noted_finish: Option<Step>,
    /// The latest wait for a sum that is over.
    settled_sum: Option<u64>,
    /// The leader's latest answer in a shared evaluation, until the trainer takes it.
    evaluation: Option<(EvaluationId, EvaluationAnswer)>,
    /// What the hook of the latest step is to do.
    turn: Option<(Step, Turn)>,
}

impl Shared {
    fn is_cancelled(&self) -> bool {
        self.cancelled || self.ending.is_some()
    }
}

impl TaskQueue {
    pub fn assign(&self, task: Task, cancelled: bool) {
        self.change(|shared| {
            assert!(shared.task.is_none(), "a trainer gets one task at a time");
            shared.task = Some(task);
            shared.cancelled = cancelled;
        });
    }

    pub fn cancel(&self) {
        self.change(|shared| shared.cancelled = true);
    }

    /// Ends the host. If it has already ended, the first reason is kept.
    pub fn end(&self, ending: Ending) {
        self.change(|shared| shared.ending = shared.ending.take().or(Some(ending)));
        self.has_roster.notify_all();
    }

    pub fn set_result(&self, result: RunResult) {
        self.shared.lock().result = Some(result);
    }

    pub fn note_finish(&self, step: Step) {
        self.change(|shared| shared.noted_finish = Some(step));
    }

    pub fn has_noted_finish(&self, step: Step, timeout: Duration) -> bool {
        let is_noted = |shared: &Shared| shared.noted_finish == Some(step);
        is_noted(&self.wait(timeout, is_noted))
    }

    pub fn note_settled_sum(&self, ticket: u64) {
        self.change(|shared| shared.settled_sum = Some(ticket));
    }

    pub fn has_settled_sum(&self, ticket: u64, timeout: Duration) -> bool {
        let is_over = |it: &Shared| it.settled_sum >= Some(ticket) || it.ending.is_some();
        is_over(&self.wait(timeout, is_over))
    }

    pub fn note_evaluation(&self, id: EvaluationId, answer: EvaluationAnswer) {
        self.change(|shared| shared.evaluation = Some((id, answer)));
    }

    /// `Wait` comes only after the whole `timeout`, since the total may follow it.
    pub fn take_evaluation(&self, id: EvaluationId, timeout: Duration) -> Option<EvaluationAnswer> {
        let has_news = |shared: &Shared| {
            shared
                .evaluation
                .as_ref()
                .is_some_and(|it| it.0 == id && it.1 != EvaluationAnswer::Wait)
        };
        self.wait(timeout, has_news).evaluation.take().filter(|it| it.0 == id).map(|it| it.1)
    }

    pub fn set_turn(&self, step: Step, turn: Turn) {
        self.change(|shared| shared.turn = Some((step, turn)));
    }

    /// It is [`Turn::Wait`] only after the whole `timeout`.
    pub fn turn(&self, step: Step, timeout: Duration) -> Turn {
        let turn = |shared: &Shared| match shared.turn.filter(|it| it.0 == step) {
            Some((_, turn)) if turn != Turn::Wait || shared.ending.is_none() => turn,
            _ => Turn::Pass,
        };
        turn(&self.wait(timeout, |shared| turn(shared) != Turn::Wait))
    }

    pub fn result(&self) -> Option<RunResult> {
        self.shared.lock().result
    }

    pub fn group(&self) -> Option<GroupMembers> {
        self.shared.lock().group.clone()
    }

    pub fn witness(&self) -> Option<Peer> {
        self.shared.lock().witness
    }

    /// The list of a group's hosts changes only with its version, so it is not compared.
    pub fn set_peers(&self, group: Option<&GroupMembers>, witness: Option<Peer>) {
        let key = |group: &GroupMembers| (group.slot, group.version);
        let mut shared = self.shared.lock();
        shared.witness = witness;
        if shared.group.as_ref().map(key) != group.map(key) {
            shared.group = group.cloned();
        }
    }

    /// Replaces a roster that the trainer has not taken yet.
    pub fn set_roster(&self, roster: Roster) {
        self.shared.lock().roster = Some(roster);
        self.has_roster.notify_all();
    }

    pub fn next(&self, timeout: Duration) -> Next {
        let mut shared =
            self.wait(timeout, |shared| shared.task.is_some() || shared.ending.is_some());
        match shared.ending.clone() {
            Some(ending) => Next::End(ending),
            None => shared.task.take().map_or(Next::Idle, Next::Task),
        }
    }

    fn change(&self, change: impl FnOnce(&mut Shared)) {
        change(&mut self.shared.lock());
        self.changed.notify_all();
    }

    fn wait(&self, timeout: Duration, done: impl Fn(&Shared) -> bool) -> MutexGuard<'_, Shared> {
        let mut shared = self.shared.lock();
        self.changed.wait_while_for(&mut shared, |shared| !done(shared), timeout);
        shared
    }
}

/// Delivers each new round's roster to a trainer that does its own exchange. Only one thread may
/// wait on it.
#[derive(Clone)]
pub struct Rosters(pub(crate) Arc<TaskQueue>);

impl Rosters {
    /// Waits for a roster that is newer than the last. Returns `None` once the host has ended.
    pub fn next(&self) -> Option<Roster> {
        let mut shared = self.0.shared.lock();
        self.0
            .has_roster
            .wait_while(&mut shared, |shared| shared.roster.is_none() && shared.ending.is_none());
        shared.roster.take().filter(|_| shared.ending.is_none())
    }
}

/// Says whether the current task is still wanted. One token serves for all tasks, on any thread.
#[derive(Clone, Default)]
pub struct Cancel(pub(crate) Arc<TaskQueue>);

impl Cancel {
    /// Whether the current task is cancelled, or the host has ended.
    pub fn is_cancelled(&self) -> bool {
        self.0.shared.lock().is_cancelled()
    }

    /// Sleeps for the duration or until the task is cancelled, and returns whether it was.
    pub fn sleep(&self, duration: Duration) -> bool {
        self.0.wait(duration, Shared::is_cancelled).is_cancelled()
    }

    /// Whether the host has ended, and not just this task.
    pub fn is_final(&self) -> bool {
        self.0.shared.lock().ending.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancellation_wakes_a_sleeper_and_spares_the_next_task() {
        let cancel = Cancel::default();
        let task_queue = cancel.0.clone();
        task_queue.assign(Task::Seed, false);
        assert!(matches!(task_queue.next(Duration::MAX), Next::Task(Task::Seed)));
        std::thread::scope(|scope| {
            scope.spawn(|| task_queue.cancel());
            assert!(cancel.sleep(Duration::MAX));
        });
        task_queue.assign(Task::Digest, false);
        assert!(!cancel.is_cancelled());
        task_queue.end(Ending::Drained);
        assert!(matches!(task_queue.next(Duration::ZERO), Next::End(Ending::Drained)));
    }
}
