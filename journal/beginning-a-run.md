# A run begins only when an operator says so

2027-01-01

## The problem

When every coordinator came back with an empty disk, they began a new run. It refused the live
hosts, and with new hosts it trained from step 0 beside a store full of checkpoints, without a
warning. A volume that failed to mount was enough. And when all coordinators came back with a
backup that was made after a stop, they believed it, although the store held later checkpoints.

Empty disks look the same in a new run and in a lost one, so no rule inside the coordinators can
tell them apart. The word has to come from outside.

## What we chose

**`spareline init` gives every coordinator the same run id.** It needs all of them to answer, none
to have a log entry, and the store to lack a run of that name. It asks them in the order of their
names. A first draft asked all at once, and two commands that raced could then have left two ids on
different disks for good.

**The store's record of a run is its manifests.** Each has the run's id and the last committed log
entry. We considered a separate file that `init` writes. But an `init` that is interrupted after
writing it could not be repeated, and a second file can disagree with the checkpoints. The price is
that a run without any checkpoint in the store leaves no trace there. It still does not begin anew
by itself.

**The coordinators read the store, and not the command.** An operator's machine often lacks the
mount, and with only `SPARELINE_COORDINATORS` it does not know the store at all. The same thread
reads the store at every start and hands the latest entry to the gate, as a veto. A coordinator
waits up to 3 s for that, and keeps reading afterwards, so a store that is mounted late still stops
a leader whose log is behind.

**A missing folder counts as empty only if the folder above it has something in it.** A volume
that is not mounted shows as an empty or a missing directory. Always demanding the folder would be
simpler, but every first run would then fail until its user had made one. One case remains that
nobody can detect: a store whose path is itself a bare mount point looks like a new, empty store.
`init` then begins a new run, which has its own id, so it overwrites and sweeps nothing of the old.

**Whatever calls `init` by itself must remember that it has.** `spareline run` begins a run only in
a folder that it has just made. It and the Slurm script record the beginning before they start any
host, so a crash in between can be retried, and cannot have trained anything. On Kubernetes the
record is a completed Job.

## Clocks

Two decisions compared one leader's wall clock with another's: whether a coordinator's
configuration is newer than the log's, and whether it started after the run had ended. Both ask
whether a process started after some log entry. Each process now notes where the log ended when it
first caught up, and compares indices.

    cargo test -p spareline-cli --test by_hand init
    cargo test -p spareline-coordinator-core coordinator::clock_tests
