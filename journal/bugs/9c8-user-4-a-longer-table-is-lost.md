# A longer table from `on_step` is lost at a restart

Ids: 9c8-user-4. Found by the independent test that ported real programs.

**How it showed.** `on_step` raised `max_seq_length`, whose setter rebuilt a non-persistent buffer. A resumed run had the new length and the old table, and ended with other weights and status 0.

**Cause.** Any such tensor that got another shape was taken for a cache, whoever had replaced it.

**Fix.** What an update does to a tensor outside the `state_dict` is saved (`state/updated.py`). A cache is only what a pass or an evaluation replaces.

**Tests.** The `NonPersistentBuffer…` scripts in `test_plain_pytorch.py`, `test_a_rewind_undoes_what_updates_have_done_to_unsaved_tensors`, `test_a_run_from_the_store_has_the_table_that_an_update_has_built`.

**Cost.** Each worker keeps the initial values of these tensors in host memory, for a rewind, and a copy of each that an update has changed.

**Not taken.** A digest over a reshaped one would halt a script whose main group samples text in `on_step` and grows a cache there. So workers that reshape one differently are not noticed.
