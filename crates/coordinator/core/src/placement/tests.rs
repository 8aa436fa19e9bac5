use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use spareline_protocol::{DomainId, GroupId, GroupSet, MachineId, PlacementHint, Rank, RunSpec};

use super::*;

fn spec(groups: u32, hosts_per_group: u32, hosts_per_domain: u32, borrow_spares: bool) -> RunSpec {
    RunSpec { groups, hosts_per_group, hosts_per_domain, borrow_spares, ..RunSpec::default() }
}

fn slot(text: &str) -> Slot {
    text.parse().unwrap()
}

fn spare(host: u32, domain: u32) -> Spare {
    let (host, domain, machine) = (HostId(host), DomainId(domain), MachineId(host));
    Spare {
        host,
        domain,
        machine,
        placement_hint: PlacementHint::Any,
        holds: None,
        failure_count: 0,
    }
}

fn empty(spec: &RunSpec, spares: Vec<Spare>, starting_up: bool) -> Occupancy<'_> {
    let assigned_slots = vec![None; spec.slot_count()];
    Occupancy {
        spec,
        hosts_per_block: 1,
        assigned_slots,
        spares,
        zones: Vec::new(),
        training: GroupSet::default(),
        starting_up,
    }
}

/// Host i has slot i, and each segment is a domain. Groups without a failed host train.
fn running<'a>(spec: &'a RunSpec, failed: &[&str], spares: Vec<Spare>) -> Occupancy<'a> {
    let mut occupancy = empty(spec, spares, false);
    occupancy.training = spec.group_ids().collect();
    for (i, at) in (0..).zip(spec.slots()) {
        let mut health = Health::Healthy;
        if failed.iter().any(|&text| slot(text) == at) {
            health = Health::Failed;
            occupancy.training.remove(at.group);
        }
        let (host, domain) = (HostId(i), DomainId(i / spec.hosts_per_domain));
        occupancy.assigned_slots[i as usize] =
            Some(Occupant { host, domain, machine: MachineId(i), health });
    }
    occupancy
}

fn told(occupancy: &Occupancy) -> Vec<String> {
    let mut moves = occupancy.fill();
    moves.sort_by_key(|to| to.slot);
    moves.iter().map(|to| format!("{} {}", to.host, to.slot)).collect()
}

fn apply(occupancy: &mut Occupancy, moves: &[Move]) {
    let mut idle: BTreeMap<_, _> =
        occupancy.spares.iter().map(|&spare| (spare.host, spare)).collect();
    for &Move { host, slot } in moves {
        let (domain, machine) =
            idle.remove(&host).map(|spare| (spare.domain, spare.machine)).unwrap_or_else(|| {
                let occupant = occupancy
                    .assigned_slots
                    .iter_mut()
                    .find(|occupant| occupant.is_some_and(|s| s.host == host));
                let assigned = occupant.unwrap().take().unwrap();
                assert_eq!(assigned.health, Health::Healthy, "only sound hosts move");
                (assigned.domain, assigned.machine)
            });
        let occupant = &mut occupancy.assigned_slots[occupancy.spec.slot_index(slot)];
        let former = occupant.replace(Occupant { host, domain, machine, health: Health::Healthy });
        if let Some(former) = former.filter(|former| former.health != Health::Failed) {
            assert_eq!(former.health, Health::Healthy, "a doubtful host keeps its slot");
            let freed = Spare {
                holds: Some(slot.rank),
                machine: former.machine,
                ..spare(former.host.0, former.domain.0)
            };
            idle.insert(former.host, freed);
        }
    }
    occupancy.spares = idle.into_values().collect();
}

/// Fills until nothing moves, and says how many calls had moves.
fn settle(occupancy: &mut Occupancy) -> usize {
    for calls in 0..=occupancy.spec.groups as usize + 1 {
        let moves = occupancy.fill();
        if moves.is_empty() {
            return calls;
        }
        apply(occupancy, &moves);
    }
    panic!("placement does not come to rest");
}

fn whole_groups(occupancy: &Occupancy) -> usize {
    let whole =
        |&group: &GroupId| occupancy.spec.members(group).all(|slot| !occupancy.is_open(slot));
    occupancy.spec.group_ids().filter(whole).count()
}

fn segments_keep_to_one_domain(occupancy: &Occupancy) -> bool {
    occupancy.assigned_slots.chunks(occupancy.segment_size()).all(|segment| {
        let live = segment.iter().flatten().filter(|assigned| assigned.health != Health::Failed);
        live.map(|assigned| assigned.domain).collect::<BTreeSet<_>>().len() <= 1
    })
}

#[test]
fn a_loan_never_takes_a_spare_that_its_own_domain_needs() {
    let spec = spec(3, 2, 2, true);
    let occupancy = running(&spec, &["g0r0", "g1r0"], vec![spare(10, 1), spare(11, 2)]);
    assert_eq!(told(&occupancy), ["h11 g0r0", "h10 g1r0"]);
}

#[test]
fn prefers_the_state_then_few_failures_then_the_domain_with_most_spares() {
    let spec = spec(2, 2, 2, true);
    let mut spares = vec![
        Spare { holds: Some(Rank(1)), failure_count: 2, ..spare(10, 5) },
        Spare { failure_count: 1, ..spare(11, 6) },
        spare(12, 6),
        spare(13, 4),
    ];
    for best in [10, 12, 13, 11] {
        let occupancy = running(&spec, &["g0r1"], spares.clone());
        assert_eq!(told(&occupancy), [format!("h{best} g0r1")]);
        assert_eq!(occupancy.replacements(slot("g0r1"))[0].host, HostId(best));
        spares.retain(|spare| spare.host != HostId(best));
    }
}

#[test]
fn few_spares_go_to_the_group_that_needs_fewest() {
    let spec = spec(3, 4, 4, true);
    let occupancy = running(&spec, &["g0r0", "g0r1", "g1r3"], vec![spare(20, 0)]);
    assert_eq!(told(&occupancy), ["h20 g1r3"]);
    assert!(running(&spec, &["g0r0", "g0r1"], vec![spare(20, 0)]).fill().is_empty());
}

#[test]
fn without_spares_one_broken_group_completes_the_others() {
    let spec = spec(4, 4, 2, true);
    let occupancy = running(&spec, &["g0r0", "g1r1", "g2r2"], Vec::new());
    assert_eq!(told(&occupancy), ["h8 g0r0", "h9 g1r1"]);
}

#[test]
fn a_replacement_is_borrowed_only_if_allowed() {
    let spec = spec(2, 2, 2, false);
    let occupancy = running(&spec, &[], vec![spare(10, 1)]);
    assert_eq!(occupancy.replacements(slot("g0r0")), []);
    assert_eq!(occupancy.replacements(slot("g1r0"))[0].host, HostId(10));
}

#[test]
fn eight_broken_domains_cost_one_group_and_nobody_changes_rank() {
    let spec = spec(9, 16, 2, false);
    let failed = ["g0r0", "g1r2", "g2r4", "g3r6", "g4r8", "g5r10", "g6r12", "g7r14"];
    let mut occupancy = running(&spec, &failed, Vec::new());
    assert!(occupancy.fill().iter().all(|to| to.host.0 % 16 == to.slot.rank.0));
    assert_eq!(settle(&mut occupancy), 1);
    assert_eq!(whole_groups(&occupancy), 8);
}

#[test]
fn a_segment_is_rebuilt_in_a_domain_with_enough_free_hosts() {
    let spec = spec(2, 2, 2, false);
    let occupancy = running(&spec, &["g0r0"], vec![spare(10, 1), spare(11, 7), spare(12, 7)]);
    assert_eq!(told(&occupancy), ["h11 g0r0", "h12 g0r1"]);
}

#[test]
fn the_last_copy_of_a_slice_is_not_repacked_away() {
    let spec = spec(2, 2, 2, false);
    let occupancy = running(&spec, &["g0r0", "g1r1"], vec![spare(11, 7), spare(12, 7)]);
    assert!(occupancy.fill().is_empty());
}

#[test]
fn placement_hints_count_only_while_starting_up() {
    let spec = spec(1, 2, 2, true);
    let spares = vec![
        Spare { placement_hint: PlacementHint::Spare, ..spare(0, 0) },
        Spare { placement_hint: PlacementHint::Slot(slot("g0r1")), ..spare(1, 0) },
    ];
    let mut occupancy = empty(&spec, spares, true);
    assert_eq!(told(&occupancy), ["h1 g0r1"]);
    settle(&mut occupancy);
    occupancy.starting_up = false;
    assert_eq!(told(&occupancy), ["h0 g0r0"]);
}

#[test]
fn ten_times_the_reference_cluster_is_assigned_in_one_call() {
    let spec = spec(480, 64, 8, true);
    for (hosts_per_domain, starting_up) in [(9, true), (34_560, true), (9, false), (1, false)] {
        let spares = (0..34_560).map(|host| spare(host, host / hosts_per_domain)).collect();
        let mut occupancy = empty(&spec, spares, starting_up);
        assert_eq!((settle(&mut occupancy), whole_groups(&occupancy)), (1, 480));
        assert!(hosts_per_domain == 1 || segments_keep_to_one_domain(&occupancy));
    }
}

/// The same hosts on machines of this many, which their ranks must share in blocks of `block`.
fn on_machines(mut occupancy: Occupancy, hosts: u32, block: u32) -> Occupancy {
    occupancy.hosts_per_block = block;
    for it in occupancy.assigned_slots.iter_mut().flatten() {
        it.machine = MachineId(it.host.0 / hosts);
    }
    occupancy.spares.iter_mut().for_each(|it| it.machine = MachineId(it.host.0 / hosts));
    occupancy
}

fn blocks_keep_to_one_machine(occupancy: &Occupancy) -> bool {
    occupancy.assigned_slots.chunks(occupancy.hosts_per_block as usize).all(|block| {
        block.iter().flatten().map(|it| it.machine).collect::<BTreeSet<_>>().len() <= 1
    })
}

#[test]
fn a_rank_is_replaced_on_its_own_machine_or_else_its_block_moves() {
    let spec = spec(3, 2, 2, true);
    let with = |spares: &[u32]| {
        let spares = spares.iter().map(|&host| spare(host, host / 4)).collect();
        on_machines(running(&spec, &["g2r0"], spares), 4, 2)
    };
    assert_eq!(told(&with(&[7, 8, 9])), ["h7 g2r0"]);
    assert_eq!(told(&with(&[8, 9])), ["h8 g2r0", "h9 g2r1"]);
    assert_eq!(with(&[8, 9]).replacements(slot("g0r1")).len(), 2);
    assert_eq!(with(&[8, 12]).fill(), []);
}

/// 48 groups of 512 with a spare machine in each domain. The first `dead` hosts have failed.
fn reference_cluster(spec: &RunSpec, dead: u32, block: u32) -> Occupancy<'_> {
    let spares = (0..3072).map(|nth| spare(24_576 + nth, nth / 8));
    let mut occupancy = running(spec, &[], spares.filter(|it| it.domain.0 >= dead / 64).collect());
    occupancy.training.remove(GroupId(0));
    spec.slots().take(dead as usize).for_each(|slot| occupancy.fail(slot));
    on_machines(occupancy, 8, block)
}

#[test]
fn a_dead_domain_of_the_reference_cluster_borrows_eight_whole_machines() {
    let spec = spec(48, 512, 64, true);
    let mut occupancy = reference_cluster(&spec, 64, 8);
    assert_eq!(occupancy.fill().len(), 64);
    assert_eq!((settle(&mut occupancy), whole_groups(&occupancy)), (1, 48));
    assert!(blocks_keep_to_one_machine(&occupancy));
}

#[test]
#[ignore = "a measurement"]
fn time_the_reference_cluster() {
    let spec = spec(48, 512, 64, true);
    for (dead, block) in [(1, 1), (1, 8), (64, 1), (64, 8)] {
        let occupancy = reference_cluster(&spec, dead, block);
        let time = |_| {
            let began = std::time::Instant::now();
            std::hint::black_box(occupancy.fill());
            began.elapsed()
        };
        let mut times: Vec<_> = (0..101).map(time).collect();
        times.sort();
        println!("{dead} dead, blocks of {block}: {:?}", times[50]);
    }
}

/// A floor at any moment of a run. A `tidy` one has no doubt, and each segment in one domain.
#[derive(Clone, Debug)]
struct Moment {
    spec: RunSpec,
    assigned_slots: Vec<Option<Occupant>>,
    spares: Vec<Spare>,
    paused: bool,
}

impl Moment {
    fn occupancy(&self) -> Occupancy<'_> {
        let mut occupancy = empty(&self.spec, self.spares.clone(), false);
        occupancy.assigned_slots.clone_from(&self.assigned_slots);
        let fit =
            |&group: &GroupId| self.spec.members(group).all(|s| occupancy.healthy(s).is_some());
        occupancy.training = self.spec.group_ids().filter(fit).filter(|_| !self.paused).collect();
        occupancy
    }
}

fn moments(tidy: bool) -> impl Strategy<Value = Moment> {
    let shape = (1..6u32, 1..4u32, 1..4u32, any::<bool>(), 1..16u32);
    let assigned_slots = prop::collection::vec((0..16u32, 0..24u32), 45);
    let spares = prop::collection::vec((0..8u32, 0..12u32, 0..3u32), 0..8);
    (shape, assigned_slots, spares, any::<bool>()).prop_map(
        move |(shape, assigned_slots, spares, paused)| {
            let (groups, segments, size, borrow, domains) = shape;
            let spec = spec(groups, segments * size, size, borrow);
            let occupant = |(i, (fate, stray)): (u32, (u32, u32))| {
                let health = match fate {
                    0 => return None,
                    1..4 => Health::Failed,
                    4 if !tidy => Health::Suspect,
                    _ => Health::Healthy,
                };
                let domain = if tidy || stray >= 4 { i / size % domains } else { stray };
                Some(Occupant {
                    host: HostId(i),
                    domain: DomainId(domain),
                    machine: MachineId(i),
                    health,
                })
            };
            let idle = |(host, (domain, rank, failure_count))| {
                let holds = (rank < spec.hosts_per_group).then_some(Rank(rank));
                Spare { holds, failure_count, ..spare(host, domain) }
            };
            let assigned_slots =
                (0..).zip(assigned_slots).take(spec.slot_count()).map(occupant).collect();
            Moment { assigned_slots, spares: (100..).zip(spares).map(idle).collect(), spec, paused }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn moves_do_no_harm_and_come_to_rest(moment in moments(false), starting_up: bool) {
        let before = Occupancy { starting_up, ..moment.occupancy() };
        let moves = before.fill();
        prop_assert_eq!(moves.iter().map(|to| to.host).collect::<BTreeSet<_>>().len(), moves.len());
        prop_assert_eq!(moves.iter().map(|to| to.slot).collect::<BTreeSet<_>>().len(), moves.len());

        let mut after = Occupancy { starting_up, ..moment.occupancy() };
        after.spares.reverse();
        prop_assert_eq!(after.fill(), &moves[..], "the order of the spares must not matter");
        apply(&mut after, &moves);
        for slot in before.training.iter().flat_map(|group| moment.spec.members(group)) {
            prop_assert_eq!(before.occupant(slot), after.occupant(slot));
        }
        prop_assert!(starting_up || moves.is_empty() || whole_groups(&after) > whole_groups(&before));
        for rank in moment.spec.ranks() {
            let lane: Vec<_> = moment.spec.lane(rank).filter_map(|s| before.healthy(s)).collect();
            let leaves = |assigned: &Occupant| {
                moves.iter().any(|to| to.host == assigned.host && to.slot.rank != rank)
            };
            prop_assert!(lane.is_empty() || !lane.iter().all(leaves), "{rank} lost its hosts");
        }
        settle(&mut after);
    }

    #[test]
    fn completes_as_many_groups_as_the_hosts_allow(moment in moments(true)) {
        let mut occupancy = moment.occupancy();
        let spec = &moment.spec;
        let healthy = spec.slots().filter_map(|slot| occupancy.healthy(slot)).map(|assigned| assigned.domain);
        let mut live = BTreeMap::<_, usize>::new();
        for domain in healthy.chain(occupancy.spares.iter().map(|spare| spare.domain)) {
            *live.entry(domain).or_default() += 1;
        }
        let size = if spec.borrow_spares { 1 } else { occupancy.segment_size() };
        let usable: usize = live.values().map(|hosts| hosts / size * size).sum();
        let most = (usable / spec.hosts_per_group as usize).min(spec.groups as usize);
        // Without one whole group, repacking may have to hold back for the sake of a lane.
        let unhindered = spec.borrow_spares || whole_groups(&occupancy) > 0;

        prop_assert!(settle(&mut occupancy) <= 1 || !unhindered);
        prop_assert!(whole_groups(&occupancy) == most || !unhindered);
        prop_assert!(spec.borrow_spares || segments_keep_to_one_domain(&occupancy));
    }

    /// Each machine has `hosts` hosts, and each domain has two machines.
    #[test]
    fn machine_blocks_stay_together_and_every_usable_machine_is_used(
        (groups, blocks, size, extra) in (1..5u32, 1..4u32, 2..4u32, 0..5u32),
        (machines, borrow_spares) in (1..14u32, any::<bool>()),
        deaths in prop::collection::vec(prop::collection::vec(0..100u32, 1..4), 0..6),
    ) {
        let (spec, hosts) = (spec(groups, blocks * size, size, borrow_spares), size + extra);
        let spares = (0..machines * hosts).map(|host| spare(host, host / hosts / 2)).collect();
        let mut occupancy = on_machines(empty(&spec, spares, true), hosts, size);
        let mut alive: BTreeSet<_> = (0..machines * hosts).collect();
        settle(&mut occupancy);
        occupancy.starting_up = false;
        for dead in deaths {
            alive.retain(|host| !dead.contains(host));
            occupancy.spares.retain(|it| alive.contains(&it.host.0));
            for it in occupancy.assigned_slots.iter_mut().flatten() {
                if !alive.contains(&it.host.0) {
                    it.health = Health::Failed;
                }
            }
            let is_whole = |&it: &GroupId| spec.members(it).all(|at| !occupancy.is_open(at));
            occupancy.training = spec.group_ids().filter(is_whole).collect();
            let before = occupancy.assigned_slots.clone();
            settle(&mut occupancy);

            prop_assert!(blocks_keep_to_one_machine(&occupancy));
            for slot in occupancy.training.iter().flat_map(|group| spec.members(group)) {
                prop_assert_eq!(occupancy.occupant(slot), before[spec.slot_index(slot)]);
            }
            let on = |machine| alive.iter().filter(|&host| host / hosts == machine).count() as u32;
            let most = (0..machines).map(|it| on(it) / size).sum::<u32>() / blocks;
            let unhindered = borrow_spares || !occupancy.training.is_empty();
            prop_assert!(whole_groups(&occupancy) as u32 == most.min(groups) || !unhindered);
        }
    }

    #[test]
    fn domains_get_whole_segments_in_any_order_of_arrival(
        arrivals in Just((0..24).collect::<Vec<u32>>()).prop_shuffle(),
    ) {
        let spec = spec(3, 6, 3, true);
        let mut occupancy = empty(&spec, Vec::new(), true);
        for host in arrivals {
            occupancy.spares.push(spare(host, host / 4));
            settle(&mut occupancy);
        }
        prop_assert_eq!(whole_groups(&occupancy), 3);
        prop_assert!(segments_keep_to_one_domain(&occupancy));
    }
}

/// Whether a host is suspect may depend on its group's first rank, which relays for it. The only
/// host of that rank would otherwise be moved to and fro.
#[test]
fn a_group_with_a_suspect_host_takes_no_host_from_another_group() {
    let spec = spec(2, 3, 3, true);
    let mut occupancy = running(&spec, &["g0r0", "g1r1", "g1r2"], vec![spare(9, 0)]);
    occupancy.assigned_slots[1].as_mut().unwrap().health = Health::Suspect;
    assert_eq!(told(&occupancy), ["h9 g0r0"]);
}

/// The start would otherwise wait for further hosts, although all have come.
#[test]
fn a_host_that_has_failed_before_gets_its_slot_at_the_start_if_the_others_asked_to_be_spares() {
    let spec = spec(1, 1, 1, true);
    let placement_hint = PlacementHint::Slot(slot("g0r0"));
    let spares = vec![
        Spare { placement_hint, failure_count: FAILURES_TOLERATED_MAX, ..spare(0, 0) },
        Spare { placement_hint: PlacementHint::Spare, ..spare(1, 0) },
    ];
    assert_eq!(empty(&spec, spares, true).without_unreliable_spares().fill().len(), 1);
}

fn zones_of_groups<'a>(occupancy: &Occupancy<'a>) -> Vec<BTreeSet<&'a str>> {
    let groups = occupancy.assigned_slots.chunks(occupancy.spec.hosts_per_group as usize);
    groups
        .map(|it| it.iter().flatten().map(|it| occupancy.zones[it.host.index()]).collect())
        .collect()
}

#[test]
fn a_slot_takes_a_spare_of_its_pod_then_of_its_site_then_any() {
    let spec = spec(2, 2, 1, true);
    for (last, expected) in [(6, 6), (5, 5), (4, 4)] {
        let spares = || (4..=last).map(|host| spare(host, host)).collect();
        let zones = vec!["w/1", "w/1", "e/1", "e/1", "e/1", "w/2", "w/1"];
        let broken = Occupancy { zones: zones.clone(), ..running(&spec, &["g0r1"], spares()) };
        let whole = Occupancy { zones, ..running(&spec, &[], spares()) };
        let expected = [Move { host: HostId(expected), slot: slot("g0r1") }];
        assert_eq!(broken.fill(), expected);
        assert_eq!(whole.replacements(slot("g0r1")), expected);
    }
}

#[test]
fn a_group_that_spans_zones_keeps_each_segment_in_its_domain() {
    let spec = spec(1, 6, 2, true);
    let spares = || vec![spare(6, 0), spare(7, 2)];
    let zones = vec!["a", "a", "a", "a", "b", "b", "a", "b"];
    let broken = Occupancy { zones: zones.clone(), ..running(&spec, &["g0r5"], spares()) };
    let whole = Occupancy { zones, ..running(&spec, &[], spares()) };
    assert_eq!(told(&broken), ["h7 g0r5"]);
    assert_eq!(whole.replacements(slot("g0r5")), broken.fill());
}

#[test]
fn a_group_that_has_lost_every_host_stays_in_its_zone_or_moves_whole() {
    let spec = spec(2, 2, 1, true);
    for (zones, expected) in [(["a", "a", "w", "w"], "w"), (["a", "w", "e", "e"], "e")] {
        let spares = (4..8).map(|host| spare(host, host)).collect();
        let mut occupancy = running(&spec, &["g0r0", "g0r1"], spares);
        occupancy.zones = [["w", "w", "e", "e"], zones].concat();
        settle(&mut occupancy);
        assert_eq!(zones_of_groups(&occupancy)[0], [expected].into());
    }
}

proptest! {
    /// Each pod has hosts for two groups and a half, and they arrive in any order.
    #[test]
    fn no_group_spans_zones_at_the_start(
        order in Just(Vec::from_iter(0..30u32)).prop_shuffle(),
        segment in 1..=2u32,
        block in 1..=2u32,
    ) {
        let spec = spec(6, 4, segment.max(block), true);
        let mut occupancy = Occupancy { hosts_per_block: block, ..empty(&spec, Vec::new(), true) };
        occupancy.zones = (0..30).map(|host| ["a", "b", "c"][host / 10]).collect();
        for host in order {
            occupancy.spares.push(Spare { machine: MachineId(host / 2), ..spare(host, host / 2) });
            settle(&mut occupancy);
        }
        prop_assert_eq!(whole_groups(&occupancy), 6);
        prop_assert!(zones_of_groups(&occupancy).iter().all(|it| it.len() == 1));
    }

    /// Two pods have hosts for three groups, and the last block has only one.
    #[test]
    fn consecutive_groups_of_a_constant_batch_start_in_one_zone(
        order in Just(Vec::from_iter(0..18u32)).prop_shuffle(),
    ) {
        let spec = RunSpec { groups_per_zone: 2, ..spec(7, 2, 1, true) };
        let mut occupancy = empty(&spec, Vec::new(), true);
        occupancy.zones = [["a"; 6].as_slice(), &["b"; 6], &["c"; 4], &["d"; 2]].concat();
        for host in order {
            occupancy.spares.push(spare(host, host));
            settle(&mut occupancy);
        }
        prop_assert_eq!(whole_groups(&occupancy), 7);
        prop_assert!(zones_of_groups(&occupancy).chunks(2).all(|it| it.first() == it.last()));
    }

    #[test]
    fn zones_cost_no_group(zones in prop::collection::vec(0..4usize, 0..20)) {
        let spec = spec(4, 4, 1, true);
        let spares = (0..zones.len() as u32).map(|host| spare(host, host)).collect();
        let mut occupancy = empty(&spec, spares, true);
        occupancy.zones = zones.iter().map(|&it| ["", "a/1", "a/2", "b"][it]).collect();
        settle(&mut occupancy);
        occupancy.starting_up = false;
        settle(&mut occupancy);
        prop_assert_eq!(whole_groups(&occupancy), (zones.len() / 4).min(4));
    }
}

#[test]
fn loans_end_once_a_domain_can_hold_the_whole_segment() {
    let spec = spec(2, 3, 3, true);
    let mut occupancy = running(&spec, &["g0r1", "g0r2"], vec![spare(6, 2), spare(7, 3)]);
    settle(&mut occupancy);
    occupancy.training = spec.group_ids().collect();
    occupancy.spares = vec![spare(1, 0), Spare { failure_count: 2, ..spare(2, 0) }];
    assert_eq!(occupancy.homecomings(), []);
    occupancy.spares[1].failure_count = 1;
    let moves = occupancy.homecomings();
    apply(&mut occupancy, &moves);
    assert!(moves.len() == 2 && segments_keep_to_one_domain(&occupancy));
    assert_eq!(occupancy.homecomings(), []);
}

#[test]
fn a_host_from_another_zone_makes_way_for_one_of_its_groups_zone() {
    let spec = spec(1, 3, 1, false);
    let mut occupancy = running(&spec, &[], vec![spare(3, 3), spare(4, 4)]);
    occupancy.zones = vec!["a", "b", "a", "c", "a"];
    let moves = occupancy.homecomings();
    assert_eq!(moves, [Move { host: HostId(4), slot: slot("g0r1") }]);
    apply(&mut occupancy, &moves);
    assert_eq!(occupancy.homecomings(), []);
}
