//! Adds a variable to the environment while other threads may be reading it.
//!
//! To add a name, `setenv` may free the array of variables, and a thread in `getenv` then crashes. To
//! change a value it frees nothing.

use std::{
    ffi::{CString, c_char},
    ptr::null_mut,
    sync::atomic::{AtomicPtr, Ordering::SeqCst},
};

use pyo3::prelude::*;

unsafe extern "C" {
    static mut environ: *mut *mut c_char;
}

/// Gives a name that the environment lacks an empty value. The new array is never freed.
#[pyfunction]
pub fn reserve_variable(name: &str) -> PyResult<()> {
    let (entry, name) = (CString::new(format!("{name}="))?, CString::new(name)?);
    // SAFETY: `environ` is null or ends with a null. The GIL keeps Python from changing it meanwhile.
    unsafe {
        if libc::getenv(name.as_ptr()).is_null() {
            let shared = AtomicPtr::from_ptr(&raw mut environ);
            let old = shared.load(SeqCst);
            let entries = (0..).map_while(|at| (!old.is_null()).then(|| *old.add(at)));
            let kept = entries.take_while(|it| !it.is_null());
            let new = Vec::from_iter(kept.chain([entry.into_raw(), null_mut()]));
            shared.store(new.leak().as_mut_ptr(), SeqCst);
        }
    }
    Ok(())
}
