//! Runs a long pass over memory on a few threads, because one core reaches only a small part of the
//! memory bandwidth.

use std::{sync::LazyLock, thread};

use parking_lot::Mutex;

/// Work is handed out in pieces of this size, which is a whole number of words of any width.
pub const PIECE_BYTES: usize = 256 << 10;
/// Each thread gets at least this much, so that starting it costs little beside its work.
const THREAD_BYTES_MIN: usize = 4 << 20;
/// A machine has several hosts, and their loaders need cores too.
const THREADS_MAX: usize = 4;

pub static THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |n| n.get().min(THREADS_MAX)));

/// The results of `work` on all `pieces`, in no particular order. The threads end with the call,
/// so a loader that forks finds none.
pub fn spread<Piece, Output: Send>(
    size_bytes: usize,
    pieces: impl Iterator<Item = Piece> + Send,
    work: impl Fn(Piece) -> Output + Sync,
) -> Vec<Output> {
    spread_over(*THREADS, size_bytes, pieces, work)
}

/// The same on up to this many threads.
pub fn spread_over<Piece, Output: Send>(
    threads: usize,
    size_bytes: usize,
    pieces: impl Iterator<Item = Piece> + Send,
    work: impl Fn(Piece) -> Output + Sync,
) -> Vec<Output> {
    let pieces = Mutex::new(pieces);
    let drain = || std::iter::from_fn(|| pieces.lock().next()).map(&work).collect::<Vec<_>>();
    thread::scope(|scope| {
        // If a thread cannot start, the others do its part.
        let helpers: Vec<_> = (1..threads.min(size_bytes / THREAD_BYTES_MIN))
            .filter_map(|_| thread::Builder::new().spawn_scoped(scope, drain).ok())
            .collect();
        let mut outputs = drain();
        for helper in helpers {
            outputs.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        outputs
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_piece_is_done_once() {
        for size_bytes in [0, usize::MAX] {
            let mut outputs = spread(size_bytes, 0..10_000, |piece| piece);
            outputs.sort_unstable();
            assert!(outputs.into_iter().eq(0..10_000));
        }
    }
}
