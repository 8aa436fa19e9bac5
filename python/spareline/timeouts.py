"""How long the package waits before it gives something up. None of these decides a result.

The timeouts that a user may have a reason to change are in `[run.timeouts]`. The intervals at which
a loop polls are not timeouts, and stay with their loops.
"""

from datetime import timedelta

# The warm-up

#: A process waits for the leader's verdicts for as long as a pass takes, within these bounds.
VERDICTS_S = 1.0, 5.0

# The exchange between groups

#: One failure may delay a step by this much.
_PROMISED_S = 30.0
#: Gloo's connect counts as progress for this long even if it shows none. That leaves the leader its
#: `reduce_s`, and the redo the time for a usual connect.
GLOO_CONNECT_S = 0.6 * _PROMISED_S
#: A transfer's connect is never waited for beyond this. The group can resync in chunks instead.
TRANSFER_CONNECT_MAX_S = 0.8 * _PROMISED_S
#: A replay waits this long for a gather to move, and then does without the lane's communicator.
GATHER_S = TRANSFER_CONNECT_MAX_S
#: Every survivor sees a peer's death as a broken collective. To report that at once would have them
#: all evicted, so they first give the leader time to find the culprit.
VERDICT_S = 10.0
#: A new NCCL communicator is probed if it takes this long to connect, or then moves nothing for
#: this long. Both double after each probe that finds no broken path. A lane's shrink again once a
#: new communicator has needed less.
NCCL_CONNECT_S, NCCL_STALL_S = 10.0, 3.0
#: A lane has fewer ranks than a group, and the whole run waits for it. So it gets less to connect,
#: unless its recent connects have been slow.
LANE_CONNECT_S = 8.0
#: If the same hosts have just stood still, they get only this, or twice what they needed before.
LANE_RECONNECT_S = 5.0
#: An abort frees a healthy GPU within this time.
ABORT_S = 5.0
#: In a probe, a pair gets this long to start its communicator, and as long again for its message.
PROBE_PAIR_S = 4.0
#: The hosts of a probe wait this long for one another.
PROBE_MEET_S = 10.0
#: A lane tests its ports once all of its hosts have waited this much longer than usual for a sum.
PORT_LATE_S = 2.5
#: On NCCL, a host that knows no usual time yet waits this long instead.
PORT_FIRST_LATE_S = 12.0
#: In that test, a pair sends for at most this long.
PORT_TEST_S = 1.5

# The ranks of a group

#: The leader's word reaches a group's ranks at different moments. A group that still gets through
#: its collectives is left to finish, so that a loop which cannot catch an abort is not restarted.
STANDSTILL_S = 0.5
#: A rank whose rendezvous has failed on NCCL waits this long for the others to get stuck too and
#: begin a probe, and then for the leader's verdict.
RENDEZVOUS_PROBE_S = 2 * NCCL_CONNECT_S
#: A set-up is aborted and probed once all of its ranks have stood in collectives for this long. It
#: doubles after each probe that finds no broken path.
SETUP_STALL_S = 30.0
#: If a connection fails and no process is replaced, the network is at fault. Starting over retries.
REPLACEMENT_S = 60.0
#: A rank that catches up waits at least this long for the others, if they must update together.
LOCKSTEP_MIN_S = 0.3
#: That wait doubles with each miss, by this much at most. After `stall_s` the rank would be blamed.
LOCKSTEP_EXTRA_MAX_S = 5.0
#: A collective that the leader does not watch is aborted after this long.
UNWATCHED_COLLECTIVE_S = 30.0
#: A process that starts over waits this long for its message to leave. If that is lost, a spare
#: takes the slot, as after any other exit.
ANNOUNCEMENT_S = 0.2

# PyTorch's backends and stores

#: The leader decides which host is late, so PyTorch's own timeout is only a last resort.
BACKEND_MIN = timedelta(minutes=30)
#: A native collective has no other way to end, and a pause must cost no process. This is nearly the
#: most milliseconds that fit in the 32 bits which some backends have for them.
NATIVE_COLLECTIVE = timedelta(days=24)
#: PyTorch cannot interrupt the start of a communicator, but gives it up after this time. All ranks
#: have met by then, and nobody waits for a start that was aborted.
NCCL_START = GLOO_START = timedelta(minutes=5)
#: A store whose port is open gets this long to answer.
STORE_CONNECT = timedelta(seconds=10)
#: NCCL waits in the store for the slowest rank, which may still be loading weights.
STORE_WAIT = timedelta(minutes=30)

# Checks, and the end of the process

#: A host whose state has changed waits this long to hear whether another's has too.
CROSSCHECK_S = 1.0
#: A check of the script waits longer, because without an answer it could only warn.
CROSSCHECK_OF_SCRIPT_S = 10.0
#: The files beside the script are listed for this long. After `stall_s` the host would be replaced.
LIST_CODE_S = 4.0
#: A host that checks a batch of a stream waits this long for it to come from its owner.
BORROW_S = 10.0
#: At the end of a run, the batches that are left in a stream are counted for this long.
COUNT_UNREAD_S = 2.0
#: Threads get this long to end, which is just longer than a DNS lookup without an answer.
THREADS_EXIT_S = 6.0
#: A host that has been sent home waits this long for the leader to log a last `run.stop()`.
LAST_REQUEST_S = 5.0
