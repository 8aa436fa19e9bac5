# One rule for a lane's last copy

2027-01-01

**Problem.** The leader moves hosts about while a run is paused: it seats spares, repacks blocks and
sends drained hosts home. Any of these can destroy the only live copy of a slice, which turns a pause
into a restore. The simulator found that four times, and each time we added a guard at the place
where it had happened. The four had three different ideas of what a copy is. A fifth function,
`rescue`, forced a spare that held the last copy into a seat, since joiners ask only their lane.

Seed 101880 showed that this could not be finished. Its spare had the last copy, and could not be
seated without mixing two domains in a block. The run restored with every slice alive.

| Option | Verdict |
|---|---|
| Move the spare's whole block along with it | Our first plan. It needs the rest of that block, which had just died. |
| Mix the block for a while | Tried before (seed 748): it stayed mixed, and stranded both domains. |
| Teach placement which hosts are precious | Three policies would each need it, and the planner shares them. |
| **Let the spare lend its copy without a seat** | Chosen. |

**The wrong guess** was that a copy has to be *in* its lane. An unseated host keeps its state until
the run moves on, and serves whoever asks. The joiners only had to be told, which the leader now does
with every beat for as long as no seated host has the slice.

That leaves two ways to lose a copy, taking another rank and going home, and one rule for both, in
`crates/coordinator/core/src/leader/hosts/copies.rs`: *some other live host must have applied the step*. Each yes counts the copy
as gone, so two hosts cannot leave on each other's word. Placement stays ignorant. A move that the rule
refuses waits, with the rest of its block, while the others go ahead and seat the joiner that will
free it. Refusing the whole plan, as the old guard did, would now wait for ever.

`rescue` and three of the guards are gone. What remains of the fourth is that a silent host with the
last copy keeps its seat, since a new leader could not know what a silent spare holds.
