//! Lets a command give up on a folder whose mount hangs. A bucket's client has timeouts of its own, and
//! a host's jobs have the leader's deadlines.

use spareline_protocol::Refusal;

use super::{
    pulse::Pulse,
    store::{Store, StoreError, unavailable},
};
use crate::blocking::blocking;

impl Store {
    /// Like [`Self::open`], but gives up after a minute.
    pub async fn open_unless_silent(location: &str) -> Result<Self, Refusal> {
        let owned = location.to_owned();
        Pulse::default().watch(blocking(move || Self::open(&owned))).await.unwrap_or_else(|| {
            let cause = format!("the store {location} does not answer");
            Err(Refusal::unavailable(cause, "repair its mount, and try again"))
        })
    }

    /// Waits for `work` on this store, however long, unless a folder answers nothing for a minute.
    pub async fn unless_silent<T, E: From<StoreError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        if self.is_bucket() {
            return work.await;
        }
        let silent = || Err(unavailable("the store does not answer").into());
        self.root.pulse.watch(work).await.unwrap_or_else(silent)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::durable::pulse::{SILENT_TICKS_MAX, TICK};

    #[tokio::test(start_paused = true)]
    async fn only_silence_ends_the_wait_for_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let slow = async {
            for _ in 0..10 {
                sleep(TICK * 50).await;
                store.client().await?;
            }
            Ok::<_, StoreError>(())
        };
        store.unless_silent(slow).await.unwrap();
        let began = Instant::now();
        for _ in 0..10 {
            store.unless_silent(pending::<Result<(), StoreError>>()).await.unwrap_err();
        }
        assert_eq!(began.elapsed(), TICK * SILENT_TICKS_MAX);
    }
}
