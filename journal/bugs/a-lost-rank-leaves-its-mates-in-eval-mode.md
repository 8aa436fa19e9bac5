# A rank that is lost in an evaluation leaves the others in eval mode

Id: 9c8-connectors-5 and 9c8-connectors-6. The independent test of the connectors showed it.

**How it showed.** A rank was killed between the script's `eval()` and `train()`. Under Megatron the other rank then committed gradients without dropout. Under FSDP2 the run halted, and blamed the script.

**Cause.** `run.train` catches the `GroupBroken`, so the script's `train()` never ran, and nothing else restored the modes.

**Fix.** When the body raises and the loop goes on, the modes and autograd return to what they were when `run.step` returned, or when the pass began. An exception that leaves `run.evaluating()` restores those of the block's start.

**Test.** `test_a_rank_whose_mate_dies_in_an_evaluation_trains_on_as_before` in `test_eval_modes.py`.

**Cost.** The modes are read twice more in each step. Under a trainer or with `host_local`, a pass may switch a mode once and for good, so there an exception before `run.step` restores modes only inside `run.evaluating()`.
