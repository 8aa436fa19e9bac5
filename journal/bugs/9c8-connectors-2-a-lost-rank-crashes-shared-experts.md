# A lost rank crashes its mates' shared experts

Id: 9c8-connectors-2. Found by the independent test of the connectors.

**How it showed.** With `moe_shared_expert_overlap`, a rank was killed in a forward pass. Its healthy mate's next pass raised "must be called from IDLE state".

**Cause.** Those experts note how far their layer has got, and nothing reset that after a pass that was cut short.

**Fix.** `forward_backward` resets them, and drops their activations, whenever the schedule raises.

**Test.** `test_a_pass_that_is_cut_short_in_the_experts_leaves_no_trace`.

**Cost.** None.
