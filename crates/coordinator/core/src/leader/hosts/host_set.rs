//! A set of hosts with one bit for each, since all of a large run's enter and leave it at an election.

use spareline_protocol::HostId;

#[derive(Debug, Default)]
pub(super) struct HostSet {
    words: Vec<u64>,
    count: usize,
}

impl HostSet {
    pub fn contains(&self, host: HostId) -> bool {
        self.words.get(host.index() / 64).is_some_and(|word| word >> (host.0 % 64) & 1 == 1)
    }

    pub fn set(&mut self, host: HostId, is_in: bool) {
        if self.contains(host) != is_in {
            self.words.resize(self.words.len().max(host.index() / 64 + 1), 0);
            self.words[host.index() / 64] ^= 1 << (host.0 % 64);
            self.count = if is_in { self.count + 1 } else { self.count - 1 };
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = HostId> {
        (0..).zip(&self.words).filter(|it| *it.1 != 0).flat_map(|(nth, &word)| {
            let rests =
                std::iter::successors(Some(word), |it| Some(it & (it - 1)).filter(|&it| it != 0));
            rests.map(move |rest| HostId(nth * 64 + rest.trailing_zeros()))
        })
    }
}
