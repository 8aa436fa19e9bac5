//! One module for each subcommand, with its `Args` and its `run`.

mod audit;
mod completions;
mod plan;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Plan(plan::Args),
    Audit(audit::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Plan(args) => plan::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
