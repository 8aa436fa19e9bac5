# A flipped bit is never named

Ids: tests-d1.

**How it showed.** On a loaded machine, `test_a_lone_group_starts_over_after_a_flip_unless_it_recurs` failed once. The host had left and a spare had finished the run, but the launcher never said that a bit had flipped.

**Cause.** The launcher printed a process's reason for starting over only when that process had exited, and not at all if the run had ended by then.

**Fix.** It prints the reason when the process reports it.

**Tests.** `test_a_flip_is_named_although_the_run_ends_before_its_process` has a process that is slow to exit. The test that failed is unchanged.

**Cost.** None.

**Attack.** A second reader only read it, and found nothing. The report still marks the exit as a planned restart, and the reason is printed once. A report that comes after the launcher has begun to end that process is not printed.
