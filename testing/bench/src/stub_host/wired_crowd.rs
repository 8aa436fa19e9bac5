//! Scripted members that each have a real connection to their lead, which runs in another process.

use std::time::Duration;

use spareline_host_core::Route;
use spareline_leader_load::Pace;
use spareline_net::{Connection, Frame, Introduction, Network, Purpose};
use spareline_protocol::{Down, Identity, Peer, RunId};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{
    PoolConfig,
    crowd::{Crowd, TICK},
    dial::dial,
};

const OUTBOX_BYTES_MAX: usize = 1 << 20;

pub async fn run(members: Vec<Identity>, lead: Peer, pace: Pace, pool_config: PoolConfig) {
    let (started, (heard, mut inbox), mut outboxes) =
        (Instant::now(), mpsc::unbounded_channel(), Vec::new());
    for (nth, Identity { name, peer, .. }) in members.iter().cloned().enumerate() {
        let network = Network::new(&name, pool_config.security.clone());
        let purpose = Purpose::Relay(Introduction {
            run: RunId::default(),
            from: peer,
            to: lead.incarnation,
        });
        let Connection { mut reader, writer, .. } = loop {
            match dial(&network, peer.address.ip(), &lead.address.to_string(), purpose).await {
                Ok(connection) => break connection,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        };
        outboxes.push(writer.spawn(OUTBOX_BYTES_MAX));
        let (heard, stats) = (heard.clone(), pool_config.stats.clone());
        tokio::spawn(async move {
            while let Ok(down) = reader.recv::<Down>().await {
                stats.lock().note_heard(peer.incarnation, Route::Relay(lead), &down);
                _ = heard.send((nth, down));
            }
        });
    }
    let mut crowd = Crowd::new(members, pace, &pool_config);
    loop {
        while let Ok((nth, down)) = inbox.try_recv() {
            crowd.hear(started.elapsed(), vec![nth], down);
        }
        for (nth, up) in crowd.poll(started.elapsed()) {
            _ = outboxes[nth].send(Frame::new(&up));
        }
        sleep(TICK).await;
    }
}
