//! A host's way to the leader, and a captain's service to its crew.
//!
//! Hosts never look for the leader. They stay connected to every coordinator, and a new leader
//! announces itself on those connections, so a failover costs one round trip and no reconnects.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    Down, Epoch, Incarnation, Notice, Now, Peer, Request, Step, Testimony, Up,
};

use super::{Effect, MemberId, Route};

const HELLO_AGAIN_AFTER: Duration = Duration::from_secs(3);
const ADRIFT_AFTER: Duration = Duration::from_secs(1);
const ADRIFT_GAP: Duration = Duration::from_millis(400);
/// A captain keeps its crew through an election, but not for longer: it may be the one cut off.
const CREW_KEPT_FOR: Duration = Duration::from_millis(2500);
/// A captain gathers requests for this long before it passes them on.
const URGENT_LINGER: Duration = Duration::from_millis(1);
const ROUTINE_LINGER: Duration = Duration::from_millis(50);
const OUTBOX_MAX: usize = 1024;

#[derive(Debug, Default)]
struct Member {
    /// Known from its first request.
    host: Option<Incarnation>,
    heard_at: Now,
    /// The round of its last vote.
    voted_in: Option<(Epoch, Step)>,
}

#[derive(Debug)]
pub(super) struct Uplink {
    me: Incarnation,
    /// The open routes, each with the term of the leader behind it, if any.
    routes: BTreeMap<Route, Option<u64>>,
    term: u64,
    route: Option<Route>,
    session: u64,
    is_welcomed: bool,
    hello_at: Now,
    leader_heard_at: Now,
    /// The leader talks, but does not hear.
    unheard_at: Option<Now>,
    adrift_at: Now,
    pub patience: Duration,

    captain: Option<Peer>,
    captain_heard_at: Now,
    dialled: Option<(bool, Option<Peer>)>,

    coordinators: Vec<String>,
    members: BTreeMap<MemberId, Member>,
    /// The hosts of this one's group. The other members are spares, and do not vote.
    crew: BTreeSet<Incarnation>,
    outbox: Vec<(Incarnation, Request)>,
    pub flush_at: Option<Now>,
}

impl Uplink {
    pub fn new(me: Incarnation) -> Self {
        Self {
            me,
            routes: BTreeMap::new(),
            term: 0,
            route: None,
            session: 0,
            is_welcomed: false,
            hello_at: Now::ZERO,
            leader_heard_at: Now::ZERO,
            unheard_at: None,
            adrift_at: Now::ZERO,
            patience: Duration::from_secs(1),
            captain: None,
            captain_heard_at: Now::ZERO,
            dialled: None,
            coordinators: Vec::new(),
            members: BTreeMap::new(),
            crew: BTreeSet::new(),
            outbox: Vec::new(),
            flush_at: None,
        }
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    pub fn leaderless_for(&self, now: Now) -> Duration {
        now.saturating_sub(self.leader_heard_at)
    }

    pub fn set_captain(&mut self, captain: Option<Peer>) {
        self.captain = captain.filter(|captain| captain.incarnation != self.me);
    }

    pub fn set_crew(&mut self, crew: &[Peer]) {
        self.crew = crew.iter().map(|peer| peer.incarnation).collect();
    }

    pub fn on_opened(&mut self, route: Route, testimony: Testimony, out: &mut Vec<Effect>) {
        self.on_closed(route);
        self.routes.insert(route, None);
        out.push(Effect::Up(route, Up::Testimony(testimony)));
    }

    pub fn on_closed(&mut self, route: Route) {
        self.routes.remove(&route);
        if self.route == Some(route) {
            (self.route, self.is_welcomed) = (None, false);
        }
    }

    /// Passes on what is for the crew, and returns what is for this host.
    pub fn on_down(
        &mut self,
        now: Now,
        route: Route,
        down: Down,
        out: &mut Vec<Effect>,
    ) -> Option<Notice> {
        if matches!(route, Route::Captain(_)) {
            self.captain_heard_at = now;
        }
        if let Down::Lead { term, coordinators } = down {
            *self.routes.get_mut(&route)? = Some(term);
            if term >= self.term {
                // A captain repeats this when its own session begins anew, and ours must too.
                self.route = self.route.filter(|&own| own != route && term == self.term);
                self.term = term;
                if self.coordinators != coordinators {
                    self.coordinators.clone_from(&coordinators);
                    out.push(Effect::Coordinators(coordinators));
                }
            }
            return None;
        }
        if self.route != Some(route) {
            return None;
        }
        self.leader_heard_at = now;
        let notice = match down {
            Down::Beat { patience } => {
                self.patience = patience.min(Duration::from_secs(60));
                return None;
            }
            Down::To(host, _) if host != self.me => {
                let member = self.members.iter().filter(|(_, known)| known.host == Some(host));
                out.push(Effect::ToMembers(member.map(|(&id, _)| id).collect(), down));
                return None;
            }
            Down::To(_, notice) => notice,
            Down::All(notice) => {
                self.tell_crew(|| Down::All(notice.clone()), out);
                notice
            }
            Down::Lead { .. } => return None,
        };
        match notice {
            Notice::Welcome { session, .. } if session != self.session => return None,
            Notice::Welcome { .. } => self.is_welcomed = true,
            Notice::Unheard => self.unheard_at = Some(now),
            // Until the welcome, the host may have missed what came before a notice.
            Notice::Refused(_) | Notice::End(_) => {}
            _ if !self.is_welcomed => return None,
            _ => {}
        }
        Some(notice)
    }

    /// Moves to the best route there is. If the host must now say hello, returns the number of
    /// its session and whether that goes through a captain.
    pub fn steer(&mut self, now: Now, out: &mut Vec<Effect>) -> Option<(u64, bool)> {
        let is_captain_well = now < self.captain_heard_at + self.patience / 2;
        let leading = self.routes.iter().filter(|&(_, &term)| term == Some(self.term));
        let best = leading.map(|(&route, _)| route).max_by_key(|&route| match route {
            Route::Captain(peer) if self.captain == Some(peer) && is_captain_well => 2,
            Route::Coordinator(_) => 1,
            Route::Captain(_) => 0,
        });
        let has_moved = best != self.route;
        if has_moved {
            (self.route, self.is_welcomed, self.leader_heard_at) = (best, false, now);
            self.session += 1;
            self.outbox.clear();
            match best {
                Some(Route::Coordinator(_)) => self.tell_crew(|| self.lead(), out),
                Some(Route::Captain(_)) => {
                    out.extend(
                        std::mem::take(&mut self.members).into_keys().map(Effect::CloseMember),
                    );
                }
                None => {}
            }
        }

        // The old route stays open until the new one works: its closing would look like a death.
        let via = match self.route {
            Some(Route::Captain(peer)) => Some(peer),
            _ => None,
        };
        // A new leader's session begins behind the same captain. If members dialled the
        // coordinators while they wait for its welcome, a failover would bring them all.
        let has_worked = self.is_welcomed || self.dialled == Some((false, via));
        let is_relayed = has_worked && via.is_some() && via == self.captain && is_captain_well;
        let still_dialled = self.dialled.and_then(|(_, captain)| captain);
        let is_direct = self.is_welcomed && via.is_none();
        let is_cut =
            still_dialled.is_none_or(|peer| !self.routes.contains_key(&Route::Captain(peer)));
        let captain = if is_direct || is_cut { self.captain } else { still_dialled };
        if self.dialled.replace((!is_relayed, captain)) != Some((!is_relayed, captain)) {
            out.push(Effect::Dial { coordinators: !is_relayed, captain });
            // The runtime closes the others without a word.
            self.routes.retain(|route, _| match *route {
                Route::Coordinator(_) => !is_relayed,
                Route::Captain(peer) => captain == Some(peer),
            });
        }

        let is_due = has_moved || !self.is_welcomed && now > self.hello_at + HELLO_AGAIN_AFTER;
        (is_due && self.route.is_some()).then(|| {
            self.hello_at = now;
            (self.session, via.is_some())
        })
    }

    pub fn on_heartbeat(&mut self, now: Now, testimony: &Testimony, out: &mut Vec<Effect>) {
        // A member that hears its captain stays with it, even if the captain does not hear back.
        let limit = HELLO_AGAIN_AFTER + self.patience;
        let unheard = self.members.extract_if(.., |_, member| now > member.heard_at + limit);
        out.extend(unheard.map(|(member, _)| Effect::CloseMember(member)));
        if self.leaderless_for(now) < CREW_KEPT_FOR {
            self.tell_crew(|| Down::Beat { patience: self.patience }, out);
        }
        let is_unheard = self.unheard_at.is_some_and(|at| now < at + ADRIFT_AFTER / 2);
        let is_adrift = is_unheard || self.leaderless_for(now) > ADRIFT_AFTER.max(self.patience);
        if is_adrift && now > self.adrift_at + ADRIFT_GAP {
            self.adrift_at = now;
            for &route in self.routes.keys().filter(|route| matches!(route, Route::Coordinator(_)))
            {
                out.push(Effect::Up(route, Up::Testimony(testimony.clone())));
                out.push(Effect::Up(route, Up::Adrift));
            }
        }
    }

    /// Time in which this host was not listening says nothing about the others.
    pub fn excuse(&mut self, now: Now, lost: Duration) {
        self.leader_heard_at += lost;
        self.captain_heard_at += lost;
        self.members.values_mut().for_each(|member| member.heard_at += lost);
        // The leader's complaints of our silence are about to be read. They are no reason to
        // have it replaced.
        if lost > self.patience / 2 {
            self.adrift_at = now + ADRIFT_AFTER / 2;
        }
    }

    pub fn send(&mut self, request: Request, out: &mut Vec<Effect>) {
        if self.is_welcomed || matches!(request, Request::Hello(_)) {
            self.outbox.push((self.me, request));
            self.flush(out);
        }
    }

    pub fn flush(&mut self, out: &mut Vec<Effect>) {
        self.flush_at = None;
        let requests = std::mem::take(&mut self.outbox);
        if let Some(route) = self.route.filter(|_| !requests.is_empty()) {
            out.push(Effect::Up(route, Up::Requests(requests)));
        }
    }

    pub fn on_member(&mut self, now: Now, member: MemberId, up: Up, out: &mut Vec<Effect>) {
        if matches!(self.route, Some(Route::Captain(_))) {
            return out.push(Effect::CloseMember(member));
        }
        self.members.entry(member).or_default().heard_at = now;
        match up {
            Up::Testimony(_) if self.route.is_some() => {
                out.push(Effect::ToMembers(vec![member], self.lead()));
            }
            Up::Requests(requests) => {
                for (host, request) in requests {
                    let due = now + self.note_request(member, host, &request);
                    self.flush_at = Some(self.flush_at.map_or(due, |at| at.min(due)));
                    self.outbox.push((host, request));
                }
                if self.outbox.len() >= OUTBOX_MAX {
                    self.flush(out);
                }
            }
            Up::Testimony(_) | Up::Adrift | Up::Gone(_) => {}
        }
    }

    /// Returns how long the request may wait for others.
    fn note_request(&mut self, member: MemberId, host: Incarnation, request: &Request) -> Duration {
        let known = self.members.entry(member).or_default();
        known.host = Some(host);
        match request {
            Request::Report(report) if report.trouble.is_none() => ROUTINE_LINGER,
            // A commit needs every vote, so only a crew's last is urgent. Sent one by one, the
            // votes of a large run would queue at the leader in front of the one that decides.
            Request::Vote(vote) => {
                let round = Some((vote.epoch, vote.step));
                known.voted_in = round;
                let is_awaited = |member: &Member| {
                    member.voted_in != round
                        && member.host.is_some_and(|host| self.crew.contains(&host))
                };
                if self.members.values().any(is_awaited) { ROUTINE_LINGER } else { Duration::ZERO }
            }
            _ => URGENT_LINGER,
        }
    }

    pub fn on_member_closed(&mut self, member: MemberId, out: &mut Vec<Effect>) {
        let Some(host) = self.members.remove(&member).and_then(|known| known.host) else { return };
        let has_reconnected = self.members.values().any(|known| known.host == Some(host));
        if let Some(route) = self.route.filter(|_| !has_reconnected) {
            self.flush(out);
            out.push(Effect::Up(route, Up::Gone(host)));
        }
    }

    fn lead(&self) -> Down {
        Down::Lead { term: self.term, coordinators: self.coordinators.clone() }
    }

    fn tell_crew(&self, down: impl FnOnce() -> Down, out: &mut Vec<Effect>) {
        if !self.members.is_empty() {
            out.push(Effect::ToMembers(self.members.keys().copied().collect(), down()));
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Digest, Mark, Report, RunId, Vote};

    use super::*;

    #[test]
    fn a_member_stays_behind_its_captain_through_a_failover() {
        let address = ([127, 0, 0, 1], 1).into();
        let captain = Peer { incarnation: Incarnation(1), address, trainer_port: 0 };
        let (me, route, now) = (Incarnation(2), Route::Captain(captain), Now::ZERO);
        let (mut uplink, mut out) = (Uplink::new(me), Vec::new());
        let lead = |term| Down::Lead { term, coordinators: Vec::new() };
        uplink.set_captain(Some(captain));
        uplink.on_opened(route, Testimony::default(), &mut out);
        uplink.on_down(now, route, lead(1), &mut out);
        let (session, _) = uplink.steer(now, &mut out).unwrap();
        let (run, spec, mark) = (RunId(0), Box::default(), Mark::default());
        let welcome = Down::To(me, Notice::Welcome { session, run, spec, mark });
        uplink.on_down(now, route, welcome, &mut out);
        uplink.steer(now, &mut out);
        assert!(matches!(out.last(), Some(Effect::Dial { coordinators: false, .. })));

        out.clear();
        uplink.on_down(now, route, lead(2), &mut out);
        assert_eq!(uplink.steer(now, &mut out), Some((session + 1, true)));
        assert!(out.is_empty(), "{out:?}");
    }

    #[test]
    fn a_captain_hurries_only_its_crews_last_vote() {
        let address = ([127, 0, 0, 1], 1).into();
        let peer = |nth| Peer { incarnation: Incarnation(nth), address, trainer_port: 0 };
        let mut uplink = Uplink::new(Incarnation(0));
        // Host 3 talks to the leader itself, and host 4 is a spare.
        uplink.set_crew(&[0, 1, 2, 3].map(peer));
        let mut linger = |nth, request| {
            let up = Up::Requests(vec![(Incarnation(nth), request)]);
            uplink.on_member(Now::ZERO, MemberId(nth), up, &mut Vec::new());
            uplink.flush_at.take().unwrap()
        };
        for nth in [1, 2, 4] {
            assert_eq!(linger(nth, Request::Report(Report::default())), ROUTINE_LINGER);
        }
        for epoch in [Epoch(1), Epoch(2)] {
            let vote = Request::Vote(Vote {
                epoch,
                step: Step(7),
                digest: Digest(0),
                norm_squared: 0.0,
                loss: None,
                took: Duration::ZERO,
                excused: Duration::ZERO,
                blocked: Duration::ZERO,
                waited: None,
            });
            assert_eq!(linger(2, vote.clone()), ROUTINE_LINGER);
            assert_eq!(linger(1, vote), Duration::ZERO);
        }
    }
}
