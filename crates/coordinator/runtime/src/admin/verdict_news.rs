//! Holds back the answer to a process that waits for verdicts, and gives it as soon as they have come.
//!
//! Every question costs each coordinator a handshake. So hundreds of groups that polled would hear
//! late, and would keep the leader from answering those that have something to say.

use std::time::Duration;

use spareline_protocol::VerdictRequest;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::messages::Reply;

/// A process that has gone keeps its connection's task for no longer.
const HOLD_MAX: Duration = Duration::from_secs(10);

/// Clones wake each other.
#[derive(Clone, Default)]
pub struct VerdictNews(watch::Sender<()>);

impl VerdictNews {
    /// `ask` gives the leader's answer as it is at that moment.
    pub async fn answer<F: Future<Output = Option<Reply>>>(
        &self,
        mut request: VerdictRequest,
        ask: impl Fn(VerdictRequest) -> F,
    ) -> Option<Reply> {
        let (mut news, until) = (self.0.subscribe(), Instant::now() + request.hold.min(HOLD_MAX));
        loop {
            let reply = ask(request.clone()).await?;
            if !std::mem::take(&mut request.passed).is_empty() {
                self.0.send_replace(());
            }
            let lacks_some = matches!(&reply, Reply::Verdicts(it)
                if it.take.is_none() && it.known.len() < request.wanted.len());
            if !lacks_some || Instant::now() >= until {
                return Some(reply);
            }
            // Another process's claim to a check may have run out by then, so the last answer is new too.
            drop(timeout_at(until, news.changed()).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, future::ready};

    use spareline_protocol::{Digest, VerdictAnswer};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_comes_with_the_last_wanted_verdict_or_at_the_end_of_the_hold() {
        let (news, table, began) = (VerdictNews::default(), RefCell::new(vec![]), Instant::now());
        let leader = |it: VerdictRequest| {
            table.borrow_mut().extend(it.passed);
            let known =
                table.borrow().iter().filter(|v| it.wanted.contains(&v.0)).cloned().collect();
            ready(Some(Reply::Verdicts(VerdictAnswer { known, take: None })))
        };
        let wait_for = async |keys: [u64; 2]| {
            let (wanted, hold) = (keys.map(Digest).into(), Duration::MAX);
            let request = VerdictRequest { wanted, hold, ..Default::default() };
            let Some(Reply::Verdicts(it)) = news.answer(request, leader).await else { panic!() };
            (it.known.len(), began.elapsed().as_secs())
        };
        let pass = async {
            for key in [1, 2] {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let passed = vec![(Digest(key), String::new())];
                news.answer(VerdictRequest { passed, ..Default::default() }, leader).await;
            }
        };
        let (both, one, ()) = tokio::join!(wait_for([1, 2]), wait_for([1, 3]), pass);
        assert_eq!([both, one], [(2, 2), (1, HOLD_MAX.as_secs())]);
    }
}
