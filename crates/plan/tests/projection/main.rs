//! The planner against sums that can be done by hand, and against bad input.

mod at_scale;

use proptest::prelude::*;
use spareline_plan::{
    Fault, Kind, Loss, Overhead, Plan, Policy, Projection, Source, Target, Trace,
};
use spareline_protocol::GlobalBatch;
use spareline_protocol::{DomainId, Rank};

const DAY_S: f64 = 86_400.0;

/// Four groups of two domains of two hosts, for 1,000 steps. Bytes take no time to move.
fn small() -> Plan {
    let text = "
        cluster = { groups = 4, hosts_per_group = 4, hosts_per_domain = 2, min_groups = 2, \
                    spares_per_domain = 1, hosts_per_machine = 1, hosts_per_block = 1, \
                    state_gb = 1e-9, step_s = 1, spare_warmup_s = 0, borrowed_link_s = 0, \
                    checkpoint_every_steps = 10, stored_sums = 'off', \
                    coordinators = 3, process_groups = 'proxy' }
        costs = { rejoin_steps = 2, reconnect_s = 0, rendezvous_s = 0, transfer_fraction = 0, \
                  check_steps = 0, warmup_passes = 0, reconnect_fraction = 1, \
                  connects_beside_pass = false, \
                  weighs_evictions = false, swaps_slow_hosts = false }";
    Plan { days: 1000.0 / DAY_S, overhead: Overhead::of(0.0), ..Plan::parse(text).unwrap() }
}

fn crash(at_s: f64, target: Target, for_s: f64) -> Fault {
    Fault { at_s, kind: Kind::Crash, targets: vec![target], for_s, awaits_save: false }
}

fn project(plan: Plan) -> Projection {
    let faults = plan.draw_faults().unwrap();
    Projection::new(plan, &faults).unwrap()
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value - expected).abs() <= tolerance, "{value} is not {expected} ± {tolerance}");
}

fn trace_json(events: &[(&str, f64, &str)]) -> Vec<u8> {
    let event = |&(node, day, edge): &(&str, f64, &str)| serde_json::json!({"node_id": node, "event_time": day, "event_type": format!("fault_{edge}")});
    serde_json::to_vec(&events.iter().map(event).collect::<Vec<_>>()).unwrap()
}

#[test]
fn a_crash_with_a_spare_costs_its_group_the_steps_to_rejoin() {
    let faults = [crash(10.0, Target::Slot("g1r2".parse().unwrap()), 100.0)];
    let projection = Projection::new(small(), &faults).unwrap();
    assert_near(projection.share_of_plain, 1.0 - 2.0 / 4.0 / 1000.0, 1e-8);
    assert_eq!(projection.outcome(Policy::Borrow).spares_min, 7);
}

#[test]
fn a_transfer_costs_its_group_a_further_step_and_all_groups_a_wait() {
    let [in_chunks, by_transfer] = [0.0, 1.0].map(|fraction| {
        let (mut plan, slot) = (small(), Target::Slot("g1r2".parse().unwrap()));
        (plan.costs.transfer_fraction, plan.costs.reconnect_s) = (fraction, 0.5);
        Projection::new(plan, &[crash(10.0, slot, 100.0)]).unwrap().share_of_plain
    });
    assert_near(in_chunks - by_transfer, (1.0 / 4.0 + 0.25) / 1000.0, 1e-8);
}

#[test]
fn two_passes_each_hide_a_step_of_a_returning_groups_connect() {
    let [none, short, long] = [0.0, 2.0, 3.0].map(|reconnect_s| {
        let (mut plan, slot) = (small(), Target::Slot("g1r2".parse().unwrap()));
        let costs = &mut plan.costs;
        (costs.transfer_fraction, costs.reconnect_fraction) = (1.0, 0.0);
        (costs.reconnect_s, costs.connects_beside_pass) = (reconnect_s, true);
        Projection::new(plan, &[crash(10.5, slot, 100.0)]).unwrap().share_of_plain
    });
    assert_near(none - short, 0.0, 1e-8);
    assert_near(none - long, 2.0 * 0.5 / 1000.0, 1e-8);
}

#[test]
fn two_lost_domains_cost_no_group_one_group_or_two() {
    let faults = [0, 3].map(|domain| crash(0.0, Target::Domain(DomainId(domain)), f64::INFINITY));
    let projection = Projection::new(small(), &faults).unwrap();
    assert_eq!(Policy::ALL.map(|policy| projection.outcome(policy).groups_at_end), [4, 3, 2]);
    assert_near(projection.outcome(Policy::OwnDomain).spareline.goodput, 0.5, 1e-6);
}

#[test]
fn the_run_pauses_below_quorum_and_restores_a_lost_lane() {
    let mut plan = small();
    plan.cluster.spares_per_domain = 0;
    let projection = Projection::new(plan, &[crash(15.0, Target::Lane(Rank(0)), 100.0)]).unwrap();
    let losses = &projection.outcome(Policy::OwnDomain).spareline.losses;
    assert_near(losses[&Loss::Paused], 0.1, 1e-6);
    assert_near(losses[&Loss::Restores], (60.0 + 5.0) / 1000.0, 1e-6);
}

/// The seconds of the small run that these faults cost, all groups counted.
fn lost_s(faults: &[Fault]) -> f64 {
    (1.0 - Projection::new(small(), faults).unwrap().share_of_plain) * 1000.0
}

#[test]
fn coordinators_cost_nothing_until_a_majority_is_down() {
    let (first, second) =
        (crash(10.0, Target::Coordinator(0), 50.0), crash(20.0, Target::Coordinator(1), 7.0));
    assert_near(lost_s(std::slice::from_ref(&first)), 0.0, 1e-6);
    assert_near(lost_s(&[first, second]), 7.0 + small().costs.gate_s, 1e-6);
}

#[test]
fn a_torn_save_is_replayed_in_full_and_lost_disks_go_back_to_the_store() {
    let torn = Fault { awaits_save: true, ..crash(12.0, Target::Blackout, 0.0) };
    assert_near(lost_s(&[torn]), 60.0 + 10.0, 1e-3);

    // An upload takes 25 s. The first begins with step 10, and the second ends only at 60 s.
    let mut plan = small();
    plan.cluster.store_gb_s = plan.cluster.state_gb / 25.0;
    let targets = vec![Target::AllDisks, Target::Blackout];
    let faults = [Fault { targets, ..crash(55.0, Target::Blackout, 0.0) }];
    let goodput = Projection::new(plan, &faults).unwrap().share_of_plain;
    assert_near((1.0 - goodput) * 1000.0, 60.0 + 25.0 + 45.0, 1e-3);
}

#[test]
fn a_slow_host_is_borne_with_only_while_that_is_cheaper_than_losing_its_group() {
    let slow = |factor| {
        let target = Target::Slot("g1r2".parse().unwrap());
        lost_s(&[Fault { kind: Kind::Slow { factor }, ..crash(10.0, target, 600.0) }])
    };
    assert_near(slow(1.2), 100.0, 1e-3);
    assert!(slow(5.0) < 2.0);
}

#[test]
fn kestrel_agrees_with_queueing_theory_and_with_young() {
    let mut plan = Plan { days: 400.0, overhead: Overhead::of(0.0), ..Plan::default() };
    let faults = &mut plan.faults;
    (faults.domains_per_day, faults.slow_per_day, faults.delays_per_day) = (0.0, 0.0, 0.0);
    plan.cluster.borrowed_link_s = 0.0;
    let projection = project(plan);

    // Faults reach a domain as a Poisson stream, and it is broken while two are under repair.
    let load: f64 = 40.0 / 384.0;
    let sound = (-load).exp() * (1.0 + load);
    assert_near(projection.outcome(Policy::OwnDomain).spareline.goodput, sound.powi(8), 0.006);
    // Little's law: 40 faults a day that last a day each keep 40 machines out of the pool.
    let borrow = projection.outcome(Policy::Borrow);
    let spares = borrow.spares_over_time.iter().sum::<f64>() / borrow.spares_over_time.len() as f64;
    assert_near(spares / 8.0, 384.0 - 40.0, 1.5);
    // Cycles of 720 s of work and 120 s of saving, after a restart of 600 s, every 2,160 s.
    let cycles = f64::exp(-600.0 / 2160.0) / f64::exp_m1(840.0 / 2160.0);
    assert_near(borrow.rollback.goodput, cycles * 720.0 / 2160.0, 0.01);
    // A restart of 120 s, the 10 s of a write and half of 46 s between saves, which cost 0.5 s each.
    let kept = f64::exp(-(120.0 + 10.0 + 23.0) / 2160.0) * (1.0 - 0.5 / 46.5);
    assert_near(borrow.quick_restart.goodput, kept, 0.003);
}

#[test]
fn a_step_pays_its_overhead_and_the_link_of_a_borrowed_block() {
    let mut plan = Plan { overhead: Overhead::of(0.25), ..small() };
    (plan.cluster.borrowed_link_s, plan.costs.rejoin_steps) = (0.75, 0.0);
    assert_near(Projection::new(plan.clone(), &[]).unwrap().share_of_plain, 1.0 / 1.25, 1e-9);

    // The second host that a domain loses is replaced from another domain.
    let faults = [0, 1].map(|nth| crash(500.0, Target::Machine(nth), f64::INFINITY));
    let kept = Projection::new(plan, &faults).unwrap().share_of_plain;
    assert_near(kept, 0.5 / 1.25 + 0.5 / 2.0, 1e-3);
}

#[test]
fn the_parts_of_a_step_follow_from_sizes_links_disks_and_microbatches() {
    let parts = |keys: &str| {
        let text = format!(
            "overhead = {{ report_s = 0, slower_exchange_fraction = 0.5, device_gradients = 10, \
                           sync_s = 0, bucket_gb = 1e-12 }}
             network.groups_per_pod = 0
             faults.disk_stall_fraction = 0
             [cluster]
             state_gb = 8192
             gradient_fraction = 0.25
             {keys}"
        );
        Plan::parse(&text).unwrap().step_parts()
    };
    let on_one_ssd = |keys| parts(&format!("disk_gb_s = 2\n{keys}"));
    // A gradient has 4 GB, and a machine writes 2 GB of sums in a step of 5 s.
    assert_near(parts("memory_gb_s = 2000\nmicrobatches = 4").device_s, 0.024, 1e-9);
    assert_near(
        on_one_ssd("stored_sums = 'sync'\nmicrobatches = 10").stored_sum_s,
        2.0 / 3.0,
        1e-9,
    );
    assert_near(on_one_ssd("stored_sums = 'sync'\nmicrobatches = 1").stored_sum_s, 0.0, 1e-9);
    assert_near(on_one_ssd("microbatches = 20\nlink_gbit = 800").stored_sum_s, 1.0 / 6.0, 1e-9);
    // An exchange of 0.3 s outlasts that backward pass, and so hides more of the write.
    assert_near(
        on_one_ssd("microbatches = 20\nlink_gbit = 313.33333333").stored_sum_s,
        1.0 / 3.0 - 0.3,
        1e-9,
    );
    assert_near(on_one_ssd("stored_sums = 'trailing'").stored_sum_s, 0.0, 1e-9);
    assert_near(parts("disk_gb_s = 0.25\nstored_sums = 'trailing'").stored_sum_s, 3.0, 1e-9);
    assert_near(parts("disk_gb_s = 0.25\nstored_sums = 'off'").stored_sum_s, 0.0, 1e-9);
    assert_near(parts("microbatches = 1").exchange_s, 0.0, 1e-9);
    assert_near(parts("link_gbit = 47").exchange_s, 0.5 * 4.0 / 3.0, 1e-9);

    let measured = Plan::parse("measured = ['overhead.device_s']\noverhead.device_s = 0.5");
    assert_near(measured.unwrap().step_parts().device_s, 0.5, 1e-9);
}

#[test]
fn a_days_writes_count_the_sums_and_the_checkpoints() {
    let mut plan = Plan { days: 0.1, overhead: Overhead::of(0.0), ..Plan::default() };
    let cluster = &mut plan.cluster;
    (cluster.state_gb, cluster.gradient_fraction) = (6144.0, 1.0 / 3.0);
    (cluster.checkpoint_every_steps, cluster.disk_gb) = (10, 3840.0);
    // In each step 2 GB of sums, and in every tenth 4 GB of shards.
    let footprint = project(plan).footprint;
    assert_near(footprint.written_tb_per_day, 2.4 * 17.28, 1e-9);
    assert_near(footprint.drive_writes_per_day, 10.8, 1e-9);
}

#[test]
fn the_check_of_a_returning_group_costs_the_others_only_with_a_constant_batch() {
    let kept = |global_batch, check_steps| {
        let mut plan = small();
        (plan.cluster.global_batch, plan.costs.check_steps) = (global_batch, check_steps);
        Projection::new(plan, &[crash(500.0, Target::AnySlot, 1e9)]).unwrap().share_of_plain
    };
    let cost = |global_batch| kept(global_batch, 0.0) - kept(global_batch, 1.0);
    assert_near(cost(GlobalBatch::Constant), 1e-3, 1e-6);
    assert_near(cost(GlobalBatch::Elastic), 1e-3 / f64::from(small().cluster.groups), 1e-6);
}

#[test]
fn one_accelerator_takes_its_whole_block_out_of_use_and_a_machine_all_of_its_blocks() {
    let spares_used = |hosts_per_block, target| {
        let mut plan = Plan { days: 0.1, ..Plan::default() };
        plan.cluster.hosts_per_block = hosts_per_block;
        let projection = Projection::new(plan, &[crash(1.0, target, f64::INFINITY)]).unwrap();
        projection.plan.cluster.spares() - projection.outcome(Policy::Borrow).spares_min
    };
    assert_eq!([1, 4, 8].map(|block| spares_used(block, Target::AnySlot)), [1, 4, 8]);
    assert_eq!([1, 4, 8].map(|block| spares_used(block, Target::AnyMachine)), [8, 8, 8]);
}

#[test]
fn every_figure_of_a_plan_is_marked_and_one_that_the_user_gives_has_no_range() {
    let text = "days = 1\nmeasured = ['costs.reconnect_s']\n[costs]\nreconnect_s = 2\ngate_s = 9";
    let projection = project(Plan::parse(text).unwrap());
    let input = |key: &str| projection.inputs.iter().find(|input| input.key == key);
    let marks = |key| input(key).map(|input| (input.source, input.range.is_some())).unwrap();
    assert_eq!(marks("costs.reconnect_s"), (Source::Measured, false));
    assert_eq!(marks("costs.gate_s"), (Source::Assumed, false));
    assert_eq!(marks("costs.rendezvous_s"), (Source::Assumed, true));

    let tables = toml::Table::try_from(&projection.plan).unwrap();
    for (name, table) in tables.iter().filter_map(|(name, it)| Some((name, it.as_table()?))) {
        for (key, _) in table.iter().filter(|(_, value)| value.is_float()) {
            assert!(input(&format!("{name}.{key}")).is_some(), "{name}.{key} is not marked");
        }
    }
}

#[test]
fn a_projection_repeats_and_says_what_it_is() {
    let plan = Plan { name: "<b>".into(), days: 3.0, ..Plan::default() };
    assert_eq!(Plan::parse(&plan.to_toml()).unwrap(), plan);
    let (first, second) = (project(plan.clone()), project(plan));
    assert_eq!(first.to_html(), second.to_html());
    assert!(first.to_string().contains("not a measurement"));
    assert!(first.to_html().contains("not a measurement") && !first.to_html().contains("<b>"));
}

#[test]
fn a_trace_is_scaled_to_the_rate_and_keeps_its_repairs() {
    let events = [("a", 1.0, "start"), ("a", 3.0, "end"), ("b", 11.0, "end"), ("b", 11.0, "start")];
    let trace = Trace::parse(&trace_json(&events), 10).unwrap();
    assert_near(trace.faults_per_day(100), 2.0, 1e-9);

    let faults = trace.draw_faults(&Plan::default()).unwrap();
    let of_hosts = faults.iter().filter(|fault| matches!(fault.targets[..], [Target::Machine(_)]));
    assert_near(of_hosts.clone().count() as f64, 40.0 * 42.0, 40.0);
    assert!(of_hosts.clone().all(|fault| [0.0, 2.0 * DAY_S].contains(&fault.for_s)));
}

#[test]
fn bad_input_is_refused_by_name() {
    for (text, name) in [
        ("[cluster]\ngroup = 3", "group"),
        ("[cluster]\ngroups = 3", "min_groups"),
        ("[cluster]\nhosts_per_domain = 0", "hosts_per_domain"),
        ("[cluster]\nstep_s = nan", "step_s"),
        ("[faults]\nrepair_hours = -1", "repair_hours"),
        ("days = 1e9", "faults"),
        ("[cluster]\nhosts_per_block = 3", "hosts_per_block"),
        ("[faults]\nmachine_fraction = 2", "machine_fraction"),
        ("measured = ['step']", "step"),
        ("cluster.microbatches = 0", "microbatches"),
        ("overhead.device_s = -1", "device_s"),
    ] {
        let refusal = Plan::parse(text).and_then(|plan| plan.draw_faults()).unwrap_err();
        assert!(refusal.cause.contains(name), "{refusal}");
    }
    let unbegun = trace_json(&[("a", 0.0, "start"), ("b", 5.0, "end")]);
    assert!(Trace::parse(&unbegun, 2).unwrap_err().cause.contains("never began"));
}

proptest! {
    #[test]
    fn every_second_is_accounted_for(
        seed: u64,
        (groups, blocks, size, spares) in (1..5u32, 1..4u32, 1..4u32, 0..3u32),
        faults_per_day in 0.0..20_000.0,
        state_gb in 0.1..100.0,
    ) {
        let mut plan = Plan { seed, ..small() };
        let cluster = &mut plan.cluster;
        (cluster.groups, cluster.min_groups) = (groups, groups.div_ceil(2));
        (cluster.hosts_per_group, cluster.hosts_per_domain) = (blocks * size, size);
        (cluster.spares_per_domain, cluster.state_gb) = (spares, state_gb);
        (plan.faults.hosts_per_day, plan.faults.domains_per_day) = (faults_per_day, 300.0);
        plan.faults.repair_hours = 0.01;
        (plan.faults.slow_per_day, plan.faults.delays_per_day) = (300.0, faults_per_day);
        (plan.costs.weighs_evictions, plan.costs.swaps_slow_hosts) = (seed & 1 > 0, seed & 2 > 0);
        let projection = project(plan);
        for breakdown in projection.outcomes.iter().flat_map(|o| [&o.spareline, &o.rollback, &o.quick_restart, &o.swap]) {
            let over_time = &breakdown.goodput_over_time;
            assert_near(over_time.iter().sum::<f64>() / over_time.len() as f64, breakdown.goodput, 1e-6);
            prop_assert!(over_time.iter().all(|fraction| (-1e-6..1.0 + 1e-6).contains(fraction)));
        }
        prop_assert!(!projection.to_string().contains("NaN") && !projection.to_html().contains("NaN"));
    }

    #[test]
    fn damaged_files_never_panic(garbage: Vec<u8>, at: prop::sample::Index, byte: u8) {
        let damage = |mut bytes: Vec<u8>| {
            let at = at.index(bytes.len());
            bytes[at] = byte;
            [bytes, garbage.clone()]
        };
        for bytes in damage(small().to_toml().into_bytes()) {
            _ = Plan::parse(&String::from_utf8_lossy(&bytes));
        }
        for bytes in damage(trace_json(&[("a", 1.5, "start"), ("a", 30.25, "end")])) {
            _ = Trace::parse(&bytes, 4).and_then(|trace| trace.draw_faults(&small()));
        }
    }
}

#[test]
fn a_batch_that_does_not_shrink_is_rounded_up_to_whole_batches_or_micro_batches() {
    use spareline_protocol::GlobalBatch::*;
    // Three groups get through 4 batches in 2 passes, or through 16 micro-batches in 6.
    for (mode, goodput) in [(Elastic, 0.75), (Constant, 0.5), (Balanced, 4.0 / 6.0)] {
        let mut plan = small();
        (plan.cluster.global_batch, plan.cluster.microbatches) = (mode, 4);
        plan.cluster.spares_per_domain = 0;
        let fault = crash(0.0, Target::Domain(DomainId(0)), 2000.0);
        let projection = Projection::new(plan, &[fault]).unwrap();
        assert_near(projection.share_of_plain, goodput, 0.002);
    }
}
