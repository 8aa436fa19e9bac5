use spareline_protocol::{
    Check, Chunk, ModelInventory, PlanChange, PlanEvent, PlanEventKind, Settings, Shard, ShardId,
    StreamShards,
};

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
    let mut run_state = training();
    step(&mut run_state, 0);
    save(&mut run_state);
    step(&mut run_state, 0);
    let rewind = PlanChange::Rewind { to: Step(1) };
    let stop = Entry::End(Ending::Stopped(Step(2)));
    for entry in [Entry::Finish(Step(2)), stop, Entry::Plan(rewind), Entry::Resume] {
        append(&mut run_state, entry);
    }
    assert_eq!(run_state.phase(), Phase::Loading(Step(1)));
}

/// A run whose g1 has failed on a batch and sits out. The batch is skipped by the second commit
/// from now, which shows that g0, on which it has failed too, is sound.
fn with_deferred_skip() -> RunState {
    let mut run_state = training();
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
fn a_skip_after_a_resize_names_the_batch_as_the_script_does() {
    let mut run_state = training();
    step(&mut run_state, 0);
    append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
    (0..3).for_each(|_| drop(step(&mut run_state, 0)));
    let (generation, membership) = (run_state.generation(), Membership::of(&run_state));
    let review = Review::Skip(vec![(GroupId(1), SkipReason::Raised)]);
    append(&mut run_state, Entry::Review { generation, review, membership });
    // Six batches were used before the resize, and it has dealt two turns of four since.
    let skip = run_state.steps().skipped()[0];
    assert_eq!(((skip.group, skip.batch), skip.as_counted()), ((GroupId(0), 5), (GroupId(1), 4)));
}

#[test]
fn new_settings_begin_beyond_the_batches_that_skips_have_led_to() {
    let mut run_state = training();
    let skip_and_step = |run_state: &mut RunState, group| {
        let (generation, membership) = (run_state.generation(), Membership::of(run_state));
        let review = Review::Skip(vec![(GroupId(group), SkipReason::NotFinite)]);
        append(run_state, Entry::Review { generation, review, membership });
        step(run_state, 0);
    };
    let first_batch = |mut run_state: RunState| {
        reconfigure(&mut run_state, &[]);
        append(&mut run_state, Entry::Plan(PlanChange::NewSettings));
        run_state.settings_versions()[1].first_batch
    };
    skip_and_step(&mut run_state, 1);
    assert_eq!(first_batch(run_state.clone()), 2);
    append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
    step(&mut run_state, 0);
    skip_and_step(&mut run_state, 0);
    assert_eq!((run_state.committed(), first_batch(run_state)), (Step(3), 5));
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
    let mut run_state = training();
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
    let mut run_state = training();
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
    let mut run_state = training();
    step(&mut run_state, 0);
    save(&mut run_state);
    append(&mut run_state, Entry::Plan(PlanChange::Rewind { to: Step(1) }));
    for (rewinds, expected) in [(0, RecordState::Outdated), (1, RecordState::Written)] {
        append(&mut run_state, Entry::Catalog(CatalogEntry::Recorded { revision: rewinds }));
        assert_eq!(run_state.catalog().record(), expected);
    }
}

#[test]
fn a_rewind_is_refused_if_the_end_of_the_script_has_come_first() {
    let mut run_state = training();
    for _ in 0..2 {
        step(&mut run_state, 0);
        save(&mut run_state);
    }
    let rewind = |to| PlanChange::Rewind { to: Step(to) };
    let mut finishing = run_state.clone();
    append(&mut finishing, Entry::Finish(Step(2)));
    assert!(finishing.check_plan_change(rewind(1)).is_err());
    assert_eq!(run_state.check_plan_change(rewind(1)), Ok(()));
}

#[test]
fn a_resize_is_refused_beyond_the_hosts_or_if_the_data_cannot_be_dealt_anew() {
    let mut run_state = training();
    step(&mut run_state, 0);
    let accepted = |run_state: &RunState| {
        let may_resize = |&groups: &u32| run_state.check_plan_change(PlanChange::Resize(groups));
        Vec::from_iter([1, 2, 3, 67, 68, 1000].into_iter().filter(|it| may_resize(it).is_ok()))
    };
    assert_eq!(accepted(&run_state), [2, 3, 67]);
    let settings = Settings { fixed_data_source: Some("a stream".into()), ..Settings::default() };
    append(&mut run_state, Entry::Settings(vec![Rank(0)], settings));
    assert_eq!(accepted(&run_state), [3]);
    for (groups, expected) in [(None, &[2, 3][..]), (Some(67), &[2, 3, 67])] {
        append(&mut run_state, Entry::StreamShards(Some(StreamShards { groups, pieces: 1 })));
        assert_eq!(accepted(&run_state), expected);
    }
    // A script that has an end now could not follow.
    append(&mut run_state, Entry::Plan(PlanChange::Resize(2)));
    append(&mut run_state, Entry::StreamShards(None));
    assert_eq!(run_state.wanted_groups(), None);
}

#[test]
fn the_round_of_a_stream_says_what_the_groups_had_used_at_each_resize() {
    let mut run_state = training();
    let settings = Settings { fixed_data_source: Some("a stream".into()), ..Settings::default() };
    append(&mut run_state, Entry::Settings(vec![Rank(0)], settings));
    append(&mut run_state, Entry::StreamShards(Some(StreamShards::default())));
    for groups in [2, 3] {
        step(&mut run_state, 0);
        append(&mut run_state, Entry::Plan(PlanChange::Resize(groups)));
        step(&mut run_state, 0);
    }
    assert_eq!(run_state.round().stream_resizes, [vec![2, 2, 2], vec![2, 2]]);
    assert!(run_state.stream_resizes(Step(2)).is_empty());

    // A rollback gives the present groups all that was unused at its target.
    step(&mut run_state, 0);
    run_state.plan.spent_batches.insert(7);
    let rollback = spareline_protocol::Rewind { step: Step(6), to: Step(1) };
    run_state.give_back_batches(rollback, &[]);
    assert_eq!(run_state.stream_resizes(Step(7)), [vec![1, 1, 1]]);
    assert!(run_state.plan.spent_batches.is_empty());
    assert_eq!([1, 3].map(|to| run_state.check_stream_rewind(Step(to)).is_ok()), [true, false]);
}

#[test]
fn a_stream_stays_past_a_revived_checkpoint_through_a_resize_and_a_rollback() {
    let mut run_state = training();
    let settings = Settings { fixed_data_source: Some("a stream".into()), ..Settings::default() };
    append(&mut run_state, Entry::Settings(vec![Rank(0)], settings));
    append(&mut run_state, Entry::StreamShards(Some(StreamShards::default())));
    (0..4).for_each(|_| drop(step(&mut run_state, 0)));
    save(&mut run_state);
    append(&mut run_state, Entry::Restore { step: Step(0) });
    run_state.roll_back(&[Digest(0)], &mut Vec::new());
    append(&mut run_state, Entry::Plan(PlanChange::Rewind { to: Step(4) }));

    run_state.position = Step(6);
    run_state.plan.resizes.push(Step(7), (3, 2), vec![5; 3]);
    run_state.give_back_batches(spareline_protocol::Rewind { step: Step(7), to: Step(6) }, &[]);
    assert_eq!(run_state.stream_resizes(Step(8)), [vec![4, 4, 4]]);
}

#[test]
fn a_higher_quorum_cancels_a_resize_to_fewer_groups() {
    for (groups, left) in [(2, None), (3, Some(3)), (5, Some(5))] {
        let mut run_state = training();
        step(&mut run_state, 0);
        append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
        step(&mut run_state, 0);
        append(&mut run_state, Entry::Plan(PlanChange::Resize(groups)));
        let spec = RunSpec { min_groups: 3, ..run_state.spec().clone() };
        append(&mut run_state, Entry::Amend(spec, <_>::default()));
        assert_eq!(run_state.wanted_groups(), left);
    }
}

#[test]
fn a_version_of_the_settings_that_no_update_has_used_is_replaced() {
    let mut run_state = training();
    let renew = |run_state: &mut RunState| {
        append(run_state, Entry::End(Ending::Stopped(run_state.committed())));
        append(run_state, Entry::Plan(PlanChange::NewSettings));
        append(run_state, Entry::Resume);
        Vec::from_iter(run_state.settings_versions().iter().map(|it| it.after.0))
    };
    assert_eq!(renew(&mut run_state.clone()), [0]);
    step(&mut run_state, 0);
    assert_eq!(renew(&mut run_state), [0, 1]);
    assert_eq!(renew(&mut run_state), [0, 1]);
    let events = Vec::from_iter(run_state.plan_events().iter().map(|it| it.kind));
    assert_eq!(events, [PlanEventKind::SettingsVersion(1)]);
}

/// The first commit has logged the digest of a state that includes them.
#[test]
fn the_first_settings_stay_even_if_the_first_update_has_failed() {
    let mut run_state = training();
    step(&mut run_state, 0);
    let failed = FailedUpdate { restore: run_state.restore(), step: Step(1), why: String::new() };
    let stop = Entry::End(Ending::Stopped(Step(1)));
    for entry in [Entry::UpdateFailed(failed), stop, Entry::Plan(PlanChange::NewSettings)] {
        append(&mut run_state, entry);
    }
    assert_eq!(Vec::from_iter(run_state.settings_versions().iter().map(|it| it.after.0)), [0, 0]);
}

#[test]
fn the_first_report_of_a_rank_decides_its_settings() {
    let mut run_state = training();
    let settings = |sum_bytes| Settings { sum_bytes, ..Settings::default() };
    for (rank, sum_bytes) in [(0, 1), (0, 3), (1, 2), (2, 1)] {
        append(&mut run_state, Entry::Settings(vec![Rank(rank)], settings(sum_bytes)));
    }
    let expected = [(vec![Rank(0), Rank(2)], settings(1)), (vec![Rank(1)], settings(2))];
    assert_eq!(run_state.settings_versions()[0].by_rank, expected);
}

#[test]
fn a_stored_run_takes_the_inventory_of_its_next_host() {
    let mut run_state = training();
    let settings = |order: Option<u64>| Settings {
        inventory: order.map(|order| ModelInventory { order, ..ModelInventory::default() }),
        ..Settings::default()
    };
    for order in [None, Some(1), Some(2), None] {
        append(&mut run_state, Entry::Settings(vec![Rank(0)], settings(order)));
    }
    assert_eq!(run_state.settings_versions()[0].by_rank, [(vec![Rank(0)], settings(Some(1)))]);
}

#[test]
fn a_shrink_leaves_no_removed_group_among_the_last_participants() {
    let mut run_state = training();
    step(&mut run_state, 0);
    append(&mut run_state, Entry::Plan(PlanChange::Resize(2)));
    step(&mut run_state, 0);
    assert_eq!(run_state.last_participants(), &set(&[0, 1]));
}

#[test]
fn a_resize_deals_out_the_batches_that_an_absent_group_has_left_unread() {
    let mut run_state = training();
    reconfigure(&mut run_state, &[0, 1]);
    (0..2).for_each(|_| drop(step(&mut run_state, 0)));
    assert_eq!(run_state.unread_batches(), 2);
    append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
    step(&mut run_state, 0);
    assert_eq!((run_state.spec().groups, run_state.unread_batches()), (4, 0));
}

#[test]
fn a_resize_counts_whole_groups_of_hosts_and_must_give_a_valid_shape() {
    let accepts = |hosts_per_group, hosts, groups| {
        let spec = RunSpec { groups: 1, min_groups: 1, hosts_per_group, ..RunSpec::default() };
        let mut run_state = RunState::new(RunId(1), spec, LogId::default());
        let hosts = (0..hosts).map(|host| identity(host, host.into())).collect();
        append(&mut run_state, Entry::Join { hosts, model: None });
        run_state.steps.append(Step(1), &set(&[0]));
        run_state.check_plan_change(PlanChange::Resize(groups)).is_ok()
    };
    assert_eq!([accepts(2, 4, 66), accepts(2, 4, 67)], [true, false]);
    assert_eq!([accepts(1 << 15, 0, 2), accepts(1 << 15, 0, 64)], [true, false]);
}
