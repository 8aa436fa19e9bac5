use super::*;

/// A host of a launcher that starts this many on the machine.
fn join(run_state: &mut RunState, host: u32, machine: &str, machine_hosts: u32) {
    let incarnation = run_state.log_id().index;
    let identity =
        Identity { machine: machine.into(), machine_hosts, ..identity(host, incarnation) };
    append(run_state, Entry::Join { hosts: vec![identity], model: None });
}

/// One group of four hosts on one machine, which have their slots.
fn assigned(spec: RunSpec) -> RunState {
    let spec = RunSpec { hosts_per_group: 4, ..spec };
    let mut run_state = RunState::new(RunId(1), spec, LogId::default());
    (0..4).for_each(|host| join(&mut run_state, host, "a", 8));
    let to = |n| Move { host: HostId(n), slot: Slot { group: GroupId(0), rank: Rank(n) } };
    let membership = Membership { moves: (0..4).map(to).collect(), ..Membership::default() };
    append(&mut run_state, Entry::Reconfigure { generation: Generation(0), membership });
    run_state
}

#[test]
fn only_the_launchers_that_a_run_begins_with_size_its_blocks() {
    let mut run_state = assigned(RunSpec::default());
    assert_eq!(run_state.hosts_per_block(), 4);
    join(&mut run_state, 4, "b", 6);
    assert_eq!(run_state.hosts_per_block(), 2);
    reconfigure(&mut run_state, &[0]);
    join(&mut run_state, 5, "c", 7);
    assert_eq!(run_state.hosts_per_block(), 2);
}

#[test]
fn a_larger_block_waits_for_the_next_start() {
    let mut run_state = assigned(RunSpec { hosts_per_block: Some(2), ..RunSpec::default() });
    let wanted = RunSpec { hosts_per_block: Some(4), ..run_state.spec().clone() };
    append(&mut run_state, Entry::Amend(wanted, <_>::default()));
    assert_eq!(run_state.hosts_per_block(), 2);
    append(&mut run_state, Entry::Stop { main_group: None, with_result: GroupSet::default() });
    append(&mut run_state, Entry::Resume);
    join(&mut run_state, 0, "a", 8);
    assert_eq!(run_state.hosts_per_block(), 4);
}

#[test]
fn a_host_that_returns_on_another_machine_loses_its_slot() {
    let mut run_state = assigned(RunSpec::default());
    reconfigure(&mut run_state, &[0]);
    join(&mut run_state, 0, "a", 8);
    join(&mut run_state, 1, "b", 8);
    assert_eq!(run_state.assignments().members(GroupId(0))[..2], [Some(HostId(0)), None]);
}
