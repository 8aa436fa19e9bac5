//! One module for each subcommand, with its `Args` and its `run`.

mod audit;
mod bench;
mod completions;
mod credentials;
mod demo;
mod drill;
mod host;
mod plan;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Drill(drill::Args),
    Bench(bench::Args),
    Host(host::Args),
    Credentials(credentials::Args),
    Plan(plan::Args),
    Audit(audit::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Drill(args) => drill::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Host(args) => host::run(args),
            Self::Credentials(args) => credentials::run(args),
            Self::Plan(args) => plan::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
