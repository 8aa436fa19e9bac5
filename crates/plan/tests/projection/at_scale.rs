//! What only a large run meets: pods and sites, slow machines, short delays and stalled disks.

use spareline_plan::{
    Fault, Kind, Loss, Plan, Policy, Preset, ProcessGroups, Projection, Source, StepParts, Target,
};

use crate::{assert_near, crash, project, small};

fn plan_with(mut plan: Plan, keys: &str) -> Plan {
    keys.split_whitespace().for_each(|assignment| plan.set(assignment).unwrap());
    plan
}

/// The reference cluster with a gradient of 4 GB.
fn parts(keys: &str) -> StepParts {
    let base = "cluster.state_gb=8192 cluster.gradient_fraction=0.25 overhead.report_s=0 \
                overhead.slower_exchange_fraction=0";
    plan_with(Plan::default(), &format!("{base} {keys}")).step_parts()
}

fn fault(kind: Kind, for_s: f64) -> Fault {
    Fault { kind, ..crash(10.0, Target::Slot("g1r2".parse().unwrap()), for_s) }
}

/// The seconds of the small run that Spareline loses, and the best rival.
fn lost_s(keys: &str, fault: Fault) -> [f64; 2] {
    let plan = plan_with(small(), &format!("swap.save_s=1e-12 {keys}"));
    let projection = Projection::new(plan, &[fault]).unwrap();
    [projection.share_of_plain, projection.rival_share_range[1]].map(|kept| (1.0 - kept) * 1000.0)
}

#[test]
fn a_pods_uplink_carries_every_block_without_zones_and_one_partial_sum_with_them() {
    // One bucket leaves nothing to hide. An uplink has 100 GB/s for each lane, and a host 50.
    let wait_s = |keys| {
        parts(&format!("overhead.bucket_gb=4 network.pod_oversubscription=3 {keys}")).exchange_s
    };
    let plain_s = 2.0 * 47.0 / 48.0 * 4.0 / 50.0;
    assert_near(wait_s("network.zones=false"), 10.5 * 4.0 / 100.0 - plain_s, 1e-9);
    assert_near(wait_s(""), 2.0 * 5.0 / 6.0 * 4.0 / 50.0 + 1.75 * 4.0 / 100.0 - plain_s, 1e-9);
    assert_eq!(wait_s("cluster.global_batch=constant"), wait_s(""));
    let in_sites = "cluster.global_batch=constant network.sites=2";
    assert_eq!(wait_s(in_sites), wait_s("network.zones=false network.sites=2"));
    assert_near(wait_s("network.groups_per_pod=0"), 0.0, 1e-9);
}

#[test]
fn each_stage_of_each_bucket_waits_for_the_other_site_unless_stages_are_sparse() {
    let wait_s = |keys| {
        let sites = "network.sites=2 network.site_round_trip_s=0.01 network.site_gbit=1e12";
        let quick = "cluster.link_gbit=1e12 cluster.step_s=1e-9 overhead.bucket_gb=0.5";
        parts(&format!("{sites} {quick} {keys}")).exchange_s
    };
    // Plain PyTorch waits for one round trip, and the report and the vote take two.
    let in_turn_s = |keys| wait_s(format!("overhead.overlapping_stages=false {keys}"));
    assert_near(in_turn_s("overhead.sparse_stages=false"), (8.0 * 3.0 + 1.0) * 0.01, 1e-6);
    assert_near(in_turn_s("overhead.sparse_stages=true"), (8.0 + 1.0) * 0.01, 1e-6);
    assert_near(wait_s("overhead.overlapping_stages=true".into()), (4.5 + 1.0) * 0.01, 1e-6);
}

#[test]
fn stages_that_overlap_take_as_long_as_the_busiest_link_and_leave_more_for_after_the_pass() {
    let wait_s = |keys| {
        let shape = "overhead.bucket_gb=0.1 network.pod_oversubscription=7.5";
        parts(&format!("{shape} overhead.overlapping_stages=true {keys}")).exchange_s
    };
    let plain_s = 1.75 * 4.0 / 40.0;
    assert_near(wait_s("cluster.step_s=1e-9"), 0.0, 1e-9);
    assert_near(wait_s("cluster.step_s=100"), (2.5 - 1.0) * plain_s / 40.0, 1e-9);
}

#[test]
fn a_stalled_disk_delays_a_commit_only_together_with_its_pair() {
    let wait_s = |keys| parts(&format!("overhead.sync_s=0 {keys}")).stored_sum_s;
    assert_near(wait_s(""), 0.25 * 1536e-6, 1e-6);
    assert_near(wait_s("cluster.stored_sums=sync"), 0.25 * (1.0 - f64::exp(-3.072)), 1e-4);
    assert_near(wait_s("cluster.stored_sums=trailing"), 0.0, 1e-9);
}

#[test]
fn a_step_waits_for_its_slowest_host() {
    let host_s = |keys| parts(&format!("overhead.host_s=0.02 {keys}")).host_s;
    // The largest of n exponential times has the n-th harmonic number as its mean.
    let harmonic: f64 = (1..=24_576).map(|n| 1.0 / f64::from(n)).sum();
    assert_near(host_s("overhead.host_spread_s=0.01"), 0.02 + 0.01 * (harmonic - 1.0), 1e-4);
    assert_near(host_s("overhead.host_spread_s=0"), 0.02, 1e-9);
}

#[test]
fn proxies_forgo_the_fast_kernels_and_native_groups_restart_after_a_fault() {
    let passes_s = |mode| {
        let kernels = "cluster.fast_kernels_fraction=0.3 cluster.host_bound_fraction=0";
        parts(&format!("{kernels} cluster.process_groups={mode}")).passes_s
    };
    assert_eq!(["proxy", "native"].map(passes_s), [1.5, 0.0]);

    let group_out_s = |keys| 4.0 * lost_s(keys, fault(Kind::Crash, 500.0))[0];
    assert_near(group_out_s("cluster.process_groups=native") - group_out_s(""), 60.0, 1e-3);
    assert_near(group_out_s("costs.warmup_passes=8") - group_out_s(""), 8.0, 1e-3);
}

#[test]
fn the_rest_of_the_pass_hides_none_of_a_reconnect() {
    let stall_s = |keys: &str| {
        let projection = Projection::new(plan_with(small(), keys), &[fault(Kind::Crash, 500.0)]);
        let losses = projection.unwrap().outcomes.remove(0).spareline.losses;
        1000.0 * losses.get(&Loss::Stalls).unwrap_or(&0.0)
    };
    assert_near(stall_s("cluster.step_s=100 costs.reconnect_s=4"), 4.0, 1e-6);
    let standing = "costs.reconnect_s=4 costs.reconnect_fraction=0.25";
    assert_near(stall_s(&format!("cluster.step_s=100 {standing}")), 1.0, 1e-6);
    // A hang shows only when the others have sent their buckets.
    let hang_s = |keys| lost_s(keys, fault(Kind::Hang, 500.0))[0];
    assert!(hang_s(standing) > hang_s("costs.reconnect_s=0") + 2.0);
    assert_near(hang_s(standing), hang_s("costs.reconnect_s=4"), 1e-6);
}

#[test]
fn a_short_delay_costs_the_rival_its_length_and_spareline_an_eviction_if_it_is_over_the_limit() {
    let lost =
        |keys, by_s| lost_s(&format!("costs.reconnect_s=4 {keys}"), fault(Kind::Delay, by_s));
    lost("", 0.4).into_iter().for_each(|lost_s| assert_near(lost_s, 0.4, 1e-3));

    // The limit is half a step. The group is back while the others still connect.
    let [spareline_s, rival_s] = lost("", 1.5);
    assert_near(spareline_s, 0.5 + 4.0, 1e-3);
    assert_near(rival_s, 1.5, 1e-3);
    assert_near(lost("costs.weighs_evictions=true", 1.5)[0], 1.5, 1e-3);
}

#[test]
fn a_slow_machine_is_swapped_once_it_has_cost_as_much_as_the_swap() {
    let lost = |keys, for_s| lost_s(keys, fault(Kind::Slow { factor: 1.2 }, for_s));
    let [kept_s, rival_s] = lost("costs.swaps_slow_hosts=false", 600.0);
    assert_near(kept_s, 100.0, 1e-3);
    assert_near(rival_s, 2.0 * 20.0, 1e-3);
    assert_near(lost("", 60.0)[1], 10.0, 1e-3);

    // A group that is out for 38 s and two steps costs the run of four groups 10 s.
    let swapped_s = lost("costs.swaps_slow_hosts=true cluster.spare_warmup_s=38", 600.0)[0];
    assert_near(swapped_s, 2.0 * 10.0, 1e-3);
    let barely = fault(Kind::Slow { factor: 1.02 }, 510.0);
    assert_near(lost_s("costs.swaps_slow_hosts=true", barely)[0], 10.0, 1e-3);
}

#[test]
fn a_replay_loads_each_gradient_from_the_log() {
    // A gradient of 0.19 GB arrives in a tenth of a step, and the checkpoint is ten steps old.
    let sizes = "cluster.state_gb=3.04 cluster.gradient_fraction=0.25 cluster.disk_gb_s=1e12";
    let replay_s = |mode| {
        let plan = plan_with(small(), &format!("{sizes} cluster.stored_sums={mode}"));
        Projection::new(plan, &[]).unwrap().restore.from_disks.replay_s
    };
    assert_near(replay_s("auto"), 1.0, 1e-6);
    assert_near(replay_s("off"), 10.0, 1e-6);
}

#[test]
fn the_model_agrees_with_real_machines_on_one_site_and_warns_where_it_does_not() {
    let machines = Plan::parse(include_str!("many_machines.toml")).unwrap();
    let projected = |keys| project(plan_with(machines.clone(), keys));
    assert!((0.938..0.975).contains(&projected("").share_of_plain));
    assert_near(projected("network.sites=2 network.zones=false").share_of_plain, 0.42, 0.03);
    assert!(projected("network.sites=2").warnings.iter().any(|it| it.contains("two real sites")));
}

#[test]
fn each_preset_names_its_sources_and_warns_of_wear_beyond_the_rating() {
    use Preset::*;
    for (preset, wears_out) in
        [(Kestrel, false), (ShortSteps, true), (ManyGroups, false), (Experts, true)]
    {
        let plan = Plan { days: 0.01, ..preset.plan() };
        assert_eq!(Plan::parse(&plan.to_toml()).unwrap(), plan);
        let projection = project(plan);
        assert!(projection.inputs.iter().all(|input| input.basis != "set by the plan"));
        assert_eq!(projection.to_string().contains("warning: the gradient log"), wears_out);
        assert_eq!(projection.to_html().contains("Warning"), wears_out);
    }
}

#[test]
fn a_file_changes_only_the_keys_of_its_preset_that_it_names() {
    let text = "preset = 'experts'\ndays = 0.01\ncluster.state_gb = 9000";
    let projection = project(Plan::parse(text).unwrap());
    assert_eq!(projection.plan.cluster.process_groups, ProcessGroups::Native);
    assert_eq!(projection.policy, Policy::Repack);
    let input = |key| projection.inputs.iter().find(|input| input.key == key).unwrap();
    let changed = input("cluster.state_gb");
    assert_eq!(
        (changed.value, changed.source, changed.basis),
        (9e3, Source::Assumed, "set by the plan")
    );
    assert_eq!(input("cluster.step_s").value, 2.6);
}

#[test]
fn a_bad_assignment_is_refused_by_name() {
    for (assignment, name) in [
        ("cluster.step_s", "step_s"),
        ("cluster.steps=1", "steps"),
        ("cluster.step_s=long", "step_s"),
        ("preset=experts", "preset"),
        ("network.sites=0", "sites"),
        ("network.sites=49", "sites"),
        ("network.pod_oversubscription=0.5", "pod_oversubscription"),
    ] {
        let mut plan = Plan::default();
        let refusal = plan.set(assignment).and_then(|()| plan.validate()).unwrap_err();
        assert!(refusal.cause.contains(name), "{refusal}");
    }
}
