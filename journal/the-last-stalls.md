# The last stalls

2027-01-01

**Problem.** [Two campaigns](the-seeds-that-were-left.md#fresh-seeds) had left twelve seeds in which a group did not come back, a step
was over 30 s late, or a healthy host was blamed. We built the simulator at their commits and read each trace. All twelve pass there with the
changes below, and each change of the product has a test that fails without it.

| Seeds | What happened | Now |
|---|---|---|
| 3401033471, 3432011249 | A path died after a returning group had met. Its ranks gave up their joint update and started over, without end. | See below. |
| 3408036422 | Two batches were doubtful and one group was sound, so it checked them in turn. | See below. |
| 3418015888 | A host woke to a commit while a snapshot held up its update. It met its group first, and then waited in an update that the others had left. | That update comes before the rendezvous. |
| 3403022174 | The two rounds of a sampled check counted as redos. So a host was blamed for its first failed exchange, "on attempt 3". | A review's rounds are no redos. |
| 3209020442 | A restore lacked a shard of one rank. The hosts that waited with it were blamed and moved, one after another. | No wait counts while some rank has no live copy. |
| 3433022752 | A host's shards were queued behind copies that the leader had asked it to make. | During a load, a finished copy is progress. |
| 3214045440 | A relay sent a group's votes at once, but held back for 50 ms a report that followed them, and that a replayed step needs. Passes took 8 ms. | The report goes before the vote. |
| 3434003223 | A start passed over a host that had failed before, because enough others were there. But those had asked to stay spares. | They are not counted at the start. |
| 3429020848, 3434019929, 3418038935 | The checker was wrong. | See below. |

We could not reproduce seed 77113808, whose commit is not known. It was described as hosts blamed for a resync without a source in a
paused run, which is what the rule for 3209020442 covers.

## A group that does not come back

We looked for one rule, and first thought of a limit on the time that a group may stay out. But a resync of 80 GB and a first compilation
rightly take minutes, so that limit would be either wrong or useless. What these groups have in common is that they keep *starting over*, and so
no rank is ever overdue. The leader now counts how often each host gives up its state under one version of its group. After seven times it
replaces the rank that has seldom had a state, or else each in turn. Seven, because the ranks' own wait grows until the fifth miss. A rank
that was 300 times as slow as the others used to keep its group out for good, and now costs about 30 s.

The two seeds were not this case, though. The simulated ranks gave up a collective after their patience, but the real ones are patient only
until all have met in their store. After that they hang, and the leader would have blamed every one of them. With the model corrected, the ranks
that are overdue in an update are judged as those of a pass are. One is guessed at no cost, and the next rendezvous finds the dead path.

## A budget for extra passes

With passes of 20 s, a step has time for one check, and not for two or for a hang beside it.

| Option | Why not, or why |
|---|---|
| Give a checker two batches in one round | It takes as long. |
| Do not sample long steps | Those are the runs that Spareline is for. |
| Commit the doubtful gradient when time is up | A wrong answer. |
| Go on without the doubtful groups | Chosen. They keep their batches, and are checked when they are back. |

The leader does so once a step is over 5 s late and another pass would make that 25 s. A step that is on time always gets its check, or
none would ever be made. The pass of a check now also counts against the longest margin, so a checker that hangs is given up 5 s after its peers,
and not 20 s.

At first we made an exception. If a sample finds two ordinary gradients to differ, that doubt would not come back by itself, so the step waited for
its third opinion. Now the log notes that every group that was left out owes a check, as a host that was caught does. Our first version of that
left out only the batch's own group, and its test committed a wrong gradient: the checker had been the one at fault. Both now sit out.

## Where the checker was wrong

- **A spike.** In two seeds a step had a check, got every vote in time, and was then dropped for its loss, as the run's policy demands. The checker
  counted the next attempt against the same 30 s. But the promise is about a group that fails, and without the spike that step would have
  committed. The checker now gives each of the two its own limit.
- **A replay after a resize.** The checker allows one pass for each group of each step. It took the number of groups from the start of the
  run, which had since grown from four to eight and shrunk to one. It now takes the larger of that and the step's own number.

## A spare that is cut off

In a staged run with steps of 0.1 s, a spare that reached only the slow host that it replaced kept its group out for 13 s. It got the state, was
late in its first step, and then stalled in a resync whose limit that failure had doubled. Dropping the doubling would replace a healthy host with a slow resync
every time. But the spare's pings already showed that more time would not help. A standby that two participants of its lane do not answer now gets two heartbeat timeouts, and the
group is out for 3 s. One unanswered participant is not enough, since it may be the one at fault.

## A million more seeds

Then 988,000 fresh seeds ran on 18 machines of 8 cores, from 3,600,000,000 on and a million apart. Five failed. The last two rows are from a smaller campaign on one machine.

| Seed | What happened | Now |
|---|---|---|
| 3603023918 | The last group did not hear the leader. One host's complaint brings a new leader only if the run is stalled, which was to be shown by two steps without a commit. Steps took 20 s. | A run is stalled at once if a host that the quorum needs does not hear the leader. |
| 3612002857 | A new leader had not heard a drained host, and so did not know that its update needs the group. It prepared a replacement, which took over at a commit and could not apply that step alone. | What the replacement reports counts too, and such a replacement is withdrawn. |
| 3613002243 | One commit evicted a slow group and removed it by a resize. The leader looked the group up, and panicked. | It takes in the resize first. |
| 3609028816 | Two hosts whose drains a restart had cancelled counted as leaving and as spares, and displaced each other until the next poll. | Fixed |
| 3615028798 | The only host whose script had asked to stop was replaced before a vote carried that. | The scenario was wrong. The scripts of spares now ask too. |
| 3807169405 | A pass that begins after a redo gets the time of a usual pass. In a replay, a new leader knew none and allowed 10 s, so groups whose passes took 18 s were evicted in turn without end. | Without a usual pass, it gets as long as its peers took. |
| 3807106546 | The simulator pads a gradient with bytes that are taken from the lowest group, and not added up. After a resize from three groups to nine on a narrow link, whichever group was lowest sent late, and was evicted as slow. | Open |

Our first fix for 3612002857 refused such a replacement for any slot. One of 20,000 seeds then failed, because a host that hangs in its start
is raced by just such a replacement. The rule now holds only while the slot's group works.

## Three million seeds

3,154,000 fresh seeds ran for 14 minutes on 24 machines of 8 cores, from 3,902,000,000 on and a million apart. Fifteen failed. That version did not
yet have the fix for 3807169405, and no campaign of this size has followed the fixes below.

| Seeds | What happened | Now |
|---|---|---|
| 3903067657, 3906012471, 3909119574, 3923088704 | The same as 3807169405. The checker saw a healthy host blamed, but these replays were making no progress at all. | All four pass. |
| 3905056570 | After `accept-loss`, an election took 11 s, because many pauses had lengthened the coordinators' timeouts. The leader then sent away the hosts with lost steps, and logged their closed connections. The checker took the run for quiet by then. | The checker counts such an exit as trouble. |
| 3904049190, 3910021184 | A lane lost its last copy while a new host had all of the state and the sum in hand or on the way. That host had a copy 12 and 24 ms before the leader restored, and the leader had not heard of it. | Open. It costs a replay. |
| 3924083285 | The holders of a missing shard came back just as the wait for them ended. Hosts had loaded it 60 ms before the leader went two steps further back. | Open. It costs a longer replay. |
| 3919100674 | Faults had stalled two of the three steps that the leader had timed, so it took 18 s for usual, and not 1.3 s. At the quorum, it waited 39 s before it brought in a standby, and then evicted a host for a dead path that had healed 22 s earlier. | Open |
| 3919102470 | A holder woke from a pause and answered old requests first. The replay gave up the sum that was queued behind them, and halted. | Such data shows that the holder is at work. |
| 3906090342 | One rank's pass ended just after it was cancelled for a checksum. It computed again alone, and was blocked for over a minute. | Its group starts over. |
| 3902071947 | The pinned checkpoint was loaded. A stop then saved it under the rewind's number, and the run resumed from that. | The checker was wrong. |
| 3917110999 | Three of four hosts had a forced drain pending, and left with their disks as soon as a rewind freed them. | The checker was wrong. |
| 3923097286 | With too many bad disks, a deposed leader's checkpoint entry committed after `accept-loss`, when the lost branch had removed its shards. | The checker was wrong. |
| 3921052659 | A block that rotted in an open file of a sum was left out of the checksum that its writer reported. The real store adds checksums in memory. | The model was wrong. |

Beside that, about 180,000 seeds from 3,807,000,000 on ran on one machine, over four versions. Two of their five failures are in the table before this one.
In 3807024311, a replayed step of one batch had [no checker for an outlier](try-it-elsewhere.md), and 3807056223 ended with the same refusal. In 3807033707 the checker was wrong about a pin and an
unpin that waited together at a paused leader.

## Long steps

Only one seed in fifty has passes of two seconds or more, although those are the runs that Spareline is for. So `spareline-sim --long-steps` ran 85,891
such seeds, for five minutes on seven machines of 8 cores, from 4,260,000,000 on and ten million apart. Five failed. None lost a commit or gave a wrong answer.

| Seed | What happened |
|---|---|
| 4260285753 | All hosts were told to end at once. They count as leaving up to a heartbeat apart, and in between the leader had older shards copied to those that seemed to stay. A copy for the last save waited behind those, which did not count as progress, and the stop gave that save up. |
| 4290349494 | Ranks that update together missed each other, and each asked for the state once for every rank that said so. A state took 26 s or more on the link, so the answers piled up, and were too old when they came. The group never returned. |
| 4310654824 | The only step that the leader had timed had a sampled check. It took that second pass of 20 s for the time of an exchange, and so gave an exchange over a dead path 64 s. |
| 4320188122 | One sound group had two batches to check, and began with the one that could have been put off. The step took three passes of 16 s. |
| 4280078711 | On the simulator's links, each ping in a queue waited for a turn of its own, which came every 0.2 s. A sum stood behind so many pings that its receiver gave it up, and was blamed. The real turns take a millisecond. |
