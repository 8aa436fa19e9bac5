mod io;
mod task;

pub use io::*;
pub use task::*;
