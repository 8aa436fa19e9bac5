//! What a host tells only for the sake of operators. No decision depends on it.

use serde::{Deserialize, Serialize};

/// One line about a host's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Diagnosis {
    /// The innermost frames of its trainer. It answers [`Notice::ShowStacks`](crate::Notice).
    Frames(String),
    /// Its machine's libraries, driver and accelerator. One host of a machine says so in each session.
    Versions(String),
}

/// Makes a text from another process fit for the log and for an operator's terminal.
pub fn one_line(text: &str) -> String {
    const CHARACTERS_MAX: usize = 300;
    text.trim()
        .chars()
        .take(CHARACTERS_MAX)
        .map(|it| if it.is_control() { ' ' } else { it })
        .collect()
}
