//! Keeps a caller whose credentials name a machine from speaking for another.

use spareline_coordinator_core::run_state::RunState;
use spareline_protocol::{Command, Hello, Refusal};

/// Checks a command of a launcher whose credentials are for the machine `own`.
pub fn check_command(own: &str, command: &Command) -> Result<(), Refusal> {
    match command {
        Command::Cordon { name, .. } => check(own, name),
        Command::ScriptFailed(error) => check(own, &error.machine),
        Command::HostsSignalled { machine, .. } => check(own, machine),
        _ => Ok(()),
    }
}

/// Checks a hello on a connection from the machine `own`. A host's other messages count only on the
/// connection of its hello.
pub fn check_hello(own: &str, hello: &Hello, run_state: &RunState) -> Result<(), Refusal> {
    let (assignments, claimed) = (run_state.assignments(), &hello.identity.machine);
    let host = assignments.by_incarnation(hello.identity.peer.incarnation);
    // A relay speaks for hosts of other machines, but brings no new one into the run.
    if hello.relayed && run_state.spec().uses_relays() && (host.is_some() || hello.model.is_none())
    {
        return Ok(());
    }
    check(own, claimed)?;
    match host.filter(|&it| !assignments.is_on_machine(it, own)) {
        Some(host) => {
            check(own, assignments.machine_names()[assignments.host(host).machine.index()].1)
        }
        None => Ok(()),
    }
}

fn check(own: &str, claimed: &str) -> Result<(), Refusal> {
    if own == claimed {
        return Ok(());
    }
    Err(Refusal::new(
        format!("these credentials are for the machine {own}, and not for {claimed:?}"),
        format!("pass --machine {own}, or give this machine its own file as host.pem"),
    ))
}
