# Ranks that share a machine are placed as one host

2027-01-01

**Problem.** PyTorch ran with tensor parallelism on virtual machines of two processes each. After a few swaps, partners sat on
different machines, which on GPUs would have cost them NVLink. Placement knew hosts and domains. Its only hard rule,
`borrow_spares = false`, also forbade borrowing a whole machine from another domain.

| Option | Verdict |
|---|---|
| Call each machine a domain, and do not borrow | Needs no code. But the two copies of a shard could then share a rack, and a block would no longer prefer its rack's spares. |
| Teach machines to start-up, borrowing and repacking | Three policies would each need a second level. Not built. |
| **Repair on the machine, and give the rest to the same policies with a machine block as one host** | Chosen. None of the three changed. |

A property test shows that this completes as many groups as the machines' live hosts allow.

**Cost.** With 48 groups of 512, choosing the moves for a dead host or a dead domain takes 1.2 ms with blocks of eight, and
0.1 ms without, in a development build on a shared x86 server. It is paid only while a group lacks a host.
`cargo test -p spareline-coordinator-core time_the_reference_cluster -- --ignored --nocapture` measures it.

**Where the size comes from.** The mesh looks like the natural source, but a script builds it only after its hosts have their slots.
The launcher knows sooner, and torchrun's layout, consecutive ranks on a machine, is what every mesh assumes anyway.
Taking the first launcher's number would leave a run on machines of 2, 1 and 1 processes waiting for ever, so the size is the
greatest common divisor. That can only shrink, which keeps every existing block valid. It is fixed from the first step on,
or one machine that came back with seven GPUs would dissolve all blocks.

**A survivor may have the last copy.** If `g0r0` and `g1r1` die, both blocks move, and their survivors lose their slots. That needed no
new rule, because [a spare lends its copy](the-last-copy.md).

**One fault.** We expected the death of a domain to be one eviction already. It was, until the domain had lent a machine to
another group: its hosts' heartbeats are out of phase, so the two groups were evicted one after the other, and the rest redid the
exchange twice. A silent host now takes along the hosts of its domain that are within one and a half heartbeats of the same timeout.

**Checked.** Of 306,000 new seeds, 79,000 drew blocks, and the checker saw none of them split. Four seeds failed, of which one had blocks: the
leader kept blaming the same end of a broken link, and the block had no other machine to move to. That is a known issue.
`python/tests/test_blocks.py` kills a process and a machine under FSDP2 with tensor parallelism, and `scenarios/machines.toml` whole domains.
