//! The command under test, and waiting for what it does.

use std::{
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

/// Only a bound on a test that fails.
const TIMEOUT: Duration = Duration::from_secs(90);

/// To be run in `dir`, with nothing from the environment of whoever runs the tests.
pub fn spareline(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spareline"));
    command.current_dir(dir).env_clear().args(line.split_whitespace());
    command
}

/// What the command prints on both streams, after checking its exit code.
#[track_caller]
pub fn output(dir: &Path, line: &str, code: i32) -> String {
    let output = spareline(dir, line).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(code), "spareline {line}\n{text}");
    text
}

pub fn eventually<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(outcome) = poll() {
            return outcome;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(50));
    }
}
