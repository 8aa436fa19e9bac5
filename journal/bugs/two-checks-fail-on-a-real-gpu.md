# Two checks fail on a real GPU by their own fault

Ids: gpu-2, gpu-3.

**How it showed.** On one H200, `benchmarks/gpu/run.py fsdp-faults` could not start, and the outside audit found that every run differed from its replay.

**Cause.** The benchmark's example takes its device from `LOCAL_RANK`. The audit replayed on the CPU, whose AdamW rounds differently, and divided by a Python
number, which CUDA turns into a product. The fake GPU computes on the CPU and has many devices, so it hid both.

**Fix.** `one_gpu.py` sets `LOCAL_RANK` to 0. The audit replays on the run's device and divides by a tensor. On a machine with one GPU its hosts pass for separate
machines, and it draws a dead NIC only on the fake GPU. It still demands equal bits.

**Tests.** The two checks themselves, which need a real GPU. [Both have since passed there](../the-fixes-on-a-real-gpu.md).

**Cost.** None.

**Attack.** We read the changes, and ran nothing on a GPU. The audit still compares bits. On the fake GPU it draws the same faults and replays
on the CPU as before. A real GPU never obeyed the file that kills a NIC, so leaving that fault out there loses nothing.
