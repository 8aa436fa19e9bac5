# The GPU paths together

2027-01-01

**The question.** The exchange, the blame inside a group and the return over NCCL were built apart. Do they hold together?
We ran `make test-fakegpu` twice, and about half of the cases of `make test-fakegpu-full`, with some of each test and each layout.
The 32 cores had three to seven runnable threads each. Everything here comes from the model of a GPU, and no time is a GPU's.

## What failed

- **An old warning hid a network error.** PyTorch appends the process's last NCCL warning to every error. Once that
  said "out of memory", a system error passed for a lack of memory. It showed only if two tests shared a process.
  NCCL gives a lack of memory as an error of CUDA's, so no result that names the network can be one.
- **A healthy host was evicted for a path that had healed.** One host had two dead paths. The host at the end of one of them had been
  the innocent end of a dead path 20 s before. Both counted two broken links, and the leader chose the healthy one, so the
  run lost two groups and stood still for 29 s. Between equal counts, the links that are broken now decide.
- **A test that counted generations** also counted the two of a sampled check. Its faults now run without those checks.

## A replay's memory

A host that computes several batches of a replayed step took about three buckets for each further batch, which no warm-up had tried.
To reserve that for 47 further batches would take several gradients from every step. So those batches stay in host memory, and a slice
travels in as many parts as it takes for its blocks to fit the one scratch tensor. The sum is by element, so its bits are the same.
Smaller slices would have been simpler, but the norm is taken by slice, and its last bits decide the clipping.

## Two tests that had been eased

- **A slowdown of 700 microseconds a kernel had become 3,000.** The test was wrong. Of two groups, the slow one is worth leaving
  out only if it doubles the step. With 700, one run's passes took 0.59 to 0.64 s against limits of 0.41 to 0.56 s, so a busier
  machine hides it. In three such runs the slow host was replaced first each time.
- **A dead NIC had come to cut only the paths inside its group.** The system falls short. With two groups a NIC that dies in the exchange is
  one broken path, and nothing tells its ends apart. That test is now named for what it does. A new one cuts the whole NIC among three
  groups of four, in a pass and in the exchange, and its host is replaced first.

## A hung GPU on PyTorch 2.11

It once stalled the run for 31 s. It had hung after its pass, and the probe tried both of its paths to their deadlines. Now that each host first
checks its own stream, the same fault took 12, 20 and 20 s there. It is one of the faults between groups.

## Why the whole sum is still copied to the host

The update overwrites the sum on the GPU. Only afterwards is it known whether a peer missed the commit and needs it, so the copy cannot wait
for a request. To copy only a stripe, a host would have to hold a committed step whose sum it cannot serve. That is a change to the
protocol, which we have not made.
