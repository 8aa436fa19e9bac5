//! A run's credentials: a folder with `ca.pem`, and for each role a certificate with its key.
//!
//! A machine needs only `ca.pem` and its own role's file. The authority's key is never written to
//! disk, so nobody can issue further certificates.

use std::{
    fmt, fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    sync::Arc,
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use spareline_protocol::Refusal;

use crate::{Role, Seal, tls};

const AUTHORITY_FILE: &str = "ca.pem";

/// One role's credentials, ready for use.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub(crate) tls: tls::Configs,
    pub(crate) seal: Seal,
}

impl Credentials {
    /// Makes a new set in `dir`, overwriting nothing. Browsers will accept the coordinators'
    /// status page under `page_names` (host names or IP addresses) and on loopback.
    pub fn create(dir: &Path, page_names: &[String]) -> Result<(), Refusal> {
        let reserved = |name: &&String| name.to_lowercase().ends_with(".spareline");
        if let Some(name) = page_names.iter().find(reserved) {
            let cause = format!("{name} is reserved for a role");
            return Err(Refusal::new(cause, "give the coordinators' real host names"));
        }
        let files = generate_files(page_names).map_err(|error| {
            Refusal::new(format!("cannot make certificates: {error}"), "give plain host names")
        })?;
        if let Some((name, _)) = files.iter().find(|(name, _)| dir.join(name).exists()) {
            let cause = format!("{} exists already", dir.join(name).display());
            return Err(Refusal::new(cause, "choose an empty folder, or go on using this set"));
        }
        spareline_node::own_folder(dir)?;
        write_private(dir, &files).map_err(|error| {
            let cause = format!("cannot write credentials to {}: {error}", dir.display());
            Refusal::new(cause, "choose a folder that you may write to")
        })
    }

    /// Reads a role's credentials from `dir`, and checks that they match the `ca.pem` there.
    pub fn load(dir: &Path, role: Role) -> Result<Self, Refusal> {
        let unusable = |path: &Path, why: &dyn fmt::Display| {
            Refusal::new(
                format!("cannot use {} as credentials: {why}", path.display()),
                format!(
                    "copy {AUTHORITY_FILE} and {} from the folder that `spareline credentials` made",
                    role.file_name()
                ),
            )
        };
        let (ca_path, path) = (dir.join(AUTHORITY_FILE), dir.join(role.file_name()));
        spareline_node::check_path(&ca_path).and_then(|()| spareline_node::check_path(&path))?;
        let read = |path| spareline_node::read_checked(path).map_err(|e| unusable(path, &e));
        let (ca, own) = (read(&ca_path)?, read(&path)?);
        let ca = CertificateDer::from_pem_slice(&ca).map_err(|e| unusable(&ca_path, &e))?;
        let certificate = CertificateDer::from_pem_slice(&own).map_err(|e| unusable(&path, &e))?;
        let key = PrivateKeyDer::from_pem_slice(&own).map_err(|e| unusable(&path, &e))?;
        if tls::role_of(&certificate) != Some(role) {
            return Err(unusable(&path, &format!("it is not for the role of {role}")));
        }
        let seal = Seal::derive(key.secret_der());
        let tls = tls::configure(ca, certificate, key).map_err(|error| unusable(&path, &error))?;
        Ok(Self { tls, seal })
    }

    /// The TLS configuration of a coordinator's status page. It requires a client certificate of an
    /// operator or a coordinator.
    pub fn http_server_config(&self) -> Arc<ServerConfig> {
        self.tls.http.clone()
    }
}

/// The name and the text of each file.
fn generate_files(page_names: &[String]) -> Result<Vec<(String, String)>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Spareline run");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;

    let mut files = vec![(AUTHORITY_FILE.to_owned(), authority.pem())];
    for role in Role::ALL {
        let mut names = vec![role.certified_name()];
        if role == Role::Coordinator {
            names.extend(["localhost", "127.0.0.1", "::1"].map(String::from));
            names.extend_from_slice(page_names);
        }
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, format!("Spareline {role}"));
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &authority)?;
        files.push((role.file_name(), certificate.pem() + &key.serialize_pem()));
    }
    Ok(files)
}

fn write_private(dir: &Path, files: &[(String, String)]) -> io::Result<()> {
    for (name, text) in files {
        let mut file =
            fs::File::options().write(true).create_new(true).mode(0o600).open(dir.join(name))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}
