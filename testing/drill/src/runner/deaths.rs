//! Nodes that end when the drill did not end them.

use std::{fs, os::unix::process::ExitStatusExt, path::Path, process::ExitStatus};

use rustix::process::Signal;
use spareline_protocol::Refusal;

use super::Drill;

impl Drill {
    /// A node that is killed from outside is one more fault. One that crashes is our bug.
    pub(super) fn reap(&mut self) -> anyhow::Result<()> {
        for (node, status) in self.stage.reap() {
            let name = self.stage.layout.name(node);
            let what = format!("{name} ended by no doing of the drill's ({status})");
            let log_tail = || log_tail(&self.stage.record.log(name));
            if self.began.is_none() && status.code().is_some_and(|code| code != 0) {
                let what = format!("{name} could not start: {}", log_tail());
                return Err(match status.code() {
                    Some(2) => Refusal::new(what, "check the scenario's [cluster] table").into(),
                    _ => anyhow::Error::msg(what),
                });
            } else if is_crash(status) {
                self.fail(format!("{name} crashed ({status}): {}", log_tail()));
            } else {
                self.note(format!("{what}, and stays dead"));
            }
        }
        Ok(())
    }
}

fn is_crash(status: ExitStatus) -> bool {
    const PANIC: i32 = 101;
    let own_signals = [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL].map(Signal::as_raw);
    status.code() == Some(PANIC) || status.signal().is_some_and(|it| own_signals.contains(&it))
}

/// The end of a node's log, from its last error or panic on.
fn log_tail(log: &Path) -> String {
    const LINES_MAX: usize = 8;
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().filter(|line| !line.is_empty()).collect();
    let error = lines.iter().rposition(|it| it.starts_with("error:") || it.contains("panicked at"));
    let from = error.unwrap_or(lines.len().saturating_sub(LINES_MAX));
    lines[from..].iter().take(LINES_MAX).copied().collect::<Vec<_>>().join("\n  ")
}
