//! Mutual TLS that trusts only one run's certificate authority, and depends on neither DNS nor the
//! clock.

use std::{error::Error, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustls::{
    CertificateError, ClientConfig, ConnectionCommon, DigitallySignedStruct, DistinguishedName,
    RootCertStore, ServerConfig, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{
        ParsedCertificate, WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    time_provider::TimeProvider,
    version::TLS13,
};

use crate::Role;

/// The first byte of every TLS connection, and of no greeting.
pub(crate) const HANDSHAKE_RECORD: u8 = 0x16;
/// The application protocol of a handshake that only renews another connection.
pub(crate) const RENEWAL: &[u8] = b"spareline-renewal";

/// A constant time for checking certificates. Credentials do not expire, so a wrong clock must not
/// lock a machine out.
#[derive(Debug)]
struct StoppedClock;

impl StoppedClock {
    const READING: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000));
}

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::READING)
    }
}

/// The TLS configurations of one role.
#[derive(Clone, Debug)]
pub(crate) struct Configs {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub http: Arc<ServerConfig>,
    pub renewal: Arc<ClientConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Configs {
    pub fn accepts(&self, session: &Session) -> bool {
        let certificate = session.certificate.lock();
        self.verifier.verify_client_cert(&certificate, &[], StoppedClock::READING).is_ok()
    }
}

pub(crate) type Secret = [u8; 32];

/// What a handshake has established.
pub(crate) struct Session {
    /// The peer's.
    pub role: Role,
    /// The latest that the peer has shown.
    certificate: Mutex<CertificateDer<'static>>,
    /// Only the two ends know these. In a renewal the caller says one, and the node the other.
    pub question: Secret,
    pub answer: Secret,
}

impl Session {
    pub fn of<T>(connection: &ConnectionCommon<T>) -> Option<Self> {
        let certificate = connection.peer_certificates()?.first()?;
        let secret = |label: &[u8]| connection.export_keying_material([0; _], label, None).ok();
        Some(Self {
            role: role_of(certificate)?,
            certificate: Mutex::new(certificate.clone()),
            question: secret(b"EXPORTER-spareline-question")?,
            answer: secret(b"EXPORTER-spareline-answer")?,
        })
    }

    /// The only machine that the peer's certificate is for, if it names one.
    pub fn machine(&self) -> Option<String> {
        let certificate = self.certificate.lock();
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        Some(parsed.subject().iter_organizational_unit().next()?.as_str().ok()?.into())
    }

    pub fn renew(&self, later: &Self) {
        self.certificate.lock().clone_from(&later.certificate.lock());
    }
}

pub(crate) fn server_name(role: Role) -> ServerName<'static> {
    role.certified_name().try_into().expect("a role's name is a valid DNS name")
}

pub(crate) fn role_of(certificate: &CertificateDer<'_>) -> Option<Role> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|&role| verify_server_name(&parsed, &server_name(role)).is_ok())
}

/// Takes the texts of `ca.pem` and of a role's file, whose first certificate and key are used.
pub(crate) fn configure(authorities: &str, own: &str) -> Result<Configs, Box<dyn Error>> {
    let certificate = CertificateDer::from_pem_slice(own.as_bytes())?;
    let key = PrivateKeyDer::from_pem_slice(own.as_bytes())?;
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut roots = RootCertStore::empty();
    for authority in CertificateDer::pem_slice_iter(authorities.as_bytes()) {
        roots.add(authority?)?;
    }
    let roots = Arc::new(roots);
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    verifier
        .verify_client_cert(&certificate, &[], StoppedClock::READING)
        .map_err(|_| "it belongs to another set than the ca.pem beside it")?;

    let server = |refused| {
        let mut config =
            ServerConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(Arc::new(Callers {
                    verifier: verifier.clone(),
                    refused,
                }))
                .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        config.send_tls13_tickets = 0;
        Ok::<_, rustls::Error>(config)
    };
    let (http, mut server) = (server(Role::Host)?, server(Role::Monitor)?);
    server.alpn_protocols = vec![RENEWAL.into()];
    let servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut client = ClientConfig::builder_with_details(provider, Arc::new(StoppedClock))
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Servers(servers)))
        .with_client_auth_cert(vec![certificate], key)?;
    client.resumption = Resumption::disabled();
    let mut renewal = client.clone();
    renewal.alpn_protocols = vec![RENEWAL.into()];
    Ok(Configs {
        client: client.into(),
        server: server.into(),
        http: http.into(),
        renewal: renewal.into(),
        verifier,
    })
}

/// Takes the place of a peer's intermediates. The run's authority signs every certificate itself,
/// and searching a stranger's for a path to it can take seconds. They are no error, because curl
/// sends the authority's own certificate as one.
const NO_INTERMEDIATES: &[CertificateDer<'static>] = &[];

/// Checks the certificate of the side that dials.
#[derive(Debug)]
struct Callers {
    verifier: Arc<dyn ClientCertVerifier>,
    /// The role that has nothing to do on this port.
    refused: Role,
}

impl ClientCertVerifier for Callers {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.verifier.verify_client_cert(certificate, NO_INTERMEDIATES, now)?;
        match role_of(certificate) {
            Some(role) if role != self.refused => Ok(verified),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.verifier.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

/// Checks the certificate of the side that listens.
#[derive(Debug)]
struct Servers(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for Servers {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.verify_server_cert(certificate, NO_INTERMEDIATES, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
