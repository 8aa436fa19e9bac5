//! Runs the operator's health check now and then, and tells the leader what it says.

use std::{
    collections::VecDeque,
    io,
    pin::pin,
    process::Stdio,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process_group};
use spareline_coordinator::admin::Client;
use spareline_protocol::{Command, CordonChange, one_line};
use tokio::time::{sleep, timeout};

use super::log::Log;

/// A fault that comes and goes must not bring its machine back each time.
const PASSES_TO_RECOVER: usize = 3;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Health")]
pub struct HealthCheck {
    /// A shell command, such as `dcgmi diag -r 1`. While it fails, this machine is cordoned
    #[arg(long, env = "SPARELINE_HEALTH_CHECK", value_name = "COMMAND")]
    health_check: Option<String>,
    /// The time between two checks. Three that pass in a row lift the cordon
    #[arg(long, env = "SPARELINE_HEALTH_EVERY_S", default_value_t = 60, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    health_every_s: u32,
    /// A check that takes longer is killed, and has failed
    #[arg(long, env = "SPARELINE_HEALTH_TIMEOUT_S", default_value_t = 120, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    health_timeout_s: u32,
}

/// Kills a check that has not ended, with the processes that it has started.
struct Running(tokio::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

impl HealthCheck {
    /// Runs until it is dropped, or not at all without a command.
    pub async fn watch(self, machine: String, client: Client) {
        let Some(command) = self.health_check.as_deref().filter(|it| !it.is_empty()) else {
            return;
        };
        let gap = Duration::from_secs(self.health_every_s.into());
        let tell = |change| client.command(Command::Cordon { name: machine.clone(), change });
        let (mut passed_at, mut failure) = (VecDeque::new(), None);
        loop {
            let mut check = pin!(self.failure(command));
            // A failure stands while the next check hangs, whatever other launchers here find.
            let outcome = loop {
                match (timeout(gap, &mut check).await, failure.clone()) {
                    (Ok(outcome), _) => break outcome,
                    (Err(_), Some(why)) => drop(tell(CordonChange::CheckFailed(why)).await),
                    (Err(_), None) => {}
                }
            };
            if let Some(why) = outcome.unwrap_or_else(|it| Some(format!("cannot run it: {it}"))) {
                if failure.replace(why.clone()).is_none() {
                    eprintln!("the health check has failed: {why}");
                }
                passed_at.clear();
                drop(tell(CordonChange::CheckFailed(why)).await);
            } else {
                failure = None;
                passed_at.push_back(Instant::now());
                // Another launcher may have left a cordon at any time.
                if passed_at.len() == PASSES_TO_RECOVER
                    && let Some(first) = passed_at.pop_front()
                {
                    drop(tell(CordonChange::CheckPassed(first.elapsed())).await);
                }
            }
            sleep(gap).await;
        }
    }

    /// How the command has ended, and the last line of its output, unless it has passed.
    async fn failure(&self, command: &str) -> io::Result<Option<String>> {
        let mut log = Log::in_memory("spareline-health")?;
        let (mut shell, output) =
            (tokio::process::Command::new("/bin/sh"), log.open_for_process()?);
        shell.args(["-c", command]).process_group(0).stdin(Stdio::null());
        let mut running = Running(shell.stdout(output.try_clone()?).stderr(output).spawn()?);
        let limit_s = self.health_timeout_s;
        let outcome = match timeout(Duration::from_secs(limit_s.into()), running.0.wait()).await {
            Ok(Ok(exit)) if exit.success() => return Ok(None),
            Ok(exit) => exit?.to_string(),
            Err(_) => format!("no end within {limit_s} s"),
        };
        Ok(Some(one_line(&match log.tail().trim_end().lines().next_back() {
            Some(line) => format!("{outcome}; {line}"),
            None => outcome,
        })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_check_fails_by_its_exit_status_or_by_hanging() {
        for (command, health_timeout_s, expected) in [
            ("echo fine", 600, None),
            ("echo GPU 3; echo Xid 79 >&2; exit 2", 600, Some("exit status: 2; Xid 79")),
            ("sleep 600", 1, Some("no end within 1 s")),
        ] {
            let check = HealthCheck { health_check: None, health_every_s: 1, health_timeout_s };
            assert_eq!(check.failure(command).await.unwrap().as_deref(), expected);
        }
    }
}
