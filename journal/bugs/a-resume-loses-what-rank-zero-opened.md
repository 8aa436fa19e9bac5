# A resume loses what rank zero opened

Ids: 9c8-files-6. Found by the independent test of the trainers' files.

**How it showed.** A Lightning start hook noted a log's path on the module, on rank zero. After a resume or a kill the path was `None`, and the run halted.

**Cause.** The repeat in a new main process undid every attribute, and left out `setup` and the module's hooks.

**Fix.** An attribute that has had no value in that process stays. The module's start hooks are repeated if their code asks for the rank. Submodules and forward hooks are put back.

**Tests.** `test_a_new_main_process_keeps_what_rank_zero_opens`, in `test_trainer_files.py`.

**Cost.** The module's hooks are not repeated for a sharded model, or if only another object's method asks for the rank. `setup` is never repeated, so what it opens on rank zero is still missing in a new main process.
