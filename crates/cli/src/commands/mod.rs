//! One module for each subcommand, with its `Args` and its `run`.

mod completions;
mod plan;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Plan(plan::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Plan(args) => plan::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
