//! Three coordinators and any number of simulated hosts, as processes that end with their owner.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use spareline_coordinator::{
    admin::Client,
    status::{Detail, Status},
};
use spareline_net::{Credentials, Network, Role, Security};
use spareline_protocol::RunSpec;
use tempfile::TempDir;

use crate::history::{self, Line};

pub const COORDINATORS: [&str; 3] = ["c0", "c1", "c2"];
const WAIT_MAX: Duration = Duration::from_secs(600);
const POLL_GAP: Duration = Duration::from_millis(20);

/// The executable and the folder with which clusters are started.
pub struct Site {
    pub dir: PathBuf,
    pub keep: bool,
}

/// A child that is killed when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if it has gone already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Who can reach the coordinators.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Loopback,
    /// Only this machine, and only with the cluster's credentials.
    Tls,
    /// Other machines at this address, without TLS.
    Open(IpAddr),
}

pub struct Cluster {
    pub credentials: Option<PathBuf>,
    pub addresses: Vec<String>,
    pub client: Client,
    /// Declared before `dir`, so that the processes are killed before their folder is removed.
    nodes: BTreeMap<String, Process>,
    dir: TempDir,
    keeps_histories: bool,
    /// The flags that every `spareline` command needs in order to use the coordinators' addresses.
    network_flags: Vec<OsString>,
    /// The lines that `follow_histories` has read, and how far it has come in each history.
    followed: (Vec<Line>, BTreeMap<String, u64>),
}

impl Cluster {
    /// Starts the coordinators and begins the run. A store in `spec` is relative to the cluster's
    /// folder.
    pub fn start(site: &Site, spec: RunSpec, keeps_histories: bool) -> Result<Self> {
        Self::start_at(site, spec, keeps_histories, Reach::Loopback)
    }

    pub fn start_at(
        site: &Site,
        mut spec: RunSpec,
        keeps_histories: bool,
        reach: Reach,
    ) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        let dir = builder.prefix("spareline-bench-").disable_cleanup(site.keep);
        let dir = dir.tempdir_in(spareline_node::existing_path(&site.dir)?)?;
        spec.store = spec.store.map(|store| dir.path().join(store).display().to_string());
        let (keys, loopback) = (dir.path().join("keys"), Ipv4Addr::LOCALHOST.into());
        let (ip, network_flags, credentials) = match reach {
            Reach::Loopback => (loopback, Vec::new(), None),
            Reach::Tls => {
                Credentials::create(&keys, &[])?;
                (loopback, vec!["--credentials".into(), keys.clone().into()], Some(keys))
            }
            Reach::Open(ip) => (ip, vec!["--insecure-network".into()], None),
        };
        let addresses = free_addresses(ip)?;
        let mut config = toml::Table::new();
        config.insert("run".into(), toml::Value::try_from(spec)?);
        let by_name: BTreeMap<_, _> = COORDINATORS.iter().zip(&addresses).collect();
        config.insert("coordinators".into(), toml::Value::try_from(by_name)?);
        fs::write(dir.path().join("run.toml"), config.to_string())?;

        let security =
            Security::from_flags(credentials.as_deref(), Role::Operator, credentials.is_none())?;
        let client = Client::new(addresses.clone(), Network::new("bench", security));

        let (nodes, followed) = Default::default();
        let mut cluster = Self {
            credentials,
            addresses,
            client,
            nodes,
            dir,
            keeps_histories,
            network_flags,
            followed,
        };
        COORDINATORS.into_iter().try_for_each(|name| cluster.start_coordinator(name))?;
        let mut init = Command::new(std::env::current_exe()?.with_file_name("spareline"));
        init.arg("init").args(&cluster.network_flags);
        let init = init.arg("--config").arg(cluster.file("run", "toml")).output()?;
        anyhow::ensure!(init.status.success(), "{}", String::from_utf8_lossy(&init.stderr));
        Ok(cluster)
    }

    pub fn start_coordinator(&mut self, name: &str) -> Result<()> {
        self.spawn("coordinator", name, &[])
    }

    pub fn start_host(&mut self, name: &str, compute_ms: u64) -> Result<()> {
        self.spawn("host", name, &["--compute-ms", &compute_ms.to_string()])
    }

    /// A host that is a Python script. `command` is the interpreter and its arguments.
    pub fn start_script(&mut self, name: &str, command: &[String]) -> Result<()> {
        let (program, arguments) = command.split_first().context("the command is empty")?;
        let log = File::create(self.file(name, "log"))?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        command.env("SPARELINE_COORDINATORS", self.addresses.join(","));
        command.env("SPARELINE_NAME", name).env("SPARELINE_DOMAIN", name);
        command.env("SPARELINE_DIR", self.dir.path());
        command.env("SPARELINE_HISTORY", self.file(name, "jsonl"));
        let child = command.spawn().with_context(|| format!("cannot start {program}"))?;
        self.nodes.insert(name.into(), Process(child));
        Ok(())
    }

    fn spawn(&mut self, role: &str, name: &str, flags: &[&str]) -> Result<()> {
        let program = std::env::current_exe()?.with_file_name("spareline");
        let log = File::options().create(true).append(true).open(self.file(name, "log"))?;
        let mut command = Command::new(&program);
        command.args([role, "--name", name]).args(flags).stdin(Stdio::null()).stderr(log);
        command.arg("--config").arg(self.file("run", "toml")).arg("--dir").arg(self.folder(name));
        command.args(&self.network_flags);
        if self.keeps_histories {
            command.arg("--history").arg(self.file(name, "jsonl"));
        }
        let child = command.spawn().with_context(|| {
            format!("cannot start {}; build it with `cargo build --release`", program.display())
        })?;
        self.nodes.insert(name.into(), Process(child));
        Ok(())
    }

    pub fn kill(&mut self, name: &str) {
        self.nodes.remove(name);
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.nodes[name].0.id()
    }

    pub fn folder(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.folder(name).with_extension(extension)
    }

    pub fn history(&self, name: &str) -> Vec<Line> {
        history::read(&self.file(name, "jsonl"))
    }

    /// The lines of these histories. Each is read only once, because a large run's are long.
    pub fn follow_histories(&mut self, names: &[&str]) -> &[Line] {
        for &name in names {
            let path = self.file(name, "jsonl");
            let (lines, offsets) = &mut self.followed;
            let offset = offsets.entry(name.into()).or_default();
            lines.extend(history::read_on(&path, offset).unwrap_or_default());
        }
        &self.followed.0
    }

    /// The status of the leader, once there is one.
    pub async fn status(&self) -> Result<Status> {
        let ask = async || self.client.status(Detail::Summary).await.ok();
        until("a leader", async || ask().await.filter(|status| status.current)).await
    }

    /// The first line of a node's history that `is_it` picks, once it has been written.
    pub async fn await_line(
        &self,
        name: &str,
        event: &str,
        is_it: impl Fn(&Line) -> bool,
    ) -> Result<Line> {
        let find = || self.history(name).into_iter().find(|it| it.event == event && is_it(it));
        until(&format!("{name} to write `{event}`"), async || find()).await
    }
}

/// Polls until `look` returns a value, or fails after a timeout.
pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT_MAX;
    loop {
        if let Some(seen) = look().await {
            return Ok(seen);
        }
        ensure!(Instant::now() < deadline, "gave up waiting for {what}; --keep keeps the logs");
        tokio::time::sleep(POLL_GAP).await;
    }
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Below the ephemeral range, or a connection could take the port of a coordinator that is down.
fn free_addresses(ip: IpAddr) -> Result<Vec<String>> {
    let addresses =
        (rand::random_range(10_000..15_000)..).map(|port| SocketAddr::new(ip, port).to_string());
    let free = addresses.take(1000).filter(|address| TcpListener::bind(address).is_ok());
    let free: Vec<_> = free.take(COORDINATORS.len()).collect();
    ensure!(free.len() == COORDINATORS.len(), "there are no free ports");
    Ok(free)
}
