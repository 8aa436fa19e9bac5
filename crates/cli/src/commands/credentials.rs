use std::path::PathBuf;

use spareline_net::Credentials;

use crate::exit::Exit;

/// Make a run's credentials, with which every connection is authenticated and encrypted
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder to make them in. Nothing in it is overwritten
    dir: PathBuf,
    /// A host name or IP address under which browsers will open the status page
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    page_name: Vec<String>,
}

const EXAMPLES: &str = "\
Examples:
  spareline credentials keys
  spareline credentials keys --page-name c0.example.org,c1.example.org,c2.example.org";

pub fn run(args: Args) -> anyhow::Result<Exit> {
    Credentials::create(&args.dir, &args.page_name)?;
    println!(
        "Made credentials in {}. Give each machine ca.pem and only its own role's file:

  coordinator.pem  for coordinators
  host.pem         for hosts
  operator.pem     for people and monitoring: status, drain, stop, /metrics

Then pass the folder to every command as --credentials.",
        args.dir.display()
    );
    Ok(Exit::Success)
}
