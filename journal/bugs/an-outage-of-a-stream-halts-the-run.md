# An outage of a stream halts the run

Ids: 9c8-K46. It was a known issue.

**How it showed.** With one group, or behind a cache, an outage of a stream's source halted the run unless its exception was on a list.

**Cause.** The host guessed between an outage and a bad sample, by the exception's class and by reading another shard.

**Fix.** A stream can skip nothing, so there is nothing to guess. Every failed load is waited out, with pauses that grow to 4 s, and a read that hangs no longer counts towards the halt for hangs.
The lists, the read of another shard and the answer `Unskippable` are gone.

**Tests.** `test_an_outage_costs_no_batch[cached-key-1-1]` and `test_a_stream_waits_for_the_repair_of_a_sample[raise]`, which replaces the test that demanded the halt.

**Cost.** A stream with a damaged sample waits and pages, where it halted. Its job keeps its machines until somebody acts.
