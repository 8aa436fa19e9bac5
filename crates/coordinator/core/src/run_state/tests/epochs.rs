use spareline_protocol::{GlobalBatch, PlanChange};

use super::{plan::save, *};

const MODES: [GlobalBatch; 3] =
    [GlobalBatch::Elastic, GlobalBatch::Constant, GlobalBatch::Balanced];

fn counting_epochs(global_batch: GlobalBatch) -> RunState {
    let mut run_state = training();
    run_state.spec.global_batch = global_batch;
    append(&mut run_state, Entry::CountsEpochs(true));
    run_state
}

fn review(run_state: &mut RunState, review: Review) {
    let (generation, membership) = (run_state.generation(), Membership::of(run_state));
    append(run_state, Entry::Review { generation, review, membership });
}

/// Commits so many steps, and adds the places of their batches in the data to `places`.
fn train(run_state: &mut RunState, steps: u64, places: &mut Vec<u64>) {
    for _ in 0..steps {
        for part in run_state.round().groups.iter() {
            let (group, batch) = run_state.batch_in(part);
            places.push(run_state.place_of(run_state.position().next(), group, batch));
        }
        assert!(!step(run_state, 0).is_empty());
    }
    places.sort_unstable();
}

#[test]
fn the_batches_of_a_removed_group_are_made_up() {
    for mode in MODES {
        let (mut run_state, mut places) = (counting_epochs(mode), Vec::new());
        append(&mut run_state, Entry::LastStep(Step(12)));
        train(&mut run_state, 2, &mut places);
        append(&mut run_state, Entry::Plan(PlanChange::Resize(2)));
        train(&mut run_state, 10, &mut places);
        assert_eq!((run_state.spec().groups, places), (2, Vec::from_iter(0..36)), "{mode:?}");
    }
}

#[test]
fn added_groups_repeat_no_batch() {
    for mode in MODES {
        let (mut run_state, mut places) = (counting_epochs(mode), Vec::new());
        append(&mut run_state, Entry::LastStep(Step(12)));
        for groups in [2, 5, 4] {
            train(&mut run_state, 3, &mut places);
            append(&mut run_state, Entry::Plan(PlanChange::Resize(groups)));
        }
        train(&mut run_state, 3, &mut places);
        assert_eq!((run_state.spec().groups, places), (4, Vec::from_iter(0..36)), "{mode:?}");
    }
}

#[test]
fn added_groups_get_batches_once_the_script_counts_steps() {
    for mode in MODES {
        let (mut run_state, mut places) = (counting_epochs(mode), Vec::new());
        train(&mut run_state, 1, &mut places);
        append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
        train(&mut run_state, 2, &mut places);
        assert_eq!(run_state.dealt_groups(), 3, "{mode:?}");
        append(&mut run_state, Entry::CountsEpochs(false));
        append(&mut run_state, Entry::Plan(PlanChange::Resize(4)));
        train(&mut run_state, 1, &mut places);
        assert_eq!((run_state.dealt_groups(), places), (4, Vec::from_iter(0..12)), "{mode:?}");
    }
}

#[test]
fn what_the_origin_has_missed_is_made_up() {
    for (mode, end) in
        MODES.into_iter().flat_map(|it| ["steps", "resize", "stream"].map(|end| (it, end)))
    {
        let (mut run_state, mut places) = (counting_epochs(mode), Vec::new());
        append(&mut run_state, Entry::MissedEarlier(vec![2, 2, 0]));
        if end == "stream" {
            train(&mut run_state, 5, &mut places);
            review(&mut run_state, Review::LastOfStream(set(&[2])));
            train(&mut run_state, 1, &mut places);
        } else {
            append(&mut run_state, Entry::LastStep(Step(6)));
            train(&mut run_state, 1, &mut places);
            append(&mut run_state, Entry::Plan(PlanChange::Resize(3 - u32::from(end == "resize"))));
            train(&mut run_state, 5, &mut places);
        }
        let last = if end == "resize" { [18, 19, 20, 21] } else { [18, 19, 21, 22] };
        assert_eq!(places, Vec::from_iter((0..18).chain(last)), "{mode:?} {end}");
        assert!(end == "resize" || run_state.unread_batches() == 0, "{mode:?} {end}");
    }
}

#[test]
fn a_skip_in_one_shard_costs_the_others_no_batch() {
    for mode in MODES {
        let (mut run_state, mut places) = (counting_epochs(mode), vec![1]);
        review(&mut run_state, Review::Skip(vec![(GroupId(1), SkipReason::NotFinite)]));
        train(&mut run_state, 4, &mut places);
        review(&mut run_state, Review::EndOfStream(set(&[1])));
        train(&mut run_state, 1, &mut places);
        assert_eq!(places, Vec::from_iter(0..15), "{mode:?}");
    }
}

#[test]
fn undoing_a_rollback_repeats_no_made_up_batch() {
    let (mut run_state, mut places) = (counting_epochs(GlobalBatch::Elastic), Vec::new());
    append(&mut run_state, Entry::LastStep(Step(8)));
    reconfigure(&mut run_state, &[0, 2]);
    train(&mut run_state, 7, &mut places);
    assert!(!run_state.steps().made_up(Step(7)).is_empty());
    save(&mut run_state);
    let reached = run_state.batches_after(Step(7));
    append(&mut run_state, Entry::Restore { step: Step(0) });
    run_state.roll_back(&[Digest(0)], &mut Vec::new());
    run_state.spend_batches_of(Step(7));
    let is_spent = |(group, end)| (0..end).all(|it| run_state.is_spent(GroupId(group), it));
    assert!((0..).zip(reached).all(is_spent));
}
