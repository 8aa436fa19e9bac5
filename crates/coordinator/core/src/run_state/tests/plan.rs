use spareline_protocol::{Check, Chunk, PlanChange, PlanEvent, PlanEventKind, Shard, ShardId};

use super::*;

/// Lists a checkpoint of the present step.
pub(super) fn save(run_state: &mut RunState) {
    let step = run_state.position();
    let id = ShardId { step, rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
    let shard =
        Shard { id, start: 0, stop: 1, size_bytes: 1, digest: Digest(0), checksum: [0; 32] };
    let shards = vec![PlacedShard { shard, holders: vec![HostId(0), HostId(1)] }];
    append(run_state, Entry::Catalog(CatalogEntry::Complete { step, term: 1, shards }));
}

#[test]
fn a_rewind_withdraws_a_finish_that_a_stop_has_overtaken() {
    let mut run_state = training(false);
    step(&mut run_state, 0);
    save(&mut run_state);
    step(&mut run_state, 0);
    let rewind = PlanChange::Rewind { to: Step(1), earlier_rewinds: 0 };
    let stop = Entry::End(Ending::Stopped(Step(2)));
    for entry in [Entry::Finish(Step(2)), stop, Entry::Plan(rewind), Entry::Resume] {
        append(&mut run_state, entry);
    }
    assert_eq!(run_state.phase(), Phase::Loading(Step(1)));
}

/// A run whose g1 has failed on a batch and sits out. The batch is skipped by the second commit
/// from now, which shows that g0, on which it has failed too, is sound.
fn with_deferred_skip() -> RunState {
    let mut run_state = training(false);
    step(&mut run_state, 0);
    let check = Check { of: GroupId(1), by: GroupId(0) };
    let skip = DeferredSkip { step: Step(2), check, reason: SkipReason::NotFinite };
    let membership = Membership { participants: set(&[0, 2]), ..Membership::default() };
    let (generation, review) = (run_state.generation(), Review::Defer(vec![skip]));
    append(&mut run_state, Entry::Review { generation, review, membership });
    run_state
}

#[test]
fn a_resize_drops_a_deferred_skip_which_would_hit_a_batch_of_the_new_deal() {
    let mut run_state = with_deferred_skip();
    append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
    (0..2).for_each(|_| drop(step(&mut run_state, 0)));
    assert_eq!((run_state.spec().groups, run_state.steps().skipped()), (4, &[][..]));
}

#[test]
fn a_resize_waits_for_a_commit_that_skips_no_batch() {
    let mut run_state = with_deferred_skip();
    step(&mut run_state, 0);
    append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
    (0..2).for_each(|_| drop(step(&mut run_state, 0)));
    let (skip, resize) = (run_state.steps().skipped()[0], run_state.plan_events()[0]);
    assert_eq!((skip.step, resize.step), (Step(4), Step(5)));
}

#[test]
fn an_update_that_fails_again_after_a_restore_halts_the_run_and_takes_new_settings() {
    let mut run_state = training(false);
    let fail = |run_state: &mut RunState| {
        let (restore, step, why) = (run_state.restore(), run_state.position(), String::new());
        append(run_state, Entry::UpdateFailed(FailedUpdate { restore, step, why }));
    };
    let replay = |run_state: &mut RunState| {
        append(run_state, Entry::Restore { step: Step(0) });
        reconfigure(run_state, &[0, 1, 2]);
        (0..run_state.committed().0).for_each(|_| drop(step(run_state, 0)));
    };
    // The next commit shows that some host has applied the step.
    step(&mut run_state, 0);
    fail(&mut run_state);
    replay(&mut run_state);
    step(&mut run_state, 0);
    (0..2).for_each(|_| fail(&mut run_state));
    assert_eq!(run_state.ending(), None);

    replay(&mut run_state);
    fail(&mut run_state);
    assert!(matches!(run_state.ending(), Some(Ending::Failed(_))));
    append(&mut run_state, Entry::Plan(PlanChange::NewSettings));
    assert_eq!(run_state.plan_events()[0].step, Step(2));
}

/// The hosts die in the update of step 2 and report nothing, so the first new settings begin after it.
#[test]
fn settings_for_a_failed_update_replace_those_that_were_to_follow_it() {
    let mut run_state = training(false);
    (0..2).for_each(|_| drop(step(&mut run_state, 0)));
    reconfigure(&mut run_state, &[]);
    append(&mut run_state, Entry::Plan(PlanChange::NewSettings));
    append(&mut run_state, Entry::Resume);
    let (restore, step, why) = (run_state.restore(), Step(2), String::new());
    append(&mut run_state, Entry::UpdateFailed(FailedUpdate { restore, step, why }));
    append(&mut run_state, Entry::Plan(PlanChange::NewSettings));
    let starts: Vec<_> = run_state.settings_versions().iter().map(|it| it.after).collect();
    assert_eq!(starts, [Step(0), Step(1)]);
    let kind = PlanEventKind::SettingsVersion(1);
    assert_eq!(run_state.plan_events(), [PlanEvent { step, kind }]);
}

#[test]
fn the_stores_record_is_out_of_date_until_it_has_the_latest_rewind() {
    let mut run_state = training(false);
    step(&mut run_state, 0);
    save(&mut run_state);
    append(&mut run_state, Entry::Plan(PlanChange::Rewind { to: Step(1), earlier_rewinds: 0 }));
    for (rewinds, expected) in [(0, RecordState::Outdated), (1, RecordState::Written)] {
        append(&mut run_state, Entry::Catalog(CatalogEntry::Recorded { revision: rewinds }));
        assert_eq!(run_state.catalog().record(), expected);
    }
}
