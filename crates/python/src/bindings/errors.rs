//! One exception class for each [`ErrorClass`].

use pyo3::{create_exception, exceptions::PyException, prelude::*};
use spareline_protocol::{ErrorClass, Refusal};

create_exception!(
    spareline,
    SparelineError,
    PyException,
    "The run cannot go on, or cannot go on with this host. The message ends with a remedy."
);
create_exception!(
    spareline,
    BadInputError,
    SparelineError,
    "The script or its configuration is wrong. Restarting the process will not help."
);
create_exception!(
    spareline,
    RunHaltedError,
    SparelineError,
    "The run has halted. Nothing trains until an operator has fixed the cause."
);
create_exception!(
    spareline,
    UnavailableError,
    SparelineError,
    "A node, the store or a resource is unavailable at present. A new process may succeed."
);
create_exception!(spareline, InternalError, SparelineError, "Spareline has a bug.");

/// The exception for an error, by the kind of the [`Refusal`] that it is or wraps.
pub fn failure(error: impl Into<anyhow::Error>) -> PyErr {
    let error = error.into();
    let refusal = error.chain().find_map(|link| link.downcast_ref::<Refusal>());
    let message = format!("{error:#}");
    match refusal.map_or(ErrorClass::Unavailable, |refusal| refusal.kind.class()) {
        ErrorClass::BadInput => BadInputError::new_err(message),
        ErrorClass::RunHalted => RunHaltedError::new_err(message),
        ErrorClass::Unavailable => UnavailableError::new_err(message),
        ErrorClass::Internal => InternalError::new_err(message),
    }
}
