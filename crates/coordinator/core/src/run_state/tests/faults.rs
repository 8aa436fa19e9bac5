use spareline_protocol::HostPhase;

use super::*;

#[test]
fn the_latest_faults_are_remembered_with_their_numbers() {
    let mut run_state = training();
    let faults = vec![Fault::new(HostId(2), Cause::Closed); 300];
    let membership = Membership { faults, cut_off: set(&[1]), ..Membership::default() };
    let generation = run_state.generation();
    let changes = append(&mut run_state, Entry::Reconfigure { generation, membership });
    assert!(changes.iter().any(|change| matches!(change, Change::Outage { .. })));
    assert!(run_state.faults().iter().map(|record| record.number).eq(45..=300));
}

#[test]
fn a_fault_is_explained_by_its_evidence() {
    let [observed, limit, took] = [12_340, 1_234, 125].map(Duration::from_millis);
    let overdue = |phase, ranks_waiting| Evidence::Overdue {
        phase,
        observed,
        limit,
        peers_took: Some(took),
        ranks_waiting,
    };
    let sign = Some(LinkSign {
        unanswered_for: Some(Duration::from_secs(2)),
        is_in_replay: true,
        other_links: 40,
    });
    let link = |broken_links| Evidence::BrokenLink {
        peer: HostId(1),
        peer_slot: None,
        broken_links,
        sign,
    };
    for (evidence, expected) in [
        (Evidence::Reported, "its connection closed"),
        (overdue(HostPhase::Idle, 0), "idle for 12.3 s, limit 1.23 s, its peers took 0.125 s"),
        (overdue(HostPhase::Resync, 1), "without progress in resync"),
        (overdue(HostPhase::Update, 1), "1 other rank was blocked"),
        (link(1), "its link to a peer was broken"),
        (link(3), "its links to a peer and 2 more were broken"),
        (link(1), "no answer for 2 s in a replay; links of other hosts that looked broken: 40"),
        (Evidence::GaveUp { redos: 2 }, "on attempt 3"),
    ] {
        let reason = Fault { host: HostId(0), cause: Cause::Closed, evidence }.reason();
        assert!(reason.contains(expected), "{reason}");
    }
}

#[test]
fn a_wrong_result_counts_again_only_after_the_quarantine_for_the_last_one() {
    let mut assignments = training().assignments().clone();
    let caught = [5, 5, 6, 7, 3, 4, 6].map(|step| {
        assignments.blame(Fault::new(HostId(2), Cause::NonFinite), Step(step));
        assignments.host(HostId(2)).trust.caught
    });
    assert_eq!(caught, [1, 1, 2, 2, 2, 2, 3]);
}
