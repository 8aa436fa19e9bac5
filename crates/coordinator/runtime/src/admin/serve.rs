//! The server of the admin protocol.

use std::io;

use spareline_net::Connection;
use tokio::sync::oneshot;

use super::messages::{AdminRequest, Reply};
use crate::inbox::{Inbox, Input};

/// Answers one operator's requests, one at a time.
pub async fn serve(mut connection: Connection, inbox: Inbox) -> io::Result<()> {
    while let Some(reply) = ask(&inbox, connection.reader.recv().await?).await {
        connection.writer.send(&reply).await?;
    }
    Ok(())
}

/// Passes a request to the driver. Returns `None` if the driver is too busy, or has stopped.
pub async fn ask(inbox: &Inbox, request: AdminRequest) -> Option<Reply> {
    let (asker, reply) = oneshot::channel();
    inbox.send(Input::Admin(request, asker)).await.ok()?;
    reply.await.ok()
}
