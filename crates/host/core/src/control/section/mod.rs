//! What a lead keeps from the leader, and what it says in its place.
//!
//! The lead has each member's latest report, and knows what the leader has of it. News of any kind goes
//! on unchanged. Only what changes in every step waits for the next [`SectionReport`]. A lead decides
//! nothing, and all that it knows comes again with its members' next sessions.

mod member;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    Hello, HostPhase, Incarnation, Notice, Now, Request, SectionReport, Sighting, Step, Stride,
    SumReport, Timeouts,
};

use self::member::{Condition, Member};

/// A member's connection is closed long before it has been silent for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// A new leader begins its polls only once the members that it has welcomed are covered.
const COVERED_WITHIN: Duration = Duration::from_millis(20);

/// The lead's side of a section, without I/O.
#[derive(Debug, Default)]
pub struct Section {
    members: BTreeMap<Incarnation, Member>,
    /// The process that has last said hello under each name.
    names: BTreeMap<String, Incarnation>,
    /// What is already known of the next report.
    next: SectionReport,
    report_at: Now,
    /// When a covered member may first have missed a heartbeat.
    check_at: Now,
    watched_until: Now,
    passes_wanted: Option<Step>,
}

impl Section {
    /// Takes a member's request, and returns what the leader is to get for it.
    pub fn filter(&mut self, now: Now, from: Incarnation, request: Request) -> Option<Request> {
        if let Request::Hello(hello) = &request {
            self.on_hello(now, from, hello);
        }
        let Some(member) = self.members.get_mut(&from) else { return Some(request) };
        if let (Request::Report(_) | Request::Heartbeat(_), Some(host)) =
            (&request, member.covered())
        {
            self.next.longest_gap = self.next.longest_gap.max(Some((member.silence(now), host)));
        }
        member.filter(now, request, self.passes_wanted)
    }

    fn on_hello(&mut self, now: Now, from: Incarnation, hello: &Hello) {
        if self.members.get(&from).is_some_and(|it| it.session > hello.session) {
            return;
        }
        // Two processes of one name have one number, so the earlier must not be spoken for again.
        let earlier = self.names.insert(hello.identity.name.clone(), from);
        let earlier = earlier.and_then(|it| self.members.remove(&it));
        self.next.released.extend(earlier.and_then(|mut it| it.release(now)));
        self.members.insert(from, Member::new(now, hello));
    }

    /// Call this with each notice that the lead passes on to one member.
    pub fn on_notice(&mut self, now: Now, to: Incarnation, notice: &Notice) {
        self.members.get_mut(&to).into_iter().for_each(|it| it.on_notice(now, notice));
        if let Notice::Welcome { .. } = notice {
            self.report_at = self.report_at.min(now + COVERED_WITHIN);
        }
    }

    /// Joins the members' reports of written sums, of which each sends one in every step. None of those
    /// overtakes another request of its member.
    pub fn pack(&self, batch: Vec<(Incarnation, Request)>) -> Vec<(Incarnation, Request)> {
        let (mut packed, mut open, mut behind) = (Vec::new(), None::<usize>, BTreeSet::new());
        for (from, request) in batch {
            let number = self.members.get(&from).and_then(|it| it.host);
            let (Some(host), &Request::Sums(SumReport::Written { file, checksum })) =
                (number, &request)
            else {
                behind.insert(from);
                packed.push((from, request));
                continue;
            };
            match open.filter(|_| !behind.contains(&from)).map(|at| &mut packed[at]) {
                Some((_, Request::SectionSums(sums))) => sums.push((host, file, checksum)),
                _ => {
                    (open, behind) = (Some(packed.len()), BTreeSet::new());
                    packed.push((from, Request::SectionSums(vec![(host, file, checksum)])));
                }
            }
        }
        packed
    }

    /// Whether the leader has welcomed the member's present session.
    pub fn is_welcomed(&self, member: Incarnation) -> bool {
        self.members.get(&member).is_some_and(|it| it.host.is_some())
    }

    /// A member's connection has closed. Returns its last words, if the leader lacks them.
    pub fn on_gone(&mut self, host: Incarnation) -> Option<Request> {
        self.members.remove(&host)?.last_words()
    }

    /// The lead has a new session, and so every member is about to begin one.
    pub fn restart(&mut self, now: Now) {
        let members = std::mem::take(&mut self.members).into_values();
        self.next.released.extend(members.filter_map(|mut it| it.release(now)));
    }

    /// The leader wants to hear every member for a while.
    pub fn watch(&mut self, now: Now) {
        if now >= self.watched_until {
            self.report_at = now;
        }
        self.watched_until = now + Timeouts::WATCH;
    }

    /// The leader cannot wait for the votes to learn of this step's passes. Returns those kept so far.
    pub fn want_passes(&mut self, step: Step) -> Vec<(Incarnation, Request)> {
        self.passes_wanted = Some(step);
        let members = self.members.iter_mut();
        members.filter_map(|(&from, it)| Some((from, it.kept_passes(step)?))).collect()
    }

    /// When [`Self::poll`] must be called next.
    pub fn wake_at(&self) -> Option<Now> {
        let is_in_use = !self.members.is_empty() || !self.next.released.is_empty();
        is_in_use.then_some(self.report_at.min(self.check_at))
    }

    /// Returns a report once in each `heartbeat`, and as soon as a member has missed one. It must
    /// reach the leader after every request that [`Self::filter`] has returned.
    pub fn poll(&mut self, now: Now, heartbeat: Duration) -> Option<SectionReport> {
        self.wake_at().filter(|&at| now >= at)?;
        let silence_max = heartbeat * 3 / 2;
        let is_due = now >= self.report_at || self.longest_silence(now) >= silence_max;
        let report = is_due.then(|| self.report(now, silence_max));
        if is_due {
            self.report_at = now + heartbeat;
        }
        // The hosts of a dead machine miss their heartbeats one by one, and should share a report.
        let left = silence_max.saturating_sub(self.longest_silence(now));
        self.check_at = now + left.max(heartbeat / 4);
        report
    }

    fn longest_silence(&self, now: Now) -> Duration {
        let covered = self.members.values().filter(|it| it.covered().is_some());
        covered.map(|it| it.silence(now)).max().unwrap_or_default()
    }

    fn report(&mut self, now: Now, silence_max: Duration) -> SectionReport {
        self.members.retain(|_, it| it.covered().is_some() || it.silence(now) < FORGOTTEN_AFTER);
        if self.names.len() > self.members.len() {
            self.names.retain(|_, it| self.members.contains_key(it));
        }
        let (mut report, mut cohorts) = (std::mem::take(&mut self.next), Vec::<Cohort>::new());
        for member in self.members.values_mut() {
            let condition = member.condition();
            let index = cohorts.iter().position(|it| it.condition == condition);
            let index = index.unwrap_or_else(|| {
                cohorts.push(Cohort { condition, stride: None, extremes: None });
                cohorts.len() - 1
            });
            member.add_progress(&mut cohorts[index].stride);
            if now < self.watched_until || member.silence(now) >= silence_max {
                report.released.extend(member.release(now));
            } else {
                report.covered.extend(member.cover());
                member.sighting(now).into_iter().for_each(|it| cohorts[index].compare(it));
            }
        }
        for Cohort { stride, extremes, .. } in cohorts {
            report.strides.extend(stride);
            report.samples.extend(extremes.into_iter().flatten());
        }
        report.samples.sort_by_key(|it| it.host);
        report.samples.dedup_by_key(|it| it.host);
        SectionReport { longest_silence: self.longest_silence(now), ..report }
    }
}

/// The members that are in one condition, and so differ only in their clocks.
struct Cohort {
    condition: Condition,
    stride: Option<Stride>,
    /// The first to be overdue, the last to have made progress, and the one with the longest pass.
    extremes: Option<[Sighting; 3]>,
}

impl Cohort {
    fn compare(&mut self, new: Sighting) {
        let [oldest, newest, slowest] = self.extremes.get_or_insert([new; 3]);
        // A covered spare is idle, and no deadline reads its clocks.
        if new.activity.group_version == 0 {
            return;
        }
        let pass = |it: &Sighting| (it.activity.times.get(HostPhase::Compute), it.activity.elapsed);
        if new.activity.elapsed > oldest.activity.elapsed {
            *oldest = new;
        }
        if new.activity.elapsed < newest.activity.elapsed {
            *newest = new;
        }
        if pass(&new) > pass(slowest) {
            *slowest = new;
        }
    }
}
