//! Watches the run through the coordinators' admin port, and gives them the drill's orders.

use std::{sync::Arc, time::Duration};

use spareline_coordinator::{
    admin::{Client, Error},
    status::{Condition, Detail, Status},
};
use spareline_protocol::{Command, Refusal};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{aim::ClusterView, layout::Layout};

const POLL_GAP: Duration = Duration::from_millis(200);
/// The list of hosts costs the leader time by its length, so a long one is fetched less often.
const LIST_GAP_PER_HOST: Duration = Duration::from_micros(500);
/// A fault waits this long for a fresh list. Without a leader the last one is the best there is.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct View {
    pub status: Status,
    /// From the latest leader that listed its hosts.
    pub cluster_view: ClusterView,
    /// When that list was asked for.
    listed: Option<Instant>,
}

pub struct StatusPoller {
    poller: Arc<Poller>,
    _poller: JoinSet<()>,
}

struct Poller {
    client: Client,
    layout: Arc<Layout>,
    view: watch::Sender<View>,
}

impl StatusPoller {
    pub fn start(client: Client, layout: Arc<Layout>) -> Self {
        let poller = Arc::new(Poller { client, layout, view: watch::Sender::default() });
        let mut _poller = JoinSet::new();
        _poller.spawn(Arc::clone(&poller).poll());
        Self { poller, _poller }
    }

    pub fn client(&self) -> &Client {
        &self.poller.client
    }

    pub fn view(&self) -> watch::Ref<'_, View> {
        self.poller.view.borrow()
    }

    /// Learns who holds which slot right now, if a leader says so promptly.
    pub async fn refresh(&self) {
        let _too_slow = timeout(REFRESH_TIMEOUT, self.poller.look(Detail::Hosts)).await;
    }

    /// Repeats a command until some leader has logged it or refused it.
    pub fn command_with_retries(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let client = self.poller.client.clone();
        async move {
            loop {
                match client.command(command.clone()).await {
                    Ok(()) => return Ok(()),
                    Err(Error::Refused(refusal)) => return Err(refusal),
                    Err(Error::Unavailable(_)) => {}
                }
            }
        }
    }
}

impl Poller {
    async fn poll(self: Arc<Self>) {
        let list_gap = LIST_GAP_PER_HOST * self.layout.hosts().len() as u32;
        loop {
            let is_listed = self.view.borrow().listed.is_some_and(|at| at.elapsed() < list_gap);
            self.look(if is_listed { Detail::Summary } else { Detail::Hosts }).await;
            sleep(POLL_GAP).await;
        }
    }

    async fn look(&self, detail: Detail) {
        let asked = Instant::now();
        let answer = self.client.status(detail).await;
        self.view.send_modify(|view| {
            if view.listed > Some(asked) {
                return;
            }
            match answer {
                Ok(status) => view.status = status,
                Err(_) => {
                    view.status.current = false;
                    view.status.summary = "no coordinator answers".into();
                }
            }
            let status = &view.status;
            if status.current && detail == Detail::Hosts {
                (view.cluster_view, view.listed) = (self.cluster_view(status), Some(asked));
            }
            view.cluster_view.leader =
                self.layout.named(&status.coordinator).filter(|_| status.current);
        });
    }

    fn cluster_view(&self, status: &Status) -> ClusterView {
        let named = |name: &str| self.layout.named(name);
        let hosts = || status.hosts.iter().filter_map(|host| Some((named(&host.name)?, host)));
        let training = hosts().filter(|(_, host)| host.condition == Condition::Training);
        ClusterView {
            leader: None,
            assigned_slots: hosts().filter_map(|(node, host)| Some((node, host.slot?))).collect(),
            training: training.map(|(node, _)| node).collect(),
            joiners: status.resyncs.iter().filter_map(|it| named(&it.host)).collect(),
            recovery_sources: status
                .resyncs
                .iter()
                .filter_map(|it| named(it.recovery_source.as_ref()?))
                .collect(),
        }
    }
}
