# A drained host is killed as hung

Ids: 9c8-K88. Found by the simulator's seed 2013810.

**How it showed.** A host was drained during a long pass, and killed instead of exiting.

**Cause.** A dismissed host counted as hung two steps after its pass was called off, although most passes cannot be interrupted.

**Fix.** The pass gets `late_max_s`, as it would in its slot.

**Tests.** `a_host_that_is_drained_in_a_long_pass_is_not_killed_as_hung`.

**Cost.** A drain of a host that has just hung in a pass takes up to 20 s. A sound pass that goes on for longer is still killed.
