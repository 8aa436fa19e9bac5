# Where the time goes: the first table

## The questions

One machine cannot hold 48 groups with links, disks and processors of their own. So we borrow 56 machines, after a rehearsal on five, to ask of 32029722:

1. With uneven batches, noisy kernels and a store, how far is a step of 48 groups from the fastest plain loop, and from the limit?
2. Where does the time go after a kill, with a slow worker, and after a power cut?
