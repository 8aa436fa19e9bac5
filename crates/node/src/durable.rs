//! Makes folders and renames files so that they survive a power cut.
//!
//! A name is durable only once the folder that has it is synced. That it exists proves nothing,
//! because its maker may have died or failed before that sync. So whoever confirms data in a folder
//! calls [`sync_path`] first, whether or not they have made the folder.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::fs::{Access, access};

/// The paths, with their inodes, whose names this process has synced.
static SYNCED: Mutex<BTreeSet<(PathBuf, u64)>> = Mutex::new(BTreeSet::new());

/// Makes one folder, unless it exists.
pub fn create_folder(path: &Path, mode: u32) -> io::Result<()> {
    match DirBuilder::new().mode(mode).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        Err(error) => Err(error),
        Ok(()) => sync_name(&path.canonicalize()?),
    }
}

/// Renames a file or a folder whose contents are synced already.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(parent_of(to))?;
    if parent_of(from) == parent_of(to) { Ok(()) } else { sync_folder(parent_of(from)) }
}

/// Replaces a file so that a crash or a power cut leaves either the old bytes or the new ones.
///
/// Blocks until they are durable. A crash can leave a file ending in `.partial` beside `path`.
/// Two writers must not write the same path at once.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let partial = path.with_added_extension("partial");
    // Another user may have swapped the folder, and left a link under this name.
    let _ = fs::remove_file(&partial);
    let written = File::create_new(&partial).and_then(|mut file| {
        file.write_all(bytes)?;
        file.sync_all()?;
        rename(&partial, path)
    });
    // Most likely the disk is full, and this gives the space back.
    written.inspect_err(|_| drop(fs::remove_file(&partial)))
}

/// Makes the names in a folder durable, and the absence of those that were removed.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};

    match File::open(folder).and_then(|it| it.sync_all()) {
        // Some file systems cannot sync a folder, and nobody can sync one that they may not read.
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported | PermissionDenied) => {
            Ok(())
        }
        synced => synced,
    }
}

/// Makes every name on the way to a folder durable. A process syncs each of them only once.
pub fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    for (path, parent) in folder.ancestors().zip(folder.ancestors().skip(1)) {
        // This user cannot have made such a name, nor any above it.
        if parent.metadata()?.dev() != device || access(parent, Access::WRITE_OK).is_err() {
            break;
        }
        let identity = (path.to_owned(), path.metadata()?.ino());
        if !SYNCED.lock().contains(&identity) {
            sync_name(path)?;
        }
    }
    Ok(())
}

/// Makes a file durable that other code has written, or a folder with all that it holds.
pub fn sync_tree(path: &Path) -> io::Result<()> {
    sync_contents(path)?;
    sync_folder(parent_of(path))?;
    sync_path(parent_of(path))
}

fn sync_contents(path: &Path) -> io::Result<()> {
    let found = path.symlink_metadata()?;
    if found.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_contents(&entry?.path()))?;
        sync_folder(path)?;
    } else if found.is_file() {
        File::open(path)?.sync_all()?;
    }
    Ok(())
}

fn sync_name(path: &Path) -> io::Result<()> {
    let identity = (path.to_owned(), path.metadata()?.ino());
    // A folder that is made again may get the inode that it had.
    SYNCED.lock().remove(&identity);
    sync_folder(parent_of(path))?;
    SYNCED.lock().insert(identity);
    Ok(())
}

fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
