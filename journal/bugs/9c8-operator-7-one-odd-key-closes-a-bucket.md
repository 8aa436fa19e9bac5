# One odd key closes a bucket

Ids: 9c8-operator-7. Found by the second independent test of the operator's tools.

**How it showed.** A foreign object with `//` in its key made `export` fail. In the run's own prefix it stopped all uploads.

**Cause.** `object_store` fails a whole listing on one key that it cannot name.

**Fix.** Our HTTP connector takes such entries out of each listing. Azure's form of them is not tested.

**Tests.** `foreign_objects_with_odd_keys_hide_no_checkpoint`.

**Cost.** A few more passes over each listing. A sweep leaves such objects.
