//! Looks at many Python objects by their addresses alone, in a few nanoseconds for each.

use std::ptr::null_mut;

use pyo3::{
    exceptions::PyTypeError,
    ffi,
    prelude::*,
    types::{PyBytes, PyList, PyType},
};

use crate::exchange::fetch;

type Object = *mut ffi::PyObject;

/// Of a longer collection inside a table, such as a vocabulary, only so many items count.
const INNER_ITEMS_MAX: isize = 4096;
/// So many dicts are on their way into the cache while one is read.
const TABLES_AHEAD: usize = 16;
/// The part of an object that has its type, and the length of a dict or a list.
const HEAD_BYTES: usize = 24;

/// For each dict, eight bytes: a hash of the addresses of its keys and values, in their order.
///
/// If `is_deep`, it also covers the items of the dicts and lists among those values.
#[pyfunction]
pub fn hash_identities<'py>(
    tables: &Bound<'py, PyList>,
    is_deep: bool,
) -> PyResult<Bound<'py, PyBytes>> {
    // SAFETY: the index is within the list. No Python code runs, so the list keeps its items.
    let at = |index| unsafe { ffi::PyList_GetItem(tables.as_ptr(), index as isize) };
    let items: Vec<_> = (0..tables.len()).map(at).collect();
    let (mut hashes, mut values) = (Vec::with_capacity(8 * items.len()), Vec::new());
    for (index, &table) in items.iter().enumerate() {
        if let Some(&later) = items.get(index + TABLES_AHEAD) {
            fetch(later.cast(), HEAD_BYTES);
        }
        // Each value misses the cache. If all are asked for first, those misses overlap.
        let note = |value: Object| {
            if is_deep {
                fetch(value.cast(), HEAD_BYTES);
                values.push(value);
            }
        };
        // SAFETY: all these objects are alive, and this thread is attached to the interpreter.
        unsafe {
            if !is_dict(table) {
                return Err(PyTypeError::new_err("a table is not a dict"));
            }
            let own = add_dict(0, table, isize::MAX, note);
            hashes.extend(values.drain(..).fold(own, |hash, it| add_items(hash, it)).to_ne_bytes());
        }
    }
    Ok(PyBytes::new(tables.py(), &hashes))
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
unsafe fn add_dict(hash: u64, dict: Object, items_max: isize, mut show: impl FnMut(Object)) -> u64 {
    let (mut position, mut key, mut value) = (0, null_mut(), null_mut());
    // SAFETY: each call gets a dict.
    unsafe {
        let length = ffi::PyDict_Size(dict);
        let (mut hash, mut left) = (add(hash, length as u64), length.min(items_max));
        while left > 0 && ffi::PyDict_Next(dict, &mut position, &mut key, &mut value) != 0 {
            (hash, left) = (add(add(hash, key as u64), value as u64), left - 1);
            show(value);
        }
        hash
    }
}

/// Takes a live object, and adds its items if it is a list or a dict.
unsafe fn add_items(hash: u64, value: Object) -> u64 {
    // SAFETY: each call gets an object of the type that it wants, and an index within its length.
    unsafe {
        if ffi::PyList_CheckExact(value) != 0 {
            let length = ffi::PyList_Size(value);
            let items = (0..length.min(INNER_ITEMS_MAX)).map(|at| ffi::PyList_GetItem(value, at));
            items.fold(add(hash, length as u64), |hash, item| add(hash, item as u64))
        } else if is_dict(value) {
            add_dict(hash, value, INNER_ITEMS_MAX, |_| ())
        } else {
            hash
        }
    }
}

/// Takes a live object. Under the stable ABI, the test for a subclass is a call.
unsafe fn is_dict(object: Object) -> bool {
    // SAFETY: both only read its type.
    unsafe { ffi::PyDict_CheckExact(object) != 0 || ffi::PyDict_Check(object) != 0 }
}

/// It is one to one in each argument, so a single other word always gives another hash.
#[inline(always)]
fn add(hash: u64, word: u64) -> u64 {
    (hash.rotate_left(26) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}
