//! A node's data folder.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    io::Errno,
};
use spareline_protocol::Refusal;

use crate::{
    check_mounted, durable, own_folder, ownership::PROBE_PREFIX, private_folder, write_atomically,
};

const LOCK: &str = "spareline.lock";
/// The owner is recorded in the name of an empty file, so a torn write cannot corrupt it.
const OWNER_PREFIX: &str = "spareline-owner.";

/// The folders that this process has open.
///
/// The folder is locked with a record lock because forked children, such as a data loader's
/// workers, do not inherit one and so cannot keep a dead host's folder locked. A record lock does
/// not exclude its own process, which this set does.
static OPEN: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Whom a folder belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner<'a> {
    /// The coordinator of this name. One that used another's folder would take over that one's
    /// votes.
    Coordinator(&'a str),
    /// Any host.
    Host,
}

/// A folder that only this value's owner writes to, until it is dropped.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    lock: Option<File>,
}

impl Folder {
    /// Creates the folder if need be, closes it to other users, and locks it.
    ///
    /// Refuses one that is in use, belongs to another user or role, holds files that are not ours, or
    /// lacks its volume.
    pub fn open(path: &Path, owner: Owner) -> Result<Self, Refusal> {
        let unusable = |error: io::Error| {
            Refusal::new(
                format!("cannot use {} as a data folder: {error}", path.display()),
                "pass a folder that this user may write to as --dir",
            )
        };
        check_mounted(path)?;
        let absolute = own_folder(path)?;
        if is_foreign(&absolute).map_err(unusable)? {
            return Err(Refusal::new(
                format!("{} holds files that are not a Spareline node's", path.display()),
                "pass a new or empty folder as --dir",
            ));
        }
        private_folder(&absolute)?;
        let Some(folder) = Self::lock(absolute).map_err(unusable)? else {
            return Err(Refusal::new(
                format!("the data folder {} is in use by another node", path.display()),
                "stop that node, or give each node a --dir of its own",
            ));
        };
        let ours = match owner {
            Owner::Coordinator(name) => format!("coordinator-{name}"),
            Owner::Host => "host".to_owned(),
        };
        match folder.claim(&ours).map_err(unusable)? {
            owner if owner == ours => folder.unshare().map(|()| folder).map_err(unusable),
            owner => Err(Refusal::new(
                format!(
                    "the data folder {} belongs to a {}, and this is a {}",
                    path.display(),
                    owner.replacen('-', " named ", 1),
                    ours.replacen('-', " named ", 1),
                ),
                "give each node a --dir of its own",
            )),
        }
    }

    /// The absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn lock(path: PathBuf) -> io::Result<Option<Self>> {
        if !OPEN.lock().insert(path.clone()) {
            return Ok(None);
        }
        let mut folder = Self { path, lock: None };
        let file = File::options().create(true).append(true).open(folder.path.join(LOCK))?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
            locked => locked?,
        }
        folder.lock = Some(file);
        Ok(Some(folder))
    }

    /// Gives the folder its own copy of each file that has other hard links, as after `cp -al`. The
    /// log is changed in place, so a copy of the folder would otherwise write to the original's.
    fn unshare(&self) -> io::Result<()> {
        // Closing the lock's file would release the lock.
        for name in file_names(&self.path)?.into_iter().filter(|name| name != LOCK) {
            let path = self.path.join(&name);
            let is_shared = path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1);
            if is_shared && !name.starts_with(OWNER_PREFIX) {
                write_atomically(&path, &fs::read(&path)?)?;
            }
        }
        Ok(())
    }

    /// Returns the folder's owner, which is `claimant` if it had none.
    fn claim(&self, claimant: &str) -> io::Result<String> {
        let names = file_names(&self.path)?;
        if let Some(owner) = names.iter().find_map(|name| name.strip_prefix(OWNER_PREFIX)) {
            return Ok(owner.to_owned());
        }
        File::create(self.path.join(format!("{OWNER_PREFIX}{claimant}")))?;
        durable::sync_folder(&self.path)?;
        durable::sync_path(&self.path)?;
        Ok(claimant.to_owned())
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Close the file first. Closing it later would release the record lock of the next owner in
        // this process.
        self.lock = None;
        OPEN.lock().remove(&self.path);
    }
}

fn file_names(folder: &Path) -> io::Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    fs::read_dir(folder)?.map(|entry| entry.map(name)).collect()
}

fn is_foreign(folder: &Path) -> io::Result<bool> {
    let names = file_names(folder)?;
    let is_ours = names.iter().any(|name| name == LOCK || name.starts_with(OWNER_PREFIX));
    // A freshly formatted volume has only `lost+found`, and counts as empty.
    // NFS and FUSE show a file that is open and has no name, as a trainer's initial state is.
    let is_passing =
        |name: &str| [".nfs", ".fuse_hidden", PROBE_PREFIX].iter().any(|it| name.starts_with(it));
    Ok(!is_ours && names.iter().any(|name| name != "lost+found" && !is_passing(name)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(path: &Path, owner: Owner) -> String {
        Folder::open(path, owner).unwrap_err().cause
    }

    #[test]
    fn a_folder_serves_one_node_at_a_time() {
        let temp = tempfile::tempdir().unwrap();
        let first = Folder::open(temp.path(), Owner::Host).unwrap();
        assert!(refusal(temp.path(), Owner::Host).contains("in use"));
        drop(first);
        Folder::open(temp.path(), Owner::Host).unwrap();
    }

    #[test]
    fn a_folder_is_closed_to_other_users() {
        use std::os::unix::fs::PermissionsExt;
        let temp = tempfile::tempdir().unwrap();
        fs::set_permissions(temp.path(), fs::Permissions::from_mode(0o755)).unwrap();
        Folder::open(temp.path(), Owner::Host).unwrap();
        assert_eq!(temp.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }

    #[test]
    fn a_file_is_not_written_through_a_link() {
        let temp = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("profile", temp.path().join("file.partial")).unwrap();
        write_atomically(&temp.path().join("file"), b"new").unwrap();
        assert_eq!(file_names(temp.path()).unwrap(), ["file"]);
    }

    #[test]
    fn a_folder_keeps_its_owner() {
        let temp = tempfile::tempdir().unwrap();
        Folder::open(temp.path(), Owner::Coordinator("c0")).unwrap();
        assert!(refusal(temp.path(), Owner::Host).contains("belongs to a coordinator named c0"));
        assert!(refusal(temp.path(), Owner::Coordinator("c1")).contains("named c1"));
        Folder::open(temp.path(), Owner::Coordinator("c0")).unwrap();
    }

    #[test]
    fn a_folder_with_other_files_is_left_untouched() {
        let temp = tempfile::tempdir().unwrap();
        fs::write(temp.path().join("thesis.tex"), "").unwrap();
        assert!(refusal(temp.path(), Owner::Host).contains("not a Spareline node's"));
        assert_eq!(file_names(temp.path()).unwrap(), ["thesis.tex"]);
    }

    #[test]
    fn what_a_network_file_system_shows_of_a_deleted_file_is_not_foreign() {
        let temp = tempfile::tempdir().unwrap();
        for name in [".nfs000000000189f3a200000001", ".fuse_hidden0000000200000001"] {
            fs::write(temp.path().join(name), "").unwrap();
        }
        Folder::open(temp.path(), Owner::Host).unwrap();
    }

    #[test]
    fn an_atomic_write_replaces_the_file_and_leaves_no_other() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("log_id");
        write_atomically(&path, b"old").unwrap();
        write_atomically(&path, b"new").unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(file_names(temp.path()).unwrap(), ["log_id"]);
    }
}
