//! The failures of the host's own threads.

use spareline_protocol::Refusal;

pub(crate) fn no_resources(error: std::io::Error) -> Refusal {
    Refusal::unavailable(
        format!("cannot start the host: {error}"),
        "raise the limits on threads and open files (`ulimit -u`, `ulimit -n`)",
    )
}

pub(crate) fn crashed() -> Refusal {
    Refusal::internal(
        "the host's network thread has stopped",
        "restart the host, and report the panic above as a bug",
    )
}
