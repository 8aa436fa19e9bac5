//! One module for each subcommand, with its `Args` and its `run`.

mod audit;
mod bench;
mod check_path;
mod checkpoint;
mod completions;
mod coordinator;
mod credentials;
mod demo;
mod drill;
mod host;
mod hosts;
mod init;
mod launch;
mod log;
mod machines;
mod plan;
mod profile;
mod run;
mod stacks;
mod status;
mod steer;

use std::env;

use anyhow::bail;
use spareline_protocol::Refusal;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Run(run::Args),
    Launch(launch::Args),
    Coordinator(coordinator::Args),
    Init(init::Args),
    Host(host::Args),
    Checkpoint(checkpoint::Args),
    Credentials(credentials::Args),
    Status(status::Args),
    Log(log::Args),
    Hosts(hosts::Args),
    Profile(profile::Args),
    Stacks(stacks::Args),
    #[command(flatten)]
    Machines(machines::Command),
    #[command(flatten)]
    Steer(steer::Command),
    Drill(drill::Args),
    Bench(bench::Args),
    Plan(plan::Args),
    Audit(audit::Args),
    Completions(completions::Args),
    CheckPath(check_path::Args),
}

impl Command {
    /// Runs the subcommand. `grammar` builds the whole command line, for shell completions.
    pub fn run(self, grammar: fn() -> clap::Command) -> anyhow::Result<Exit> {
        if matches!(self, Self::Demo(_) | Self::Drill(_) | Self::Bench(_))
            && env::var_os("SPARELINE_CREDENTIALS").is_some_and(|it| !it.is_empty())
        {
            bail!(Refusal::new(
                "SPARELINE_CREDENTIALS is set, but this command's own cluster cannot use \
                 credentials, and is open to every user of the machine",
                "if you accept that, put `env -u SPARELINE_CREDENTIALS` before the command",
            ));
        }
        if matches!(self, Self::Run(_) | Self::Launch(_)) {
            crate::output::write_in_background()?;
        }
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Coordinator(args) => coordinator::run(args),
            Self::Init(args) => init::run(args),
            Self::Status(args) => status::run(args),
            Self::Log(args) => log::run(args),
            Self::Hosts(args) => hosts::run(args),
            Self::Profile(args) => profile::run(args),
            Self::Stacks(args) => stacks::run(args),
            Self::Machines(command) => machines::run(command),
            Self::Steer(command) => steer::run(command),
            Self::Drill(args) => drill::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Host(args) => host::run(args),
            Self::Checkpoint(args) => checkpoint::run(args),
            Self::Credentials(args) => credentials::run(args),
            Self::CheckPath(args) => check_path::run(args),
            Self::Run(args) => run::run(args),
            Self::Launch(args) => launch::run(args),
            Self::Plan(args) => plan::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Completions(args) => completions::run(args, grammar()),
        }
    }
}
