//! The server of the admin protocol.

use std::io;

use spareline_net::{Connection, Purpose};
use spareline_protocol::{Command, CordonChange, Refusal};
use tokio::sync::oneshot;

use super::{
    end_news::NewsIndex,
    messages::{Addressee, AdminRequest, Reply},
    verdict_news::VerdictNews,
};
use crate::{
    inbox::{Inbox, Input},
    machine_claims,
};

/// Answers the requests of one operator or launcher, one at a time.
pub async fn serve(
    mut connection: Connection,
    inbox: Inbox,
    mut news: NewsIndex,
    verdicts: VerdictNews,
) -> io::Result<()> {
    loop {
        let (run, request): (Addressee, _) = connection.reader.recv().await?;
        let reply = if let AdminRequest::EndNews { after } = request {
            tokio::select! {
                news = news.wait_for(|&index| index > after) => news.ok().map(|_| Reply::Done),
                _hung_up = connection.reader.recv::<()>() => None,
            }
        } else if let AdminRequest::Verdicts(it) = request {
            verdicts.answer(it, |it| ask(&inbox, run.clone(), AdminRequest::Verdicts(it))).await
        } else if let (Some(own), AdminRequest::Command(it)) = (&connection.peer_machine, &request)
            && let Err(refusal) = machine_claims::check_command(own, &it.command)
        {
            Some(Reply::Refused(refusal))
        } else if connection.purpose == Purpose::Admin || is_open_to_launchers(&request) {
            ask(&inbox, run, request).await
        } else {
            let cause = "a host's credentials do not allow this request";
            Some(Reply::Refused(Refusal::new(cause, "use an operator's credentials")))
        };
        let Some(reply) = reply else { return Ok(()) };
        connection.writer.send(&reply).await?;
    }
}

/// A launcher has only a host's credentials, with which it must not steer the run.
fn is_open_to_launchers(request: &AdminRequest) -> bool {
    use Command::{Cordon, Epilogue, HostsSignalled, HostsStarting, ScriptEvaluated, ScriptFailed};
    use CordonChange::{CheckFailed, CheckPassed};
    match request {
        AdminRequest::Command(it) => {
            matches!(
                it.command,
                ScriptFailed(_)
                    | ScriptEvaluated { .. }
                    | Epilogue { .. }
                    | HostsStarting
                    | HostsSignalled { .. }
                    | Cordon { change: CheckFailed(_) | CheckPassed(_), .. }
            )
        }
        _ => matches!(request, AdminRequest::Status(_)),
    }
}

/// Passes a request to the driver. Returns `None` if the driver is too busy, or has stopped.
pub async fn ask(inbox: &Inbox, run: Addressee, request: AdminRequest) -> Option<Reply> {
    let (asker, reply) = oneshot::channel();
    inbox.send(Input::Admin(run, request, asker)).await.ok()?;
    reply.await.ok()
}
