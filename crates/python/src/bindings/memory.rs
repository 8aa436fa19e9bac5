//! Memory that Python and the runtime share without copying it.

use std::{ffi::c_int, ptr::NonNull, slice};

use pyo3::{buffer::PyBuffer, exceptions::PyValueError, ffi, prelude::*, types::PyMemoryView};

/// The bytes of a Python buffer, usable without the GIL.
///
/// Dropping a `PyBuffer` waits for the GIL, which would let a hung trainer stop the runtime. A
/// `memoryview` pins the memory just as well, and its release is put off until Python next runs.
pub struct Memory {
    start: NonNull<u8>,
    length: usize,
    writable: bool,
    _pin: Py<PyMemoryView>,
}

// SAFETY: the memory stays in place while `_pin` lives, and belongs to no thread.
unsafe impl Send for Memory {}
// SAFETY: a shared `Memory` only reads.
unsafe impl Sync for Memory {}

impl FromPyObject<'_, '_> for Memory {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let view = PyMemoryView::from(&object)?;
        let buffer = PyBuffer::<u8>::get(&view)?;
        if !buffer.is_c_contiguous() {
            return Err(PyValueError::new_err("the buffer is not contiguous"));
        }
        Ok(Self {
            start: NonNull::new(buffer.buf_ptr().cast()).unwrap_or(NonNull::dangling()),
            length: buffer.len_bytes(),
            writable: !buffer.readonly(),
            _pin: view.unbind(),
        })
    }
}

impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is pinned, and the package writes to no memory that it has handed over.
        // A bucket that is reduced again is the exception. Its bytes are only copied and hashed.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl Memory {
    pub fn writable(&mut self) -> PyResult<&mut [u8]> {
        if !self.writable {
            return Err(PyValueError::new_err("the buffer is read-only"));
        }
        // SAFETY: as above, and the package hands memory that is to be filled to one call only.
        Ok(unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.length) })
    }
}

/// Immutable bytes, as a read-only buffer.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Bytes(pub bytes::Bytes);

#[pymethods]
impl Bytes {
    /// Borrows `memory`, which must not change until it is released.
    #[new]
    fn new(memory: Memory) -> Self {
        Self(bytes::Bytes::from_owner(memory))
    }

    unsafe fn __getbuffer__(
        this: Bound<'_, Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let bytes = &this.get().0;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize);
        // SAFETY: Python gives a valid `view`, which is marked read-only and keeps `this` alive.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, 1, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}
