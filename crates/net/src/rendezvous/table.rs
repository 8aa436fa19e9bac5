//! What a store holds, and who waits for it.

use std::{
    collections::{HashMap, VecDeque},
    io,
};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

#[derive(Default)]
pub struct Table(Mutex<Entries>);

#[derive(Default)]
pub struct Entries {
    pub values: HashMap<Vec<u8>, Vec<u8>>,
    pub queues: HashMap<Vec<u8>, VecDeque<Vec<u8>>>,
    /// Dropping one wakes those who wait for its key.
    awaited: HashMap<Vec<u8>, watch::Sender<()>>,
}

impl Table {
    pub fn lock(&self) -> MutexGuard<'_, Entries> {
        self.0.lock()
    }

    /// Waits for a condition that only a write to `key` can bring about.
    pub async fn until(&self, key: &[u8], holds: impl Fn(&Entries) -> bool) {
        loop {
            let mut written = {
                let mut entries = self.lock();
                if holds(&entries) {
                    return;
                }
                entries.awaited.entry(key.into()).or_default().subscribe()
            };
            let _ = written.changed().await;
        }
    }
}

impl Entries {
    pub fn has(&self, key: &[u8]) -> bool {
        self.values.contains_key(key) || self.queues.get(key).is_some_and(|it| !it.is_empty())
    }

    pub fn value_mut(&mut self, key: &[u8]) -> &mut Vec<u8> {
        self.awaited.remove(key);
        self.values.entry(key.into()).or_default()
    }

    pub fn push(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.awaited.remove(&key);
        self.queues.entry(key).or_default().push_back(value);
    }

    /// A counter is a value in decimal digits.
    pub fn count(&self, key: &[u8]) -> io::Result<i64> {
        let digits = self.values.get(key).map(|it| String::from_utf8_lossy(it));
        digits.map_or(Ok(0), |it| it.parse().map_err(io::Error::other))
    }

    pub fn add(&mut self, key: &[u8], amount: i64) -> io::Result<i64> {
        let sum = self.count(key)?.wrapping_add(amount);
        *self.value_mut(key) = sum.to_string().into();
        Ok(sum)
    }

    /// Returns the value afterwards, or `expected` if there is none.
    pub fn compare_set(&mut self, key: &[u8], expected: Vec<u8>, desired: Vec<u8>) -> Vec<u8> {
        if self.values.get(key).map_or(expected.is_empty(), |it| *it == expected) {
            *self.value_mut(key) = desired;
        }
        self.values.get(key).cloned().unwrap_or(expected)
    }
}
