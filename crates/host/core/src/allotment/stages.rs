//! What one host sends, receives and adds in each stage of the exchange of one portion.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::tree::{Allotment, Level};

/// A range's length is a multiple of this. It then has whole words, and is aligned as NCCL likes.
const UNIT_FLOATS: usize = 8;

/// An order of addition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// One of the rows that the host has received.
    Row(usize),
    /// These, added in float32 from the first to the last.
    Sum(Vec<Order>),
}

/// One all-to-all of a reduce-scatter: how much the host sends to each rank, and how much it receives.
type Turn = (Vec<usize>, Vec<usize>);

/// One host's part in one stage. All lengths count floats, and each list of them is by rank.
///
/// Before the stage a host *holds* a range of the portion: all of it in the first stage, and later the
/// range that it has added in the stage before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stage {
    /// The range of the portion that the host holds.
    pub held: Range<usize>,
    /// The range of the portion that the host adds.
    pub added: Range<usize>,
    /// There are several turns only if some host computes several gradients. What arrives, end to end,
    /// makes one row of the length of `added` for each term of the sum.
    pub turns: Vec<Turn>,
    /// The terms of the sum. There are none if no gradient belongs to the host's zone.
    pub order: Vec<Order>,
    /// In the all-gather, how much of `added` goes to each rank. These make whole copies of it.
    pub shared: Vec<usize>,
    /// In the all-gather, how much of `held` comes from each rank.
    pub gathered: Vec<usize>,
}

/// The ranks of one zone.
type Team = Range<usize>;

/// A host adds the part with this number, of so many equal parts of a portion.
#[derive(Clone, Copy)]
struct Part {
    number: usize,
    of: usize,
}

impl Allotment {
    /// The stages for a portion of this length, in the order of the reduce-scatter.
    pub fn stages(&self, rank: usize, floats: usize) -> Vec<Stage> {
        // With a little padding, blocks of zones that are alike have one length, and share launches.
        let (units, finest) = (floats.div_ceil(UNIT_FLOATS), self.finest_cut());
        let is_padded = units >= finest || self.staged.len() == 1;
        let units = if is_padded { units.next_multiple_of(finest) } else { units };
        self.stages_by(rank, |Part { number, of }| floats.min(units * number / of * UNIT_FLOATS))
    }

    /// The stages whose all-gather gives every host each rank's message, end to end by rank.
    ///
    /// A message goes the way of the first float that its rank adds in the last stage.
    pub fn relays(&self, rank: usize, lengths: &[usize]) -> Vec<Stage> {
        let last = self.parts().pop().unwrap_or_default();
        let mut starts = vec![0];
        lengths.iter().for_each(|length| starts.push(starts[starts.len() - 1] + length));
        self.stages_by(rank, |edge| {
            starts[last.partition_point(|it| it.number * edge.of < edge.number * it.of)]
        })
    }

    /// The other ranks with which this one exchanges anything, for portions and messages of any length.
    pub fn partners(&self, rank: usize) -> Vec<usize> {
        // Two ranges overlap only if the exact fractions do, and in so long a portion those all show.
        let stages = self.stages(rank, 1 << 40);
        let is_partner = |other: usize, stage: &Stage| {
            stage.shared[other] + stage.gathered[other] > 0
                || stage.turns.iter().any(|(sent, received)| sent[other] + received[other] > 0)
        };
        let others = (0..self.hosts()).filter(|&it| it != rank);
        others.filter(|&other| stages.iter().any(|it| is_partner(other, it))).collect()
    }

    /// As [`Self::partners`], if each host has one gradient, with those that the loss of any one
    /// other host would bring. That moves the ranges of the lost host's zones.
    pub fn partners_through_a_loss(&self, rank: usize) -> Vec<usize> {
        let zone = |host: usize| {
            let names = self.staged[1..].iter().map(|it| it.of_hosts[host].to_string());
            Vec::from_iter(names).join("/")
        };
        let zones = Vec::from_iter((0..self.hosts()).map(zone));
        let without = |lost: usize| {
            let left = Vec::from_iter((0..self.hosts()).filter(|&it| it != lost || it == rank));
            let hosts = Vec::from_iter(left.iter().map(|&it| zones[it].as_str()));
            let smaller = Self::new(&hosts, &Vec::from_iter(hosts.iter().copied().enumerate()));
            let partners = smaller.partners(rank - usize::from(lost < rank));
            partners.into_iter().map(move |it| left[it])
        };
        Vec::from_iter(BTreeSet::from_iter((0..self.hosts()).flat_map(without)))
    }

    /// `start_of` says where a part begins. It must depend only on the fraction, and never fall.
    fn stages_by(&self, rank: usize, start_of: impl Fn(Part) -> usize) -> Vec<Stage> {
        let range_of = |it: Part| start_of(it)..start_of(Part { number: it.number + 1, ..it });
        let whole = range_of(Part { number: 0, of: 1 });
        let (mut held, mut stages) = (vec![whole.clone(); self.hosts()], Vec::new());
        for (nth, (level, parts)) in self.staged.iter().rev().zip(self.parts()).enumerate() {
            let added = Vec::from_iter(parts.into_iter().map(range_of));
            let by_rank = |zone: usize, of: &[Range<usize>], with: &Range<usize>| {
                let length = |(it, range): (_, &Range<usize>)| match level.of_hosts[it] == zone {
                    true => range.end.min(with.end).saturating_sub(range.start.max(with.start)),
                    false => 0,
                };
                Vec::from_iter(of.iter().enumerate().map(length))
            };
            let shared = by_rank(level.of_hosts[rank], &held, &added[rank]);
            let gathered = by_rank(level.of_hosts[rank], &added, &held[rank]);
            let (turns, order) = match nth {
                0 => self.terms_from_workers(rank, added[rank].len(), |zone| {
                    by_rank(zone, &added, &whole)
                }),
                _ => self.terms_from_inner_zones(rank, self.staged.len() - nth, &gathered, &shared),
            };
            let (own_held, own_added) = (held[rank].clone(), added[rank].clone());
            stages.push(Stage { held: own_held, added: own_added, turns, order, shared, gathered });
            held = added;
        }
        stages
    }

    /// The longest portion of which no host receives or shares more than `room_floats` in any stage.
    pub fn floats_max(&self, room_floats: usize) -> usize {
        let (mut units, mut former) = (usize::MAX, vec![1; self.hosts()]);
        for (nth, (level, parts)) in self.staged.iter().rev().zip(self.parts()).enumerate() {
            let divisors = Vec::from_iter(parts.iter().map(|it| it.of));
            for team in level.teams() {
                let zone = level.of_hosts[team.start];
                let gradients = level.of_gradients.iter().filter(|&&it| nth == 0 && it == zone);
                let rows = gradients.count().max(divisors[team.start] / former[team.start]);
                let fewest = divisors[team].iter().copied().min().unwrap_or(1);
                units = units.min(fewest * (room_floats / UNIT_FLOATS / rows));
            }
            former = divisors;
        }
        let finest = self.finest_cut();
        let before_padding = if units >= finest { units - units % finest } else { units };
        before_padding.saturating_mul(UNIT_FLOATS)
    }

    /// For each stage and rank, what the host adds. The parts of a zone's hosts lie end to end.
    ///
    /// The inner zones of a zone add equal parts, however many hosts each has. An uplink then carries
    /// under two gradients each way, where a large zone's fair share would take several.
    fn parts(&self) -> Vec<Vec<Part>> {
        let mut inner = Vec::from_iter(0..self.hosts());
        let mut parts = vec![Part { number: 0, of: 1 }; self.hosts()];
        let of_stage = |level: &Level| {
            for team in level.teams() {
                let inner_zones = inner[team.clone()].chunk_by(usize::eq);
                let count = inner_zones.clone().count();
                let zones = inner_zones.enumerate().flat_map(|(nth, it)| vec![nth; it.len()]);
                for (Part { number, of }, zone) in parts[team].iter_mut().zip(zones) {
                    (*number, *of) = (zone * *of + *number, count * *of);
                }
            }
            inner.clone_from(&level.of_hosts);
            parts.clone()
        };
        self.staged.iter().rev().map(of_stage).collect()
    }

    /// The smallest part is a portion divided by this.
    fn finest_cut(&self) -> usize {
        self.parts().iter().flatten().map(|it| it.of).max().unwrap_or(1)
    }

    /// In the first stage each gradient goes to the hosts of its zone, which `widths` gives by rank.
    fn terms_from_workers(
        &self,
        rank: usize,
        width: usize,
        widths: impl Fn(usize) -> Vec<usize>,
    ) -> (Vec<Turn>, Vec<Order>) {
        let (level, hosts) = (&self.staged[self.staged.len() - 1], self.hosts());
        let (mut turns, mut next_turns) = (Vec::new(), vec![0; hosts]);
        let mut arrivals = BTreeMap::new();
        for (gradient, (&worker, &zone)) in self.workers.iter().zip(&level.of_gradients).enumerate()
        {
            let turn = next_turns[worker];
            next_turns[worker] += 1;
            if turn == turns.len() {
                turns.push((vec![0; hosts], vec![0; hosts]));
            }
            if worker == rank {
                turns[turn].0 = widths(zone);
            }
            if zone == level.of_hosts[rank] {
                turns[turn].1[worker] = width;
                arrivals.insert((turn, worker), gradient);
            }
        }
        let mut rows = Vec::from_iter(arrivals.into_values().zip(0..));
        rows.sort_unstable();
        (turns, order_of(rows, &self.unstaged))
    }

    /// In a later stage each zone of the level `inner` sends its partial sum, if it has a gradient.
    fn terms_from_inner_zones(
        &self,
        rank: usize,
        inner: usize,
        gathered: &[usize],
        shared: &[usize],
    ) -> (Vec<Turn>, Vec<Order>) {
        let (level, inner) = (&self.staged[inner - 1], &self.staged[inner]);
        let (mut sent, mut received) = (vec![0; self.hosts()], vec![0; self.hosts()]);
        let mut order = Vec::new();
        for team in inner.teams() {
            let is_inside = level.of_hosts[team.start] == level.of_hosts[rank];
            if is_inside && inner.of_gradients.contains(&inner.of_hosts[team.start]) {
                if team.contains(&rank) {
                    sent.copy_from_slice(gathered);
                }
                received[team.clone()].copy_from_slice(&shared[team]);
                order.push(Order::Row(order.len()));
            }
        }
        (vec![(sent, received)], order)
    }
}

impl Level {
    fn teams(&self) -> impl Iterator<Item = Team> {
        self.of_hosts.chunk_by(usize::eq).scan(0, |end, hosts| {
            *end += hosts.len();
            Some(*end - hosts.len()..*end)
        })
    }
}

/// `rows` has gradients in ascending order, each with its row. They are added zone by zone.
fn order_of(mut rows: Vec<(usize, usize)>, levels: &[Level]) -> Vec<Order> {
    let Some((level, further_in)) = levels.split_first() else {
        return rows.into_iter().map(|(_, row)| Order::Row(row)).collect();
    };
    let zone_of = |&(gradient, _): &(usize, usize)| level.of_gradients[gradient];
    rows.sort_by_key(zone_of);
    let of_zone = |rows: &[_]| match rows {
        [(_, row)] => Order::Row(*row),
        _ => Order::Sum(order_of(rows.to_vec(), further_in)),
    };
    rows.chunk_by(|a, b| zone_of(a) == zone_of(b)).map(of_zone).collect()
}
