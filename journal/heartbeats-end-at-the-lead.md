# Heartbeats end at the lead

2027-01-08

**The problem.** The leader read every heartbeat, and each poll visited every host. With 480 groups of 512 that was 6.4 million
requests in a step of 5 s. It needed 1.9 cores, and no step ever committed. The relays only batched.

## Where the detector runs

We built only the third option. The others were ruled out by reading the code.

1. **The lead runs the detector for its section, with limits from the leader.** This was the plan. But a limit depends on the host's
   failures, its late batches, checks and debts, and on the same rank in other groups. A group is overdue only if all of its
   sections are. The lead would need most of the run state, and a small run would need a lead inside the leader.
2. **Reports of fixed size, and no sessions behind a lead.** Restores, checkpoints and the last vote read each host's state and
   digest. Each would need a second path, for the moment after a pause in which the leader has asked and not yet heard.
3. **The same detector, on samples.** The lead sorts its members by condition, and sends the extremes of each. If any member is
   overdue, then so is a sample. The leader then has the leads of that group and of one other pass everything on, and judges as
   it always did. That costs one round trip and one poll. A run without leads has no samples, and decides exactly as before.

So the report is not of fixed size. A *stride* lists the members that have come further, at 4 bytes each and 8 more for a new digest,
and the leader writes that into their sessions a few times in a step. In return no reader of a host's state had to change.

Two clocks were needed. A covered host is as silent as its lead's reports are. But what the leader knows of it may be two heartbeats
old, which is as long as the detector's threshold for a quiet host. So `View::silent_for` and `View::heard_at` now differ.

## Where the lead runs, and why it has no deputy

The lead is a host of the section, and not the launcher. Hosts can run without a launcher, and the launcher shares its machine's fate
anyway. A lead that dies, freezes or is cut off takes its group out of the step, whoever speaks for the other ranks. So a deputy would
save no step. It would spare the coordinators one section's dials, for a second connection from every host. The members dial the
coordinators as before, and then move behind the next lead.

Two leads at once do no harm, because a host has one session, on one link, and the leader takes a lead's word only for hosts on its link.

## What it gains

`spareline-leader-load` has real coordinators and real sections, scripted hosts and no sockets. The machine was busy, so CPU times
are good to a factor of two. With 48 groups of 512, the requests in a step fell from 640,000 to 69,000, which were the votes and the reports of written sums.

Our wrong guess was that the leader's time would fall with them. It went from 0.18 to 0.21 cores: the gap between polls
follows the number of speakers, so the scans of all hosts that were left outside the detector ran eight times as often. The largest
were the search for the longest pass, at a quarter of the leader's time, and the naming of sum keepers.

Without the first of those, and with votes still passed on one by one, 64 groups of 2,048 took 0.31 cores, of which the sections' reports
were 0.02. A machine's loss added under 0.1 s to a step, and the leader's 3.5 s. Neither caused a needless election.

## What is left

[A later entry](a-section-votes-once.md) takes up the first, second and fourth of these.

- A new leader still gets a hello, an inventory and a list of sums from every host. It polls only once the leads cover their members again.
- A step with a check, a failed pass or a late group makes every host send one whole report. So does each step of a script that holds
  its pass back until the owner of the last step has finished.
- If all groups are overdue at once, the leader hears all hosts, as it did before.
- An entry that changes the membership still visits every host, and so does the search for lost sums.
- New hosts still dial the coordinators in turns, and `View::is_muted` still excuses the hosts behind a silent lead.
