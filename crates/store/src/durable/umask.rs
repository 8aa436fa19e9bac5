//! Under a umask such as 000, whoever can enter a run's folder could change what is made in it.

use std::{
    fs::{self, Metadata, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

const GROUP_WRITES: u32 = 0o020;
const ALL_WRITE: u32 = 0o002;
const ALL_ENTER: u32 = 0o001;

/// Whether this process's umask leaves new files open to every user.
pub(super) fn lets_all_write() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    let umask = umask.and_then(|it| u32::from_str_radix(it.trim(), 8).ok());
    umask.is_some_and(|it| it & ALL_WRITE == 0)
}

/// The bits of a mode that let only the store's writers into a folder of this group.
pub(super) fn bits_of_writers(store: &Metadata, group: u32) -> u32 {
    let are_members = group == store.gid() || store.mode() & ALL_ENTER == 0;
    if store.mode() & GROUP_WRITES != 0 && are_members { 0o770 } else { 0o700 }
}

/// Closes a run's folder to those who may only read it. It closes the folder of the `step` too,
/// because one of them may be inside already.
pub(super) fn close(store: &Metadata, run: &Path, step: Option<PathBuf>) -> io::Result<()> {
    let found = run.metadata()?;
    let is_teams = found.mode() & GROUP_WRITES != 0;
    let readers = 0o777 & !if is_teams { 0o770 } else { bits_of_writers(store, found.gid()) };
    let shut_out = |folder: &Path| match folder.metadata()?.mode() & 0o7777 {
        mode if mode & readers == 0 => Ok(()),
        mode => fs::set_permissions(folder, Permissions::from_mode(mode & !readers)),
    };
    let can_be_entered = [&found, store].iter().all(|it| it.mode() & readers & 0o011 != 0);
    if shut_out(run).is_err() && can_be_entered && makes_open_files(run)? {
        return Err(io::Error::other(format!(
            "under this process's umask others could change its files in {}, which it may not \
             close; set a umask such as 002, or have the owner run `chmod o-rx` on that folder",
            run.display()
        )));
    }
    // It may be a colleague's, or not there yet.
    let _ = step.map(|it| shut_out(&it));
    Ok(())
}

/// A file system without modes, or a default ACL, takes no notice of the umask.
fn makes_open_files(folder: &Path) -> io::Result<bool> {
    let mode = Permissions::from_mode(0o666);
    let probe = tempfile::Builder::new().permissions(mode).tempfile_in(folder)?;
    Ok(probe.as_file().metadata()?.mode() & ALL_WRITE != 0)
}
