# A round in doubt is committed as it is

*Removed on 2027-01-01: under [the counting rule](counting-disks.md), no round is in doubt.*

**Decision.** After a restart that the [gate](rejoin-gate.md) could not vouch for, the new leader does not
fence anyone out of the round that it inherits while that round may already be committed elsewhere.
It commits the round with the same groups, and fences afterwards.

## The problem

The gate's first limit had been seen only in the simulator. An audit asked whether a drill could
reach it with the documented faults alone. Three are enough, whenever `c0` happens to lead:

```toml
cluster = { groups = 3, hosts_per_group = 1, hosts_per_domain = 1, min_groups = 2 }
model = { parameters = 1000 }
step = { compute_ms = 1000 }
run = { seconds = 20 }
fault = [
    { at_s = 4.75, do = "isolate", target = "leader", from = ["all-hosts", "c2"], one_way = true, for_s = 1 },
    { at_s = 5.2, do = "kill", target = ["leader", "g0"], for_s = 10 },
    { at_s = 5.2, do = "kill", target = "c1", for_s = 0.5, disk = "old", disk_age_s = 2 },
]
```

Step 6 commits on `c0` and `c1`, and no host hears of it. `c1` forgets it. `c2` leads, fences `g0`, and
commits step 6 again without that group.

## Options

| Option | Verdict |
|---|---|
| Wait for the missing coordinator whenever hosts have an open vote | They nearly always have one after a pause. A majority with sound disks would not resume. |
| Always redo that step with the same groups, as a replay does | It covers a blackout too. But the log would list groups that were long dead, after every such restart. Not built. |
| Commit the sum that the voters hold | Chosen. A lost commit had every vote, so one worker that has not voted rules it out. Otherwise one voter in each lane has all that is needed. |

The leader knows such a restart by the leap in the term. The price is that a dead host's digest is not
in that one vote. The host had checked its own state before it sent anything, so only a wrong *update*
in that very step would pass.

## What it gives, and what it does not

The drill above now gives step 6 the same groups on every coordinator, and the parameters that they imply.
A simulator test failed without the rule.

- The entry itself is still lost, and made again at another index. The drill's checker compares indices
  too, and so still fails that drill. We left it strict.
- If a whole lane has died as well, as in a blackout, its sum is gone, and the step is redone with whichever
  groups return.
- A commit that hosts *have* heard of, and that they forget with their own disks, is beyond this.
