//! What the user sees of the hosts: their output under their names, and each error once.

use std::{collections::BTreeSet, process::ExitStatus};

use super::process::Node;
use crate::output::Stream;

const ERRORS_KEPT_MAX: usize = 1024;
const TRACEBACK: &str = "Traceback (most recent call last):";

pub struct Terminal {
    shows_stderr: bool,
    /// The origins of the errors that have been shown.
    shown: BTreeSet<String>,
}

impl Terminal {
    pub fn new(shows_stderr: bool) -> Self {
        Self { shows_stderr, shown: BTreeSet::new() }
    }

    pub fn relay(&self, node: &mut Node) {
        let has_ended = !node.listing.alive;
        let lines = node.stdout.new_lines(has_ended);
        write(Stream::Stdout, node, lines.iter().map(String::as_str));
        if self.shows_stderr {
            let lines = node.stderr.new_lines(has_ended);
            write(Stream::Stderr, node, lines.iter().map(String::as_str));
        }
    }

    pub fn show_error(&mut self, node: &Node, origin: &str, text: &str) {
        if self.shown.len() == ERRORS_KEPT_MAX {
            self.shown.pop_first();
        }
        if self.shown.insert(origin.into()) && !(self.shows_stderr && node.is_host()) {
            write(Stream::Stderr, node, text.lines());
        }
    }

    /// Shows the exception that has ended a process. If it has reported none, as when the script
    /// does not compile, its stderr has to tell.
    pub fn show_crash(&mut self, node: &Node, exit: ExitStatus) {
        if let Some(error) = node.life.last_error.as_ref().filter(|it| !it.traceback.is_empty()) {
            return self.show_error(node, &error.origin, &error.traceback);
        }
        let tail = node.stderr.tail();
        let line_start = |at| tail[..at].rfind('\n').map_or(0, |end| end + 1);
        let text = &tail[tail.find(TRACEBACK).map_or(0, line_start)..];
        let last_line = text.trim_end().lines().next_back().unwrap_or_default();
        self.show_error(node, &format!("{exit} {}", without_numbers(last_line)), text);
    }
}

/// What stays the same when a message is repeated with other figures.
pub fn without_numbers(text: &str) -> String {
    text.replace(|it: char| it.is_ascii_digit(), "")
}

fn write<'a>(stream: Stream, node: &Node, lines: impl Iterator<Item = &'a str>) {
    let text: String = lines.map(|line| format!("[{}] {line}\n", node.name())).collect();
    stream.print(text.as_bytes());
}
