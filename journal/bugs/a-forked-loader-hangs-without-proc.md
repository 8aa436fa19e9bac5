# A forked loader hung where `/proc` lacks `syscall`

Ids: known-38.

**How it showed.** With that file hidden, a worker that was forked while PyTorch held [its lock](../a-fork-and-an-exit.md) never sent a batch.

**Cause.** The child learned from that file where its probing thread waited.

**Fix.** A lock with a waiter has the value 2, and Linux says whether waking an address has woken anybody. So the child wakes each word with that value in the writable segments of `libtorch_cpu` and glibc. It reads nothing in `/proc`.

**Tests.** `test_a_worker_that_is_forked_while_pytorch_holds_its_lock_delivers_batches` now also runs with `/proc` hidden. It replaces the expected failure, which accepted a refusal too.
A second reader found it stricter in that, and ran it. It waits 60 s for the batch where the old one waited 15, which does not matter for a hang that never ends. It hides `/proc` only from `pathlib`, as the old one did, and the code reads no file at all.

**Cost.** A child whose probe takes over 10 ms scans those segments. It works on x86-64, AArch64 and POWER with glibc, and has run only on the first.

**Attack.** None yet.
