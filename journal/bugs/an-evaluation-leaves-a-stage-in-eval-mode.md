# An evaluation leaves a pipeline stage in eval mode

Ids: 9c8-step-2. Found by the independent test of the PyTorch loop.

**How it showed.** A rank passed its two stages as a list. After the first `run.evaluate`, dropout was off for good in the first, and the run exited 0. A new host also lacked what `on_step` had set there.

**Cause.** Modules were kept in a dict by their names without the part. Of two with one name, only the last was known.

**Fix.** In the `Inventory`, a module that a later part shadows keeps its part in its name. All other names stay, so earlier checkpoints load. `--from-store` into other parts gives a saved attribute to every module of its name.

**Tests.** `test_an_evaluation_leaves_no_part_in_eval_mode`, `test_a_new_host_gets_the_attributes_of_every_part` and `test_each_part_inherits_the_attributes_of_the_whole_model`.

**Cost.** Such a rank's sum has a float more for each of these modules. The leader accepts that once from a stored run whose last step is saved. A stored run in which a shadowed module has extra state, or an unsaved tensor that passes change, never saved those, and goes on by `--from-store`.

**Not taken.** PyTorch's full paths for all modules would rename every saved attribute, and would refuse a resume that adds `torch.compile` or activation checkpointing.
