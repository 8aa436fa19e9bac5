//! The progress bar of commands that read whole checkpoints.

use indicatif::{ProgressBar, ProgressStyle};

/// A progress bar on standard error. It is hidden unless that is a terminal.
pub fn bytes_bar(message: String, total_bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes} {eta}");
    ProgressBar::new(total_bytes).with_style(style.expect("a fixed template")).with_message(message)
}
