# Epochs begin differently on each host

Ids: 9c8-trainers-14, 9c8-trainers-18 and 9c8-trainers-19. Found by the independent test of the connectors.

**How it showed.** A resume lost one halving of a temperature (14), or trained the rest of an epoch without a penalty that a metric had switched on (19).
Without any fault, two groups trained with different temperatures if `on_evaluate` had decided the value (18). Each job exited 0.

**Cause.** Each host runs the hooks at an epoch's start for itself, and each gave them whatever callback states and metrics it had. Records from before the hook were then loaded over its result.

**Fix.** The records of each epoch's end were kept already, for rewinds. Every host now loads those before the hooks, seeds the generators alike, and keeps the hooks' result when it reads older records.
The first host to begin an epoch notes the numbers and flags that training may read, and one that comes to others is refused. If a late hook has read the weights, it takes the noted values instead.

**Rejected.** The review would run these hooks in the commit. That would refuse all that read a metric or write a file, which the guide allows.
Taking the first host's values in every case would hide a callback whose state is not saved, until all hosts are new and agree on a wrong value.

**Left.** Only numbers, flags and texts on the model, the trainer, the callbacks and the main module are compared. Nothing is, if the trainer's folder is not shared.

**Tests.** `test_trainer_hooks.py`: `test_a_new_process_begins_each_epoch_as_the_first_did`, and the two after it.

**Cost.** For a script with such a hook, one small synced file for each epoch and rank. Its random numbers are other ones than before.
