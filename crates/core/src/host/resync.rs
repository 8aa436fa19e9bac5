//! A joiner's progress: gathering a slice from a lane that keeps on training.
//!
//! The shares that the joiner has are all at one step. It applies each committed sum to its
//! whole state, garbage included, and installs a share when it has reached the share's step.
//!
//! ```text
//! run      commits 7          commits 8                  commits 9
//! joiner   asks for A, B      asks for C                 ...
//! arrives          A@7              C@8   B@7
//! joiner           installs A             installs B, applies 8, installs C
//! ```
//!
//! Step 8 waits for B, which was asked for at 7 and would else arrive too old to use.
//!
//! It can wait only a few steps, and on a busy link shares get a mere trickle. So the window of
//! requests grows while shares come in good time, and shrinks when they come late. With a
//! fixed window, every share would queue behind stale ones and be stale in its turn.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{
    Digest, Incarnation, Now, Peer, PeerMessage, RunSpec, Share, StateId, Step,
};

use super::{Effect, Layout};

const SHARE_BYTES_MAX: u64 = 1 << 20;
const SHARE_BYTES_MIN: u64 = 4 << 10;
/// A trickle beside the gradients of a step carries at least this fraction of one.
const SHARES_PER_GRADIENT: u64 = 64;
/// However small the gradient, the joiner's backlog of sums leaves time for this much.
const TRICKLED_BYTES: u64 = 64 << 10;
/// Asked for or waiting to be installed. Enough to fill a fast link, and little beside a slice.
const WINDOW_BYTES: u64 = 16 << 20;
const WINDOW_SHARES_MAX: u64 = 64;
const REPLY_TIME: Duration = Duration::from_secs(3);
/// Donors that had nothing to give are asked again after this long.
const SHUNNED_FOR: Duration = Duration::from_millis(200);

#[derive(Debug)]
struct Asked {
    donor: Incarnation,
    step: Step,
    at: Now,
}

#[derive(Debug)]
pub(super) struct Resync {
    /// The step of the installed shares.
    pub step: Step,
    count: u32,
    window: usize,
    window_max: usize,
    wanted: VecDeque<u32>,
    asked: BTreeMap<u32, Asked>,
    arrived: BTreeMap<u32, (Step, Bytes, Digest)>,
    /// Counting those being installed.
    installed: u32,
    installed_in_step: u32,
    /// The digest of the donor's whole slice at the step of the last share installed.
    pub expected: Digest,
    pub bytes: u64,
    pub donor: Option<Incarnation>,
    shunned: BTreeSet<Incarnation>,
    turn: usize,
    timeouts: u32,
    /// The time that one share takes under the cap on resyncs.
    pace: Duration,
    next_at: Now,
    shares_per_sum: u64,
    /// With fewer shares than this, it is cheaper to fetch them again than to roll them forward.
    shares_worth_keeping: u64,
}

impl Resync {
    pub fn new(now: Now, step: Step, layout: &Layout, spec: &RunSpec, turn: usize) -> Self {
        // On a slow link, a share still arrives within a fraction of a step.
        let caps = [spec.link_mbit, spec.resync_mbit].into_iter().filter(|&mbit| mbit > 0);
        let share_bytes =
            caps.min().map_or(SHARE_BYTES_MAX, |mbit| mbit.saturating_mul(125_000) / 50);
        let trickled = (layout.gradient_bytes() as u64 / SHARES_PER_GRADIENT).max(TRICKLED_BYTES);
        let share_bytes = if spec.link_mbit > 0 { share_bytes.min(trickled) } else { share_bytes };
        let share_bytes = share_bytes.clamp(SHARE_BYTES_MIN, SHARE_BYTES_MAX);
        let count =
            layout.state_bytes.div_ceil(share_bytes).clamp(1, layout.shares_max.max(1).into());
        let share_bytes = layout.state_bytes.div_ceil(count).max(1);
        let pace =
            Duration::from_nanos((share_bytes * 8_000).checked_div(spec.resync_mbit).unwrap_or(0));
        // Sums are not under the cap on resyncs, so there they are always the cheaper.
        let shares_per_sum =
            if pace.is_zero() { layout.gradient_bytes() as u64 / share_bytes } else { 0 };
        // Unless the link is known to be slow, the update holds shares up as long as the sum does.
        let shares_worth_keeping = shares_per_sum * if spec.link_mbit == 0 { 2 } else { 1 };
        Self {
            step,
            count: count as u32,
            window: 1,
            window_max: (WINDOW_BYTES / share_bytes).clamp(2, WINDOW_SHARES_MAX) as usize,
            wanted: (0..count as u32).collect(),
            asked: BTreeMap::new(),
            arrived: BTreeMap::new(),
            installed: 0,
            installed_in_step: 0,
            expected: Digest::default(),
            bytes: 0,
            donor: None,
            shunned: BTreeSet::new(),
            turn,
            timeouts: 0,
            pace,
            next_at: now + pace,
            shares_per_sum,
            shares_worth_keeping,
        }
    }

    pub fn is_blank(&self) -> bool {
        self.installed == 0
    }

    pub fn is_complete(&self) -> bool {
        self.installed == self.count
    }

    /// Whether the present step has brought fewer bytes of the state than the next sum will have.
    pub fn is_short_of_shares(&self) -> bool {
        u64::from(self.installed_in_step) < self.shares_per_sum && !self.is_complete()
    }

    pub fn permille(&self) -> u16 {
        (u64::from(self.installed) * 1000 / u64::from(self.count)) as u16
    }

    /// Share 0 comes alone: updates of the others depend on it.
    fn has_room(&self) -> bool {
        let window = if self.is_blank() { 1 } else { self.window };
        !self.wanted.is_empty() && self.asked.len() + self.arrived.len() < window
    }

    /// When [`Self::ask`] has something to do.
    pub fn due_at(&self) -> Option<Now> {
        self.has_room().then_some(self.next_at)
    }

    /// Asks for shares as of `at`, the latest step, preferring earlier tiers of `donors`.
    pub fn ask(&mut self, now: Now, at: StateId, donors: &[Vec<Peer>], out: &mut Vec<Effect>) {
        let is_able = |peer: &&Peer| !self.shunned.contains(&peer.incarnation);
        let mut tiers = donors.iter().map(|tier| tier.iter().filter(is_able).copied().collect());
        let Some(able) = tiers.find(|tier: &Vec<Peer>| !tier.is_empty()) else {
            self.shunned.clear();
            self.next_at = self.next_at.max(now + SHUNNED_FOR);
            return;
        };
        while self.has_room()
            && now >= self.next_at
            && let Some(index) = self.wanted.pop_front()
        {
            self.turn = self.turn.wrapping_add(1);
            let peer = able[self.turn % able.len()];
            self.asked.insert(index, Asked { donor: peer.incarnation, step: at.step, at: now });
            self.next_at = self.next_at.max(now.saturating_sub(self.pace)) + self.pace;
            let message = PeerMessage::WantState { at, share: Share { index, of: self.count } };
            out.push(Effect::ToPeer { peer, message, payload: Bytes::new() });
        }
    }

    pub fn on_share(
        &mut self,
        from: Incarnation,
        step: Step,
        share: Share,
        digest: Digest,
        bytes: Bytes,
    ) {
        if share.of != self.count || step < self.step {
            return;
        }
        // An answer that comes after the joiner gave up on it is as good as any.
        let late =
            self.wanted.iter().take(2 * self.window_max).position(|&index| index == share.index);
        let has_room =
            self.arrived.len() < self.window_max && (share.index == 0 || !self.is_blank());
        if self.asked.remove(&share.index).is_some()
            || late.filter(|_| has_room).and_then(|nth| self.wanted.remove(nth)).is_some()
        {
            self.bytes += bytes.len() as u64;
            self.arrived.insert(share.index, (step, bytes, digest));
            (self.donor, self.timeouts) = (Some(from), 0);
        }
    }

    /// Takes back the requests that `is_lost` picks, given their donor and their step.
    fn take_back(&mut self, is_lost: impl Fn(&Asked) -> bool) -> bool {
        let lost: Vec<_> = self.asked.extract_if(.., |_, asked| is_lost(asked)).collect();
        for (index, asked) in &lost {
            self.wanted.push_front(*index);
            self.shunned.insert(asked.donor);
        }
        !lost.is_empty()
    }

    pub fn give_up_on(&mut self, is_lost: impl Fn(Incarnation) -> bool) {
        self.take_back(|asked| is_lost(asked.donor));
    }

    /// A donor that is overdue loses all of its requests. Those that it kept would fill the
    /// narrowed window, and time out one by one, each after twice the wait of the last.
    pub fn expire(&mut self, now: Now) {
        let limit = REPLY_TIME * (1 << self.timeouts.min(6));
        let overdue = self.asked.values().filter(|asked| now > asked.at + limit);
        let silent: BTreeSet<_> = overdue.map(|asked| asked.donor).collect();
        if self.take_back(|asked| silent.contains(&asked.donor)) {
            self.timeouts += 1;
            self.narrow();
        }
    }

    /// Stops holding the next step back: the backlog is about to overflow.
    pub fn press_on(&mut self) {
        let step = self.step;
        if self.take_back(|asked| asked.step <= step) {
            self.narrow();
        }
    }

    /// A share has come from `donor`, `age` steps after it was taken.
    pub fn adapt(&mut self, now: Now, donor: Incarnation, age: u64, backlog_max: u64) {
        if age.saturating_mul(4) < backlog_max {
            self.window = self.window_max.min(self.window + 1);
        } else if age.saturating_mul(2) > backlog_max {
            self.window = (self.window - 1).max(1);
        }
        // A donor works through its requests in order, so any share shows that it is busy.
        self.asked
            .values_mut()
            .filter(|asked| asked.donor == donor)
            .for_each(|asked| asked.at = now);
    }

    fn narrow(&mut self) {
        self.window = self.window.div_ceil(2);
    }

    /// Whether nothing more can come for the present step.
    pub fn may_advance(&self) -> bool {
        self.asked.values().all(|asked| asked.step > self.step)
            && self.arrived.values().all(|(step, ..)| *step > self.step)
    }

    /// A share that was given up on may have come during the update, and is now too old.
    pub fn advance_to(&mut self, step: Step) {
        (self.step, self.installed_in_step) = (step, 0);
        for (index, _) in self.arrived.extract_if(.., |_, (of, ..)| *of < step) {
            self.wanted.push_front(index);
        }
    }

    /// Gives up a start that came too late in its step to be worth rolling forward. It does so
    /// only once, or a joiner that gets little in every step would never get anywhere.
    pub fn reconsider(&mut self, head: Step) {
        if head > self.step
            && !self.is_blank()
            && u64::from(self.installed) < std::mem::take(&mut self.shares_worth_keeping)
            && !self.is_complete()
        {
            (self.step, self.installed, self.wanted) = (head, 0, (0..self.count).collect());
            self.installed_in_step = 0;
            self.asked.clear();
            self.arrived.clear();
        }
    }

    /// The step that a blank state can jump to, as it has nothing to roll forward.
    pub fn skip_to(&mut self, heard: Step) {
        let pending = self.asked.values().map(|asked| asked.step);
        let arrived = self.arrived.values().map(|(step, ..)| *step);
        self.step = self.step.max(pending.chain(arrived).fold(heard, Step::min));
    }

    /// The shares that belong to the present step.
    pub fn take_installable(&mut self) -> Vec<Bytes> {
        let due: Vec<_> = self.arrived.extract_if(.., |_, (step, ..)| *step == self.step).collect();
        self.installed += due.len() as u32;
        self.installed_in_step += due.len() as u32;
        self.expected = due.last().map_or(self.expected, |(_, (.., digest))| *digest);
        due.into_iter().map(|(_, (_, bytes, _))| bytes).collect()
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Rank, RestoreId};

    use super::*;

    fn install_one(resync: &mut Resync) {
        let address = ([127, 0, 0, 1], 1).into();
        let donor = Peer { incarnation: Incarnation(1), address, trainer_port: 0 };
        let at = StateId { restore: RestoreId(0), rank: Rank(0), step: resync.step };
        resync.ask(Now::ZERO, at, &[vec![donor]], &mut Vec::new());
        let share = Share { index: 0, of: resync.count };
        resync.on_share(donor.incarnation, at.step, share, Digest(0), Bytes::new());
        assert_eq!(resync.take_installable().len(), 1);
    }

    #[test]
    fn a_donor_that_never_answers_costs_one_wait() {
        let address = ([127, 0, 0, 1], 1).into();
        let donors = [0, 1].map(|n| Peer { incarnation: Incarnation(n), address, trainer_port: 0 });
        let layout = Layout { state_bytes: 12 << 20, shares_max: 1000, ..Layout::default() };
        let spec = RunSpec { link_mbit: 50, ..RunSpec::default() };
        let mut resync = Resync::new(Now::ZERO, Step(7), &layout, &spec, 1);
        let at = StateId { restore: RestoreId(0), rank: Rank(0), step: Step(7) };
        for now in (0..60).map(|beats| Now::from_millis(100 * beats)) {
            resync.expire(now);
            for _ in 0..10 {
                let mut out = Vec::new();
                resync.ask(now, at, &[donors.to_vec()], &mut out);
                for effect in out {
                    if let Effect::ToPeer { peer, message, .. } = effect
                        && let PeerMessage::WantState { share, .. } = message
                        && peer == donors[0]
                    {
                        resync.adapt(now, peer.incarnation, 0, 4);
                        resync.on_share(peer.incarnation, at.step, share, Digest(0), Bytes::new());
                    }
                }
                resync.take_installable();
                if now < Now::from_secs(1) {
                    break;
                }
            }
        }
        assert!(resync.is_complete(), "{}", resync.permille());
    }

    #[test]
    fn a_start_smaller_than_a_sum_is_given_up_but_only_once() {
        let (summed_bytes, state_bytes) = (4 << 20, 12 << 20);
        let layout = Layout { summed_bytes, state_bytes, shares_max: 12, ..Layout::default() };
        let mut resync = Resync::new(Now::ZERO, Step(7), &layout, &RunSpec::default(), 0);
        install_one(&mut resync);
        resync.reconsider(Step(8));
        assert_eq!((resync.is_blank(), resync.step), (true, Step(8)));
        install_one(&mut resync);
        resync.reconsider(Step(9));
        assert_eq!((resync.is_blank(), resync.step), (false, Step(8)));
    }
}
