//! Feeds the host's state machine, and carries out what that decides.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use spareline_core::host::{Done, Event, Host as Machine};
use spareline_net::Connection;
use spareline_node::{Folder, History};
use spareline_protocol::Ending;
use tokio::{runtime::Handle, sync::mpsc::UnboundedSender, time::Instant};

use super::{
    Context, Input, Local, callers::Callers, memory::Memory, peers::Peers, routes::Routes,
    trainer::Trainer,
};
use crate::desk::Desk;

pub(super) struct Driver {
    pub machine: Machine,
    pub started: Instant,
    /// Events that arose while effects were carried out.
    pub pending: VecDeque<Event>,
    pub context: Context,
    pub local: UnboundedSender<Local>,
    pub routes: Routes,
    pub peers: Peers,
    pub callers: Callers,
    pub trainer: Trainer,
    pub desk: Arc<Desk>,
    pub history: History,
    pub memory: Memory,
    pub folder: Folder,
}

impl Driver {
    pub fn wake_at(&self) -> Instant {
        const FAR_OFF: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
        self.started + self.machine.wake_at().min(FAR_OFF)
    }

    pub fn take(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.handle(event),
            Input::Route(news) => match self.routes.hear(news) {
                Ok(Some(event)) => self.handle(event),
                Ok(None) => {}
                Err(refusal) => self.desk.end(Ending::Failed(refusal)),
            },
            Input::LinkLost(key, serial) => {
                if self.peers.lose(key, serial) {
                    self.handle(Event::PeerLost(key.incarnation));
                }
            }
            Input::Inspect(inspection) => self.trainer.inspect(inspection),
        }
    }

    pub fn handle(&mut self, event: Event) {
        self.pending.push_back(event);
        while let Some(event) = self.pending.pop_front() {
            if self.observe(&event) {
                for effect in self.machine.handle(self.started.elapsed(), event) {
                    self.carry_out(effect);
                }
            }
        }
        self.peers.forget_encoded();
    }

    pub fn admit(&mut self, connection: Connection) {
        self.callers.admit(connection, self.peers.movers());
    }

    pub fn serve_inspections(&mut self) {
        self.trainer.serve_inspections(self.machine.holds().map(|(at, _)| at));
    }
}

/// Lets the trainer's thread drive the state machine for one event.
///
/// After an update, all that usually happens is a line in the history and the next task. By way of
/// the network thread that would take two wake-ups, for which the whole run waits.
pub(crate) struct Shortcut {
    driver: Weak<Mutex<Driver>>,
    executor: Handle,
}

impl Shortcut {
    pub(super) fn new(driver: &Arc<Mutex<Driver>>) -> Self {
        Self { driver: Arc::downgrade(driver), executor: Handle::current() }
    }

    /// Gives the answer back if the network thread is busy. This never waits for it.
    pub fn answer(&self, done: Done) -> Result<(), Done> {
        let driver = self.driver.upgrade();
        let Some(Ok(mut driver)) = driver.as_deref().map(Mutex::try_lock) else { return Err(done) };
        let _executor = self.executor.enter();
        let alarm_at = driver.wake_at();
        driver.handle(Event::Done(done));
        driver.serve_inspections();
        if driver.wake_at() < alarm_at {
            // If the network thread is gone, it has left an ending on the desk.
            let _ = driver.local.send(Local::Event(Event::Wake));
        }
        Ok(())
    }
}
