# A zombie gets a copy of a stored sum deleted

Ids: seeds-f4.

**How it showed.** In seed 80958255 at 17f4196f, a host was cut off, and its slot went to a spare. When the cut healed, a former mate deleted its copy of a part of the sum of step 1, which a replay still needed.
The copy in the part's own lane was not touched, so it would have taken the loss of that disk too to lose the sum.

**Cause.** The host read the rounds that it had missed before it acted on its dismissal, and offered its mate a stripe of each. The file had the same name as the one that the spare had sent.
The mate had forgotten that finished copy, began the file anew, and removed it as unfinished at the next offer.

**Fix.** A host that has the file of a step that is over answers such an offer at once, and leaves its disk alone.

**Tests.** `a_late_offer_does_not_replace_the_copy_of_a_committed_sum`. The seed passes.

**Cost.** None is known.

**Attack.** Only by its author, by reading. A copy of the round in flight, or one that is not synced yet, is still known to its keeper, which ignores a second offer. A keeper that has gone back in a restore refuses the old generation.
A late first offer is still taken. The rule does not cover the moment after a restart in which a host has yet to list its disk.
