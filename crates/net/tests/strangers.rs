//! What a peer without the run's credentials can make a node do.

#![allow(deprecated, reason = "these peers take rustls's default provider")]

use std::{
    fs,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::Path,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use spareline_net::{Credentials, DialError, Network, Purpose, Role, Security};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const PATIENCE: Duration = Duration::from_secs(30);
const ANY_PORT: &str = "127.0.0.1:0";
/// A TLS record whose handshake message is nonsense.
const NONSENSE: &[u8] = b"\x16\x03\x01\x00\x04\x01\x00\x00\x00";

fn new_credentials() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path(), &[]).unwrap();
    dir
}

fn certified(dir: &Path, role: Role) -> Network {
    Network::new(role.to_string(), Security::from_flags(Some(dir), role, false).unwrap())
}

type Chain = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// Credentials under an authority that allows intermediates, and a chain that leads to it through
/// one. So the chain passes exactly where intermediates are searched.
fn credentials_and_chain() -> (tempfile::TempDir, Chain) {
    let authority = |name: &str| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    };
    let key = || KeyPair::generate().unwrap();
    let root = CertifiedIssuer::self_signed(authority("root"), key()).unwrap();
    let middle = CertifiedIssuer::signed_by(authority("middle"), key(), &root).unwrap();
    let (params, key) = (CertificateParams::new(["coordinator.spareline".into()]).unwrap(), key());
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("ca.pem"), root.pem()).unwrap();
    let own = params.signed_by(&key, &root).unwrap().pem() + &key.serialize_pem();
    fs::write(dir.path().join("coordinator.pem"), own).unwrap();
    let chain = vec![params.signed_by(&key, &middle).unwrap().into(), middle.der().clone()];
    (dir, (chain, key.serialize_der().try_into().unwrap()))
}

#[tokio::test]
async fn a_callers_intermediates_are_never_searched() {
    let (dir, (chain, key)) = credentials_and_chain();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(dir.path().join("ca.pem")).unwrap()).unwrap();
    let config = ClientConfig::builder().with_root_certificates(roots);
    let connector = TlsConnector::from(Arc::new(config.with_client_auth_cert(chain, key).unwrap()));
    let name = || "coordinator.spareline".try_into().unwrap();

    let page = Credentials::load(dir.path(), Role::Coordinator).unwrap();
    let socket = tokio::net::TcpListener::bind(ANY_PORT).await.unwrap();
    let near = tokio::net::TcpStream::connect(socket.local_addr().unwrap()).await.unwrap();
    let (far, _) = socket.accept().await.unwrap();
    let (_near, far) = tokio::join!(connector.connect(name(), near), page.accept_reader(far));
    assert!(far.err().unwrap().to_string().contains("UnknownIssuer"));

    let network = certified(dir.path(), Role::Coordinator);
    let mut listener =
        network.listen(ANY_PORT.parse().unwrap(), Role::Coordinator, |_| Ok(())).unwrap();
    let socket = tokio::net::TcpStream::connect(listener.local_address()).await.unwrap();
    tokio::spawn(async move { listener.accept().await });
    let mut stream = connector.connect(name(), socket).await.unwrap();
    let answer = tokio::io::AsyncReadExt::read_u8(&mut stream).await.unwrap_err();
    assert!(answer.to_string().contains("UnknownCA"), "{answer}");
}

#[tokio::test]
async fn a_listeners_intermediates_are_never_searched() {
    let (dir, (chain, key)) = credentials_and_chain();
    let config = ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key);
    let socket = tokio::net::TcpListener::bind(ANY_PORT).await.unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    tokio::spawn(async move { acceptor.accept(socket.accept().await?.0).await.map(drop) });
    let dialled = certified(dir.path(), Role::Coordinator).dial(&address, Purpose::Raft).await;
    assert!(matches!(dialled, Err(DialError::Incompatible(_))));
}

/// Blocks the calling thread until the node has hung up.
fn talk_nonsense(mut socket: TcpStream) -> io::Result<usize> {
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.write_all(NONSENSE)?;
    socket.read_to_end(&mut Vec::new())
}

#[tokio::test]
async fn strangers_are_turned_away_while_the_nodes_thread_is_blocked() {
    let dir = new_credentials();
    let network = certified(dir.path(), Role::Host);
    let any_port: SocketAddr = ANY_PORT.parse().unwrap();
    let listener = network.listen(any_port, Role::Host, |_| Ok(())).unwrap();
    talk_nonsense(TcpStream::connect(listener.local_address()).unwrap()).unwrap();

    let stranger = TcpListener::bind(any_port).unwrap();
    let socket = tokio::net::TcpStream::connect(stranger.local_addr().unwrap()).await.unwrap();
    let mut dialling = pin!(network.greet(socket, "a stranger", Purpose::Control));
    assert!(tokio::time::timeout(Duration::ZERO, &mut dialling).await.is_err());
    talk_nonsense(stranger.accept().unwrap().0).unwrap();
    assert!(dialling.await.is_err());
}
