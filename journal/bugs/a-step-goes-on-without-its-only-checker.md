# A step goes on without its only checker

Ids: none. An attack on [the rules for long passes](checks-make-a-long-step-late.md) found it.

**How it showed.** In the simulator, three new processes that lacked a value outside the run's state returned beside one older process, with passes of 20 s. The ring's checks put the older group and its two neighbours in doubt.
The step went on without those three, and the gradient of the new process in the middle committed. With two groups, a bad batch of the trusted group in the step of the other's return had the same effect.

**Cause.** A step may go on without groups whose batches are in doubt. Nothing asked whether those were the only ones that could check the rest.

**Fix.** It does so only if an older process and a group that owes no check remain, as far as the step has those (`keeps_a_checker`).

**Tests.** `a_long_step_does_not_go_on_with_new_processes_alone` and `a_bad_batch_of_the_only_trusted_group_spares_the_other_no_check`. Both fail without the fix.

**Cost.** Such a step makes its checks at once, which takes several passes, however late it is.

**Attack.** A second reader ran about 300 random returns of new processes, with passes of 1 to 30 s, two to five groups, bad batches, pauses, NaNs and changes of leader. No step went on without its checker.
Five [evicted it wrongly](new-processes-outvote-one-that-has-left.md), which is fixed.
