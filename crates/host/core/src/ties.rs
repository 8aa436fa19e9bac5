//! Whether a trainer that has PyTorch's own process groups still has the processes that it met.

use spareline_protocol::{Incarnation, Peer, Ties};

/// What the trainer says about its process groups.
#[derive(Clone, Debug)]
pub enum TieNews {
    /// They will connect only once.
    Wanted,
    /// They connect these processes, by rank.
    Made(Vec<Incarnation>),
    /// They cannot be used again, as after a failed collective.
    Broken,
}

#[derive(Debug, Default)]
pub struct Mates {
    ties: Ties,
    met: Vec<Incarnation>,
}

impl Mates {
    pub fn ties(&self) -> Ties {
        self.ties
    }

    pub fn on_news(&mut self, news: TieNews, group: &[Peer]) {
        match news {
            TieNews::Wanted => self.ties = Ties::Pending,
            TieNews::Made(met) => (self.ties, self.met) = (Ties::Intact, met),
            TieNews::Broken => self.ties = Ties::Broken,
        }
        self.on_assigned(group);
    }

    /// Broken ties stay broken if the same processes come together again, since one may have heard
    /// of the change and be leaving.
    pub fn on_assigned(&mut self, group: &[Peer]) {
        let present = group.iter().map(|it| &it.incarnation);
        if self.ties == Ties::Intact && !present.eq(&self.met) {
            self.ties = Ties::Broken;
        }
    }
}
