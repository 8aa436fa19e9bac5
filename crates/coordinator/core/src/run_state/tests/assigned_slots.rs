use super::*;

fn slot(name: &str) -> Slot {
    name.parse().unwrap()
}

/// Applies a change to a membership that otherwise keeps the participant set.
fn change_membership(
    run_state: &mut RunState,
    change: impl FnOnce(&mut Membership),
) -> Vec<Change> {
    let mut membership =
        Membership { participants: run_state.participants().clone(), ..Membership::default() };
    change(&mut membership);
    append(run_state, Entry::Reconfigure { generation: run_state.generation(), membership })
}

/// Hosts 0 to 3 train as g0r0 to g1r1. Hosts 4 and 5 are spares.
pub fn two_by_two() -> RunState {
    let spec = RunSpec { groups: 2, hosts_per_group: 2, ..RunSpec::default() };
    let moves = (0..).zip(spec.slots()).map(|(n, slot)| Move { host: HostId(n), slot }).collect();
    let mut run_state = RunState::new(RunId(1), spec, LogId::default());
    let hosts = (0..6).map(|n| Identity { domain: format!("d{}", n / 2), ..identity(n, n.into()) });
    append(&mut run_state, Entry::Join { hosts: hosts.collect(), model: None });
    change_membership(&mut run_state, |membership| membership.moves = moves);
    reconfigure(&mut run_state, &[0, 1]);
    run_state
}

/// Blames a host, and returns the group that this fenced.
fn blame(run_state: &mut RunState, host: u32, participants: &[u32]) -> Option<GroupId> {
    let fault = Fault::new(HostId(host), Cause::Closed);
    match change_membership(run_state, |it| {
        (it.participants, it.faults) = (set(participants), vec![fault])
    })[0]
    {
        Change::Fault { fenced, .. } => fenced,
        _ => unreachable!(),
    }
}

/// The groups whose hosts have to meet anew because of `change`.
fn renewed_by(run_state: &mut RunState, change: impl FnOnce(&mut RunState)) -> GroupSet {
    let before = run_state.assignments().clone();
    change(run_state);
    let is_renewed =
        |&group: &_| run_state.assignments().group_version(group) > before.group_version(group);
    run_state.spec().group_ids().filter(is_renewed).collect()
}

#[test]
fn a_host_is_found_by_name_by_process_and_by_assignment() {
    let run_state = two_by_two();
    let (assignments, host) = (run_state.assignments(), HostId(3));
    assert_eq!(
        [assignments.named("h3"), assignments.by_incarnation(Incarnation(3))],
        [Some(host); 2]
    );
    assert_eq!(Vec::from_iter(assignments.lane_hosts(Rank(1))), [HostId(1), host]);
    let domains = assignments.hosts().map(|(_, record)| assignments.domain_name(record.domain));
    assert_eq!(Vec::from_iter(domains), ["d0", "d0", "d1", "d1", "d2", "d2"]);
    let peer = |host| assignments.host(HostId(host)).peer;
    assert_eq!(assignments.assignment(host).unwrap().members, [peer(2), peer(3)]);
    assert_eq!(assignments.lane(Rank(1)).peers, [Some(peer(1)), Some(peer(3))]);
}

#[test]
fn a_replacement_takes_over_in_a_new_generation() {
    let (mut run_state, slot) = (two_by_two(), slot("g1r1"));
    for host in [4, 5] {
        change_membership(&mut run_state, |membership| {
            membership.replacements = vec![(slot, Some(HostId(host)))]
        });
    }
    assert_eq!(*run_state.assignments().replacements(), [(slot, HostId(5))].into());
    assert_eq!(run_state.assignments().host(HostId(4)).role, Role::Spare);

    let generation = run_state.generation();
    change_membership(&mut run_state, |membership| {
        membership.moves = vec![Move { host: HostId(5), slot }]
    });
    assert_eq!(run_state.generation().0, generation.0 + 1);
    assert_eq!(run_state.assignments().holder(slot), Some(HostId(5)));
    assert_eq!(run_state.assignments().host(HostId(3)).role, Role::Spare);
    // No two lanes ever share a version.
    assert_eq!(run_state.assignments().lane_version(Rank(1)), run_state.log_id().index * 2 + 1);
}

#[test]
fn a_drained_host_that_was_dismissed_comes_back_as_a_spare() {
    let mut run_state = two_by_two();
    append(&mut run_state, Entry::Drain(HostId(4)));
    assert!(run_state.assignments().host(HostId(4)).draining);
    change_membership(&mut run_state, |membership| membership.dismissed = vec![HostId(4)]);
    append(&mut run_state, Entry::Join { hosts: vec![identity(4, 99)], model: None });
    let host = run_state.assignments().host(HostId(4));
    assert_eq!((host.role, host.draining), (Role::Spare, false));
}

#[test]
fn a_fault_fences_only_a_group_that_it_takes_out_of_the_participants() {
    let mut run_state = two_by_two();
    assert_eq!(blame(&mut run_state, 3, &[0, 1]), None);
    assert_eq!(blame(&mut run_state, 3, &[0]), Some(GroupId(1)));
    assert_eq!(blame(&mut run_state, 3, &[0]), None);
    assert_eq!(run_state.assignments().host(HostId(3)).blamed, Some(Cause::Closed));
    reconfigure(&mut run_state, &[0, 1]);
    assert_eq!(run_state.assignments().host(HostId(3)).blamed, None);
}

#[test]
fn failures_expire_after_two_thousand_steps_without_one() {
    let mut run_state = two_by_two();
    let failure_count = [1, 2001, 4002].map(|step| {
        run_state.assignments.blame(Fault::new(HostId(0), Cause::Closed), Step(step));
        run_state.assignments().host(HostId(0)).failure_count
    });
    assert_eq!(failure_count, [1, 2, 1]);
}

#[test]
fn a_group_starts_over_only_when_the_run_goes_on_without_it() {
    let mut run_state = training();
    assert_eq!(renewed_by(&mut run_state, |run_state| reconfigure(run_state, &[])), set(&[]));
    assert_eq!(renewed_by(&mut run_state, |run_state| reconfigure(run_state, &[0, 1])), set(&[2]));
}

#[test]
fn in_a_replay_a_group_starts_over_only_when_a_part_is_taken_from_it() {
    let mut run_state = training();
    step(&mut run_state, 0);
    reconfigure(&mut run_state, &[0, 1]);
    step(&mut run_state, 1);
    append(&mut run_state, Entry::Restore { step: Step(0) });
    reconfigure(&mut run_state, &[0, 1]);
    reconfigure(&mut run_state, &[]);
    assert_eq!(renewed_by(&mut run_state, |run_state| reconfigure(run_state, &[0, 1])), set(&[]));
    assert!(run_state.parts_of(GroupId(1)).eq([1, 2].map(GroupId)));
    assert_eq!(renewed_by(&mut run_state, |it| reconfigure(it, &[0, 1, 2])), set(&[1]));
    // Step 2 lists only groups 0 and 1, so group 2 has no part to pass on.
    step(&mut run_state, 0);
    assert_eq!(renewed_by(&mut run_state, |run_state| reconfigure(run_state, &[0, 1])), set(&[2]));
}

#[test]
fn a_host_that_could_not_be_reached_stays_unfit_when_its_process_starts_over() {
    for (cause, stays) in [(Cause::Unreachable, true), (Cause::Hung, false)] {
        let mut run_state = two_by_two();
        run_state.assignments.blame(Fault::new(HostId(3), cause), Step(1));
        append(&mut run_state, Entry::Join { hosts: vec![identity(3, 99)], model: None });
        assert_eq!(run_state.assignments().host(HostId(3)).is_unfit(), stays);
    }
}
