# A drained host takes the last sum along

**How it showed.** In seed 1200475 of the simulator, a run of one group with relays, a replacement had step 8 when the commit of step 9 gave it the slot.
The drained host was dismissed 7 ms later, with the only sum of step 9. The replacement discarded its state and was blamed, and the run had to restore.

**Cause.** The first guess was a gap in the scheduler's rule, by which a leaving host with a copy stays until its lane has caught up. The rule was sound, but the host seemed to have no copy.
A host's own vote writes into its session that it can reach that step. A section's vote visits no session: it is kept by slot, and added when a session is read.
So the host's vote was forgotten with its slot, until its next report.

| Option | Verdict |
|---|---|
| Keep every leaver until its former lane has caught up | It mends one of the questions that ask for a host's copy. A move to another rank and the decision to restore ask too. |
| Write a section's vote into each session | That is the work for each rank and step that sections are there to spare. |
| Write it into the sessions of the hosts that an entry moves or displaces | Chosen. The leader then knows of those hosts what it would know without sections. |

**Test.** `a_drained_host_behind_a_lead_stays_until_its_successor_has_the_last_sum` gave the seed's breach without the fix. A first version, with one timing and the default heartbeats, passed without it.
