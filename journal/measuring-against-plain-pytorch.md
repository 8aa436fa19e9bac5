# Measuring against plain PyTorch

2027-01-01

**The problem.** Our PyTorch benchmark compared Spareline with torchft, over loopback, after a single
sleep of 100 ms. It had no backward pass to overlap and no link to wait for, so it showed us ahead while
a step on capped links took 1.25 to 1.38 times as long as under plain DDP. It also never looked at the
weights. We deleted it. [The new one](../benchmarks/README.md) states everything as a share of plain
PyTorch without faults.

## Making the others strong

| Choice | Why |
|---|---|
| DDP has one bucket for each layer | The sweep, with 4 groups and 64 MiB, gave 1,648 ms with buckets of 1 MiB, 1,733 with 4, 1,706 with 8, and 1,735 with the default of 25. Other benchmarks ran beside it. With 8 groups it gave 3,247, 3,239, 3,283 and 3,376 ms. Against the default, Spareline would have seemed to draw or win. |
| HSDP gets hooks that overlap its all-reduce | FSDP2 overlaps by CUDA streams, which a CPU lacks. Against stock HSDP we would win for a reason that no GPU user has. |
| torchft gets the same hooks | Its DDP wrapper waits for each bucket inside the hook, which on Gloo stops the backward pass. |
| torchft has a Gloo timeout of 0.5 s | Most survivors of a kill wait it out. It kept 89.9% with 1 s, and 87.8% with 2 s. On a busy machine, with one kill, it kept 94.5% with 0.5 s, and did not finish in time with 0.25 s. |
| torchrun saves every 4 steps | On that busy machine it kept 73.3% with a save in every step, 72.7% with every second, and 77.1% with every fourth. We tried no longer interval. |
| One torchrun agent restarts all ranks | Agents on separate machines would first have to meet again. |

## Checking the answer

A layer's gradient is its weights less a multiple of a fixed pattern, and the multiple depends on the step,
the group and the rank. So each weight develops on its own, and one process can recompute a sample
of them from the list of batches that each step had. Adam's update hardly depends on the gradient's scale, and would
have hidden a wrong divisor, so it runs with `eps = 1`.

## Cleaning up

Named namespaces outlive a program that is killed. So the benchmark starts itself again as process 1 of a new
PID namespace, with its own network and its own `/run`. When that process ends, the kernel removes the rest.
The price was two name lookups. PyTorch's store asks for each client's name, so there is a private `/etc/hosts`.
And torchft hung without a word until each host had a hostname of its own.

## Two kinds of memory

The first runs showed 3.7 gradients of extra resident memory, against a target of two. We blamed the stored sums, but it was
the same without them. Only two sum buffers were ever allocated. Most of the rest was freed memory, which a host tells glibc to keep.
The benchmark now prints allocated memory too, which is 2.1 gradients.

## What went wrong in measuring

To save machine time we ran the systems under kills side by side. That slowed plain DDP's step from about 1.66 s to 1.76 s,
and so left Spareline's share anywhere between 92.8% and 98.3%. The repeat on its own reached our time limit of 220 s,
and we had kept only the end of its output, so we do not know which system was running then.
[The results](earlier-benchmarks.md#against-plain-pytorch) say which runs shared the machine.
