//! Bounds the work and the file descriptors that hosts' connections can take from a coordinator.
//!
//! All hosts of a large run dial the coordinators when it starts, and again if their relays hear no
//! leader for a while. A leader that served them all at once would fall behind its relays, whose
//! members would then dial too. So hosts that will move behind a relay are let in as fast as they
//! do that, and the others are told when their turn is. Relays never wait for them.
//!
//! A host gets a slot, and so a relay, only together with the rest of its machine or domain. Turns
//! therefore go to such *batches*. Hosts that were let in one by one could use up the descriptors
//! before any batch was whole, and none of them would ever leave.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use spareline_net::{Denial, Purpose};
use spareline_protocol::{Refusal, RunSpec};

/// The file descriptors that are reserved for handshakes, peers, operators and files.
const DESCRIPTORS_KEPT: u64 = 1536;
/// No turn begins while this many hosts of earlier turns have yet to leave.
const ARRIVALS_MAX: u64 = 2048;
/// After this long a batch no longer holds up others. Some of its hosts may be relays now, or may
/// wait for a machine that is slow to start.
const TURN_LASTS: Duration = Duration::from_secs(4);
/// The time between two turns, for each host. It bounds how often those that wait dial in all.
const TURN_GAP_PER_HOST: Duration = Duration::from_micros(500);
/// If a batch finds no room at its turn, turns come too fast. So its share of that time doubles, up
/// to this many times.
const DOUBLINGS_MAX: u32 = 3;
/// Room is kept for the missing hosts of a batch for this long after its latest host has come.
const RESERVATION_LASTS: Duration = Duration::from_secs(300);

/// Decides which hosts may connect. Clones share their counts.
#[derive(Clone)]
pub struct ConnectionLimit(Arc<Mutex<State>>);

struct State {
    uses_relays: bool,
    hosts_per_domain: u32,
    hosts_per_block: u32,
    links: u64,
    links_max: u64,
    batches: HashMap<u64, Batch>,
    last_turn: Option<Instant>,
}

/// The hosts of one domain or, if the run places hosts without regard to domains, of one machine.
#[derive(Default)]
struct Batch {
    size: u64,
    turn: Turn,
    links: u64,
    admitted: u64,
    admitted_at: Option<Instant>,
    admitted_in_turn: u64,
}

#[derive(Clone, Copy, Default)]
enum Turn {
    #[default]
    None,
    /// The hosts have been told to come back at this time, after so many turns without room.
    Promised(Instant, u32),
    Began(Instant),
}

/// Counts one connection until it is dropped.
pub struct Ticket {
    limit: ConnectionLimit,
    purpose: Purpose,
}

impl ConnectionLimit {
    pub fn new(spec: &RunSpec, open_files_limit: Option<u64>) -> Self {
        let limit = open_files_limit.unwrap_or(u64::MAX);
        Self(Arc::new(Mutex::new(State {
            uses_relays: spec.uses_relays(),
            hosts_per_domain: spec.hosts_per_domain,
            hosts_per_block: spec.hosts_per_block.unwrap_or(1),
            links: 0,
            links_max: limit - DESCRIPTORS_KEPT.min(limit / 4),
            batches: HashMap::new(),
            last_turn: None,
        })))
    }

    pub fn check(&self, now: Instant, purpose: Purpose) -> Result<(), Denial> {
        let mut state = self.0.lock();
        let is_host = matches!(purpose, Purpose::Control | Purpose::Arrival { .. });
        if is_host && state.links >= state.links_max {
            let cause = format!("it has no room for more than {} hosts", state.links_max);
            let hint = "if this lasts, raise its limit on open files";
            return Err(Denial::Refused(Refusal::unavailable(cause, hint)));
        }
        let last_turn = state.last_turn;
        let Some(batch) = state.batch(purpose) else { return Ok(()) };
        let size = batch.size;
        let missed = match batch.turn {
            Turn::Promised(at, _) if now < at => return Err(Denial::Busy(at - now)),
            _ if batch.has_turn(now) || batch.awaited() > 0 => return Ok(()),
            Turn::Promised(_, missed) => DOUBLINGS_MAX.min(missed + 1),
            Turn::None | Turn::Began(_) => 0,
        };
        let (turn, verdict) = if state.has_room(now) {
            (Turn::Began(now), Ok(()))
        } else {
            let at = last_turn.map_or(now, |it| it.max(now))
                + TURN_GAP_PER_HOST * ((size as u32) << missed);
            state.last_turn = Some(at);
            (Turn::Promised(at, missed), Err(Denial::Busy(at - now)))
        };
        state.batch(purpose).into_iter().for_each(|it| (it.turn, it.admitted_in_turn) = (turn, 0));
        verdict
    }

    pub fn admit(&self, now: Instant, purpose: Purpose) -> Ticket {
        let mut state = self.0.lock();
        state.links += 1;
        if let Some(batch) = state.batch(purpose) {
            batch.links += 1;
            batch.admitted += 1;
            batch.admitted_at = Some(now);
            batch.admitted_in_turn += 1;
        }
        Ticket { limit: self.clone(), purpose }
    }
}

impl State {
    /// The batch of a host that must wait for its turn.
    fn batch(&mut self, purpose: Purpose) -> Option<&mut Batch> {
        let Purpose::Arrival { domain, machine, machine_hosts } = purpose else { return None };
        let key = if self.hosts_per_domain > 1 { domain } else { machine };
        let size = machine_hosts.min(ARRIVALS_MAX as u32);
        let size = size.max(self.hosts_per_domain).max(self.hosts_per_block).into();
        self.uses_relays
            .then(|| self.batches.entry(key).or_insert_with(|| Batch { size, ..Batch::default() }))
    }

    /// Whether another batch may begin its turn.
    fn has_room(&self, now: Instant) -> bool {
        let batches = || self.batches.values();
        let is_arriving =
            |it: &&Batch| it.has_turn(now) && (it.links > 0 || it.admitted_in_turn == 0);
        let arriving = batches().filter(is_arriving);
        let arrivals: u64 =
            arriving.map(|it| it.links + it.size.saturating_sub(it.admitted_in_turn)).sum();
        let is_recent = |it: &&Batch| it.admitted_at.is_some_and(|at| now < at + RESERVATION_LASTS);
        let awaited: u64 = batches().filter(is_recent).map(Batch::awaited).sum();
        // The rest is kept for relays. If their members filled it, none of those could ever leave.
        arrivals < ARRIVALS_MAX && self.links + awaited < self.links_max / 4 * 3
    }
}

impl Batch {
    fn has_turn(&self, now: Instant) -> bool {
        matches!(self.turn, Turn::Began(at) if now < at + TURN_LASTS)
    }

    /// For how many further hosts the connected ones may be waiting. Those need no turn.
    fn awaited(&self) -> u64 {
        if self.links > 0 { self.size.saturating_sub(self.admitted) } else { 0 }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.limit.0.lock();
        state.links -= 1;
        state.batch(self.purpose).into_iter().for_each(|batch| batch.links -= 1);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const DOMAIN: u64 = 64;

    fn limit(relays: bool, open_files: u64) -> ConnectionLimit {
        let (hosts_per_domain, relays) = (DOMAIN as u32, Some(relays));
        let spec = RunSpec { hosts_per_group: 512, hosts_per_domain, relays, ..RunSpec::default() };
        ConnectionLimit::new(&spec, Some(open_files))
    }

    fn arrival(host: u64) -> Purpose {
        Purpose::Arrival { domain: host / DOMAIN, machine: host / 8, machine_hosts: 8 }
    }

    fn fill(limit: &ConnectionLimit, now: Instant, purpose: fn(u64) -> Purpose) -> Vec<Ticket> {
        let purposes = (0..).map(purpose);
        purposes.map_while(|it| limit.check(now, it).ok().map(|()| limit.admit(now, it))).collect()
    }

    #[test]
    fn a_turn_begins_when_earlier_hosts_have_left_and_not_before_it_is_due() {
        let (limit, now) = (limit(true, 20_000), Instant::now());
        let mut open = fill(&limit, now, arrival);
        assert_eq!(open.len() as u64, ARRIVALS_MAX);
        let gap = TURN_GAP_PER_HOST * DOMAIN as u32;
        assert_eq!(limit.check(now, arrival(9000)), Err(Denial::Busy(gap * 2)));
        assert_eq!(limit.check(now + gap, arrival(ARRIVALS_MAX)), Err(Denial::Busy(gap * 3)));
        open.pop();
        assert_eq!(limit.check(now, arrival(9001)), Err(Denial::Busy(gap * 2)));
        assert_eq!(limit.check(now + gap * 2, arrival(9001)), Ok(()));
    }

    #[test]
    fn arrivals_never_keep_out_a_relay_or_an_operator() {
        let (limit, now) = (limit(true, 1024), Instant::now());
        let open = [arrival, |_| Purpose::Control].map(|it| fill(&limit, now, it));
        assert_eq!(open.each_ref().map(Vec::len), [576, 192]);
        assert_eq!(limit.check(now, Purpose::Admin), Ok(()));
    }

    #[test]
    fn without_relays_only_the_descriptors_limit_the_hosts() {
        assert_eq!(fill(&limit(false, 4000), Instant::now(), arrival).len(), 3000);
    }

    fn limit_without_domains(open_files: u64) -> ConnectionLimit {
        let spec = RunSpec { hosts_per_group: 2, relays: Some(true), ..RunSpec::default() };
        ConnectionLimit::new(&spec, Some(open_files))
    }

    /// A relay keeps the connection with which it has arrived.
    #[test]
    fn no_room_is_kept_for_hosts_that_a_small_machine_does_not_have() {
        let host = |n| Purpose::Arrival { domain: 0, machine: n / 2, machine_hosts: 2 };
        assert_eq!(fill(&limit_without_domains(256), Instant::now(), host).len(), 144);
    }

    #[test]
    fn the_room_for_hosts_that_never_come_is_given_to_others() {
        let (limit, now) = (limit_without_domains(256), Instant::now());
        let host = |machine| Purpose::Arrival { domain: 0, machine, machine_hosts: 8 };
        let open = fill(&limit, now, host);
        assert_eq!(open.len(), 18);
        assert!(limit.check(now + RESERVATION_LASTS / 2, host(18)).is_err());
        assert_eq!(limit.check(now + RESERVATION_LASTS, host(18)), Ok(()));
    }

    /// Hosts leave once their domain is whole, but for one that has become a relay.
    #[test]
    fn far_more_hosts_than_descriptors_get_through_in_any_order() {
        const HOSTS: u64 = 432 * DOMAIN;
        for start_within_ms in [1, 250, 60_000] {
            let (limit, began) = (limit(true, 4000), Instant::now());
            let start = |host: u64| (host.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32, host);
            let ms =
                |(it, host)| (began + Duration::from_micros(it % (start_within_ms * 1000)), host);
            let mut dials = BTreeSet::from_iter((0..HOSTS).map(start).map(ms));
            let (mut open, mut count) = (HashMap::<_, Vec<_>>::new(), 0);
            while let Some((now, host)) = dials.pop_first() {
                count += 1;
                assert!(count < HOSTS * 100, "the launch is stuck");
                match limit.check(now, arrival(host)) {
                    Ok(()) => {
                        let domain = open.entry(host / DOMAIN).or_default();
                        domain.push(limit.admit(now, arrival(host)));
                        if domain.len() as u64 == DOMAIN {
                            domain.truncate(1);
                        }
                    }
                    Err(Denial::Busy(wait)) => _ = dials.insert((now + wait, host)),
                    Err(Denial::Refused(why)) => panic!("{why}"),
                }
            }
        }
    }
}
