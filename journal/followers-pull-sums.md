# Hosts outside the roster pull committed sums

2027-01-01

**Problem.** One dead host must move 94 GB, not its group's 6 TB. So the 63 healthy hosts of a
fenced group have to keep up with the run, and so does the joiner while it gathers its slice. They
need every sum, and nobody may wait for them.

**Options.** These were weighed on paper; only the second was built.

1. *Push.* Reducers send each summed block to followers too, which stage it like everyone else.
   That was the starting design. It puts followers' bytes on the links in the very moment when the
   step waits for those links, needs a second priority within the exchange, and makes followers
   deal with epochs and aborts. A follower that misses one block needs a way to ask again anyway.
2. *Pull.* A follower hears of the commit and asks the roster for the blocks. Each host keeps its
   last sum (more of them if they are small).

Pull won. A committed sum is a fact, so a follower has no protocol state beyond "which blocks do I
lack". Any host that has the sum can serve it, so a lost donor costs one request. And the transfer
falls in the time when the roster computes and the links are idle.

**What it costs.** One more gradient buffer on every host, and a group that rejoins starts its
first step late by one fetch. The leader allows newcomers that time.

**The joiner uses the same path, and is simpler than planned.** The plan was to tag each share with
its step and to roll shares forward one by one, which needs a trainer that can update a subset of
its state. Instead the joiner applies each sum to its *whole* state, garbage included, and
overwrites a share when it has reached that share's step. For PyTorch that is a plain
`optimizer.step()`. The price is a rule: a share's update may depend only on itself, on share 0
(scheduler and hyperparameters, fetched first) and on the sum. An optimizer that breaks the rule
ends with the wrong digest, and the joiner is not admitted.

**Wrong guess.** We assumed that a step always outlasts the fetch of its sum, since the step's
exchange moves twice those bytes. A roster of *one* group has no exchange. With `min_groups = 1`, a
16 MB gradient, 200 Mbit/s and 50 ms steps, followers fell behind for ever and nobody rejoined.
`core::host::lag` is the one exception to "nobody waits for a follower".
