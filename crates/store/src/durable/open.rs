//! Opens a store from its location, as a user writes it.

use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Component, Path},
    sync::Arc,
    time::Duration,
};

use object_store::{
    RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    limit::LimitStore,
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use spareline_node::Hooks;
use spareline_protocol::{Refusal, RunSpec};

use super::Store;

const HINT: &str = "give a folder that all hosts share, or a URL such as s3://bucket/prefix";

/// The path to a run's checkpoints leads through the store, so its own mode counts too.
fn check_store(folder: &std::path::Path) -> Result<(), Refusal> {
    spareline_node::check_path(folder)?;
    spareline_node::check_path(&folder.join("any-run")).map_err(|refusal| {
        let hint = format!("{}; only `chmod 700` keeps others from reading it", refusal.hint);
        Refusal::new(refusal.cause, hint)
    })
}

impl Store {
    /// Opens a folder, or `s3://bucket/prefix` with the settings of the `AWS_` variables.
    pub fn open(location: &str) -> Result<Self, Refusal> {
        Self::open_with(location, &[])
    }

    /// Like [`Self::open`], for a run that is about to begin. It creates a missing folder only if
    /// the parent folder is not empty. An unmounted volume looks like an empty or missing folder,
    /// and may hold this run's checkpoints.
    pub fn open_for_new_run(location: &str) -> Result<Self, Refusal> {
        folder_of(location).map(check_store).transpose()?;
        let missing = folder_of(location).filter(|folder| folder.symlink_metadata().is_err());
        if let Some(folder) = missing {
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
            // Without the sync, a power cut could lose the folder with every checkpoint in it.
            let synced = File::open(folder.join("..")).and_then(|parent| parent.sync_all());
            synced.map_err(|error| refuse(location, &error))?;
        }
        Self::open(location)
    }

    /// Like [`Self::open`], but it refuses a folder that another user may have prepared. Readers do
    /// without that, because they may be given a colleague's store.
    pub fn open_for_uploads(location: &str) -> Result<Self, Refusal> {
        let store = Self::open(location)?;
        folder_of(location).map(check_store).transpose()?;
        let checked = folder_of(location).map(spareline_node::existing_path).transpose();
        if checked.map_err(|error| refuse(location, &error))? != store.folder {
            return Err(refuse(location, &"it has just been moved"));
        }
        Ok(store)
    }

    /// Like [`Self::open`], with settings that override the environment variables of the same
    /// names.
    pub fn open_with(location: &str, settings: &[(&str, &str)]) -> Result<Self, Refusal> {
        if let Some(folder) = folder_of(location) {
            let folder = folder.canonicalize().map_err(|error| refuse(location, &error))?;
            let files = LocalFileSystem::new_with_prefix(&folder);
            let files = files.map_err(|error| refuse(location, &error))?.with_fsync(true);
            // Each request takes a blocking thread, so only one runs at a time. Otherwise a slow
            // mount could occupy all of the host's blocking threads.
            let objects = Arc::new(LimitStore::new(files, 1));
            return Ok(Self { objects, folder: Some(folder), hooks: Hooks::default() });
        }
        RunSpec::check_store_url(location)?;
        let rest = location.strip_prefix("s3://");
        let rest = rest.ok_or_else(|| refuse(location, &"only folders and s3:// are supported"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() {
            return Err(refuse(location, &"it names no bucket"));
        }
        // This fails only if a provider is already installed, and that one works too.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let s3 = s3_builder(bucket, settings).and_then(AmazonS3Builder::build);
        let objects = PrefixStore::new(s3.map_err(|error| refuse(location, &error))?, prefix);
        Ok(Self { objects: Arc::new(objects), folder: None, hooks: Hooks::default() })
    }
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
        _ => one.trim_end_matches('/') == other.trim_end_matches('/'),
    }
}

fn s3_builder(bucket: &str, settings: &[(&str, &str)]) -> object_store::Result<AmazonS3Builder> {
    // The checkpoint manager retries too, on another host and with the newest checkpoint.
    let retry = RetryConfig {
        max_retries: 3,
        retry_timeout: Duration::from_secs(10),
        ..Default::default()
    };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    for (name, value) in settings {
        builder = builder.with_config(name.to_ascii_lowercase().parse()?, *value);
    }
    let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    // Requests are signed, so a password in an endpoint is of no use. Errors would quote it.
    for key in endpoints {
        let url = builder.get_config_value(&key).unwrap_or_default();
        if let Some((start, rest)) = url.rsplit_once('@') {
            let scheme = start.find("://").map_or("", |at| &start[..at + 3]);
            builder = builder.with_config(key, format!("{scheme}{rest}"));
        }
    }
    // As in the AWS tools, an `http://` endpoint is enough to allow unencrypted requests.
    let mut endpoints = endpoints.iter().filter_map(|key| builder.get_config_value(key));
    let is_plain = endpoints.any(|endpoint| endpoint.starts_with("http://"));
    Ok(if is_plain { builder.with_allow_http(true) } else { builder })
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
        let builder = s3_builder("bucket", &[("AWS_ENDPOINT_URL", "http://me:se/cr@t@s3:9000")]);
        let endpoint = builder.unwrap().get_config_value(&AmazonS3ConfigKey::Endpoint);
        assert_eq!(endpoint.unwrap(), "http://s3:9000");

        let store = "s3://key:the/password@bucket/runs";
        let spec = RunSpec { store: Some(store.into()), ..RunSpec::default() };
        for refusal in [spec.validate().unwrap_err(), Store::open(store).err().unwrap()] {
            assert!(!refusal.cause.contains("the/password"), "{refusal}");
        }
        RunSpec::check_store_url("s3://bucket/me@lab/12:00").unwrap();
    }
}
