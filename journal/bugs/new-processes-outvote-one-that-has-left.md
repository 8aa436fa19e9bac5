# New processes outvote an older one that has left the dispute

Ids: promises-c1.

**How it showed.** In seed 2003 of the promise check's family `losses`, two groups trained with FSDP2, and new processes lacked a value outside the run's state. A restarted rank disagreed with the other group,
and a spare took a slot of that older group. Both groups now had a new process and agreed. Their gradient committed, with no halt and no warning.

**Cause.** The rule for new processes against an older one wanted a second opinion that had none of the suspects in it. Under FSDP every rank of a group is a suspect, and the spare had replaced only one.
The older result was then taken for that of a machine which had erred once. The same happened if the older process died before it had repeated its pass.

**Fix.** If only new processes agree with a gradient, and an older one's plausible result for that batch differs by more than the noise, the run halts.

**Tests.** `new_processes_do_not_outvote_an_older_one_that_has_left_the_dispute`. Without the fix the simulator finds a state that is not the replay's.

**Cost.** If the older machine really was faulty, and no other older process has computed the batch, the run halts where it used to go on.

**Attack.** A second reader let three new processes return beside one older process, which died after its check, while the others gave a third opinion. Its result was in no log yet, and their gradient committed.
Now a difference from the only older group is disputed at once, which logs it (`new_processes_do_not_outlast_the_only_older_one_that_has_contradicted_them`). That costs such a step one retry, and only its author has attacked it.
If several older groups all die during that pass, their results are still lost, and the case is that of newhosts-b1.
