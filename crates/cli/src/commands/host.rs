use std::{
    net::{IpAddr, SocketAddr},
    num::NonZero,
    time::Duration,
};

use spareline_host::Options;
use spareline_protocol::{Ending, PlacementHint, Refusal, Slot, Step};
use spareline_workload::Workload;

use crate::{
    exit::Exit,
    options::{Cluster, Node},
};

/// Run a simulated host: it trains a fake model whose every step can be checked
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    node: Node,
    /// The failure domain that this machine is in [default: one of its own]
    #[arg(long, env = "SPARELINE_DOMAIN")]
    domain: Option<String>,
    /// The part of the network that this machine is in, as in west/pod3
    #[arg(long, env = "SPARELINE_ZONE", value_name = "PATH")]
    zone: Option<String>,
    /// The machine that this host shares with others [default: one of its own]
    #[arg(long, env = "SPARELINE_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// How many hosts run on that machine
    #[arg(long, env = "SPARELINE_MACHINE_HOSTS", value_name = "N")]
    machine_hosts: Option<NonZero<u32>>,
    /// The size of the whole model [default: the file's]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    parameters: Option<u64>,
    /// How long a gradient takes
    #[arg(long, value_name = "MS", default_value_t = 200.0, value_parser = amount)]
    compute_ms: f64,
    /// Each step takes longer by a random draw up to this fraction
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = amount)]
    jitter: f64,
    /// How long this host needs before it can compute in a new slot
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0, value_parser = amount)]
    warmup_s: f64,
    /// Ask for this slot at the start of the run, as in g0r1
    #[arg(long, conflicts_with = "spare")]
    slot: Option<Slot>,
    /// Start as a spare
    #[arg(long)]
    spare: bool,
    /// Where to listen for peers [default: a free port at the advertised address]
    #[arg(long, env = "SPARELINE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where peers reach this machine [default: the local address that reaches a coordinator]
    #[arg(long, env = "SPARELINE_ADVERTISE", value_name = "IP")]
    advertise: Option<IpAddr>,
    /// Stop the run cleanly after this step
    #[arg(long, value_name = "STEP")]
    steps: Option<u64>,
}

const EXAMPLES: &str = "\
Hosts and coordinators may start in any order. On SIGTERM a host hands over to a spare first.

Examples:
  spareline host --config run.toml --name h0 --domain rack0 --dir data/h0 --parameters 1000000
  spareline host --coordinators a:7000,b:7000,c:7000 --credentials keys \\
      --name h9 --domain rack1 --dir data/h9 --parameters 1000000 --spare";

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let file = args.cluster.resolve_for_node()?;
    let parameters = args.parameters.or(file.run.as_ref().and_then(|run| run.parameters));
    let workload = Workload {
        parameters: parameters.ok_or_else(|| {
            let hint = "pass --parameters, or set `parameters` in the file's [run] table";
            Refusal::new("the size of the model is not given", hint)
        })?,
        compute: Duration::from_secs_f64(args.compute_ms / 1000.0),
        jitter: args.jitter,
        warmup: Duration::from_secs_f64(args.warmup_s),
    };
    let Node { name, dir, history, hooks } = args.node;
    let machine = args.machine.unwrap_or_else(|| name.clone());
    let options = Options {
        coordinators: file.coordinators.into_values().collect(),
        domain: args.domain.unwrap_or_else(|| machine.clone()),
        zone: args.zone.unwrap_or_default(),
        machine,
        machine_hosts: args.machine_hosts,
        name,
        dir,
        run_name: file.run.map(|run| run.name),
        placement_hint: args.slot.map_or(
            if args.spare { PlacementHint::Spare } else { PlacementHint::Any },
            PlacementHint::Slot,
        ),
        last_step: args.steps.map(Step),
        listen: args.listen,
        advertise: args.advertise,
        trainer_port: 0,
        credentials: args.cluster.credentials,
        insecure_network: args.cluster.insecure_network,
        history,
        hooks,
        leave_on_sigterm: true,
        one_heap: true,
        ..Options::default()
    };
    match spareline_workload::train(options, workload)? {
        Ending::Stopped(step) | Ending::Finished(step) => {
            tracing::info!(%step, "the run has stopped");
            // It has no code after its loop, so its group is of no interest.
            spareline_node::report_to_launcher("finished", 0);
        }
        Ending::Drained => tracing::info!("this host has left the run"),
        Ending::Failed(refusal) => return Err(refusal.into()),
    }
    Ok(Exit::Success)
}

fn amount(text: &str) -> Result<f64, String> {
    let amount = text.parse().ok().filter(|amount| (0.0..=1e9).contains(amount));
    amount.ok_or_else(|| "give a number from 0 to 1e9".into())
}
