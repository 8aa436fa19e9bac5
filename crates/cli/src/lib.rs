//! The `spareline` command, as a library so that the Python package can ship it too.
//!
//! Data goes to stdout and diagnostics to stderr. The exit code is 0 for success, 2 for bad input,
//! 3 if the run has halted and 1 for any other failure. See [`spareline_protocol::ErrorClass`].

#![warn(missing_docs)]

/// Takes the place of the standard macro in the whole crate. That one panics if stderr is closed or
/// full, and a launcher would take all of its hosts with it.
macro_rules! eprintln {
    ($($argument:tt)*) => {
        $crate::output::Stream::Stderr.print((format!($($argument)*) + "\n").as_bytes())
    };
}

mod commands;
mod config;
mod error;
mod exit;
mod logging;
mod machine;
mod options;
mod output;
mod program;
mod runtime;
mod table;
mod verdicts;

use std::ffi::OsString;

use clap::{Args, CommandFactory, FromArgMatches, Parser};

use crate::exit::Exit;
pub use crate::{program::program, verdicts::ask_for_verdicts};

/// Keep a synchronous training run going while its machines fail.
#[derive(Parser)]
#[command(name = "spareline", bin_name = "spareline", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Options,
}

const EXAMPLES: &str = "\
Examples:
  spareline demo                          Watch a small cluster survive its faults
  spareline status --config run.toml      See how a run is doing
  spareline help coordinator              Read how to start a run by hand";

/// Runs a command line, whose first element is the program's name, and returns the exit code.
pub fn main(args: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> u8 {
    let exit = match Cli::try_parse_from(args) {
        Ok(Cli { command, logging }) => {
            let outcome = logging.install().and_then(|()| command.run(Cli::command));
            outcome.unwrap_or_else(|error| error::report(&error))
        }
        Err(usage) => {
            // If the terminal is gone, there is nowhere to say so.
            let _ = usage.print();
            if usage.use_stderr() { Exit::BadInput } else { Exit::Success }
        }
    };
    output::finish();
    exit as u8
}

/// Sets up the log as a command would, by `SPARELINE_LOG` and `SPARELINE_LOG_FORMAT`.
pub fn log_by_environment() -> anyhow::Result<()> {
    let arguments = logging::Options::augment_args(clap::Command::new("spareline"));
    logging::Options::from_arg_matches(&arguments.try_get_matches_from(["spareline"])?)?.install()
}

/// The grammar of the command line.
pub fn command() -> clap::Command {
    Cli::command()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_arguments_are_consistent() {
        super::command().debug_assert();
    }
}
