//! The scripted members of one lead. They cost so little that one machine can play 276,480 hosts.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use spareline_leader_load::{News, Pace, Script, Timer, Turn};
use spareline_protocol::{Down, Identity, Notice, Now, Request, Round, RunId, Up};

use super::{PoolConfig, SharedStats};

/// [`Crowd::poll`] is due this often. Each member sends a heartbeat at one of so many polls.
pub const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_HEARTBEAT: usize = 50;

pub(super) struct Crowd {
    members: Vec<(Identity, Script)>,
    /// What the lead has sent, to which members, and when they act on it.
    inbox: VecDeque<(Now, Vec<usize>, Down)>,
    timers: BTreeMap<(Now, u64), (usize, Timer)>,
    timer_ids: u64,
    /// The round of the latest short commit. All members share it.
    round: Arc<Round>,
    run: RunId,
    ticks: usize,
    out: Vec<(usize, Up)>,
    commit_delay: Duration,
    stats: SharedStats,
}

impl Crowd {
    pub fn new(members: Vec<Identity>, pace: Pace, pool_config: &PoolConfig) -> Self {
        Self {
            out: (0..members.len()).map(|nth| (nth, Up::LastSeen(Default::default()))).collect(),
            members: members.into_iter().map(|it| (it, Script::new(pace))).collect(),
            inbox: VecDeque::new(),
            timers: BTreeMap::new(),
            timer_ids: 0,
            round: Arc::default(),
            run: RunId::default(),
            ticks: 0,
            commit_delay: pool_config.commit_delay,
            stats: pool_config.stats.clone(),
        }
    }

    pub fn hear(&mut self, now: Now, members: Vec<usize>, down: Down) {
        if !matches!(down, Down::Heartbeat { .. }) {
            let delay = self.commit_delay * u32::from(matches!(down, Down::All(_)));
            self.inbox.push_back((now + delay, members, down));
        }
    }

    /// What the members send now.
    pub fn poll(&mut self, now: Now) -> Vec<(usize, Up)> {
        while let Some((_, members, down)) = self.inbox.pop_front_if(|it| it.0 <= now) {
            members.into_iter().for_each(|nth| self.deliver(now, nth, &down));
        }
        while let Some(due) = self.timers.first_entry().filter(|it| it.key().0 <= now) {
            let (nth, timer) = due.remove();
            self.act(now, nth, |script, turn| script.on_timer(turn, timer));
        }
        self.ticks += 1;
        for nth in
            (self.ticks % TICKS_PER_HEARTBEAT..self.members.len()).step_by(TICKS_PER_HEARTBEAT)
        {
            self.act(now, nth, Script::heartbeat);
            // A real host would repeat its hello before its lead gave it up.
            self.out
                .extend((!self.members[nth].1.is_open()).then(|| (nth, Up::Requests(Vec::new()))));
        }
        std::mem::take(&mut self.out)
    }

    fn deliver(&mut self, now: Now, nth: usize, down: &Down) {
        let (identity, script) = &self.members[nth];
        let news = match down {
            &Down::NewLeader { term, .. } => {
                let last_seen = script.last_seen(identity.name.clone(), self.run, term);
                let identity = identity.clone();
                return self.act(now, nth, |it, turn| it.hello(turn, identity, last_seen, true));
            }
            Down::Assignments(shared) => {
                let own = shared.hosts.iter().find(|it| it.0 == identity.peer.incarnation);
                own.map(|it| News::Assigned(Some((it.1, shared.group_version))))
            }
            Down::All(Notice::Committed(commit)) => {
                if self.round.step != commit.next.step
                    && let Some((_, round)) = commit.clone().expand(&script.round, Vec::new())
                {
                    self.round = round.into();
                }
                Some(News::Advance(commit.log_id, self.round.clone()))
            }
            Down::To(_, notice) | Down::All(notice) => {
                if let Notice::Welcome { run, .. } = *notice {
                    self.run = run;
                }
                News::of(notice.clone())
            }
            _ => None,
        };
        news.into_iter().for_each(|news| self.act(now, nth, |it, turn| it.hear(turn, news)));
    }

    fn act(&mut self, now: Now, nth: usize, act: impl FnOnce(&mut Script, &mut Turn)) {
        let ((identity, script), mut turn) =
            (&mut self.members[nth], Turn { now, ..Turn::default() });
        act(script, &mut turn);
        for (delay, timer) in turn.timers {
            self.timer_ids += 1;
            self.timers.insert((now + delay, self.timer_ids), (nth, timer));
        }
        for request in turn.requests {
            if let Request::Vote(vote) = &request {
                self.stats.lock().note_vote(vote.step);
            }
            self.out.push((nth, Up::Requests(vec![(identity.peer.incarnation, request)])));
        }
    }
}
