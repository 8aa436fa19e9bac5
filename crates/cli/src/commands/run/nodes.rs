//! The coordinators and the hosts of a run on one machine.

use std::{ffi::OsString, process::Stdio};

use spareline_node::{
    HISTORY_LIMIT, launch_time,
    local::{Listing, Port, node_command},
};
use spareline_protocol::Slot;

use super::{Args, folder::RunFolder};
use crate::machine::{HostPlace, Node, Script, loopback_interfaces, machine_name};

/// A coordinator whose status page is at the port `page`.
pub fn coordinator(
    folder: &RunFolder,
    args: &Args,
    name: &str,
    page: &Port,
) -> anyhow::Result<Node> {
    let dir = folder.nodes().join(name);
    let mut command = node_command(crate::program()?);
    command.args(["coordinator", "--name", name, "--http", &page.address().to_string()]);
    command.arg("--config").arg(folder.config()).arg("--dir").arg(&dir);
    command.stdout(Stdio::null()).envs(credentials(args)).envs(history_limit());
    let scheme = if args.credentials.is_some() { "https" } else { "http" };
    let listing = Listing::coordinator(name, dir, format!("{scheme}://{}", page.address()));
    Ok(Node::new(command, listing, &folder.logs(), &folder.histories()))
}

pub fn script(folder: &RunFolder, args: &Args) -> Script {
    let (variable, launched_at) = launch_time();
    Script {
        command: args.program.command(),
        run_name: folder.spec.name.clone(),
        coordinators: folder.coordinators.values().cloned().collect(),
        groups: folder.spec.groups,
        hosts_per_group: folder.spec.hosts_per_group,
        local_ranks: folder.spec.hosts_per_group,
        machine: machine_name(),
        dir: folder.nodes(),
        logs: folder.logs(),
        histories: folder.histories(),
        more: loopback_interfaces()
            .chain(credentials(args))
            .chain(history_limit())
            .chain([(variable.into(), launched_at.into())])
            .collect(),
    }
}

fn history_limit() -> Option<(OsString, OsString)> {
    std::env::var_os(HISTORY_LIMIT).map(|mib| (HISTORY_LIMIT.into(), mib))
}

fn credentials(args: &Args) -> Option<(OsString, OsString)> {
    args.credentials.as_ref().map(|dir| ("SPARELINE_CREDENTIALS".into(), dir.into()))
}

/// Each host counts as a failure domain and a machine of its own, because on one machine processes
/// fail independently.
pub fn host(
    script: &Script,
    index: usize,
    slot: Option<Slot>,
    master: &Port,
) -> anyhow::Result<Node> {
    let place = HostPlace {
        name: format!("h{index}"),
        domain: format!("d{index}"),
        index,
        rank: slot.map_or(0, |slot| slot.rank.0),
        master: master.address(),
    };
    let mut host = Node::host(script, &place)?;
    host.command.env("SPARELINE_SLOT", slot.map_or("spare".into(), |slot| slot.to_string()));
    host.machine = place.name;
    Ok(host)
}
