//! How long the leader waits for a host that has gone silent.
//!
//! Silence does not say whether a machine has stalled or is lost. Waiting for a stall saves an eviction, and
//! waiting for a loss only puts that off. So the leader remembers how the latest silences have ended, and waits
//! for as long as would have cost least over all of them. A lost machine is the commonest fault, so a leader that
//! has seen few silences counts one among them. Only stalls that it has seen make it wait beyond the timeouts.

mod watch;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use spareline_protocol::{HostId, Incarnation, Now};

const SILENCES_KEPT: usize = 32;
const SILENCES_TO_RELY_ON: usize = 4;
/// The next stall may well be this much longer than those that were seen.
const HEADROOM: f64 = 1.5;

/// Hosts that fall silent together, as those of a rack do, cost one eviction.
#[derive(Debug)]
struct Silence {
    since: Now,
    length: Duration,
    /// Those that have not been heard again, and whether the step still waits for one of them.
    hosts: BTreeMap<HostId, Incarnation>,
    is_awaited: bool,
    /// Whether one of them will never be.
    is_loss: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Silences {
    recent: VecDeque<Silence>,
    /// When a participant was last silent.
    pub latest_at: Now,
}

impl Silences {
    fn begun_at(&mut self, since: Now, slack: Duration) -> &mut Silence {
        let is_same = |it: &Silence| !it.hosts.is_empty() && it.since.abs_diff(since) <= slack;
        let nth = self.recent.iter().position(is_same).unwrap_or_else(|| {
            self.recent.drain(..(self.recent.len() + 1).saturating_sub(SILENCES_KEPT));
            let (length, hosts) = Default::default();
            self.recent.push_back(Silence {
                since,
                length,
                hosts,
                is_awaited: true,
                is_loss: false,
            });
            self.recent.len() - 1
        });
        &mut self.recent[nth]
    }

    /// Whether the step still waits for a host that was silent already at this time.
    pub fn began_before(&self, at: Now) -> bool {
        self.recent.iter().any(|it| it.is_awaited && it.since < at)
    }

    /// The best wait from `least` to `most`, if an eviction has this price.
    pub fn best_wait(&self, least: Duration, most: Duration, price: Duration) -> Duration {
        let length = |it: &Silence| match it.is_loss || !it.hosts.is_empty() {
            true => Duration::MAX,
            false => it.length,
        };
        let lengths = self.recent.iter().filter(|it| !it.is_awaited).map(length);
        best_wait(&Vec::from_iter(lengths), least, most.max(least), price)
    }
}

fn best_wait(lengths: &[Duration], least: Duration, most: Duration, price: Duration) -> Duration {
    let loss = (lengths.len() < SILENCES_TO_RELY_ON).then_some(&Duration::MAX);
    let silences = || lengths.iter().chain(loss);
    let cost = |wait| silences().map(move |&it| if it <= wait { it } else { wait + price });
    let stalls = lengths.iter().filter(|&&it| it <= most).map(|it| it.mul_f64(HEADROOM));
    let waits = stalls.chain([least]).map(|it| it.clamp(least, most));
    let best = waits.min_by_key(|&it| (cost(it).sum::<Duration>(), std::cmp::Reverse(it)));
    best.unwrap_or(least)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::ms;

    #[test]
    fn the_wait_is_what_would_have_cost_least() {
        const LOST: u64 = u64::MAX;
        let rows: [(&str, &[u64], u64); 8] = [
            ("nothing is known", &[], 350),
            ("all have come back", &[500, 1000], 1500),
            ("none has", &[LOST], 350),
            ("some have", &[LOST, 1000, 1000, 600], 1500),
            ("too few have", &[LOST, LOST, LOST, 1000], 350),
            ("they take longer than an eviction", &[8000, 9000], 350),
            ("one long stall does not pay for the next loss", &[2000], 350),
            (
                "one outlasts an eviction, and the others make up for it",
                &[2000, 2000, 2000, 4000],
                6000,
            ),
        ];
        for (name, lengths, wait) in rows {
            let lengths = Vec::from_iter(lengths.iter().map(|&it| ms(it)));
            assert_eq!(best_wait(&lengths, ms(350), ms(20_000), ms(3000)), ms(wait), "{name}");
        }
        assert_eq!(best_wait(&[], ms(350), ms(6000), ms(60_000)), ms(350));
        assert_eq!(best_wait(&[ms(5000)], ms(350), ms(6000), ms(60_000)), ms(6000));
    }
}
