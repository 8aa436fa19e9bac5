//! The clients of a store, and the prefix under which they find a bucket's objects.

use std::sync::Arc;

use futures_util::StreamExt;
use object_store::{Error, ObjectStore, Result, path::Path, prefix::PrefixStore};
use tokio::sync::OnceCell;

use super::pulse::Pulse;

pub(super) struct Clients {
    pub objects: Arc<dyn ObjectStore>,
    /// The same objects, through a client that waits for as long as a shard's bytes take.
    pub uploads: Arc<dyn ObjectStore>,
}

impl Clients {
    fn under(&self, prefix: &Path) -> Self {
        let under = |it: &Arc<_>| Arc::new(PrefixStore::new(Arc::clone(it), prefix.clone()));
        Self { objects: under(&self.objects), uploads: under(&self.uploads) }
    }

    async fn has_objects(&self) -> Result<bool> {
        Ok(self.objects.list(None).next().await.transpose()?.is_some())
    }
}

/// Where a store's objects are.
pub(super) struct Root {
    named: Clients,
    /// Earlier releases percent-encoded `~`, letters beyond ASCII and some others in a prefix. A store
    /// that they have begun stays there.
    encoded: Option<Clients>,
    is_encoded: OnceCell<bool>,
    pub pulse: Pulse,
}

impl Root {
    pub fn new(named: Clients) -> Self {
        Self { named, encoded: None, is_encoded: OnceCell::new(), pulse: Pulse::default() }
    }

    pub fn in_bucket(bucket: &Clients, prefix: &str) -> Self {
        let parts = Vec::from_iter(prefix.split('/').filter(|it| !it.is_empty()));
        let encoded = Path::from(prefix);
        // No request can name a part such as `..` as it is.
        let named = Path::parse(parts.join("/")).unwrap_or_else(|_| encoded.clone());
        let encoded = (encoded != named).then(|| bucket.under(&encoded));
        Self { encoded, ..Self::new(bucket.under(&named)) }
    }

    pub async fn clients(&self) -> Result<&Clients> {
        self.pulse.note_request();
        let Some(encoded) = &self.encoded else { return Ok(&self.named) };
        let look = || async {
            match encoded.has_objects().await {
                // An access policy may allow only the prefix that the URL names.
                Err(error) if is_forbidden(&error) => self.named.has_objects().await.map(|_| false),
                found => found,
            }
        };
        Ok(if *self.is_encoded.get_or_try_init(look).await? { encoded } else { &self.named })
    }
}

/// The clients give the error of a listing no type of its own.
fn is_forbidden(error: &Error) -> bool {
    error.to_string().contains("403 Forbidden")
}
