# The checkpoint storm, and pacing the store

2027-01-01

**The problem.** When saves come faster than the store takes them, something has to give. If every
host writes straight to the store, it is training that gives.

**The measurement.** `python experiments/checkpoint_storm.py target/debug/spareline` (the dev
profile is optimized). Six groups of four hosts, 192 MB of state, steps of 0.5 s, a save every
eight steps, for 60 s. All contenders write to one S3 server through one pipe of 200 Mbit/s, so one
copy of the state takes 7.7 s, and is asked for every 4 s. One run each, on a 32-core Xeon VM that
was busy with other work (a load average of about 40).

| | Steps | Goodput | Longest gap between commits | Checkpoints in the store |
|---|---|---|---|---|
| Every host flushes its slice, and waits | 17 | 8% | 49.2 s | 1 |
| Each flushes its share of the slice, and waits | 43 | 35% | 8.5 s | 5 |
| The same in the background, waiting only for the save before | 68 | 55% | 4.4 s | 7 |
| Spareline | 98 | 80% | 0.7 s | 6 |

The first three are stand-ins that really upload, but whose step is a bare sleep. Spareline's row
is a real drill, which also exchanges and applies 16 million parameters on that busy machine: its
median step was 619 ms, and that is where its missing 20% went. Its worst step was 99 ms longer
than the median. Besides, its newest checkpoint on disks was never more than 9 steps old, while
the store's was up to 33.

Sharing the slice removes a factor of six, and the background hides one interval. Neither helps
once the store is slower than the saves. Only skipping does, and skipping needs a tier in between
that does not skip.

**A wrong guess: pay first.** Each upload gets a rate out of the cluster's budget. At first it
waited out its bytes and *then* sent them, and up to 64 were open at once, so that the cap could
never be exceeded. Drills passed, because a folder takes bytes in no time. Through a pipe that is
really that narrow, all 24 hosts slept for 7.7 s and then all sent at once: a storm of our own,
after which the store had been idle for half of the time. It got 3 checkpoints in the 60 s, one
every 15.8 s.

Now a transfer sends first and pays afterwards, and the leader opens only as many as make about
one second of the budget with their first requests. That gave the 6 above.

**Why fixed rates.** A token bucket in the leader would be exact, but would put the leader in the
path of every request. A rate that is fixed when the transfer begins needs no further message. The
price is a little idle time between one transfer's end and the next one's start.
