//! The folder of a run: its settings, its nodes' data, and the record that an audit reads.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{self, Path, PathBuf},
};

use anyhow::Context;
use serde_json::Value;
use spareline_coordinator::{
    admin::{Span, write_steps},
    assume_former_place, check_bad_disks, check_place, check_secured, check_upgrade, first_origin,
    resized_groups,
};
use spareline_node::{
    local::{Listing, Port},
    write_atomically,
};
use spareline_protocol::{ConfigFile, Refusal, RunId, RunSpec};
use spareline_store::{Store, is_same_store};

use super::Args;
use crate::config::{self, NODES};

const LOCK: &str = "run.lock";
const CONFIG: &str = "run.toml";
/// Holds the last `--spares` that was given. The coordinators have no use for it.
const SPARES: &str = "spares";
const STEPS: &str = "steps.jsonl";
/// A marker file that exists from the folder's creation until its run has begun. No host starts
/// while it exists.
const UNINITIALIZED: &str = "uninitialized";
/// A marker file that the first release did not write. Where it exists, a coordinator lacks the
/// record of its place only because an operator has removed that.
const PLACED: &str = "placed";

pub struct RunFolder {
    path: PathBuf,
    pub spec: RunSpec,
    /// The last `--spares` before this command's.
    pub spares: Option<u32>,
    run_id: Option<String>,
    /// Each coordinator's address, by name.
    pub coordinators: BTreeMap<String, String>,
    /// The hosts that `nodes.json` listed before this command started, without their processes.
    earlier_hosts: Vec<Value>,
    _ports: Vec<Port>,
    _lock: File,
}

impl RunFolder {
    pub async fn open(args: &Args) -> anyhow::Result<Self> {
        let given = path::absolute(&args.dir)?;
        spareline_node::check_path(&given)?;
        // What turns up in the place of a missing folder may be another user's.
        let found = spareline_node::existing_path(&given).ok();
        let path = found.clone().unwrap_or(given.clone());
        let mut before = saved_config(&path)?;
        let former = config::former_path(&path).filter(|former| *former != path);
        // The first release wrote an absolute path even for a store inside the folder.
        if let Some(store) = before.run.as_mut().and_then(|spec| spec.store.as_mut())
            && inside(store, &path).is_none()
            && let Some(inside) = former.as_ref().and_then(|former| inside(store, former))
        {
            *store = path.join(inside).display().to_string();
        }
        if path.join(UNINITIALIZED).exists() {
            // Nothing has trained, so the flags of the attempt that failed do not bind this one.
            (before.run, before.run_id) = (None, None);
        } else if before.run.is_none() && path.exists() {
            return Err(not_made_here(&path).into());
        }
        let store = Some(path.join("store").to_string_lossy().into_owned());
        let fresh = RunSpec { groups: 2, store, is_min_groups_default: true, ..RunSpec::default() };
        let folders = before.coordinators.keys().map(|name| path.join("nodes").join(name));
        let groups = folders.filter_map(|it| resized_groups(&it)).max();
        let mut spec = args.spec(before.run.clone().unwrap_or(fresh), groups)?;
        spec.is_min_groups_default &= !args.has_min_groups();
        if spec.is_min_groups_default {
            spec.min_groups = RunSpec::default_min_groups(spec.groups);
        }
        spareline_store::check_lasting_keys(spec.store.as_deref())?;
        match &before.run {
            Some(earlier) => {
                check_same_run(earlier, &spec)?;
                check_bad_disks(&spec, before.coordinators.len())?;
                args.from_store.check(earlier.origin.as_ref(), &path).await?;
                check_new_store(earlier, &spec, before.run_id.as_deref()).await?;
                config::check_store(spec.store.as_deref())?;
            }
            // An attempt may have been killed just after it had begun the run. `init` tells c0 first.
            None => match found.and_then(|it| first_origin(&it.join("nodes/c0"))) {
                Some(origin) => {
                    args.from_store.check(origin.as_ref(), &path).await?;
                    spec.origin = origin;
                }
                None => args.from_store.apply(&mut spec, &path).await?,
            },
        }
        let lock = lock(&path)?;

        // Every way to spell the folder must give the default store the same location.
        let path = spareline_node::existing_path(&path)?;
        if let Some(inside) = spec.store.as_ref().and_then(|it| inside(it, &given)) {
            spec.store = Some(path.join(inside).display().to_string());
        }
        for name in before.coordinators.keys() {
            check_upgrade(&path.join("nodes").join(name))?;
        }
        if let Some(former) = former.as_ref().filter(|_| !path.join(PLACED).exists()) {
            for node in before.coordinators.keys().map(|name| Path::new("nodes").join(name)) {
                assume_former_place(&path.join(&node), &former.join(&node))?;
            }
        }
        for name in before.coordinators.keys().filter(|_| before.run.is_some()) {
            let node = path.join("nodes").join(name);
            check_place(&node, spec.store.as_deref())?;
            check_secured(&node, args.credentials.is_some())?;
        }

        let mut coordinators = before.coordinators;
        if coordinators.is_empty() {
            coordinators =
                (0..args.coordinators).map(|i| (format!("c{i}"), String::new())).collect();
        }
        let mut ports = Vec::new();
        for address in coordinators.values_mut() {
            // A copy has the original's run id. At the same addresses, it would also obey the
            // commands that are given with the original's file.
            let kept = address.parse().ok().filter(|_| former.is_none());
            let port = kept.and_then(Port::at).map_or_else(Port::reserve, Ok)?;
            *address = port.address().to_string();
            ports.push(port);
        }
        let earlier_hosts = earlier_hosts(&path);
        let run_id = before.run_id;
        let spares = fs::read_to_string(path.join(SPARES)).ok().and_then(|it| it.parse().ok());
        let folder = Self {
            path,
            spec,
            spares,
            run_id,
            coordinators,
            earlier_hosts,
            _ports: ports,
            _lock: lock,
        };
        let cannot_write = || format!("cannot write to {}", folder.path.display());
        folder.describe().with_context(cannot_write)?;
        if let Some(count) = args.spares.filter(|&it| Some(it) != spares) {
            write_atomically(&folder.path.join(SPARES), count.to_string().as_bytes())
                .with_context(cannot_write)?;
        }
        args.from_store.note_choice(&folder.path).with_context(cannot_write)?;
        Ok(folder)
    }

    fn describe(&self) -> anyhow::Result<()> {
        for part in ["nodes", "history", "logs"] {
            spareline_node::durable::create_folder(&self.path.join(part), 0o777)?;
        }
        File::create(self.path.join(PLACED))?;
        let spec = &self.spec;
        // A store inside the folder is copied and moved with it.
        let relative = spec.store.as_ref().and_then(|store| inside(store, &self.path));
        let store = relative.map(|it| it.display().to_string()).or(spec.store.clone());
        let config = ConfigFile {
            run_id: self.run_id.clone(),
            run: Some(RunSpec { store, ..spec.clone() }),
            coordinators: self.coordinators.clone(),
        };
        write_atomically(&self.config(), config::to_text(&config)?.as_bytes())?;
        let run = spareline_audit::Run {
            name: spec.name.clone(),
            groups: spec.groups,
            ranks: spec.hosts_per_group,
            min_groups: spec.min_groups,
            is_batch_constant: spec.global_batch != spareline_protocol::GlobalBatch::Elastic,
            ..Default::default()
        };
        Ok(run.save(&self.path)?)
    }

    /// Whether the run has yet to begin.
    pub fn is_new(&self) -> bool {
        self.path.join(UNINITIALIZED).exists()
    }

    /// From here on, coordinators with empty folders mean lost data, and never a new run.
    pub fn mark_as_begun(&mut self, run: RunId) -> anyhow::Result<()> {
        // Another run may get this one's ports, and most have the same name.
        self.run_id = Some(run.to_string());
        self.describe()?;
        fs::remove_file(self.path.join(UNINITIALIZED))?;
        Ok(spareline_node::durable::sync_folder(&self.path)?)
    }

    pub fn config(&self) -> PathBuf {
        self.path.join(CONFIG)
    }

    /// Holds a data folder for each node, under its name.
    pub fn nodes(&self) -> PathBuf {
        self.path.join("nodes")
    }

    pub fn histories(&self) -> PathBuf {
        self.path.join("history")
    }

    pub fn logs(&self) -> PathBuf {
        self.path.join("logs")
    }

    /// Lists these nodes, and the hosts that only earlier starts of the run had. The histories
    /// still name those hosts, so the audit needs their failure domains.
    pub fn write_nodes(&self, nodes: Vec<&Listing>) -> anyhow::Result<()> {
        let is_gone = |host: &&Value| nodes.iter().all(|node| host["name"] != node.name);
        let mut listed = nodes.iter().map(serde_json::to_value).collect::<Result<Vec<_>, _>>()?;
        listed.extend(self.earlier_hosts.iter().filter(is_gone).cloned());
        Ok(write_atomically(&self.path.join(NODES), &serde_json::to_vec_pretty(&listed)?)?)
    }

    pub fn write_steps(&self, log: &[Span]) -> anyhow::Result<()> {
        let mut lines = Vec::new();
        write_steps(log, &mut lines)?;
        Ok(write_atomically(&self.path.join(STEPS), &lines)?)
    }

    /// The last job's list would lack the steps of this one, until this one has ended.
    pub fn remove_steps(&self) -> io::Result<()> {
        match fs::remove_file(self.path.join(STEPS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| spareline_node::durable::sync_folder(&self.path)),
        }
    }
}

/// The hosts in the folder's `nodes.json`. Their pids are removed, since other processes may have
/// them by now.
fn earlier_hosts(path: &Path) -> Vec<Value> {
    let json = fs::read(path.join(NODES)).unwrap_or_default();
    let mut nodes: Vec<Value> = serde_json::from_slice(&json).unwrap_or_default();
    nodes.retain(|node| node["role"] == "host");
    for host in &mut nodes {
        (host["pid"], host["alive"]) = (Value::Null, false.into());
    }
    nodes
}

/// The store's path within the folder, if it is there.
fn inside(store: &str, folder: &Path) -> Option<PathBuf> {
    let rest = Path::new(store).strip_prefix(folder).ok()?;
    let is_plain = rest.components().all(|it| matches!(it, path::Component::Normal(_)));
    (is_plain && rest != Path::new("")).then(|| rest.into())
}

/// Keeps a mistyped `--store` out of the folder's file.
async fn check_new_store(before: &RunSpec, now: &RunSpec, id: Option<&str>) -> anyhow::Result<()> {
    let Some((before, now)) = before.store.as_ref().zip(now.store.as_ref()) else { return Ok(()) };
    if is_same_store(before, now) {
        return Ok(());
    }
    // The first release did not note the id. The coordinators then look for the run.
    let is_it = |run: &RunId| id.is_none_or(|id| id == run.to_string());
    match Store::open(now) {
        Ok(store) if store.runs().await?.iter().any(is_it) => Ok(()),
        Err(refusal) if Path::new(now).is_dir() => Err(refusal.into()),
        _ => Err(Refusal::new(
            format!("--store is {now}, but the run in this folder has {before}"),
            "leave it out to resume that run, copy the store there first (under `umask 077`, unless \
             others are to read it), or pass a new folder as --dir",
        )
        .into()),
    }
}

fn saved_config(path: &Path) -> Result<ConfigFile, Refusal> {
    let has = |name: &str| path.join(name).exists();
    match [CONFIG, "run.json", NODES, STEPS].into_iter().find(|name| has(name)) {
        Some(name) if !has(LOCK) => Err(Refusal::new(
            format!("{} has a {name} that `spareline run` did not write", path.display()),
            "pass a new folder as --dir",
        )),
        Some(CONFIG) => config::read_checked(&path.join(CONFIG)),
        _ => Ok(ConfigFile::default()),
    }
}

/// Refuses flags that differ from the existing run's, because its log would silently override them.
fn check_same_run(before: &RunSpec, now: &RunSpec) -> Result<(), Refusal> {
    let settings = |spec: &RunSpec| {
        [
            ("run-name", spec.name.clone()),
            ("groups", spec.groups.to_string()),
            ("hosts-per-group", spec.hosts_per_group.to_string()),
            ("set hosts_per_domain", spec.hosts_per_domain.to_string()),
            ("seed", spec.seed.to_string()),
        ]
    };
    match settings(before).into_iter().zip(settings(now)).find(|(before, now)| before != now) {
        Some(((flag, before), (_, now))) => Err(Refusal::new(
            format!("--{flag} is {now}, but the run in this folder has {before}"),
            match flag {
                "groups" => "leave it out, and use `spareline resize` once the run is training",
                _ => "leave it out to resume that run, or pass a new folder as --dir",
            },
        )),
        None => Ok(()),
    }
}

fn not_made_here(path: &Path) -> Refusal {
    let store = path.join("store");
    if store.is_dir() {
        return Refusal::new(
            format!("{} has a store, but not the rest of its run", path.display()),
            format!(
                "to go on from that store, pass the run's flags, a new --dir and --from-store {}",
                store.display()
            ),
        );
    }
    Refusal::new(
        format!("{} exists but holds no run, as does a volume that is not mounted", path.display()),
        format!(
            "to begin a new run, pass a --dir that does not exist yet, such as {}",
            path.join("run").display()
        ),
    )
}

fn lock(path: &Path) -> Result<File, Refusal> {
    let is_new = !path.exists();
    spareline_node::private_folder(path)?;
    let mark = || {
        File::create(path.join(UNINITIALIZED))?;
        spareline_node::durable::sync_folder(path)
    };
    let mark = if is_new { mark() } else { Ok(()) };
    let file = mark.and_then(|()| File::create(path.join(LOCK)));
    let file = file.map_err(|error| {
        let cause = format!("cannot use {} for the run: {error}", path.display());
        Refusal::new(cause, "pass a folder that this user may write to as --dir")
    })?;
    file.try_lock().map_err(|_| {
        let cause = format!("another `spareline run` is using {}", path.display());
        Refusal::new(cause, "stop it first, or pass another --dir")
    })?;
    Ok(file)
}
