//! Stands in until the state machine is in `core`.
use spareline_core::host::{Config, Effect, Event};
use spareline_protocol::Now;
pub struct Machine;
impl Machine {
    pub fn new(_: Config) -> Self {
        Self
    }
    pub fn handle(&mut self, _: Now, _: Event) -> Vec<Effect> {
        Vec::new()
    }
    pub fn wake_at(&self) -> Now {
        Now::MAX
    }
}
