//! Decides when the run goes back to a checkpoint: because it has lost its state, because a replay
//! can be cut short, or because an operator asks for a rewind.
//!
//! Each of these discards the hosts' state. So none is logged until the checkpoint manager has found
//! a verified copy of every shard.

use spareline_protocol::{Command, IssuedCommand, LogId, PlanChange, Refusal, RefusalKind, Step};

use super::pause::{Pause, describe_silence, lost_lane, may_wake_with_state, seem_ready};
use crate::{
    checkpointing::Choice,
    leader::{
        Presence,
        action::{Action, CommandId},
        context::Context,
        hosts::copies::Copies,
    },
    run_state::{Entry, Role, RunState},
};

/// An operator's rewind whose target is being verified.
#[derive(Clone, Copy)]
pub(crate) struct PendingRewind {
    pub id: CommandId,
    pub to: Step,
    pub seen: LogId,
}

impl PendingRewind {
    fn issued(self) -> IssuedCommand {
        IssuedCommand {
            command: Command::Plan(PlanChange::Rewind { to: self.to }),
            seen: self.seen,
        }
    }
}

#[derive(Default)]
pub(super) struct Restores {
    may_choose_again: bool,
    /// What the status says while a restore waits for hosts that may wake with the state.
    pub silence: Option<Refusal>,
    rewind: Option<PendingRewind>,
}

impl Restores {
    /// Whether a newer checkpoint than the one that is loaded is being verified. The replay neither
    /// begins nor rolls back meanwhile.
    pub fn may_choose_again(&self) -> bool {
        self.may_choose_again
    }

    /// The command of the rewind whose target is being verified.
    pub fn pending_rewind(&self) -> Option<CommandId> {
        self.rewind.map(|it| it.id)
    }

    /// Restores the newest usable checkpoint, if the run has no state to go on with or if that
    /// checkpoint is ahead of its replay.
    pub fn propose(&mut self, cx: &mut Context, pause: &Pause) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        (self.may_choose_again, self.silence) = (false, None);
        let view = cx.view();
        let is_loading = run_state.is_loading() && run_state.restored_from() > Step(0);
        let is_needed = pause.needs_restore(view)
            || run_state.must_retry_replay()
            || is_loading && view.is_paused() && seem_ready(view) < view.quorum();
        let is_behind = run_state.replay_start() > run_state.position();
        // While most hosts are absent, so are their disks, and an intact checkpoint would seem to
        // be lost. A rewind would make any restore needless.
        if !(is_needed || is_behind) || !view.has_hosts_for_quorum() || self.rewind.is_some() {
            return None;
        }
        // The other hosts can resync from those that have loaded, so no lost shard is waited for.
        // A host that has lost its slot since it loaded is as good a source as any.
        let can_resync =
            is_loading && Copies::of(view).has_every_rank() && lost_lane(view).is_none();
        if !is_needed || can_resync {
            let from =
                if is_needed { run_state.restored_from() } else { run_state.position().next() };
            let choice = cx.with_cluster(|it, cluster| it.look_ahead(now, cluster, from));
            let is_waiting = run_state.is_loading() || run_state.impasse().is_some();
            self.may_choose_again = is_waiting && choice == Choice::Undecided;
            return after_look_ahead(run_state, choice, is_needed);
        }
        if may_wake_with_state(view) {
            self.silence = Some(describe_silence(view));
            return None;
        }
        // Hosts that are too few for a replay must not fall back on an older checkpoint.
        let step = if view.alive_hosts() < run_state.spec().quorum_hosts() {
            let last = run_state.committed();
            let choice = cx.with_cluster(|it, cluster| it.look_ahead(now, cluster, last));
            (choice == Choice::Usable(last)).then_some(last)?
        } else {
            cx.with_cluster(|it, cluster| it.choose_restore(now, cluster))?
        };
        if is_loading && step == run_state.restored_from() {
            return None;
        }
        // A host that is out of reach for a moment may still have a lane's only copy.
        let may_have_copies = is_loading && lost_lane(cx.view()).is_none();
        if may_have_copies && step < run_state.restored_from() {
            return Some(Entry::Loaded);
        }
        Some(Entry::Restore { step })
    }

    /// Takes an operator's rewind, and returns its entry if the target need not be verified first.
    pub fn on_rewind(
        &mut self,
        cx: &mut Context,
        rewind @ PendingRewind { to, .. }: PendingRewind,
    ) -> Result<Option<Entry>, Refusal> {
        let run_state = cx.run_state;
        let change = PlanChange::Rewind { to };
        run_state.check_plan_change(change)?;
        let view = cx.view();

        let may_run = |host| matches!(view.presence(host), Presence::Alive | Presence::Awaited);
        let has_hosts = run_state
            .assignments()
            .hosts()
            .any(|(host, it)| it.role != Role::Dismissed && may_run(host));
        // A run that has ended has no host that could read the target, and no state to lose. The
        // operator's command has read it.
        let has_ended = run_state.is_starting_up() && !has_hosts;
        if has_ended && run_state.ended_by() > Some(rewind.seen) {
            return Err(Refusal::new(
                format!("the run has ended before its hosts had read checkpoint {to}"),
                "give the command again",
            ));
        } else if has_ended {
            return Ok(Some(Entry::Plan(change)));
        }
        match self.rewind {
            None => cx.storage.checkpoints.begin_check(to),
            // The client repeats its request while it waits, and listens only to the latest.
            Some(earlier) if earlier.to == to => {
                let refusal = Refusal::new(
                    "the same rewind has been asked for again, and its target is still being read",
                    "`spareline status` shows the rewind once it has happened",
                )
                .of_kind(RefusalKind::Superseded);
                cx.act(Action::Answer(earlier.id, Err(refusal)));
            }
            Some(other) => {
                return Err(Refusal::new(
                    format!("checkpoint {} is being read for another rewind", other.to),
                    "wait until that rewind has happened or has been refused",
                ));
            }
        }
        self.rewind = Some(rewind);
        Ok(None)
    }

    /// Returns the pending rewind, or its refusal, once its target has been read.
    pub fn verified_rewind(&mut self, cx: &mut Context) -> Option<(CommandId, Entry)> {
        let now = cx.now;
        let rewind @ PendingRewind { id, to, .. } = self.rewind?;
        let choice = cx.with_cluster(|it, cluster| it.check_target(now, cluster, to));
        self.rewind.take_if(|_| choice != Choice::Undecided)?;
        let decision = if choice == Choice::Nothing {
            Err(Refusal::new(
                format!(
                    "the live hosts cannot read all of checkpoint {to}, so the run stays as it is"
                ),
                format!(
                    "`spareline checkpoint verify --step {to}` shows what is missing; if no host \
                     can run, `spareline stop --now` first"
                ),
            ))
        } else {
            Ok(Box::new(Entry::Plan(PlanChange::Rewind { to })))
        };
        Some((id, Entry::Command { issued: rewind.issued(), decision }))
    }
}

/// What a run does that has a copy of every slice, once it knows the newest usable checkpoint from its
/// own on. `is_stuck` says whether too few hosts have loaded for the run to go on.
fn after_look_ahead(run_state: &RunState, choice: Choice, is_stuck: bool) -> Option<Entry> {
    match choice {
        // The checkpoint of a rewind's step has the same state as that rewind's target.
        Choice::Usable(step) if step > run_state.position() => Some(Entry::Restore { step }),
        Choice::Usable(step) if step == run_state.restored_from() => None,
        Choice::Usable(_) | Choice::Nothing => is_stuck.then_some(Entry::Loaded),
        Choice::Undecided => None,
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Digest, Ending, HostId, Rank, Shard, ShardId};

    use super::*;
    use crate::{
        leader::testing::{Cluster, NOW, ms},
        run_state::{CatalogEntry, PlacedShard},
    };

    /// A run at step 2 that lists a checkpoint of step 1.
    fn saved() -> Cluster {
        let (mut cluster, step) = (Cluster::new(), Step(1));
        let id = ShardId { step, rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
        let shard =
            Shard { id, start: 0, stop: 1, size_bytes: 1, digest: Digest(0), checksum: [0; 32] };
        let shards = vec![PlacedShard { shard, holders: vec![HostId(0), HostId(4)] }];
        cluster.append(Entry::Catalog(CatalogEntry::Complete { step, term: 1, shards }));
        cluster.commit();
        cluster
    }

    #[test]
    fn a_state_that_hosts_have_loaded_is_not_restored_again_under_the_number_of_its_rewind() {
        let mut cluster = saved();
        cluster.append(Entry::Plan(PlanChange::Rewind { to: Step(1) }));
        let next = |step| after_look_ahead(&cluster.run_state, Choice::Usable(Step(step)), true);
        assert!(matches!(
            [1, 3, 4].map(next),
            [None, Some(Entry::Loaded), Some(Entry::Restore { step: Step(4) })]
        ));
    }

    /// A run that loads checkpoint 1, of which no live host has a shard. The first `loaded` hosts have
    /// its state, and `silent` hosts say nothing. Returns what is logged first, and in which second.
    fn after_losing_the_shards(loaded: usize, silent: &[usize], has_rewind: bool) -> String {
        let mut cluster = saved();
        cluster.append(Entry::Restore { step: Step(1) });
        let Cluster { leader, run_state } = &mut cluster;
        let rewind = PendingRewind { id: CommandId(0), to: Step(1), seen: run_state.log_id() };
        leader.recovery.restores.rewind = has_rewind.then_some(rewind);
        for now in (1..=140).map(|nth| NOW + ms(700 + 100 * nth)) {
            for (nth, slot) in run_state.spec().slots().enumerate() {
                let session = &mut leader.shared.hosts.sessions_mut()[nth];
                session.report.holding.take_if(|_| nth >= loaded);
                session.report.restore = run_state.restore();
                let version = run_state.assignments().group_version(slot.group);
                (session.report.ready_for, session.report.activity.group_version) =
                    (Some(version), version);
                if !silent.contains(&nth) {
                    (session.heard_at, session.hearing_at) = (now, now);
                    let host = HostId(nth as u32);
                    leader.shared.storage.checkpoints.on_inventory(now, host, Default::default());
                }
            }
            let cx = &mut leader.shared.context(run_state);
            cx.now = now;
            cx.with_cluster(|it, cluster| it.poll(now, cluster));
            if let Some(entry) = leader.recovery.restore(cx) {
                return format!("{entry:?} at {}", (now - NOW).as_secs());
            }
        }
        "nothing".into()
    }

    #[test]
    fn a_load_whose_shards_are_lost_goes_back_only_if_no_host_may_have_its_state() {
        let rows: [(&str, usize, &[usize], bool, &str); _] = [
            ("nobody has loaded", 0, &[], false, "Restore { step: 0 } at 0"),
            ("one group has", 3, &[], false, "Loaded at 0"),
            ("a quorum has", 18, &[], false, "nothing"),
            ("a rewind is being checked", 0, &[], true, "nothing"),
            ("too few hosts are alive", 0, &[1, 2, 3, 5, 6, 7, 8], false, "nothing"),
            ("a silent host has a shard, and the only state of r0", 3, &[0], false, "Loaded at 10"),
        ];
        for (name, loaded, silent, has_rewind, expected) in rows {
            assert_eq!(after_losing_the_shards(loaded, silent, has_rewind), expected, "{name}");
        }
    }

    fn is_logged_unread(cluster: &mut Cluster) -> bool {
        let seen = cluster.run_state.log_id();
        let rewind = PendingRewind { id: CommandId(0), to: Step(1), seen };
        cluster
            .leader
            .recovery
            .on_rewind(&mut cluster.leader.shared.context(&cluster.run_state), rewind)
            .unwrap()
            .is_some()
    }

    #[test]
    fn a_rewind_that_counted_on_the_hosts_is_refused_once_the_run_has_ended() {
        let mut cluster = saved();
        let seen = cluster.run_state.log_id();
        cluster.append(Entry::End(Ending::Stopped(Step(2))));
        let cx = &mut cluster.leader.shared.context(&cluster.run_state);
        let rewind = PendingRewind { id: CommandId(0), to: Step(1), seen };
        let refusal = cluster.leader.recovery.on_rewind(cx, rewind).unwrap_err();
        assert!(refusal.cause.contains("before its hosts had read"));
    }

    #[test]
    fn a_rewind_is_logged_before_its_target_is_read_only_if_no_state_can_be_lost() {
        assert!(!is_logged_unread(&mut saved()));

        let mut cut_off = saved();
        cut_off
            .leader
            .shared
            .hosts
            .sessions_mut()
            .iter_mut()
            .for_each(|it| it.heard_at = NOW - ms(5000));
        assert!(!is_logged_unread(&mut cut_off));

        let mut stopped = saved();
        stopped.append(Entry::End(Ending::Stopped(Step(2))));
        assert!(is_logged_unread(&mut stopped));

        let mut resumed = saved();
        resumed.append(Entry::End(Ending::Stopped(Step(2))));
        resumed.append(Entry::Resume);
        resumed.restart(0);
        assert!(!is_logged_unread(&mut resumed));
    }
}
