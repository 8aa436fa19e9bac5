//! Reads the file that describes a run: `run.toml`.

use std::{
    collections::BTreeMap,
    env, fs, io, mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use serde_json::Value;
use spareline_node::StoreFolder;
use spareline_protocol::{ConfigFile, Refusal, RunSpec};
use spareline_store::{Store, absolute_store, check_location};

/// The list of nodes in a folder of `spareline run`.
pub const NODES: &str = "nodes.json";

#[derive(Default, serde::Deserialize)]
struct GivenKeys {
    run: BTreeMap<String, serde::de::IgnoredAny>,
}

/// For an operator, who may be given a colleague's file.
pub fn read(path: &Path) -> Result<ConfigFile, Refusal> {
    parse(path, fs::read(path))
}

/// For a node or a launcher. Whoever has written the file decides where the weights go.
pub fn read_checked(path: &Path) -> Result<ConfigFile, Refusal> {
    spareline_node::check_path(path)?;
    parse(path, spareline_node::read_checked(path))
}

/// A relative `store` is relative to the file, so it means one place wherever a command is run.
fn parse(path: &Path, bytes: io::Result<Vec<u8>>) -> Result<ConfigFile, Refusal> {
    let bytes = bytes.map_err(|error| {
        let cause = format!("cannot read {}: {error}", path.display());
        Refusal::new(cause, "check the path given to --config")
    })?;
    let bytes = without_former_keys(&bytes);
    let mut file: ConfigFile = toml::from_slice(&bytes).map_err(|error| {
        let cause = format!("in {}: {}", path.display(), error.to_string().trim_end());
        Refusal::new(cause, "docs/CONFIGURATION.md lists every key")
    })?;
    let keys = toml::from_slice::<GivenKeys>(&bytes).unwrap_or_default();
    file.run
        .iter_mut()
        .for_each(|it| it.is_min_groups_default = !keys.run.contains_key("min_groups"));
    check_addresses(&file.coordinators)?;
    if let Some(store) = file.run.as_mut().and_then(|spec| spec.store.as_mut()) {
        *store = store_of_file(store, path)?;
    }
    Ok(file)
}

/// The text of a file, without a `min_groups` that nobody has chosen.
pub fn to_text(file: &ConfigFile) -> Result<String, toml::ser::Error> {
    let is_default = file.run.as_ref().is_some_and(|it| it.is_min_groups_default);
    let is_left_out = |line: &&str| {
        line.starts_with("is_min_groups_default =")
            || is_default && line.starts_with("min_groups =")
    };
    Ok(toml::to_string(file)?.split_inclusive('\n').filter(|it| !is_left_out(it)).collect())
}

/// A link to the file is followed, unless only the link's own folder has the store. That is so if
/// Kubernetes has mounted the file, or an earlier release has begun the run through the link.
fn store_of_file(store: &str, path: &Path) -> Result<String, Refusal> {
    // The file may be a pipe, whose folder says nothing.
    let Some(file) = path.canonicalize().ok().filter(|it| it.is_file()) else {
        return resolve_store(store, Path::new(""));
    };
    let beside = |it: &Path| resolve_store(store, it.parent().unwrap_or(it));
    let (at_file, at_link) = (beside(&file)?, beside(path)?);
    let exists = |it: &str| Path::new(it).is_dir();
    Ok(if at_file != at_link && !exists(&at_file) && exists(&at_link) { at_link } else { at_file })
}

/// Empties the lines of keys that an earlier `spareline run` has written, so that errors keep their lines.
fn without_former_keys(bytes: &[u8]) -> Vec<u8> {
    let is_former = |line: &[u8]| {
        let key = line.split(|&it| it == b'=').next().unwrap_or_default().trim_ascii();
        RunSpec::FORMER_KEYS.iter().any(|it| it.as_bytes() == key)
    };
    let lines = bytes.split(|&it| it == b'\n');
    Vec::from_iter(lines.map(|it| if is_former(it) { &[] } else { it })).join(&b'\n')
}

/// Where a folder of `spareline run` was when its nodes were last listed.
pub fn former_path(path: &Path) -> Option<PathBuf> {
    let nodes: Vec<Value> = serde_json::from_slice(&fs::read(path.join(NODES)).ok()?).ok()?;
    Some(Path::new(nodes.first()?["dir"].as_str()?).ancestors().nth(2)?.into())
}

/// The folder that this file's was copied from, if that is still there and the copy has never run.
pub fn original_of(file: &Path) -> Option<PathBuf> {
    let file = file.canonicalize().ok()?;
    let former = former_path(file.parent()?)?.canonicalize().ok()?;
    // A folder that is mounted in two places is no copy.
    let identity = |folder: &Path| folder.metadata().ok().map(|it| it.ino());
    (former.join(NODES).exists() && identity(&former) != identity(file.parent()?)).then_some(former)
}

/// The spec with a relative `store` from a flag resolved against the working directory.
pub fn with_absolute_store(spec: RunSpec) -> Result<RunSpec, Refusal> {
    let store = spec.store.as_ref().map(|it| resolve_store(it, Path::new(""))).transpose()?;
    Ok(RunSpec { store, ..spec })
}

/// The location, with a relative one resolved against `folder`, which may itself be relative.
pub fn resolve_store(store: &str, folder: &Path) -> Result<String, Refusal> {
    check_location(store)?;
    if absolute_store(store, Path::new("/")) == store {
        return Ok(store.into());
    }
    let base = env::current_dir().and_then(|it| it.join(folder).canonicalize());
    base.map(|base| absolute_store(store, &base)).map_err(|error| {
        Refusal::new(format!("cannot tell where {store} is: {error}"), "give an absolute path")
    })
}

/// Refuses a job that could save nothing because of its store's mode. Any other refusal is only a
/// warning, because a stranger who takes the store's name must not keep the run from training.
pub fn check_store(store: Option<&str>) -> Result<(), Refusal> {
    match store.and_then(Store::refusal_of) {
        Some(refusal) if StoreFolder::is_for_mode(&refusal) => return Err(refusal),
        Some(refusal) => warn_of_store(&refusal),
        None => {}
    }
    Ok(())
}

pub fn warn_of_store(Refusal { cause, hint, .. }: &Refusal) {
    eprintln!("warning: no checkpoint can reach the store: {cause}\n\nhint: {hint}");
}

/// Takes the coordinators' addresses by their names.
pub fn check_addresses(coordinators: &BTreeMap<String, String>) -> Result<(), Refusal> {
    let mut names = BTreeMap::new();
    for (name, address) in coordinators {
        check_address(address)?;
        if let Some(other) = names.insert(address, name) {
            return Err(Refusal::new(
                format!("the coordinators {other} and {name} both have the address {address}"),
                "give each one a machine or a port of its own",
            ));
        }
    }
    Ok(())
}

/// Refuses what is not `host:port`. The name is looked up at each dial, as it may appear later.
fn check_address(address: &str) -> Result<(), Refusal> {
    let is_host =
        |it: &str| !it.is_empty() && !it.contains(|c: char| c.is_whitespace() || c == '/');
    match address.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok_and(|p| p > 0) => Ok(()),
        _ => Err(Refusal::new(
            format!("`{address}` is not a coordinator's address"),
            "write a host and a port, as in 10.0.0.1:7400",
        )),
    }
}

/// Whether one of these `--set KEY=VALUE` gives `min_groups`.
pub fn sets_min_groups(pairs: &[String]) -> bool {
    pairs.iter().any(|it| it.starts_with("min_groups="))
}

/// The spec with one key changed, as `--set KEY=VALUE` asks.
pub fn set(mut spec: RunSpec, pair: &str) -> Result<RunSpec, Refusal> {
    let refuse = |why: &dyn ToString| {
        let cause = format!("cannot --set {pair}: {}", why.to_string().trim_end());
        Refusal::new(cause, "docs/CONFIGURATION.md lists every key of [run]")
    };
    let (key, value) = pair.split_once('=').ok_or_else(|| refuse(&"it is not KEY=VALUE"))?;
    // A run's id and its seed may not fit into TOML's signed integers.
    if let ("seed", Ok(seed)) = (key, value.parse()) {
        return Ok(RunSpec { seed, ..spec });
    }
    let origin = spec.origin.take();
    let seed = Some(mem::take(&mut spec.seed)).filter(|_| key != "seed");
    let table = toml::Table::try_from(spec).map_err(|error| refuse(&error))?;
    let with = |value: toml::Value| -> Result<RunSpec, Refusal> {
        let mut table = table.clone();
        let (inner, key) = match key.split_once('.') {
            None => (Some(&mut table), key),
            Some((name, key)) => (table.get_mut(name).and_then(toml::Value::as_table_mut), key),
        };
        inner.ok_or_else(|| refuse(&"[run] has no such table"))?.insert(key.into(), value);
        table.try_into().map_err(|error| refuse(&error))
    };
    // A shell has usually eaten the quotes around a string, which may then look like a number.
    let spec = match value.parse() {
        Ok(typed) => with(typed).or_else(|refusal| with(value.into()).or(Err(refusal))),
        Err(_) => with(value.into()),
    }?;
    Ok(RunSpec { origin, seed: seed.unwrap_or(spec.seed), ..spec })
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use spareline_protocol::RunSpec;

    const REFERENCE: &str = include_str!("../../../docs/CONFIGURATION.md");

    #[test]
    fn a_key_is_set_beside_an_origin_with_any_id() {
        let origin = serde_json::json!({"store": "store", "run": u64::MAX, "step": 1});
        let origin = serde_json::from_value(origin).unwrap();
        let spec = RunSpec { origin, ..RunSpec::default() };
        assert_eq!(super::set(spec.clone(), "seed=7").unwrap(), RunSpec { seed: 7, ..spec });
    }

    #[test]
    fn a_key_is_set_beside_any_seed_and_a_name_may_look_like_a_number() {
        let spec = super::set(RunSpec::default(), &format!("seed={}", u64::MAX)).unwrap();
        assert_eq!(spec.seed, u64::MAX);
        for name in ["2027", "1e3", "true"] {
            let named = super::set(spec.clone(), &format!("name={name}")).unwrap();
            assert_eq!(named, RunSpec { name: name.into(), ..spec.clone() });
        }
        assert_eq!(super::set(spec.clone(), "seed=1_000").unwrap().seed, 1000);
        assert!(super::set(spec, "seed=-1").is_err());
    }

    #[test]
    fn a_relative_store_starts_at_the_file_unless_only_a_links_folder_has_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().canonicalize().unwrap().join(name);
        fs::create_dir(path("run")).unwrap();
        fs::write(path("run/run.toml"), "[run]\nstore = 'store'").unwrap();
        symlink("run/run.toml", path("link.toml")).unwrap();
        for (made, meant) in
            [("other", "run/store"), ("store", "store"), ("run/store", "run/store")]
        {
            fs::create_dir(path(made)).unwrap();
            let spec = super::read(&path("link.toml")).unwrap().run.unwrap();
            assert_eq!(spec.store.as_deref(), path(meant).to_str());
        }
    }

    #[test]
    fn the_reference_has_every_key() {
        let spec = serde_json::to_value(RunSpec::default()).unwrap();
        for key in [&spec, &spec["checks"]].iter().flat_map(|it| it.as_object().unwrap().keys()) {
            assert!(REFERENCE.contains(&format!("| `{key}` |")), "{key} is not described");
        }
        for (key, default) in RunSpec::default().timeouts.entries() {
            let row = format!("| `{key}` | {} |", default.as_secs_f64());
            assert!(REFERENCE.contains(&row), "the row {row} is missing");
        }
    }
}
