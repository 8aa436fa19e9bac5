//! Every step allocates and frees a gradient's worth of blocks. By default glibc hands that
//! memory back to the kernel each time, and every page of the next step then faults again.

/// Makes glibc keep freed blocks. Call it before the host's threads start.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub(crate) fn keep_freed_blocks(one_heap: bool) {
    use libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TOP_PAD, M_TRIM_THRESHOLD};

    const MIB: libc::c_int = 1 << 20;
    let layout = if one_heap {
        // What is much larger than a block goes back when it is freed.
        [(M_ARENA_MAX, 1), (M_MMAP_THRESHOLD, 2 * MIB)]
    } else {
        // A thread's own heap is mapped 64 MiB at a time, and empty parts beyond its pad are
        // unmapped. The threshold is the one that glibc would reach by itself.
        [(M_TOP_PAD, 64 * MIB), (M_MMAP_THRESHOLD, 32 * MIB)]
    };
    for (parameter, value) in layout.into_iter().chain([(M_TRIM_THRESHOLD, libc::c_int::MAX)]) {
        // SAFETY: `mallopt` takes the allocator's lock, and only changes its thresholds.
        unsafe { libc::mallopt(parameter, value) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub(crate) fn keep_freed_blocks(_one_heap: bool) {}
