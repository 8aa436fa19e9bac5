//! Shares a node's link between its connections.
//!
//! The link is modelled by the instant at which it will have sent everything admitted so far. A
//! sender is admitted for about a millisecond at a time, so a gradient never waits long behind bulk
//! traffic.
//!
//! Bulk traffic costs nothing between two exchanges, so it waits for that gap. If the gaps are
//! shorter than the exchanges, a joiner's chunks get the priority of gradients instead: they delay
//! the survivors equally whenever they are sent, and a group is out until they have been.
//!
//! PyTorch also sends during its backward pass, over sockets of its own. If that keeps the link full,
//! the second copy of a shard waits for the forward passes.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

const QUANTUM_BYTES_MIN: usize = 1 << 10;
const QUANTUM_BYTES_MAX: usize = 256 << 10;
/// Timers fire late, so a busy link may catch up by this much. Otherwise it would fall short of its
/// cap.
const CATCH_UP_MAX: Duration = Duration::from_millis(50);
/// A link without a sender for this long counts as idle, and earns no credit for the idle time.
const IDLE: Duration = Duration::from_millis(2);
/// Bulk that has to yield still gets a quantum this often, so that it never starves. That
/// costs gradients about 4% of the link.
const TRICKLE: Duration = Duration::from_millis(25);
/// A trainer that has reduced no bucket for this long no longer counts as sending. A shard waits no
/// longer than this for each quantum.
const LULL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Not paced at all. A drill reads the final state this way, also over a slow link.
    Exempt,
    /// Counts against the cap, but never waits.
    Control,
    Lane,
    /// Yields like [`Self::Upload`] if the gaps between exchanges are long, and otherwise competes
    /// like [`Self::Lane`].
    Resync,
    /// As [`Self::Upload`], and it also yields to a trainer that fills the link.
    Shard,
    /// Bulk traffic, which yields to gradients. A late upload competes like [`Self::Lane`].
    Upload,
}

pub(crate) struct Pacer {
    link: Mutex<Link>,
    /// Tokio's mutexes are fair, so the senders of one priority take turns.
    lane_turn: tokio::sync::Mutex<()>,
    bulk_turn: tokio::sync::Mutex<()>,
    lane_senders: AtomicUsize,
    bulk_released: Notify,
}

struct Link {
    /// 0: no cap.
    mbit: u64,
    free_at: Instant,
    used_at: Instant,
    duty_cycle: DutyCycle,
    /// Until when the trainer is taken to fill the link.
    full_until: Instant,
    is_upload_late: bool,
}

/// How the node's time divides between exchanges and the gaps between them.
struct DutyCycle {
    is_exchanging: bool,
    since: Instant,
    /// Decaying sums of the time spent in each: every step halves the earlier ones.
    exchanges: Duration,
    gaps: Duration,
}

impl DutyCycle {
    fn new(now: Instant) -> Self {
        Self { is_exchanging: false, since: now, exchanges: Duration::ZERO, gaps: Duration::ZERO }
    }

    fn note(&mut self, now: Instant, is_exchanging: bool) {
        if std::mem::replace(&mut self.is_exchanging, is_exchanging) != is_exchanging {
            let ended = if is_exchanging { &mut self.gaps } else { &mut self.exchanges };
            *ended = *ended / 2 + (now - std::mem::replace(&mut self.since, now));
        }
    }

    /// Whether a joiner's chunks would gain nothing by yielding to lane traffic.
    fn is_waiting_futile(&self, now: Instant) -> bool {
        // Early in a gap the lane still carries the end of the exchange. Later it carries only sums
        // for standbys, which can saturate a lone group's link indefinitely.
        let is_well_into_gap = !self.is_exchanging && now - self.since >= self.exchanges / 4;
        self.exchanges > self.gaps || is_well_into_gap
    }
}

impl Link {
    fn quantum_bytes(&self) -> usize {
        match self.mbit {
            0 => QUANTUM_BYTES_MAX,
            mbit => (mbit.saturating_mul(125) as usize).clamp(QUANTUM_BYTES_MIN, QUANTUM_BYTES_MAX),
        }
    }

    fn charge(&mut self, bytes: usize) {
        if let Some(nanos) = (bytes as u64).saturating_mul(8000).checked_div(self.mbit) {
            self.free_at += Duration::from_nanos(nanos);
        }
    }

    /// Grants at most one quantum. The caller has checked that it may send now.
    fn grant(&mut self, now: Instant, wanted: usize) -> usize {
        if now.saturating_duration_since(self.free_at) > CATCH_UP_MAX {
            self.free_at = now - CATCH_UP_MAX;
        }
        let granted = wanted.min(self.quantum_bytes());
        self.charge(granted);
        self.used_at = now;
        granted
    }

    fn forget_idle_time(&mut self, now: Instant) {
        if now.saturating_duration_since(self.used_at) > IDLE {
            self.free_at = self.free_at.max(now);
        }
    }
}

/// Counts a lane sender for as long as it waits, even if it is cancelled.
struct Counted<'a>(&'a AtomicUsize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Pacer {
    pub fn new() -> Self {
        let now = Instant::now();
        let link = Link {
            mbit: 0,
            free_at: now,
            used_at: now,
            duty_cycle: DutyCycle::new(now),
            full_until: now,
            is_upload_late: false,
        };
        Self {
            link: Mutex::new(link),
            lane_turn: Default::default(),
            bulk_turn: Default::default(),
            lane_senders: AtomicUsize::new(0),
            bulk_released: Notify::new(),
        }
    }

    pub fn set_mbit(&self, mbit: u64) {
        self.link.lock().mbit = mbit;
    }

    pub fn set_upload_late(&self, is_late: bool) {
        self.link.lock().is_upload_late = is_late;
    }

    pub fn set_exchanging(&self, is_exchanging: bool) {
        self.link.lock().duty_cycle.note(Instant::now(), is_exchanging);
        if !is_exchanging {
            self.link.lock().full_until = Instant::now();
            self.bulk_released.notify_waiters();
        }
    }

    pub fn note_reduced_bucket(&self) {
        let mut link = self.link.lock();
        // A link with room to spare has sent nearly all when the pass ends.
        if link.duty_cycle.exchanges > link.duty_cycle.gaps / 8 {
            link.full_until = Instant::now() + LULL;
        }
    }

    /// Waits for the link, and returns how many of the `wanted` bytes may be sent now.
    pub async fn admit(&self, priority: Priority, wanted: usize) -> usize {
        match priority {
            Priority::Exempt => wanted,
            Priority::Control => {
                self.link.lock().charge(wanted);
                wanted
            }
            Priority::Lane => self.admit_lane(wanted).await,
            Priority::Resync if self.link.lock().duty_cycle.is_waiting_futile(Instant::now()) => {
                self.admit_lane(wanted).await
            }
            Priority::Upload if self.link.lock().is_upload_late => self.admit_lane(wanted).await,
            Priority::Resync | Priority::Upload => self.admit_bulk(wanted).await,
            Priority::Shard => {
                let (released, full_until) =
                    (self.bulk_released.notified(), self.link.lock().full_until);
                if Instant::now() < full_until {
                    let _ = timeout_at(full_until, released).await;
                }
                self.admit_bulk(wanted).await
            }
        }
    }

    async fn admit_lane(&self, wanted: usize) -> usize {
        if self.link.lock().mbit == 0 {
            return wanted;
        }
        let alone = self.lane_senders.fetch_add(1, Relaxed) == 0;
        let _counted = Counted(&self.lane_senders);
        if alone {
            self.link.lock().forget_idle_time(Instant::now());
        }
        let _turn = self.lane_turn.lock().await;
        self.until_free().await;
        self.link.lock().grant(Instant::now(), wanted)
    }

    async fn admit_bulk(&self, wanted: usize) -> usize {
        let _turn = self.bulk_turn.lock().await;
        // Without this yield, a socket that always has room would keep the thread from sending
        // gradients.
        tokio::task::yield_now().await;
        let trickle_at = Instant::now() + TRICKLE;
        let mut yielded = true;
        loop {
            let released = self.bulk_released.notified();
            let wake_at = {
                let (mut link, now) = (self.link.lock(), Instant::now());
                let contended = self.lane_senders.load(Relaxed) > 0;
                if yielded && !contended {
                    link.forget_idle_time(now);
                }
                yielded = (contended || link.duty_cycle.is_exchanging) && now < trickle_at;
                if yielded {
                    if link.duty_cycle.is_exchanging {
                        trickle_at
                    } else {
                        link.free_at.max(now + IDLE)
                    }
                } else if contended || link.free_at <= now {
                    // Bulk that has yielded for `TRICKLE` goes ahead of the lane, which waits that
                    // much longer.
                    return link.grant(now, wanted);
                } else {
                    link.free_at
                }
            };
            tokio::select! {
                () = sleep_until(wake_at) => {}
                () = released => {}
            }
        }
    }

    async fn until_free(&self) {
        loop {
            let free_at = self.link.lock().free_at;
            if free_at <= Instant::now() {
                return;
            }
            sleep_until(free_at).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn capped(mbit: u64) -> Pacer {
        let pacer = Pacer::new();
        pacer.set_mbit(mbit);
        pacer
    }

    /// Returns the seconds of virtual time that it took.
    async fn send(pacer: &Pacer, priority: Priority, mut bytes: usize) -> f64 {
        let start = Instant::now();
        while bytes > 0 {
            bytes -= pacer.admit(priority, bytes).await;
        }
        start.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_reaches_its_cap_and_saves_nothing_up_while_idle() {
        for mbit in [3, 800, 25_000] {
            for priority in [Priority::Lane, Priority::Upload] {
                let pacer = capped(mbit);
                tokio::time::sleep(Duration::from_secs(5)).await;
                let half = mbit as usize * 125_000 / 2;
                let (a, b) =
                    tokio::join!(send(&pacer, priority, half), send(&pacer, priority, half));
                assert!((0.99..1.01).contains(&a.max(b)), "{mbit} {priority:?}: {a} {b}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_yields_to_the_lane_and_both_to_control() {
        let pacer = capped(80);
        let (bulk, lane, control) = tokio::join!(
            send(&pacer, Priority::Upload, 10_000_000),
            send(&pacer, Priority::Lane, 10_000_000),
            send(&pacer, Priority::Control, 1000),
        );
        assert_eq!(control, 0.0);
        assert!(lane < 1.05 && (1.98..2.02).contains(&bulk), "{lane} {bulk}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_resync_waits_for_the_gaps_only_if_they_outlast_the_exchanges() {
        for (gap_ms, lane_s) in [(600, 1.04), (400, 2.0)] {
            let pacer = capped(80);
            for (is_exchanging, ms) in [(true, 500), (false, gap_ms)].repeat(4) {
                pacer.set_exchanging(is_exchanging);
                tokio::time::sleep(Duration::from_millis(ms)).await;
            }
            pacer.set_exchanging(true);
            let took = tokio::select! {
                took = send(&pacer, Priority::Lane, 10_000_000) => took,
                _ = send(&pacer, Priority::Resync, usize::MAX) => unreachable!(),
            };
            assert!((took - lane_s).abs() < 0.02, "{gap_ms}: {took}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn sums_for_standbys_do_not_starve_a_resync() {
        let pacer = capped(80);
        let (resync, _) = tokio::join!(
            send(&pacer, Priority::Resync, 1_000_000),
            send(&pacer, Priority::Lane, 10_000_000),
        );
        assert!(resync < 0.21, "{resync}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_shard_waits_for_the_end_of_a_backward_pass_only_if_that_fills_the_link() {
        let ms = |it| tokio::time::sleep(Duration::from_millis(it));
        for (tail_ms, expected_s) in [(20, 0.0), (300, 0.5)] {
            let pacer = Pacer::new();
            ms(500).await;
            pacer.set_exchanging(true);
            ms(tail_ms).await;
            pacer.set_exchanging(false);
            let pass = async {
                for _ in 0..10 {
                    pacer.note_reduced_bucket();
                    ms(50).await;
                }
                pacer.set_exchanging(false);
            };
            let ((), took) = tokio::join!(pass, send(&pacer, Priority::Shard, 10_000_000));
            assert!((took - expected_s).abs() < 0.02, "{tail_ms}: {took}");
            // A pass that ends in no exchange.
            pacer.note_reduced_bucket();
            assert!(send(&pacer, Priority::Shard, 10_000_000).await < 1.1 * LULL.as_secs_f64());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gets_half_of_a_full_link_only_if_it_is_late() {
        for (is_late, expected_s) in [(false, 2.0..3.0), (true, 0.19..0.21)] {
            let pacer = capped(80);
            pacer.set_upload_late(is_late);
            let took = tokio::select! {
                took = send(&pacer, Priority::Upload, 1_000_000) => took,
                _ = send(&pacer, Priority::Lane, usize::MAX) => unreachable!(),
            };
            assert!(expected_s.contains(&took), "{is_late}: {took}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn held_bulk_trickles() {
        let pacer = Pacer::new();
        pacer.set_exchanging(true);
        assert!(
            send(&pacer, Priority::Upload, 4 * QUANTUM_BYTES_MAX).await
                >= 4.0 * TRICKLE.as_secs_f64()
        );
        pacer.set_exchanging(false);
        assert_eq!(send(&pacer, Priority::Upload, 4 * QUANTUM_BYTES_MAX).await, 0.0);
    }
}
