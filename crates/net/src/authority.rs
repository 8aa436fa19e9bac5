//! Makes a run's credentials, and replaces them while the run goes on.
//!
//! The authority's key is never written to disk, so a rotation makes a whole new set. It has three
//! stages, and nodes in two neighbouring ones accept each other. The files show the stage:
//!
//! | Stage | `ca.pem` | A role's file, whose first pair is in use |
//! |---|---|---|
//! | [`Rotation::Trusted`] | old, new | old, new |
//! | [`Rotation::InUse`] | old, new | new, old |
//! | [`Rotation::Done`] | new | new |
//!
//! A set may also have a file `host@MACHINE.pem` for each machine, whose certificate names it.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write},
    net::IpAddr,
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::Path,
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use spareline_node::durable;
use spareline_protocol::{Refusal, is_valid_name};
use x509_parser::{extensions::GeneralName, pem::parse_x509_pem};

use crate::{
    Credentials, Role,
    credentials::{AUTHORITY_FILE, read_file},
    tls,
};

const ACL: &str = "system.posix_acl_access";

/// The stage that a rotation has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// Nodes accept the new set, and use the old one.
    Trusted,
    /// Nodes use the new set, and still accept the old one.
    InUse,
    /// Nodes no longer accept the old set.
    Done,
}

/// The name and the text of each file, with the authority's last.
type Files = Vec<(String, String)>;

/// Whom a certificate is for: a role, and for a host perhaps one machine.
type Holder = (Role, Option<String>);

impl Credentials {
    /// Makes a new set in `dir`, overwriting nothing. Browsers will accept the coordinators'
    /// status page under `page_names` (host names or IP addresses) and on loopback.
    pub fn create(dir: &Path, page_names: &[String]) -> Result<(), Refusal> {
        Self::create_for(dir, page_names, &[])
    }

    /// The same, with a host's file for each of these machines that speaks for no other.
    pub fn create_for(
        dir: &Path,
        page_names: &[String],
        machines: &[String],
    ) -> Result<(), Refusal> {
        let files = new_set(&holders(machines.iter().cloned())?, page_names)?;
        if let Some((name, _)) = files.iter().find(|(name, _)| dir.join(name).exists()) {
            let cause = format!("{} exists already", dir.join(name).display());
            return Err(Refusal::new(cause, "choose an empty folder, or go on using this set"));
        }
        write_all(dir, &files, |path, text| write_private(path, text)?.sync_all())
    }

    /// Takes the whole set in `dir` to the next stage of a rotation. A call that was cut short
    /// leaves files that work, and the next one makes that stage again. Without `page_names`,
    /// the new set has those of the old one.
    pub fn rotate(dir: &Path, page_names: &[String]) -> Result<Rotation, Refusal> {
        Self::rotate_adding(dir, page_names, &[])
    }

    /// The same. The new set has files for these machines, and for those that have one in `dir`.
    pub fn rotate_adding(
        dir: &Path,
        page_names: &[String],
        machines: &[String],
    ) -> Result<Rotation, Refusal> {
        let authorities = blocks(&read_file(&dir.join(AUTHORITY_FILE))?);
        let known = machines_in(dir);
        if let Some(name) = machines.iter().find(|&it| authorities.len() > 1 && !known.contains(it))
        {
            return Err(too_late(name, "--machine"));
        }
        let holders = holders(known.into_iter().chain(machines.iter().cloned()))?;
        // No node needs the monitor's file, and a machine may be new.
        let is_optional = |it: &Holder| it.0 == Role::Monitor || it.1.is_some();
        let mut roles = Vec::new();
        for holder in &holders {
            let path = dir.join(file_name(holder));
            let is_absent = is_optional(holder) && !path.exists();
            roles.push(if is_absent { Vec::new() } else { blocks(&read_file(&path)?) });
        }
        let pair_of = |authority: &str, pairs: &[String]| {
            pairs
                .iter()
                .find(|it| tls::configure(authority, it).is_ok())
                .cloned()
                .unwrap_or_default()
        };
        let set_of = |authority: &String| {
            let pairs = roles.iter().map(|pairs| pair_of(authority, pairs));
            Vec::from_iter(pairs.chain([authority.clone()]))
        };
        let sets = Vec::from_iter(authorities.iter().map(set_of));
        let is_whole = |set: &[String]| {
            holders.iter().zip(set).all(|(holder, it)| is_optional(holder) || !it.is_empty())
        };
        let join = |first: &[String], second: &[String]| {
            Vec::from_iter(
                first.iter().zip(second).map(|(first, second)| format!("{first}{second}")),
            )
        };
        let names = sets.last().and_then(|set| page_names_in(&set[0])).unwrap_or_default();
        if let Some(name) = page_names.iter().find(|it| sets.len() > 1 && !is_among(it, &names)) {
            return Err(too_late(name, "--page-name"));
        }
        let page_names = if page_names.is_empty() { &names } else { page_names };
        let (stage, texts) = match &sets[..] {
            [old] if is_whole(old) => {
                let new = Vec::from_iter(new_set(&holders, page_names)?.into_iter().map(|it| it.1));
                (Rotation::Trusted, join(old, &new))
            }
            [_, new]
                if roles
                    .iter()
                    .zip(new)
                    .all(|(pairs, new)| pairs.first().is_none_or(|it| it == new)) =>
            {
                (Rotation::Done, new.clone())
            }
            [old, new] if is_whole(new) => {
                let mut texts = join(new, old);
                texts[holders.len()] = authorities.concat();
                (Rotation::InUse, texts)
            }
            _ => {
                let cause = format!("the files in {} are not of one set", dir.display());
                return Err(Refusal::new(
                    cause,
                    "pass the folder that `spareline credentials` made",
                ));
            }
        };
        let names = holders.iter().map(file_name).chain([AUTHORITY_FILE.into()]);
        write_all(dir, &names.zip(texts).collect(), replace).map(|()| stage)
    }
}

fn too_late(name: &str, flag: &str) -> Refusal {
    Refusal::new(
        format!("the new set has been made already, without the name {name}"),
        format!("finish this rotation without {flag}, and give it to the first call of another"),
    )
}

/// Every role, and then these machines.
fn holders(machines: impl Iterator<Item = String>) -> Result<Vec<Holder>, Refusal> {
    let machines = BTreeSet::from_iter(machines);
    if let Some(name) = machines.iter().find(|it| !is_valid_name(it)) {
        let cause = format!("{name:?} cannot be the name of a machine");
        return Err(Refusal::new(cause, "use letters, digits, `-`, `_` and `.`"));
    }
    let machines = machines.into_iter().map(|it| (Role::Host, Some(it)));
    Ok(Role::ALL.map(|role| (role, None)).into_iter().chain(machines).collect())
}

fn file_name((role, machine): &Holder) -> String {
    machine.as_ref().map_or_else(|| role.file_name(), |it| format!("host@{it}.pem"))
}

fn machines_in(dir: &Path) -> BTreeSet<String> {
    let files = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.file_name());
    files
        .filter_map(|it| Some(it.to_str()?.strip_prefix("host@")?.strip_suffix(".pem")?.into()))
        .collect()
}

/// Each certificate of a file, with the key that follows it.
fn blocks(text: &str) -> Vec<String> {
    const START: &str = "-----BEGIN CERTIFICATE-----";
    text.split(START).skip(1).map(|rest| format!("{START}{}\n", rest.trim_end())).collect()
}

/// The names in the coordinators' certificate, other than that of their role.
fn page_names_in(pair: &str) -> Option<Vec<String>> {
    let (_, pem) = parse_x509_pem(pair.as_bytes()).ok()?;
    let certificate = pem.parse_x509().ok()?;
    let names = &certificate.subject_alternative_name().ok()??.value.general_names;
    let texts = names.iter().filter_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.into()),
        GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
        GeneralName::IPAddress(octets) => Some(IpAddr::from(*octets.as_array::<16>()?).to_string()),
        _ => None,
    });
    Some(texts.filter(|it| *it != Role::Coordinator.certified_name()).collect())
}

fn is_among(name: &str, names: &[String]) -> bool {
    names.contains(&name.parse().map_or_else(|_| name.into(), |ip: IpAddr| ip.to_string()))
}

fn new_set(holders: &[Holder], page_names: &[String]) -> Result<Files, Refusal> {
    let reserved = |name: &&String| name.to_lowercase().ends_with(".spareline");
    if let Some(name) = page_names.iter().find(reserved) {
        let cause = format!("{name} is reserved for a role");
        return Err(Refusal::new(cause, "give the coordinators' real host names"));
    }
    generate(holders, page_names).map_err(|error| {
        Refusal::new(format!("cannot make certificates: {error}"), "give plain host names")
    })
}

fn generate(holders: &[Holder], page_names: &[String]) -> Result<Files, rcgen::Error> {
    let mut params = CertificateParams::default();
    // Clients tell the two authorities of a rotation apart by their names.
    let name = format!("Spareline run {:08x}", rand::random::<u32>());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;

    let mut files = Vec::new();
    for holder @ &(role, ref machine) in holders {
        let mut names = vec![role.certified_name()];
        if role == Role::Coordinator {
            names.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
            names.retain(|it| !page_names.contains(it));
            names.extend_from_slice(page_names);
        }
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, format!("Spareline {role}"));
        if let Some(machine) = machine {
            params.distinguished_name.push(DnType::OrganizationalUnitName, machine.as_str());
        }
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &authority)?;
        files.push((file_name(holder), certificate.pem() + &key.serialize_pem()));
    }
    files.push((AUTHORITY_FILE.to_owned(), authority.pem()));
    Ok(files)
}

fn write_all(
    dir: &Path,
    files: &Files,
    write: fn(&Path, &str) -> io::Result<()>,
) -> Result<(), Refusal> {
    spareline_node::own_folder(dir)?;
    let written = files.iter().try_for_each(|(name, text)| write(&dir.join(name), text));
    written.and_then(|()| durable::sync_folder(dir).and(durable::sync_path(dir))).map_err(|error| {
        let cause = format!("cannot write credentials to {}: {error}", dir.display());
        Refusal::new(cause, "choose a folder that you may write to")
    })
}

fn write_private(path: &Path, text: &str) -> io::Result<fs::File> {
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

/// A node that could no longer read its file would go on with the old key.
fn copy_access(old: &Path, new: &fs::File) -> io::Result<()> {
    let metadata = match old.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        found => found?,
    };
    fchown(new, Some(metadata.uid()), Some(metadata.gid())).map_err(|error| {
        io::Error::other(format!("{} would lose its owner or its group ({error})", old.display()))
    })?;
    let mut acl = vec![0; 1 << 16];
    if let Ok(length) = getxattr(old, ACL, &mut acl[..]) {
        fsetxattr(new, ACL, &acl[..length], XattrFlags::empty())?;
    }
    new.set_permissions(metadata.permissions())
}

/// Running nodes must not read half a file.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    let new = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    write_private(&new, text)
        .and_then(|file| copy_access(path, &file).and_then(|()| file.sync_all()))
        .and_then(|()| durable::rename(&new, path))
        .inspect_err(|_| drop(fs::remove_file(&new)))
}
