# Two long batches count against a host

Ids: 9c8-K90, which may still be open. Found by the simulator's seed 2041734, which now deals another run.

**How it showed.** A group that was late with a long batch had its trial on another long one, and its hosts got one failure each.

**What was tried.** We could not stage it. No host got a failure in 668 runs with two to six groups and two or three long batches at various distances, since a trial's limit grows with its owner's pass.
We then guessed that the owner must begin later, as after an evaluation. Four such runs passed too, so a change that made a trial wait for its owner had no test that failed, and was left out.
