//! What the leader learns from the times in the votes.

use std::time::Duration;

use spareline_protocol::{Milestone, Step, StepPhase, StoredSumsMode};
use spareline_sim::{Disk, Fault, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const SECOND: Duration = Duration::from_secs(1);

/// Groups of four ranks that wait for each other. The quorum needs all of them, so none is evicted.
fn shape(relays: bool, own_exchange: bool) -> Shape {
    let mut shape =
        Shape { has_collectives: true, own_exchange, spares_per_domain: 0, ..Shape::plain(4, 4) };
    (shape.spec.min_groups, shape.spec.relays) = (4, Some(relays));
    shape.spec.checks.sample_share = 0.0;
    shape
}

fn train(world: &mut World, steps: u64) {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(SECOND * 100, |it| it.committed() >= until), Ok(true));
}

/// The host that has cost most, with its costliest phase and what all of its phases have cost.
fn costliest(world: &World) -> (Option<Node>, StepPhase, Duration) {
    let accounts = world.timings().unwrap().ledger().accounts();
    let (host, account) = accounts.max_by_key(|it| it.1.costs.iter().sum::<Duration>()).unwrap();
    let slot = world.run_state().unwrap().assignments().host(host).slot().unwrap();
    let phase = StepPhase::ALL.into_iter().max_by_key(|&it| account.costs[it as usize]).unwrap();
    (world.holder(slot), phase, account.costs.iter().sum())
}

#[test]
fn a_slow_rank_is_named_inside_its_group_and_behind_a_lead() {
    for (relays, own_exchange) in [(false, false), (true, false), (true, true)] {
        let mut world = at_step(shape(relays, own_exchange), 1, 5);
        let slow = holder(&world, "g2r3");
        world.inflict(Fault::Slow(slow, 2), FOR_GOOD);
        train(&mut world, 11);
        let (node, phase, cost) = costliest(&world);
        assert_eq!((node, phase), (Some(slow), StepPhase::Pass));
        assert!(SECOND * 8 < cost && cost < SECOND * 12, "{cost:?}");
    }
}

#[test]
fn a_slow_disk_is_named_if_votes_or_commits_wait_for_it() {
    for (mode, phase) in
        [(StoredSumsMode::Sync, StepPhase::Disk), (StoredSumsMode::Auto, StepPhase::Sync)]
    {
        let mut shape =
            Shape { compute_time: SECOND / 20, sum_sync_time: SECOND / 200, ..shape(true, true) };
        shape.spec.stored_sums = mode;
        let mut world = at_step(shape, 1, 5);
        let slow = holder(&world, "g1r0");
        world.slow_sum_disk(slow, 50);
        train(&mut world, 11);
        let (node, found, _) = costliest(&world);
        assert_eq!((node, found), (Some(slow), phase));
    }
}

/// Each simulated clock may be a hundredth too fast or too slow.
#[test]
fn the_phases_of_a_step_add_up_to_its_length() {
    for (relays, own_exchange) in [(false, false), (true, true)] {
        let world =
            at_step(Shape { sum_sync_time: SECOND / 10, ..shape(relays, own_exchange) }, 1, 12);
        for step in world.timings().unwrap().steps().iter().skip(2).take(8) {
            let all = step.mean.until_end_of(StepPhase::Commit);
            assert!(all.abs_diff(step.took) < SECOND / 50, "{step:?}");
            assert!(step.mean.get(StepPhase::Redo) < SECOND / 1000, "{step:?}");
            assert!(
                step.mean.get(StepPhase::Sync) > SECOND / 10 && step.after_votes > SECOND / 20,
                "{step:?}"
            );
            let last = Milestone::ALL.map(|it| step.finishes[it as usize].unwrap()[2]);
            assert!(last[..6].is_sorted() && last[7].abs_diff(step.took) < SECOND / 50, "{step:?}");
        }
    }
}

#[test]
fn a_launch_and_a_return_show_each_stage_also_behind_a_lead() {
    for (relays, own_exchange) in [(false, false), (true, false), (true, true)] {
        let mut shape = shape(relays, own_exchange);
        shape.spec.min_groups = 3;
        let mut world = at_step(shape, 1, 20);
        let arrivals = world.arrivals().unwrap();
        assert_eq!((arrivals.launch.unwrap().workers, arrivals.recoveries.len()), (16, 0));

        let node = holder(&world, "g2r3");
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND * 7);
        let is_back = |it: &World| it.arrivals().is_some_and(|it| !it.recoveries.is_empty());
        assert_eq!(world.run_until(SECOND * 100, is_back), Ok(true));
        let it = world.arrivals().unwrap().recoveries.remove(0);
        assert_eq!((it.groups.len(), it.workers, &it.last.host[..]), (1, 4, world.name(node)));
        assert_eq!(it.last.slow_in, "its process to start");
        assert!((it.last.took_s - 7.0).abs() < 1.5, "{it:?}");
        let row = |label| it.stages.iter().find(|it| it.label == label).unwrap();
        // Its mates have kept their processes.
        assert!(row("warmed up").half_s == 0.0 && row("warmed up").last_s > 7.0, "{it:?}");
        assert!(row("has the state").last_s <= row("admitted").last_s, "{it:?}");
        assert!((it.uses.iter().map(|it| it.mean_s).sum::<f64>() - it.took_s).abs() < 1e-6);
    }
}
