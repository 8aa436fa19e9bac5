# How a job ends

2027-01-01

**Problem.** A scheduler ends a job by sending SIGTERM to every host, and the leader then saves and stops. It recognized that as "every live
host with a slot has asked to leave". One SIGTERM and the death of all other hosts looks the same, and stopped a run that should have gone on.

| Option | Verdict |
|---|---|
| Every host with a slot must have asked | One dead host without a spare would cost a large job its clean stop. |
| The hosts that ask must be a quorum | One of two groups can be a quorum. |
| Count the dead among the spares that could carry on | It fails both ways: with a quorum of one group, and with a quorum of all. |
| **Those that ask must outnumber those that died around that time** | Chosen. A host that was gone for `outage_s` before does not count. |

The fear had been that a job which has just lost most of its hosts would end without its last save. So the two are separate now: when the
leader cannot tell, it saves and does not stop.

## Three seeds

| Seed | What happened | Now |
|---|---|---|
| 3417006214 | The last commit gave a slot to a spare, which had to meet its group before it applied that step. The stop waited only two heartbeat timeouts for its vote, and saved nothing. | The short wait is only for a lane without a live copy. |
| 3208050473 | A stop ended the run 15 ms after its checkpoint, which replaced ten others. Retention had not run yet, and does not run during a restore, which was all that followed. | A stop waits for retention on the disks. |
| 3423014779 | Hosts had loaded a rewind's target when the checkpoint of the rewind's own step came into reach. Its number was higher, so it was restored. | It must be beyond the hosts' state. |
