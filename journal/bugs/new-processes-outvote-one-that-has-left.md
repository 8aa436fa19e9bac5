# New processes outvote an older one that has left the dispute

Ids: promises-c1, noise-d4.

**How it showed.** In seed 2003 of the promise check's family `losses`, two groups trained with FSDP2, and new processes lacked a value outside the run's state. A restarted rank disagreed with the other group,
and a spare took a slot of that older group. Both groups now had a new process and agreed. Their gradient committed, with no halt and no warning.

**Cause.** The rule for new processes against an older one wanted a second opinion that had none of the suspects in it. Under FSDP every rank of a group is a suspect, and the spare had replaced only one.
The older result was then taken for that of a machine which had erred once. The same happened if the older process died before it had repeated its pass.

**Fix.** If only new processes agree with a gradient, and an older one's plausible result for that batch differs by more than the noise, the run halts.

**Tests.** `new_processes_do_not_outvote_an_older_one_that_has_left_the_dispute`. Without the fix the simulator finds a state that is not the replay's.

**Cost.** If the older machine really was faulty, and no other older process has computed the batch, the run halts where it used to go on.

**Attack.** A second reader let three new processes return beside one older process, which died after its check, while the others gave a third opinion. Its result was in no log yet, and their gradient committed.
Now a difference from the only older group is disputed at once, which logs it (`new_processes_do_not_outlast_the_only_older_one_that_has_contradicted_them`). That costs such a step one retry.
If several older groups all die during that pass, their results are still lost, and the case is that of newhosts-b1.

A third reader ran about 300 random cases, in which new processes that were wrong alike returned beside one or two older ones, amid bad batches, pauses, NaNs and changes of leader. Five committed a wrong gradient (noise-d4).
In each, an older group had a real outlier, and two new processes agreed on another. The rule protected only a plausible result, so the older host was evicted, and the new ones committed alone.
Now only a failed pass, or an outlier against an ordinary gradient, is wrong whatever the age of its process (`is_plainly_wrong`). The same goes for a majority of caught machines.
The test is `new_processes_do_not_outvote_an_older_one_on_a_real_outlier`. If the older machine really was faulty on such a batch, the run now halts.
