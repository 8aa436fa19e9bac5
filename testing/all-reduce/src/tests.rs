//! The host under test has the slot `g0r0` in a run of three groups. `peer(n)` has group `n`.

use bytes::Bytes;
use spareline_protocol::{GroupId, GroupSet, Lane, Now, PeerMessage};

use super::*;

fn peer(nth: u64) -> Peer {
    Peer { incarnation: Incarnation(nth), address: ([127, 0, 0, 1], 1).into(), trainer_port: 0 }
}

fn float(value: f32) -> Bytes {
    value.to_le_bytes().into_iter().collect()
}

/// Step 5 of generation 1, in which group 2 has no part.
fn view() -> ClusterView {
    let (mut view, groups) = (ClusterView::new(peer(0), None), [0, 1].map(GroupId));
    view.set_lane(Lane { peers: (0..3).map(|nth| Some(peer(nth))).collect(), ..Lane::default() });
    view.round = Round {
        generation: Generation(1),
        step: Step(5),
        participants: GroupSet::from_iter(groups),
        groups: GroupSet::from_iter(groups),
        absences: vec![0; 2],
        skips: vec![0; 2],
        ..Round::default()
    };
    view
}

/// The gradient is one float, and this host reduces it.
fn reducer() -> (Box<dyn AllReduce>, Participants) {
    let (view, layout) = (view(), Layout { summed_bytes: 4, ..Layout::default() });
    let hosts = Participants::new(&view, GroupId(0)).unwrap();
    (over_tcp().begin(&view.round, &hosts, Blocks::new(&layout, 2, 0)), hosts)
}

fn part(group: u32) -> PeerMessage {
    PeerMessage::Part { generation: Generation(1), step: Step(5), block: 0, group: GroupId(group) }
}

/// Empties `out`, and returns the messages to peers that it had.
fn sent(out: &mut Vec<Effect>) -> Vec<(Peer, PeerMessage)> {
    let to_peer = |effect| match effect {
        Effect::ToPeer { peer, message, .. } => Some((peer, message)),
        _ => None,
    };
    out.drain(..).filter_map(to_peer).collect()
}

#[test]
fn a_reducer_adds_the_parts_and_sends_the_sum_again_after_a_lost_connection() {
    let ((mut reducer, hosts), mut out) = (reducer(), Vec::new());
    assert!(!reducer.receive(Now::from_millis(0), &hosts, 1, &part(0), float(9.0), &mut out));
    assert!(reducer.receive(Now::from_millis(0), &hosts, 1, &part(1), float(2.0), &mut out));
    assert_eq!(reducer.sum(), None);
    reducer.start(Now::from_millis(0), &hosts, vec![(GroupId(0), float(1.0))], &mut out);
    assert_eq!(reducer.sum(), Some(vec![float(3.0)]));

    let first = sent(&mut out);
    reducer.on_connection_lost(1);
    reducer.resend(&hosts, &mut out);
    assert_eq!((first.len(), sent(&mut out)), (1, first));
}

#[test]
fn an_exchange_that_only_waits_for_a_peer_frees_the_link() {
    let ((mut reducer, hosts), lull) = (reducer(), Now::from_millis(200));
    assert!(!reducer.needs_link(Now::from_millis(0), lull));
    reducer.start(Now::from_millis(1000), &hosts, vec![(GroupId(0), float(1.0))], &mut Vec::new());
    assert_eq!(
        [1100, 1300].map(|now| reducer.needs_link(Now::from_millis(now), lull)),
        [true, false]
    );
    assert_eq!(reducer.awaited(&hosts), [1].into());
}

#[test]
fn only_a_fenced_sender_is_recorded_and_only_once() {
    let (mut exchange, view, mut out) = (over_tcp(), view(), Vec::new());
    for sender in [1, 2, 2] {
        exchange.on_dropped(&view, peer(sender), (Generation(0), Step(5)), &mut out);
    }
    assert!(matches!(out[..], [Effect::Record(_, Record::Rejected { from: Incarnation(2), .. })]));
}
