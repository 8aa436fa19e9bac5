//! The command line and the variables with which a host starts, under either launcher.

use std::{
    env,
    ffi::OsString,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
};

use spareline_node::local::node_command;

/// Python runs this before the script. See its docstring.
const SITECUSTOMIZE: &str = include_str!("sitecustomize.py");

/// What all hosts of a machine have in common.
pub struct Script {
    /// The program, and its arguments.
    pub command: Vec<OsString>,
    pub run_name: String,
    pub coordinators: Vec<String>,
    /// The number of groups that the run began with.
    pub groups: u32,
    pub hosts_per_group: u32,
    /// How many consecutive ranks of a group are on one machine.
    pub local_ranks: u32,
    pub machine: String,
    /// Holds a data folder for each host, under its name.
    pub dir: PathBuf,
    pub logs: PathBuf,
    pub histories: PathBuf,
    /// Variables that only one of the launchers sets.
    pub more: Vec<(OsString, OsString)>,
}

/// What tells one host of a machine from the others.
pub struct HostPlace {
    pub name: String,
    pub domain: String,
    /// Its number among the machine's hosts, by which scripts choose their GPU.
    pub index: usize,
    /// The rank that it is expected to get. A process that has relied on a wrong one starts over.
    pub rank: u32,
    pub master: SocketAddr,
}

pub fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The variables that keep Gloo and NCCL on loopback. A user's own `GLOO_SOCKET_IFNAME` stands, but
/// many clusters set NCCL's for everybody.
pub fn loopback_interfaces() -> impl Iterator<Item = (OsString, OsString)> {
    let gloo =
        Some("GLOO_SOCKET_IFNAME").filter(|it| env::var_os(it).is_none_or(|it| it.is_empty()));
    gloo.into_iter().chain(["NCCL_SOCKET_IFNAME"]).map(|name| (name.into(), "lo".into()))
}

impl Script {
    pub(super) fn command(&self, host: &HostPlace) -> anyhow::Result<Command> {
        let mut command = node_command(&self.command[0]);
        command.args(&self.command[1..]).envs(self.more.iter().cloned());
        command.env("SPARELINE_DIR", &self.dir).envs([
            ("SPARELINE_COORDINATORS", self.coordinators.join(",")),
            ("SPARELINE_NAME", host.name.clone()),
            ("SPARELINE_MACHINE", self.machine.clone()),
            ("SPARELINE_DOMAIN", host.domain.clone()),
            ("SPARELINE_GROUPS", self.groups.to_string()),
        ]);
        // What torchrun would set if this host's group were the whole job.
        let size = self.hosts_per_group.to_string();
        command.envs([
            ("LOCAL_RANK", host.index.to_string()),
            ("WORLD_SIZE", size.clone()),
            ("LOCAL_WORLD_SIZE", self.local_ranks.to_string()),
            ("ROLE_WORLD_SIZE", size),
            ("GROUP_WORLD_SIZE", (self.hosts_per_group / self.local_ranks).to_string()),
            ("MASTER_ADDR", host.master.ip().to_string()),
            ("MASTER_PORT", host.master.port().to_string()),
            ("TORCHELASTIC_RUN_ID", self.run_name.clone()),
        ]);
        set_rank(&mut command, host.rank, self.local_ranks);
        // The number of threads changes the order of a sum, so it must not depend on the machine.
        // PyTorch warns of every lost peer with pages of C++ frames, though that is routine here.
        let defaults =
            [("OMP_NUM_THREADS", "1"), ("PYTHONUNBUFFERED", "1"), ("TORCH_CPP_LOG_LEVEL", "ERROR")];
        command.envs(defaults.into_iter().filter(|(name, _)| env::var_os(name).is_none()));
        match with_sitecustomize(&self.dir.join(".python")) {
            Ok(path) => _ = command.env("PYTHONPATH", path),
            // A full disk must not keep a host out that can do without it.
            Err(error) if self.hosts_per_group == 1 => eprintln!(
                "warning: cannot write sitecustomize.py ({error}), so {} is refused if it makes a \
                 process group before `import spareline`",
                host.name
            ),
            Err(error) => return Err(error),
        }
        Ok(command)
    }
}

pub(super) fn set_rank(command: &mut Command, rank: u32, local_ranks: u32) {
    command.env("GROUP_RANK", (rank / local_ranks).to_string());
    command.env("RANK", rank.to_string()).env("ROLE_RANK", rank.to_string());
}

/// Writes the module to `folder`, and returns a `PYTHONPATH` that begins with that.
fn with_sitecustomize(folder: &Path) -> anyhow::Result<OsString> {
    let folder = spareline_node::pinned_folder(folder)?;
    let file = folder.join("sitecustomize.py");
    if !fs::read_to_string(&file).is_ok_and(|text| text == SITECUSTOMIZE) {
        // The hosts of another launcher with the same folder must not see half of it.
        let new = folder.join(format!("{}.new", std::process::id()));
        fs::write(&new, SITECUSTOMIZE)?;
        fs::rename(new, file)?;
    }
    let mut path = OsString::from(folder);
    if let Some(rest) = env::var_os("PYTHONPATH").filter(|it| !it.is_empty()) {
        path.extend([":".into(), rest]);
    }
    Ok(path)
}
