# A lost rank leaves its mates without autograd

Id: modes-6. The independent test of the fixes for evaluations found it. No release had it.

**How it showed.** `run.step` and an evaluation were in one `no_grad` block, and a rank was killed there. Its mate's next backward pass raised, which cost that process too.

**Cause.** The mode to return to after an exception was noted when `run.step` returned, inside the block, and was set after the exception had left the block.

**Fix.** Autograd returns to the mode in which the body began.

**Test.** `test_a_rank_whose_mate_dies_in_an_evaluation_trains_on_as_before[in no_grad]` in `test_eval_modes.py`.

**Cost.** None.
