# An evaluation leaves a pipeline stage in eval mode

Ids: 9c8-step-2. Found by the independent test of the PyTorch loop.

**How it showed.** A rank passed its two stages as a list. After the first `run.evaluate`, dropout was off for good in the first, and the run exited 0. A new host also lacked what `on_step` had set there.

**Cause.** Modules were kept in a dict by their names without the part. Of two with one name, only the last was known.

**Fix.** In the `Inventory`, a module that a later part shadows keeps its part in its name. All other names stay, so earlier checkpoints load. `--from-store` into other parts gives a saved attribute to every module of its name.

**Tests.** `test_an_evaluation_leaves_no_part_in_eval_mode`, `test_a_new_host_gets_the_attributes_of_every_part` and `test_each_part_inherits_the_attributes_of_the_whole_model`.

**Cost.** Modules of one name still share a float in the sum. So with three or more parts, a pass that switches only some of those before the last is refused. A stored run in which a shadowed module has extra state, or an unsaved tensor that passes change, never saved those, and goes on by `--from-store`.

**Not taken.** PyTorch's full paths for all modules would rename every saved attribute, and would refuse a resume that adds `torch.compile` or activation checkpointing.

**Attack.** An independent test found two regressions in the first fix. It gave each module a float, so the stored sums of a halted run could not be replayed (9c8-loop-7; `test_a_parts_mode_travels_in_a_sum_of_the_size_that_it_always_had`). And `--from-store` spread attributes in an unchanged layout, since it read another rank's note, or missed one (9c8-loop-3; `test_the_same_parts_inherit_their_own_attributes_from_an_earlier_release`). It now spreads them only if the number of parts has changed. An earlier release's step in which `on_step` changed a shadowed module still replays to another digest.
