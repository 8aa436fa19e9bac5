//! A map with an entry for nearly every host. Each of those is looked up in every step.

use spareline_protocol::HostId;

#[derive(Debug)]
pub(super) struct ByHost<T>(Vec<Option<T>>);

impl<T> Default for ByHost<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByHost<T> {
    pub fn get(&self, host: HostId) -> Option<&T> {
        self.0.get(host.index())?.as_ref()
    }

    pub fn entry(&mut self, host: HostId) -> &mut Option<T> {
        if self.0.len() <= host.index() {
            self.0.resize_with(host.index() + 1, || None);
        }
        &mut self.0[host.index()]
    }

    pub fn iter(&self) -> impl Iterator<Item = (HostId, &T)> {
        (0..).map(HostId).zip(&self.0).filter_map(|(host, it)| Some((host, it.as_ref()?)))
    }
}
