//! Measures what one node gets through its link, on loopback: `cargo run --release --example link`.

use std::time::Instant;

use bytes::Bytes;
use spareline_net::{Credentials, Frame, Introduction, Network, Purpose, Role, Security};
use spareline_protocol::{Incarnation, Peer, RunId};

const BLOCK_BYTES: usize = 1 << 20;
const PEERS: usize = 7;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir()?;
    Credentials::create(dir.path(), &[])?;
    for (label, credentials) in [("plain", None), ("TLS", Some(dir.path()))] {
        for (cap_mbit, blocks) in [(100, 2), (800, 14), (5000, 85), (0, 500)] {
            let security = Security::from_flags(credentials, Role::Host, false)?;
            let mbit = measure(security, cap_mbit, blocks).await?;
            println!("{label:5} cap {cap_mbit:4} Mbit/s: {mbit:7.1} Mbit/s");
        }
    }
    Ok(())
}

/// Sends `blocks` to each of the peers at once, as an exchange does. They share one other thread.
async fn measure(security: Security, cap_mbit: u64, blocks: usize) -> std::io::Result<f64> {
    let receiver = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_io()
        .enable_time()
        .build()?;
    let mut listener = {
        let _inside = receiver.enter();
        let network = Network::new("receiver", security.clone());
        network
            .listen(([127, 0, 0, 1], 0).into(), Role::Host, |_| Ok(()))
            .map_err(std::io::Error::other)?
    };
    let address = listener.local_address();
    let received = receiver.spawn(async move {
        let mut readers = tokio::task::JoinSet::new();
        for _ in 0..PEERS {
            let mut connection = listener.accept().await;
            readers.spawn(async move { while connection.reader.recv::<()>().await.is_ok() {} });
        }
        readers.join_all().await;
    });

    let network = Network::new("sender", security);
    network.set_link_mbit(cap_mbit);
    let from = Peer { incarnation: Incarnation(1), address, trainer_port: 0 };
    let purpose = Purpose::Lane(Introduction { run: RunId(1), from, to: Incarnation(2) });
    let mut outboxes = Vec::new();
    for _ in 0..PEERS {
        let connection = network.dial(&address.to_string(), purpose).await;
        outboxes.push(connection.map_err(std::io::Error::other)?.writer.spawn(usize::MAX));
    }
    let block = Bytes::from(vec![1; BLOCK_BYTES]);
    let started = Instant::now();
    for outbox in outboxes.iter().cycle().take(PEERS * blocks) {
        outbox.send(Frame::with_payload(&(), block.clone())).map_err(std::io::Error::other)?;
    }
    for outbox in outboxes {
        outbox.flushed().await;
    }
    received.await?;
    let seconds = started.elapsed().as_secs_f64();
    receiver.shutdown_background();
    Ok((PEERS * blocks * BLOCK_BYTES * 8) as f64 / seconds / 1e6)
}
