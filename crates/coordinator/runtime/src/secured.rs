//! Keeps an omitted flag from opening a run that has had credentials.

use std::path::Path;

use spareline_net::Security;
use spareline_node::write_atomically;
use spareline_protocol::Refusal;

/// A marker in the folder of a coordinator that has served with credentials.
const FILE: &str = "needs-credentials";

/// Refuses to serve from this folder without credentials, if it has served with them.
pub fn check_secured(folder: &Path, has_credentials: bool) -> Result<(), Refusal> {
    if has_credentials || !folder.join(FILE).exists() {
        return Ok(());
    }
    Err(Refusal::new(
        format!("the run in {} has had credentials, and now has none", folder.display()),
        format!(
            "pass --credentials again; or, to do without, remove {FILE} from each coordinator's folder"
        ),
    ))
}

/// The same, and marks the folder.
pub(crate) fn settle(folder: &Path, security: &Security) -> Result<(), Refusal> {
    let (marker, has_credentials) = (folder.join(FILE), security.credentials().is_some());
    // A coordinator must start on a full disk.
    if has_credentials
        && !marker.exists()
        && let Err(error) = write_atomically(&marker, b"")
    {
        tracing::warn!("cannot write {}: {error}", marker.display());
    }
    check_secured(folder, has_credentials)
}
