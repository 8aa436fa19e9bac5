# The guard of a repeated hook's files has two side effects

Id: 9c8-callbacks-4. Found by the independent test of the trainers' fixes. It was shown in one process only.

**How it showed.** A helper process that the hook had forked could never remove a file. A log that the hook rotated and opened anew lost its lines.

**Cause.** A forked process has the same `threading.get_ident()`. The rename onto an earlier backup was left out, but the `open` that followed emptied the log.

**Fix.** The guard goes by the system's number of the thread. A file that the hook believes to be gone is continued at its end.

**Tests.** `test_a_process_that_a_repeated_hook_forks_may_remove_files` and the next.
