use std::path::PathBuf;

use spareline_net::{Credentials, Rotation};

use crate::exit::Exit;

/// Make a run's credentials, with which every connection is authenticated and encrypted
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder to make them in. Only --rotate overwrites anything in it
    dir: PathBuf,
    /// Replace the folder's set without stopping the run. It takes three calls, and each says what
    /// to do before the next. The page keeps its names, unless the first has --page-name
    #[arg(long)]
    rotate: bool,
    /// A host name or IP address under which browsers will open the status page
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    page_name: Vec<String>,
    /// A machine that gets a file of its own, host@NAME.pem, to use as its host.pem. With that, it
    /// cannot join as another machine or cordon one. A rotation's first call can add machines
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    machine: Vec<String>,
}

const EXAMPLES: &str = "\
Examples:
  spareline credentials keys
  spareline credentials keys --page-name c0.example.org,c1.example.org,c2.example.org
  spareline credentials keys --machine gpu-1,gpu-2,gpu-3
  spareline credentials keys --rotate";

pub fn run(args: Args) -> anyhow::Result<Exit> {
    if args.rotate {
        let (done, next) =
            match Credentials::rotate_adding(&args.dir, &args.page_name, &args.machine)? {
                Rotation::Trusted => ("1 of 3: the files accept a new set", "run this again"),
                Rotation::InUse => ("2 of 3: the files use the new set", "run this again"),
                Rotation::Done => {
                    ("3 of 3: the old set is gone from the files", "it opens no connection")
                }
            };
        println!(
            "Stage {done}.\nUpdate every copy of {}, and wait 30 s for the nodes to read it. Then {next}.",
            args.dir.display()
        );
        return Ok(Exit::Success);
    }
    Credentials::create_for(&args.dir, &args.page_name, &args.machine)?;
    println!(
        "Made credentials in {}. Give each machine ca.pem and only its own role's file:

  coordinator.pem  for coordinators
  host.pem         for hosts
  operator.pem     for people: status, drain, stop
  monitor.pem      for monitoring: only the status page and /metrics

Then pass the folder to every command as --credentials.",
        args.dir.display()
    );
    if !args.machine.is_empty() {
        println!(
            "Give each named machine its host@NAME.pem as host.pem. The shared one speaks for any."
        );
    }
    Ok(Exit::Success)
}
