//! What one host sends, receives and adds in each stage of the exchange of one slice.

use std::{collections::BTreeMap, ops::Range};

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
/// Before the stage a host *holds* a range of the slice: all of it in the first stage, and later the
/// range that it has added in the stage before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stage {
    /// The range of the slice that the host holds.
    pub held: Range<usize>,
    /// The range of the slice that the host adds.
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

impl Allotment {
    /// The stages for a slice of this length, in the order of the reduce-scatter.
    pub fn stages(&self, rank: usize, floats: usize) -> Vec<Stage> {
        let (hosts, mut stages) = (self.hosts(), Vec::new());
        let mut held = vec![0..floats; hosts];
        for (nth, (level, divisors)) in self.staged.iter().rev().zip(self.divisors()).enumerate() {
            let added = level.ranges(&divisors, floats);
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
                    by_rank(zone, &added, &(0..floats))
                }),
                _ => self.terms_from_inner_zones(rank, self.staged.len() - nth, &gathered, &shared),
            };
            let (own_held, own_added) = (held[rank].clone(), added[rank].clone());
            stages.push(Stage { held: own_held, added: own_added, turns, order, shared, gathered });
            held = added;
        }
        stages
    }

    /// The longest slice of which no host receives or shares more than `room_floats` in any stage.
    pub fn floats_max(&self, room_floats: usize) -> usize {
        let (mut units, mut former) = (usize::MAX, vec![1; self.hosts()]);
        for (nth, (level, divisors)) in self.staged.iter().rev().zip(self.divisors()).enumerate() {
            for team in level.teams() {
                let zone = level.of_hosts[team.start];
                let gradients = level.of_gradients.iter().filter(|&&it| nth == 0 && it == zone);
                let rows = gradients.count().max(divisors[team.start] / former[team.start]);
                let fewest = divisors[team].iter().copied().min().unwrap_or(1);
                units = units.min(fewest * (room_floats / UNIT_FLOATS / rows));
            }
            former = divisors;
        }
        units.saturating_mul(UNIT_FLOATS)
    }

    /// For each stage and rank, the host adds the slice's length divided by this.
    ///
    /// The inner zones of a zone add equal parts, however many hosts each has. An uplink then carries
    /// under two gradients each way, where a large zone's fair share would take several.
    fn divisors(&self) -> Vec<Vec<usize>> {
        let mut inner = Vec::from_iter(0..self.hosts());
        let mut divisors = vec![1; self.hosts()];
        let of_stage = |level: &Level| {
            for team in level.teams() {
                let inner_zones = inner[team.clone()].chunk_by(usize::eq).count();
                divisors[team].iter_mut().for_each(|it| *it *= inner_zones);
            }
            inner.clone_from(&level.of_hosts);
            divisors.clone()
        };
        self.staged.iter().rev().map(of_stage).collect()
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

    /// The range that each rank adds. Those of a zone lie end to end, and the last may be short or empty.
    fn ranges(&self, divisors: &[usize], floats: usize) -> Vec<Range<usize>> {
        let of_team = |team: Team| {
            divisors[team].iter().scan(0, move |end, divisor| {
                let start = *end;
                *end = floats.min(start + floats.div_ceil(divisor * UNIT_FLOATS) * UNIT_FLOATS);
                Some(start..*end)
            })
        };
        self.teams().flat_map(of_team).collect()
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
