# A mask that `on_step` changes strands the run

Ids: 9c8-step-25. Found by the independent test of the loop.

**How it showed.** The first write to a non-persistent buffer, at step 25, ended the job. With the hint followed, the run could not resume.

**Cause.** Only the warm-up could add such a tensor to the state.

**Fix.** [As for a longer table](9c8-user-4-a-longer-table-is-lost.md). One that keeps its shape and type is in the digest too.

**Tests.** The `NonPersistentBuffer…` scripts in `test_plain_pytorch.py`, `test_a_rewind_undoes_what_updates_have_done_to_unsaved_tensors`, `test_a_run_from_the_store_has_the_table_that_an_update_has_built`. The script that demanded the refusal now must give plain PyTorch's weights, and a new one demands it of a pass.

**Cost.** As there.
