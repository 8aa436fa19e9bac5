//! Every step allocates and frees a gradient's worth of blocks. By default glibc hands that
//! memory back to the kernel each time, and every page of the next step then faults again.

#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub(crate) fn keep_freed_blocks() {
    const MIB: libc::c_int = 1 << 20;
    let settings = [
        // Above the size of a block. States and whole gradients still go back when freed.
        (libc::M_MMAP_THRESHOLD, 4 * MIB),
        (libc::M_TRIM_THRESHOLD, 1024 * MIB),
        // A thread's arena is made of heaps of this size, and unmaps empty ones beyond its pad.
        (libc::M_TOP_PAD, 64 * MIB),
    ];
    for (parameter, value) in settings {
        // SAFETY: `mallopt` takes the allocator's lock, and only changes its thresholds.
        unsafe { libc::mallopt(parameter, value) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub(crate) fn keep_freed_blocks() {}
