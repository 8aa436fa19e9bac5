//! The all-reduce of simulated hosts, over the host's own connections and without I/O of its own.
//!
//! PyTorch never uses it: that exchanges gradients through torch.distributed. The simulated trainer
//! and the simulator do, so its figures say nothing about the speed of a real run's exchange.

mod adder;
mod preconnect;
mod round;

use spareline_host_core::{
    AllReduce, Blocks, ClusterView, Effect, HostExchange, Layout, Participants, Record,
};
use spareline_protocol::{Generation, Incarnation, Peer, Round, Step};

use self::{preconnect::Preconnect, round::RoundOverTcp};

/// For [`spareline_host_core::Config::exchange`].
pub fn over_tcp() -> Box<dyn HostExchange> {
    Box::<OverTcp>::default()
}

#[derive(Debug, Default)]
struct OverTcp {
    preconnect: Preconnect,
    /// A gradient is many frames, and its rejection needs only one line in the history.
    last_rejected: Option<(Incarnation, Generation, Step)>,
}

impl HostExchange for OverTcp {
    fn connect(&mut self, view: &ClusterView, layout: &Layout, out: &mut Vec<Effect>) {
        self.preconnect.update(view, layout, out);
    }

    fn begin(&self, round: &Round, hosts: &Participants, blocks: Blocks) -> Box<dyn AllReduce> {
        Box::new(RoundOverTcp::new(round, hosts, blocks))
    }

    /// A frame from a host that still takes part has merely crossed the abort, and is not worth
    /// recording.
    fn on_dropped(
        &mut self,
        view: &ClusterView,
        peer: Peer,
        (generation, step): (Generation, Step),
        out: &mut Vec<Effect>,
    ) {
        let is_survivor = view.participants().any(|participant| participant == peer);
        let gradient = (peer.incarnation, generation, step);
        if !is_survivor && self.last_rejected.replace(gradient) != Some(gradient) {
            let why = "its gradient is from a generation that has ended";
            view.record(Record::Rejected { from: peer.incarnation, step, why }, out);
        }
    }
}

#[cfg(test)]
mod tests;
