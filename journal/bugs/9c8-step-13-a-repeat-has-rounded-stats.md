# A repeated `Commit` has rounded statistics

Id: 9c8-step-13. The independent test of the PyTorch client showed it.

**How it showed.** Under a default type of bfloat16, 22222 tokens became 22208.

**Cause.** The tensor of the saved figures had no type. The first `Commit`'s statistics were also views of them.

**Fix.** It is float32 on the CPU, and the script gets a copy.

**Test.** `test_a_deputy_has_the_statistics_of_its_step` in `test_repeated_work.py`.

**Cost.** One copy of the statistics in each step.
