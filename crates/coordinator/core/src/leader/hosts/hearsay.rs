//! Brings the reports of leads into the sessions of the hosts that they cover.

use std::time::Duration;

use spareline_protocol::{GroupId, HostId, Now, SectionReport, Sighting, Slot, Stride, Timeouts};

use super::{HostTable, LinkId, View};
use crate::run_state::RunState;

impl HostTable {
    pub fn note_section(
        &mut self,
        now: Now,
        run_state: &RunState,
        link: LinkId,
        report: SectionReport,
    ) {
        let SectionReport { strides, released, covered, samples, longest_silence, longest_gap } =
            report;
        // A lead may not know yet that a member has begun a session elsewhere.
        let is_member = |it: &Self, host| it.link(host) == Some(link);
        let is_covered = |it: &Self, host| is_member(it, host) && it.sections.of(host).is_some();

        let section = self.sections.at(link);
        if now.saturating_sub(section.reported_at) > self.timing.heartbeat_timeout {
            section.covered.iter().for_each(|it| self.sessions[it.index()].returned_at = now);
        }
        for Stride { standing, activity, hosts } in strides {
            for (host, digest) in hosts {
                if is_covered(self, host) {
                    let session = &mut self.sessions[host.index()];
                    let computed = session.report.computed;
                    session.report.advance(standing, activity, digest);
                    if session.report.computed > computed {
                        session.finished_at = now;
                    }
                }
            }
        }
        for sighting in released {
            if is_covered(self, sighting.host) {
                self.release(run_state, sighting.host);
                self.note_sighting(now, sighting);
            }
        }
        self.sections.drop_samples(run_state, link);
        for host in covered {
            if is_member(self, host) {
                self.sections.cover(run_state, link, host);
            }
        }
        for sighting in samples {
            if is_covered(self, sighting.host) {
                self.sections.add_sample(run_state, sighting.host);
                self.note_sighting(now, sighting);
            }
        }
        let section = self.sections.at(link);
        (section.reported_at, section.heard_since) = (now, now.saturating_sub(longest_silence));
        if let Some((gap, host)) = longest_gap.filter(|it| is_member(self, it.1))
            && let Some(slot) = run_state.assignments().host(host).slot()
        {
            self.timing.record_gap(slot.group, gap);
        }
    }

    fn note_sighting(&mut self, now: Now, Sighting { host, silence, activity }: Sighting) {
        let session = &mut self.sessions[host.index()];
        (session.heard_at, session.report.activity) = (now.saturating_sub(silence), activity);
    }

    /// The host speaks for itself from now on.
    pub(super) fn release(&mut self, run_state: &RunState, host: HostId) {
        if let Some(at) = self.sections.release(run_state, host) {
            let session = &mut self.sessions[host.index()];
            let at = at.max(session.heard_at);
            (session.heard_at, session.hearing_at, session.staying_at) = (at, at, at);
        }
    }

    /// The time since the host, or a lead that covers it, was last heard.
    pub fn silent_for(&self, now: Now, host: HostId) -> Duration {
        let section = self.sections.of(host);
        now.saturating_sub(section.map_or_else(|| self[host].heard_at, |it| it.reported_at))
    }

    /// The link of the host's session. For a covered host, this spares the visit to that.
    pub fn link(&self, host: HostId) -> Option<LinkId> {
        self.sections.of(host).map_or_else(|| self.sessions.get(host.index())?.link, |it| it.link)
    }

    /// Call this once the link's hosts have been disconnected.
    pub fn forget_section(&mut self, link: LinkId) {
        self.sections.forget(link);
    }

    /// The link of each lead.
    pub fn leads(&self) -> impl Iterator<Item = LinkId> {
        self.sections.links()
    }

    /// How many hosts a poll reads.
    pub fn speaker_count(&self) -> usize {
        self.sections.speaker_count()
    }

    /// Returns the link of the host's lead, if that must be told now to pass everything on.
    pub fn renew_watch(&mut self, now: Now, host: HostId) -> Option<LinkId> {
        let link = self[host].link.filter(|_| self[host].relayed)?;
        let watched_at = &mut self.sections.at(link).watched_at;
        let is_due = watched_at.is_none_or(|at| now > at + Timeouts::WATCH / 2);
        is_due.then(|| *watched_at = Some(now)).map(|()| link)
    }
}

impl<'a> View<'a> {
    /// The time since the host, or a lead that covers it, was last heard.
    pub fn silent_for(&self, host: HostId) -> Duration {
        self.hosts.silent_for(self.now, host)
    }

    /// What the leader knows of the host was still true at this time.
    pub(crate) fn heard_at(&self, host: HostId) -> Now {
        let by_lead = self.hosts.sections.of(host).map(|it| it.heard_since);
        self.session(host).heard_at.max(by_lead.unwrap_or_default())
    }

    /// The hosts that a poll reads. Any other is in the condition of one of these, and no further from
    /// the usual.
    pub(crate) fn all_speakers(&self) -> impl Iterator<Item = HostId> + use<'a> {
        self.hosts.sections.speakers()
    }

    pub(crate) fn speaker_count(&self) -> usize {
        self.hosts.speaker_count()
    }

    /// The speakers among a group's hosts, by rank.
    pub(crate) fn speakers(&self, group: GroupId) -> impl Iterator<Item = HostId> + use<'a> {
        let members = self.run_state.assignments().members(group);
        self.hosts.sections.speaking_ranks(group).filter_map(|rank| members[rank.index()])
    }

    /// The speakers among the participants, each with its group.
    pub(crate) fn working_speakers(&self) -> impl Iterator<Item = (GroupId, HostId)> + use<'a> {
        let view = *self;
        let speakers = move |group| view.speakers(group).map(move |host| (group, host));
        self.run_state.participants().iter().flat_map(speakers)
    }

    /// Whether no rank of the section that begins at this slot is heard on another link.
    pub(crate) fn is_section_on(&self, first: Slot, link: LinkId) -> bool {
        let size = self.run_state.spec().ranks_per_relay();
        let ranks = self.hosts.sections.speaking_ranks(first.group);
        let holder = |rank| self.run_state.assignments().holder(Slot { rank, ..first });
        let mut hosts = ranks.filter(|it| it.0 / size == first.rank.0 / size).filter_map(holder);
        hosts.all(|host| self.session(host).link == Some(link))
    }

    /// Whether a lead that is heard still covers some of the group's hosts.
    pub(crate) fn is_sampled(&self, group: GroupId) -> bool {
        self.speakers(group).any(|it| self.is_covered(it) && self.is_alive(it))
    }

    pub(crate) fn is_covered(&self, host: HostId) -> bool {
        self.hosts.sections.of(host).is_some()
    }

    /// The hosts that are no speakers, and are silent because their leads are.
    pub(super) fn behind_silent_leads(self) -> impl Iterator<Item = HostId> + use<'a> {
        let sections = &self.hosts.sections;
        let silent =
            sections.iter().filter(move |it| self.now > it.reported_at + self.heartbeat_timeout);
        silent.flat_map(|it| it.covered.iter().copied()).filter(|&it| !sections.speaks(it))
    }
}
