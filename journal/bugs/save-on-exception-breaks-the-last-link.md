# `save_on_exception` breaks the link to the last checkpoint

Ids: 9c8-trainers-17. Found by the independent test of the trainers.

**How it showed.** After an exception nothing was saved, and `last.ckpt` pointed at the missing file.

**Cause.** Lightning calls `on_exception` once the process has left the run. The save was dropped there, but the process still counted as rank zero, and made the link.

**Fix.** If a hook raises after a commit, the main process calls `on_exception` of those callbacks while it still owns the records. Once it has left the run it is no longer rank zero.

**Tests.** `test_save_on_exception_saves`, in `test_trainer_files.py`.

**Cost.** A sharded model saves nothing on an error, since its other ranks may not have raised.
