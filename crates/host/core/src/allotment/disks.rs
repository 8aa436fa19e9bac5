//! Which hosts of a lane store which stripe of a round's sum.
//!
//! After the exchange every participant holds the whole sum, so storing two copies needs no network
//! traffic. Each stripe goes to a pair of hosts, and no host is in more than one pair. All hosts of
//! the lane compute the same pairs from the round and the lane.
//!
//! A large stripe is cut into two *halves*, each of which is then a stripe with a file of its own. Both
//! hosts write both, but each begins with another half. A commit needs either copy of each half, so it
//! waits for half as many bytes, and a slow disk is still covered by the other.
//!
//! ```text
//! host a   even blocks │ odd blocks
//! host b   odd blocks  │ even blocks
//!                   commit
//! ```
//!
//! A disk that has failed is in no pair. In its lane every host without a pair writes a further copy, so
//! that a single round shows which disks work, and a failed one shows when it has recovered.

use spareline_protocol::{Chunk, DomainId, MachineId, Rank, Slot};

use crate::{blocks::Blocks, task::Layout, view::ClusterView};

/// A sync costs about as much as writing this many bytes, so smaller stripes only add syncs.
const STRIPE_BYTES_MIN: usize = 1 << 20;

/// What one host stores of each sum. It is the same in all rounds of a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskShare {
    pub first: Chunk,
    /// The half that the other host of the pair writes first.
    pub second: Option<Chunk>,
    /// Whether the host also sends `first` to a keeper.
    pub is_sender: bool,
}

impl DiskShare {
    /// `None` if this host takes no part in the round, or stores nothing.
    pub fn of(view: &ClusterView, layout: &Layout, blocks: Blocks) -> Option<Self> {
        let (round, slot, lane) = (&view.round, view.active_slot()?, view.lane());
        let groups = Vec::from_iter(round.participants.iter());
        let place = |at: usize| lane.domains.get(at)?.zip(*lane.machines.get(at)?);
        let places: Vec<_> = groups.iter().map(|it| place(it.index())).collect::<Option<_>>()?;
        let me = groups.iter().position(|&group| group == slot.group)?;
        let sum_bytes = layout.gradient_bytes();
        let wanted = stripes_wanted(sum_bytes, groups.len(), view.spec()?.link_mbit);
        let has_failed =
            |nth: usize| round.failed_disks.contains(Slot { group: groups[nth], ..slot });
        share_of(
            me,
            &pairs(&places, has_failed, blocks.first_served(), wanted),
            sum_bytes,
            slot.rank,
        )
    }
}

/// The hosts of each stripe, by their places among the participants.
struct Pairs {
    hosts: Vec<[usize; 2]>,
    has_failed_disk: bool,
}

/// How many stripes a sum should have, if there are enough hosts for them.
fn stripes_wanted(sum_bytes: usize, hosts: usize, link_mbit: u64) -> usize {
    // In a replay the two holders of a stripe send it to every host. On a capped link there must
    // be enough holders to do that in about a tenth of a second.
    let pair_bytes = usize::try_from(link_mbit.saturating_mul(25_000)).unwrap_or(usize::MAX);
    let for_links = (sum_bytes * hosts).checked_div(pair_bytes).unwrap_or(0);
    (sum_bytes / STRIPE_BYTES_MIN).max(for_links).max(1)
}

/// `places` has the domain and the machine of each participant, and hosts are chosen in turn from the
/// participant `first` on. `has_failed` says whose disks to avoid.
fn pairs(
    places: &[(DomainId, MachineId)],
    has_failed: impl Fn(usize) -> bool,
    first: usize,
    wanted: usize,
) -> Pairs {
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
    Pairs { hosts: pairs, has_failed_disk: !failed.is_empty() }
}

fn share_of(me: usize, pairs: &Pairs, sum_bytes: usize, rank: Rank) -> Option<DiskShare> {
    let (count, own) = (pairs.hosts.len(), pairs.hosts.iter().position(|it| it.contains(&me)));
    let index = own.or(pairs.has_failed_disk.then_some(me % count))?;
    let stripe = |index: usize, of: usize| Chunk { index: index as u32, of: of as u32 };
    // A machine's ranks mostly have the same pairs, and their keepers share a machine too. So the two
    // hosts take turns by rank, or the keepers of one machine would get all copies of whole stripes.
    let [a, b] = pairs.hosts[index];
    let leads = me == if rank.0.is_multiple_of(2) { a.max(b) } else { a.min(b) };
    if a == b || sum_bytes < 2 * count * STRIPE_BYTES_MIN {
        return Some(DiskShare { first: stripe(index, count), second: None, is_sender: leads });
    }
    let half = |is_odd| stripe(index + count * usize::from(is_odd), 2 * count);
    Some(DiskShare { first: half(leads), second: Some(half(!leads)), is_sender: own.is_some() })
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    /// For a sum that is too small for halves.
    fn stripe_of(
        me: usize,
        places: &[(DomainId, MachineId)],
        has_failed: impl Fn(usize) -> bool,
        first: usize,
        wanted: usize,
        rank: Rank,
    ) -> Option<(Chunk, bool)> {
        let share = share_of(me, &pairs(places, has_failed, first, wanted), 0, rank)?;
        Some((share.first, share.is_sender))
    }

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
        fn each_half_is_written_first_by_one_host_and_second_by_another_and_is_sent_once(
            failed in vec(proptest::bool::weighted(0.2), 1..12), first in 0..12usize, rank in 0..2u32,
        ) {
            let hosts = 0..failed.len();
            let places = Vec::from_iter(hosts.clone().map(|it| (DomainId(0), MachineId(it as u32))));
            let pairs = pairs(&places, |host| failed[host], first, 99);
            let shares = hosts.filter_map(|me| share_of(me, &pairs, 1 << 30, Rank(rank)));
            let (senders, others): (Vec<_>, Vec<_>) = shares.partition(|it| it.is_sender);
            let of = senders[0].first.of;
            let all = Vec::from_iter((0..of).map(|index| Chunk { index, of }));
            let mut firsts = Vec::from_iter(senders.iter().map(|it| it.first));
            let mut seconds = Vec::from_iter(senders.iter().filter_map(|it| it.second));
            [&mut firsts, &mut seconds].into_iter().for_each(|it| it.sort());
            prop_assert_eq!(&firsts, &all);
            let [a, b] = pairs.hosts[0];
            prop_assert_eq!(seconds, if a == b { Vec::new() } else { all });
            for it in senders.iter().chain(&others) {
                prop_assert!(it.first.of == of && it.second != Some(it.first));
                prop_assert_eq!(it.second.is_some(), a != b);
            }
        }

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
