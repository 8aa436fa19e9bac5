//! Real sockets: credentials, strangers and partitions.

use std::{
    net::SocketAddr,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    time::Duration,
};

use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, pem::PemObject},
};
use spareline_net::{
    Connection, Credentials, DialError, Frame, Network, Purpose, Role, Rotation, Security,
};
use spareline_node::{
    Hooks, Switches,
    hooks::{Cut, encode},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UnixListener},
    sync::mpsc,
    time::timeout,
};

/// Long enough for loopback to deliver anything that is not held back.
const A_WHILE: Duration = Duration::from_millis(200);

fn serve(network: &Network, role: Role) -> (String, mpsc::Receiver<Connection>) {
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    let mut listener = network.listen(any_port, role, |_| Ok(())).unwrap();
    let address = listener.local_address().to_string();
    let (sender, accepted) = mpsc::channel(16);
    tokio::spawn(async move { while sender.send(listener.accept().await).await.is_ok() {} });
    (address, accepted)
}

fn plain(name: &str) -> Network {
    Network::new(name, Security::Loopback)
}

fn certified(dir: &Path, role: Role) -> Network {
    Network::new(role.to_string(), Security::from_flags(Some(dir), role, false).unwrap())
}

fn new_credentials() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path(), &[]).unwrap();
    dir
}

async fn incompatibility(network: &Network, address: &str, purpose: Purpose) -> String {
    match network.dial(address, purpose).await.err() {
        Some(DialError::Incompatible(refusal)) => refusal.cause,
        other => panic!("expected a refusal, but got {other:?}"),
    }
}

#[tokio::test]
async fn large_payloads_cross_with_and_without_tls() {
    let dir = new_credentials();
    for network in [plain("host"), certified(dir.path(), Role::Host)] {
        let (address, mut accepted) = serve(&network, Role::Host);
        let near = network.dial(&address, Purpose::Shards).await.unwrap();
        let payload: bytes::Bytes = (0..20_000_003u32).map(|i| (i % 251) as u8).collect();
        let outbox = near.writer.spawn(1);
        outbox.send(Frame::with_payload(&7u32, payload.clone())).unwrap();
        drop(outbox);
        let mut far = accepted.recv().await.unwrap();
        assert!(far.reader.recv_with_payload().await.unwrap() == (7u32, payload));
        assert!(far.reader.recv::<u32>().await.is_err());
    }
}

#[tokio::test]
async fn a_role_allows_only_its_own_purposes() {
    let dir = new_credentials();
    let [coordinator, host, operator, monitor] = Role::ALL.map(|role| certified(dir.path(), role));
    let (address, _accepted) = serve(&coordinator, Role::Coordinator);
    host.dial(&address, Purpose::Control).await.unwrap();
    operator.dial(&address, Purpose::Admin).await.unwrap();
    coordinator.dial(&address, Purpose::Raft).await.unwrap();
    for (network, purpose) in [
        (&host, Purpose::Admin),
        (&host, Purpose::Raft),
        (&operator, Purpose::Raft),
        (&operator, Purpose::Control),
    ] {
        assert!(incompatibility(network, &address, purpose).await.contains("does not allow"));
    }
    let (of_host, _accepted) = serve(&host, Role::Host);
    incompatibility(&monitor, &address, Purpose::Admin).await;
    incompatibility(&monitor, &of_host, Purpose::Shards).await;
}

#[tokio::test]
async fn nodes_in_neighbouring_stages_of_a_rotation_accept_each_other_and_no_others_do() {
    let dir = new_credentials();
    // A set need not have this file.
    std::fs::remove_file(dir.path().join("monitor.pem")).unwrap();
    let running = certified(dir.path(), Role::Host);
    let mut stages = Vec::new();
    for expected in [None, Some(Rotation::Trusted), Some(Rotation::InUse), Some(Rotation::Done)] {
        assert_eq!(expected.map(|_| Credentials::rotate(dir.path(), &[]).unwrap()), expected);
        let copy = tempfile::tempdir().unwrap();
        for file in ["ca.pem", "host.pem"] {
            std::fs::copy(dir.path().join(file), copy.path().join(file)).unwrap();
        }
        stages.push(certified(copy.path(), Role::Host));
    }
    Credentials::load(dir.path(), Role::Monitor).unwrap();
    let credentials = running.security().credentials().unwrap();
    credentials.reload().unwrap();
    std::fs::write(dir.path().join("host.pem"), "half a file").unwrap();
    assert!(credentials.reload().is_err());
    stages[3] = running;

    for (nth, node) in stages.iter().enumerate() {
        let (address, _accepted) = serve(node, Role::Host);
        for (other, caller) in stages.iter().enumerate() {
            let are_neighbours = nth.abs_diff(other) < 2;
            assert_eq!(caller.dial(&address, Purpose::Shards).await.is_ok(), are_neighbours);
        }
    }
}

#[tokio::test]
async fn a_rotation_closes_the_connections_of_the_old_key_and_no_others() {
    let (dir, leaked) = (new_credentials(), tempfile::tempdir().unwrap());
    for file in ["ca.pem", "host.pem"] {
        std::fs::copy(dir.path().join(file), leaked.path().join(file)).unwrap();
    }
    let [first, second, old] = [&dir, &dir, &leaked].map(|it| certified(it.path(), Role::Host));
    let mut pairs = Vec::new();
    for (caller, node) in [(&old, &first), (&first, &old), (&first, &second)] {
        let (address, mut accepted) = serve(node, Role::Host);
        let near = caller.dial(&address, Purpose::Shards).await.unwrap();
        pairs.push((near, accepted.recv().await.unwrap()));
    }
    for _ in 0..3 {
        Credentials::rotate(dir.path(), &[]).unwrap();
        for node in [&second, &first] {
            node.security().credentials().unwrap().reload().unwrap();
        }
    }
    let (mut near, mut far) = pairs.pop().unwrap();
    for mut end in pairs.into_iter().flat_map(<[_; 2]>::from) {
        assert!(timeout(300 * A_WHILE, end.reader.recv::<u8>()).await.unwrap().is_err());
    }
    assert!(timeout(A_WHILE, far.reader.recv::<u8>()).await.is_err());
    near.writer.send(&7u8).await.unwrap();
    assert_eq!(far.reader.recv::<u8>().await.unwrap(), 7);
}

#[tokio::test]
async fn a_machines_certificate_names_it_through_a_rotation_that_adds_and_drops_machines() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), new_credentials());
    let dir = dir.path();
    Credentials::create_for(dir, &[], &["kept".into(), "dropped".into()]).unwrap();
    std::fs::remove_file(dir.join("host@dropped.pem")).unwrap();
    assert!(Credentials::rotate_adding(dir, &[], &["../up".into()]).is_err());
    for stage in [Rotation::Trusted, Rotation::InUse, Rotation::Done] {
        assert_eq!(Credentials::rotate_adding(dir, &[], &["New_1.a".into()]), Ok(stage));
        if stage != Rotation::Done {
            assert!(Credentials::rotate_adding(dir, &[], &["late".into()]).is_err());
        }
        let (address, mut accepted) = serve(&certified(dir, Role::Coordinator), Role::Coordinator);
        for machine in [None, Some("kept"), Some("New_1.a")] {
            let file = machine.map_or("host.pem".into(), |it| format!("host@{it}.pem"));
            std::fs::copy(dir.join(file), copy.path().join("host.pem")).unwrap();
            std::fs::copy(dir.join("ca.pem"), copy.path().join("ca.pem")).unwrap();
            let host = certified(copy.path(), Role::Host);
            let _near = host.dial(&address, Purpose::Control).await.unwrap();
            assert_eq!(accepted.recv().await.unwrap().peer_machine.as_deref(), machine);
        }
    }
    assert!(!dir.join("host@dropped.pem").exists());
}

#[test]
fn a_rotation_keeps_the_files_access_and_the_pages_names() {
    let dir = tempfile::tempdir().unwrap();
    let names = ["c0.example.org", "10.0.0.1", "fd00::0:1"].map(String::from);
    Credentials::create(dir.path(), &names).unwrap();
    let file = dir.path().join("coordinator.pem");
    std::fs::set_permissions(&file, PermissionsExt::from_mode(0o640)).unwrap();
    let _only_root_can = std::os::unix::fs::chown(&file, None, Some(4242));
    let access = || file.metadata().map(|it| (it.mode(), it.gid())).unwrap();
    let before = access();
    Credentials::rotate(dir.path(), &[]).unwrap();
    assert!(Credentials::rotate(dir.path(), &["late".into()]).unwrap_err().cause.contains("late"));
    Credentials::rotate(dir.path(), &names).unwrap();
    assert_eq!(Credentials::rotate(dir.path(), &[]), Ok(Rotation::Done));
    assert_eq!(access(), before);
    let certificate = CertificateDer::from_pem_file(&file).unwrap();
    for name in names {
        verify_server_name(&(&certificate).try_into().unwrap(), &name.try_into().unwrap()).unwrap();
    }
}

#[tokio::test]
async fn a_host_cannot_pose_as_a_coordinator() {
    let dir = new_credentials();
    let host = certified(dir.path(), Role::Host);
    let (address, _accepted) = serve(&host, Role::Coordinator);
    let error = host.dial(&address, Purpose::Control).await.err().unwrap();
    assert!(error.to_string().contains("is not a coordinator"), "{error}");

    std::fs::copy(dir.path().join("host.pem"), dir.path().join("operator.pem")).unwrap();
    assert!(Credentials::load(dir.path(), Role::Operator).is_err());
}

#[tokio::test]
async fn mismatched_credentials_are_explained() {
    let (ours, theirs) = (new_credentials(), new_credentials());
    let (secured, _a) = serve(&certified(ours.path(), Role::Coordinator), Role::Coordinator);
    let (open, _b) = serve(&plain("c0"), Role::Coordinator);
    let foreigner = certified(theirs.path(), Role::Host);
    for (network, address, cause) in [
        (&plain("h0"), &secured, "demands credentials"),
        (&foreigner, &secured, "other credentials"),
        (&foreigner, &open, "without credentials"),
    ] {
        let given = incompatibility(network, address, Purpose::Control).await;
        assert!(given.contains(cause), "{given}");
    }
    assert!(Credentials::create(ours.path(), &[]).unwrap_err().cause.contains("exists already"));
}

#[tokio::test]
async fn without_credentials_a_node_listens_on_loopback_only() {
    let everywhere = SocketAddr::from(([0, 0, 0, 0], 0));
    let refusal = plain("c0").listen(everywhere, Role::Coordinator, |_| Ok(())).err().unwrap();
    assert!(refusal.hint.contains("--insecure-network"));
    assert!(Security::Insecure.check_listen(everywhere).is_ok());
}

#[tokio::test]
async fn unauthenticated_callers_neither_get_in_nor_block_others() {
    spareline_node::raise_open_files_limit();
    let (address, mut accepted) = serve(&plain("c0"), Role::Coordinator);
    for garbage in [&b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"[..], &[0xff; 64], &[0; 64]] {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(garbage).await.unwrap();
        // Returns only once the node has hung up.
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
    let mut idle = Vec::new();
    for _ in 0..1100 {
        idle.push(TcpStream::connect(&address).await.unwrap());
    }
    plain("h0").dial(&address, Purpose::Control).await.unwrap();
    assert_eq!(accepted.recv().await.unwrap().peer_name, "h0");
}

#[tokio::test]
async fn a_partition_stalls_everything_and_loses_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hooks");
    let drill = UnixListener::bind(&path).unwrap();
    let (hooks, mut drill) = tokio::join!(Hooks::connect(Some(&path), "h0", None), async {
        let (mut socket, _) = drill.accept().await.unwrap();
        socket.write_all(&encode(&Switches::default())).await.unwrap();
        socket
    });
    let hooks = hooks.unwrap();
    let mut switch = async |version, cuts| {
        drill.write_all(&encode(&Switches { version, cuts, ..Switches::default() })).await.unwrap();
        hooks.watch().wait_for(|switches| switches.version == version).await.unwrap();
    };
    let host = plain("h0");
    host.set_hooks(&hooks);
    let (address, mut accepted) = serve(&plain("c0"), Role::Coordinator);
    let Connection { mut reader, writer, .. } =
        host.dial(&address, Purpose::Control).await.unwrap();
    let mut far = accepted.recv().await.unwrap();

    switch(1, vec![Cut::default()]).await;
    writer.spawn(100).send(Frame::new(&1u8)).unwrap();
    far.writer.send(&2u8).await.unwrap();
    assert!(timeout(A_WHILE, reader.recv::<u8>()).await.is_err());
    assert!(timeout(A_WHILE, host.dial(&address, Purpose::Control)).await.is_err());

    switch(2, vec![Cut { from: Some(["c0".into()].into()), one_way: true }]).await;
    assert_eq!(reader.recv::<u8>().await.unwrap(), 2);
    drop(reader);
    assert!(timeout(A_WHILE, far.reader.recv::<u8>()).await.is_err());

    switch(3, Vec::new()).await;
    assert_eq!(far.reader.recv::<u8>().await.unwrap(), 1);
    assert!(far.reader.recv::<u8>().await.is_err());
}

#[tokio::test]
async fn frames_for_many_keep_their_bytes_and_their_order() {
    let dir = new_credentials();
    let capped = plain("host");
    capped.set_link_mbit(2000);
    for network in [plain("host"), capped, certified(dir.path(), Role::Host)] {
        let (address, mut accepted) = serve(&network, Role::Host);
        let payload = |nth: u32| (0..nth * 3001).map(|i| (i % 251 + nth) as u8).collect();
        // More than a socket takes at once, and more than a node may have in the kernel.
        let frames = (0..90).map(|nth| match Frame::with_payload(&nth, payload(nth)) {
            frame if nth % 3 == 0 => frame,
            frame => network.prepare_broadcast(frame),
        });
        let frames: Vec<_> = frames.collect();
        for _ in 0..2 {
            let near = network.dial(&address, Purpose::Shards).await.unwrap();
            let outbox = near.writer.spawn(usize::MAX);
            frames.iter().for_each(|frame| outbox.send(frame.clone()).unwrap());
            let mut far = accepted.recv().await.unwrap();
            for nth in 0..90 {
                assert!(far.reader.recv_with_payload().await.unwrap() == (nth, payload(nth)));
            }
        }
    }
}

#[tokio::test]
async fn a_peer_that_does_not_read_keeps_no_gradient_alive() {
    const BLOCK_BYTES: usize = 250_001;
    let dir = new_credentials();
    for network in [plain("host"), certified(dir.path(), Role::Host)] {
        let (address, mut accepted) = serve(&network, Role::Host);
        let near = network.dial(&address, Purpose::Shards).await.unwrap();
        let mut far = accepted.recv().await.unwrap();
        let outbox = near.writer.spawn(usize::MAX);
        let gradient: bytes::Bytes = (0..400 * BLOCK_BYTES).map(|i| (i % 251) as u8).collect();
        let block = |nth: usize| gradient.slice(nth * BLOCK_BYTES..(nth + 1) * BLOCK_BYTES);
        for nth in 0..400 {
            outbox.send(Frame::with_payload(&nth, block(nth)).droppable()).unwrap();
        }
        tokio::time::sleep(A_WHILE).await;
        outbox.abandon();
        let released = async {
            while !gradient.is_unique() {
                tokio::time::sleep(A_WHILE / 10).await;
            }
        };
        timeout(50 * A_WHILE, released).await.expect("the gradient is still in use");

        // What was under way still arrives whole.
        outbox.send(Frame::new(&usize::MAX)).unwrap();
        for nth in 0.. {
            match far.reader.recv_with_payload().await.unwrap() {
                (usize::MAX, _) => break,
                frame => assert!(frame == (nth, block(nth))),
            }
        }
    }
}
