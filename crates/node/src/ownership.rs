//! Keeps a machine's other users out of the folders that Spareline makes or trusts.
//!
//! A name in a folder such as `/var/tmp` belongs to whoever takes it first. So below a folder that
//! everyone may write to, each folder, link and file on a path must be this user's or root's.
//! A folder of this user's or of their team's may have been open once, so what lies in it must
//! belong to somebody who may still write there.
//! Elsewhere, as in a project's folder on a shared file system, an administrator has chosen the
//! owners of the parents, and they are trusted.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    env,
    ffi::OsString,
    fs::{self, File, Metadata, Permissions},
    io::{self, Read},
    os::{
        fd::{AsRawFd, IntoRawFd, OwnedFd},
        unix::ffi::OsStringExt,
        unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    },
    path::{self, Component, Path, PathBuf},
    process::{self, Command},
    sync::{Mutex, MutexGuard},
};

use rustix::{
    fs::{Mode, OFlags, StatVfsMountFlags, readlinkat, statvfs},
    io::{DupFlags, Errno, dup3},
    process::{getegid, geteuid, getgroups},
};
use spareline_protocol::Refusal;

const PRIVATE: u32 = 0o700;
const GROUP_WRITES: u32 = 0o020;
const ALL_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;
const UNMAPPED_UID: u32 = 65534;
const LINKS_MAX: u32 = 40;
/// The variable that lists the uids of other users who may own a store, or what is on its path.
pub(crate) const STORE_USERS: &str = "SPARELINE_STORE_USERS";
const DESCRIPTORS: &str = "/proc/self/fd/";
pub(crate) const PROBE_PREFIX: &str = ".spareline-probe-";

enum Failure {
    Io(io::Error),
    Unsafe(Refusal),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl From<Failure> for io::Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Io(error) => error,
            Failure::Unsafe(refusal) => Self::new(io::ErrorKind::PermissionDenied, refusal.cause),
        }
    }
}

impl Failure {
    fn at(self, path: &Path) -> Refusal {
        match self {
            Self::Unsafe(refusal) => refusal,
            Self::Io(error) => Refusal::new(
                format!("cannot use {} as a data folder: {error}", path.display()),
                "pass a folder that this user may write to",
            ),
        }
    }
}

/// Refuses early a path that another user may have prepared. One that cannot be followed passes,
/// though that user can make it a moment later. So reach it only through the functions below.
pub fn check_path(path: &Path) -> Result<(), Refusal> {
    match resolve(path, false) {
        Err(Failure::Unsafe(refusal)) => Err(refusal),
        Ok(_) | Err(Failure::Io(_)) => Ok(()),
    }
}

/// Refuses a script that another user may have written, or beside which they can leave a module.
/// For `python -m`, pass the working folder.
pub fn check_script(path: &Path) -> Result<(), Refusal> {
    let check = || {
        let trusted = [store_users(), owners_of_mounts(&path.canonicalize()?)].concat();
        let reach = |path: &Path| -> Result<PathBuf, Failure> {
            let reached = follow(path, false, &trusted, 0)?;
            let found = reached.metadata()?;
            // A container's volume passes, but `/tmp` is root's too.
            let is_like_tmp = found.mode() & STICKY != 0 && !is_read_only(&reached);
            if !is_volumes(&found) || is_like_tmp {
                check_closed(&reached, &found)?;
            }
            Ok(reached)
        };
        let script = reach(path)?;
        let folder = reach(script.parent().filter(|_| script.is_file()).unwrap_or(&script))?;
        if folder.metadata()?.mode() & ALL_WRITE != 0 {
            for entry in fs::read_dir(folder)? {
                let path = entry?.path();
                let is_module =
                    path.extension().is_some_and(|it| it == "py" || it == "pyc" || it == "so");
                let module = if is_module { path } else { path.join("__init__.py") };
                module.exists().then(|| reach(&module)).transpose()?;
            }
        }
        Ok(())
    };
    match check() {
        Err(Failure::Unsafe(Refusal { cause, .. })) => Err(Refusal::new(
            format!("Python could run another user's code: {cause}"),
            format!(
                "keep the script in a folder of your own, and run `chmod o-w` on both; to run \
                 that of a colleague whom you trust, list their uid in {STORE_USERS}"
            ),
        )),
        Ok(()) | Err(Failure::Io(_)) => Ok(()),
    }
}

/// Only an administrator mounts a folder, as a user's project into a container that runs as root.
fn owners_of_mounts(path: &Path) -> Vec<u32> {
    let steps = Vec::from_iter(path.ancestors().filter_map(|it| it.symlink_metadata().ok()));
    steps.windows(2).filter(|it| it[0].dev() != it[1].dev()).map(|it| it[0].uid()).collect()
}

fn is_read_only(path: &Path) -> bool {
    statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
}

/// Like [`check_path`], but the path must exist. Returns it without links.
pub fn existing_path(path: &Path) -> io::Result<PathBuf> {
    Ok(resolve(path, false)?)
}

/// Reads a file or a pipe, unless another user may have prepared it.
pub fn read_checked(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    // What was opened counts, because another user can take it away again before the check.
    let opened = file.metadata()?;
    match resolve(path, false) {
        Ok(reached) if reached.metadata()?.uid() == opened.uid() => {}
        // A pipe belongs to the shell that has made it, which under sudo is another user's.
        Err(Failure::Io(_)) if is_descriptor(path) && opened.file_type().is_fifo() => {}
        Ok(_) => check_owner(path, &opened)?,
        Err(Failure::Io(_)) if is_descriptor(path) || path.starts_with("/proc") => {
            check_owner(path, &opened)?;
        }
        // A link that has gone may have led to a file of root's that holds another user's text.
        Err(failure) => return Err(failure.into()),
    }
    // A file that is open already may have no name by which others could reach it.
    if !is_volumes(&opened) && opened.nlink() > 0 {
        check_closed(path, &opened)?;
    }
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Makes a file if it is missing, and refuses one that another user may have prepared. The name is
/// taken before the check, so nobody can take it between the check and the caller's open.
pub fn claim_file(path: &Path) -> io::Result<()> {
    match File::create_new(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ if is_descriptor(path) => Ok(()),
        _ => existing_path(path).map(drop),
    }
}

/// Whether the path names a file that is open already, which may have no other name.
fn is_descriptor(path: &Path) -> bool {
    let folders = ["/dev/fd", "/proc/self/fd", &format!("/proc/{}/fd", process::id())];
    ["/dev/stdin", "/dev/stdout", "/dev/stderr"].iter().any(|it| path == Path::new(it))
        || folders.iter().any(|it| path.parent() == Some(Path::new(it)))
}

/// Like [`make_folder`], for a running node, which must be able to tell a full disk.
pub fn remake_folder(path: &Path) -> io::Result<PathBuf> {
    Ok(resolve(path, true)?)
}

/// Refuses a folder in which any user could take a file's name first, or put a link there. Call it
/// for one whose files are opened without a check of their own.
pub fn check_not_public(folder: &Path) -> Result<(), Refusal> {
    check_parent(folder).map_err(|failure| failure.at(folder))?;
    if folder.metadata().is_ok_and(|it| !it.mode() & (ALL_WRITE | STICKY) == 0) {
        return Err(Refusal::new(
            format!("every user can add files to {}", folder.display()),
            "run `chmod o-w` on that folder, or make one of your own inside it",
        ));
    }
    Ok(())
}

/// Refuses a folder whose files are used by other programs, such as a shell, unless only trusted
/// users can have written them. Closing a folder does not remove what was put there while it was
/// open. So whatever lies in it, or below one of `names`, must belong to a user who may still write
/// to it. It is no container's volume, so root's gets no exception.
pub fn check_shared_folder(folder: &Path, names: &[PathBuf]) -> Result<(), Refusal> {
    let check = || {
        let metadata = folder.metadata()?;
        check_closed(folder, &metadata)?;
        let mut writers = BTreeSet::from([metadata.uid(), geteuid().as_raw()]);
        let mut folders = vec![folder.to_owned()];
        for path in names.iter().map(|name| folder.join(name)) {
            match resolve(&path, false) {
                Ok(reached) => check_closed(&reached, &reached.metadata()?)?,
                Err(Failure::Io(_)) => continue,
                Err(failure) => return Err(failure),
            }
            folders.extend(path.is_dir().then_some(path));
        }
        while let Some(parent) = folders.pop() {
            // A folder that this user cannot list is not theirs, and its owner is judged.
            for entry in fs::read_dir(&parent).into_iter().flatten() {
                let path = entry?.path();
                let Ok(found) = path.symlink_metadata() else { continue };
                let owner = found.uid();
                // A link of a trusted user's may lead to a folder that has another owner.
                if !writers.contains(&owner) && owner != parent.metadata()?.uid() {
                    if !writes_as_member(owner, &metadata) {
                        check_owner(&path, &found).map_err(|_| left_behind(&path, &found))?;
                    }
                    writers.insert(owner);
                }
                folders.extend((found.is_dir() && parent != folder).then_some(path));
            }
        }
        Ok(())
    };
    check().map_err(|failure| failure.at(folder))
}

/// A user whom the name service does not know is no member.
fn writes_as_member(user: u32, folder: &Metadata) -> bool {
    folder.mode() & GROUP_WRITES != 0 && groups_of(user).contains(&folder.gid())
}

/// `id` asks the machine's name service, and names no group for a user whom that does not know. An
/// answer is kept, so that a running node depends on the service no more.
fn groups_of(user: u32) -> Vec<u32> {
    static KNOWN: Mutex<BTreeMap<u32, Vec<u32>>> = Mutex::new(BTreeMap::new());
    let known = || KNOWN.lock().expect("nothing panics under this lock");
    if let Some(groups) = known().get(&user) {
        return groups.clone();
    }
    let printed = Command::new("id").args(["-G", &user.to_string()]).output();
    let printed = printed.map(|it| it.stdout).unwrap_or_default();
    let printed = String::from_utf8_lossy(&printed);
    let groups: Vec<_> = printed.split_whitespace().filter_map(|it| it.parse().ok()).collect();
    if !groups.is_empty() {
        known().insert(user, groups.clone());
    }
    groups
}

fn left_behind(path: &Path, metadata: &Metadata) -> Failure {
    Failure::Unsafe(Refusal::new(
        format!(
            "{} belongs to another user (uid {}), who is not known to have the right to put it there",
            path.display(),
            metadata.uid()
        ),
        "it may be left from a time when its folder was open: move it away, or look at what it \
         holds and put a copy of your own in its place; but make credentials anew",
    ))
}

/// Refuses a file or a folder that every user can reach and write to.
fn check_closed(path: &Path, metadata: &Metadata) -> Result<(), Failure> {
    let harm = match metadata.file_type() {
        _ if metadata.mode() & ALL_WRITE == 0 => return Ok(()),
        kind if kind.is_dir() && metadata.mode() & STICKY != 0 => "add files to",
        _ if path.canonicalize().is_ok_and(|it| it.parent().is_some_and(is_hidden)) => {
            return Ok(());
        }
        kind if kind.is_dir() => "replace what is in",
        kind if kind.is_file() => "change",
        _ => return Ok(()),
    };
    let hint = if metadata.is_dir() {
        "run `chmod o-w` on it, and see that nobody has changed what it holds"
    } else {
        "whoever has it open can change it even after a `chmod`: copy it with `install -m 600`, see \
         that nobody has changed what the copy holds, and move that into its place; but make \
         credentials anew"
    };
    Err(Failure::Unsafe(Refusal::new(format!("every user can {harm} {}", path.display()), hint)))
}

/// Like [`check_path`], but it makes the folders that are missing, for this user alone. Returns the
/// path without links.
pub fn make_folder(path: &Path) -> Result<PathBuf, Refusal> {
    resolve(path, true).map_err(|failure| failure.at(path))
}

/// Like [`make_folder`], but wherever the folder is, it must not belong to another user.
pub fn own_folder(path: &Path) -> Result<PathBuf, Refusal> {
    let folder = make_folder(path)?;
    let check = || check_owner(&folder, &folder.metadata()?);
    check().map_err(|failure| failure.at(path))?;
    Ok(folder)
}

/// Like [`own_folder`], and it closes a folder that was open to others. Call it only for one that
/// holds nothing but Spareline's files.
pub fn private_folder(path: &Path) -> Result<PathBuf, Refusal> {
    let folder = own_folder(path)?;
    close(&folder).map_err(|failure| failure.at(path))?;
    Ok(folder)
}

/// Like [`private_folder`], for one from which code is loaded. The result leads to this very folder
/// for as long as this process lives, even if the users of a trusted parent put another in its place.
pub fn pinned_folder(path: &Path) -> Result<PathBuf, Refusal> {
    let folder = private_folder(path)?;
    pin(&folder).map_err(|failure| failure.at(path))
}

fn pin(folder: &Path) -> Result<PathBuf, Failure> {
    // A sticky bit is not enough: once a cleaner has removed the folder, anybody can take its name.
    let is_safe = |it: Metadata| {
        (is_roots(&it) || it.uid() == geteuid().as_raw())
            && it.mode() & (GROUP_WRITES | ALL_WRITE) == 0
    };
    // A list of paths would split at a colon, and its first part may be anybody's.
    if folder.ancestors().all(|it| it.metadata().is_ok_and(is_safe))
        && !folder.to_string_lossy().contains(':')
    {
        // Unlike a descriptor's, this name also holds inside a container that a host runs in.
        return Ok(folder.into());
    }
    let open = File::open(folder)?;
    let pinned = PathBuf::from(format!("/proc/{}/fd/{}", process::id(), open.as_raw_fd()));
    // It may have been swapped between the checks and now.
    if pinned.read_link()? != folder {
        return Err(io::Error::other("it has just been moved").into());
    }
    check_owner(&pinned, &open.metadata()?)?;
    // A folder of root's or ours that others may write to can be swapped in as well.
    close(&pinned)?;
    let _ = open.into_raw_fd();
    Ok(pinned)
}

/// A store's folder that no stranger has made, can add to, or can replace.
#[derive(Debug)]
pub struct StoreFolder {
    name: PathBuf,
    /// Its descriptor's path below a public folder, where a stranger may take the name at any time.
    pinned: Option<PathBuf>,
}

impl StoreFolder {
    /// Opens a store for a reader or a writer. If it cannot be reached, the error is the outer one.
    pub fn open(path: &Path) -> io::Result<Result<Self, Refusal>> {
        let open = || {
            let trusted = store_users();
            let name = follow(path, false, &trusted, 0).map_err(or_trust_them)?;
            let open = open_name(&name, OFlags::DIRECTORY)?;
            let found = open.metadata()?;
            let is_exposed = is_below_public(&name);
            // What was opened counts, because the name may have changed hands since the check.
            if is_exposed && descriptor_path(&open).read_link()? != name {
                return Err(io::Error::other("it has just been moved").into());
            } else if is_exposed && !trusted.contains(&found.uid()) {
                check_owner(&name, &found)?;
            }
            if found.mode() & ALL_WRITE != 0 {
                return Err(open_store(&name, &found));
            }
            let pinned = is_exposed.then(|| keep_open(&name, open.into())).transpose()?;
            Ok(Self { name, pinned })
        };
        match open() {
            Ok(folder) => Ok(Ok(folder)),
            Err(Failure::Unsafe(refusal)) => Ok(Err(refusal)),
            Err(Failure::Io(error)) => Err(error),
        }
    }

    /// Whether a refusal is for a folder's mode, and so is no stranger's doing.
    pub fn is_for_mode(refusal: &Refusal) -> bool {
        refusal.cause.starts_with("every user can")
    }

    /// The path by which to reach the folder. It holds only in this process, and while this lives.
    pub fn path(&self) -> &Path {
        self.pinned.as_ref().unwrap_or(&self.name)
    }

    /// Whether [`Self::path`] is safe only as long as nobody resolves it.
    pub fn is_pinned(&self) -> bool {
        self.pinned.is_some()
    }

    /// Puts the folder's own name into a message that quotes its [`Self::path`].
    pub fn with_names(message: &str) -> String {
        let mut parts = message.split(DESCRIPTORS);
        let first = parts.next().unwrap_or_default().to_owned();
        parts.fold(first, |done, part| {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
            let path = format!("{DESCRIPTORS}{}", &part[..part.len() - rest.len()]);
            let name = fs::read_link(&path).unwrap_or_else(|_| path.into());
            format!("{done}{}{rest}", name.display())
        })
    }

    /// Whether an entry's owner cannot have put it here, as the store's mode is now. Closing a
    /// store does not remove what was put there while it was open.
    pub fn is_foreign(&self, entry: &str) -> io::Result<bool> {
        let (store, path) = (self.path().metadata()?, self.path().join(entry));
        let found = path.symlink_metadata()?;
        let (owner, user) = (found.uid(), geteuid().as_raw());
        // A container knows none of those with whom it shares a volume through a group.
        let may_be_member =
            || store.uid() != user && is_written_by_our_group(&store) && is_unknown(owner);
        Ok(!([user, store.uid()].contains(&owner)
            || store_users().contains(&owner)
            || is_roots(&found)
            || may_be_member()
            || writes_as_member(owner, &store)
            || is_ours(&path, &found)))
    }

    /// Refuses a run's folder that a stranger has left here or can write to. Returns its path.
    pub fn entry(&self, entry: &str) -> io::Result<PathBuf> {
        let (path, name) = (self.path().join(entry), self.name.join(entry));
        let found = path.symlink_metadata()?;
        let checked = if self.is_foreign(entry)? {
            Err(or_trust_them(left_behind(&name, &found)))
        } else if found.is_symlink() {
            // Requests follow the link by name, so its end must be a store that needs no pin.
            match Self::open(&self.name.join(path.read_link()?))? {
                Ok(Self { pinned: None, .. }) => Ok(()),
                Ok(_) => Err(Failure::Unsafe(Refusal::new(
                    format!("{} is a link to a name that any user could take", name.display()),
                    "move the run's folder into the store, or the store to the run's folder",
                ))),
                Err(refusal) => Err(Failure::Unsafe(refusal)),
            }
        } else if self.path().metadata()?.mode() & 0o011 != 0 && found.mode() & ALL_WRITE != 0 {
            Err(Failure::Unsafe(Refusal::new(
                format!("every user can write to {}", name.display()),
                "run `chmod -R o-w` on it, and see that nobody has changed what it holds",
            )))
        } else {
            Ok(())
        };
        checked.map(|()| path).map_err(|failure| match failure {
            Failure::Unsafe(Refusal { cause, hint, .. }) => {
                io::Error::new(io::ErrorKind::PermissionDenied, format!("{cause}; {hint}"))
            }
            Failure::Io(error) => error,
        })
    }
}

fn descriptor_path(open: &impl AsRawFd) -> PathBuf {
    format!("{DESCRIPTORS}{}", open.as_raw_fd()).into()
}

/// The descriptor of each pinned store, by name, and how many use it. Its number is never given up,
/// because a request that was cancelled may still use it.
fn kept() -> MutexGuard<'static, BTreeMap<PathBuf, (OwnedFd, usize)>> {
    static KEPT: Mutex<BTreeMap<PathBuf, (OwnedFd, usize)>> = Mutex::new(BTreeMap::new());
    KEPT.lock().expect("nothing panics under this lock")
}

/// Returns a path that leads to the last folder that has passed under this name.
fn keep_open(name: &Path, open: OwnedFd) -> io::Result<PathBuf> {
    match kept().entry(name.into()) {
        Entry::Vacant(free) => Ok(descriptor_path(&free.insert((open, 1)).0)),
        Entry::Occupied(kept) => {
            let (descriptor, users) = kept.into_mut();
            dup3(open, descriptor, DupFlags::CLOEXEC)?;
            *users += 1;
            Ok(descriptor_path(descriptor))
        }
    }
}

/// The last user leaves a descriptor that leads nowhere, or the volume could not be unmounted.
impl Drop for StoreFolder {
    fn drop(&mut self) {
        let mut kept = kept();
        let pinned = kept.get_mut(&self.name).filter(|_| self.pinned.is_some());
        let Some((descriptor, users)) = pinned else { return };
        *users -= 1;
        if *users == 0
            && let Ok(nowhere) = open_name(Path::new("/dev/null"), OFlags::empty())
        {
            let _ = dup3(nowhere, descriptor, DupFlags::CLOEXEC);
        }
    }
}

fn store_users() -> Vec<u32> {
    let listed = env::var(STORE_USERS).unwrap_or_default();
    listed.split(',').filter_map(|it| it.trim().parse().ok()).collect()
}

fn or_trust_them(failure: Failure) -> Failure {
    match failure {
        Failure::Unsafe(Refusal { cause, hint, .. }) if cause.contains("(uid ") => {
            let trust =
                format!("if that is a colleague whom you trust, list the uid in {STORE_USERS}");
            Failure::Unsafe(Refusal::new(cause, format!("{hint}; {trust}")))
        }
        other => other,
    }
}

fn open_store(folder: &Path, metadata: &Metadata) -> Failure {
    let harm = if metadata.mode() & STICKY == 0 { "replace what is in" } else { "add files to" };
    Failure::Unsafe(Refusal::new(
        // A host's warning has only the cause.
        format!(
            "every user can {harm} {}, so it cannot be a store, though a private folder inside it can",
            folder.display()
        ),
        "if it is yours alone, run `chmod 700` on it; or make a store inside it with `mkdir -m 700`, \
         and move there the folders of your own runs, whose owner `ls -l` shows; if its file system \
         has no modes, mount it closed to other users",
    ))
}

fn close(folder: &Path) -> Result<(), Failure> {
    let before = folder.metadata()?;
    if before.mode() & 0o077 == 0 {
        return Ok(());
    }
    let set_mode = |mode| fs::set_permissions(folder, Permissions::from_mode(mode & 0o7777));
    // Some file systems have no modes, and their mount options decide.
    if set_mode(before.mode() & !0o077).is_err()
        && before.mode() & 0o007 != 0
        && !is_ours(folder, &before)
    {
        return Err(Failure::Unsafe(Refusal::new(
            format!("{} is open to all users, and only root can change that", folder.display()),
            "pass a new folder inside it, and move the node's files there if it has any",
        )));
    }
    if before.mode() & (GROUP_WRITES | ALL_WRITE) != 0 {
        // It is opened again, or the next attempt would take it for safe.
        check_contents(folder).inspect_err(|_| drop(set_mode(before.mode())))?;
    }
    Ok(())
}

fn check_contents(folder: &Path) -> Result<(), Failure> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let Ok(metadata) = path.symlink_metadata() else { continue };
        check_owner(&path, &metadata)?;
        if metadata.is_dir() && is_ours(&path, &metadata) {
            check_contents(&path)?;
        }
    }
    Ok(())
}

/// Follows a path as the kernel would, and checks each step before it takes the next.
fn resolve(path: &Path, makes_folders: bool) -> Result<PathBuf, Failure> {
    follow(path, makes_folders, &[], 0)
}

/// Like [`resolve`], after so many `links`. The `trusted` users may own any step.
fn follow(
    path: &Path,
    makes_folders: bool,
    trusted: &[u32],
    links: u32,
) -> Result<PathBuf, Failure> {
    let mut reached = PathBuf::new();
    for component in path::absolute(path)?.components() {
        let next = reached.join(component);
        match component {
            Component::Normal(_) => {}
            Component::ParentDir => {
                reached.pop();
                continue;
            }
            _ => {
                reached = next;
                continue;
            }
        }
        check_parent(&reached)?;
        if makes_folders && next.symlink_metadata().is_err() {
            crate::durable::create_folder(&next, PRIVATE)?;
        }
        let metadata = next.symlink_metadata()?;
        match is_below_public(&next) {
            _ if trusted.contains(&metadata.uid()) => {}
            true => check_owner(&next, &metadata)?,
            false => check_in_place(&reached.metadata()?, &next, &metadata)?,
        }
        reached = match metadata.is_symlink() {
            true if links == LINKS_MAX => return Err(io::Error::from(Errno::LOOP).into()),
            // A link that leads nowhere may be one to a volume that is not mounted.
            true => follow(&reached.join(read_link(&next, &metadata)?), false, trusted, links + 1)?,
            false => next,
        };
    }
    if makes_folders && !reached.is_dir() {
        return Err(io::Error::from(Errno::NOTDIR).into());
    }
    Ok(reached)
}

/// Reads a link, unless another user's has taken the place of the one that was `checked`.
fn read_link(path: &Path, checked: &Metadata) -> io::Result<PathBuf> {
    let link = open_name(path, OFlags::empty())?;
    if link.metadata()?.uid() != checked.uid() {
        return Err(io::Error::other("it has just been moved"));
    }
    Ok(OsString::from_vec(readlinkat(link, "", [])?.into_bytes()).into())
}

/// Opens what has this very name, be it a link, and needs no right to read it.
fn open_name(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Whether any user can take a name on this path, at least once a cleaner has removed what has it.
fn is_below_public(path: &Path) -> bool {
    path.ancestors().skip(1).any(|it| it.metadata().is_ok_and(|it| it.mode() & ALL_WRITE != 0))
}

/// Refuses an entry that is out of place, unless it counts as root's or this user's. An owner who has
/// passed so is remembered, or the name service would be asked for them at every check.
fn check_in_place(folder: &Metadata, path: &Path, entry: &Metadata) -> Result<(), Failure> {
    static PASSED: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
    let passed = || PASSED.lock().expect("nothing panics under this lock");
    let has_passed = passed().contains(&entry.uid());
    if has_passed && check_owner(path, entry).is_ok() || !is_out_of_place(folder, entry) {
        return Ok(());
    }
    check_owner(path, entry).map_err(|_| left_behind(path, entry))?;
    passed().insert(entry.uid());
    Ok(())
}

/// Whether an entry's owner cannot have put it into a folder, as its mode is now. Root gives folders
/// to other users, and so does a mount. `chmod o-w` leaves a folder open to its group.
fn is_out_of_place(folder: &Metadata, entry: &Metadata) -> bool {
    let user = geteuid().as_raw();
    if [0, user, folder.uid()].contains(&entry.uid())
        || folder.dev() != entry.dev()
        || !is_teams(folder)
    {
        return false;
    }
    (folder.uid() == user || !is_unknown(folder.uid())) && !writes_as_member(entry.uid(), folder)
}

/// Inside a container, the name service knows no colleague. That is kept too, so that no path that
/// has passed waits for the service again, or is refused later because one answer is missing.
fn is_unknown(user: u32) -> bool {
    static UNKNOWN: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
    let unknown = || UNKNOWN.lock().expect("nothing panics under this lock");
    if unknown().contains(&user) {
        return true;
    }
    let is_unknown = groups_of(user).is_empty();
    unknown().extend(is_unknown.then_some(user));
    is_unknown
}

/// Whether a folder is this user's, or a colleague's that this user may write to through its group.
/// The owner of any other counts as an administrator.
fn is_teams(folder: &Metadata) -> bool {
    folder.uid() != 0 && (folder.uid() == geteuid().as_raw() || is_written_by_our_group(folder))
}

fn is_written_by_our_group(folder: &Metadata) -> bool {
    let mut groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    folder.mode() & GROUP_WRITES != 0 && groups.any(|it| it.as_raw() == folder.gid())
}

/// Whether only its owner can reach what is in a folder.
fn is_hidden(folder: &Path) -> bool {
    folder.ancestors().any(|it| it.metadata().is_ok_and(|it| it.mode() & 0o011 == 0))
}

/// Containers get their volumes as root's, with any mode. This user often owns the program too, and
/// that makes no volume of their folder.
fn is_volumes(metadata: &Metadata) -> bool {
    may_be_roots(metadata) && (metadata.uid() == 0 || metadata.uid() != geteuid().as_raw())
}

/// Without the sticky bit, whoever may write to a folder can swap what is in it. Root's pass,
/// because that is how containers get their volumes.
fn check_parent(folder: &Path) -> Result<(), Failure> {
    let metadata = folder.metadata()?;
    if metadata.mode() & (ALL_WRITE | STICKY) != ALL_WRITE
        || is_volumes(&metadata)
        || is_hidden(folder)
    {
        return Ok(());
    }
    // Once an administrator's folder is closed, all that lies in it is trusted.
    let hint = if is_teams(&metadata) {
        "run `chmod o-w` or `chmod +t` on that folder, or choose another; if its file system has no \
         modes, mount it closed to other users"
    } else {
        "have its owner run `chmod +t` on that folder, or choose another"
    };
    let cause = format!("every user can replace what is in {}", folder.display());
    Err(Failure::Unsafe(Refusal::new(cause, hint)))
}

fn check_owner(path: &Path, metadata: &Metadata) -> Result<(), Failure> {
    if is_roots(metadata) || is_ours(path, metadata) {
        return Ok(());
    }
    Err(Failure::Unsafe(Refusal::new(
        format!("{} belongs to another user (uid {})", path.display(), metadata.uid()),
        "that user could read the model or run code as you: choose a folder of your own",
    )))
}

/// Whether this belongs to root. In a user namespace, as in a rootless container, all users from
/// outside show as one. Root is among them, but so is every stranger.
fn is_roots(metadata: &Metadata) -> bool {
    let unmapped = fs::read_to_string("/proc/sys/kernel/overflowuid").ok();
    let unmapped = unmapped.and_then(|it| it.trim().parse().ok()).unwrap_or(UNMAPPED_UID);
    may_be_roots(metadata) && metadata.uid() != unmapped
}

/// In a user namespace, root's files show another number. And whoever owns this program has as much
/// power over it as root.
fn may_be_roots(metadata: &Metadata) -> bool {
    let has_same_owner = |path| fs::metadata(path).is_ok_and(|it| it.uid() == metadata.uid());
    metadata.uid() == 0 || has_same_owner("/") || has_same_owner("/proc/self/exe")
}

/// Whether this user has made what is at `path`, which `metadata` describes.
fn is_ours(path: &Path, metadata: &Metadata) -> bool {
    // NFS and FUSE may give this user's files another owner, which a new file shows.
    let owner_of_new_file = || {
        let folder = if metadata.is_dir() { path } else { path.parent()? };
        let probe = folder.join(format!("{PROBE_PREFIX}{:x}", rand::random::<u64>()));
        let owner = File::create_new(&probe).ok()?.metadata().map(|it| it.uid());
        fs::remove_file(probe).and(owner).ok()
    };
    metadata.uid() == geteuid().as_raw() || owner_of_new_file() == Some(metadata.uid())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{lchown, symlink};

    use super::*;

    fn mode(path: &Path) -> u32 {
        path.metadata().unwrap().mode() & 0o7777
    }

    fn folder(path: PathBuf, mode: u32) -> PathBuf {
        fs::create_dir_all(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        path
    }

    /// Returns false unless this is root, who alone can do that.
    fn give_away(path: &Path) -> bool {
        lchown(path, Some(4242), None).is_ok()
    }

    #[test]
    fn new_folders_are_private_and_only_sparelines_own_are_closed() {
        let temp = tempfile::tempdir().unwrap();
        let open = folder(temp.path().join("open"), 0o755);
        own_folder(&open.join("a/../a/b")).unwrap();
        assert_eq!(
            [mode(&open), mode(&open.join("a")), mode(&open.join("a/b"))],
            [0o755, 0o700, 0o700]
        );
        symlink("open", temp.path().join("link")).unwrap();
        let closed = private_folder(&temp.path().join("link")).unwrap();
        assert_eq!((closed, mode(&open)), (open.canonicalize().unwrap(), 0o700));

        symlink("circle", temp.path().join("circle")).unwrap();
        assert!(make_folder(&temp.path().join("circle")).is_err());
    }

    #[test]
    fn a_pinned_folder_cannot_be_swapped() {
        for parent_mode in [0o777, 0o775] {
            let temp = tempfile::tempdir().unwrap();
            let parent = folder(temp.path().join("parent"), parent_mode);
            fs::set_permissions(temp.path(), Permissions::from_mode(PRIVATE)).unwrap();
            let pinned = pinned_folder(&parent.join("run/code")).unwrap();
            fs::write(pinned.join("module"), "ours").unwrap();
            fs::rename(parent.join("run"), parent.join("old")).unwrap();
            fs::write(folder(parent.join("run/code"), 0o755).join("module"), "theirs").unwrap();
            assert_eq!(fs::read_to_string(pinned.join("module")).unwrap(), "ours");
        }
    }

    /// `pin` is given what another user has swapped in after the checks of the path.
    #[test]
    fn an_open_folder_is_not_pinned_as_it_is() {
        let temp = tempfile::tempdir().unwrap();
        let volume = folder(temp.path().canonicalize().unwrap().join("volume"), 0o777);
        let open = folder(volume.join("open"), 0o777);
        assert!(pin(&open).is_ok());
        assert_eq!(mode(&open), PRIVATE);
        if give_away(&folder(open.join("sitecustomize"), 0o755)) {
            assert!(pin(&folder(open, 0o777)).is_err());
        }
    }

    /// The sticky bit keeps a name only until its folder is cleaned away.
    #[test]
    fn a_pinned_folder_cannot_be_made_again() {
        let temp = tempfile::tempdir().unwrap();
        let public = folder(temp.path().join("public"), 0o1777);
        let pinned = pinned_folder(&public.join("run/code")).unwrap();
        fs::remove_dir_all(public.join("run")).unwrap();
        fs::write(folder(public.join("run/code"), 0o755).join("module"), "theirs").unwrap();
        assert!(!pinned.join("module").exists());
    }

    /// A link in `/proc` still leads to a file that its owner has taken away before the check.
    #[test]
    fn a_file_is_judged_as_it_was_opened() {
        let file = tempfile::NamedTempFile::new().unwrap().into_file();
        let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        assert!(read_checked(&path).is_ok());
        if std::os::unix::fs::fchown(&file, Some(4242), None).is_ok() {
            assert!(read_checked(&path).unwrap_err().to_string().contains("uid 4242"));
        }
    }

    /// The pipe holds the reader between its open and its check, while the link goes.
    #[test]
    fn a_file_is_not_read_through_a_link_that_has_gone() {
        let temp = tempfile::tempdir().unwrap();
        let (link, pipe) = (temp.path().join("link"), temp.path().join("pipe"));
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        symlink(&pipe, &link).unwrap();
        let (sender, thread_folder) = std::sync::mpsc::channel();
        let reader = std::thread::spawn(move || {
            sender.send(Path::new("/proc/thread-self").canonicalize().unwrap()).unwrap();
            read_checked(&link)
        });
        let stat = thread_folder.recv().unwrap().join("stat");
        let mut sleeps = 0;
        while sleeps < 20 {
            std::thread::sleep(std::time::Duration::from_millis(1));
            sleeps =
                if fs::read_to_string(&stat).unwrap().contains(") S ") { sleeps + 1 } else { 0 };
        }
        fs::remove_file(temp.path().join("link")).unwrap();
        drop(File::options().write(true).open(pipe).unwrap());
        assert_eq!(reader.join().unwrap().unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[test]
    fn a_link_that_is_swapped_after_its_check_is_not_followed() {
        let temp = tempfile::tempdir().unwrap();
        let link = temp.path().join("link");
        symlink("somewhere", &link).unwrap();
        let checked = link.symlink_metadata().unwrap();
        assert_eq!(read_link(&link, &checked).unwrap(), Path::new("somewhere"));
        assert!(!give_away(&link) || read_link(&link, &checked).is_err());
    }

    #[test]
    fn a_pipe_may_be_that_of_another_users_shell() {
        let (reader, mut writer) = io::pipe().unwrap();
        let _ = std::os::unix::fs::fchown(&reader, Some(4242), None);
        io::Write::write_all(&mut writer, b"text").unwrap();
        drop(writer);
        let path = PathBuf::from(format!("/dev/fd/{}", reader.as_raw_fd()));
        assert_eq!(read_checked(&path).unwrap(), b"text");
        claim_file(&path).unwrap();
    }

    #[test]
    fn what_another_user_has_prepared_is_refused() {
        let temp = tempfile::tempdir().unwrap();
        let public = folder(temp.path().join("public"), 0o1777);
        let (theirs, ours) = (folder(public.join("theirs"), 0o777), public.join("ours"));
        let was_open = folder(public.join("was-open"), 0o777);
        let planted = folder(was_open.join("deep/planted"), 0o755);
        private_folder(&ours).unwrap();
        symlink(&ours, public.join("their-link")).unwrap();
        symlink(&theirs, public.join("our-link")).unwrap();
        if ![&theirs, &planted, &public.join("their-link")].into_iter().all(|it| give_away(it)) {
            return;
        }
        for path in ["theirs", "theirs/new", "their-link", "their-link/new", "our-link/new"] {
            assert!(check_path(&public.join(path)).unwrap_err().cause.contains("uid 4242"));
            assert!(make_folder(&public.join(path)).unwrap_err().cause.contains("uid 4242"));
        }
        assert_eq!(fs::read_dir(&theirs).unwrap().count(), 0);
        for _ in 0..2 {
            assert!(private_folder(&was_open).unwrap_err().cause.contains("planted"));
        }
    }
}
