//! What a host tells only for the sake of operators. No decision depends on it.

use serde::{Deserialize, Deserializer, Serialize};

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

/// The text, with a blank for each control character other than a line's end.
pub fn printable(text: &str) -> String {
    text.replace(|it: char| it.is_control() && it != '\n', " ")
}

/// For `deserialize_with` on free text. A process cleans that as it receives it, so nothing that
/// quotes it later can command a terminal.
pub fn received_text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    String::deserialize(from).map(|it| printable(&it))
}

/// Like [`received_text`], for one that may be absent.
pub fn received_option<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.as_deref().map(printable))
}

/// Like [`received_text`], for one that must not begin a line of its own.
pub fn received_name<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    String::deserialize(from).map(|it| it.replace(char::is_control, " "))
}
