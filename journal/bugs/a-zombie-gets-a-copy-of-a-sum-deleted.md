# A zombie gets a copy of a stored sum deleted

Ids: seeds-f4.

**How it showed.** In seed 80958255 at 17f4196f, a host was cut off, and its slot went to a spare. When the cut healed, a former mate deleted its copy of a part of the sum of step 1, which a replay still needed.
The copy in the part's own lane was not touched, so it would have taken the loss of that disk too to lose the sum.

**Cause.** The host read the rounds that it had missed before it acted on its dismissal, and offered its mate a stripe of each. The file had the same name as the one that the spare had sent.
The mate had forgotten that finished copy, began the file anew, and removed it as unfinished at the next offer.

**Fix.** A host that has the file of a step that is over answers such an offer at once, and leaves its disk alone.

**Tests.** `a_late_offer_does_not_replace_the_copy_of_a_committed_sum`. The seed passes.

**Cost.** None is known.

**Attack.** A second reader found that the fix treats one keeper and leaves the cause: the host had already read its dismissal, and went on offering until it exited.
It could still reach a keeper's own stripe, which is [seeds-f5](a-dismissed-host-reaches-its-successors-sum.md).
The rest was only read. The answer writes nothing, so it leaves no file that is never dropped, and the sender's vote goes on. A file of a called-off round has another generation in its name, and a replay checks the logged checksum.
A keeper that has gone back in a restore refuses the old generation. A keeper that has yet to list its disk is a new process, whose address a zombie does not have.
