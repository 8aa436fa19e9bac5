//! Mutual TLS that trusts only one run's certificate authority, and depends on neither DNS nor the
//! clock.

use std::{error::Error, sync::Arc, time::Duration};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore,
    ServerConfig, SignatureScheme,
    client::{Resumption, danger::HandshakeSignatureValid, verify_server_name},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime},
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
}

pub(crate) fn server_name(role: Role) -> ServerName<'static> {
    role.certified_name().try_into().expect("a role's name is a valid DNS name")
}

pub(crate) fn role_of(certificate: &CertificateDer<'_>) -> Option<Role> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|&role| verify_server_name(&parsed, &server_name(role)).is_ok())
}

pub(crate) fn configure(
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<Configs, Box<dyn Error>> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let roots = Arc::new(roots);
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    verifier
        .verify_client_cert(&certificate, &[], StoppedClock::READING)
        .map_err(|_| "it belongs to another set than the ca.pem beside it")?;

    let server = |verifier| {
        let mut config =
            ServerConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        config.send_tls13_tickets = 0;
        Ok::<_, rustls::Error>(Arc::new(config))
    };
    let (http, server) = (server(Arc::new(NoHosts(verifier.clone())))?, server(verifier)?);
    let mut client = ClientConfig::builder_with_details(provider, Arc::new(StoppedClock))
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key)?;
    client.resumption = Resumption::disabled();
    Ok(Configs { client: Arc::new(client), server, http })
}

/// Rejects a host's certificate in the TLS handshake, because HTTP has no greeting in which the
/// role could be checked.
#[derive(Debug)]
struct NoHosts(Arc<dyn ClientCertVerifier>);

impl ClientCertVerifier for NoHosts {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.0.verify_client_cert(certificate, intermediates, now)?;
        match role_of(certificate) {
            Some(Role::Coordinator | Role::Operator) => Ok(verified),
            Some(Role::Host) | None => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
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
