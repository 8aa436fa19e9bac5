//! One direction of a control connection: a socket, or a channel between two hosts of one process.

use std::{cell::OnceCell, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use spareline_host_core::{Event, Route};
use spareline_net::{Frame, FrameReader, Outbox};
use spareline_protocol::{Down, Incarnation, Up};
use tokio::sync::mpsc;

#[allow(clippy::large_enum_variant, reason = "nearly every value is an event")]
pub(super) enum Input {
    Opened(Route, Sender<Up>),
    Member(Receiver<Up>, Sender<Down>),
    Event(Event),
}

/// The hosts of one process, for those that reach their relays through channels.
#[derive(Clone, Default)]
pub struct Neighbours(pub(super) Arc<Mutex<BTreeMap<Incarnation, mpsc::Sender<Input>>>>);

pub(super) enum Sender<T> {
    Socket(Outbox),
    Channel(mpsc::UnboundedSender<T>),
}

pub(super) enum Receiver<T> {
    Socket(Box<FrameReader>),
    Channel(mpsc::UnboundedReceiver<T>),
}

pub(super) fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Sender::Channel(sender), Receiver::Channel(receiver))
}

/// A send fails only when its connection has, and the receiver of the other direction reports that.
pub(super) fn send<'a, T: Clone + Serialize + 'a>(
    message: &T,
    senders: impl IntoIterator<Item = &'a Sender<T>>,
) {
    let frame = OnceCell::new();
    for sender in senders {
        match sender {
            Sender::Socket(to) => _ = to.send(frame.get_or_init(|| Frame::new(message)).clone()),
            Sender::Channel(to) => _ = to.send(message.clone()),
        }
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    pub async fn recv(&mut self) -> Option<T> {
        match self {
            Self::Socket(reader) => reader.recv().await.ok(),
            Self::Channel(receiver) => receiver.recv().await,
        }
    }
}
