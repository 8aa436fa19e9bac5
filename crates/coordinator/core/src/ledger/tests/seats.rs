use super::*;

fn slot(name: &str) -> Slot {
    name.parse().unwrap()
}

/// Applies a change to a lineup that otherwise keeps the roster.
fn line_up(ledger: &mut Ledger, change: impl FnOnce(&mut Lineup)) -> Vec<Change> {
    let mut lineup = Lineup { roster: ledger.roster().clone(), ..Lineup::default() };
    change(&mut lineup);
    append(ledger, Entry::Reshape { epoch: ledger.epoch(), lineup })
}

/// Hosts 0 to 3 train as g0r0 to g1r1. Hosts 4 and 5 are spares.
pub fn two_by_two() -> Ledger {
    let spec = RunSpec { groups: 2, hosts_per_group: 2, ..RunSpec::default() };
    let moves = (0..).zip(spec.slots()).map(|(n, slot)| Move { host: HostId(n), slot }).collect();
    let mut ledger = Ledger::new(RunId(1), spec, Mark::default());
    let hosts = (0..6).map(|n| Identity { domain: format!("d{}", n / 2), ..identity(n, n.into()) });
    append(&mut ledger, Entry::Join { hosts: hosts.collect(), model: None });
    line_up(&mut ledger, |lineup| lineup.moves = moves);
    reshape(&mut ledger, &[0, 1]);
    ledger
}

/// Blames a host, and returns the group that this fenced.
fn blame(ledger: &mut Ledger, host: u32, roster: &[u32]) -> Option<GroupId> {
    let fault = Fault::new(HostId(host), Cause::Closed);
    match line_up(ledger, |it| (it.roster, it.faults) = (set(roster), vec![fault]))[0] {
        Change::Fault { fenced, .. } => fenced,
        _ => unreachable!(),
    }
}

/// The groups whose hosts have to meet anew because of `change`.
fn renewed_by(ledger: &mut Ledger, change: impl FnOnce(&mut Ledger)) -> GroupSet {
    let before = ledger.seating().clone();
    change(ledger);
    let is_renewed = |&group: &_| ledger.seating().crew_version(group) > before.crew_version(group);
    ledger.spec().group_ids().filter(is_renewed).collect()
}

#[test]
fn a_host_is_found_by_name_by_process_and_by_seat() {
    let ledger = two_by_two();
    let (seating, host) = (ledger.seating(), HostId(3));
    assert_eq!([seating.named("h3"), seating.incarnated(Incarnation(3))], [Some(host); 2]);
    assert_eq!(Vec::from_iter(seating.lane_hosts(Rank(1))), [HostId(1), host]);
    let domains = seating.hosts().map(|(_, record)| seating.domain_name(record.domain));
    assert_eq!(Vec::from_iter(domains), ["d0", "d0", "d1", "d1", "d2", "d2"]);
    let peer = |host| seating.host(HostId(host)).peer;
    assert_eq!(seating.seat(host).unwrap().crew, [peer(2), peer(3)]);
    assert_eq!(seating.lane(Rank(1)).peers, [Some(peer(1)), Some(peer(3))]);
}

#[test]
fn an_understudy_takes_over_in_a_new_epoch() {
    let (mut ledger, slot) = (two_by_two(), slot("g1r1"));
    for host in [4, 5] {
        line_up(&mut ledger, |lineup| lineup.understudies = vec![(slot, Some(HostId(host)))]);
    }
    assert_eq!(*ledger.seating().understudies(), [(slot, HostId(5))].into());
    assert_eq!(ledger.seating().host(HostId(4)).role, Role::Spare);

    let epoch = ledger.epoch();
    line_up(&mut ledger, |lineup| lineup.moves = vec![Move { host: HostId(5), slot }]);
    assert_eq!(ledger.epoch().0, epoch.0 + 1);
    assert_eq!(ledger.seating().holder(slot), Some(HostId(5)));
    assert_eq!(ledger.seating().host(HostId(3)).role, Role::Spare);
    // No two lanes ever share a version.
    assert_eq!(ledger.seating().lane_version(Rank(1)), ledger.mark().index * 2 + 1);
}

#[test]
fn a_drained_host_that_was_dismissed_comes_back_as_a_spare() {
    let mut ledger = two_by_two();
    append(&mut ledger, Entry::Drain(HostId(4)));
    assert!(ledger.seating().host(HostId(4)).draining);
    line_up(&mut ledger, |lineup| lineup.dismissed = vec![HostId(4)]);
    append(&mut ledger, Entry::Join { hosts: vec![identity(4, 99)], model: None });
    let host = ledger.seating().host(HostId(4));
    assert_eq!((host.role, host.draining), (Role::Spare, false));
}

#[test]
fn a_fault_fences_only_a_group_that_it_takes_out_of_the_roster() {
    let mut ledger = two_by_two();
    assert_eq!(blame(&mut ledger, 3, &[0, 1]), None);
    assert_eq!(blame(&mut ledger, 3, &[0]), Some(GroupId(1)));
    assert_eq!(blame(&mut ledger, 3, &[0]), None);
    assert_eq!(ledger.seating().host(HostId(3)).blamed, Some(Cause::Closed));
    reshape(&mut ledger, &[0, 1]);
    assert_eq!(ledger.seating().host(HostId(3)).blamed, None);
}

#[test]
fn strikes_expire_after_two_thousand_steps_without_one() {
    let mut ledger = two_by_two();
    let strikes = [1, 2001, 4002].map(|step| {
        ledger.seating.blame(Fault::new(HostId(0), Cause::Closed), Step(step));
        ledger.seating().host(HostId(0)).strikes
    });
    assert_eq!(strikes, [1, 2, 1]);
}

#[test]
fn a_group_starts_over_only_when_the_run_goes_on_without_it() {
    let mut ledger = training(false);
    assert_eq!(renewed_by(&mut ledger, |ledger| reshape(ledger, &[])), set(&[]));
    assert_eq!(renewed_by(&mut ledger, |ledger| reshape(ledger, &[0, 1])), set(&[2]));
}

#[test]
fn in_a_replay_every_group_starts_over_when_the_parts_are_dealt_out_anew() {
    let mut ledger = training(false);
    step(&mut ledger, 0);
    reshape(&mut ledger, &[0, 1]);
    step(&mut ledger, 1);
    append(&mut ledger, Entry::Restore { step: Step(0) });
    reshape(&mut ledger, &[0, 1]);
    reshape(&mut ledger, &[]);
    assert_eq!(renewed_by(&mut ledger, |ledger| reshape(ledger, &[0, 1])), set(&[]));
    assert_eq!(renewed_by(&mut ledger, |ledger| reshape(ledger, &[0, 1, 2])), set(&[0, 1]));
    // Step 2 lists only groups 0 and 1, so group 2 has no part to pass on.
    step(&mut ledger, 0);
    assert_eq!(renewed_by(&mut ledger, |ledger| reshape(ledger, &[0, 1])), set(&[2]));
}
