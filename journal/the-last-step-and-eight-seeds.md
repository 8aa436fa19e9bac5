# The last step, a hang during a check, and eight seeds

2027-01-01

A review of e478ea6 found three defects in the leader and around it, and listed eight failing seeds that nobody had traced.

## A panic that ended every coordinator

The timeline kept the incident of the step in flight as the last of a list, with a flag beside it. A resize ended that
incident and left the flag, so the next fault hit an `expect`. All coordinators apply the same log, so all of them died.

The incident now has a field of its own. But the cause behind the cause was that this code had never seen a random log.
It moved to a crate without I/O, and the simulator runs it on every coordinator. With the bug still in, 2 of 20,000
seeds failed. A real coordinator also catches such a panic, and starts its timeline anew. A thread for the observers would
isolate them too, but the status reads the leader's sessions, which would have had to be copied for each request.

## The last step

A state is checked by the digests in the votes for the next step. For the last step, the leader took the majority of
the hosts' reports, but did nothing about the minority, and nothing about a tie. The final save then drew on the wrong
host for ever, or that host's script went on with wrong weights. Staging this showed a third outcome, which the review
had not seen: a new leader took the first host that it heard for the majority, and saved a wrong checkpoint.

| Option | Verdict |
|---|---|
| One more round, without a batch, only for its votes | It needs a quorum and a new kind of round in every host. The reports have the digests already. |
| Restore and replay whenever any host differs | Simple, but it throws away a sound majority. |
| **Count the reports with the code that counts votes** | Chosen. A loser discards its state, and a tie is replayed. An update that ties in every replay halts the run. |

A host that has copied the state does not vote, because it would give its source a second voice. The ending carries the
logged digests, and each host compares its own with them, so a timeout or a lost message cannot hand out a wrong state.
It also names the main group. Otherwise nobody would save the model after the main host had lost the vote.

An operator's stop does not wait for the replay after a tie, as the job's time may be up. It ends without a checkpoint of
that step and says so. Periodic saves needed no change: none is listed before its digests match the log.

## A hang and a bad batch

With passes of time T, a hang was noticed after about 2T, and only then did the check begin. The review proposed to start it
as soon as one idle group is known. That is not enough, for two reasons:

- Every eviction ended all checks and restarted their groups. Once the leader has learnt a short margin, the hung group
  is evicted in the middle of the early check, which would then cost two more passes. Checks now outlive an eviction that does not concern them.
- The hang may strike the checker (seed 702325941). Two idle groups now check at once.

We thought of adding checkers one by one, as groups finish. But the round waits for every check, and cancelling one costs its
group its own gradient, so a slow group that joined late would add a whole pass. The check starts once, after an eighth of a step without news.

If two groups both gave NaNs, good batches were skipped beside idle spares. The rule for a lone group now covers two.

## The seeds

The numbers are those of e478ea6.

| Seeds | Cause | Now |
|---|---|---|
| 400565149 | A host that was cut off finished its pass 0.2 s before its link was judged, and had pinged nobody. The healthy end was evicted too. | A link is judged once both ends have waited. |
| 920015363, 702333910 | Each peer that refused a chunk cost that chunk's time under `resync_mbit`, here 2 s. | A refusal costs nothing. |
| 700043096 | A rank fell behind while its update waited for the group. The update's answer was then ignored, so the ranks never started again together. | The answer counts, and such ranks are never paced. |
| 930049381 | A leader measured once how long hosts take to start, and used that for every later resume. | It measures from each end of the run. |
| 702325941 | The only checker hung. | Two checkers. |
| 701911588 | The last step's checkpoint was listed but damaged, so each new save of it was dropped. | A stop saves it anew, since evidence labels a checkpoint. |
| 700414890 | Every disk was wiped, a recomputed step differed, and the replay from step 0 was tried a second time. It was still advancing when the simulator's time was up. | Unchanged. The second try is futile if no host is missing. |

For 700043096 we first blamed the pacing alone, and without it the seed passed. A staged test still failed, and showed the ignored answer.
