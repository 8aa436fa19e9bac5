//! The queue of future events, ordered by time.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::time::Time;

/// Things due at one time happen in the order in which they were added.
pub struct EventQueue<T> {
    /// Each event's time in nanoseconds, its serial number, and its index in `items`.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    serial: u64,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { due: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), serial: 0 }
    }

    pub fn add(&mut self, at: Time, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[place] = Some(item);
        self.serial += 1;
        self.due.push(Reverse((at.as_nanos() as u64, self.serial, place)));
    }

    /// The next item, if it is due by `limit`.
    pub fn next_by(&mut self, limit: Time) -> Option<(Time, T)> {
        let &Reverse((nanos, _, place)) = self.due.peek()?;
        let at = Some(Time::from_nanos(nanos)).filter(|&at| at <= limit)?;
        self.due.pop();
        self.free.push(place);
        Some((at, self.items[place].take()?))
    }
}
