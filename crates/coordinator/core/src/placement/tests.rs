use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use spareline_protocol::GroupId;

use super::*;

fn spec(groups: u32, hosts_per_group: u32, hosts_per_domain: u32, borrow_spares: bool) -> RunSpec {
    RunSpec { groups, hosts_per_group, hosts_per_domain, borrow_spares, ..RunSpec::default() }
}

fn slot(text: &str) -> Slot {
    text.parse().unwrap()
}

fn spare(host: u32, domain: u32) -> Spare {
    let (host, domain) = (HostId(host), DomainId(domain));
    Spare { host, domain, placement_hint: PlacementHint::Any, holds: None, failure_count: 0 }
}

fn empty(spec: &RunSpec, spares: Vec<Spare>, gathering: bool) -> Floor<'_> {
    let assigned_slots = vec![None; spec.slot_count()];
    Floor { spec, assigned_slots, spares, training: GroupSet::default(), gathering }
}

/// Host i has slot i, and each block is a domain. Groups without a failed host train.
fn running<'a>(spec: &'a RunSpec, failed: &[&str], spares: Vec<Spare>) -> Floor<'a> {
    let mut floor = empty(spec, spares, false);
    floor.training = spec.group_ids().collect();
    for (i, at) in (0..).zip(spec.slots()) {
        let mut health = Health::Sound;
        if failed.iter().any(|&text| slot(text) == at) {
            health = Health::Failed;
            floor.training.remove(at.group);
        }
        let (host, domain) = (HostId(i), DomainId(i / spec.hosts_per_domain));
        floor.assigned_slots[i as usize] = Some(Occupant { host, domain, health });
    }
    floor
}

fn told(floor: &Floor) -> Vec<String> {
    let mut moves = floor.fill();
    moves.sort_by_key(|to| to.slot);
    moves.iter().map(|to| format!("{} {}", to.host, to.slot)).collect()
}

fn apply(floor: &mut Floor, moves: &[Move]) {
    let mut idle: BTreeMap<_, _> = floor.spares.iter().map(|&spare| (spare.host, spare)).collect();
    for &Move { host, slot } in moves {
        let domain = idle.remove(&host).map(|spare| spare.domain).unwrap_or_else(|| {
            let assignment = floor
                .assigned_slots
                .iter_mut()
                .find(|assignment| assignment.is_some_and(|s| s.host == host));
            let assigned = assignment.unwrap().take().unwrap();
            assert_eq!(assigned.health, Health::Sound, "only sound hosts move");
            assigned.domain
        });
        let assignment = &mut floor.assigned_slots[floor.spec.slot_index(slot)];
        let former = assignment.replace(Occupant { host, domain, health: Health::Sound });
        if let Some(former) = former.filter(|former| former.health != Health::Failed) {
            assert_eq!(former.health, Health::Sound, "a doubtful host keeps its slot");
            let freed = Spare { holds: Some(slot.rank), ..spare(former.host.0, former.domain.0) };
            idle.insert(former.host, freed);
        }
    }
    floor.spares = idle.into_values().collect();
}

/// Fills until nothing moves, and says how many calls had moves.
fn settle(floor: &mut Floor) -> usize {
    for calls in 0..=floor.spec.groups as usize + 1 {
        let moves = floor.fill();
        if moves.is_empty() {
            return calls;
        }
        apply(floor, &moves);
    }
    panic!("placement does not come to rest");
}

fn whole_groups(floor: &Floor) -> usize {
    let whole = |&group: &GroupId| floor.spec.members(group).all(|slot| !floor.is_open(slot));
    floor.spec.group_ids().filter(whole).count()
}

fn blocks_keep_to_one_domain(floor: &Floor) -> bool {
    floor.assigned_slots.chunks(floor.block_size()).all(|block| {
        let live = block.iter().flatten().filter(|assigned| assigned.health != Health::Failed);
        live.map(|assigned| assigned.domain).collect::<BTreeSet<_>>().len() <= 1
    })
}

#[test]
fn a_loan_never_takes_a_spare_that_its_own_domain_needs() {
    let spec = spec(3, 2, 2, true);
    let floor = running(&spec, &["g0r0", "g1r0"], vec![spare(10, 1), spare(11, 2)]);
    assert_eq!(told(&floor), ["h11 g0r0", "h10 g1r0"]);
}

#[test]
fn prefers_the_state_then_few_strikes_then_a_rich_domain() {
    let spec = spec(2, 2, 2, true);
    let mut spares = vec![
        Spare { holds: Some(Rank(1)), failure_count: 2, ..spare(10, 5) },
        Spare { failure_count: 1, ..spare(11, 6) },
        spare(12, 6),
        spare(13, 4),
    ];
    for best in [10, 12, 13, 11] {
        let floor = running(&spec, &["g0r1"], spares.clone());
        assert_eq!(told(&floor), [format!("h{best} g0r1")]);
        assert_eq!(floor.replacement(slot("g0r1")), Some(HostId(best)));
        spares.retain(|spare| spare.host != HostId(best));
    }
}

#[test]
fn few_spares_go_to_the_group_that_needs_fewest() {
    let spec = spec(3, 4, 4, true);
    let floor = running(&spec, &["g0r0", "g0r1", "g1r3"], vec![spare(20, 0)]);
    assert_eq!(told(&floor), ["h20 g1r3"]);
    assert!(running(&spec, &["g0r0", "g0r1"], vec![spare(20, 0)]).fill().is_empty());
}

#[test]
fn without_spares_one_broken_group_completes_the_others() {
    let spec = spec(4, 4, 2, true);
    let floor = running(&spec, &["g0r0", "g1r1", "g2r2"], Vec::new());
    assert_eq!(told(&floor), ["h8 g0r0", "h9 g1r1"]);
}

#[test]
fn a_replacement_is_borrowed_only_if_allowed() {
    let spec = spec(2, 2, 2, false);
    let floor = running(&spec, &[], vec![spare(10, 1)]);
    assert_eq!(floor.replacement(slot("g0r0")), None);
    assert_eq!(floor.replacement(slot("g1r0")), Some(HostId(10)));
}

#[test]
fn eight_broken_domains_cost_one_group_and_nobody_changes_rank() {
    let spec = spec(9, 16, 2, false);
    let failed = ["g0r0", "g1r2", "g2r4", "g3r6", "g4r8", "g5r10", "g6r12", "g7r14"];
    let mut floor = running(&spec, &failed, Vec::new());
    assert!(floor.fill().iter().all(|to| to.host.0 % 16 == to.slot.rank.0));
    assert_eq!(settle(&mut floor), 1);
    assert_eq!(whole_groups(&floor), 8);
}

#[test]
fn a_block_is_rebuilt_in_a_domain_with_enough_free_hosts() {
    let spec = spec(2, 2, 2, false);
    let floor = running(&spec, &["g0r0"], vec![spare(10, 1), spare(11, 7), spare(12, 7)]);
    assert_eq!(told(&floor), ["h11 g0r0", "h12 g0r1"]);
}

#[test]
fn the_last_copy_of_a_slice_is_not_repacked_away() {
    let spec = spec(2, 2, 2, false);
    let floor = running(&spec, &["g0r0", "g1r1"], vec![spare(11, 7), spare(12, 7)]);
    assert!(floor.fill().is_empty());
}

#[test]
fn placement_hints_count_only_while_gathering() {
    let spec = spec(1, 2, 2, true);
    let spares = vec![
        Spare { placement_hint: PlacementHint::Spare, ..spare(0, 0) },
        Spare { placement_hint: PlacementHint::Slot(slot("g0r1")), ..spare(1, 0) },
    ];
    let mut floor = empty(&spec, spares, true);
    assert_eq!(told(&floor), ["h1 g0r1"]);
    settle(&mut floor);
    floor.gathering = false;
    assert_eq!(told(&floor), ["h0 g0r0"]);
}

#[test]
fn ten_times_kestrel_is_assigned_in_one_call() {
    let spec = spec(480, 64, 8, true);
    for (hosts_per_domain, gathering) in [(9, true), (34_560, true), (9, false), (1, false)] {
        let spares = (0..34_560).map(|host| spare(host, host / hosts_per_domain)).collect();
        let mut floor = empty(&spec, spares, gathering);
        assert_eq!((settle(&mut floor), whole_groups(&floor)), (1, 480));
        assert!(hosts_per_domain == 1 || blocks_keep_to_one_domain(&floor));
    }
}

/// A floor at any moment of a run. A `tidy` one has no doubt, and each block in one domain.
#[derive(Clone, Debug)]
struct Moment {
    spec: RunSpec,
    assigned_slots: Vec<Option<Occupant>>,
    spares: Vec<Spare>,
    paused: bool,
}

impl Moment {
    fn floor(&self) -> Floor<'_> {
        let mut floor = empty(&self.spec, self.spares.clone(), false);
        floor.assigned_slots.clone_from(&self.assigned_slots);
        let fit = |&group: &GroupId| self.spec.members(group).all(|s| floor.sound(s).is_some());
        floor.training = self.spec.group_ids().filter(fit).filter(|_| !self.paused).collect();
        floor
    }
}

fn moments(tidy: bool) -> impl Strategy<Value = Moment> {
    let shape = (1..6u32, 1..4u32, 1..4u32, any::<bool>(), 1..16u32);
    let assigned_slots = prop::collection::vec((0..16u32, 0..24u32), 45);
    let spares = prop::collection::vec((0..8u32, 0..12u32, 0..3u32), 0..8);
    (shape, assigned_slots, spares, any::<bool>()).prop_map(
        move |(shape, assigned_slots, spares, paused)| {
            let (groups, blocks, size, borrow, domains) = shape;
            let spec = spec(groups, blocks * size, size, borrow);
            let assignment = |(i, (fate, stray)): (u32, (u32, u32))| {
                let health = match fate {
                    0 => return None,
                    1..4 => Health::Failed,
                    4 if !tidy => Health::Doubtful,
                    _ => Health::Sound,
                };
                let domain = if tidy || stray >= 4 { i / size % domains } else { stray };
                Some(Occupant { host: HostId(i), domain: DomainId(domain), health })
            };
            let idle = |(host, (domain, rank, failure_count))| {
                let holds = (rank < spec.hosts_per_group).then_some(Rank(rank));
                Spare { holds, failure_count, ..spare(host, domain) }
            };
            let assigned_slots =
                (0..).zip(assigned_slots).take(spec.slot_count()).map(assignment).collect();
            Moment { assigned_slots, spares: (100..).zip(spares).map(idle).collect(), spec, paused }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn moves_do_no_harm_and_come_to_rest(moment in moments(false), gathering: bool) {
        let before = Floor { gathering, ..moment.floor() };
        let moves = before.fill();
        prop_assert_eq!(moves.iter().map(|to| to.host).collect::<BTreeSet<_>>().len(), moves.len());
        prop_assert_eq!(moves.iter().map(|to| to.slot).collect::<BTreeSet<_>>().len(), moves.len());

        let mut after = Floor { gathering, ..moment.floor() };
        after.spares.reverse();
        prop_assert_eq!(after.fill(), &moves[..], "the order of the spares must not matter");
        apply(&mut after, &moves);
        for slot in before.training.iter().flat_map(|group| moment.spec.members(group)) {
            prop_assert_eq!(before.occupant(slot), after.occupant(slot));
        }
        prop_assert!(gathering || moves.is_empty() || whole_groups(&after) > whole_groups(&before));
        for rank in moment.spec.ranks() {
            let lane: Vec<_> = moment.spec.lane(rank).filter_map(|s| before.sound(s)).collect();
            let leaves = |assigned: &Occupant| {
                moves.iter().any(|to| to.host == assigned.host && to.slot.rank != rank)
            };
            prop_assert!(lane.is_empty() || !lane.iter().all(leaves), "{rank} lost its hosts");
        }
        settle(&mut after);
    }

    #[test]
    fn completes_as_many_groups_as_the_hosts_allow(moment in moments(true)) {
        let mut floor = moment.floor();
        let spec = &moment.spec;
        let sound = spec.slots().filter_map(|slot| floor.sound(slot)).map(|assigned| assigned.domain);
        let mut live = BTreeMap::<_, usize>::new();
        for domain in sound.chain(floor.spares.iter().map(|spare| spare.domain)) {
            *live.entry(domain).or_default() += 1;
        }
        let size = if spec.borrow_spares { 1 } else { floor.block_size() };
        let usable: usize = live.values().map(|hosts| hosts / size * size).sum();
        let most = (usable / spec.hosts_per_group as usize).min(spec.groups as usize);
        // Without one whole group, repacking may have to hold back for the sake of a lane.
        let unhindered = spec.borrow_spares || whole_groups(&floor) > 0;

        prop_assert!(settle(&mut floor) <= 1 || !unhindered);
        prop_assert!(whole_groups(&floor) == most || !unhindered);
        prop_assert!(spec.borrow_spares || blocks_keep_to_one_domain(&floor));
    }

    #[test]
    fn domains_get_whole_blocks_in_any_order_of_arrival(
        arrivals in Just((0..24).collect::<Vec<u32>>()).prop_shuffle(),
    ) {
        let spec = spec(3, 6, 3, true);
        let mut floor = empty(&spec, Vec::new(), true);
        for host in arrivals {
            floor.spares.push(spare(host, host / 4));
            settle(&mut floor);
        }
        prop_assert_eq!(whole_groups(&floor), 3);
        prop_assert!(blocks_keep_to_one_domain(&floor));
    }
}
