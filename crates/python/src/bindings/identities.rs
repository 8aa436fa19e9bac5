//! Looks at many Python objects by their addresses alone, in a few nanoseconds for each.

use std::ptr::null_mut;

use pyo3::{
    ffi,
    prelude::*,
    types::{PyDict, PyList, PyType},
};

/// Of a longer collection inside a table, such as a vocabulary, only so many items count.
const INNER_ITEMS_MAX: isize = 4096;

/// For each dict, a hash of the addresses of its keys and values, in their order.
///
/// If `is_deep`, it also covers the items of the dicts and lists among those values.
#[pyfunction]
pub fn hash_identities(tables: &Bound<'_, PyList>, is_deep: bool) -> PyResult<Vec<u64>> {
    let hash_of = |table: Bound<'_, PyAny>| {
        let table = table.cast::<PyDict>()?;
        // SAFETY: it is a dict, and this thread is attached to the interpreter.
        Ok(unsafe { add_dict(0, table.as_ptr(), isize::MAX, is_deep) })
    };
    tables.iter().map(hash_of).collect()
}

/// Those of the `objects` whose class is a subclass of one of the `bases`. No code of theirs runs.
#[pyfunction]
pub fn instances<'py>(
    objects: &Bound<'py, PyList>,
    bases: Vec<Bound<'py, PyType>>,
) -> Vec<Bound<'py, PyAny>> {
    // SAFETY: no Python code runs, so the list keeps its length, its items and their types.
    unsafe {
        // Each object misses the cache. In a loop that does nothing else, those misses overlap.
        let at = |index| ffi::PyList_GetItem(objects.as_ptr(), index as isize);
        let items: Vec<_> = (0..objects.len()).map(at).collect();
        let kinds: Vec<_> = items.iter().map(|&item| ffi::Py_TYPE(item)).collect();
        let is_wanted =
            |kind| bases.iter().any(|it| ffi::PyType_IsSubtype(kind, it.as_type_ptr()) != 0);
        let found = items.into_iter().zip(kinds).filter(|&(_, kind)| is_wanted(kind));
        found.map(|(item, _)| Bound::from_borrowed_ptr(objects.py(), item)).collect()
    }
}

/// Takes a dict, and Python's lock. It calls no Python code, so the borrowed items stay alive. To
/// count references would touch each of them, which takes several times as long.
unsafe fn add_dict(hash: u64, dict: *mut ffi::PyObject, items_max: isize, is_deep: bool) -> u64 {
    let (mut position, mut key, mut value) = (0, null_mut(), null_mut());
    // SAFETY: each call gets an object of the type that it wants, and an index within its length.
    unsafe {
        let (mut hash, mut items) = (add(hash, ffi::PyDict_Size(dict) as u64), 0);
        while items < items_max && ffi::PyDict_Next(dict, &mut position, &mut key, &mut value) != 0
        {
            (hash, items) = (add(add(hash, key as u64), value as u64), items + 1);
            if is_deep && ffi::PyList_CheckExact(value) != 0 {
                let length = ffi::PyList_Size(value);
                hash = add(hash, length as u64);
                for index in 0..length.min(INNER_ITEMS_MAX) {
                    hash = add(hash, ffi::PyList_GetItem(value, index) as u64);
                }
            } else if is_deep && ffi::PyDict_Check(value) != 0 {
                hash = add_dict(hash, value, INNER_ITEMS_MAX, false);
            }
        }
        hash
    }
}

/// It is one to one in each argument, so a single other word always gives another hash.
#[inline(always)]
fn add(hash: u64, word: u64) -> u64 {
    (hash.rotate_left(26) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}
