//! What it takes to start the nodes: room on this machine, ports, a config file, command lines.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    process::Command,
    rc::Rc,
};

use spareline_net::Credentials;
use spareline_node::local::{Port, node_command};
use spareline_protocol::{ConfigFile, Refusal};

use crate::{
    layout::{Layout, NodeId},
    record::Record,
    scenario::Scenario,
    usage,
};

pub struct Launcher {
    /// The `spareline` executable.
    program: PathBuf,
    scenario: Rc<Scenario>,
    record: Record,
    hooks: PathBuf,
    /// For each coordinator, its main port and its page's. It keeps them across restarts.
    ports: Vec<[Port; 2]>,
}

/// Refuses a cluster that would exhaust this machine, before anything is started.
pub fn check_room(scenario: &Scenario) -> Result<(), Refusal> {
    const OTHER_FILES: u64 = 200;
    /// The state, and one gradient.
    const BYTES_PER_PARAMETER: u64 = 16;

    spareline_node::raise_open_files_limit();
    let files = scenario.cluster.hosts() + OTHER_FILES;
    if let Some(limit) = spareline_node::open_files_limit().filter(|&limit| limit < files) {
        return Err(Refusal::new(
            format!("this drill needs {files} open files, and a process may have {limit}"),
            "raise the limit with `ulimit -n`, or use fewer hosts",
        ));
    }
    let bytes =
        u64::from(scenario.cluster.groups) * scenario.model.parameters * BYTES_PER_PARAMETER;
    if let Some(memory) = usage::machine_memory_bytes().filter(|&memory| memory < bytes) {
        let (needed, present) = (bytes >> 20, memory >> 20);
        return Err(Refusal::new(
            format!("the groups need over {needed} MiB together, and this machine has {present}"),
            "use fewer parameters or fewer groups",
        ));
    }
    Ok(())
}

impl Launcher {
    /// Takes the coordinators' ports, and fills the record's `config` folder.
    pub fn prepare(
        program: &Path,
        scenario: Rc<Scenario>,
        record: Record,
        hooks: &Path,
    ) -> anyhow::Result<Self> {
        let ports = (0..scenario.cluster.coordinators)
            .map(|_| Ok([Port::reserve()?, Port::reserve()?]))
            .collect::<anyhow::Result<_>>()?;
        let launcher =
            Self { program: program.into(), scenario, record, hooks: hooks.into(), ports };

        let Self { scenario, record, .. } = &launcher;
        let mut run = scenario.spec();
        run.store.get_or_insert_with(|| record.path("store").display().to_string());
        let coordinators = (0..).map(|nth| format!("c{nth}")).zip(launcher.addresses()).collect();
        let config = ConfigFile { run: Some(run), coordinators, ..ConfigFile::default() };
        let config = toml::to_string(&config)?;
        record.replace("config/run.toml", config.as_bytes())?;
        record.replace("config/scenario.toml", scenario.text.as_bytes())?;
        if let Some(dir) = launcher.credentials() {
            Credentials::create(&dir, &[])?;
        }
        Ok(launcher)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.ports.iter().map(|[main, _]| main.address().to_string()).collect()
    }

    pub fn credentials(&self) -> Option<PathBuf> {
        self.scenario.cluster.tls.then(|| self.record.path("config/credentials"))
    }

    /// A coordinator's status page.
    pub fn page(&self, node: NodeId) -> Option<String> {
        let scheme = if self.scenario.cluster.tls { "https" } else { "http" };
        self.ports.get(node.0).map(|[_, page]| format!("{scheme}://{}", page.address()))
    }

    pub fn command(&self, layout: &Layout, node: NodeId) -> io::Result<Command> {
        let machine = layout.machine(node);
        let mut command = node_command(&self.program);
        if let Some(domain) = machine.domain {
            let Scenario { cluster, model, step, .. } = &*self.scenario;
            let nth = layout.domain(domain).take_while(|&it| it != node).count() as u32;
            command.args([
                "host".to_owned(),
                format!("--machine=d{domain}m{}", nth / cluster.hosts_per_machine.unwrap_or(1)),
                format!("--domain=d{domain}"),
                format!("--parameters={}", model.parameters),
                format!("--compute-ms={}", step.compute_ms),
                format!("--jitter={}", step.jitter),
                format!("--warmup-s={}", cluster.spare_warmup_s),
                machine.first_slot.map_or("--spare".to_owned(), |slot| format!("--slot={slot}")),
            ]);
        } else {
            let [_, page] = &self.ports[node.0];
            command.arg("coordinator").arg(format!("--http={}", page.address()));
        }
        command.args(["--name", &machine.name]);
        command.arg("--config").arg(self.record.path("config/run.toml"));
        command.arg("--dir").arg(self.record.data(&machine.name));
        command.arg("--history").arg(self.record.history(&machine.name));
        command.arg("--hooks").arg(&self.hooks);
        if let Some(dir) = self.credentials() {
            command.arg("--credentials").arg(dir);
        }

        let log = File::options().create(true).append(true).open(self.record.log(&machine.name))?;
        command.stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }
}
