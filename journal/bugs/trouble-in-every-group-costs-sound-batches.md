# Trouble in every group costs sound batches

Ids: 9c8-K13. It was a known issue.

**How it showed.** While the step function failed in all groups, as in an outage of a service that it used, the run skipped one step's batches each minute.

**Cause.** The timer `step_retry_s` alone condemned them.

**Fix.** A group that keeps failing computes another batch on the same weights, as a control. Its batch is skipped only if it fails between two controls that work,
since the trouble may end just before the first. The control is 1 to 256 batches ahead, where no cache has it. A stream takes a warm-up batch, because reading ahead would cost a seek back.
The round names the control, and not the host's own outcome, since only one rank of a group may have failed.
The timer stays, to give spares their try. If no control works, the run halts after ten times `step_retry_s`, which is when the skip budget ran out before.

At first a lone group halted if its only spare was a faulty machine: that had moved in for the bad batch, and failed every control. So slots may change hands once more after the first control that fails.
That second round then went on to the next rank although a control had worked, and brought the faulty machine back there. So a group whose control works keeps its hosts
(`a_run_of_one_group_tries_a_failing_batch_on_a_spare`, `a_faulty_spare_does_not_move_into_a_group_whose_control_has_worked`).

**Tests.** `trouble_everywhere_that_outlasts_the_retries_costs_no_batch`, `test_a_lone_group_skips_a_batch_only_while_others_work`, and
`trouble_that_lasts_halts_the_run_and_costs_no_batch`, which demanded the skips before.

**Cost.** Two more passes before such a skip.

**Trouble that ends processes** was fixed later. Three crashes on different machines got a batch skipped, although nothing had worked in between. Now the batch must fail again after
[a control has worked](a-short-outage-condemns-a-stand-ins-batch.md) (`crashes_and_kills_without_a_control_skip_nothing_and_halt_the_run`). [A cache](a-cached-control-condemns-sound-batches.md) could also fool the first controls.

**What is left.** A device-side assert on two machines needs no control, and neither does a batch that was late and then hangs for `load_batch_s` on two.
For crashes in a run of one group, the control is a new process's warm-up pass, which has other weights.
