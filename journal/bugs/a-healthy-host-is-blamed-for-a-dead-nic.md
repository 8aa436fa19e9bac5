# A healthy host is blamed for a dead NIC

Ids: known-44. It is still open.

**How it shows.** In a lane or a group of two without a witness, the leader may blame the healthy end. On a network that connects only some pairs, a probe names hosts whose missing path NCCL never uses.

**Why the first has no fix.** Two hosts have one path. Whichever NIC is dead, both see that path fail and everything over TCP work, so the leader gets the same reports and is wrong in one of the two cases.
One end must go all the same, or the run stands still. If the fault stays, the other end is tried next.
A sharded model's spare that has not chosen its GPU could be a witness on a GPU that we guess. We do not, because that would start CUDA before the script has set its environment.

**Why the second is open.** NCCL does not say which pairs its rings and trees use, and a path that has died looks like one that never worked. Only a probe of the healthy network could tell them apart,
for every new set of hosts. We have not built that. The pairs that share a process group are tried first, so the others matter only if all of those work.
No rule over one probe's results can do it: a ring whose hosts stall for another reason, and a full network that has lost the paths outside that ring, give the same results, and only in the second must a host go.

**Attack.** A second reader, by reading only, found that both arguments hold for what hosts report today. The first does not rule out other evidence: a host could read the state of its own port from the driver.
That would show a NIC that is down, and not a path that drops packets in silence. We have not built it, because we have no real NIC to try it on.

**Tests.** `a_dead_nic_is_told_from_its_only_peer_without_a_witness`, and the ring in `test_a_probe_among_many_gpus_names_the_dead_paths`. Both are expected to fail.
