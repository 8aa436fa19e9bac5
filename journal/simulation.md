# The simulator, and what it found

2027-01-01

The state machines passed the first drills almost at once. But a drill tries a few faults a minute,
and the races that matter need two or three things to happen within a millisecond. `testing/sim` runs
the real coordinators (Raft and the gate included) and the real hosts in one thread, over models of
TCP, disks, clocks and a trainer, and a seed decides everything.

    cargo run --release -p spareline-sim -- --seeds 0..100000
    cargo run --release -p spareline-sim -- --seed 4711 --trace     # or --messages

This entry describes the first simulator. [A later one](random-faults.md) tells how it got a judge
that excuses no lost commit, and the faults that it lacked.

## What a seed does

It draws a cluster (1, 3 or 5 coordinators, 1 to 8 groups of 1 to 4 ranks, steps of 5 ms to 20 s,
and every option of the spec and of a trainer's layout), and then one of three plots:

- **A storm** of up to 60 strikes of a few kinds, half of them timed just after something happened.
- **Groups fail one by one**, perhaps with a coordinator, but leave a quorum. No restore and no stall
  of 30 s is allowed, and if there are spares, full strength must return *while the faults last*.
- **Drains**, which may cost no step and no group.

Then all is healed, and full strength and a new checkpoint in every tier must come within 25 s plus
the time for some steps. Some seeds go on to a clean stop, or take the disks of all coordinators.
The judge keeps its own replay of the log; `Rule` in `record/verdict.rs` lists what it checks.

Two choices paid most. Trainers that compute in *collectives*, as FSDP does, showed a class of bugs
that the drill's trainer cannot. And tight bounds showed more than the promises did: several bugs below
were waits of a minute or two, and passed while the bound on a recovery was 150 s.

## A rollback after one group's fault

2027-01-01. Seed 50964894 at commit 4156e9a rolled the run back although two of its four groups were healthy. The
leader had stopped hearing the hosts. It paused the run, and resumed it 44 ms later with the group that it had heard last.
That group committed a step alone, one of its trainers failed in the update, and the host dropped the step's sum along
with its state. No follower could catch up. Now a run resumes only with hosts that have reported since the pause, and a
host keeps the committed sums when it loses its state. The seed passed with either fix alone, and each has a staged test.

## The counts

Seeds 0 to 99,999 pass at commit 119e37b. They took 27 minutes of processor time, 16 ms a seed, on a
shared Xeon. They are also the seeds that the bugs below were found with, and the last round of them
still found one, so expect fresh seeds to find more. `cargo test` runs the first 1,000.

Over a million more have run since, in ranges that were new at the time, and found the rest of what
is below. The last were 2,200,000 to 2,299,999, at bc887bc, and all passed. Those 100,000 had:

| | | | |
|---|--:|---|--:|
| Simulated time | 23.8 days | Events | 1.68 billion |
| Faults | 1,573,494 | Hosts blamed | 228,923 |
| Steps committed | 3,024,556 | Steps replayed | 106,411 |
| Resyncs | 149,127 | Restores | 29,698 |
| Checkpoints | 738,697 | Elections | 184,750 |
| Breaches | 0 | Forgotten commits (see below) | 0 |

## The checks can fail

`cargo test -p spareline-sim --test sabotage -- --nocapture` removes one safeguard at a time. Only
that test turns the feature on. The first seed that notices:

| Without | Seed | Verdict |
|---|--:|---|
| the epoch check | 98 | step 6 is settled without a sound vote of g0r1 |
| the wait for the commit | 0 | d0h0 applies step 1 before its commit |
| the second copy | 0 | checkpoint 7 lacks a second copy |
| the rejoin gate | 58 | step 28 is committed a second time |

## What it found

Each seed is the one that showed the bug at the time. Any change to the code deals new cards.

| Seed | What happened | Cause |
|---|---|---|
| | **Wrong state, or a lost commit** | |
| 3089 | A host recorded the seed as the state of step 1 | Step 1 committed while it was seeding, and it took the current step for its own |
| 6301 | Two of five coordinators lost their disks, and went on without a step that hosts had applied | Paused hosts counted as witnesses, by what they had said when they connected |
| | **Stalls for good** | |
| 896 | A host that could send but not hear held up every step | Its heartbeats arrived, and nothing said that it was deaf |
| 4342 | The wrong end of a link was evicted, and then the quorum could not spare the right one | Groups came back only at a commit |
| 48123 | The only group in the roster hung, while another stood ready | Lateness is judged against peers, and it had none |
| 52318, 87473 | The only useful host could reach every coordinator but the leader | It took two hosts to bring a handover |
| 793 | A host never seeded | It was prepared before it had heard of any round, and began to resync |
| 2441 | A fenced host never warmed up again | It heard of its new crew before the fence, and computed once more |
| 9082 | After a handover, the new host asked a dead one for a sum for ever | Silent donors were retried without end |
| 63818 | In a replay, the hosts of one crew waited in different collectives | They had heard of different rounds, which dealt the parts differently |
| 75832 | A replay evicted its groups in turn | Groups without a part finished in no time, and set the standard |
| 6074 | 140 epochs of handovers in one step | A relief was judged by when its predecessor had been asked |
| 47154 | Joiners copied a corrupt state again and again | The donor's check of its state waited for the copying to end |
| 60888 | A restore never got its hosts | A drained spare could neither leave, as it had the last copy, nor be seated |
| 65732 | A host in the roster did nothing | It had lost its state and resynced while there was no leader to notice |
| 6520 | One trainer kept giving up its own exchange | That names no peer, so the round was only redone |
| 3724 | A corrupt state was copied and saved again and again during a pause | Its host waited in a collective for a mate that had not begun, so its check never ran. A share that is wanted twice now calls off the pass |
| | **Groups that came back late or never** | |
| 1121 | A follower sat in a collective with a mate that was gone | It warmed up on its own judgement, by a round that had ended |
| 7248 | A resync stopped one share short | The share came during an update, and was too old after it |
| 10422 | A follower waited for a block that was lost with a connection | Blocks of later steps counted as signs of life |
| 1125, 88194 | A joiner that was cut off from one donor never caught up | Each sum waited for that donor anew |
| 86555 | An understudy had the lane of its former rank | The two lanes had the same version |
| 113 | One slow host in a crew with collectives was never replaced | All of the crew were late, and none was stuck |
| 34937 | Two bad hosts in a row passed for a bad batch, for good | No third host was ever tried |
| 86347 | Two bad hosts of one domain took turns | Placement prefers the domain to a clean record |
| | **Checkpoints** | |
| 157 | None was ever saved again after a replay from far back | A save waited for digests that the log had let go of |
| 5802, 12054 | None for a minute | The archivist did not learn that a writer had lost the state, or had had a full disk |
| 97 | A stop waited two minutes, and saved nothing | The spare that was to take the second copy had been sent home first |
| 6368 | A stop right after a restore waited two minutes | Uploads waited for a step that was not coming |
| 14088 | A restore, though a spare had the state | Only seated hosts counted |
| 40919 | A second restore, though every lane had loaded the first | While loading, hosts looked only to the shards |
| 11822 | A restore, as a relieved host had the only copy of its rank and was seated in another | Placement took it for any spare. Its lane also seemed to have the step, by votes in epochs that had ended |
| 99103 | A restore, though a follower was only one sum behind | The lone group's host found its state corrupt, and dropped the sum along with it |
| 10734 | A restore to step 0, with checkpoint 55 on the disks | The judge was wrong: see below |
| | **Others** | |
| 1031 | SIGTERM for the only seated host stopped a run that had spares | It looked like the end of the job |
| 2617 | With 10 ms steps, a drain cost a group | The wait for an understudy was counted in steps |
| 4119, 4979 | A host was refused for a clash of names with its own past life | After a pause, the leader moved some deadlines and forgot others. Its clock now stops |
| 40475 | A dead process ousted its successor | It had lost power while it waited to join |
| 205314 | A crew and its spares stayed silent for good | They heard their captain, which did not hear them, so they never called in themselves |
| 206817 | A host never loaded its shards | It was moved to another rank and back within one restore, and was not told again |
| 65 | A host that had ended spun | It still asked to be woken for its resync |

One fix made a bug of its own (748): seating the spare with the last copy could mix two domains in a
block, which strands the rest of both when spares may not be borrowed.

Fresh seeds, 300,000 to 399,999, then found six more. In one (310521) a checkpoint counted as durable
without its manifest: jobs were named by the uptime at which their leader took office, two leaders drew
the same, and an old job's success passed for a new one's. They are now named by the term. The other
five cost time and not state. So did all that later ranges found, at about one seed in 100,000:

| Seed | What happened | Cause |
|---|---|---|
| 376868 | Of two groups, the deaf one was kept, and the run stalled | A captain's crew learns late that it is deaf; and alone in the roster, it was "most hosts" |
| 317874 | A joiner fell too far behind just after each resync | Steps were so short that it gave up before a request to a mute donor timed out |
| 322645 | No checkpoint for a minute | A shard was written and lost between two looks, and so seemed to be still coming |
| 331351 | Hosts were blamed during a stop | A vote did not count as progress, and the only step had not been timed |
| 350550 | Two groups evicted each other in a replay | A crew that had to begin again kept its old deadline |
| 101880 | A needless restore | [The last copy](the-last-copy.md) was on a spare that could not be seated |
| 441443 | A hang between gradient and vote stalled a run of 14 s steps for 46 s | The wait went by the whole step, and not by the exchange |
| 501246 | A stop never ended | It needed a drained host for its quorum, and would neither seat nor dismiss it |
| 27574 | A group stayed out for good | A latecomer got the slot that it wished for, in a block that had been repacked |
| 955388 | The same | An understudy took its slot after the block had gone to another domain |
| 931380 | A stop waited two minutes | It wanted a second copy, and the only other host had been drained |
| 1074472 | A broken link cost two groups, and the next fault a restore | Each end had a bystander that answered. One that does not now counts too |
| 1161914 | A healthy donor was evicted, just after hangs were made quicker to notice | Its update had waited for a joiner's share. Hosts now say for how long |
| 1252603 | A restore never ended, after its checkpoint was lost halfway | Downloads for that one and for the one before cancelled each other |

A seed does not outlive a change, so the first seven are staged by hand in `testing/sim/tests/corners.rs`.
Two of those tests passed on the unfixed code at first, and had to be sharpened. One of them showed
that the model let a collective finish across a broken link, if a third host could reach both ends.

**Lifting an exception found more than fresh seeds did.** Single faults used to spare trainers with
collectives any broken link. Without that exception, 2 of 12,000 seeds failed at once. A host now pings
its lane while its trainer's own exchange is overdue, and asks *bystanders* when a peer does not answer:
one that they answer speaks against that peer, and one that they do not is itself at fault.
[Slow meetings](crews-that-are-slow-to-meet.md) came out of the same traces.

**Still open: finding the bad host in a crew with collectives.** Seeds 1469869, 1563791, 1584325 and
1660140, of 300,000, did not return to full strength within the bound. The rest of the run trained on. In
each, a crew was late or stalled as one, and its hosts were being tried in turn, at 9 to 17 s a try; in
1584325, two hung hosts kept coming back as spares. Trying half of a crew at once would be quicker, but
can stall for good where spares are short, and we have not built it. The cure is a trainer that says which
mate it is waiting for.

## Where the checks were wrong

Plain mistakes in the judge aside, these demands went beyond what the design can give. Each is now an
exception in the code, and a limit of Spareline:

- **A commit can be forgotten** when a coordinator's disk goes back to an older log and the other
  copies are out of reach, or when most disks are lost at once,
  and no host remembers it, because none had heard or all have lost power or disks. This is the first
  case under "What is not covered" in [rejoin-gate.md](rejoin-gate.md). One old disk is enough;
  one empty disk is not. The simulator counts these, and allows no other second commit.
- **A bit that flips between seeding and the first digest** has nothing to be checked against but the
  vote, so the host records a wrong step 0. The simulator does not flip bits in that window.
- **One broken link between the last two groups** need not show which end is at fault, if bystanders
  reach both. The one that is kept may also be cut off from the spares, and then trains on alone.
- **A checkpoint that was lost stays lost** (10734). Once every holder of a shard has come back without
  it, the log retires the checkpoint. If a disk is then rolled back to a backup that has the shard, no
  restore uses it. The judge had demanded that; it now excuses only a retired checkpoint that a crash
  had really left without any copy of a shard.
- **Two hangs while the model is being built**, of a spare and of the one that races it, are noticed
  only after up to a quarter of an hour.

## What it does not see

The runtimes: sockets, TLS, threads, files, and the real keeper. Links have delay but no bandwidth, so
nothing here is a measure of speed, and memory is checked only by the sizes of queues, logs and disks.
Runs that start from another's checkpoint, accepted divergence and `accept-loss` are not drawn. A
trainer here always checks its digest before an update.
