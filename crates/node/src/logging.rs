//! The log for people, on standard error. `SPARELINE_LOG` filters it, as in `SPARELINE_LOG=debug`.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::{EnvFilter, filter::LevelFilter};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One plain line for each event.
    #[default]
    Text,
    /// One JSON object for each event.
    Json,
}

/// Starts logging, unless the program that embeds us has set up its own.
pub fn init(format: Format) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("SPARELINE_LOG")
        .from_env_lossy();
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    let _already_set_up = match format {
        Format::Text => builder.with_target(false).with_ansi(stderr().is_terminal()).try_init(),
        Format::Json => builder.json().flatten_event(true).try_init(),
    };
}
