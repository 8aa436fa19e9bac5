# A hung loader and an abort at exit

2027-01-01

Two fault tests failed now and then. Both failures involve Spareline's background threads inside PyTorch:
one when the process forks, and one when it exits.

## A loader's worker that never sends a batch

**The problem.** `test_kills_a_long_absence_and_a_blackout` hung once, before any fault. One host got its
first batch and never its second. That loader has two workers and waits for both to report at its start,
so the second worker had started, and then blocked on its first batch. The host forks its workers just
while it connects to the other groups.

**The search.** These were throwaway scripts on a loaded machine.

| Guess | Experiment | Result |
|---|---|---|
| Forking beside Gloo | Open the test's loader while another thread connects and reduces | 1 hang in about 2,500 opens, of which 540 had no Gloo. We stopped the script before it had dumped the blocked worker. Over 5,000 more opens had no hang. |
| Something that only the first connection does | The same, in a new process each time | No hang of a worker in about 1,000 |
| Arrow's thread pool | Fork, and read JSON in the child | No hang in 17,659 |
| Python's import lock | Log imports by threads and workers in a real host | There were none |
| The child collects a native object whose threads are gone | List a real worker's garbage | Only plain Python objects |

Waiting for luck was too slow. So we preloaded a library that logs every mutex, and listed those that both
a background thread of a real host and a worker take. There were six. Two are the GIL's, which Python
resets, and Arrow's own threads take three. The sixth guards PyTorch's global list of profiler callbacks
(`GlobalCallbackManager`). A thread takes it at its first operation, and Gloo's threads take it at every
collective. In a worker the first new thread to run an operation is the queue's feeder, when it copies a
batch to shared memory. That fits the symptom, because a worker's first report has no tensors. The default
`collate_fn` builds batches in shared memory, so most scripts never get there.

The mutex is held very briefly: 3,900 bare forks beside a busy Gloo group never caught it, nor did 2,200
beside threads that start. So we made background threads hold it for 20 ms:

| | Before | After |
|---|--:|--:|
| Bare forks whose new thread blocked | 6 of 9 | 0 of 346 |
| The test's loader | Hung at the first open, with the feeder waiting for that mutex | No hang in 135 opens |

This proves the bug and its symptom. It does not prove that the test's one hang was this bug, because we
have no stack from that hang.

**The choice.** We built only the last of these.

- Starting workers with `spawn` would require every dataset to be picklable, and every script to have a main guard.
- Holding back Spareline's threads during a fork would miss Gloo's own threads, and the script's.
- A timeout and a retry would cost `load_batch_s`, because a slow seek looks the same.
- The child can release the mutex. It has no other thread, and the threads that held the mutex only read the list.
  PyTorch does not export it, so the child starts a thread that runs one operation. If Linux says that this thread
  waits for a mutex inside `libtorch_cpu`, the child unlocks that. This costs one short thread for each fork.
  It did nothing where `/proc` does not show a thread's system call, [until it stopped asking there](bugs/a-forked-loader-hangs-without-proc.md).

`pytest python/tests/test_fork_lock.py` forks with the mutex held. Without the fix it times out.

Workers also inherit the host's sockets, but they die with their parent, and they do not inherit the
folder's record lock. That needed no change.

## The second lock

The same test hung twice more with that mutex released, each time as a worker opened its second file. Opening the loader
thousands of times in one process never hung, and nor did 124,000 calls of Arrow's reader. So we ran the test itself in a loop on an overloaded
machine, with py-spy and gdb ready. It hung in 2 of 30 runs.

The worker was joining one of Arrow's threads. That thread was exiting, and waited for the lock of **glibc's resolver**, which no
thread of the worker held. Every new client of a TCPStore looks up a name, and a host connects just when it forks its workers. Arrow makes no lookup. We infer that its thread had reused
the stack of a parent's thread, with the resolver's state in it. A worker that reads from S3 would hang in its first lookup.

We had guessed at Arrow's thread pool, at its allocator and at a lost wake-up. The list of mutexes above could not have this lock, because it is a bare futex.

To hold back the fork during Spareline's lookups would stall it for as long as the DNS takes, and would miss the threads that take the lock as they exit. So the
child's probe now runs into this lock too, and the child releases it. Beside three threads that kept taking it, 3 of 130 children hung before, and none of 1,530 after.

## A host that aborts instead of exiting

**The problem.** `test_resyncs_under_tls_and_a_link_cap` failed with a lane's communicator "still blocked at
exit". We guessed that this was the [half-received message](buckets-during-backward.md#gloos-abort-does-not-free-every-wait).
It was not: the test failed again after that fix, and the stack showed Gloo's constructor, waiting in the
store for another rank's address. That happens if a rank announces itself and then dies or aborts. The
thread stays blocked, which does no harm until the run ends. Then the store's host exits, and the thread wakes
while its own interpreter is shutting down. Python ends such a thread by unwinding its stack, which
calls `std::terminate` inside PyTorch's bindings. So a host that had finished cleanly died of SIGABRT.

**The choice.** We tried a store written in Python, whose waits could be aborted, and Gloo accepts one. But
a rank that leaves the constructor early could leave its peers waiting for its connection instead, and a store
client's connect can outlast the exit too. One rule covers all such calls. At exit, Spareline installs a
terminate handler that parks any thread but the exiting one, as Python 3.14 does by itself. It replaced
the special case that delayed the exit for an abandoned wait. A blocked connect still delays the exit by 6 s.

`pytest python/tests/test_parallel.py -k shutdown` wakes such a constructor during shutdown. The exit
code was -6 before the fix, and is now the script's own.

## Groups that have both Gloo and NCCL

Such a group waited for every operation on the caller's thread, so a half-received Gloo message could
still block it for 30 minutes. Now an operation on CPU tensors waits as it does in a pure Gloo group, and
the Gloo backend is destroyed in the background. NCCL's waits are unchanged, and so are barriers. The test puts
a second Gloo backend in NCCL's place, so this has not run on a GPU.
