# Without each synchronization

2027-01-01

**The question.** A missing wait between two streams gives wrong bits only when the timing is unlucky, so passing
tests say little about it. We took out each of the 23 waits and ordering rules of the exchange and of the copies to
and from a GPU, one at a time, and ran that file's tests. All results come from [the model of a GPU](../testing/fakegpu/README.md).

```sh
testing/fakegpu/run python experiments/without_synchronizations.py
```

A test now fails for 16 of them, and for six of those it is a test that we wrote for this purpose. Each holds up
one stream or thread for a moment, and lets the other run into it.

## The seven that no test misses

None was deleted. The model can show that a wait is needed, but not that it is needless.

| Taken out | Why no test notices | Why it stays |
|---|---|---|
| The check of the communicator after the report has arrived | In the model, every collective after an abort is garbage, so the report's seal is broken too. | A real kernel looks at the abort flag only while it spins. A small report may get through after a slice that did not. |
| The seal in the report | The model notes every error before a kernel ends, so that check comes first. | PyTorch may revoke a communicator by itself, and we do not know that it records the error first. Taking out either leaves the other. |
| `load` waiting for Spareline's stream | It also waits for the copy stream, which follows each whole slice. | A launch that fails in the middle of a slice leaves writes that no copy follows. |
| `record_stream` on a dropped gradient | What reads it is a guess, or a round that has been called off. Reading reused memory spoils only those, and a guess is checked against the hash of the packed copy. | That argument needs the memory to stay mapped, which is up to the allocator. The call is made only if the stream is still busy. |
| Waiting for Gloo's operations after an abort | Over loopback they end at once. | Over a network, a receive that has begun goes on writing to the buffer. |
| A probe waiting for aborted kernels to end | In the model they end within milliseconds, far inside a pair's deadline. We ran only the tests of dead paths. | A real abort can take seconds. The next pair would spend its deadline behind it, and a sound path would be blamed. |
| The private pinned copy in `to_device` | Every test passes numbers or pageable memory, which CUDA stages before the call returns. | CUDA may wait for the stream to do that, and a script may pass a pinned tensor that it goes on to change. |

## The transfer's seven

The transfer came later, and has seven more. Three new tests miss six of them. The seventh is the wait for its watchdog thread. That thread
could otherwise take the next task's cancellation for its own, but only within one poll, which no test hits. It costs nothing, and stays.

## A wrong result of our own

The first campaign ran at a low priority on an overloaded machine, and reported several removals as hangs. They were
only slow, and for two of them no test failed at all. The script now has a control,
which removes nothing. That control failed once, and so found a bug: a host with a ruined context took so long to exit
that the run had stopped by then, and the launcher took its exit for the script's.
