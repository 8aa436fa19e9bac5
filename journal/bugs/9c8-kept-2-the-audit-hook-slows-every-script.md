# The audit hook slows every script

Ids: 9c8-kept-2. Found by the independent test of the fixes for scripts.

**How it showed.** With the hook of 9c8-K28, `id` took 385 ns in place of 45, a `copy.deepcopy` of token lists 26 ms in place of 10, and one `torch.compile` 7.4 s in place of 5.7. These are single runs on a busy machine.

**Cause.** Python calls the hook for every `id`, and a hook cannot be removed.

**Fix.** It is added only once a file of the script has `exec(` or `run_path(`, or if an argument is a `.py` file.

**Tests.** `test_a_script_without_exec_gets_no_audit_hook`.

**Cost.** Those scripts still pay. A file that only a library runs by `exec` is not compared, unless an argument is a `.py` file.

**Considered, and not built.** Wrappers of `exec`, `compile` and `open` would cost nothing elsewhere, but the first two take their caller's variables and compiler flags, so every library would be at risk. `sys.monitoring` shows the code that runs, and not the text that it came from.
