//! Keys for S3 from a file that something else renews. Nothing can renew a process's environment.

use std::{collections::BTreeMap, fs, sync::Arc};

use async_trait::async_trait;
use object_store::{
    CredentialProvider,
    aws::{AwsCredential, AwsCredentialProvider},
};
use parking_lot::Mutex;

use crate::blocking::blocking;

#[derive(Debug)]
pub(super) struct KeyFile {
    path: String,
    profile: String,
    /// These serve while the file is being rewritten.
    latest: Mutex<Option<Arc<AwsCredential>>>,
    /// It serves until the file first has keys for this profile.
    role: Option<AwsCredentialProvider>,
}

impl KeyFile {
    pub fn open(path: String, profile: String, role: Option<AwsCredentialProvider>) -> Self {
        let keys = read(&path, &profile);
        if keys.is_none() {
            tracing::warn!("{path} has no keys for the profile {profile}");
        }
        Self { path, profile, latest: Mutex::new(keys), role }
    }
}

#[async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (path, profile) = (self.path.clone(), self.profile.clone());
        if let Some(keys) = blocking(move || read(&path, &profile)).await {
            *self.latest.lock() = Some(keys);
        }
        let latest = self.latest.lock().clone();
        match (latest, &self.role) {
            (Some(keys), _) => Ok(keys),
            (None, Some(role)) => role.get_credential().await,
            (None, None) => {
                let source = format!("{} has no keys", self.path).into();
                Err(object_store::Error::Generic { store: "S3", source })
            }
        }
    }
}

fn read(path: &str, profile: &str) -> Option<Arc<AwsCredential>> {
    let (text, heading) = (fs::read_to_string(path).ok()?, format!("[{profile}]"));
    let section = text.lines().map(str::trim).skip_while(|it| *it != heading).skip(1);
    let pairs = section.take_while(|it| !it.starts_with('[')).filter_map(|it| it.split_once('='));
    let values = BTreeMap::from_iter(pairs.map(|(name, value)| (name.trim(), value.trim())));
    let value = |name| values.get(name).map(|&it| it.to_owned());
    Some(Arc::new(AwsCredential {
        key_id: value("aws_access_key_id")?,
        secret_key: value("aws_secret_access_key")?,
        token: value("aws_session_token"),
    }))
}
