use std::collections::BTreeMap;

use proptest::{collection::vec, prelude::*, sample::select};
use spareline_protocol::{GroupId, Zones};

use super::*;

/// A sum is written out, as in `((0 1) 2)`, so that two are equal only if their order is.
fn sum_of(terms: Vec<String>) -> String {
    if let [only] = &terms[..] { only.clone() } else { format!("({})", terms.join(" ")) }
}

/// What one process gets that adds zone by zone.
fn expected(gradients: &[(usize, Vec<&str>)], depth: usize) -> String {
    if depth == 3 {
        return sum_of(gradients.iter().map(|(number, _)| number.to_string()).collect());
    }
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    gradients.iter().for_each(|it| zones.entry(it.1.get(depth)).or_default().push(it.clone()));
    sum_of(zones.values().map(|it| expected(it, depth + 1)).collect())
}

/// What each rank receives, if each sends these values in pieces of these lengths.
fn all_to_all(sends: &[(Vec<String>, &[usize], &[usize])]) -> Vec<Vec<String>> {
    let mut received = vec![Vec::new(); sends.len()];
    for (from, (values, sent, _)) in sends.iter().enumerate() {
        let mut values = values.iter().cloned();
        for (to, &length) in sent.iter().enumerate() {
            assert_eq!(sends[to].2[from], length);
            received[to].extend((0..length).map(|_| values.next().unwrap()));
        }
        assert_eq!(values.next(), None);
    }
    received
}

fn add(order: &[Order], row: &impl Fn(usize) -> String) -> String {
    let term = |it: &Order| match it {
        Order::Row(nth) => row(*nth),
        Order::Sum(terms) => add(terms, row),
    };
    sum_of(order.iter().map(term).collect())
}

/// Runs the exchange of a portion. Each value also names its place, which must not get mixed up.
fn exchange(allotment: &Allotment, floats: usize, room_floats: usize) -> Vec<Vec<String>> {
    let ranks = 0..allotment.hosts();
    let stages = Vec::from_iter(ranks.clone().map(|rank| allotment.stages(rank, floats)));
    let mut sources = vec![Vec::new(); ranks.len()];
    for (gradient, &worker) in allotment.workers().iter().enumerate() {
        sources[worker].push(Vec::from_iter((0..floats).map(|at| format!("{at}:{gradient}"))));
    }
    for (nth, of_first) in stages[0].iter().enumerate() {
        let mut rows = vec![Vec::new(); ranks.len()];
        for turn in 0..of_first.turns.len() {
            let send = |rank: usize| {
                let (sent, received) = &stages[rank][nth].turns[turn];
                (sources[rank].get(turn).cloned().unwrap_or_default(), &sent[..], &received[..])
            };
            let received = all_to_all(&Vec::from_iter(ranks.clone().map(send)));
            rows.iter_mut().zip(received).for_each(|(rows, it)| rows.extend(it));
        }
        for rank in ranks.clone() {
            let Stage { added, order, .. } = &stages[rank][nth];
            assert!(rows[rank].len() <= room_floats);
            let at = |at: usize| {
                let row = |row| &rows[rank][row * added.len() + at - added.start];
                let term = |it: usize| row(it).strip_prefix(&format!("{at}:")).unwrap().to_owned();
                format!("{at}:{}", add(order, &term))
            };
            let sum = (!order.is_empty()).then(|| added.clone().map(at).collect());
            sources[rank] = Vec::from_iter(sum);
        }
    }
    all_gather(&stages, sources.into_iter().map(|mut it| it.remove(0)).collect(), room_floats)
}

fn all_gather(
    stages: &[Vec<Stage>],
    mut held: Vec<Vec<String>>,
    room_floats: usize,
) -> Vec<Vec<String>> {
    let ranks = 0..stages.len();
    for nth in (0..stages[0].len()).rev() {
        let send = |rank: usize| {
            let Stage { shared, gathered, .. } = &stages[rank][nth];
            assert!(shared.iter().sum::<usize>() <= room_floats);
            let copies = held[rank].iter().cycle().take(shared.iter().sum()).cloned();
            (copies.collect(), &shared[..], &gathered[..])
        };
        held = all_to_all(&Vec::from_iter(ranks.clone().map(send)));
    }
    held
}

const ZONES: &[&str] = &["", "a", "a/1", "a/1/x", "a/1/y", "a/2", "b/1", "b/2", "c"];

proptest! {
    #[test]
    fn every_host_gets_the_sum_of_the_zones_whoever_computes_and_adds(
        mut hosts in vec(select(ZONES), 1..14),
        strays in vec((0..14usize, select(ZONES)), 0..3),
        workers in vec(proptest::option::weighted(0.8, 0..14usize), 14),
        has_stand_ins: bool, units in 1..20usize, room_units in 16..40usize,
    ) {
        hosts.sort_unstable();
        let worker = |(rank, (&zone, by)): (usize, (&&'static str, &Option<usize>))| {
            by.map(|by| (if has_stand_ins { by } else { rank }, zone))
        };
        let gradients = hosts.iter().zip(&workers).enumerate().filter_map(worker).chain(strays);
        let gradients = Vec::from_iter(gradients.rev().map(|(by, zone)| (by % hosts.len(), zone)));
        prop_assume!(!gradients.is_empty());
        let allotment = Allotment::new(&hosts, &gradients);
        let floats = allotment.floats_max(8 * room_units).min(8 * units);
        prop_assert!(floats > 0);
        let paths = gradients.iter().map(|(_, zone)| Vec::from_iter(zone.split('/')));
        let sum = expected(&Vec::from_iter(paths.enumerate()), 0);
        let whole = Vec::from_iter((0..floats).map(|at| format!("{at}:{sum}")));
        prop_assert_eq!(exchange(&allotment, floats, 8 * room_units), vec![whole; hosts.len()]);

        let ranks = 0..hosts.len();
        let message = |rank: usize| vec![rank.to_string(); (rank + units) % 3];
        let messages = Vec::from_iter(ranks.clone().map(message));
        let lengths = Vec::from_iter(messages.iter().map(Vec::len));
        let relays = Vec::from_iter(ranks.clone().map(|rank| allotment.relays(rank, &lengths)));
        let all = vec![messages.concat(); hosts.len()];
        prop_assert_eq!(all_gather(&relays, messages, usize::MAX), all);

        for rank in ranks {
            let partners = allotment.partners(rank);
            prop_assert!(partners.iter().all(|&it| allotment.partners(it).contains(&rank)));
            for stage in allotment.stages(rank, floats).iter().chain(&relays[rank]) {
                let turns = stage.turns.iter().flat_map(|(sent, received)| [sent, received]);
                for lengths in turns.chain([&stage.shared, &stage.gathered]) {
                    let used = (0..hosts.len()).filter(|&it| it != rank && lengths[it] > 0);
                    prop_assert!(Vec::from_iter(used).iter().all(|it| partners.contains(it)));
                }
            }
        }
    }

    #[test]
    fn an_uplink_carries_under_two_gradients_however_uneven_the_zones(
        sizes in vec(1..20usize, 2..9),
    ) {
        const FLOATS: usize = 1 << 20;
        let names = Vec::from_iter((0..sizes.len()).map(|it| it.to_string()));
        let hosts = names.iter().zip(&sizes).flat_map(|(name, &size)| vec![name.as_str(); size]);
        let hosts = Vec::from_iter(hosts);
        let allotment = Allotment::new(&hosts, &Vec::from_iter(hosts.iter().copied().enumerate()));
        let mut left = BTreeMap::<_, usize>::new();
        for (rank, zone) in hosts.iter().enumerate() {
            for Stage { turns, shared, .. } in allotment.stages(rank, FLOATS) {
                let sent = turns[0].0.iter().zip(&hosts).chain(shared.iter().zip(&hosts));
                *left.entry(zone).or_default() +=
                    sent.filter(|(_, to)| *to != zone).map(|it| it.0).sum::<usize>();
            }
        }
        prop_assert!(left.values().all(|&floats| floats < 2 * FLOATS), "{left:?}");
    }
}

#[test]
fn without_zones_each_host_adds_one_range_of_all_gradients_in_ascending_order() {
    let allotment = Allotment::new(&[""; 3], &[(0, ""), (1, ""), (2, "")]);
    let stage = Stage {
        held: 0..64,
        added: 48..64,
        turns: vec![(vec![24, 24, 16], vec![16; 3])],
        order: (0..3).map(Order::Row).collect(),
        shared: vec![16; 3],
        gathered: vec![24, 24, 16],
    };
    assert_eq!(allotment.stages(2, 64), [stage]);
}

#[test]
fn the_loss_of_one_host_brings_no_partner_that_was_not_foreseen() {
    let pods = Vec::from_iter((0..48).map(|it| format!("pod{}", it / 6)));
    let teams = Zones::in_teams((0..192).map(|it| (GroupId(it), "")));
    let teams = Vec::from_iter((0..192).map(|it| teams.of(GroupId(it)).to_owned()));
    let uneven = ["e/1", "e/1", "e/2", "w/1", "w/1", "w/1", "x"].map(str::to_owned).to_vec();
    for (zones, most) in [(pods, 35), (teams, 50), (uneven, 6)] {
        let among = |ranks: &[usize]| {
            let hosts = Vec::from_iter(ranks.iter().map(|&it| zones[it].as_str()));
            Allotment::new(&hosts, &Vec::from_iter(hosts.iter().copied().enumerate()))
        };
        let all = Vec::from_iter(0..zones.len());
        let whole = among(&all);
        let foreseen = Vec::from_iter(all.iter().map(|&it| whole.partners_through_a_loss(it)));
        for (rank, partners) in foreseen.iter().enumerate() {
            assert!(partners.iter().all(|&it| foreseen[it].contains(&rank)));
        }
        for lost in (0..=zones.len()).step_by(1 + zones.len() / 50) {
            let left = Vec::from_iter(all.iter().copied().filter(|&it| it != lost));
            let smaller = among(&left);
            for (nth, &rank) in left.iter().enumerate() {
                assert!(smaller.partners(nth).iter().all(|&it| foreseen[rank].contains(&left[it])));
            }
        }
        assert!(foreseen.iter().all(|it| it.len() <= most));
    }
}

#[test]
fn no_host_of_a_large_run_has_more_than_a_few_dozen_partners() {
    for (groups, absent, most) in
        [(48, 0, 19), (48, 1, 22), (192, 2, 34), (480, 0, 38), (480, 5, 48)]
    {
        let zones = Zones::in_teams((0..groups).map(|it| (GroupId(it), "")));
        let present = (0..groups).filter(|it| it % 83 != 7 || it / 83 >= absent).map(GroupId);
        let hosts = Vec::from_iter(zones.sorted(present).into_iter().map(|it| zones.of(it)));
        let allotment = Allotment::new(&hosts, &Vec::from_iter(hosts.iter().copied().enumerate()));
        let partners = (0..hosts.len()).map(|rank| allotment.partners(rank).len()).max();
        assert!(partners <= Some(most), "{partners:?} among {groups}, with {absent} absent");
    }
}
