# A pass uses up the wait for the last step's sum

Ids: seeds-c4.

**How it showed.** In seed 11010885, a replay halted because the last step came out otherwise, although a live host had its sum. The run had waited for that sum for under a second.

**Cause.** When the last step is computed again and differs, the run goes back to waiting for its sum, for `sum_holder_s`. That wait was counted from the first, short one, so it included the pass in between.

**Fix.** The second wait begins when the difference is found.

**Tests.** `the_pass_that_shows_a_last_step_to_differ_does_not_use_up_the_wait_for_its_holders`, which halted before.

**Cost.** A run whose holders never return halts later, by the first wait and a pass.

**Attack.** In the simulator a second reader killed the leader, or a host of the replay, at each of 20 moments between the blackout and the holders' return. All 40 runs loaded the sum and went on.
By the code, a second difference halts the run, so the wait cannot begin anew without end.
