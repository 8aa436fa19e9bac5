# One launcher, and whose fault an exception is

2027-01-01

A review of e478ea6 found three ways to start a host, each with its own environment. Under torchrun, `WORLD_SIZE` counted a
machine's processes, accelerate built a live DDP over them, and no step committed. One planned restart restarted the whole
machine. The review also found that a bug in `compute_metrics` ended with status 0, that a bug in the loss took 721 s to halt the
run without its traceback ever reaching the terminal, and that a spare trained with the `RANK` of another rank.

`spareline launch` and `spareline run` now share `crates/cli/src/machine`. Two questions needed a decision.

## Who decides that an exception ends the run

| Option | Why not |
|---|---|
| The launcher counts crashes, as before: more than one for each host since the last commit | It took a segfault and a short outage for bugs. It never saw a failing evaluation, because steps go on committing. |
| The launcher counts equal exceptions, and stops the run | It sees one machine, so one bad machine could end the run. It would also need an operator's key. |
| Shorter retries after the first skip | It covers only `run.train`, and spends the whole skip budget on good batches. |
| The host tells the leader over its session | A `for` loop closes its iterator, and so the session, before the exception is known. |
| **The launcher passes each exception to the leader** | Chosen. It needs one more kind of connection, which a host's key opens for two requests. |

These were reasoned, and only the last was built. The leader's rule is the one for bad batches: try it elsewhere, and wait out
`step_retry_s`. The reports are not in the log, since losing them only delays a halt.

Two things are guesses. **The leader is not told that an evaluation has worked.** Trainers enter `run.evaluating()` for
logging and saving too, so leaving that block proves nothing. The first version therefore halted at any second report, even a week
later, which two short outages of a logger would cause. Now reports count together only if they keep a schedule of steps, as
evaluations do and outages do not, or follow each other closely.
**"Elsewhere" may never come.** With no spare and long intervals, the same host evaluates every
time. So an exception that hardware cannot raise, such as a `KeyError`, needs no second machine, and a `RuntimeError` does.
Where "a bug ends the run" and "a machine never does" conflict, the run goes on, warns, and ends with status 1.

The price: a bug in a `for` loop's body used to end `spareline run` within seconds, and now takes `step_retry_s`. Its traceback is
shown at once.

## A rank that is read too early

A process learns its rank in `init_process_group`, but scripts read `RANK` in their first lines.

| Option | Why not |
|---|---|
| Leave `RANK` unset for spares | `os.environ.get("RANK", 0)` is then silently wrong. |
| Always start over when the guess was wrong | With 512 ranks hardly any spare would be warm. |
| Join the run inside the first read of `RANK` | It imports torch before the script has set its variables, and a subprocess would join too. |
| **Start over only if `RANK` was read** | Chosen. A `sitecustomize` module watches `os.environ`, in sharded runs only. |

Importing torch, FSDP2, transformers and Lightning read `RANK` three times. tqdm and fsspec go through all variables, and are
ignored. Lightning really uses it, so its spares start over. A read by C code is not seen.

The first version let the leader treat that restart like a death. Five hosts on three launchers then started over 8 times
before the first step: each one that came back took the slot of another that was restarting. It ended by chance, which it would not with 512
ranks. Now the process says that it will be back, and the leader keeps its slot for up to 60 s. The same test then had 2 restarts in all.

## A joining host, and an evaluation by the clock

Two cases were left. A host that joined with a package missing halted the run from its evaluations, since an `ImportError` needed no
second machine. And a bug in an hourly evaluation needed three reports, since only the third shows a schedule.

| For the joining host | Verdict |
|---|---|
| Make another group the main one | It is the direct way to try elsewhere, but every host derives the main group from the step's record, so the log would change. Not built. |
| Dismiss the host | A run without slack in its quorum would pause. Not built. |
| Compare the hosts' packages | It misses a file that one machine lacks. Not built. |
| **Any exception of a host that got its first state from a peer may be its machine's** | Chosen. The launcher reads that from the host's history. |

For the clock, the leader now does hear that an evaluation has worked. What was missing before was *which* one, and the line of the
`with` statement says that. A block that is shared with code that works still falls back on the schedule.
