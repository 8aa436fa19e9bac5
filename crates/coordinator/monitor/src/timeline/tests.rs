use spareline_coordinator_core::run_state::{
    CatalogEntry, Cause, Entry, PlacedShard, SkipReason, SkippedBatch,
};
use spareline_protocol::{
    Chunk, Digest, HostId, PlanChange, Rank, Refusal, RunSpec, Shard, ShardId,
};

use super::*;
use crate::rig::Rig;

/// Four groups of two hosts that have done ten steps of a second.
fn rig() -> Rig {
    let spec = RunSpec { groups: 4, hosts_per_group: 2, min_groups: 2, ..RunSpec::default() };
    let mut rig = Rig::new(spec, 1.0);
    rig.steps(10);
    rig
}

fn kinds(incident: &Incident) -> Vec<incident::PhaseKind> {
    incident.phases.iter().map(|phase| phase.kind).collect()
}

#[test]
fn a_healthy_run_loses_nothing() {
    let snapshot = rig().snapshot();
    assert_eq!((snapshot.goodput, snapshot.incidents.len()), (Some(1.0), 0));
}

#[test]
fn an_incident_costs_its_stall_and_its_groups_fraction() {
    let mut rig = rig();
    rig.fail("g2r1", Cause::Silent, 2.0);
    rig.steps(3);
    rig.assign_spare("g2r1", 5);
    rig.steps(5);
    rig.admit(&[2]);
    rig.steps(1);

    let snapshot = rig.snapshot();
    let [incident] = &snapshot.incidents[..] else { panic!("{:?}", snapshot.incidents) };
    assert_eq!(incident.causes, ["g2r1 on h5: it went silent"]);
    assert_eq!(kinds(incident), [PhaseKind::Stalled, PhaseKind::Vacant, PhaseKind::Resyncing]);
    assert_eq!((incident.cost_s, incident.ended_t), (2.0 + 8.0 / 4.0, Some(rig.t)));
    assert_eq!(snapshot.totals.lost_s, incident.cost_s);
}

#[test]
fn with_a_constant_batch_one_absent_group_costs_half_of_each_step() {
    let spec = RunSpec {
        groups: 4,
        hosts_per_group: 2,
        global_batch: GlobalBatch::Constant,
        ..RunSpec::default()
    };
    let mut rig = Rig::new(spec, 1.0);
    rig.steps(10);
    rig.fail("g2r1", Cause::Closed, 0.0);
    rig.steps(8);
    assert_eq!(rig.snapshot().totals.lost_s, 4.0);
}

#[test]
fn a_restore_is_one_incident_that_costs_while_it_lasts() {
    let mut rig = rig();
    for slot in ["g0r0", "g1r0", "g2r0", "g3r0"] {
        rig.fail(slot, Cause::Closed, 0.0);
    }
    rig.apply(Entry::Restore { step: Step(7) });
    rig.t += 21.0;
    assert_eq!(rig.snapshot().incidents[0].cost_s, 20.0);
    rig.admit(&[0, 1, 2, 3]);
    rig.steps(4);

    let [incident] = &rig.snapshot().incidents[..] else { panic!() };
    assert!(incident.causes[0].contains("restored from step 7"));
    use PhaseKind::*;
    assert_eq!(kinds(incident), [Stalled, Paused, Loading, Replaying]);
    assert_eq!((incident.cost_s, incident.causes_left_out), (24.0, 2));
}

#[test]
fn a_rewind_is_one_incident_that_names_the_operator() {
    let mut rig = rig();
    let id = ShardId { step: Step(7), rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
    let shard =
        Shard { id, start: 0, stop: 1, size_bytes: 8, digest: Digest(0), checksum: [0; 32] };
    let shards = vec![PlacedShard { shard, holders: vec![HostId(0), HostId(1)] }];
    rig.apply(Entry::Catalog(CatalogEntry::Complete { step: Step(7), term: 1, shards }));
    rig.apply(Entry::Plan(PlanChange::Rewind { to: Step(7) }));
    rig.t += 5.0;
    rig.admit(&[0, 1, 2, 3]);
    rig.steps(2);

    let snapshot = rig.snapshot();
    let [incident] = &snapshot.incidents[..] else { panic!("{:?}", snapshot.incidents) };
    assert_eq!(incident.causes, ["An operator rewound the run to step 7"]);
    assert_eq!((incident.cost_s, snapshot.totals.lost_s), (5.0, 5.0));
}

#[test]
fn a_removed_group_costs_nothing_more() {
    let mut rig = rig();
    rig.fail("g3r0", Cause::Closed, 0.0);
    rig.apply(Entry::Plan(PlanChange::Resize(2)));
    rig.steps(4);

    let snapshot = rig.snapshot();
    assert!(snapshot.incidents[0].ended_t.is_some());
    assert!((0.0..0.5).contains(&snapshot.totals.lost_s), "{:?}", snapshot.totals);
}

#[test]
fn a_resize_in_the_commit_that_skips_a_batch_leaves_the_stall_open() {
    let mut rig = rig();
    let (step, reason) = (Step(11), SkipReason::NotFinite);
    let skip = Change::Skipped(SkippedBatch {
        step,
        group: GroupId(3),
        batch: 10,
        reason,
        dealt_to: None,
    });
    for change in [skip, Change::Plan(PlanEvent { step, kind: PlanEventKind::ResizedTo(3) })] {
        rig.timeline.observe(&rig.run_state, rig.term, rig.t, &change);
    }
    rig.fail("g1r0", Cause::Closed, 2.0);
    rig.steps(1);

    let [incident] = &rig.snapshot().incidents[..] else { panic!() };
    assert_eq!((incident.causes.len(), incident.ended_t), (2, None));
}

#[test]
fn an_outage_lasts_until_the_last_of_its_groups_is_back() {
    let mut rig = rig();
    rig.outage();
    rig.t += 5.0;
    rig.admit(&[0, 1]);
    rig.steps(4);
    rig.admit(&[2, 3]);
    rig.steps(1);

    let snapshot = rig.snapshot();
    let [incident] = &snapshot.incidents[..] else { panic!("{:?}", snapshot.incidents) };
    assert_eq!(incident.causes, [OUTAGE]);
    assert_eq!((incident.cost_s, snapshot.totals.lost_s), (7.0, 7.0));
}

#[test]
fn the_counters_do_not_go_down_when_a_stall_ends_in_a_stop() {
    let mut rig = rig();
    rig.outage();
    rig.t += 60.0;
    let during = rig.snapshot();
    rig.apply(Entry::End(Ending::Stopped(Step(10))));
    assert!(during.totals.lost_s > 0.0 && during.settled.lost_s <= rig.snapshot().settled.lost_s);
}

#[test]
fn a_halt_is_an_incident_with_its_own_cause() {
    let mut rig = rig();
    rig.apply(Entry::End(Ending::Failed(Refusal::new("the loss is NaN", "fix the script"))));
    assert_eq!(rig.snapshot().incidents[0].causes, ["Halted: the loss is NaN"]);
}

#[test]
fn a_hold_is_no_loss() {
    let mut rig = rig();
    rig.apply(Entry::Hold { after: Step(11), then_stop: false });
    rig.steps(1);
    rig.t += 3600.0;
    rig.apply(Entry::Resume);
    rig.admit(&[0, 1, 2, 3]);
    rig.steps(2);
    let snapshot = rig.snapshot();
    assert_eq!((snapshot.goodput, snapshot.incidents.len()), (Some(1.0), 0));
}

#[test]
fn the_clock_runs_from_a_resume() {
    let mut rig = rig();
    rig.apply(Entry::Hold { after: Step(11), then_stop: false });
    rig.steps(1);
    rig.t += 3600.0;
    assert_eq!(rig.timeline.since_commit_s(rig.t), None);
    rig.apply(Entry::Resume);
    rig.t += 101.0;
    assert_eq!(rig.timeline.since_commit_s(rig.t), Some(101.0));
    assert_eq!(rig.snapshot().totals.lost_s, 100.0);
}

#[test]
fn the_clock_runs_in_a_jobs_first_step() {
    let rig = Rig::new(RunSpec::default(), 1.0);
    assert_eq!(rig.timeline.since_commit_s(rig.t + 70.0), Some(70.0));
}

#[test]
fn an_outage_is_lost_until_a_hold_or_a_stop() {
    let hold = Entry::Hold { after: Step(10), then_stop: false };
    for entry in [hold, Entry::End(Ending::Stopped(Step(10)))] {
        let mut rig = rig();
        rig.outage();
        rig.t += 21.0;
        rig.apply(entry);
        rig.t += 3600.0;
        let snapshot = rig.snapshot();
        assert_eq!((snapshot.settled.lost_s, snapshot.totals.lost_s), (20.0, 20.0));
        assert_eq!(snapshot.incidents[0].cost_s, 20.0);
    }
}

#[test]
fn a_coordinator_that_applies_the_whole_log_at_once_has_the_same_totals() {
    let mut rig = rig();
    rig.outage();
    rig.t += 20.0;
    rig.admit(&[0, 1, 2, 3]);
    rig.apply(Entry::Plan(PlanChange::Resize(8)));
    rig.apply(Entry::Hold { after: Step(11), then_stop: true });
    rig.steps(1);
    let mut restarted = Timeline::default();
    rig.changes.iter().for_each(|(t, it)| restarted.observe(&rig.run_state, rig.term, *t, it));
    assert_eq!(restarted.snapshot(rig.t, 0.0).totals.lost_s, 20.0);
}

#[test]
fn an_evaluation_is_no_loss_but_a_stall_beside_it_is() {
    let mut rig = rig();
    (rig.t, rig.evaluated_s) = (rig.t + 150.0, 150.0);
    assert_eq!(rig.snapshot().goodput, Some(1.0));
    rig.steps(1);
    assert_eq!((rig.snapshot().goodput, rig.snapshot().incidents.len()), (Some(1.0), 0));
    (rig.t, rig.evaluated_s) = (rig.t + 150.0, 140.0);
    rig.steps(1);
    assert_eq!(rig.snapshot().totals.lost_s, 10.0);
}

#[test]
fn a_balanced_step_has_all_batches_and_loses_what_it_takes_longer() {
    let spec = RunSpec { groups: 4, global_batch: GlobalBatch::Balanced, ..RunSpec::default() };
    let mut rig = Rig::new(spec, 1.0);
    rig.steps(10);
    rig.fail("g2r0", Cause::Closed, 0.0);
    rig.step_s = 2.0;
    rig.steps(1);
    let before = rig.snapshot().totals;
    rig.steps(50);
    let after = rig.snapshot().totals;
    assert_eq!((after.lost_s - before.lost_s, after.batches - before.batches), (50.0, 200));
}

#[test]
fn time_goes_on_under_a_leader_whose_clock_is_behind() {
    let mut rig = rig();
    (rig.term, rig.t) = (2, rig.t - 500.0);
    rig.steps(5);
    let snapshot = rig.snapshot();
    assert_eq!(snapshot.incidents[0].causes, ["The leader changed"]);
    assert_eq!(snapshot.totals.watched_s, 13.0);
}

#[test]
fn old_incidents_are_forgotten() {
    let mut rig = rig();
    for _ in 0..2 * INCIDENTS_MAX {
        rig.fail("g1r0", Cause::Silent, 0.5);
        rig.steps(1);
        rig.admit(&[1]);
        rig.steps(3);
    }
    assert_eq!(rig.snapshot().incidents.len(), INCIDENTS_MAX);
}
