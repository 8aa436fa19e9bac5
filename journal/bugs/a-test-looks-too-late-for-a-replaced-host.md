# A test looks too late for the host that was replaced

Ids: clip-f6.

**How it showed.** On a loaded machine, `test_gpu_groups.py` once found that nobody had lost a slot, although the slow host had.

**Cause.** The test was wrong. It waited until a process had lost its slot, ended the fault, and looked again. By then the host had its slot back, since both spares were starting over for another rank.

**Fix.** If `replacing_first` finds nobody gone the second time, it judges those whom its wait saw.

**Tests.** The tests that use `replacing_first`.

**Cost.** None.

**Attack.** A second reader found it as strict: a process must still lose its slot, and it must be a suspect's. That a blamed host makes way for an idle spare [has tests of its own](a-blamed-host-keeps-its-slot-through-a-restart.md).
