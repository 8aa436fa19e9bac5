# A batch that gets its process killed loops a run with a constant global batch

Ids: 9c8-batches-6. An independent test of [the first fix for 9c8-K14](a-fault-leaves-the-last-samples-untrained.md) found it.

**How it showed.** Every group died of one batch, after each restore again, with no commit, skip or halt.

**Cause.** A kill counted against no batch.

**Fix.** Launchers report kills too. In a step that must have the batch, three of them get it [withheld](a-stand-ins-crash-counts-against-its-own-batch.md), and the run halts by its name if they go on for five minutes.
It is never skipped, since anyone may have sent the signal.

**Test.** `crashes_and_kills_without_a_control_skip_nothing_and_halt_the_run`.

**Cost.** None for an ordinary kill. So a run of up to three groups may still restore once before the batch is withheld.
