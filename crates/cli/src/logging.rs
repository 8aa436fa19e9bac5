//! Diagnostics on stderr, for people or for log collectors.

use std::io::{self, IsTerminal};

use spareline_protocol::Refusal;
use tracing_subscriber::EnvFilter;

use crate::output::Stream;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct Options {
    /// What to log: error, warn, info or debug, or a filter such as `warn,spareline_net=debug`
    #[arg(long, global = true, env = "SPARELINE_LOG", default_value = "info")]
    #[arg(value_name = "FILTER")]
    log_level: String,
    /// How to write each line
    #[arg(long, global = true, env = "SPARELINE_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    pub fn install(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(&self.log_level).map_err(|error| {
            let cause = format!("`{}` is not a log filter: {error}", self.log_level);
            Refusal::new(cause, "pass --log-level with error, warn, info or debug")
        })?;
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(|| Stream::Stderr)
            // A log on a full disk must not take the node down with it.
            .log_internal_errors(false);
        // A program that embeds this command may have a subscriber already. It keeps it.
        let _ = match self.log_format {
            Format::Text => {
                builder.with_target(false).with_ansi(io::stderr().is_terminal()).try_init()
            }
            Format::Json => builder.json().flatten_event(true).try_init(),
        };
        Ok(())
    }
}
