# A trainer built after training saves nothing

Ids: 9c8-files-1. Found by the independent test of the trainers' files.

**How it showed.** A second trainer, built for the test set, saved and logged nothing. The job exited 0.

**Cause.** Each trainer held its own election, which nobody wins after the first step.

**Fix.** Once a trainer has begun to train, all others in its process take its verdict, and ask for no status.

**Tests.** `test_a_trainer_built_after_training_saves`, in `test_trainer_files.py`.

**Cost.** None is known.
