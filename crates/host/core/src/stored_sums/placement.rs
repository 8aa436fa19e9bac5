//! Which hosts of a lane store which stripe of a round's sum.
//!
//! After the exchange every participant holds the whole sum, so storing two copies needs no network
//! traffic. Each stripe goes to a pair of hosts, and no host is in more than one pair. All hosts of
//! the lane compute the same pairs from the round and the lane.
//!
//! A disk that has failed is in no pair. In its lane every host without a pair writes a further copy, so
//! that a single round shows which disks work, and a failed one shows when it has recovered.

use spareline_protocol::{Chunk, DomainId, MachineId, Rank};

/// A sync costs about as much as writing this many bytes, so smaller stripes only add syncs.
const STRIPE_BYTES_MIN: usize = 1 << 20;

/// How many stripes a sum should have, if there are enough hosts for them.
pub fn stripes_wanted(sum_bytes: usize, hosts: usize, link_mbit: u64) -> usize {
    // In a replay the two holders of a stripe send it to every host. On a capped link there must
    // be enough holders to do that in about a tenth of a second.
    let pair_bytes = usize::try_from(link_mbit.saturating_mul(25_000)).unwrap_or(usize::MAX);
    let for_links = (sum_bytes * hosts).checked_div(pair_bytes).unwrap_or(0);
    (sum_bytes / STRIPE_BYTES_MIN).max(for_links).max(1)
}

/// The stripe that the participant `me` stores, if any, and whether it also sends that to a keeper.
/// `places` has the domain and the machine of each participant, and hosts are chosen in turn from the
/// participant `first` on. `has_failed` says whose disks to avoid.
pub fn stripe_of(
    me: usize,
    places: &[(DomainId, MachineId)],
    has_failed: impl Fn(usize) -> bool,
    first: usize,
    wanted: usize,
    rank: Rank,
) -> Option<(Chunk, bool)> {
    let (mut pairs, mut unpaired) = (Vec::new(), Vec::<usize>::new());
    let in_turn = (0..places.len()).map(|nth| (first + nth) % places.len());
    let (failed, sound): (Vec<_>, Vec<_>) = in_turn.partition(|&host| has_failed(host));
    let hosts = if sound.is_empty() { &failed } else { &sound };
    let has_domains = hosts.iter().any(|&host| places[host].0 != places[hosts[0]].0);
    let has_machines = hosts.iter().any(|&host| places[host].1 != places[hosts[0]].1);
    let are_apart = |a: usize, b: usize| match has_domains {
        true => places[a].0 != places[b].0,
        false => places[a].1 != places[b].1 || !has_machines,
    };
    for &host in hosts {
        // All unpaired hosts are in one place, or two of them would have been paired.
        match unpaired.pop_if(|other| are_apart(*other, host)) {
            Some(other) => pairs.push([other, host]),
            None => unpaired.push(host),
        }
    }
    // A single group has only one host in the lane.
    if pairs.is_empty() {
        pairs.push([hosts[0]; 2]);
    }
    pairs.truncate(wanted);
    let stripe = |index: usize| Chunk { index: index as u32, of: pairs.len() as u32 };
    let Some(index) = pairs.iter().position(|pair| pair.contains(&me)) else {
        return (!failed.is_empty()).then(|| (stripe(me % pairs.len()), false));
    };
    // A machine's ranks mostly have the same pairs, and its keepers are its own next ranks. So the two
    // hosts take turns by rank, or one of their machines would get all of those copies.
    let [a, b] = pairs[index];
    let sender = if rank.0.is_multiple_of(2) { a.max(b) } else { a.min(b) };
    Some((stripe(index), sender == me))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn a_small_sum_has_one_stripe_unless_links_are_slow() {
        assert_eq!(stripes_wanted(500_000, 48, 0), 1);
        assert_eq!(stripes_wanted(500_000, 48, 100), 9);
        assert_eq!(stripes_wanted(64 << 20, 4, 0), 64);
    }

    #[test]
    fn hosts_of_one_machine_share_the_stripes() {
        let stripe = |me| {
            stripe_of(me, &[(DomainId(0), MachineId(0)); 4], |_| false, 0, 2, Rank(0))
                .map(|(it, _)| (it.index, it.of))
        };
        assert_eq!([0, 1, 2, 3].map(stripe), [(0, 2), (0, 2), (1, 2), (1, 2)].map(Some));
    }

    #[test]
    fn each_stripe_has_one_sender_and_no_machine_of_eight_ranks_keeps_over_five_copies() {
        let places = Vec::from_iter((0..48).map(|it| (DomainId(it), MachineId(it))));
        let mut kept = [[0; 64]; 48];
        for rank in 0..512 {
            let stripe =
                |me| stripe_of(me, &places, |_| false, rank * 48 / 512, 24, Rank(rank as u32));
            let senders = Vec::from_iter((0..48).filter(|&me| stripe(me).unwrap().1));
            assert_eq!(senders.len(), 24);
            senders.into_iter().for_each(|group| kept[group][(rank + 1) % 512 / 8] += 1);
        }
        assert!(kept.as_flattened().iter().all(|&copies| copies <= 5));
    }

    proptest! {
        #[test]
        fn every_stripe_has_two_hosts_in_different_domains_and_on_different_machines(
            machines in vec(0..8u32, 1..12), machines_per_domain in 1..=8u32,
            first in 0..12usize, wanted in 1..8usize,
        ) {
            let place = |&machine| (DomainId(machine / machines_per_domain), MachineId(machine));
            let places: Vec<_> = machines.iter().map(place).collect();
            let stripes: Vec<_> =
                (0..places.len()).map(|me| stripe_of(me, &places, |_| false, first, wanted, Rank(0)).map(|it| it.0)).collect();
            let of = stripes.iter().flatten().next().unwrap().of;
            for index in 0..of {
                let hosts = stripes.iter().zip(&places).filter(|it| *it.0 == Some(Chunk { index, of }));
                let pair: Vec<_> = hosts.map(|it| it.1).collect();
                prop_assert_eq!(pair.len(), places.len().min(2));
                prop_assert!(places.iter().all(|it| it.0 == places[0].0) || pair[0].0 != pair[1].0);
                prop_assert!(places.iter().all(|it| it.1 == places[0].1) || pair[0].1 != pair[1].1);
            }
        }
    }
}
