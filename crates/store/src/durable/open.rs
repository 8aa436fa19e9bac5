//! Opens a store from its location, as a user writes it.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Component, Path},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use object_store::{ObjectStore, limit::LimitStore, local::LocalFileSystem, prefix::PrefixStore};
use spareline_node::{Hooks, StoreFolder};
use spareline_protocol::{Refusal, RunSpec};

use super::{
    Store, bucket,
    clients::{Clients, Root},
};

const LOOK_MAX: Duration = Duration::from_secs(2);
const HINT: &str = "give a folder that all hosts share, or s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX";

impl Store {
    /// Opens a folder, or a bucket's URL with the settings of the `AWS_`, `GOOGLE_` or `AZURE_` variables.
    ///
    /// It refuses a folder that a stranger may have made, or can write to. Open a folder again for
    /// each piece of work, because it may have been moved or mounted again.
    pub fn open(location: &str) -> Result<Self, Refusal> {
        Self::open_with(location, &[])
    }

    /// Like [`Self::open`], for a run that is about to begin. It creates a missing folder only if
    /// the parent folder is not empty. An unmounted volume looks like an empty or missing folder,
    /// and may hold this run's checkpoints.
    pub fn open_for_new_run(location: &str) -> Result<Self, Refusal> {
        check_location(location)?;
        let missing = folder_of(location).filter(|folder| folder.symlink_metadata().is_err());
        if let Some(folder) = missing {
            spareline_node::check_path(folder)?;
            let folder = std::path::absolute(folder).map_err(|error| refuse(location, &error))?;
            let siblings = folder.parent().and_then(|parent| parent.read_dir().ok());
            if siblings.is_none_or(|mut siblings| siblings.next().is_none()) {
                return Err(Refusal::unavailable(
                    format!(
                        "the store {location} is absent: the folder above it is empty or missing"
                    ),
                    "mount the store's volume; if the store is new, make its folder with \
                     `mkdir -p -m 700`, so that no other user can read it",
                ));
            }
            spareline_node::make_folder(&folder)?;
        }
        Self::open(location)
    }

    /// Why [`Self::open`] refuses this folder, unless it is only absent or slow, and may come later.
    pub fn refusal_of(location: &str) -> Option<Refusal> {
        let folder = folder_of(location)?.to_owned();
        let (sender, opened) = mpsc::channel();
        let _ = thread::Builder::new().spawn(move || sender.send(StoreFolder::open(&folder)));
        opened.recv_timeout(LOOK_MAX).ok()?.ok()?.err()
    }

    /// Like [`Self::open`], with settings that override the environment variables of the same
    /// names.
    pub fn open_with(location: &str, settings: &[(&str, &str)]) -> Result<Self, Refusal> {
        check_location(location)?;
        if let Some(folder) = folder_of(location) {
            let folder = StoreFolder::open(folder).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => refuse(location, &format!("{error}; is it mounted?")),
                _ => refuse(location, &error),
            })??;
            let files = files_in(&folder).map_err(|error| refuse(location, &error))?;
            // Each request takes a blocking thread, so only one runs at a time. Otherwise a slow
            // mount could occupy all of the host's blocking threads.
            let objects = Arc::new(LimitStore::new(files, 1));
            return Ok(Self {
                root: Arc::new(Root::new(Clients { uploads: objects.clone(), objects })),
                folder: Some(Arc::new(folder)),
                hooks: Hooks::default(),
            });
        }
        let (scheme, rest) = location.split_once("://").expect("anything else is a folder");
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if name.is_empty() {
            return Err(refuse(location, &"it names no bucket"));
        }
        let client = |timeouts| {
            let client = bucket::open(scheme, name, &[timeouts, settings].concat())
                .ok_or_else(|| refuse(location, &format!("{scheme}:// is not supported")))?;
            client.map_err(|error| refuse(location, &error))
        };
        let (objects, uploads) = (client(bucket::TIMEOUTS)?, client(bucket::UPLOAD_TIMEOUTS)?);
        let root = Arc::new(Root::in_bucket(&Clients { objects, uploads }, prefix));
        Ok(Self { root, folder: None, hooks: Hooks::default() })
    }

    /// Whether this is a bucket, whose connections are worth keeping.
    pub fn is_bucket(&self) -> bool {
        self.folder.is_none()
    }
}

/// Refuses temporary keys that nothing can renew. Every upload would fail once they expire, and a
/// pre-emption would then lose all steps since.
pub fn check_lasting_keys(store: Option<&str>) -> Result<(), Refusal> {
    let is_set = |name| std::env::var_os(name).is_some_and(|it| !it.is_empty());
    let (tokens, hint): (&[_], _) = match store.and_then(|it| it.split_once("://")) {
        Some(("s3", _)) if is_set("AWS_ACCESS_KEY_ID") => (
            &["AWS_SESSION_TOKEN"],
            "unset it and AWS_ACCESS_KEY_ID, and use a role, or keep the keys in a file that \
             AWS_SHARED_CREDENTIALS_FILE names",
        ),
        Some(("gs", _)) => {
            (&["GOOGLE_BEARER_TOKEN"], "unset it, and use a service account or its file of keys")
        }
        Some(("az", _)) => (
            &["AZURE_STORAGE_TOKEN", "AZURE_STORAGE_SAS_KEY", "AZURE_STORAGE_SAS_TOKEN"],
            "unset it, and use a managed identity or the account's key",
        ),
        _ => return Ok(()),
    };
    if let Some(token) = tokens.iter().find(|&&it| is_set(it)) {
        let cause = format!(
            "the store's keys will expire: {token} is set, and nothing can renew a variable"
        );
        return Err(Refusal::new(cause, hint));
    }
    Ok(())
}

/// Refuses a location with a password, and one that would pass for a folder which nobody has meant.
pub fn check_location(location: &str) -> Result<(), Refusal> {
    RunSpec::check_store_url(location)?;
    let Some(folder) = folder_of(location).and_then(Path::to_str) else { return Ok(()) };
    let first = folder.split('/').next().unwrap_or_default();
    let why = if folder.trim().is_empty() {
        return Err(Refusal::new("the store's location is empty", HINT));
    } else if first.starts_with(['~', '$']) {
        format!("only a shell expands {first}, so write the whole path")
    } else if let Some(scheme) = first.strip_suffix(':') {
        format!("a URL begins with {scheme}://")
    } else {
        return Ok(());
    };
    Err(refuse(location, &why))
}

/// The location, with a relative folder resolved against `base`, which must be canonical. It then
/// means the same to every process, whatever its working directory is.
pub fn absolute_store(location: &str, base: &Path) -> String {
    let Some(folder) = folder_of(location).filter(|it| it.is_relative()) else {
        return location.into();
    };
    let mut parts = folder.components().filter(|it| *it != Component::CurDir).peekable();
    let mut path = base.to_owned();
    // The base may not exist on another machine, or a week later.
    while parts.next_if_eq(&Component::ParentDir).is_some() {
        path.pop();
    }
    path.extend(parts);
    path.display().to_string()
}

/// Whether two locations are one place, as far as this machine can tell.
pub fn is_same_store(one: &str, other: &str) -> bool {
    match (folder_of(one), folder_of(other)) {
        (Some(one), Some(other)) => {
            let id = |it: &Path| it.metadata().ok().map(|it| (it.dev(), it.ino()));
            one == other || id(one).is_some_and(|one| Some(one) == id(other))
        }
        // A bucket's client drops empty parts of the prefix too.
        _ => Path::new(one) == Path::new(other),
    }
}

fn files_in(folder: &StoreFolder) -> object_store::Result<Box<dyn ObjectStore>> {
    if folder.is_pinned() {
        // `new_with_prefix` would resolve the path, and go by the folder's name from then on.
        let prefix = object_store::path::Path::from_absolute_path(folder.path())?;
        return Ok(Box::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)));
    }
    Ok(Box::new(LocalFileSystem::new_with_prefix(folder.path())?.with_fsync(true)))
}

fn folder_of(location: &str) -> Option<&Path> {
    let path = location.strip_prefix("file://").unwrap_or(location);
    (!path.contains("://")).then(|| Path::new(path))
}

fn refuse(location: &str, why: &dyn std::fmt::Display) -> Refusal {
    Refusal::new(format!("cannot use {location} as the store: {why}"), HINT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_error_can_quote_a_password() {
        let store = "s3://key:the/password@bucket/runs";
        let spec = RunSpec { store: Some(store.into()), ..RunSpec::default() };
        for refusal in [spec.validate().unwrap_err(), Store::open(store).err().unwrap()] {
            assert!(!refusal.cause.contains("the/password"), "{refusal}");
        }
        RunSpec::check_store_url("s3://bucket/me@lab/12:00").unwrap();
    }

    #[test]
    fn slashes_do_not_make_another_bucket() {
        assert!(is_same_store("s3://bucket/runs", "s3://bucket//runs/"));
        assert!(!is_same_store("s3://bucket/runs", "s3://bucket/runs/2"));
    }

    #[test]
    fn a_mistyped_location_is_refused_with_its_cause() {
        for (location, cause) in [
            ("", "is empty"),
            ("file://", "is empty"),
            ("~/x", "only a shell expands ~,"),
            ("$X/y", "only a shell expands $X,"),
            ("s3:/b", "a URL begins with s3://"),
            ("ftp://b", "ftp:// is not supported"),
            ("gs:///prefix", "names no bucket"),
        ] {
            for opened in [Store::open(location), Store::open_for_new_run(location)] {
                let refusal = opened.err().unwrap();
                assert!(refusal.cause.contains(cause), "{refusal}");
            }
        }
        for folder in ["./~/x", "/a/$X", "a/s3:/b", "12:00/store", "."] {
            check_location(folder).unwrap();
        }
    }
}
