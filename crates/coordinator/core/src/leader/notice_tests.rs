//! What the leader sends must not grow with the square of a group, of a lane or of the log.

use spareline_protocol::{
    Down, Hello, HostId, Incarnation, LastSeen, LogId, Model, Notice, Report, Request, RestoreId,
    Step,
};

use super::{
    Action, LinkId, notify,
    testing::{Cluster, identity},
};
use crate::{
    placement::Move,
    run_state::{Entry, Membership},
};

/// Each group has a link, and has been told everything. A spare has the ninth.
fn cluster() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.apply(Entry::Join { hosts: vec![identity(24)], model: None });
    for (session, nth) in cluster.leader.shared.hosts.sessions_mut().iter_mut().zip(0..) {
        session.link = Some(LinkId(nth / 3));
    }
    let cx = &mut cluster.leader.shared.context(&cluster.run_state);
    notify::tell_changes(cx, (0..25).map(HostId), false);
    cluster.apply(cluster.commit_entry());
    cluster
}

impl Cluster {
    fn apply(&mut self, entry: Entry) -> Vec<(Down, Vec<LinkId>)> {
        let log_id = LogId { term: 1, index: self.run_state.log_id().index + 1 };
        let changes = self.run_state.apply(log_id, entry);
        self.leader.on_applied(&self.run_state, &changes);
        self.sent()
    }

    fn sent(&mut self) -> Vec<(Down, Vec<LinkId>)> {
        let messages = |action| match action {
            Action::Send(link, down) => vec![(down, vec![link])],
            Action::Each(links, notice) => {
                let each = links
                    .into_iter()
                    .flat_map(|(link, hosts)| hosts.into_iter().map(move |it| (link, it)));
                each.map(|(link, host)| (Down::To(host, notice.clone()), vec![link])).collect()
            }
            Action::Multicast(down, links) => vec![(down, links)],
            Action::Announce(it) => it.divide((0..9).map(LinkId)),
            _ => Vec::new(),
        };
        self.leader.take_actions().into_iter().flat_map(messages).collect()
    }

    /// Evicts g7, and gives one of its slots to the spare.
    fn replace_a_host(&mut self) -> Vec<(Down, Vec<LinkId>)> {
        let to = Move { host: HostId(24), slot: "g7r1".parse().unwrap() };
        let mut membership = Membership { moves: vec![to], ..Membership::of(&self.run_state) };
        membership.participants.remove(to.slot.group);
        self.apply(Entry::Reconfigure { generation: self.run_state.generation(), membership })
    }
}

#[test]
fn a_group_is_sent_once_on_each_link_and_a_lane_as_a_difference() {
    let (mut cluster, rank) = (cluster(), spareline_protocol::Rank(1));
    let former = cluster.run_state.assignments().lane(rank);
    let (sent, assignments) = (cluster.replace_a_host(), cluster.run_state.assignments());
    let (mut lists, mut lanes, mut changes) = (Vec::new(), Vec::new(), 0);
    for (down, links) in sent {
        match down {
            Down::Assignments(shared) => {
                for host in 21..24 {
                    let told = shared.clone().of(Incarnation(host.into()));
                    assert_eq!(told, assignments.assignment(HostId(host)));
                }
                lists.extend(links);
            }
            Down::To(_, Notice::Assignment(Some(_))) => lists.extend(links),
            Down::To(host, Notice::Lane(_)) => lanes.push(host),
            Down::To(_, Notice::LaneChange(change)) => {
                assert_eq!(change.clone().apply(&assignments.lane(rank)), None);
                assert_eq!(change.apply(&former), Some(assignments.lane(rank)));
                changes += 1;
            }
            _ => {}
        }
    }
    assert_eq!((lists, lanes, changes), (vec![LinkId(7), LinkId(8)], vec![Incarnation(24)], 7));
}

#[test]
fn an_ordinary_commit_is_one_short_message_and_digests_follow_only_for_standbys() {
    let mut cluster = cluster();
    let [(short, links)] = &cluster.apply(cluster.commit_entry())[..] else { panic!() };
    assert!(postcard::to_stdvec(short).unwrap().len() <= 50 && links.len() == 9, "{short:?}");

    cluster.replace_a_host();
    let former = cluster.run_state.round();
    let mut sent = cluster.apply(cluster.commit_entry()).into_iter();
    let Some((Down::All(Notice::Committed(short)), _)) = sent.next() else { panic!() };
    let logged = cluster.run_state.recent_record(former.step, former.generation).unwrap();
    let expanded = short.expand(&former, logged.digests.clone());
    assert_eq!(expanded, Some((logged.clone(), cluster.run_state.round())));
    let digests = sent.map(|(down, links)| match down {
        Down::All(Notice::Advance { records, first_rank, .. }) => {
            (links, first_rank.0, records[0].digests.len())
        }
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(digests), [(vec![LinkId(7), LinkId(8)], 0, 3)]);
}

#[test]
fn only_a_process_that_has_followed_the_run_is_sent_the_steps_that_it_missed() {
    for (model, expected) in [(None, 2), (Some(Model { parameters: 1, facts: Vec::new() }), 0)] {
        let mut cluster = cluster();
        let hello = Request::Hello(Box::new(Hello {
            identity: identity(24),
            last_seen: LastSeen::default(),
            model,
            session: 1,
            relayed: false,
            heard: (RestoreId(0), Step(0)),
            lane_version: 0,
            assigned: None,
            report: Report::default(),
            leaving_for: <_>::default(),
            start_up: None,
            job: None,
        }));
        cluster.leader.on_request(&cluster.run_state, LinkId(8), Incarnation(24), hello);
        cluster.leader.after_requests(&cluster.run_state);
        let records = cluster.sent().into_iter().find_map(|(down, _)| match down {
            Down::To(_, Notice::Advance { records, .. }) => Some(records.len()),
            _ => None,
        });
        assert_eq!(records, Some(expected));
    }
}
