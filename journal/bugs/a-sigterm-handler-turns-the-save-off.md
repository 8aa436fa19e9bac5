# A script's SIGTERM handler turns the save off

Ids: 9c8-launch-3. Found by the independent test of the launchers.

**How it showed.** With a handler that only printed, a pre-empted run trained on until its coordinator went, and the store stayed empty.

**Cause.** The host heard of SIGTERM through a Python handler, which it set only on the main thread, and only if there was no other.

**Fix.** A native handler now stands in front of Python's, wakes a thread that makes the host leave, and passes the signal on. It goes first again after each
`signal.signal`, and before each task in case a native library has taken the signal. What the script's handler raises, and its `os._exit`, wait until the host has
left the run, because they could strike in the middle of an update. A loop that ends on a handler's flag [stays for the save](pre-emption-behind-tee-saves-nothing.md).

| Also considered | Why not |
|---|---|
| Chain Python handlers | It fails for a loop outside the main thread. |
| Put off the script's whole handler | A handler whose flag leads to `run.stop()` would stop working. |
| Let the launcher tell the leader | A handler that exits still ends the process, and not every host has a launcher. |

**Tests.** `test_no_handler_and_no_child_keeps_sigterm_from_saving`.

**Cost.** One thread, and one system call for each task. A handler that sends SIGKILL to its own process still prevents the save, and the launcher then exits 1.
