//! One node of the run, and the process that currently runs it.

use std::{
    env,
    fs::File,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use spareline_node::local::{Listing, Port, node_command};
use spareline_protocol::{Refusal, Slot};

use super::{
    Args,
    folder::{RunFolder, tail},
};
use crate::exit::Exit;

pub struct Node {
    pub listing: Listing,
    command: Command,
    log: PathBuf,
    /// Where in the log the latest process began.
    log_start: u64,
    state: ProcessState,
    /// Where a coordinator serves its status page.
    _page: Option<Port>,
    /// How many times it has been started.
    pub starts: u32,
    /// It was told to leave, because the run has been resized and no longer needs it.
    pub is_surplus: bool,
}

enum ProcessState {
    Running(Child),
    Due(Instant),
    Ended,
}

impl Node {
    pub fn coordinator(folder: &RunFolder, name: &str) -> anyhow::Result<Self> {
        let (dir, page) = (folder.nodes().join(name), Port::reserve()?);
        let mut command = node_command(crate::program()?);
        command.args(["coordinator", "--name", name, "--http", &page.address().to_string()]);
        command.arg("--config").arg(folder.config()).arg("--dir").arg(&dir);
        command.stdout(Stdio::null());
        let listing = Listing::coordinator(name, dir, format!("http://{}", page.address()));
        let mut node = Self::new(folder, command, listing);
        node._page = Some(page);
        Ok(node)
    }

    /// Each host is its own failure domain, because on one machine processes fail independently.
    pub fn host(
        folder: &RunFolder,
        args: &Args,
        index: usize,
        slot: Option<Slot>,
        master: SocketAddr,
    ) -> Self {
        let (name, domain) = (format!("h{index}"), format!("d{index}"));
        let coordinators: Vec<_> = folder.coordinators.values().cloned().collect();
        let mut command = node_command(&args.python);
        command.args(&args.script).env("SPARELINE_DIR", folder.nodes()).envs([
            ("SPARELINE_COORDINATORS", coordinators.join(",")),
            ("SPARELINE_NAME", name.clone()),
            ("SPARELINE_DOMAIN", domain.clone()),
            ("SPARELINE_GROUPS", folder.spec.groups.to_string()),
            ("SPARELINE_SLOT", slot.map_or("spare".into(), |slot| slot.to_string())),
        ]);
        // What torchrun would set if this host's group were the whole job. `LOCAL_RANK` counts all
        // hosts of the machine, because scripts choose their GPU by it.
        let rank = slot.map_or(0, |slot| slot.rank.0).to_string();
        let size = folder.spec.hosts_per_group.to_string();
        command.envs([
            ("LOCAL_RANK", index.to_string()),
            ("RANK", rank.clone()),
            ("ROLE_RANK", rank),
            ("GROUP_RANK", "0".into()),
            ("WORLD_SIZE", size.clone()),
            ("LOCAL_WORLD_SIZE", size.clone()),
            ("ROLE_WORLD_SIZE", size),
            ("GROUP_WORLD_SIZE", "1".into()),
            ("MASTER_ADDR", master.ip().to_string()),
            ("MASTER_PORT", master.port().to_string()),
            ("TORCHELASTIC_RUN_ID", folder.spec.name.clone()),
        ]);
        // The number of threads changes the order of a sum, so it must not depend on the machine.
        let defaults =
            [("OMP_NUM_THREADS", "1"), ("GLOO_SOCKET_IFNAME", "lo"), ("PYTHONUNBUFFERED", "1")];
        command.envs(defaults.into_iter().filter(|(name, _)| env::var_os(name).is_none()));
        Self::new(folder, command, Listing::host(&name, folder.nodes().join(&name), domain))
    }

    fn new(folder: &RunFolder, mut command: Command, listing: Listing) -> Self {
        command.env("SPARELINE_HISTORY", folder.history(&listing.name));
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Self {
            log: folder.log(&listing.name),
            listing,
            command,
            log_start: 0,
            starts: 0,
            is_surplus: false,
            _page: None,
            state: ProcessState::Due(Instant::now()),
        }
    }

    pub fn name(&self) -> &str {
        &self.listing.name
    }

    pub fn is_host(&self) -> bool {
        self.listing.is_host()
    }

    /// Returns whether it has started a process.
    pub fn start_if_due(&mut self) -> anyhow::Result<bool> {
        if !matches!(self.state, ProcessState::Due(at) if at <= Instant::now()) {
            return Ok(false);
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        self.log_start = log.metadata()?.len();
        let child = self.command.stderr(log).spawn().map_err(|error| {
            let cause = format!("cannot start {}: {error}", self.command.get_program().display());
            Refusal::new(cause, "pass the interpreter that has spareline and torch as --python")
        })?;
        (self.listing.pid, self.listing.alive) = (child.id(), true);
        self.state = ProcessState::Running(child);
        self.starts += 1;
        Ok(true)
    }

    /// Returns the exit status if the process has just ended. The node stays ended until it is
    /// restarted.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let ProcessState::Running(child) = &mut self.state else { return None };
        let status = child.try_wait().ok()??;
        (self.state, self.listing.alive) = (ProcessState::Ended, false);
        Some(status)
    }

    pub fn restart_after(&mut self, delay: Duration) {
        self.state = ProcessState::Due(Instant::now() + delay);
    }

    /// Asks a host to leave the run, and does not start it again.
    pub fn retire(&mut self) {
        self.is_surplus = true;
        match &self.state {
            // It fails only for a process that is gone already.
            ProcessState::Running(child) => _ = kill_process(Pid::from_child(child), Signal::TERM),
            ProcessState::Due(_) | ProcessState::Ended => self.state = ProcessState::Ended,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, ProcessState::Ended)
    }

    /// The end of what its latest process wrote to stderr.
    pub fn stderr_tail(&self) -> String {
        tail(&self.log, self.log_start)
    }

    /// Whether its latest process ended with a Spareline error that a restart would only repeat.
    pub fn is_refused(&self, exit: ExitStatus) -> bool {
        // Python exits with 1 on every exception, so only the traceback can tell for a host.
        let final_errors = ["SparelineError: ", "BadInputError: ", "RunHaltedError: "];
        let is_final = |line: &str| {
            line.contains("spareline.") && final_errors.iter().any(|class| line.contains(class))
        };
        match self.is_host() {
            true => self.stderr_tail().lines().any(is_final),
            false => exit.code() == Some(Exit::BadInput as i32),
        }
    }

    pub fn kill(&mut self) {
        if let ProcessState::Running(mut child) =
            std::mem::replace(&mut self.state, ProcessState::Ended)
        {
            // Both fail only for a process that is gone already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
